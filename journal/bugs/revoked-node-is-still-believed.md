# Admins, and gateways that started, still believed a revoked node

## How it showed

At its old address, a revoked node told an admin that a command had succeeded. A gateway that started took its state for the cluster's.

## Cause

Neither kept a list of revocations, and each believed the first node that answered.

## Fix

Both keep the revoked nodes in a file. Since they may have been away at the revocation, they also ask two nodes for the list before they believe any.

One who has never heard of the revocation, and whom no other node answers in time, still believes the revoked node. Waiting for a second node without end would make a
gateway with one live contact, and `paddock status` in an outage, useless. Nothing else can tell them.

## Cost

Each command opens one more connection, and waits up to 0.5 s if fewer than two nodes answer. A gateway's start waits up to 1 s for the same. Nodes answer one more
protocol on their port. The packaged gateway has a state folder.

## Test

`an_admin_does_not_believe_a_revoked_node_even_one_who_was_away_when_it_was_revoked` and
`a_gateway_that_starts_does_not_follow_a_revoked_node_even_if_it_was_down_when_that_was_revoked`. What remains is in
`an_admin_who_can_reach_only_a_revoked_node_and_never_heard_of_that_does_not_believe_it`, which is expected to fail.

## Attack

A revoked node [could poison the list](revoked-node-accuses-the-others.md). That is fixed where two other nodes answer.
