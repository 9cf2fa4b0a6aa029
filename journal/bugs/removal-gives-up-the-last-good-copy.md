# A removal without `--force` gives up the last good copy of a block

## How it showed

A stopped node had the only good copy of a block. `node remove` was refused, but the same request to the admin API was not. Nor was a `node remove` that was confirmed after the damage had been listed.
The slot moved on with the damage, the node could not rejoin, and the block read as `EIO`. Found by a trial of the operator's tools.

## Cause

Only the client checked, once, before its question. The log did not know whether a removal was forced, so a move took every removal for consent. That also held for damage that the move itself found, and for a node that rebooted while it was being removed.

## Fix

- The server refuses, unless the request has `force`. The client no longer checks.
- The command carries `force`, and only that, or an `accept-loss` [that covers the slot](accept-loss-forces-a-removal.md), ends a slot's wait for the node. The consent lasts until the node rejoins or the removal is cancelled.
- A removal can be repeated with `--force`, and `NODES_OUT` says so. A removed node that still has a slot could always rejoin.

## Cost

- A removal without `--force`, and its `--wait`, does not end while a slot waits. That slot has two copies meanwhile, and many such moves can [hold up others](waiting-moves-hold-up-others.md).
- The refusal comes after the question.
- The log has the new command `RemoveNode`, and a member's record a new field. `PATCH /v1/nodes/NAME` has the parameter `force`.

## Test

`a_node_that_was_removed_without_force_can_bring_the_last_good_copy_back`, `a_removal_that_waits_for_the_last_good_copy_can_be_repeated_with_force`,
`a_forced_removal_gives_a_node_up_only_until_it_rejoins_or_the_removal_is_cancelled`, and for the API `a_stopped_node_that_may_have_the_last_good_copy_is_given_up_only_by_force`.
Two stories and the simulated operator [now force their removal](../changed-tests/lost-blocks.md#after-only-a-forced-removal-gave-up-a-last-good-copy).

## Attack

A trial repeated the first four cases, and removed the node without `--force` beside a snapshot, a coalesce, a flattening, a loss of power, a restart of all other nodes, joins, a second removal, a replica that had missed the write, and a forced removal that was cancelled.
Each time the removal was refused or the slot waited, and the block read right once the node was started.
