# A repair at a migration's source could change a block that the destination had read

## How it showed

By reading, and then in the simulator. A crash left an orphan write on one replica. A read at the source heard the other two, and began to write the older data again under a new stamp. That write was slow, and a resync
spread the orphan meanwhile. The destination read the orphan from all three replicas, and then the older data, with no write between.
Found by an attack on [another fix](destination-reads-change-their-mind.md).

## Cause

The destination waits only for the source's writes, and took the agreement of all replicas as final. The consistency check made the same mistake: it could mark the disk as clean while such a repair was on its way.
A node's background check, and a write of part of a block, restamp what they have read in the same way.

## Fix

While an unclean disk is attached elsewhere, the destination returns no block of an older generation. And a disk is marked as clean only once the reads and partial writes that were under way at the end of its check have ended.
Later ones find the same data on every replica.

## Cost

On an unclean disk, the destination's reads wait for the whole consistency check, and not only for their own slot's replicas. A read that stalls just as the check ends keeps the disk unclean until it ends.

## Test

*sim* `a_destination_does_not_return_an_orphan_that_a_read_at_the_source_is_undoing`, `a_disk_is_not_clean_while_a_read_is_undoing_an_orphan_that_has_spread`

## Attack

The wait for partial writes had no test, and now has `a_disk_is_not_clean_while_a_partial_write_is_undoing_an_orphan_that_has_spread`. Two kinds of restamp are not waited for, and were read:
the check's own ends before the check does or is replaced, and a gateway whose restamp has run out of space proposes only a new attachment. An exclusion waits like a clean result.
