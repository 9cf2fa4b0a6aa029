# Tests that changed with the voter-recovery rule

Attestation is gone, a killed process now keeps its note, and voters are even in number where that helps. [The rule's costs](../voter-recovery.md#what-it-costs) were accepted.

## Staged again

| Test | Why it failed | What is now as strict |
| --- | --- | --- |
| cluster `a_cold_start_with_a_voter_missing_waits_until_the_operator_forces_a_quorum` | It meant a loss of power, but only killed, which no longer waits. | It cuts the power, and still demands the wait and the confirmation. After forcing it orders a command without the third node. It reads back only once that node runs, since after a blackout reads wait for the drive that may have a lost write. The new `two_of_three_nodes_that_were_only_killed_go_on_by_their_notes` reads back without it. |
| story `voters_that_all_lost_power_wait_for_each_other_or_for_the_operator` | The same wait of reads, which is the rejoin rule's. | The same: a command is ordered without the third node, and the read follows its return. |
| story `a_replaced_drive_brings_no_orphan_write_back_even_while_another_replica_is_out` | One of three voters is stopped and a second loses power, which now waits. | The drive is exchanged while the host keeps its notes. The node still rejoins while the other replica is `Out`, and the read is the same. |
| consensus `forks.rs`, three tests | They meant a loss of power, and killed. With its note the old drive no longer forks. | They cut the power. |
| consensus `a_lease_that_the_former_voters_granted_runs_out_before_anyone_is_reported_gone` | Four nodes in four zones now have four voters, and left no spare node. | The fourth node shares a zone with the voter that it replaces. |
| consensus `voters.rs`, four tests | They counted odd numbers of voters. | They count exactly the new numbers, and have two more sizes. |
| consensus `a_paused_leader_cannot_commit_on_an_acknowledgement_that_a_wiped_voter_has_forgotten` | A wiped voter makes no survey now, so the test had become empty. | `..._that_an_old_drive_has_forgotten` plays the same scene with an old drive. |
| consensus `random.rs` | It demanded that one bad drive never needs an operator, also in a blackout of three voters. | It forces a quorum only if a log was lost and there are at most four nodes, and fails for more. |
| consensus `bad_drives.rs` (new with the rule) | Eleven seeds took a new host's empty drive for a good one, and so forced a quorum with two lost logs. | The bookkeeping counts that drive as lost until it has rejoined. |
| consensus `a_corrupt_or_torn_file_counts_as_an_old_drive` | Its nodes have no replica, and so never caught up. Such nodes now take no new disks. | They report that they have caught up after each round. |
| consensus, every test that forces a quorum | The command now names the processes that the operator saw. | They ask for the status first, as the command line does. |
| simulator, `needs_forced_quorum` | 28 of 4,000 seeds stalled with a sole founder that had lost power. | The operator may force a quorum in that case too. |
| simulator, `needs_forced_quorum` | In one seed of 1,500 the founder made a node a voter that had lost power before it had a whole log. A second of the three voters then lost power. That is the accepted wait for a blackout beside an empty drive, but no fault had taken the log. | The operator may also force while a node that was made a voter in its absence has not caught up, by the simulator's own record. |
| simulator, the check that an intact drive is trusted | A store that is ahead of a forced log is rightly distrusted. | It is off only after a story has given entries up. No seed does that. |
| consensus `a_host_that_was_replaced_does_not_vote_by_its_note` | It passed, but no longer failed without the revocation, since a voter now remembers a newcomer's survey. | That voter restarts first. |
| audit `forcing_a_quorum_of_sound_drives_loses_nothing` | It demanded that some cold start of nine nodes needs the operator, and none does now. | Three nodes lose power, and every round must need the operator. Everything is read back once the third has returned. |
| audit `two_voters_of_three_are_replaced` | Its new hosts kept the old ones' notes, and so need no operator. | They lose power first. |
| audit `cloned_node` | The clone would share the original's notes, and not start. | It has notes of its own. |

Two outside reproductions were ported. The one for voters at new addresses issues credentials from the authority's file, since tokens now need a quorum. The one for a forced quorum
accepts the loss if drives are unverified, which they are without notes, and then goes on to its write and read.

## Gone with attestation

| Test | In its place |
| --- | --- |
| `no_attester_is_deceived_by_a_drive_of_any_age` | `one_old_drive_and_any_number_of_lost_ones_undo_nothing`, which adds lost logs, links that are reset, and replaced hosts. |
| `a_voter_that_saw_two_zones_stop_attests_to_the_one_that_returns` | `either_of_two_zones_that_were_killed_resumes_by_its_notes`, the same scene. |
| `nobody_attests_to_a_drive_that_is_behind_its_watermark` | `an_old_drive_votes_once_it_has_caught_up_to_its_note`: the voter now resumes, and must have the later entry. |
| `a_voter_that_was_deaf_for_a_moment_attests_to_no_drive_that_lacks_what_it_missed` | `an_old_drive_waits_for_what_a_deaf_voter_missed`, the same scene. |
| `a_voter_that_saw_another_stop_does_not_attest_if_it_may_have_missed_its_next_run` | `a_drive_from_an_earlier_stop_waits_for_what_its_next_run_committed`, the same scene. |
| `a_voter_that_saw_one_zone_stop_lets_either_of_two_resume_even_after_a_long_reboot` | Nothing for three nodes, where that is now an accepted wait. From six up, `a_cold_start_without_one_zone_needs_no_operator_from_six_nodes_up`. |

## Review

By a review that had no part in these changes. Each was compared with its earlier form, except where this says otherwise.

| Change | Verdict |
| --- | --- |
| The operator may force beside a voter that was made one in its absence | Sound. In the trace, three voters were one with no claim, and a second that lost power while the first was still down. No voter can tell that from a blackout with a wiped drive, which is an accepted wait. The licence needs a voter that was added while absent, which only the founder does, and ends once it is `Up`. |
| The operator may force a sole founder | Sound: an accepted wait. |
| The two cold starts that read only once the third node is back | As strict for ordering: both need a leader before the third node starts. The read without it is given up by the rejoin rule, and has its own tests of that wait. |
| `a_replaced_drive_brings_no_orphan_write_back_even_while_another_replica_is_out` | As strict. Its row described an earlier staging, and was corrected. |
| `forks.rs`, `voters.rs` and the lease of former voters | As strict. |
| `random.rs` | Weaker by just the accepted cost. It still fails if five nodes or more need an operator, or if no log was lost. |
| The audit's forced quorum | Stricter in that every round must force. Weaker in that the third node now returns before any I/O, which the rejoin rule requires. Read, not run. |
| The audit's two replaced voters and its clone | As strict. Read, not run. |
| The two ported reproductions | As strict: only the way to enrol, and an `accept-loss` where drives are unverified, differ. Their verdicts are untouched, and both behave. |
| `only_entries_that_follow_the_rejoin_in_the_installed_term_are_recent` | Deleted without being listed. It tested the check for recent heartbeats, which went when drives began to prove themselves complete. |
| The two ignored consensus tests | They hide no known bug. One only measured waits, and now asserts them. The other, of 2,000 nodes, was ignored for its size before this rule. |
| `a_corrupt_or_torn_file_counts_as_an_old_drive` | As strict, and not flaky: these tests use no clock and only seeded randomness. It had failed because of the new rule for nodes that never catch up. |

A second review read the changes that came with this review. Two expected failures became plain tests with the same assertions, and the stories' helper for lost entries stages the same for three nodes.

### The tests of attestation

A third review that had no part in them compared each of the six with its replacement, line by line.

| Replacement | Verdict |
| --- | --- |
| `one_old_drive_and_any_number_of_lost_ones_undo_nothing` | Stricter for safety: the same check after every step, under more faults. **Weaker for progress:** the old test always had to settle, and this one excused any wait beside an old drive. It now excuses one bad drive only with three voters, which is the accepted cost. |
| `either_of_two_zones_that_were_killed_resumes_by_its_notes` | Identical but for its name. |
| `an_old_drive_votes_once_it_has_caught_up_to_its_note` | As strict. The old test demanded a wait that safety does not need, since the running voter has the entry. The wait where it does not is demanded by `an_old_drive_never_helps_a_stale_voter_to_undo_what_was_committed`. |
| `an_old_drive_waits_for_what_a_deaf_voter_missed` | Identical but for its name. |
| `a_drive_from_an_earlier_stop_waits_for_what_its_next_run_committed` | As strict. One added line loses the frames that are on their way to the old drive, from which it could rightly catch up. |
| `a_cold_start_without_one_zone_needs_no_operator_from_six_nodes_up` | **Weaker:** another scene, with no entry that one zone misses, and one way to go down. The old scene is back unchanged for six and nine nodes, as `either_of_two_zones_resumes_even_after_a_long_reboot_from_six_nodes_up`. The wait of three nodes is accepted, and asserted in `waits.rs`. |
| The bookkeeping of `bad_drives.rs` | Sound. A new host's drive is empty, and so is a lost one until it has rejoined. That decides only whether the run's end may wait or force. No check for a fork depends on it. |

## Changed with the voters' boots, and the founder's note

| Test | Why it changed | What is now as strict |
| --- | --- | --- |
| story `right_although_corruption_of_the_last_commit_passes_for_a_torn_write` | Its staging failed once the founder began sooner. It dropped the unsynced writes from a backup that had already kept each of them at random. | It drops them first. Its assertions are the same. |
| story `a_blackout_while_the_verifier_is_being_rebuilt_needs_no_operator_and_loses_nothing`, and the three that begin `with_a_verifier_that_cannot_be_rebuilt` | A heartbeat happened to leave between the write and the blackout, and reached a restarted voter. Two replicas were then known to have lost data, which needs the operator. | That heartbeat is lost. Its assertions are the same. |
| unit `a_torn_append_costs_only_itself` | The founder's first file never makes a claim now. | It demands no claim there, and the same as before after any append. |
| consensus `forks.rs`, two tests, and every simulated founding | A first file alone founds nothing now. | The founder is given its note too. The same fork follows, and the same side must stop. |
| unit `notes_are_not_believed_after_a_run_with_none_although_the_data_folder_keeps_no_attributes` | It is fixed. | The same assertion. Each start is given the host's state folder, as a node is. |
| consensus `who_waits` | It was ignored, and asserted nothing. | The five tests in `waits.rs` assert every row of the accepted table, for three to seven nodes. |
| mutants `seed_peers_ignored`, `new_host_does_not_revoke_the_old`, `survey_needs_no_second_round` and `store_ahead_of_the_log_is_trusted` | A second mechanism now covers the story of each. | The first two have other stories. The last two break both mechanisms. |
| consensus `bad_drives.rs` | One seed in 4,200 failed the new demand that one bad drive stops only three voters. Three wiped voters had rejoined, but had no claim yet, since that now takes one more entry. The bookkeeping took them for good. | A lost drive is good once it has rejoined and its node has a note. Old drives, and every check for a fork, are as before. |

## Review of the changes that came with the boots

By a review that had no part in them. The tests' whole difference from the first batch was read too, and had no change of staging or assertion that is not listed above.

| Change | Verdict |
| --- | --- |
| `right_although_corruption_of_the_last_commit_passes_for_a_torn_write` | As strict. It still asserts that the drive is trusted with the older data before it demands the wait, so a staging that misses fails. |
| The four stories that lose a heartbeat | As strict for what they name, which needs the loss to go unnoticed. The other case then had no test in this scene. It now has `an_old_drive_that_a_heartbeat_exposes_is_reported_lost_beside_a_replica_that_is_being_rebuilt`. |
| The bookkeeping of `bad_drives.rs` | Right, since a voter without a claim is still a lost log. **Weaker in one way:** a node that never got its note would stay lost, and excuse waits. Every run that settles must now end with all drives good. |
| `forks.rs`, the founding, and the unit test of the notes | As strict. |
| The four mutants | Each was applied, and its story failed. Of the two checks that `store_ahead_of_the_log_is_trusted` removes, the first can be removed alone and the story passes, because the second covers it. The second has mutants of its own. |

Another review read the demand that was added to `bad_drives.rs`. It comes after the run has settled, and only adds an assertion.
