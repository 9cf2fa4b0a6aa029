# Admins, and gateways that started, still believed a revoked node

## How it showed

At its old address, a revoked node told an admin that a command had succeeded. A gateway that started took its state for the cluster's.

## Cause

Neither kept a list of revocations, and each believed the first node that answered.

## Fix

Both keep the revoked nodes in a file. Since they may have been away at the revocation, they also ask two nodes for the list before they believe any.

With three voters or more, a quorum has two nodes. So a gateway or an admin that knows of so many waits until two agree, however long that takes. Nothing that needs a quorum could have worked
meanwhile. An answer names the voters, so one live contact is enough to find the second.

What remains has no fix. Take a client that knows one address, and a run in which that node is the whole cluster, or is cut off from the rest while the operator asks for its last status. The client must believe it there. In another run the node
was revoked, and sends the same bytes. Likewise, two revoked nodes can say all that two of three voters would say.

## Cost

Each command opens one more connection, and waits up to 0.5 s if fewer than two nodes answer. A gateway's start waits up to 1 s for the same. With three known voters both wait without that limit, and the gateway opens no socket meanwhile. Nodes answer one more
protocol on their port. The packaged gateway has a state folder.

## Test

`an_admin_does_not_believe_a_revoked_node_even_one_who_was_away_when_it_was_revoked` and
`a_gateway_that_starts_does_not_follow_a_revoked_node_even_if_it_was_down_when_that_was_revoked`. The wait is in `a_gateway_that_knows_the_voters_does_not_follow_a_revoked_node_that_answers_alone` and
`an_admin_who_knows_the_voters_believes_neither_the_answers_nor_the_accusations_of_a_revoked_node_that_answers_alone`. What remains is in
`an_admin_who_can_reach_only_a_revoked_node_and_never_heard_of_that_does_not_believe_it`, which is expected to fail.

## Attack

A revoked node [could poison the list](revoked-node-accuses-the-others.md). That is fixed.
