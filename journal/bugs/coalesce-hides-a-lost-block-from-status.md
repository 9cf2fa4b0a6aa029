# Status showed nothing for a moment while a coalesce carried a lost block along

## How it showed

Eight blocks were lost, and snapshots came and went. For about half a second status showed neither `BLOCKS_LOST` nor `WRITES_MISSED`, and `node drain --wait` succeeded.
Found on real processes by two trials that attacked [the fix of `wait`](wait-passes-with-lost-blocks.md#attack).

## Cause

A coalesce copies a lost block as a damaged stamp, and then removes the layer in which the block is listed. A node lists the copy only after a delay.
Its heartbeats told of [damage that is not listed yet](wait-passes-just-after-a-failed-read.md) only if a read had found it, and not if it had been written.

## Fix

Written damage counts too, unless the node lists that block in that very layer. A full list has no room for the copies, so it counts for as long as it names a layer that is gone.
The comparison that follows each coalesce keeps status degraded until those heartbeats have come.

## Cost

Status shows `WRITES_MISSED` for a few seconds whenever a lost block is copied, or a disk with a full list of them is removed. As with other damage, a wait heeds that for no longer than the grace period.

## Test

`a_lost_block_is_never_missing_from_status_while_a_coalesce_carries_it_along` and `a_full_list_of_lost_blocks_is_never_missing_from_status_while_a_coalesce_carries_them_along`.
With the trial's script the drain's wait succeeded in three runs of three before the fix, and in none of six after it.

## Attack

On real processes, with 8, 64 or 100 lost blocks, a trial removed snapshots, flattened clones and removed their origins, and killed all three replicas just after a snapshot's removal. Each of about 2,200 looks at status showed `BLOCKS_LOST` or `WRITES_MISSED`, and `wait` failed afterwards. Nothing was found.
