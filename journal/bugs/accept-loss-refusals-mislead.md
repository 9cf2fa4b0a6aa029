# Two refusals of `accept-loss` said something untrue

## How it showed

A trial found both on 15 nodes. No data was harmed.

1. It asked to start or add nodes in three zones, although 11 were up in all three.
2. With `--node` it said that no data had been lost, while status showed `DATA_LOST`.

## Cause

1. Only a node of the slot's target can replace a replica, and those were `Away`.
2. The plan leaves out a slot with a replica that is `Out` and not named, and an empty plan was taken for no loss.

## Fix

The first says to start or remove the nodes that are away. The second is a refusal of its own, which says to name the other nodes too.

## Cost

A command's outcome has one more kind of refusal, `loss_not_covered` in the API.

## Test

`an_acceptance_that_names_too_few_nodes_does_not_deny_the_loss`. No test checks the words of the first.

## Attack

None. Only messages changed.
