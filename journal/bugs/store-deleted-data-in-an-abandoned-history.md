# A store that had deleted data under entries that were given up was trusted

## How it showed

In two stories. A node handed a slot over, or deleted a disk, and then lost its log. After a forced quorum the log still gave it that slot and that disk, and trusted its empty copy.
The record does not say who found it.

## Cause

A store was found to be ahead of the log only by its rejoins and its recorded epochs. A deletion records neither.

## Fix

Before it deletes a slot or a layer, a store records the last entry that its node has installed, by its era, its term and its position. If the log has not had that entry, the store is untrusted until it is rebuilt.

## Cost

A few bytes in the commit of a deletion. After a forced quorum that gives entries up, more stores are rebuilt, and two of them in a slot need `accept-loss`.

## Test

`a_store_that_handed_a_slot_over_under_entries_that_were_given_up_loses_its_seats` and `a_store_that_deleted_a_disk_under_entries_that_were_given_up_loses_its_seats`.

## Attack

By reading: every job that deletes records the entry first, and the record is replaced only together with the rejoin that was judged by it. But the record did not name the entry's own term,
and [another entry could pass for it](forced-log-s-own-entry-passes-for-a-lost-one.md).
