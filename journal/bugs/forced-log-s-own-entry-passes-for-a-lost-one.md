# An entry of a forced log passed for the lost one at the same position

## How it showed

By reading, and then in a unit test. A store had deleted a disk under an entry that a forced quorum gave up. The forced log ended in entries of deposed leaders, which reached that position. The empty store was trusted.
Found by an attack on [another fix](store-deleted-data-in-an-abandoned-history.md).

## Cause

[A store's record](store-deleted-data-in-an-abandoned-history.md) named an entry by its era and position, but not by its own term.

## Fix

The record names the last entry that had events, with its term. The state remembers that entry for the end of each era. A leader appends events only when all its earlier
entries are committed, so every entry before that one is shared by both histories, and that one is compared by its term.

## Cost

A few bytes in the state, the store's record and an arrival, whose encodings changed.

## Test

`a_store_is_not_trusted_if_the_forced_log_has_another_entry_in_the_place_of_the_one_that_it_relies_on` and
`a_store_is_not_trusted_if_the_forced_log_ends_in_other_events_at_the_position_that_it_relies_on`.

## Attack

By reading: a leader appends events in one place, which asserts that all its entries are committed. The only other entry is the empty one with which it begins its term, and that changes a mark only if it begins an era. Nothing was found.
