# Read errors at a start made a voter erase its event log

## How it showed

By reading the fix for [a bad sector in the event log](bad-sector-in-the-event-log-stops-the-start.md), which brought it in, and then with real nodes. All three voters failed to read one page
for one start. Within 40 ms each had replaced its log by what came before that page, so the later events were gone although the drives could read them again.
Found by an attack on [another fix](bad-sector-in-the-event-log-stops-the-start.md).

## Cause

An unreadable file was treated as a corrupt one. The voter's first write, or the next scrub, replaced it, and the write after that overwrote it as the spare file.

## Fix

A file that could not all be read is renamed to `events.unreadable-NUMBER` when it is replaced, and a scrub leaves it alone. If no page of a longer file can be read, the node does not start.

## Cost

The operator removes that file, or puts it back if no other voter has the events. The node allocates a new spare file.

## Test

`as_root_a_page_of_the_event_log_that_no_voter_could_read_for_one_start_is_not_erased`, `a_log_that_could_not_be_read_is_overwritten_by_no_scrub_and_no_snapshot`
and `a_drive_that_fails_all_reads_does_not_make_the_log_look_damaged`.

## Attack

Read for an overwrite by a scrub or a snapshot, and for a sound log that passes for an unreadable one. Only [the way of setting it aside](unreadable-event-log-is-lost-in-a-crash.md) was wrong.
