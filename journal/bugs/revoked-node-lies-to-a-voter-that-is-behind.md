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

Two ways round those rules were then staged, and a third was found by reading. All are closed:

- **False entries or a false snapshot, followed by the true revocation.** The voter's records were true and its state was not, and it gave that to gateways. The leader now adds `DigestState` to an entry that may revoke a node.
  Each node then digests its whole state at that entry's end, and the digest becomes part of the record that messages compare. No snapshot takes a process past its sender's revocation, so the liar cannot dictate it.
  A gateway with no state has nothing to compare. If its first excerpt has revoked a node and has three voters, it waits until a second node shows the same digest.
- **An empty entry of a high term after the revocation,** which won an election if the leader died just as it committed the next events. We had argued that no election can tell, and that the voter cannot refuse the entry, since an honest leader may need it to commit its own revocation.
  The second half was wrong: another voter can commit that. A voter now takes a later term's entries only up to the revocation of their sender, and then ignores it as a leader or candidate. If the rest are no majority, the revocation would have ended the quorum anyway.
- **False blocks without end.** A replica without a lease refused requests, but still took the answers to its own resyncs. It now treats those as refusals.

| Other cure | Why not |
| --- | --- |
| A running digest of the entries. | A false snapshot can copy it. |
| The leader puts its digest into the event, and a node stops if its own differs. | One leader with damaged memory would stop every node, again at each start. |
| Digest the state where the event stands in its entry. | The liar can add an event after it. The tests have that lie. |
| A second node confirms every entry. | That is a round trip for every epoch at every process, and three voters could not go on with two. |

The digest leaves out the words of refusals and of the epoch's cause, and empty tables, so that a later program replays a log to the same one. `the_digest_of_a_stored_state_never_changes` guards that.

## What remains

A revoked node can still give false entries, a false snapshot or false blocks to a process that is cut off or paused, while its lease lasts. With three voters, a revoked voter can do so to a node that reaches no other.

No rule can keep that process from believing it. Take a second run in which nobody is revoked, and the sender is honest, and the only node in reach. The receiver has the same drive, and gets the same bytes. It must install them there: with three voters, the two may be
the whole quorum (`a_voter_that_is_behind_cannot_tell_a_revoked_node_from_the_only_one_that_it_can_reach`). With more voters, any confirmation is older than the message that it admits, and the revocation can fall between the two. The lease is that span.

Such a process can pass false entries to another that lacks the revocation, or to a node that starts empty. Each of them stops when it meets a node with a quorum, at the latest once it has applied the revocation.
False blocks have no signature, so they spread like those that the node wrote before it was revoked. And a misled node that believes in a quorum stops those that have none when it meets them, as any [other history](../../docs/runbooks.md#two-histories) does.
Frames that were read already are checked by their serial alone, so a credential that is revoked only [by its basis](unused-credential-escapes-revocation.md) can get a few more through. These three were found by reading.

The operator has two ways out. A node that is given another's `revoked-` file before it starts refuses the credential even when it is alone. And one that may have been lied to can be wiped before it is let back.

## Cost

An entry that revokes a node has each node encode and hash its state on the control thread, and again if it replays that entry. The entry's epoch waits for that. We did not time it, but encoding alone took [0.1 s with 40,000 disks](../group-layer.md), and [1.2 s for a state of 109 MiB](../night.md). A node whose state differs for any other reason stops then too.
A node without a lease fetches no blocks. A voter that is elected just before its own revocation is committed costs one more election.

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

The digest: `a_voter_that_was_misled_before_the_revocation_is_stopped`, and the two tests of gateways beside it. The empty entry: `an_empty_entry_of_a_revoked_node_does_not_replace_one_whose_leader_died_as_it_was_committed`.
The blocks: `a_replica_takes_no_blocks_from_another_while_it_has_no_lease`. All five were seen to fail without their fixes. No lying node was staged with real processes, since that takes a patched program.

What remains is in `a_voter_that_is_behind_installs_an_entry_that_a_revoked_node_calls_committed` and `one_of_three_voters_whose_lease_has_ended_does_not_believe_another_that_is_revoked`, which are expected to fail.

## Attack

The passing on of entries was found by an attack on the first five rules. The four that stop it have been attacked only as they were written, with the results above.

The first five held otherwise, by reading:

- Refusing a candidate that lacks a revocation cannot stop all elections. Whoever refuses it has committed more, and says so in its own requests for votes and surveys, so the candidate fetches that.
- An honest cluster reaches the highest credible term only after 256 forced quorums that a node has missed. That node still fetches entries, which have no limit, and its limit rises with them.

A trial then tried to make those four rules stop an honest cluster, with real processes: about 2,800 revocations of unused names and replaced keys under load, while nodes were killed, paused, cut off or lost power. Every answer was right, and the cluster always recovered; no lying node was staged.
One flaw showed at e61fb9a5: the record goes by a node's 32-bit id, so revoking another name with the same id silenced an honest voter.
