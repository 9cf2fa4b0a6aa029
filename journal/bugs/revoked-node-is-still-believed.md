# Admins, and gateways that started, still believed a revoked node

## How it showed

At its old address, a revoked node told an admin that a command had succeeded. A gateway that started took its state for the cluster's.
Found by the outside check of cdf07e0.

## Cause

Neither kept a list of revocations, and each believed the first node that answered.

## Fix

Both keep the revoked nodes in a file. Since they may have been away at the revocation, they also ask two nodes for the list before they believe any.

With three voters or more, a quorum has two nodes. So a gateway or an admin that knows of so many waits until two agree, however long that takes. Nothing that needs a quorum could have worked
meanwhile. An answer names the voters, so one live contact is enough to find the second.

An admin learns the voters when it joins, and a gateway that has never run counts the contacts that it was given then. A status that only one node vouches for is shown as that node's word, and never as healthy or as having a quorum.

What remains has no fix. Take a client that knows fewer than three nodes, and a run in which the one that answers is the whole cluster. The client must believe it there. In another run the cluster has grown, the node
was revoked, and it sends the same bytes.

That covers an admin that keeps no list of the voters, however many addresses it was given. In one run only the first of those hosts has been started, and its admin must be able to use it. In the other that host is revoked, and the rest are silent.
A gateway may go by the number of its contacts, since it has no use for a cluster of one.

Likewise, any two nodes that are revoked or behind can say all that two of three voters would say. Asking for more witnesses would not do, since the cluster may have shrunk to three nodes while the client was away. In that run the two are a quorum, and the client must believe them.
In the other they send the same bytes, and the nodes that know better are slow or cut off. A client also goes by one inquiry for two seconds, and by any answer that is under way, since no message can show that its sender has not been revoked meanwhile.
A gateway that is cut off while it runs is [like a node that is behind](revoked-node-lies-to-a-voter-that-is-behind.md#what-remains).

## Cost

Each command opens one more connection, and waits up to 0.5 s if fewer than two nodes answer. A gateway's start waits up to 1 s for the same. With three known voters both wait without that limit, and the gateway opens no socket meanwhile. Nodes answer one more
protocol on their port. The packaged gateway has a state folder. `join admin` asks for the status once.

## Test

`an_admin_does_not_believe_a_revoked_node_even_one_who_was_away_when_it_was_revoked` and
`a_gateway_that_starts_does_not_follow_a_revoked_node_even_if_it_was_down_when_that_was_revoked`. The wait is in `a_gateway_that_knows_the_voters_does_not_follow_a_revoked_node_that_answers_alone` and
`an_admin_who_knows_the_voters_believes_neither_the_answers_nor_the_accusations_of_a_revoked_node_that_answers_alone`. What remains is in
`an_admin_who_can_reach_only_a_revoked_node_and_never_heard_of_that_does_not_believe_it`, which is expected to fail.

## Attack

A revoked node [could poison the list](revoked-node-accuses-the-others.md). That is fixed.

The proof was then checked by someone else. It covered less than was left open, and three parts of that are now closed, each with real processes:

- An admin or a gateway that had joined a large cluster, but never used it, believed a node that answered alone: `an_admin_who_has_only_joined_does_not_believe_a_revoked_node_that_answers_alone`,
  `a_gateway_that_has_never_run_does_not_follow_a_revoked_node_that_answers_alone`.
- Such a node could show any admin a healthy cluster with a quorum, which no honest node that is alone does: `a_revoked_node_that_answers_alone_cannot_tell_an_admin_that_all_is_well`. Its other figures are still shown, as an outage needs.
- It could [have a credential issued that no revocation covers](unused-credential-escapes-revocation.md#attack).

A third review found that a program which embeds Paddock asked for one second only, however many contacts it had, and then followed a revoked node that answered alone. With three contacts it now waits for two nodes, until its timeout:
`a_program_that_embeds_paddock_does_not_follow_a_revoked_node_that_answers_alone`. That reader added the runs for an admin without a list, and for two witnesses.

A trial checked that wait of an embedding program only by reading, and found nothing. With real processes, `credential issue` for a revoked name refused one node's word until it was forced.
