# Waits that are the price of a right answer

Each of these waits is by design, and its test passes. [The known issues](../docs/known-issues.md) have a short table of those that an operator may meet.

- **`paddock wait` does not end while the leader hears a node only one way,** since [nothing dates](bugs/late-heartbeat-passes-for-a-fresh-one.md#attack) its heartbeats. A gateway with a disk holds it up in that way for the grace period, and then makes it fail.
  Repair the link, or stop the host. Test: `no_wait_ends_on_a_heartbeat_that_cannot_be_dated`.

- **A node reads all of a blank device that has taken a drive's place,** since [nothing else tells it from somebody else's drive](bugs/blank-drive-never-starts.md). That can take hours, and the drive is absent meanwhile.
  `paddock drive replace` and `paddock node replace-drive` skip the read. Test: `as_root_a_node_that_reads_a_large_blank_device_asks_systemd_for_time_and_stops_when_told`.

- **`credential issue` for a subject that was once revoked needs two nodes that answer,** with three voters or more. One alone [may be revoked itself](bugs/unused-credential-escapes-revocation.md#attack).
  Start another, or check the host's clock and add `--force`. Test: `a_node_that_answers_alone_gives_a_credential_no_basis_unless_the_operator_says_so`.

- **Three to five nodes need `paddock force-quorum` if a blackout also takes a voter or its log.** Nothing can show that the other drives are current. With three voters, so does one loss of power before a wiped voter votes again.
  [Use six nodes or more](../docs/operating.md#how-many-nodes). Tests: `a_bare_majority_waits_for_the_operator_to_force_a_quorum`, `three_voters_wait_for_the_operator_if_one_loses_power_before_a_wiped_one_has_recovered`.

- **A client that overwrites its own data over several NBD connections is hung up on,** and fails unless it reconnects. It looks just like a proxy that delivers a write late.
  Write on one connection, or name the program in [`shared_writers`](../docs/nbd.md#restarts-and-lost-connections), whose late writes can then land on newer data. Test: `connections_of_one_client_overwrite_each_other_s_data_and_stay_open`.

- **A disk stays held if its client goes away unseen** after a restart of the gateway: a name whose client ends, or a process that gives the disk up and lives on. Over vhost-user-blk that takes no restart.
  It looks like an idle VM. Free the disk with `paddock disk take-over`, or use tokens. Test: `a_disk_stays_held_for_a_client_that_has_gone_unseen_until_it_is_taken_over`.

- **A key that has lost a connection while it had a disk's dirty bitmap gets no bitmap of a later snapshot of that name.** The lost connection may yet come back. After such losses under 16 names it gets no others.
  Use a new token or process. Test: `a_token_that_has_lost_a_connection_gets_every_dirty_bitmap_but_a_later_one_of_that_name`.

- **A disk stays unclean, and gets no snapshot, while a dead gateway's unanswered write has rotted over a block that a snapshot or a base has lost on every replica.** Either could come back first.
  Overwrite the block, which `BLOCKS_LOST` names. Test: `a_dead_writers_write_and_the_one_before_it_read_one_way_if_both_are_lost_and_come_back_in_turn`.

- **While a block has no good copy and a drive fails to read its own, the flattening of a clone that shows it waits,** and so does the removal of that node. Status shows `BLOCKS_LOST`.
  Replace the drive to give the block up. Test: `a_block_that_no_drive_could_read_during_a_flattening_comes_back_too`.

- **A block gives `EIO` if an unanswered write to it rots on its only drive, while another drive is unverified or has lost its data.** An acknowledged write that both had lost [leaves the same bytes](../docs/design.md#the-damage-rule).
  `paddock disk recover` brings its last acknowledged data back. Tests: `the_last_acknowledged_data_comes_back_while_the_guest_runs_or_while_nobody_has_the_disk`, `a_write_that_unverified_drives_acknowledged_stays_beneath_a_corrupt_orphan`.

- **While a node is away and another has a damaged copy of a write that the third has missed, no levelling ends.** The slot's new snapshots are then not reconciled, and its consistency checks wait.
  Start the node. Test: `a_levelled_drive_s_good_copy_is_kept_if_the_only_other_one_was_damaged_before_the_reconciliation`.

- **A node that is being removed keeps its old copies until their three new holders are running and verified,** since it may have a last good copy.
  Start those nodes, or use `node remove --force`. Test: `an_old_copy_stays_until_three_other_drives_are_running_and_verified`.

- **A drive that cannot read a page of stamps does not get its seat back while one of that page's blocks has no good copy elsewhere,** since it may have the last one.
  Overwrite the block, or replace the drive. Test: `a_fill_that_waits_for_an_unreadable_stamp_ends_once_the_lost_block_is_overwritten`.

A drive that has lost power looks just like one that has lost its last writes, so it must first [be verified](../docs/design.md#the-rejoin-rule) against the other replicas. Until then its slots' reads
need both of those. The same goes for a node that is rebooted while it is cut off, or while its drive hangs or its data folder cannot be written. Writes of whole blocks go on.

- **Reads wait for an absent replica whose seat is not yet vacant,** and for the operator if it never returns, or returns without its data. So after a blackout they need all three replicas.
  Tests: `an_intact_drive_waits_for_a_replica_that_lost_power_with_it`, `waits_for_an_operator_after_a_blackout_from_which_one_node_never_returns`, `waits_for_an_operator_when_a_drive_dies_beside_a_replica_without_power_that_is_not_yet_levelled_away`.

- **After a `force-quorum` they wait for every replica,** since no drive can prove that it is [its node's latest](bugs/old-drive-matches-a-forced-log.md). If one is gone for good, or has acted on events that were given up, `accept-loss` cuts the slot's guests off.
  Tests: `after_a_forced_quorum_drives_that_were_stopped_cleanly_wait_for_the_third_or_for_the_operator`, `writes_after_a_snapshot_whose_creation_was_given_up_are_reported_lost`.

- **A drive whose fill does not fit holds no seat,** so its slots wait whenever another replica is away. In a full cluster, reads of an unclean disk can wait for it too. Free space, or add nodes.
  Test: `a_wiped_drive_whose_fill_does_not_fit_counts_in_no_quorum_until_it_has_space`.

- **While two replicas of a slot have lost their data, its writes wait too.** Put their drives back, or run `accept-loss`.
  Test: `two_replacement_drives_acknowledge_no_write_before_the_first_ones_are_put_back`.

- **After a blackout they wait for a drive that cannot read a page of stamps,** if its copy of that object differs from the others. The page may have a write that another drive has lost.
  Mend the drive, or replace it and run `accept-loss`. Test: `after_a_blackout_stamps_that_cannot_be_read_and_differ_wait_for_their_drive_or_for_the_operator`.

- **A slot waits for `accept-loss` if a blackout comes while one of its drives is blank or old, and the others have not yet done without that.** No data is lost, but its guests may be cut off.
  Test: `a_blackout_before_the_first_commit_of_a_replaced_store_waits_for_the_operator_and_loses_nothing`.

- **After a blackout they wait while two replicas cannot reach each other.** Test: `waits_after_a_blackout_while_two_replicas_cannot_reach_each_other`.

- **A node that lost power and is too full to catch up stays unverified,** so reads wait whenever another replica is away. Test: `waits_for_a_node_that_leaves_long_after_a_full_one_lost_power`.

- **The first request on a new connection to a node waits for a round trip to the voters,** and so does the first read of a new snapshot, and of a disk that was just attached or flattened. While there are many, that takes up to 20 ms more, or 160 ms with 1,000 nodes.
  Test: `the_first_request_of_a_link_waits_for_a_round_trip_to_the_voters_and_not_for_the_next_heartbeat`.

- **If a second node fails just as a rebooted one returns, their common slots wait until that one has been filled.** It fetches only what it missed, at full speed.
  Test: `a_full_drive_gets_its_seat_back_while_another_holder_is_away_and_recovery_is_paused`.

- **While a node is away, a read of an unclean disk waits until the other two have recorded [the vacancy](../docs/design.md#the-levelling-rule).** That is one commit, unless a file system is full.
  If `force-quorum` then gives that event up, both lose their seats, and their slots wait for `accept-loss`. Force a quorum only if the missing voters cannot be brought back.
  Tests: `a_replica_that_has_not_heard_of_a_vacancy_answers_no_read_that_relies_on_it`, `an_orphan_write_stays_ruled_out_although_a_forced_quorum_gives_up_the_levelling`.

- **Over vhost-user-blk, new requests wait until the hypervisor has started all the queues that the guest had,** and then for any unanswered write that they overlap. So do those after a pause or a migration.
  Test: `a_repeated_write_does_not_come_back_although_the_hypervisor_enables_one_queue_before_it_starts_the_other`.

Some answers also wait for another host:

- **Other hosts wait to read a new snapshot, its clones, or a disk that is rolled back to it, until it is reconciled.** That takes a round trip to every replica, or a levelling if one is away. Read it on the host that wrote it, or export it there with `--unreconciled`.
  Test: `a_block_that_a_gateway_hides_on_a_replica_that_then_reboots_does_not_change_another_host_s_clone`.

- **They also wait while one replica is away and another is too full to catch up,** since each block [must be on two drives](bugs/snapshot-cannot-be-read-in-a-full-cluster.md#why-the-rest-must-wait). So does the snapshot's removal.
  Start the node, or remove a disk. Test: `a_snapshot_waits_for_space_or_for_the_third_replica_while_one_is_away_and_another_is_too_full_to_catch_up`.

- **A snapshot that is taken while a replica is away is reconciled only once the other two have recorded their levelling.** That is one commit, unless a file system is full.
  If `force-quorum` then gives that event up, their slots wait for `accept-loss`. Test: `a_hidden_block_stays_hidden_although_a_forced_quorum_gives_up_the_levelling`.

- **Reads at a migration's destination wait for the source while that has a client.** On an unclean disk, such as one whose source has died, they also wait for its consistency check, and so for any replica that is away until that is levelled.
  End the old QEMU once the guest has moved, or `take-over` the disk from a dead source. Test: `a_guest_that_has_moved_with_an_unclean_disk_settles_what_it_reads`.

- **`take-over`, `evict` and `remove --force` wait for about a lease** if two nodes have just fallen silent.
  Test: `a_host_that_is_cut_off_with_two_replicas_is_served_nothing_once_its_disk_has_been_taken`.

- **A disk's snapshot, migration or release waits while two drives of its last writes are silent,** if those writes are [too many to log](bugs/last-writes-leave-no-trace.md). Its guest goes on in other slots, unless it has just migrated.
  Start either node, or run `paddock disk take-over`. Test: `a_snapshot_waits_for_the_drives_of_many_writes_and_holds_up_no_write_to_another_slot`.
