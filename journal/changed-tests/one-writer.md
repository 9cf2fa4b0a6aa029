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
