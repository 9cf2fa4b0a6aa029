# Tests changed with the rejoin rule for old drives

Stories are in `tools/sim/tests/stories`. The rule no longer uses the voters' memory of heartbeats, the record of who was behind, or a gateway's evidence.

## Deleted with their mechanism

| Tests | Mechanism | What is as strict now |
| --- | --- | --- |
| In `cluster_waits.rs`: `a_voter_that_had_stopped_hearing_*`, `a_voter_that_was_cut_off_long_before_*`, `a_voter_does_not_take_a_heartbeat_*`, `heartbeats_that_were_delayed_*`, `one_heartbeat_that_was_delayed_*`, `a_leader_that_had_long_stopped_hearing_*` | Which heartbeats may confirm a drive. None does now. | `right_after_one_node_lost_power_and_its_last_write`, where every voter has heard everything and the read still waits. |
| `a_node_awaits_the_minority_of_voters_*`, `a_voter_awaits_those_that_heard_it_end_*`, `one_heartbeat_that_follows_*`, `a_drive_may_wait_for_its_verifier_only_if_*`, `a_node_that_restarts_just_after_it_had_its_own_watermark_logged_*` | When heartbeats spare a drive the wait. | `no_wait_for_a_node_that_never_returns_*`, `no_wait_when_a_node_loses_power_during_a_long_fill`. Every story and seed now fails on a wait that no fault explains. |
| `a_verifier_may_be_lost_if_it_rejoins_empty_after_a_goodbye_*` | An excuse of the simulator, for a watermark that was not yet logged. | The excuse is gone. |
| All of `gateway_waits.rs`, and `a_background_attachment_forgets_a_drive_rollback_*` | A gateway's evidence. Several needed a move to copy from the old drive, which no longer happens. | The stories in `proofs.rs` read through a gateway with no evidence. `the_last_copy_is_not_replaced_from_an_old_drive_*` covers moves, and `a_verifier_with_no_space_to_be_rebuilt_*` a full verifier. The limit that `what_remains_is_a_rollback_*` staged is fixed. |

The mutants of those mechanisms went with them.

## Staged again

| Test | Why it failed | Now |
| --- | --- | --- |
| `a_read_that_fails_on_the_last_copy_*`, `replicas_agree_that_a_block_of_a_closed_disk_is_lost_*` | Verification now copies the damaged stamp before the scene begins. | The old drive comes back with a matching note. The assertions are the same. |
| `a_node_that_dies_as_it_rejoins_needs_no_verifier_*` | That wait is now an accepted cost. | `a_node_that_is_killed_in_the_moment_of_its_rejoin_waits_for_its_verifier` requires the wait, and the right answer. |
| `a_node_that_dies_as_soon_as_it_has_caught_up_*` | It asserted that no watermark of the rejoin was logged yet. One now always is. | Without that line. |
| `after_an_ordinary_blackout_any_two_replicas_serve_*`, `a_drive_whose_watermark_the_voters_remember_serves_*` | They expected an answer where none is safe. | The same scenes with a kill: `after_every_process_was_killed_*`, `a_drive_that_its_note_proves_*`. With a loss of power, `an_intact_drive_waits_*` and `waits_for_an_operator_after_a_blackout_*` require the wait. |
| `reads_that_wait_for_a_hung_source_of_a_verification_*` | Its other slot is now unverified, with the same verifier. | The other slot is one that the hung node does not have, and the read is made to need the node under test. |
| `a_discard_is_not_undone_by_the_last_copy_*` | The discard now waits for the verifier. | It requires that wait, and the same zeroes afterwards. |
| `a_verifier_with_no_space_to_be_rebuilt_is_heard_*` | The verifier now answers without first being trusted for its stamps. | The same reads. The node must still be neither `Up` nor a source for a backfill. |
| `a_read_of_a_damaged_block_says_*` | Its restarts were losses of power, so the read named a verifier. | They are clean stops. |
| `a_read_after_a_drive_has_rolled_back_names_*` | It needed the gateway's evidence. | A drive is really rolled back, and the read must name the replica with the last copy. |
| `a_cut_off_node_stops_answering_*` | A node that sends no heartbeat serves no new link. | It uses the link once beforehand. |
| `no_history_breaks_a_rule_and_every_one_heals` (membership) | Its nodes never reported verified slots. | They do, while the cluster heals. |
| `every_promise_holds_through_every_kind_of_fault` | It did not fail. | The bound on runs that were cut short applies to runs that lost a write from both drives. |
| In `cli/tests/cluster/faults/blackouts.rs`, three tests | They killed processes, which is no longer a blackout. | The two with an old drive cut the power, and neither expects `ROLLBACK_SEEN`. The third is named for the kill that it makes. |

