# Tests that changed with format 4

No disk is served before format 3 any more, and no process runs beside release 0.2.0. [The entry on format 4](../format-4.md) says why.

| Test | Change |
| --- | --- |
| `a_block_that_has_failed_gives_no_older_data_on_another_host_before_format_3`, `a_second_run_of_fio_does_not_get_the_disk_of_the_first_before_format_3`, `a_late_purge_spares_an_unseen_snapshot_before_format_3`, `old_voters_undo_nothing_that_a_node_remembers_before_format_3`, `a_disk_whose_creation_was_given_up_is_reported_and_kept_before_format_3`, `another_history_is_named_before_format_3`, `as_root_status_names_nodes_of_one_host_with_several_addresses_before_format_3`, `a_voter_whose_lease_has_ended_believes_no_revoked_node_before_format_3`, `a_write_does_not_wait_for_a_fill_that_does_not_fit_before_format_3`, `a_write_waits_for_a_rebooting_replica_that_was_once_full_before_format_3`, `a_loss_before_format_3_counts_although_it_was_a_token_s_or_its_host_was_readmitted` | Expected failures of a cluster that serves in format 2. `no_disk_is_served_in_format_2_and_the_format_rises_without_a_dead_node` shows that none does. Each has a twin for later formats, which stays. |
| `a_replaced_guest_that_was_saved_is_not_restored_before_format_3`, `before_format_3_no_node_is_asked_to_prune_a_disk_whose_other_snapshot_begins_like_the_series`, `a_run_of_fio_starts_another_job_after_the_format_has_risen` | They needed a cluster that serves in format 2, and went with it. |
| `a_loss_from_before_format_3_still_counts_after_the_rise_and_a_readmission` | It now applies the old events to a state, and no longer runs QEMU. |
| `a_node_of_release_0_2_0_with_an_empty_folder_can_decode_the_snapshot_that_would_stop_it` | No old program can decode a numbered snapshot. `a_snapshot_comes_in_a_version_that_an_old_program_names_in_its_log_only_if_it_could_not_open_that` replaces it. |
| `the_format_waits_for_a_node_that_is_out_until_it_is_removed` | **The rule is now the opposite,** so that a dead node delays no cure: `the_format_waits_loudly_for_a_node_that_is_away_and_no_longer_once_it_is_out`. |
| `event_logs_keep_the_version_of_format_2_until_the_format_rises` | It is `event_logs_keep_the_version_of_format_3_until_the_format_rises`. |
| `a_program_of_format_2_finds_the_term_of_a_later_format_s_snapshot_where_it_expects_that` | It is `release_0_3_0_finds_the_term_of_a_snapshot_before_its_tables`. |
| `a_loaded_cluster_rolls_to_the_next_format_with_no_error_and_uses_it_only_when_all_have`, `a_forced_copy_does_not_disturb_an_original_that_holds_its_format_back`, and the simulator's feature `Upgrade` | They begin in format 3, and not in format 2. Their faults and limits are the same. |
| `a_late_removal_in_a_stored_log_replays_as_it_was_first_applied` | Its cluster is in format 3, since in format 4 a plain command has every check. |

## Review

Somebody who did not write these changes has read this table, but not each test. The removed tests need a cluster that serves in format 2, which none does. The one reversed rule is a decision, and weakens no check of data.
