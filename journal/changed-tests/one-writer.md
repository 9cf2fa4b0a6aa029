# Tests that changed with the five rules

[The rules](../one-writer.md) replace the guessing at proxies, the hosts' notes and the tables of lost guests.

## Only listed programs get plain names

A proxy is no longer looked for. A program that is not listed is refused a plain name, whatever its sockets show.
`a_program_that_is_not_listed_by_its_exact_name_needs_a_name_or_a_token` asks for more than each of these did:

- `a_proxy_needs_a_name_although_it_has_no_other_socket_and_its_program_is_unknown`
- `a_server_of_disks_needs_a_name_although_it_has_no_client_yet`
- `an_unlisted_program_that_listens_or_may_reach_another_machine_needs_a_name`
- `a_plain_name_is_refused_through_a_proxy_that_dialed_before_it_accepted`
- `an_unlisted_program_that_is_killed_keeps_its_disk_and_its_host_is_barred_once_another_has_that`

These expected failures began with an unlisted proxy that got a plain name, which the same test now rules out. To list a proxy is an operator's mistake.

- `a_killed_proxy_s_guest_stays_out_after_a_successor_on_its_own_host`
- `the_guest_of_a_proxy_that_has_ended_without_a_connection_stays_out_after_a_successor`
- `a_reader_behind_a_relay_that_is_not_recognised_gets_a_later_snapshot_after_that_has_hung_up`
- `a_relay_that_is_not_recognised_frees_its_guest_s_disk_when_it_ends_and_its_successor_is_a_new_client`

| Test | Now |
| --- | --- |
| `a_process_that_the_gateway_cannot_look_into_needs_a_name_unless_its_program_is_listed_as_root` | `a_listed_program_is_admitted_although_the_gateway_cannot_look_into_its_process_as_root` |
| `a_process_that_has_its_disk_gets_it_back_although_it_would_now_need_a_name_as_root` | `a_process_that_has_its_disk_gets_it_back_although_its_program_is_listed_no_more` |

The tests' own process now goes by a listed name, except while it plays a proxy. These tested deleted code:

- `a_hypervisor_is_recognised_whatever_it_calls_itself`
- `an_answer_is_read_although_its_event_is_not_listed_yet`
- `the_order_of_a_peer_s_steps_shows_although_it_has_taken_both_before_the_gateway_looks`
- `a_process_may_be_a_relay_while_it_holds_a_connection_that_it_has_accepted`
- `a_relay_is_recognised_although_it_has_closed_its_listener`
- `a_relay_is_recognised_although_its_connection_is_its_standard_input`
- `a_tunnel_is_recognised_by_its_connection_to_another_machine`
- `a_tunnel_over_udp_is_recognised`
- `a_relay_is_missed_if_its_closed_listener_had_a_port_that_the_kernel_dials_from`
- `a_relay_is_recognised_in_a_network_namespace_of_its_own`
- `a_relay_is_recognised_although_its_client_is_in_another_network_namespace`

## A writer that has lost its disk never gets it back

Each of these let a client back in after `readmit --force`, or after another client had only read. Each now demands that it stays out. The faults and the checks of data are the same.

| Test | Now |
| --- | --- |
| `a_replaced_guest_s_name_stays_out_after_an_attach_and_until_it_is_readmitted_by_force` | `a_replaced_guest_s_name_stays_out_after_an_attach_and_after_a_forced_readmission` |
| `a_replaced_guest_that_has_named_itself_stays_out_at_every_gateway_until_it_is_readmitted_by_force` | `a_replaced_guest_that_has_named_itself_stays_out_at_every_gateway_for_good` |
| `a_program_that_outlives_its_guest_opens_the_disk_again_only_once_it_is_readmitted_by_force`, `a_program_that_was_readmitted_by_force_opens_a_migration_s_destination_again_after_closing_it` | `a_program_that_has_lost_its_disk_stays_out_whatever_an_operator_says` |
| `only_a_forced_readmission_lets_a_process_in_that_still_has_its_old_connection` | `no_readmission_lets_a_process_in_that_still_has_its_old_connection` |
| `a_lapsed_key_keeps_nobody_out_and_resumes_until_the_disk_is_changed` | `a_lapsed_key_keeps_nobody_out_and_resumes_until_the_disk_is_opened_or_changed` |
| `a_guest_resumes_after_a_copy_or_shared_writers_only_if_they_have_written_nothing` | `a_guest_does_not_resume_after_a_copy_or_shared_writers_although_they_have_written_nothing` |

`a_client_that_closes_after_a_loss_finds_its_disk_unchanged_or_is_refused` resumes without a reader in between.
The simulator's check no longer allows a revoked key to come back, and its operator no longer stops old guests before a forced readmission. The audit's stale guests try to reconnect for ever.

`a_guest_behind_a_proxy_can_migrate_back_once_its_source_has_closed` now has the guest keep its name on both hosts. A name that has lost the disk to another key stays out.
`a_client_that_has_closed_its_disk_after_a_reconnection_does_not_count_as_replaced` no longer expects a refusal of the first name. Its process had ended before anyone else opened the disk, so it has lost nothing. The returning process is refused in `a_replaced_guest_that_has_named_itself_stays_out_at_every_gateway_for_good`.

## Only `take-over` and `evict` bar a host

These expected the old guest to be refused for its host's bar. It is now refused for its own loss.

