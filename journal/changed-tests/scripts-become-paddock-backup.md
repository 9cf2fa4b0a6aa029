# The scripts' tests now run against `paddock backup`

The manual's three scripts are gone. Each test of them has a successor in *cluster* `backups::`.

| Removed | Replaced by |
| --- | --- |
| `the_guide_s_nightly_job_reaches_s3_and_its_restore_another_cluster` | `the_guide_can_be_followed_to_s3_and_from_there_to_a_new_cluster`, `every_point_restores_on_a_new_cluster_although_its_disk_has_grown_been_renamed_and_rolled_back` |
| `a_failed_night_that_is_repeated_days_later_damages_no_other_night`, `a_repeat_of_a_night_that_has_left_the_cluster_fails_and_costs_no_other_night` | `nights_without_a_store_delete_nothing_and_running_them_again_costs_no_other_night`. No command can ask for an earlier night any more. |
| `a_later_night_of_one_disk_keeps_no_other_disk_from_its_backup` | `a_group_restores_only_from_a_moment_that_all_its_disks_have`, in which one disk fails and another is stored |
| `the_nightly_job_builds_on_no_backup_that_has_been_deleted` | `nothing_builds_on_a_point_that_has_lost_an_object_or_has_failed_its_verification` |
| `the_nightly_job_builds_on_no_snapshot_that_was_taken_again_under_its_name` | `no_diff_builds_on_a_snapshot_that_was_taken_again_under_its_name_or_on_a_deleted_point` |
| `a_diff_is_stored_although_the_disk_s_first_block_has_no_good_copy` | `a_diff_is_stored_although_blocks_of_its_base_have_no_good_copy` |
| `the_scripts_work_at_a_gateway_that_cannot_see_their_processes` | `backups_work_at_a_gateway_that_cannot_see_their_processes` |
| `a_restore_that_fails_leaves_no_disk_of_an_earlier_night_and_can_be_repeated` | `damage_to_any_object_is_named_and_gives_neither_a_disk_nor_an_earlier_point` |
| `a_restore_that_is_killed_leaves_no_earlier_night_under_its_name_and_can_be_repeated`, `a_restore_that_fails_removes_no_other_disk_that_has_got_its_name`, `a_restore_and_the_nightly_job_succeed_side_by_side` | `a_restore_that_is_killed_or_fails_is_no_policy_s_business_and_leaves_its_name_to_others` |
