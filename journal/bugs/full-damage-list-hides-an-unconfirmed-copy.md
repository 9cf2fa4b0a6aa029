# Beside 64 lost blocks, the operator could not accept a last copy that nobody can confirm

## How it showed

By reading, and then in a story. Only a left-out replica had a block of a snapshot, and [no checksum was left to confirm it](unconfirmed-last-copy-is-destroyed.md). The 64 blocks before it were damaged on every replica.
Its read waited, and `accept-loss` had nothing to accept. With 63 such blocks it covered the disk. The good copy was kept, and no answer was wrong.
Found by an attack on [another fix](unconfirmed-last-copy-is-destroyed.md).

## Cause

The gateway's inspection finds the case from the replicas' answers, and waits. The state finds it from the nodes' lists of damaged blocks, which hold 64 each. Blocks that are lost for good keep their places there.

## Fix

A node whose list is full may have any block damaged. So `accept-loss` also covers a layer whose other replicas are all new and have full lists, while a trusted replica that is left out of it runs.

Nothing is let in without the operator, who is shown the disks and snapshots, and their clients are cut off as before. A copy that a checksum refutes is still outranked.

## Cost

While such a layer is being inspected, `accept-loss` may name a disk that has no such block, and cut off its clients needlessly. That takes both other replicas replaced since the snapshot, each with 64 damaged blocks.
Status names only the blocks that are listed.

## Test

`the_operator_can_accept_a_copy_that_nobody_can_confirm_however_many_other_blocks_are_lost`, with a mutant.

## Attack

On real processes, with a drive that failed to read the last copy while both others were replaced, a trial staged the case behind 3, 64 and 130 lost blocks. Each time the read waited, `accept-loss` named the disk and its snapshot, and the block then read right from both.
The lost blocks still gave `EIO`, and another disk's client went on.
