# Tests that changed with the address rule

[The rule](../address-rule.md) refuses the runs that several of these staged, so their scenes had to change. The consensus harness now judges each frame as the transport does.

| Was | Is |
| --- | --- |
| `a_node_that_has_strayed_into_a_forced_copy_does_not_stop_the_original` | `a_node_without_a_quorum_does_not_stray_into_a_forced_copy`. The node no longer strays, and must be back in the original at the end. |
| `a_node_that_has_strayed_into_a_forced_copy_with_a_longer_log_stops_no_gateway_of_the_original`, an expected failure | `a_forced_copy_with_a_longer_log_stops_no_gateway_of_the_original_through_a_cut_off_node` |
| `a_rehearsal_with_one_copy_does_not_stop_the_original_although_a_true_node_gives_it_its_quorum`, an expected failure | `a_rehearsal_with_one_copy_gets_no_quorum_from_a_true_node` |
| `a_copied_node_that_is_no_voter_does_not_pass_for_its_original_before_format_3`, and the expected failure `a_copied_node_that_is_no_voter_does_not_pass_for_its_original_although_it_runs_release_0_2_0` | `a_copy_of_a_running_node_does_not_take_its_place` and `a_program_that_names_no_address_is_heard_from_another_host_only_until_format_4`. The link decides now, whatever its heartbeats say. |

These keep their names:

- In `forced_copies.rs`, the copies had their originals' addresses, and now have their own. For a true restore, the operator lists them under the surviving node's contacts. When the sides meet, every cut now heals, and not only those of the nodes that were not copied.
- `a_rehearsal_does_not_stop_the_original_although_its_command_has_reached_one_of_that_s_nodes` gives the command at a copy. It was given at the true node, which makes the run a true restore.
- `a_history_that_was_given_up_stops_although_it_shares_only_one_node_with_the_forced_one` and `a_node_without_a_quorum_does_not_join_a_forced_copy_whose_log_continues_its_own` are no longer expected to fail.
- `a_node_that_is_moved_as_the_guide_says_takes_its_metrics_along` has the guide's new step.
- The rogue processes of `rogue.rs` dial from the host of the node whose name they have. `a_gateway_s_credential_under_a_node_s_name_has_none_of_that_node_s_rights` failed without that, since its control, a node's credential on another host, is now ignored too.

## Review

Somebody who did not write these changes has read those of `forced_copies.rs` and `rogue.rs`. They are as strict, and most are stricter, since each rehearsal now ends with a check that the whole original works.
No scene had a copy at an address that the original still lists as a contact, and [that run fails](../bugs/copy-at-a-former-contact.md).