- `a_dead_host_s_disk_opens_elsewhere_after_the_hold_and_that_bars_the_host` is `a_dead_host_s_disk_opens_elsewhere_after_the_hold_and_then_only_for_new_guests_of_that_host`.
- `a_guest_that_starts_beside_a_reader_after_the_destination_s_hold_bars_the_destination` is `a_guest_that_starts_beside_a_reader_after_the_destination_s_hold_keeps_the_moved_guest_out`.
- `whatever_takes_a_disk_from_an_absent_host_bars_it_until_it_is_readmitted` is `whatever_takes_a_disk_from_an_absent_host_keeps_its_guest_out_and_only_a_take_over_or_an_eviction_bars_it`.
- `a_guest_does_not_reconnect_to_a_disk_that_was_rolled_back_after_the_hold` and `a_new_guest_does_not_take_the_place_of_a_source_that_ended_while_its_gateway_was_down` keep their names.

The audit's `keep_out` still demands that every former guest stays out. Its refusal may now say `start a new client` instead of `gateway readmit`.

## A loaded guest needs a migration, its token or an operator

Every test of `returning_guests.rs` that expected a refusal still does. Those that restored a guest by a plain name now use its token, or the command that the refusal names.
The tests in `guest/vhost_faults.rs` that restore a guest, or give an arriving one a further disk, run `disk admit` first.

| Test | Now |
| --- | --- |
| `a_guest_that_is_loaded_from_a_snapshot_of_qemu_s_is_served_only_if_none_has_lost_its_disk` | `a_guest_that_is_loaded_from_a_snapshot_of_qemu_s_is_served_only_with_its_token_or_on_an_operator_s_word` |
| `a_replaced_guest_that_was_saved_stays_out_although_an_operator_vouches_for_it` | Its cured half is `a_replaced_guest_that_was_saved_stays_out_after_a_forced_readmission`, and its open half `a_replaced_guest_that_was_saved_is_not_restored_into_its_successor_s_migration`. |
| `a_host_without_its_notes_lets_only_an_awaited_token_s_own_hypervisor_back_in` | No host has notes, so `a_token_that_is_awaited_lets_its_own_hypervisor_back_in_and_no_other_that_receives_a_guest` is that case. |

Three assertions went, and each is a duty of the orchestrator now:

- `a_disk_is_not_migrated_while_a_guest_that_has_lost_it_may_run` and `a_guest_that_was_saved_at_the_destination_of_a_cancelled_migration_is_not_restored` demanded `--from` after the replaced process had ended. With `--from`, a saved guest got into that migration anyway. *Load saved memory only onto the contents that it was saved with.*
- `a_token_s_hypervisor_that_is_killed_has_lost_nothing_and_leaves_no_place_for_a_replaced_guest` refused a loaded guest that shows its successor's token. That is how the rightful guest is restored. It now shows its own token and the plain name. *Give each VM its own token.*

`a_replaced_guest_does_not_migrate_to_its_disk_while_that_is_free` was an expected failure, because the simulator could not say that a process loads a guest. It now says so. The two tests over TCP and behind a proxy remain expected failures.

## No host keeps notes

`a_restarted_gateway_keeps_a_client_from_the_disk_to_which_a_forced_quorum_has_given_its_disk_s_name` now is the case of each of these:

- `a_guest_reaches_no_other_disk_after_a_forced_quorum_although_its_host_has_lost_its_notes`
- `a_program_reaches_no_other_disk_after_a_forced_quorum_although_its_host_has_lost_its_notes`
- `a_guest_reaches_no_other_disk_after_a_forced_quorum_although_its_host_has_lost_only_its_last_note`

`a_guest_whose_notes_are_lost_reaches_no_other_disk_although_that_was_opened_since_the_forced_quorum` is `a_client_reaches_no_other_disk_although_that_was_opened_since_the_forced_quorum`, and passes.
`a_guest_that_is_older_than_its_gateway_gets_a_further_disk_after_a_forced_quorum` was an expected failure, and its refusal is now the rule. `a_process_from_before_a_forced_quorum_gets_no_disk_that_it_does_not_have_on_record` shows it, and the command that lifts it.
A test's own process is older than any quorum that it forces, so `Site::client` runs that command where it stands for a new client. So does `a_cold_start_with_a_voter_missing_waits_until_the_operator_forces_a_quorum`.

`a_report_needs_the_format_of_its_keys` tested a conversion of keys for format 2, in which no disk is served any more.

## An independent review

Every removed test is named above. The reviewer read the changes to the ownership tests of the cluster, the state and the simulator, and to the simulator's check. The faults and the checks of data stay, or are named as duties, except as follows.

- **A guard went with the assertions about `--from`.** It had also covered a migration *to* a host with a loser that the gateway cannot see. It is [back in part](../bugs/cancelled-standby-returns.md).
- **A replaced guest with its successor's token is restored,** which 0.3.0 refused. That is a weaker guard, and not only a duty: one `qemu-img info` makes a new token count as used, and a stale guest then wrote on NBD and on vhost-user-blk. The known issue now says so.
- **An absent guest loses its disk to a reader** once the hold is over. Three tests had demanded that it resumes. This costs a restart and no data, and has its upgrade step.

No promise in `docs/promises.md` is weaker than at 5d420f22. In the full list, V37 bars a host less often, and still keeps its guests out. V36 has lost its exceptions, but holds only with one token for each VM.

On real QEMUs, with plain names, names and tokens, over the Unix socket, vhost-user-blk, TCP and socat, these behaved as the manual says, though not every kind of client met every case:

- The upgrade from 0.3.0, in both orders and with a gateway's restart on each side of the rise, under running, replaced, migrating and saved VMs.
- A take-over, an eviction, and a name that was used again. A restore after each kind of change.
- Migrations there and back, cancelled, on one host, and with a gateway away for longer than the hold.
- A forced quorum, with and without lost changes.

## Two later changes

The benchmark of transports makes a new token for each run, since a token stays with a process that has had it over vhost-user-blk. The package's test of a migration runs `disk admit` for its loaded guest. No assertion has changed, and nobody else has reviewed these two.
