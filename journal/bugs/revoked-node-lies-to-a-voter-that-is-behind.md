# A revoked node can stop the cluster by way of a voter that is behind

## How it showed

In a consensus test. A voter was cut off while a node was revoked. That node then sent it one message, which named the latest possible [boot](copy-of-a-voter-votes-beside-it.md) for every node.
The voter ignored all the others from then on, and named those boots to them. Nothing was ordered again.
Found by an attack on [another fix](copy-of-a-voter-votes-beside-it.md).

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

A later attack gave that voter the true entries, the revocation among them, and one false entry after those. Nodes that knew of the revocation then fetched the entry from it. Ids cannot show that, since the liar writes them.
But **it cannot make an honest process record its revocation and listen on:**

- **No message takes its receiver beyond an entry that may revoke a node,** whether as fetched entries, as an append or with a refusal. The next message's sender is checked against that revocation, even if its frame had been read already.
  A snapshot that revokes its own sender is refused. An honest leader loses nothing: it appends events only once all earlier entries are committed, and the empty entries that begin terms are still taken.
- **The state records where each node was revoked, and each message has a digest of the records that precede its entries.** The receiver takes the entries only if its own digest is the same, and a digest that contradicts its history shows a fork.
  A snapshot has the records and not their digest, so a liar cannot copy that. A node that only gets a new drive keeps its credential, and makes no record.
- **A candidate whose log ends in a later term than it has installed gets a vote only once it has installed all that the voter has,** if any node has been revoked. That rids it of a liar's empty entries.
- **Once a node has been revoked, the entries that come with a refusal are ignored,** and fetched from the refusing node. The data protocol has no room for the digest.

So whoever has the true record has got all its later events from processes that had it too, and none from the liar.

A review of the stated limits then found that the proof below covers only a liar that may be part of the whole quorum. So **a process whose lease has ended asks for a second node's word.**
It holds back entries, snapshots and excerpts, and asks the voters whom they have revoked. It believes a sender that nobody accuses, once another node with a lease has answered, or else a majority of the voters.
A witness that a third node accuses does not count, or the liar could accuse all the others.

- Any second node's word would not do: a zone that is cut off with the liar has several nodes that know nothing.
- The first version also doubted a process that had just started with no state. `a_gateway_starts_and_looks_a_disk_up_while_any_one_node_runs` failed. Such a process has just asked, so it now doubts only once it has had a lease.

## What remains

A revoked node can still give false entries, a false snapshot or false blocks to a process that is cut off or paused, while its lease lasts. With three voters, a revoked voter can do so to a node that reaches no other.
A process that was misled so, or before the revocation, can pass that on.

No rule can keep that node from believing it. Take a second run in which nobody is revoked, and the sender is honest, and the only node in reach. The receiver has the same drive, and gets the same bytes. It must install them there: with three voters, the two may be
the whole quorum (`a_voter_that_is_behind_cannot_tell_a_revoked_node_from_the_only_one_that_it_can_reach`). The same two runs show that it must pass them on to another node that has missed the revocation.

The fix above was then attacked, and two ways round it were staged. Neither gives a false event to a process that has applied the revocation.

1. **False entries or a false snapshot from before the revocation,** followed by the true revocation. The voter's records are then true, and its state is not. It runs on, and gives that state to a process that starts or is far behind.
   If that voter is the only node in reach, no rule helps: in a second run the false entries are the true ones, and both processes get the same bytes. If others are in reach, the receiver could have the snapshot confirmed by a second node.
   That was not built. Nodes keep no earlier states, so it needs a digest of the whole state at a position that two of them agree on beforehand. A digest of the entries would not do, since a false snapshot can copy it.
2. **An empty entry of a high term after the revocation,** if the leader dies just as it commits the first events after that. No voter then knows that those are committed, so the misled one is elected, and they are lost.
   The voter cannot refuse the empty entry, since an honest leader may need it to commit its own revocation. And with seven voters no rule can choose. A has led, and committed L's revocation. C and D have A's next entry, and B and E
   have L's empty one. Those four are left, and must go on. In one run F had A's entry, which was committed, and L lied. In the other L had not heard of any commit, was elected by B, E and F, and committed the empty entry with them.
   The four have the same drives in both runs, and each run needs the other entry. With other numbers of voters an election that compared all their logs might tell. That was not built.

