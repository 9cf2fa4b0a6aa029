# Changed tests: clients over TCP and behind proxies

| Test | Why it changed | What is as strict now |
| --- | --- | --- |
| The story `a_disk_is_not_attached_to_a_host_whose_replaced_guest_came_over_tcp_until_it_is_readmitted` | It required a plain `readmit` to let the old address in, which was the bug. `attach` is no longer refused, since it keeps the address barred. | `a_replaced_guest_s_address_stays_out_after_an_attach_and_until_it_is_readmitted_by_force` |
| The story `a_guest_keeps_its_disk_when_its_proxy_closes_the_connection`, an expected failure | It told the core that the client had closed. What a socket's end means is decided in the NBD front end, which the simulator lacks. | The cluster test of that name, with QEMU behind a real proxy. |
| `a_hypervisor_is_recognised_whatever_it_calls_itself_*` | A process that cannot be seen counted as a hypervisor, and `socat` as a plain program. | Both count as relays, which are allowed no more than hypervisors. |
| The simulator's virtual machines | Where clients share an address, the operator stopped old guests at every `readmit`, and the last guest needed no `--force`. | Old guests go on running unless it is forced. The last guest at a shared address is readmitted by force. |
| `a_replaced_guest_behind_a_proxy_stays_out_when_its_host_is_readmitted` | It passed as it was, but took the two minutes for which its guest kept trying. | The guest tries for 3 s, like the other replaced guests, and tries again once a new guest has written. |
| The vhost bridge | It took the `NBD_CMD_DISC` that the load now sends for a zeroing of no bytes. | It ends the connection. |
| The tests that accept connections: through a proxy, over the vhost bridge, and with a node's impostor | None had failed. They would make the gateways take the whole test program for a proxy. | Each runs as it was, in a process of its own. |
| `a_write_does_not_land_after_a_snapshot_although_its_gateway_cannot_know_*`, an expected failure | Its client was a local process whose close never arrived, which takes a network or a proxy. | Over TCP the same story passes, as `a_write_over_tcp_does_not_land_after_a_snapshot_without_its_gateway_*`. The expected failure now shows what is left: a write that arrives after an ordinary snapshot. |

## Review of the simulator's allowance for abandoned writes

By a review that had no part in it. `superseded` in `world/effects.rs` counts a write that gets no answer as failed, if its connection was given up or has a successor. Before, it stayed pending and failed the run.

- It is as strict about data. A failed write may have happened, but once a later read has missed it, it must never show.
- It took any newer client of the disk on that host for a successor, even another process's. Only the same client's counts now.
- It does not require that a snapshot was taken. A gateway that dropped the writes of ended connections for no reason would pass, which breaks no promise. One that drops a live, lone connection's write still fails.
- The random runs do not compare an ended connection's writes with snapshots. Only the stories and their mutants check that.

## Review of the table

By a review that had no part in these changes, from their diffs.

- The story of a barred address is stricter: the old guest is refused after `attach`, and a plain `readmit` has a story of its own.
- The two tests with a real proxy assert what the expected failures did, with QEMU. Three seconds of retries could end before a slow refusal, but the guest tries again after a new one has been let in, so the test cannot pass idly.
- The simulator's operator stops fewer guests, which is stricter. The tests that moved into their own processes differ only in that.
- The expected failure about a snapshot lost its local client. A tunnel that passes for a plain program is such a client, and falls under the known issue about unnamed clients.
  A client that really is local has its tests again, which pass: the story `a_local_client_s_write_does_not_land_after_a_snapshot_without_its_gateway_once_it_has_given_up`,
  and with real processes `a_local_client_s_write_does_not_land_after_a_snapshot_that_was_taken_while_its_gateway_hung`.
- Nothing was changed that the table does not list, apart from moved helpers.

## Later

`no_host_lists_a_name_that_read_a_removed_snapshot_at_another` failed in its set-up before it was first committed: a snapshot of an attached disk stays pending. Its disk now has no guest. No assertion changed.

A review that had no part in it checked that from the committed code, since the draft is gone. The set-up was wrong: a snapshot of an attached disk waits for a gateway's seal. The test is strict, since another name is let in where the barred one is refused, so that only the bar can explain the refusal.
They also read the present forms of the tests that the table names, apart from the expected failure, and agree with its review.
