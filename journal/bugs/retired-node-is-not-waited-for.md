# A take-over does not wait for a removed node that may still have a lease

## How it showed

By reading, and then in a test of the state machine. No host was seen to be served that way.

## Cause

A node that is being removed becomes `Out` as soon as it has no slots, and is never reported gone. Only nodes that were present were waited for.

## What was tried

Such a node now counts until it has installed the command, or the leader has not heard from it for two leases. That leaves a leader that has just started, or that alone was cut off from the node.
Waiting whenever there is no report would hold every take-over up for ever once two nodes have been removed. A whole fix would log the end of a retired node's lease.

## Cost

A take-over just after a removal can wait for up to two leases.

## Test

`a_fence_waits_for_a_node_that_has_retired_until_its_lease_must_have_ended`, and the expected failure `a_fence_waits_for_a_node_that_has_just_retired_although_there_is_no_report_of_it`.
