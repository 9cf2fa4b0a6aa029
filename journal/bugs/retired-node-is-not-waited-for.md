# A take-over did not wait for a removed node that might still have a lease

## How it showed

By reading, and then in a test of the state machine. No host was seen to be served that way.
Found by an attack on [another fix](old-host-writes-after-take-over.md).

## Cause

A node that is being removed becomes `Out` as soon as it has no slots, and was then never reported gone. At first only nodes that were present were waited for. A first fix also counted
such a node while one voter had heard from it lately, which missed a voter that had just started, or that alone was cut off from the node.

## Fix

The voters go on watching a node that has retired, and log its goodbye or its silence like any other node's. That entry makes no epoch. Until it is logged, the node counts as one that may serve.

## Cost

One more entry for each removal. A take-over just after a removal can wait for about a lease, if a second node is silent too.

## Test

`a_fence_waits_for_a_node_that_has_just_retired_although_there_is_no_report_of_it`, `a_fence_waits_for_a_node_that_has_retired_until_its_lease_must_have_ended`,
and *sim* `the_end_of_a_removed_node_s_lease_is_logged`.

## Attack

By reading only: every way to become `Out` other than retiring keeps the absence that the node already has. Nothing was found.
