# After a change of zones, `replace-drive` promised two copies where one was left

## How it showed

Found by a trial of the operator's tools, on real processes. A node was moved to another zone, and still shared slots with a node there. It went `Out`, and the other stopped. `replace-drive` went on without `--force`, and the slots stalled. The old drive was kept, so nothing was lost.

## Cause

The check skipped the node's own zone. The reservation would have noticed, but it checks nothing for a node that is `Out`.

## Fix

The list of nodes says which have a slot with two replicas in one zone. If this node has one, the check covers all others that have one.

## Cost

Until the slots have moved, such a node can refuse the command although it shares no slot with this one.

## Test

*cluster* `no_drive_is_replaced_while_a_node_is_away_that_shares_the_zone_and_still_shares_slots`

## Attack

A second trial got no wrong answer in four scenes. One lead was not tried: a full list of damage may still be ignored in the node's own zone.
