# One bad sector in the event log kept a node from starting

## How it showed

The node ended at every start with an I/O error for `events`, although it starts with wrong bytes in that file.
The record does not say who found it.

## Cause

The file was read in one piece, and any error was fatal.

## Fix

A failed read is repeated page by page, and zeroes stand in for what cannot be read. The driver marks such a file, so that its end never passes for
a torn write, which would lower the voter's claim. The voter keeps the claim of its last frame if that is sound, and otherwise has none. Either way it
owes entries, and does not vote until it has them. Its next write replaces the file.

## Cost

A voter whose last page is unreadable counts as wiped.

## Test

`as_root_a_bad_sector_in_the_event_log_does_not_keep_a_node_from_starting`, `unreadable_pages_never_lower_the_claim` and
`an_unreadable_page_is_marked_as_damage_unless_the_log_ends_before_it`.

## Attack

With a passing fault on all voters, the fix [erased the log](read-errors-at-a-start-erase-the-event-log.md). That is mended.
