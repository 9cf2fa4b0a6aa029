# The audit's guests reconnect

**Problem.** The audit passed on `da74f96`, although a host that had been fenced could overwrite acknowledged data there, and a
rollback went through under a running guest. Both need a client that reconnects, which the guides require of every user.
The audit could see neither, for two reasons:

- Its scenarios turned reconnection off before they fenced a gateway or rolled a disk back.
- Its checker took each connection for a new guest. A replaced guest that reconnected therefore counted as the newest owner, and
  its replayed write as the newest write. With reconnection on, the checker would still have found nothing.

## What changed

A guest has one number in the record, and no way to turn reconnection off. The checker works out once for each guest when it was
replaced: when a later guest first opened the disk on another gateway, when a migration's destination wrote it, or when an operator
rolled it back or removed it. A write that is acknowledged after that is `fenced`, and a read that is answered is `changed`.

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| Is a replayed write the same request? | It is a new request with the same value. | As one long request, its first attempt could land at any time until the replay was answered, and the hang-up would vanish from the record. |
| Is every lost request replayed? | Half of them are. | A replay overwrites what a dead gateway left, so promise 6 would hardly be tested. |
| What does a guest do after `EIO`? | It keeps its connection and goes on, as QEMU does. | It used to reconnect. That closes a migration's source, which rightly lets the host in again. |
| How does a gateway tell guests apart? | Each guest hands its sockets to a small child process, which connects them. | All in one process, a look at a disk would pass for the guest's return. With a whole recorder in each process, every scenario's counters would have to be shared. |

A fenced host is most dangerous when nobody has the disk. So after every replacement, the scenario stops the new guests, restarts
the old gateway, and waits until each old client has tried twice more (`Trial.keep_out`).

## On the old program

One run of each, with the program of `da74f96` and its data in memory. The figures are the checker's counts of violations.

| Scenario | What it does | Result |
| --- | --- | --- |
| `replaced_guests_stay_out` | `take-over` while the old gateway hangs | 278 `fenced`, 413 `changed` |
| `replaced_guests_stay_out_over_tcp` | the same, over TLS | 379 `fenced`, 578 `changed` |
| `replaced_guests_stay_out_over_vhost` | the same, over vhost-user-blk | 4,726 `fenced`, 6,768 `changed`, 1 `lost`, 1 `stale` |
| `held_disks_refuse_commands` | `roll-back`, and `remove` with `create`, while the gateway is stopped | 2,351 `lost`, 1,039 `stale` |
| `held_disks_wait_for_slow_guests` | the same, after the gateway has returned and before its guests have | 2,182 `lost`, 981 `stale` |
| `ghosts_while_zones_and_gateways_fail` | former guests reconnect at random | One of them could write. |
| `loss_is_accepted_while_the_gateway_is_down` | `accept-loss` during a restart of the gateway | The guests reconnected, and were told nothing. |
| `late_rollback` | a store comes back a moment old after a blackout | 2 `stale`, 1 `lost` |
| `late_rollback_under_a_running_gateway` | the same, but the gateway survives | 4 `stale`, 1 `lost` |
| `discards_on_full_file_systems` | scattered discards after `ENOSPC` | Two nodes of three stopped. |
| `discards_of_a_thin_disk_take_no_space` | discards an empty disk of 2 TiB | The nodes grew by 245 MiB. |
| `hostile_gateway` | extreme numbers in frames, with a gateway's credential | A node panicked on an overflow. |
| `gateway_named_like_a_node` | a gateway enrols under a future node's name | It read another host's disk. |
| `hostile_guest` | 65,535 descriptors in each request | The neighbours' usual wait went from 2.2 ms to 1,127 ms. |

**A wrong guess.** `hostile_guest` first compared the neighbours' median request, and passed on the old program: 0.79 ms before,
and 0.83 ms during the attack. Clients that wait send few requests, so the fast ones just before the stall outnumbered the slow ones.
The scenario now weighs each request by how long it took.

## On the new program

The first run against host ownership found one wrong answer, in all `ghosts_*`: a migration's source could lift its own bar by
opening a second connection beside its fenced one, and then overwrite the destination's data. That was fixed.

All 116 scenarios then ran at `bc1699f`, with data in memory, on a busy machine. 112 passed, with 9,671,146 requests. None of
the other four showed a wrong answer:

| Scenario | What happened | Outcome |
| --- | --- | --- |
| `streams_in_a_full_cluster_that_rots` | In a full cluster, a node that was killed for a second while the disks were read had not caught up after 90 s. | [Fixed](counting-space.md#catching-up-on-stamps-in-the-reserve). The reads had stored stamps in more of the other replicas' reserve than a catch-up could use. |
| `catch_up_copies_what_was_missed` | 349 bytes were counted as `repair`. | Fixed in `1c99195`. Eight runs of eight passed afterwards. |
| `impossible_requests` | The scenario opened a new disk from the process that still had the removed one of that name open, and was refused. | The scenario was wrong. It now requires that refusal, and opens the new disk from another process. |
| `hostile_gateway` | The scenario's ending could not start the gateway that it had revoked. | The scenario was wrong. It now issues a new credential. |

In an earlier run, `ghosts_on_the_nodes_own_gateways` failed because a host was barred with no take-over. The system had kept its rules:
a guest had ended while its gateway was down, the audit waited out the hold because it did not recognise `export`'s refusal, and the
export then took the disk. The audit now asks `disk info` whether a disk is held.

A soak of 100 s at `7158878` gave no wrong answer, but failed because one node's descriptors rose from a median of 100 to 107.
A run so short cannot tell a leak from the effects of one storm, and no longer one has been made since.

## One scenario was not put back

The scenarios for `accept-loss` first expected guests to go on with no error when the last copy had everything. That contradicts
promise 2. Any write may have been acknowledged by the two lost holders alone, and the survivor cannot tell whether one was. A system that
passed the first version would therefore, in a run that it cannot tell apart, give a running guest old data with no error.
The scenarios now require that every client of an affected disk is failed and stays out while it reconnects, also if its gateway
was down when the loss was accepted.
