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

## Before format 2

These too had [passed with their mutants](../long-checks.md#the-survivors). Each still makes its earlier run and assertions, but for the first, whose run gains three epochs.

| Story | What has changed |
| --- | --- |
| `pages_that_were_lost_for_long_do_not_slow_down_the_moves_after_them` | It asks for the epochs that a disk's growth once made. |
| `an_open_that_a_rename_overtakes_does_not_keep_the_disk_under_its_new_name`, `two_connections_to_a_disk_on_a_host_with_several_workers_see_each_others_writes`, `a_read_of_a_new_generation_does_not_overtake_a_write_that_a_slow_drive_has_yet_to_store`, `writes_end_although_their_queue_on_a_slow_link_is_longer_than_any_gap_between_epochs`, `reports_of_verified_slots_do_not_pile_up_while_the_log_stands_still` | Each has further cases. |
| `a_resync_stores_no_flipped_bit`, `a_destination_waits_for_the_last_write_of_a_guest_that_joined_a_background_attachment`, `a_stalled_read_at_the_source_does_not_hold_up_the_switch_over`, `a_coalesce_carries_a_lost_block_along_and_never_uncovers_the_one_before_it` | Each has a further assertion. |
| `a_node_that_is_killed_while_its_drive_records_its_rejoin_stays_verified` | It shares its steps with a new story. |

An independent review (model-labelled) read the changes behind this last table, and ran no mutant. Every earlier limit, fault and assertion remains, so each story is at least as strict.
The first run of the rename's story now begins its interception just after the open, and not just before it. The three assertions about a stored bit, a claim and a generation check a rule, and no guest's answer.
