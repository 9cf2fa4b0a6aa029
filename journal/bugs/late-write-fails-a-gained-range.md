# After a forced quorum, a range that a disk had gained gave `EIO`

## How it showed

An outside check ran random histories with lost changes. In three of 37, a block gave `EIO` that lay in a range which its disk had gained, and which should read as zeroes. Nobody had traced that.

## Cause

The origin had grown after its snapshot. A lost removal of the snapshot let the origin write into the snapshot's layer, also beyond the snapshot's end. The [bound](given-up-removal-changes-a-snapshot.md) took every late write for damage.
No reader of the snapshot gets that far. But a clone does once it grows, and so does the origin after a roll-back. The error was needless: the snapshot never had that block, so the late write has replaced nothing.

## Fix

A late write beyond the size at which its layer was sealed now counts as unwritten. From format 4 on, the state keeps that size with the seal of each base and roll-back.
To go by the snapshot's record alone needs no new state. But the block would then read as zeroes, and begin to fail when the snapshot is removed.

## Cost

About 12 bytes for each base and roll-back, by arithmetic.

## What remains

A late write within the old size fails its block even if that was unwritten, since nothing shows what it has replaced. That includes a last block that the snapshot had only in part.

## Test

`the_range_that_a_clone_gains_reads_as_zeroes_although_its_origin_has_written_there_later` and `a_roll_back_leaves_zeroes_beyond_the_end_of_such_a_snapshot` got `EIO` without the fix.

The three histories themselves were not replayed. We ran 12 new ones, in which no block could begin to fail after the loss was accepted. Ten held, one was refused a disk that another gateway still held, and one gave no result in its time.
