# Stories whose mutants survived

None of these failed. Each [passed although its mutant had broken the code](../mutants.md), and was extended. Every earlier assertion is still made.

| Story | What has changed |
| --- | --- |
| `a_gateway_that_fills_a_store_s_queue_leaves_capacity_for_another` | Its three links each carry pings before the drive hangs. The requests of new links were held until a heartbeat, so they never met the store's queue. Its earlier staging is gone. |
| `a_voter_that_is_reverted_to_before_a_restart_stops_rather_than_vote_with_what_it_has_forgotten` | It runs a second time, with the log kept from the reverted process. |
| `closing_the_last_client_releases_a_disk_and_bars_nobody` | It runs a second time, with clients whose processes go on. |
| `two_connections_to_a_disk_on_a_host_with_several_workers_see_each_others_writes` | A fourth connection writes at the end. |
| `a_reverted_node_that_is_killed_before_it_finds_out_is_not_trusted`, `a_discard_over_a_snapshot_waits_for_space_when_the_overflow_area_is_used_up`, `voters_that_miss_a_node_in_turn_do_not_report_it_gone_while_its_lease_runs` | Each one's body has moved into a function that it shares with a new story. Its own run is the same. |
| `right_although_a_drive_comes_back_with_an_orphan_write_that_an_earlier_rollback_had_hidden` | The voters also lose their notes of what they had heard. Those now outlast a kill, and gave the later drive away. |
| `a_write_that_only_the_excluded_replica_still_has_is_not_ruled_out`, `a_forced_quorum_does_not_hide_drives_that_have_gone_back_to_before_an_exclusion` | The same. Both were written for voters that forget what they have heard in a blackout. |
| `a_damaged_sealed_block_is_not_undone_because_an_excluded_orphan_write_hides_its_second_copy` | It also asserts that the read writes no new version. |
| `a_left_out_replica_s_other_data_does_not_replace_a_block_that_is_damaged_on_both_others`, `a_left_out_replica_s_other_data_does_not_replace_a_block_of_which_only_stamps_are_left` | They also assert that the replica which was left out shows no data for the block. |

The last four rows were checked by a review that had a part in neither a7e5dcf2 nor 97d92ebb, by reading: no mutant was run.

- **The three stories that delete the voters' notes** no longer reached their cases, so they were wrong. Their assertions are the same, with less evidence for the system. Their runs with the notes are gone, but the notes have stories and mutants of their own.
- **The other three** only gain assertions.
- **Two mutants now prove less than they did.** `hidden_copy_makes_an_orphan` is caught by a needless write, and not by a wrong answer. The old edit of `repair_takes_unconfirmed_copy` is tried only with the store's guard removed too. In both, a second guard hides the first, and a new mutant removes both.
