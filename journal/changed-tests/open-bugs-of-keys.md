# Tests of keys that now expect a failure

Four tests asserted a bad outcome. Each keeps its scene, and now asserts the right outcome inside `expect_failure`:
`a_relay_that_is_not_recognised_*`, `a_reader_behind_a_relay_that_is_not_recognised_*`, `an_unanswered_write_that_the_network_delivers_after_a_snapshot_*` and `the_unanswered_first_write_of_a_guest_over_tcp_*`.

A readmitted host's late open [now waits](../bugs/open-is-refused-by-an-old-view.md#since-then), so its story no longer caught the mutant `open_refused_without_asking`. That has a new story, in which the disk is attached to the host.
The mutant `readmitting_lets_old_guest_in` now breaks the new command.

`a_known_proxy_needs_a_name_*` gave a direct client a proxy's name, and the two tests `a_tunnel_*_is_recognised*` only opened a socket. They went with [those heuristics](../bugs/unseen-proxy-passes-for-its-guests.md).
`a_proxy_needs_a_name_although_it_has_no_other_socket_and_its_program_is_unknown` replaces them with a real proxy that all three would have missed.

`a_hypervisor_is_sent_an_answer_as_soon_as_its_gateway_has_ended` now stops a queue first. While a flag is set, the keeper [knows that no answer is owed](../bugs/vhost-migration-loses-reads.md#a-socket-that-closes-in-spite-of-the-keeper), and must send none.
`a_device_that_its_gateway_has_let_go_of_*` used that answer as its sign, and now reads the keeper's log.
In `restart_the_gateway`, the tests' hypervisor asked for the disk's size first, as only a new QEMU does. With the flag still set, that is now refused. So it asks afterwards, and the scenes are the same as before.

The tunnel in `a_replaced_guest_behind_a_tunnel_that_is_not_recognised_*` was now recognised in some runs. It sends the request itself, so that it never is. The assertions are the same.
