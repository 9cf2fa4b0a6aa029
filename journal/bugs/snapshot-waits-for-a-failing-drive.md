# A snapshot stays pending while a drive that was put back fails to read

[The fill](../fill.md) has since cured all of this, and replaced the mechanism that is described below.

## How it showed

A replaced drive was put back, and [its node waited](one-failed-read-costs-the-last-good-copy.md) because it failed to read a lost block of a snapshot. A new snapshot of that disk stayed pending until the reads worked.
Found by a trial on real processes. The case was run again, and staged in the simulator.

## Cause

The disk was still unclean after a gateway's crash: no guest had kept it open for long enough to be checked. A snapshot [waits for that check](../../docs/snapshots.md#limits), which must hear every replica, and the waiting node answers nothing.

Where the lost block is does not matter. One in the top layer only starts a check at once, so that disk had been clean before the drive came back.

## Fix

None. We let the check do without such a node, whose copy is about to be emptied. The snapshot was then taken. But the node's other drive can have the dead gateway's orphan write.
When that drive came back, the write appeared after a read had gone without it. So we kept the wait.

To empty the slot instead would delete the last good copy. Put back an image of the drive, in which the sector is merely damaged.

## Cost

None.

## Test

`a_snapshot_after_a_take_over_does_not_wait_for_a_drive_that_was_put_back_and_fails_to_read` is expected to fail.
`an_orphan_write_on_the_replacement_of_a_drive_that_fails_to_read_stays_hidden` failed with the change that we tried.

## Attack

Not attacked, since nothing was changed.