Nothing keeps a node from passing on false blocks, which have no signature. And a misled node that believes in a quorum stops those that have none when it meets them, as any [other history](../../docs/runbooks.md#two-histories) does.
Frames that were read already are checked by their serial alone, so a credential that is revoked only [by its basis](unused-credential-escapes-revocation.md) can get a few more through. These three were found by reading.


The operator has two ways out. A node that is given another's `revoked-` file before it starts refuses the credential even when it is alone. And one that may have been lied to can be wiped before it is let back.

## Cost

A process that returns takes one more round trip, or 0.2 s if no second node has a lease and a voter is silent. A gateway without a lease gets no excerpt from a node that is alone.
While the liar talks to a node that reaches only one other, each of the two accuses the other, and that node waits. Two messages need format 3.

A node's start takes a few more handshakes, and up to a second if fewer than two contacts answer while another is silent.
An election just after a revocation may wait for its candidate to fetch that. A node whose credential is replaced by one with a lower serial must be restarted.

The control protocol is version 3, and the event log version 5. A message is a few bytes longer, and about twenty once a node has been revoked. The state grows by a record for each such revocation.
A process that catches up takes one more round trip for each. Once a node has been revoked or given a new host, so does a gateway that hears of an epoch from a refusal, and it may first have to dial that node.

## Test

In the consensus tests, `a_revoked_node_does_not_shut_voters_out_by_way_of_one_that_never_heard_of_the_revocation`, `false_boots_stop_no_voter_and_no_lease_and_end_once_their_receiver_has_heard_of_the_revocation`,
`a_voter_is_not_elected_for_entries_that_a_revoked_node_gave_it` and `a_revoked_node_does_not_use_up_the_terms_by_way_of_a_voter_that_is_behind`.
With real processes, `a_node_that_starts_does_not_follow_a_node_that_was_revoked_while_it_was_down`, `a_revoked_contact_does_not_turn_a_node_that_starts_against_the_others`, `a_node_that_claims_a_later_credential_than_it_has_is_hung_up_on` and
`a_node_that_is_given_the_list_of_revoked_nodes_refuses_them_although_it_starts_alone`.
That false events are not passed on: `a_node_that_knows_of_a_revocation_gets_no_false_entries_by_way_of_one_that_did_not`, `a_revoked_node_is_not_heard_beyond_its_revocation_in_any_kind_of_message`,
`a_voter_whose_false_entries_hide_or_put_off_a_revocation_is_stopped_and_misleads_nobody`, `entries_that_a_misled_voter_pushes_are_not_installed` and
`a_voter_is_not_elected_for_an_empty_entry_that_a_revoked_node_put_after_its_revocation`. Each rule has a mutant. That honest nodes are not held up:
`a_revocation_that_was_not_committed_before_a_blackout_holds_up_no_leader` and `one_sequence_of_entries_survives_random_faults_while_nodes_are_revoked`.

The second word: `a_voter_whose_lease_has_ended_believes_no_revoked_node_that_it_hears_alone` and `a_gateway_whose_lease_has_ended_takes_no_excerpt_that_no_second_node_confirms`.

What remains is in `a_voter_that_is_behind_installs_no_entry_that_a_revoked_node_calls_committed`, `a_gateway_that_starts_gets_no_false_state_from_a_voter_that_was_misled_before_the_revocation` and
`an_empty_entry_of_a_revoked_node_does_not_replace_one_whose_leader_died_as_it_was_committed`, which are expected to fail.

## Attack

The passing on of entries was found by an attack on the first five rules. The four that stop it have been attacked only as they were written, with the results above.

The first five held otherwise, by reading:

- Refusing a candidate that lacks a revocation cannot stop all elections. Whoever refuses it has committed more, and says so in its own requests for votes and surveys, so the candidate fetches that.
- An honest cluster reaches the highest credible term only after 256 forced quorums that a node has missed. That node still fetches entries, which have no limit, and its limit rises with them.

A trial then tried to make those four rules stop an honest cluster, with real processes: about 2,800 revocations of unused names and replaced keys under load, while nodes were killed, paused, cut off or lost power. Every answer was right, and the cluster always recovered; no lying node was staged.
One flaw showed at e61fb9a5: the record goes by a node's 32-bit id, so revoking another name with the same id silenced an honest voter.
