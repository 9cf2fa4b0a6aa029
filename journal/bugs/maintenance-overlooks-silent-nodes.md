# `maintenance begin` approved a wave although a node that it depends on had fallen silent

## How it showed

Suspected by a trial of the operator's tools, from reading, and staged on real processes. A node was paused, and a wave that shares slots with it was approved. Either the wave also named a node of the paused one's zone that was `Out`, or `node zone` had just put the paused node in the wave's zone.

## Cause

The checks of the heartbeats (silent, full, behind) left out the zones of all named nodes. But a node that is `Out` is not reserved, and may be in any zone. And after `node zone`, a slot has two replicas in one zone until it has moved.

## Fix

One function says which nodes a wave depends on: those outside the zone of its nodes that are not `Out`, and those that share a slot with it.

## Cost

None, but for those refusals.

## Test

`naming_a_node_that_is_out_does_not_excuse_a_silent_node_of_its_zone`, `maintenance_is_refused_while_a_node_is_silent_that_shares_the_zone_and_still_shares_slots`

## Attack

On real processes, a trial asked for 13 waves on six nodes: with a node that was `Out`, after `node zone`, and with `--force`, mostly just after pausing another node. No wave was approved that depended on the paused node, and those that were safe were approved.
Full and lagging nodes were not tried.
