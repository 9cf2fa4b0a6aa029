# An inspection destroyed the only good copy of a block, because nobody could confirm it

## How it showed

By reading, and then in a story. A replica was left out of a snapshot. A block was damaged on both others, and the left-out drive failed to read it when they tried it. Both other drives were replaced, and the left-out one read the block again.
The inspection then outranked that copy, and the block read as `EIO` for good.
Found by an attack on [another fix](left-out-copy-is-accepted-unchecked.md).

## Cause

With the last checksum gone, [the inspection took the copy for a hostile gateway's](left-out-copy-is-accepted-unchecked.md).

## Fix

No process can tell this run from one in which the gateway gave that replica other data: the stamps are the same, and each store keys its own checksums. To accept the copy could change a snapshot, and to outrank it could lose data.
So the inspection does neither, and waits. So does a coalesce that would fetch the block. A copy that a checksum has refuted is still outranked.

The nodes' lists of damaged blocks show the case, and status reports `BLOCKS_LOST`. `accept-loss` then lets the layer's inspection accept such copies. It cuts off the clients of that disk, its snapshots and their clones, and leaves the slot's other disks alone.
Replacing the left-out drive gives the block up.

To hold the rebuilds up until the left-out drive reads was rejected. A sector that never comes back would then keep the whole slot from its third copy.

## Cost

A flag for each layer with a left-out replica, in the state. Until the operator decides, reads of the block wait, the replica stays left out, and `wait` does not return.

## Test

*sim* `a_left_out_replica_s_good_copy_that_nobody_can_confirm_is_kept_for_the_operator`, with a mutant. `a_left_out_replica_s_other_data_does_not_replace_a_block_of_which_only_stamps_are_left` takes the other way out.
No story makes a coalesce wait for this reason.

## Attack

A story showed that [a full list of damaged blocks hides the case from the operator](full-damage-list-hides-an-unconfirmed-copy.md), which is fixed. The rest was only read, and nothing more was found.
