# `maintenance begin` and `replace-drive` ignored the missed writes of a guest that runs on a node

## How it showed

Found by a trial of the operator's tools, on real processes. A VM ran on a node that could not reach one zone. Both commands approved nodes of another zone. The guest then stalled, or its last write was left with one copy.

## Cause

The check looked for every gateway's report under the gateway's name. A node's own gateway reports in the node's heartbeats.

## Fix

It looks the report up as the other checks do.

## Cost

None. The commands now refuse in that case, as they do for any other gateway.

## Test

`a_wave_is_advised_against_while_the_writes_of_a_node_s_own_gateway_miss_a_replica`

## Attack

On real processes, with a guest on a node that was cut off from one zone, `maintenance begin` and `replace-drive` refused, and `roll` waited until its timeout. `begin` also refused once the guest was idle or had closed, and when it ran on the leader. It approved with no cut, and after the cut had healed.
