# Changed tests: clients and owners

| Test | Why it changed | What is as strict now |
| --- | --- | --- |
| The two unit tests of the TLS prober | The prober is gone. | The tests in `nbd/late_writes.rs`. |
| `nbdinfo_finds_every_feature_and_lists_every_disk` | It required `can_multi_conn` of a writable disk. | It requires its absence there, and its presence on a snapshot. |
| `a_write_left_over_in_tcp_*`, `a_write_left_over_from_another_host_*` | The newer write came from a second client, on the Unix socket, which may now only read. | It comes from the old connection's address, as a reconnection does. In the second, a filter loses the close, where the link used to be down. |
| `a_guest_migrates_there_and_back_*`, `a_guest_on_vhost_user_blk_migrates_*` | The straggler is a second process, so its write is refused before it is fenced. | Its read must get `EIO`, and its write must fail. `a_migration_s_source_cannot_reconnect_and_write_*` has a source that could write. |
| `a_migration_moves_the_attachment_and_a_take_over_ends_it` | It let the migration's source back in by `attach`, which was the bug. | The source must be refused until it has closed. |
| `after_the_hold_a_writer_on_the_guest_s_own_host_replaces_it_and_an_inspection_does_not`; the story `a_new_guest_on_the_same_host_after_the_hold_bars_*` | They required an idle guest to lose its disk. | `an_idle_guest_keeps_its_disk_*`, and `a_client_that_opens_after_the_hold_bars_an_unreachable_one_*`. |
| The stories `a_new_guest_is_not_barred_by_its_own_first_write_*` and `a_disk_is_released_if_a_new_guest_closes_while_*`, with their mutants | No write waits for a bar any more. | The last story above also has the newcomer reconnect, close and release the disk. |
| `a_gateway_that_keeps_restarting_gets_no_new_hold_until_a_client_reconnects`; one case of `a_disk_in_use_is_refused_by_its_owner_s_name_*` | They required a hold to expire under a running gateway. | `a_hold_runs_only_while_the_gateway_is_absent_and_then_begins_anew`; the case reports the gateway gone first. |
| `two_connections_to_a_disk_on_a_host_with_several_workers_*` | Its two writers were two processes. | They are connections of one process, and both earlier ones must read the later write. |
| `Cluster::open` in every story | A new guest after a gateway's crash wrote beside an old process that still ran. | It ends those processes first. Stories about a guest that still runs use `try_open`. |
| The simulator's last guest | A disk had to come free with no take-over. | It still must, unless its clients share an address, and the claim's gateway may have missed an end: at some time in the run it stopped, a connection to the disk was lost there, or an open was withdrawn. |
| The simulator's virtual machines and snapshot load | A second client of a host now gets a read-only export. | It gives up, as QEMU does. A guest that reconnects and may not write fails the run. |
| The audit's guests | Their threads overwrote each other over up to ten connections. | They send the same requests over one. A single client has a process of its own, or borrows its guest's in order to write beside it. A destination's readers end before its guest starts. In `cloned_gateway` the clone's guests have the originals' processes. |
| `a_cluster_warns_while_writes_still_fit_and_a_discard_returns_the_space` | qemu-io discarded while the test's own client had the disk open. | That client closes between its fills. The checks are the same. |
| `reads_are_not_sent_again_while_a_slow_replica_refuses_those_of_an_older_epoch` | Its staging took the last read for the whole backlog, but reads end in any order: that one was among the 90 of 500 that had ended. | More than half must be unanswered at the new epoch. The check itself is the same. |
| `info_gives_the_size_and_a_minimum_block_of_one_byte` | It expected a writable export to offer several connections, which the fix withdraws. | The same bytes, with that one flag clear. |

## Review

By a review that had no part in these changes, from the differences in the cluster tests, the stories and the simulator's virtual machines.

- The features that `nbdinfo` finds, the left-over write over TCP, and the migration that a take-over ends: as strict, or stricter.
- The left-over write from another host: as strict. It still ends by reading the block once the old connection is gone.
- The migrating guest's straggler: weaker by itself, since a read-only client's write fails anyway. Its read shows the fence, and the test that is named in the table has a source that could write.
- The deleted stories of a successor, and the test of an idle guest that is replaced: their mechanism is gone, and the replacements forbid what they required.
- The simulator's check of bars is stricter, since a bar on a host must now list the clients too. Its operator readmits hosts whose old processes run, all of which count as hypervisors.
- The simulator's last guest is allowed more than the table says: where clients share an address it takes over any disk whose hold is suspended, however its clients ended.
  So an address that stays awaited by mistake is caught only by the stories, which have mutants.
- The ported scripts for the failover and for the successor both fail on the old program and behave on the new. The first is stricter, since it no longer passes merely because several connections are not offered.
- The outside recorder no longer needs `--force` at its readmissions.
- `only_a_forced_readmission_lets_a_process_that_has_lost_a_disk_open_it_again` was renamed in this review to `..._lets_a_process_in_that_still_has_its_old_connection`, and expects the refusal's new wording.
- Not reviewed: the audit's guests, the test of a full cluster, that of a slow replica, and the flags of an export's description.
- By a second review: the flags of an export's description are as strict. One bit differs, that for several connections, and all bytes are still compared.
- The renamed test of a forced readmission looked only for `--force` in the refusal. It requires the whole command again.
- By a third review: that test is as strict now. Only its name and the refusal's wording differ from the original, and the command and the flag are both required.
- The simulator's last guest now takes a disk over only in the cases that its row names, and the row was made exact. On a host with such a fault, an address that stays awaited by mistake is still caught only by the stories.
- By a fourth review: the test of a full cluster is as strict. Only the life of its client differs.
- The story of a slow replica is as strict. Its bound is the same, and more than 250 reads must now span the epochs, where one sufficed.
- The audit's guests send the same requests, as many at once, and every answer is judged as before. `EIO` is now allowed only to named guests, which is stricter. Two things are no longer exercised there:
  one writer with several connections, which the gateway no longer offers, and a destination's early readers running on beside its guest.
- The restaged `cloned_gateway` and the idle source of `live_migration` are as strict: each is again a client that could write, and must not.
