# The last good copy of a block is given up

## How it showed

Two replicas listed a block as damaged, and the third, which was stopped, had it intact. `replace-drive` for the third went on without `--force`, and the block read as `EIO`.
When the old drive was put back, the node emptied the slot and fetched the damage. Found by the trial of the operator's tools.

The work on the fix found two more ways: `node remove` of the stopped node, and the end of its grace. The slot then moved to another node, and the good copy was deleted when its node returned.

## Cause

None of these looked at damage. A copy counted as whole if its node was trusted.

## Fix

- `replace-drive`, and `node remove` of an absent node, are refused if another replica lists a damaged block that the node does not, or has a full list. `--force` goes on.
- A drive that is put back keeps the blocks that other replicas list as damaged, if no running one is without. It is rebuilt as usual, and then repairs the others.
- A slot does not move away from a node that is `Out` while a block is damaged on both other replicas, unless the operator has removed the node, or given it up with `accept-loss`.

## Cost

- Such a slot counts two copies until the node returns or is removed, or the block is overwritten. A hostile host can cause that for the slots of its disks, and can make both commands need `--force`.
- A node in the admin API has the new field `backs_damaged_copies`.

## Test

`a_stopped_node_that_may_have_the_last_good_copy_is_given_up_only_by_force`, `a_replaced_drive_that_is_put_back_keeps_the_last_good_copy_and_repairs_the_others`,
`the_last_good_copy_outlasts_its_node_s_grace`. `a_move_that_waits_for_the_last_good_copy_ends_once_its_node_is_removed` shows the way out.

## Attack

The fix had two faults, which a review found. The drive kept whole slots, and so [spread orphan writes](drive-that-is-put-back-spreads-an-orphan.md).
And a slot waited for a node that `accept-loss` had given up, which stalled one seed in sixty with the aim `second-losses`. Test: `a_move_does_not_wait_for_a_replica_that_the_operator_has_given_up`.
The simulated operator [now removes](../changed-tests/simulator.md#after-a-slot-began-to-wait-for-its-last-good-copy) a dead node that a slot waits for.

A trial showed the orphan write on real processes too, and found a gap: if one other replica is damaged and the second has missed the write, the slot still moves away from the node that is `Out`, and the block is lost.
With both others damaged the good copy was kept, through gateway crashes, snapshots, coalesces, a flattening, restarts and a drain. The refusals of the two commands were only read.

The admin API had no refusal, and any removal counted as consent. That is [fixed](removal-gives-up-the-last-good-copy.md).
