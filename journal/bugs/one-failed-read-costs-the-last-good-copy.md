# One failed read of a drive that was put back deleted the last good copy

## How it showed

A block was lost, and the operator put the replaced drive back. Its first read of the block failed, and the node emptied the slot, although every later read would have worked.
Found on real processes by a trial that attacked [the fix that brought this in](drive-that-is-put-back-spreads-an-orphan.md).

## Cause

The salvage read each block once, and took a failed read for damage.

## Fix

While the drive fails to read a wanted block or its stamp, the node empties nothing, logs a warning, and reads again every two seconds. Each round asks anew which blocks are wanted.
To keep the slot instead would spread its orphan writes.

## Cost

A drive that never reads such a block keeps its node from serving, and from repairing the other blocks, until that block is overwritten. Or put back an image of the drive, in which the sector is merely damaged.

## Test

`a_replaced_drive_keeps_the_last_good_copy_although_it_fails_to_read_it_as_it_is_put_back`, `a_replaced_drive_that_cannot_read_a_last_good_copy_waits_until_the_block_is_overwritten`

## Attack

On real processes, while the drive failed its reads, a trial killed, stopped and drained its node, restarted the other two, and let one go `Out`. The blocks came back each time with no orphan write, and overwriting them ended the wait.
But at 97d92ebb they were lost if the waiting node was itself away beyond the grace period, as it may be while an image is made: its slot was handed over. The trial reported that, and that a snapshot of such a disk can stay pending during the wait.
