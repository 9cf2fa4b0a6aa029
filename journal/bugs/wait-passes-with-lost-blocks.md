**Superseded by [marks](../marks.md).** What this file leaves open is no longer so.

# `wait` succeeds while a block has no good copy

## How it showed

A block was damaged on all three replicas, and status showed `BLOCKS_LOST`. `paddock wait` exited 0, and status said `settled` and `warning`, which stands for three good copies. Found by the trial of the operator's tools.

The work on the fix found that `BLOCKS_LOST` also went away when one of the replicas had been `Out` and returned.

## Cause

The health did not look at the lists of damaged blocks. And a node's list is dropped when it is `Out`, after which a new process knew of no damage until it read the block.

## Fix

- A slot with a listed block that a running replica may repair counts as degraded, so `wait` and `roll` wait for the repair. A gateway can forge such damage, so that ends when the wait has lasted for the grace period.
- A cluster with a lost block is never settled, and its health is `degraded`. When all else has settled, and ten seconds have passed, `wait` fails with `blocks_lost` and names the block.
  The slot does not count as degraded, so `roll` and `maintenance begin` go on.
- The `--wait` of a change to a node, and `recovery watch`, fail likewise once the copying has ended. They did not at first.
- A node that rejoins checks the blocks that the other replicas list.

## Cost

A script that goes on only after `wait` stops while a block is lost, unless it accepts `blocks_lost`. A hostile host can cause that by writing a block of its own disk as damaged, which nothing can tell
from a loss that a coalesce has carried along. `wait` then ends and names that disk, and succeeds again once the block is overwritten or the disk removed.

A trial found that a drain's `--wait` still succeeded if it had moved the lost block, since the new replica had yet to list it. So at its end such a wait now goes on for up to 30 s while status shows `WRITES_MISSED`, whatever the reason for that.

## What remains

A hostile host can so make every wait fail, until its disk is removed or the block overwritten. It can also make `replace-drive` and `node remove` [need `--force`](last-good-copy-is-given-up.md).

A coalesce or flattening is run by the disk's gateway, which copies a lost block as a damaged stamp. Once the old layer is gone, that and a forgery leave the same bytes on every drive. We looked for a safe fix:

| Option | Why not |
| --- | --- |
| Leave out damage that a gateway has written. | A real loss would vanish from status, and `wait` succeed, as soon as a snapshot is removed. |
| Take damaged stamps only during a transfer. | The host still forges them whenever one of its disks has one, or keeps one open. |
| Have the replica check that it has the same damage in the old layer. | A replica that has missed the block must take the stamp too, or older data would show. It would have to ask the others before each such write, which is a new protocol. |

No wait hangs: it ends after ten seconds and names the disk. `roll` and `maintenance begin` go on.

## Test

`wait_fails_while_a_block_has_no_good_copy_and_nodes_can_still_be_rebooted`, `listed_damage_holds_a_wait_up_for_the_grace_period_and_a_lost_block_is_never_settled`,
`a_lost_block_is_named_again_when_a_replica_that_was_out_returns`, `a_change_to_a_node_that_is_waited_for_fails_if_a_block_has_no_good_copy`,
`a_drain_that_is_waited_for_fails_if_it_has_moved_a_block_with_no_good_copy`.
`damage_that_a_gateway_forges_on_every_replica_fails_no_wait` and `damage_that_a_gateway_forges_does_not_make_the_replacement_of_a_drive_need_force` are expected to fail.

## Attack

On six real nodes, a trial lost one block, or 200, and then drained or wiped each replica in turn, let one go `Out`, killed all nodes, rolled, coalesced and flattened. `wait` failed after each of those, and succeeded once the last block was overwritten.
But a node lists damage only after a delay, so at 6634b685 a `wait` that began just after a guest's first `EIO` succeeded. Three seconds later it failed. The trial reported that.
At 97d92ebb, on real processes, `node drain --wait` failed as it should for a node without the lost block. But it succeeded for one of the block's replicas, since the new replica had not listed the block yet, and so did `recovery watch` just after the first `EIO`. The trial reported that.
With a draft of the cure, those cases failed as they should. Once, just after the first `EIO` and while snapshots came and went, a drain still succeeded, and the cause was not found.
At 7406a7ea another trial found the same on real processes: those three cases failed as they should, but while snapshots came and went, a drain succeeded in 3 of 4 runs.
Status then shows neither `BLOCKS_LOST` nor `WRITES_MISSED` for about half a second, and the wait ends at its first such look. That is [fixed](coalesce-hides-a-lost-block-from-status.md).

At dcecb09d the earlier trial's drain among snapshots failed with `blocks_lost`, as it should, in one run on real processes.

## Later

A gateway can no longer forge damage, since only nodes write [marks](../marks.md).
