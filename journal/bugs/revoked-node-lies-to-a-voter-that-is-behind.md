# A revoked node can stop the cluster by way of a voter that is behind

## How it showed

In a consensus test. A voter was cut off while a node was revoked. That node then sent it one message, which named the latest possible [boot](copy-of-a-voter-votes-beside-it.md) for every node.
The voter ignored all the others from then on, and named those boots to them. Nothing was ordered again.

## Cause

Nodes trust one another, and a node that has not heard of a revocation trusts its subject too. Voters saved and passed on the boots that they heard of, as they do terms and entries.

## Fix

- **A node that starts asks its contacts who is revoked,** as a gateway does, before it opens its port. A revoked node could otherwise be quicker than the log, even with no fault in the network.
  It heeds only what two agree on. A revoked contact could otherwise accuse all the others, as it could in the first version of this fix.
- **A boot that one voter names to another is hearsay.** It is neither saved nor passed on, and the next revocation that its receiver applies ends it. That is safe, since every majority has a voter that has
  the boot from the node itself, and names it again. A candidate or leader that forgets hearsay steps down. A leader has applied every revocation before it logs a boot.
  The one exception is [a survey that a majority has answered](old-drive-recovers-beside-a-replaced-host.md).
- **A node cannot claim a later credential than its link has shown.** So its own boot cannot outrank its successor's.
- **A voter that has applied a revocation neither votes for a node that has not, nor stops voting on its word.** Catching up first rids that node of hearsay, and of false entries of a later term.
- **No message moves a node more than 256 eras beyond its log.** The limit rises with each revocation, so those who know of one can still elect a leader above any term that its subject has spread.

## What remains

A revoked node can still call false entries or a false snapshot committed, or give false entries the ids of true ones. It can also lie about blocks. It needs a node or gateway that missed the revocation while it was paused or cut off, or a node that started while no two contacts
that knew answered within a second.

No rule can keep that node from believing it. Take a second run in which nobody is revoked, and the sender is honest, and the only node in reach. The receiver has the same drive, and gets the same bytes. It must install them there: with three voters, the two may be
the whole quorum (`a_voter_that_is_behind_cannot_tell_a_revoked_node_from_the_only_one_that_it_can_reach`).

That it can then pass them on is **not** proved to be beyond repair, and no repair was built. A digest of the history in each message would not be enough, since the revoked node may have followed the log up to its revocation, and can copy
any digest into a false snapshot. It would take entries that a majority has signed, which is Byzantine fault tolerance.

The operator has two ways out. A node that is given another's `revoked-` file before it starts refuses the credential even when it is alone. And one that may have been lied to can be wiped before it is let back.

## Cost

A node's start takes a few more handshakes, and up to a second if fewer than two contacts answer while another is silent.
An election just after a revocation may wait for its candidate to fetch that. A node whose credential is replaced by one with a lower serial must be restarted.

## Test

In the consensus tests, `a_revoked_node_does_not_shut_voters_out_by_way_of_one_that_never_heard_of_the_revocation`, `false_boots_stop_no_voter_and_no_lease_and_end_once_their_receiver_has_heard_of_the_revocation`,
`a_voter_is_not_elected_for_entries_that_a_revoked_node_gave_it` and `a_revoked_node_does_not_use_up_the_terms_by_way_of_a_voter_that_is_behind`.
With real processes, `a_node_that_starts_does_not_follow_a_node_that_was_revoked_while_it_was_down`, `a_revoked_contact_does_not_turn_a_node_that_starts_against_the_others`, `a_node_that_claims_a_later_credential_than_it_has_is_hung_up_on` and
`a_node_that_is_given_the_list_of_revoked_nodes_refuses_them_although_it_starts_alone`.
What remains is in `a_voter_that_is_behind_installs_no_entry_that_a_revoked_node_calls_committed`, which is expected to fail.
So is `a_node_that_knows_of_a_revocation_gets_no_false_entries_by_way_of_one_that_did_not`.

## Attack

The passing on was staged. The revoked node gave the voter the true entries, its own revocation among them, and one false entry after those. Once that voter was back, nodes that knew of the revocation fetched the entry from it.
Three repairs were worked through on paper, and none was built:

- A node stops at the entry that revokes the sender. The liar then leaves that entry out, and keeps the true ids.
- A node also takes nothing from one whose last revocation is earlier than its own. The liar then ends its entries with a false revocation.
- The two compare what was revoked at the receiver's position. That needs a history of revocations in the state, and would stop false entries between nodes that both follow the log. It would not stop a false snapshot from before the revocation,
  on which the true entries apply as well as on the true one, nor protect a receiver that is itself behind.

The other parts held, by reading:

- Refusing a candidate that lacks a revocation cannot stop all elections. Whoever refuses it has committed more, and says so in its own requests for votes and surveys, so the candidate fetches that.
- An honest cluster reaches the highest credible term only after 256 forced quorums that a node has missed. That node still fetches entries, which have no limit, and its limit rises with them.
