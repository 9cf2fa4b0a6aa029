# `wait` succeeded just after a read of a lost block had failed

## How it showed

A guest got an error from a block with no good copy. A `wait` that began 0.3 s later exited 0, and `BLOCKS_LOST` showed after it. Found by an attack on [the fix of `wait`](wait-passes-with-lost-blocks.md).

## Cause

A node lists damage only after a delay, in which most is repaired. Its heartbeats said nothing meanwhile.

## Fix

A heartbeat says whether the node has read a damaged block that the cluster does not list yet. That counts like listed damage that awaits its repair, so for no longer than the grace period.
A read of a block that is listed does not count, or a guest that tries again and again would hold up a roll.

## Cost

Heartbeats have one more field. Status shows a degraded slot for a second or two after any new damage is read, also if that is repaired at once.

## Test

`no_wait_succeeds_between_a_failed_read_and_the_listing_of_its_block`

## Attack

On six real nodes at 75304a6d, `wait` failed just after an `EIO` from a disk, a snapshot, a clone or a partial write, and a guest that kept trying did not hold up a roll.
But if one replica restarted before the block was listed, status showed only `WRITES_MISSED`, and `wait` succeeded after the grace period; if all three did, it succeeded at once.
The next read brought `BLOCKS_LOST`, and the trial reported that.