## Stories of the rule's first form

Five were ignored. `no_wait_when_the_source_has_a_full_file_system` passes unchanged. The other four showed accepted waits, and now require the wait and then the right answer.
`right_although_the_old_drive_is_from_the_middle_of_a_clean_stop` returned early without checking anything, and became `a_node_acknowledges_nothing_once_it_has_begun_its_goodbye`.

Three stories passed without their fix, as their mutants showed. `right_although_the_old_drive_is_from_an_earlier_clean_stop` and `right_although_a_drive_comes_back_with_an_orphan_write_*` paused
heartbeats, and now make the voters forget them instead. `a_superseded_drive_is_emptied_*` forced a quorum, and now exchanges the drive while the host keeps its notes.

`every_promise_holds_through_every_kind_of_fault` once had 45 runs that were checked in part, against a bound of 40. The bound stays. The simulator now goes on checking a run
in which the operator only gave up a verifier.

## The trial beside a hung replica

It failed in two seeds with "I/O waited for n1 to be reported gone". In both, the operator had accepted a loss, the slot had one whole copy, and the hung node was one of the other two replicas. A rebuild after an accepted
loss asks every replica that is not `Out` for what it has left, so that wait is intended. The trial used to be skipped after any loss of data, but an acceptance for nodes that are only `Out` records none.
It now allows a wait in just such a slot, and only for one of its replicas. `waits_after_an_accepted_loss_for_a_hung_replica_that_has_yet_to_be_asked` requires the wait, and then the right answer.
The review below made this change, and a second one found it sound by reading. The allowance ends once the slot has two trusted copies, and names the replicas for which the rebuild itself waits.
The check that an accepted loss excuses only earlier writes in the audit of copies is stricter than before.

## Review

A review that had no part in the rule ran the 58 stories of the earlier `cluster_waits.rs` and `gateway_waits.rs` against it, with only the calls that no longer exist taken out or renamed. The other changes were read.
None of the old stories got a wrong answer, except the three in which the operator gives up the last copy, which is a limit of promise 7.

| Tests | Verdict |
| --- | --- |
| The six about which heartbeats confirm a drive | Confirmed. Four pass as they were. One asserts that a killed node is not verified, which its note now proves. In `a_voter_that_had_stopped_hearing_*` the old drive is noticed after a blackout, so the read now waits for the operator, which is an accepted cost. |
| The five about when heartbeats spare the wait, and the one about the simulator's excuse | Confirmed. Four pass. One expects no wait after a loss of power, and one waits for a notice that no longer exists. |
| `gateway_waits.rs` | Not as strict, and mended. Three stories still test something of their own, and are back in `gateways.rs`. One followed the last copy to an incoming replica, and had no successor: it is now `an_old_drive_waits_for_the_replica_that_has_taken_over_the_last_copy`. The others need a move from the old drive, test the gateway's record, or repeat a story that is left. |
| `a_background_attachment_forgets_a_drive_rollback_*` | Confirmed by reading. It tested only the gateway's record. |
| Those that were staged again | Confirmed. The old ones that were run fail for the reasons given. Where the new ones expect a wait, they require it and then the right answer. |
| `catches_up_only_when_it_has_space` | It no longer asserts that the node is trusted for its stamps. `a_replica_that_has_only_the_stamps_*` and `right_although_the_last_data_is_wiped_*` still cover such a copy. |
| Not listed: `a_blackout_before_the_first_commit_of_a_replaced_store_*`, `a_node_that_dies_again_before_it_has_rejoined_*`, `heartbeats_of_a_process_that_never_rejoined_*` | Confirmed. The first waits a moment for the record of an epoch, in place of a notice. The second drops a preamble about the voters' memory, and passes with it too. The third was renamed. |
| `every_promise_holds_through_every_kind_of_fault` | Confirmed. Both bounds are the same. |
| `blackouts.rs`, `a_cut_off_node_stops_answering_*`, `no_history_breaks_a_rule_and_every_one_heals` | Confirmed by reading. The last two keep every assertion. |

## Voters that save what they hear

`a_reverted_node_that_has_made_up_for_a_logged_watermark_stops_although_the_voters_restart` and `a_reverted_node_that_has_made_up_for_a_logged_watermark_and_ends_is_not_trusted_although_the_voters_restart`
did not fail. But the voters' notes would now pass them without the logged ids that they are about. So they delete those notes at the restart, which leaves them as they were.

`a_read_does_not_count_on_a_resync_that_a_coalesce_has_overtaken` failed at its own staging: it killed the voters to make them forget a watermark, and the old drive was now noticed.
It deletes their notes too, so that the loss is unnoticed as before. No assertion has changed.
