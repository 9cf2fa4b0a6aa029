# Tests whose names are gone

`cargo xtask lint` fails if one of the last 200 commits removed a test, and no file of this folder names it. These had no entry.

| Was | Now |
| --- | --- |
| `a_drive_that_keeps_failing_is_tried_again_soon_while_guests_wait_for_it` | `a_drive_that_keeps_failing_is_tried_again_soon_while_it_is_needed` (2146a11d) |
| `a_guest_without_a_token_reconnects_to_another_disk_if_a_swap_of_their_names_was_given_up` | Its bug is fixed: `a_guest_does_not_reconnect_to_another_disk_if_a_swap_of_their_names_was_given_up` (8491264e) |
| `a_host_keeps_no_right_to_a_private_disk_after_its_last_token` | `a_host_writes_a_private_disk_only_with_a_writer_s_token_and_keeps_no_right_after_its_last_token` (6f032264) |
| `a_host_with_64_revoked_names_admits_no_new_name_until_it_is_readmitted_by_force` | `a_host_with_64_revoked_names_admits_new_names_once_it_is_readmitted_and_none_of_those` (985f28b4) |
| `a_program_that_outlives_its_guest_opens_the_disk_again_once_it_is_readmitted_and_not_before` | `a_program_that_outlives_its_guest_opens_the_disk_again_only_once_it_is_readmitted_by_force` (985f28b4) |
| `a_replaced_guest_behind_a_tunnel_that_is_not_recognised_gets_back_in_at_a_readmission_unless_it_has_a_name` | Its bug is fixed: `a_replaced_guest_behind_a_tunnel_that_is_not_recognised_stays_out_at_a_readmission` (985f28b4) |
| `readers_that_were_killed_get_no_later_snapshot_and_leave_no_room_until_they_are_forgotten` | `readers_that_were_killed_get_no_later_snapshot_and_leave_no_room_until_their_host_is_readmitted` (985f28b4) |
| `a_known_proxy_needs_a_name_although_it_has_accepted_no_connection`, `a_tunnel_is_recognised_by_its_connection_to_another_machine`, `a_tunnel_over_udp_is_recognised` | `a_proxy_needs_a_name_although_it_has_no_other_socket_and_its_program_is_unknown` (d3b296f1), which was weaker for a remote proxy that speaks NBD |
| `it_polls_between_replies_only_while_they_come_close_together` | Nothing: e974079b removed that polling. |
| `a_hypervisor_that_receives_a_guest_gets_no_free_disk_while_a_guest_that_has_lost_it_may_run` | `a_hypervisor_that_receives_a_guest_gets_a_disk_that_one_has_lost_only_on_the_operator_s_word` (addc1e92), in which the old guest's end no longer suffices |
| `a_removed_snapshot_frees_just_the_blocks_that_both_branches_have_overwritten`, `a_clone_keeps_all_blocks_of_such_a_snapshot_until_it_is_flattened`, `no_block_of_such_a_snapshot_is_freed_while_a_replica_has_yet_to_be_filled`, `no_block_is_freed_by_what_a_drive_began_to_read_before_the_other_branch_was_removed` | They went with [the cure that was undone](../bugs/removed-snapshot-keeps-its-space-after-a-roll-back.md), and `a_removed_snapshot_frees_its_layer_although_the_disk_was_rolled_back_to_it` is back. |
| `a_history_that_was_given_up_stops_although_the_only_node_that_it_shares_has_restarted` | `a_history_that_was_given_up_stops_although_it_shares_only_one_node_with_the_forced_one`, an expected failure too, which needs no restart |

`a_recovery_goes_on_while_its_disk_is_closed_and_opened_again_and_again` never showed its bug, and was removed with no replacement.
