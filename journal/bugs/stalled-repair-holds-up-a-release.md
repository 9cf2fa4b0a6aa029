# A read that stalls in its repair holds up its disk's release (open)

## How it showed

In the simulator. A read of an unclean disk had begun to write its repair when two replicas became unreachable. Its guest left, and the disk stayed attached until they were back.

## Cause

[Stalled reads are withdrawn](stalled-read-holds-up-a-release.md) only if they have written nothing. A required repair may land at any time, like a guest's write, so the disk is not quiesced.

## What was tried

No change was built. The gateway would have to detach the disk as unclean, which no event does. `paddock disk take-over` has that effect.

## Cost

None.

## Test

`a_read_that_stalls_in_its_repair_does_not_keep_its_disk_attached_once_the_guest_has_gone`, which is expected to fail.
