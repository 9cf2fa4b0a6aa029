# Status did not name a block that failed for a floor or a bound

## How it showed

Two expected failures. A guest got `EIO` for a write that both drives had lost, or for later data in its base, and status showed nothing.

## Cause

Status names the blocks that drives report as damaged. No drive has a damaged copy of such a block.

## Fix

The gateway logs the first such block of its disk. That marks the disk as `DISKS_NEED_CHECKING`, and status gives the block's offset. `disk acknowledge-loss` ends both, and the next failed read brings them back.

| Option | Verdict |
| --- | --- |
| List such blocks under `BLOCKS_LOST`, until they are overwritten. | Not built. The log would have to hear of each overwrite, and a gateway's word could fail every `wait`. |
| Report them in the gateway's heartbeats. | Not built. Status would forget them when the disk is closed. |
| One block for each disk, until an operator acknowledges it. | Chosen. It uses the mark and the command that exist. |

## Cost

One event for each disk and acknowledgement. The first failed read waits for it, as it does for its floor.

## What remains

Only the gateway that has the disk attached can say so. A late write in a disk's own layers looks like ordinary damage, and is not named, but `accept-loss` has marked that disk already.

## Test

`status_names_a_block_whose_write_both_drives_have_lost` and `status_names_a_block_of_a_revived_clone_that_fails_for_later_data` were expected failures. They now look for the offset in that warning, and not among the lost blocks.
