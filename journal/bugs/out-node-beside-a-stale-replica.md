# One damaged copy and a node that is `Out` lose a write

## How it showed

C rebooted and missed a write. A stopped with the write intact, and B's copy rotted. When A's grace ended, the slot moved away from it, and status was clean. A deleted the only good copy when it returned.
Found by an attack on [an earlier fix](last-good-copy-is-given-up.md).

## Cause

A move waited for a node that is `Out` only if both other replicas showed the block as damaged. Here one did, and the other had older data.

## Fix

It waits whenever a source has a damaged version of which it has found no good copy. `NODES_OUT` then names the node, and says to start or remove it.

## Cost

A damaged orphan write looks the same, so its slot also counts two copies until the node returns or is removed, or the block is overwritten.

## Test

`the_last_good_copy_outlasts_its_node_s_grace_beside_a_replica_that_missed_the_write`, *membership* `status_says_that_a_move_may_wait_for_a_node_that_is_out_while_another_copy_is_damaged`.

## Attack

On real processes the slot waited through reads, restarts, a loss of power and a gateway's crash. After `node remove --force` the block read as `EIO`, and not as the older data.
But at 75304a6d, taking or removing a snapshot during the wait ended it, and the last good copy was deleted. By reading, the reconciliation gives the incoming replica the damaged stamp, so that its backfill sees no newer one. That is [fixed](snapshot-ends-the-wait-for-a-last-copy.md).
