# A voter with an old drive recovered on the word of a host that had been replaced

## How it showed

In a consensus test. A voter answered a forced newcomer's survey, and then lost power and got an older drive. It recovered by a survey, which the former host answered. Later those two began a second history.
Found by an attack on [another fix](candidate-counts-a-replaced-host.md).

## Cause

A reply to a survey named no boots. So the voter could not learn again what it had forgotten, although the third voter knew.

## Fix

A reply names its sender's boot and newcomers, as Raft's messages do. The asker takes the newcomers in, and counts no reply of an earlier boot.

With three voters, the asker then needs the newcomer's own reply, and so knows its boot at first hand again.

With more voters it can recover without that. As [hearsay](revoked-node-lies-to-a-voter-that-is-behind.md) the boot was then neither saved nor passed on, so a voter that the newcomer never reached counted both it and the former host.
Now a voter that recovers by a survey, or is forced, keeps the boots that the replies name as if it had them at first hand, provided that it and their senders are a majority.

- **That is enough with an odd number of voters,** if the whole logs met every majority when the newcomer was forced. The survey then hears another of them, which names the boot or has it in its log.
- **It gives a revoked node nothing.** No reply is from a voter that has applied more than the asker, and a revocation begins a new survey. So a false boot is kept only if a majority of the voters has not applied the liar's revocation,
  and those would take false entries from it too.

## What remains

With an even number of voters, no reply need come from one that heard the newcomer, and no fix is possible. Of six, let the newcomer be forced with voters 0, 1 and 2, and let those go down. Voter 2 returns with an old drive, beside voters 3 and 4
and the former host. Take a second run in which nothing was forced, and voters 0 and 1 simply stay down. The four have the same drives and notes in both, and in the second they must go on: six nodes are promised to survive a cold start without a zone.
The former host is in effect a second old drive. So this belongs to [the known issue](unreached-voters-elect-a-replaced-host.md).

The proof's test plays that both with 3, 4 and the former host killed, and after a blackout of all six. So no rule that looks at who has a note can tell the runs apart either.
Nor can the forced side refuse: for all it knows, those three were destroyed.

**A stricter count was built and undone.** With an even number of voters, a survey then needed one more reply. That ended this fork, by a wait that is the same in the second run: six voters, and eight with three missing, needed `force-quorum`
after a blackout that left a zone down. Seven tests failed, among them `a_cold_start_without_one_zone_needs_no_operator_from_six_nodes_up`. That is the very case for which the count of voters is even.
It would send operators with only one lost zone to the command that these forks begin with, and the former host could still fork with any majority that was not reached.

It was built a second time, in 19f038cb, once a cost in availability had been accepted. It ended the fork again, and eleven tests of ordinary faults failed.
They include the clean shutdown of two zones of 9 or 30 nodes, which [had just been cured](clean-shutdown-leaves-seven-voters.md) as a bug. The four voters would only ask for `force-quorum`, which begins the same second history. So it was undone again.

The narrowest form, 20f2c497, asked for that reply only among six voters. It ended the fork, and eight tests of ordinary faults still failed. By the proof, no form can spare them.
It breaks two promises: [the design's](../../docs/design.md), that a majority of the voters outlasts any one zone, and [the guide's](../../docs/operating.md#how-many-nodes), that only clusters of under six nodes need `force-quorum` after a blackout without a zone.

## Cost

A reply to a survey is about twelve bytes longer, and sixteen for each newcomer. A survey that a revocation overtakes takes two more round trips.

## Test

`a_voter_with_an_old_drive_does_not_recover_on_the_word_of_a_host_that_has_been_replaced`, `a_voter_that_forgot_a_forced_replacement_with_its_drive_does_not_help_to_elect_the_first_host`,
`a_voter_that_was_wiped_and_forced_after_a_forced_replacement_does_not_help_to_elect_the_first_host`, `a_voter_that_is_forced_keeps_no_false_boots_from_fewer_than_a_majority`
and `a_voter_keeps_no_false_boots_from_a_reply_whose_sender_it_has_since_found_to_be_revoked`.
What remains is in the expected failure `an_old_drive_and_a_replaced_host_begin_no_second_history_among_six_voters`, and its proof in
`an_old_drive_and_a_replaced_host_cannot_tell_that_from_the_loss_of_a_zone_that_six_voters_must_survive`.

## Attack

Someone else read this fix together with that for a revoked node's hearsay. That found the variant with a wiped and forced voter, and that a survey kept a node's reply for two seconds after its revocation. The keeping of boots above is that reader's work.

A further reader checked the keeping of boots, by reading only, and found nothing. A voter adopts them only with the decision to vote, from installed voters' replies, and never its own boot or one below a confirmed one.

## Check of the proof

An independent review (model-labelled, by reading) has checked the proof for six voters, and it holds. It does not cover a run in which those four can reach a node that has heard of the newcomer.
