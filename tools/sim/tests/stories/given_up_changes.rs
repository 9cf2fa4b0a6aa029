//! A forced quorum gives up a change to a disk or a slot, on which stores have acted. No node has left meanwhile, so
//! they have recorded no epoch (voter-recovery rule).

use paddock_gateway::IoError;
use paddock_health::Code;
use paddock_membership::{Command, Event, Intent, Removal, Role, SnapshotsFate};
use paddock_sim::story::{Block, Cluster, Ending, HostId, Interception, Sim, Traffic};
use paddock_types::{BLOCK_BYTES, OBJECT_BLOCKS, OBJECT_BYTES};
use paddock_wire::RequestBody;

use crate::forced_quorums::{force_back, go_back_to};
use crate::layers::{finish_transfers, remove_snapshot, take_snapshot};
use crate::{MOMENT, minutes, monday, set_intent};

/// Nothing is deleted during a story, since that leaves a record too.
pub(crate) fn six_nodes() -> Sim {
    Sim::new().nodes(6).tune(|tunings| tunings.replica.reclaim_delay = minutes(10))
}

/// A real node does this before its first command.
pub(crate) fn watch_losses(cluster: &mut Cluster) {
    cluster.propose_as_node(cluster.nodes()[0], Event::WatchLosses);
    cluster.run_for(MOMENT);
}

/// A voter that is not one of the block's replicas, and gets no entries from now on.
pub(crate) fn leave_a_voter_behind(cluster: &mut Cluster, block: Block) -> (HostId, Interception) {
    watch_losses(cluster);
    cluster.settle();
    let others = cluster.nodes_but(&cluster.replicas(block));
    let stale = others.into_iter().find(|&node| Some(node) != cluster.leader()).unwrap();
    (stale, cluster.intercept(Traffic::Events, &cluster.everyone(), &[stale]))
}

/// After a blackout, which ends the interceptions, only that voter has its log.
pub(crate) fn force_back_to(cluster: &mut Cluster, stale: HostId, held: &[Interception]) {
    go_back_to(cluster, stale, |cluster| {
        cluster.stop_all(&cluster.everyone(), Ending::PowerLoss);
        for &interception in held {
            cluster.lose(interception);
        }
        // Otherwise a packet with one of the lost entries could outlast the blackout, and stop the gateway that gets it.
        cluster.run_for(MOMENT);
    });
}

/// Whether status reports lost data, and `accept-loss` names the disk.
fn is_reported_lost(cluster: &mut Cluster, block: Block) -> bool {
    cluster.wait_until(|cluster| cluster.leader().is_some());
    cluster.health(cluster.leader().unwrap()).slots.lost > 0
        && cluster.state().plan_loss(&[]).unwrap().disks.contains(&block.disk)
}

/// A voter misses the removal of a snapshot that says "monday", and the writes into its layer: a guest's if that is the top
/// one now, and otherwise a merge's. Only the first `writers` replicas make those. Returns that voter and the
/// interceptions. Resyncs are held too.
fn remove_and_overwrite(is_top: bool, writers: usize) -> (Cluster, Block, HostId, [Interception; 3]) {
    let (mut cluster, guest, block) = monday(six_nodes());
    let layer = take_snapshot(&mut cluster, block, "first");
    if !is_top {
        cluster.write(guest, block, "tuesday");
        take_snapshot(&mut cluster, block, "second");
    }
    finish_transfers(&mut cluster);
    let (stale, entries) = leave_a_voter_behind(&mut cluster, block);
    let resyncs = cluster.intercept_all(Traffic::Resyncs);
    let writes = cluster.intercept(Traffic::Writes, &cluster.everyone(), &cluster.replicas(block)[writers..]);
    remove_snapshot(&mut cluster, block, "first");
    if is_top {
        cluster.wait_until(|cluster| cluster.disk(block).top == layer);
        // A replica that has yet to hear of the removal would store the write in the former top layer.
        cluster.run_for(MOMENT);
        cluster.begin_write(guest, block, "tuesday");
    } else {
        for &node in &cluster.replicas(block)[..writers] {
            crate::layers::merge_on(&mut cluster, node);
        }
    }
    cluster.run_for(MOMENT);
    for &node in &cluster.replicas(block)[..writers] {
        assert_eq!((cluster.copy_on(node, block), cluster.unmerged_on(node)), (Some("tuesday"), 0));
    }
    (cluster, block, stale, [entries, writes, resyncs])
}

/// What each replica has in the snapshot, and whether the snapshot is marked as having lost data.
fn first_snapshot(cluster: &mut Cluster, block: Block) -> ([&'static str; 3], bool) {
    cluster.run_for(MOMENT);
    let snapshot = cluster.disk(block).history.snapshot_named("first").unwrap().clone();
    let words = cluster.replicas(block).map(|node| cluster.layer_at(node, snapshot.layer, block).1);
    (words, snapshot.has_lost_data)
}

#[test]
fn a_store_that_wrote_into_a_snapshot_whose_removal_was_given_up_loses_its_seats() {
    for (is_top, writers) in [(true, 3), (true, 1), (false, 1)] {
        let (mut cluster, block, stale, [entries, writes, _]) = remove_and_overwrite(is_top, writers);
        force_back_to(&mut cluster, stale, &[entries, writes]);
        assert!(cluster.disk(block).history.snapshot_named("first").is_some());
        for &node in &cluster.replicas(block)[..writers] {
            assert!(!cluster.state().is_holder(cluster.drive(node), cluster.slot_id(block)));
        }
    }
}

#[test]
fn a_snapshot_whose_removal_was_given_up_is_reported_lost_although_a_write_reached_only_one_replica() {
    for is_top in [false, true] {
        let (mut cluster, block, stale, held) = remove_and_overwrite(is_top, 1);
        force_back_to(&mut cluster, stale, &held);
        assert!(is_reported_lost(&mut cluster, block), "the snapshot will change unannounced");

        cluster.accept_loss();
        cluster.settle();
        let ([first, second, third], has_lost_data) = first_snapshot(&mut cluster, block);
        assert!(has_lost_data && first == second && second == third);
    }
}

/// The snapshot is back, and every replica has "tuesday" in its layer.
fn overwritten_snapshot(is_top: bool) -> (Cluster, Block) {
    let (mut cluster, block, stale, held) = remove_and_overwrite(is_top, 3);
    force_back_to(&mut cluster, stale, &held);
    cluster.accept_loss();
    cluster.settle();
    cluster.launch(cluster.gateway(2));
    cluster.allow_errors(block);
    (cluster, block)
}

pub(crate) fn read_on_another_host(cluster: &mut Cluster, block: Block) -> Result<&'static str, IoError> {
    let guest = cluster.open(cluster.gateway(2), block);
    assert_eq!(cluster.read(guest, block.plus(1)), "");
    let read = cluster.begin_read(guest, block);
    cluster.finish(read)
}

#[test]
fn a_snapshot_whose_removal_was_given_up_shows_no_later_data_once_the_loss_is_accepted() {
    for is_top in [false, true] {
        let (mut cluster, block) = overwritten_snapshot(is_top);
        let clone = cluster.clone_disk(block, "first", "web-2");
        assert_eq!(read_on_another_host(&mut cluster, clone), Err(IoError::Damaged));

        cluster.command(Command::RollBack { disk: block.disk, snapshot: "first".into() });
        cluster.run_for(MOMENT);
        assert_eq!(read_on_another_host(&mut cluster, block), Err(IoError::Damaged));
    }
}

#[test]
fn a_recovery_does_not_take_such_later_data_for_older() {
    let (mut cluster, block) = overwritten_snapshot(true);
    let clone = cluster.clone_disk(block, "first", "web-2");
    assert_eq!(crate::recovering::recover(&mut cluster, clone).left, 1);
    assert_eq!(read_on_another_host(&mut cluster, clone), Err(IoError::Damaged));
}

/// A clone lies on a layer that no snapshot names. The log loses its purge, after which that layer has taken "tuesday".
fn revived_clone() -> (Cluster, Block, Block) {
    let (mut cluster, guest, block) = monday(six_nodes());
    let layer = take_snapshot(&mut cluster, block, "first");
    let clone = cluster.clone_disk(block, "first", "web-2");
    remove_snapshot(&mut cluster, block, "first");
    finish_transfers(&mut cluster);
    let (stale, entries) = leave_a_voter_behind(&mut cluster, block);
    cluster.command(Command::purge(clone.disk, true));
    cluster.wait_until(|cluster| cluster.disk(block).top == layer);
    cluster.run_for(MOMENT);
    cluster.write(guest, block, "tuesday");
    cluster.run_for(MOMENT);
    force_back_to(&mut cluster, stale, &[entries]);
    cluster.accept_loss();
    cluster.settle();
    cluster.launch(cluster.gateway(2));
    cluster.allow_errors(block);
    (cluster, block, clone)
}

fn purge(cluster: &mut Cluster, block: Block) {
    let how = Removal { force: true, purge: true, snapshots: Some(SnapshotsFate::Removed) };
    cluster.command(Command::RemoveDisk { disk: block.disk, how });
    cluster.wait_until(|cluster| cluster.disk(block).is_purged());
}

#[test]
fn a_clone_whose_purge_was_given_up_shows_no_later_data_of_its_origin() {
    let (mut cluster, _, clone) = revived_clone();
    assert_eq!(read_on_another_host(&mut cluster, clone), Err(IoError::Damaged));
}

#[test]
fn a_clone_whose_purge_was_given_up_shows_no_later_data_once_its_origin_has_lost_a_later_snapshot() {
    let (mut cluster, block, clone) = revived_clone();
    take_snapshot(&mut cluster, block, "later");
    remove_snapshot(&mut cluster, block, "later");
    finish_transfers(&mut cluster);
    assert_eq!(read_on_another_host(&mut cluster, clone), Err(IoError::Damaged));
}

#[test]
fn a_clone_whose_purge_was_given_up_shows_no_later_data_once_its_origin_is_purged() {
    let (mut cluster, block, clone) = revived_clone();
    purge(&mut cluster, block);
    assert_eq!(read_on_another_host(&mut cluster, clone), Err(IoError::Damaged));
}

/// What a clone reads whose purge was given up, if the layer above its base had been coalesced before.
fn read_beneath_a_coalesced_layer(is_watched: bool, is_cloned_first: bool) -> Result<&'static str, IoError> {
    let (mut cluster, mut guest, block) = monday(six_nodes());
    if is_watched {
        watch_losses(&mut cluster);
    }
    take_snapshot(&mut cluster, block, "first");
    let early = is_cloned_first.then(|| cluster.clone_disk(block, "first", "web-2"));
    if is_cloned_first {
        cluster.close(guest);
        cluster.wait_until(|cluster| cluster.disk(block).attachment.is_none());
        guest = cluster.open(guest.gateway, block);
    }
    cluster.write(guest, block, "tuesday");
    take_snapshot(&mut cluster, block, "second");
    let clone = early.unwrap_or_else(|| cluster.clone_disk(block, "first", "web-2"));
    give_up_a_merge_after(&mut cluster, block, Command::purge(clone.disk, true));
    read_on_another_host(&mut cluster, clone)
}

/// Both snapshots are removed. The command then frees the clone's base, and is given up once the replicas have merged that.
pub(crate) fn give_up_a_merge_after(cluster: &mut Cluster, block: Block, command: Command) {
    for name in ["first", "second"] {
        remove_snapshot(cluster, block, name);
    }
    give_up_a_merge_by(cluster, block, command);
}

pub(crate) fn give_up_a_merge_by(cluster: &mut Cluster, block: Block, command: Command) {
    finish_transfers(cluster);
    let (stale, entries) = leave_a_voter_behind(cluster, block);
    cluster.command(command);
    cluster.wait_until(|cluster| cluster.disk(block).history.sealed.is_empty());
    cluster.run_for(MOMENT);
    for node in cluster.replicas(block) {
        crate::layers::merge_on(cluster, node);
    }
    force_back_to(cluster, stale, &[entries]);
    cluster.accept_loss();
    cluster.allow_errors(block);
}

#[test]
fn a_clone_whose_purge_was_given_up_shows_no_later_data_of_a_layer_that_was_coalesced_before() {
    assert_eq!(read_beneath_a_coalesced_layer(true, false), Err(IoError::Damaged));
}

#[test]
fn such_a_clone_shows_nothing_of_a_generation_that_began_after_it_was_made() {
    assert_eq!(read_beneath_a_coalesced_layer(false, true), Err(IoError::Damaged));
}

#[test]
fn a_clone_of_such_a_snapshot_shows_no_later_data_once_that_is_removed_again_with_its_disk() {
    let (mut cluster, block) = overwritten_snapshot(false);
    let clone = cluster.clone_disk(block, "first", "web-2");
    purge(&mut cluster, block);
    assert_eq!(read_on_another_host(&mut cluster, clone), Err(IoError::Damaged));
}

#[test]
fn a_disk_that_was_rolled_back_to_such_a_snapshot_shows_no_later_data_once_that_is_removed_again() {
    for removed in [&["first"][..], &["later"], &["later", "first"], &["first", "later"]] {
        let (mut cluster, block) = overwritten_snapshot(true);
        cluster.command(Command::RollBack { disk: block.disk, snapshot: "first".into() });
        cluster.run_for(MOMENT);
        take_snapshot(&mut cluster, block, "later");
        for name in removed {
            remove_snapshot(&mut cluster, block, name);
            finish_transfers(&mut cluster);
        }
        assert_eq!(read_on_another_host(&mut cluster, block), Err(IoError::Damaged));
    }
}

/// The lost entries merge the branch of "left" into the layer of "base", on which "kept" lies by way of "right".
#[test]
fn a_snapshot_whose_removal_was_given_up_shows_no_data_of_another_branch() {
    for is_coalesced in [false, true] {
        let (mut cluster, guest, block) = monday(six_nodes());
        watch_losses(&mut cluster);
        let roll_back = |cluster: &mut Cluster, name: &str| {
            finish_transfers(cluster);
            cluster.command(Command::RollBack { disk: block.disk, snapshot: name.into() });
            cluster.run_for(MOMENT);
        };
        cluster.close(guest);
        take_snapshot(&mut cluster, block, "base");
        take_snapshot(&mut cluster, block, "right");
        roll_back(&mut cluster, "base");
        let guest = cluster.open(guest.gateway, block);
        cluster.write(guest, block, "tuesday");
        cluster.close(guest);
        take_snapshot(&mut cluster, block, "left");
        roll_back(&mut cluster, "right");
        take_snapshot(&mut cluster, block, "kept");
        take_snapshot(&mut cluster, block, "later");
        finish_transfers(&mut cluster);
        let (early, lost) = ["right", "later", "kept", "base"].split_at(if is_coalesced { 2 } else { 0 });
        for name in early {
            remove_snapshot(&mut cluster, block, name);
        }
        let (stale, entries) = leave_a_voter_behind(&mut cluster, block);
        roll_back(&mut cluster, "left");
        for name in lost {
            remove_snapshot(&mut cluster, block, name);
        }
        for node in cluster.replicas(block) {
            crate::layers::merge_on(&mut cluster, node);
        }
        force_back_to(&mut cluster, stale, &[entries]);
        cluster.accept_loss();
        cluster.allow_errors(block);

        let clone = cluster.clone_disk(block, "kept", "web-2");
        assert_eq!(read_on_another_host(&mut cluster, clone), Err(IoError::Damaged));
    }
}

#[test]
fn a_snapshot_whose_removal_was_given_up_is_reported_lost_although_only_a_resync_s_copy_of_a_write_is_left() {
    let (mut cluster, block, stale, [entries, writes, resyncs]) = remove_and_overwrite(true, 1);
    let [writer, copier, _] = cluster.replicas(block);
    cluster.release(resyncs);
    cluster.ask_as(writer, copier, RequestBody::Hint { slots: vec![cluster.slot_id(block)] });
    cluster.run_for(MOMENT);
    assert_eq!(cluster.copy_on(copier, block), Some("tuesday"));
    cluster.wipe(writer);
    force_back_to(&mut cluster, stale, &[entries, writes]);

    assert!(is_reported_lost(&mut cluster, block), "the snapshot will change unannounced");
    assert!(!cluster.state().is_holder(cluster.drive(copier), cluster.slot_id(block)));
}

/// The operator gives the replica up while it is away, and nothing may change later.
#[test]
fn a_snapshot_whose_removal_was_given_up_does_not_show_the_write_of_a_replica_that_returns_late() {
    let (mut cluster, block, stale, held) = remove_and_overwrite(false, 1);
    let [writer, ..] = cluster.replicas(block);
    cluster.stop_all(&cluster.everyone(), Ending::PowerLoss);
    for interception in held {
        cluster.lose(interception);
    }
    for node in cluster.nodes_but(&[stale]) {
        cluster.lose_log(node);
    }
    let running = cluster.nodes_but(&[writer]);
    for &node in &running {
        cluster.launch(node);
    }
    cluster.run_for(minutes(1));
    cluster.force_quorum_back_to(stale);
    cluster.accept_lost_entries(&running);
    let id = cluster.id(writer);
    cluster.wait_until(|cluster| {
        running.iter().all(|&node| cluster.takes_requests(node)) && !cluster.state().is_present(id.drive(1))
    });
    cluster.accept_loss_of(&[writer]);
    cluster.run_for(MOMENT);

    cluster.launch(writer);
    cluster.wait_until(|cluster| cluster.state().drives_set_aside().next().is_some());
    cluster.command(cluster.state().acceptance_of_lost_entries());
    cluster.run_for(minutes(1));
    assert_eq!(first_snapshot(&mut cluster, block), (["monday"; 3], true));
}

#[test]
fn writes_after_a_snapshot_whose_creation_was_given_up_are_reported_lost() {
    let (mut cluster, guest, block) = monday(six_nodes());
    let (stale, entries) = leave_a_voter_behind(&mut cluster, block);
    take_snapshot(&mut cluster, block, "given-up");
    cluster.write(guest, block, "tuesday");
    force_back_to(&mut cluster, stale, &[entries]);

    assert!(is_reported_lost(&mut cluster, block), "a write is lost in silence");
}

/// A disk is created and written in the entries that are given up. Its replicas are those of an older disk, if
/// `is_beside`, and the other nodes otherwise.
fn report_and_keep_a_vanished_disk(sim: Sim, is_beside: bool) -> Cluster {
    let (mut cluster, guest, block) = monday(sim.nodes(6));
    let (stale, entries) = leave_a_voter_behind(&mut cluster, block);
    let old = cluster.replicas(block);
    let vanishing = (2..).find_map(|number| {
        let new = cluster.create_disk(&format!("web-{number}"));
        cluster.replicas(new).iter().all(|node| old.contains(node) == is_beside).then_some(new)
    });
    let vanishing = vanishing.unwrap();
    let guest = cluster.open(guest.gateway, vanishing);
    cluster.write(guest, vanishing, "tuesday");
    cluster.run_for(MOMENT);
    let writers = Vec::from_iter(cluster.replicas(vanishing).into_iter().filter(|&node| node != stale));
    force_back(&mut cluster, stale, |cluster| {
        cluster.stop_all(&cluster.everyone(), Ending::PowerLoss);
        cluster.lose(entries);
    });
    cluster.run_for(minutes(1));

    assert!(cluster.state().disk(vanishing.disk).is_none());
    assert!(shows_lost_data(&mut cluster), "a disk has vanished in silence");
    for node in writers {
        assert_eq!(cluster.objects_on(node), 1 + usize::from(is_beside), "its blocks were deleted");
    }
    cluster.accept_lost_entries(&cluster.nodes());
    cluster
}

fn shows_lost_data(cluster: &mut Cluster) -> bool {
    cluster.wait_until(|cluster| cluster.leader().is_some());
    cluster.health(cluster.leader().unwrap()).exceptions.iter().any(|it| it.code == Code::DataLost)
}

#[test]
fn a_written_disk_whose_creation_was_given_up_shows_as_lost_data() {
    let mut cluster = report_and_keep_a_vanished_disk(Sim::new(), true);
    assert!(shows_lost_data(&mut cluster), "the drives have kept their seats");
}

#[test]
fn a_disk_whose_creation_was_given_up_is_reported_and_kept_although_its_drives_hold_no_other() {
    let mut cluster = report_and_keep_a_vanished_disk(Sim::new(), false);
    cluster.settle();
    assert!(!shows_lost_data(&mut cluster));
}

#[test]
fn writes_after_a_roll_back_that_was_given_up_are_reported_lost() {
    let (mut cluster, guest, block) = monday(six_nodes());
    take_snapshot(&mut cluster, block, "first");
    cluster.write(guest, block, "tuesday");
    cluster.close(guest);
    finish_transfers(&mut cluster);
    let (stale, entries) = leave_a_voter_behind(&mut cluster, block);
    let top = cluster.disk(block).top;
    cluster.command(Command::RollBack { disk: block.disk, snapshot: "first".into() });
    cluster.wait_until(|cluster| cluster.disk(block).top != top);
    let guest = cluster.open(guest.gateway, block);
    cluster.write(guest, block, "wednesday");
    force_back_to(&mut cluster, stale, &[entries]);

    assert!(is_reported_lost(&mut cluster, block), "a write is lost in silence");
}

#[test]
fn writes_under_a_name_that_was_given_up_are_reported_lost() {
    let (mut cluster, guest, block) = monday(six_nodes());
    cluster.close(guest);
    cluster.wait_until(|cluster| cluster.disk(block).ownership.is_free());
    let (stale, entries) = leave_a_voter_behind(&mut cluster, block);
    cluster.command(Command::RenameDisk { disk: block.disk, name: "web-2".into() });
    cluster.wait_until(|cluster| cluster.disk(block).name == "web-2");
    let guest = cluster.open(guest.gateway, block);
    cluster.write(guest, block, "tuesday");
    force_back_to(&mut cluster, stale, &[entries]);

    assert!(is_reported_lost(&mut cluster, block), "the guest's disk has vanished in silence");
}

/// Returns the gateway at which guest 1 has opened `web-1` while that was another disk.
fn give_up_a_swap_of_names() -> (Cluster, HostId) {
    let (mut cluster, guest, block) = monday(six_nodes());
    let other = cluster.create_disk("db");
    cluster.close(guest);
    cluster.wait_until(|cluster| cluster.disk(block).ownership.is_free());
    let (stale, entries) = leave_a_voter_behind(&mut cluster, block);
    for (renamed, name) in [(block, "former"), (other, "web-1")] {
        cluster.command(Command::RenameDisk { disk: renamed.disk, name: name.into() });
        cluster.wait_until(|cluster| cluster.disk(renamed).name == name);
    }
    let guest = cluster.open_as(1, guest.gateway, "web-1").unwrap();
    let token = cluster.issue(guest.gateway, other, Role::Reader);
    force_back_to(&mut cluster, stale, &[entries]);

    assert!(cluster.open_with(token, guest.gateway, "web-1").is_err());
    (cluster, guest.gateway)
}

#[test]
fn a_guest_does_not_reconnect_to_another_disk_if_a_swap_of_their_names_was_given_up() {
    let (mut cluster, gateway) = give_up_a_swap_of_names();
    assert!(cluster.open_as(1, gateway, "web-1").is_err(), "the guest has reached another disk");

    let host = cluster.gateway_id(gateway);
    crate::ownership::order(&mut cluster, Command::LiftBars { host, disk: None });
    cluster.open_as(2, gateway, "web-1").unwrap();
}

#[test]
fn a_guest_reaches_no_other_disk_through_another_gateway_if_a_swap_of_their_names_was_given_up() {
    let (mut cluster, _) = give_up_a_swap_of_names();
    let is_refused = cluster.open_as(1, cluster.gateway(2), "web-1").is_err();
    assert!(is_refused, "the guest has reached another disk");
}

/// A block is written beyond the disk's old end, in the slot of its first.
fn give_up_a_growth() -> (Cluster, Block) {
    let (mut cluster, guest, block) = monday(six_nodes());
    cluster.close(guest);
    let (stale, entries) = leave_a_voter_behind(&mut cluster, block);
    cluster.command(Command::GrowDisk { disk: block.disk, size: 17 * OBJECT_BYTES });
    cluster.wait_until(|cluster| cluster.disk(block).size > OBJECT_BYTES);
    let (guest, beyond) = (cluster.open(guest.gateway, block), block.plus(16 * u64::from(OBJECT_BLOCKS)));
    cluster.write(guest, beyond, "tuesday");
    force_back_to(&mut cluster, stale, &[entries]);
    (cluster, block)
}

#[test]
fn writes_after_a_growth_that_was_given_up_are_reported_lost() {
    let (mut cluster, block) = give_up_a_growth();
    assert!(is_reported_lost(&mut cluster, block), "a write is lost in silence");
}

#[test]
fn a_disk_that_grows_again_shows_no_write_from_after_a_growth_that_was_given_up() {
    let (mut cluster, block) = give_up_a_growth();
    cluster.accept_loss();
    cluster.settle();
    take_snapshot(&mut cluster, block, "daily");
    let clone = cluster.clone_disk(block, "daily", "web-2");
    cluster.launch(cluster.gateway(2));
    for grown in [block, clone] {
        cluster.command(Command::GrowDisk { disk: grown.disk, size: 17 * OBJECT_BYTES });
        cluster.wait_until(|cluster| cluster.disk(grown).size > OBJECT_BYTES);
    }

    let guest = cluster.open(cluster.gateway(2), clone);
    assert_eq!(cluster.read(guest, clone), "monday");
    assert_eq!(cluster.read(guest, clone.plus(16 * u64::from(OBJECT_BLOCKS))), "");
}

#[test]
fn a_disk_that_grows_again_shows_no_write_from_after_a_growth_that_old_voters_have_undone() {
    let (mut cluster, guest, block) = monday(Sim::new().nodes(7));
    let grow = |cluster: &mut Cluster| {
        cluster.command(Command::GrowDisk { disk: block.disk, size: 17 * OBJECT_BYTES });
        cluster.wait_until(|cluster| cluster.disk(block).size > OBJECT_BYTES);
    };
    cluster.close(guest);
    cluster.run_for(minutes(1));
    let (replicas, position) = (cluster.replicas(block), cluster.state().position());
    let backups =
        Vec::from_iter(cluster.nodes_but(&replicas).into_iter().map(|it| (it, cluster.back_up(it))));
    grow(&mut cluster);
    let (guest, beyond) = (cluster.open(guest.gateway, block), block.plus(16 * u64::from(OBJECT_BLOCKS)));
    cluster.write(guest, beyond, "tuesday");
    cluster.stop_all(&cluster.everyone(), Ending::PowerLoss);
    cluster.allow_undoing_after(position);
    for (node, backup) in backups {
        cluster.restore(node, backup);
        cluster.launch(node);
    }
    cluster.run_for(minutes(1));
    for node in replicas {
        cluster.lose_log(node);
        cluster.launch(node);
    }
    cluster.wait_until(|cluster| {
        cluster.state().drives_set_aside().count() == 3 && !cluster.state().needs_new_era()
    });
    cluster.accept_lost_entries(&cluster.nodes());
    cluster.accept_loss();
    assert_eq!(cluster.disk(block).size, OBJECT_BYTES);
    grow(&mut cluster);

    cluster.launch(cluster.gateway(2));
    let guest = cluster.open(cluster.gateway(2), block);
    assert_eq!([block, beyond].map(|it| cluster.read(guest, it)), ["monday", ""]);
}

#[test]
fn a_disk_that_grows_again_shows_no_such_write_within_its_last_block() {
    let mut cluster = six_nodes().half_blocks().start();
    let (block, size) = (cluster.create_disk_of("web-1", BLOCK_BYTES as u64 / 2), BLOCK_BYTES as u64);
    let grow = |cluster: &mut Cluster| {
        cluster.command(Command::GrowDisk { disk: block.disk, size });
        cluster.wait_until(|cluster| cluster.disk(block).size == size);
    };
    let (stale, entries) = leave_a_voter_behind(&mut cluster, block);
    grow(&mut cluster);
    let guest = cluster.open(cluster.gateway(1), block);
    cluster.write(guest, block.plus(1), "tuesday");
    force_back_to(&mut cluster, stale, &[entries]);
    cluster.accept_loss();
    grow(&mut cluster);

    cluster.allow_errors(block);
    let guest = cluster.open(cluster.gateway(2), block);
    let read = cluster.begin_read(guest, block.plus(1));
    assert_eq!(cluster.finish(read), Err(IoError::Damaged));
}

#[test]
fn a_snapshot_is_reconciled_although_a_growth_that_was_given_up_has_left_an_object_beyond_the_end() {
    let (mut cluster, block) = give_up_a_growth();
    cluster.accept_loss();
    take_snapshot(&mut cluster, block, "daily");
    finish_transfers(&mut cluster);
}

/// Both nodes that acknowledge the write have come into the slot in the entries that are given up.
#[test]
fn writes_after_two_handovers_that_were_given_up_are_reported_lost() {
    let (mut cluster, guest, block) = monday(six_nodes());
    let [first, second, staying] = cluster.replicas(block);
    let (stale, entries) = leave_a_voter_behind(&mut cluster, block);
    for node in [stale, first, second] {
        set_intent(&mut cluster, node, Intent::Drain);
    }
    cluster.wait_until(|cluster| cluster.replicas(block).iter().all(|node| ![first, second].contains(node)));
    let resyncs = cluster.intercept_all(Traffic::Resyncs);
    let writes = cluster.intercept(Traffic::Writes, &[guest.gateway], &[staying]);
    cluster.write(guest, block, "tuesday");
    force_back_to(&mut cluster, stale, &[entries, writes, resyncs]);

    assert!(is_reported_lost(&mut cluster, block), "a write is lost in silence");
}

/// The forced log has the move, but not its end. The write's other replica comes back empty.
#[test]
fn a_write_that_only_the_incoming_replica_of_a_handover_that_was_given_up_has_is_reported_lost() {
    let (mut cluster, guest, block) = monday(six_nodes());
    let [outgoing, partner, behind] = cluster.replicas(block);
    let reports = cluster.intercept_all(Traffic::Notices);
    set_intent(&mut cluster, outgoing, Intent::Drain);
    cluster.wait_until(|cluster| cluster.has_intercepted(reports));
    let (_, moving) = cluster.state().moves().next().unwrap();
    let is_apart = |&node: &HostId| {
        cluster.id(node) != moving.incoming().unwrap().host() && Some(node) != cluster.leader()
    };
    let stale = cluster.nodes_but(&cluster.replicas(block)).into_iter().find(is_apart).unwrap();
    cluster.run_for(MOMENT);
    let entries = cluster.intercept(Traffic::Events, &cluster.everyone(), &[stale]);
    cluster.release(reports);
    cluster.wait_until(|cluster| !cluster.replicas(block).contains(&outgoing));
    let resyncs = cluster.intercept_all(Traffic::Resyncs);
    let writes = cluster.intercept(Traffic::Writes, &[guest.gateway], &[behind]);
    cluster.write(guest, block, "tuesday");
    cluster.wipe(partner);
    force_back_to(&mut cluster, stale, &[entries, writes, resyncs]);

    assert!(is_reported_lost(&mut cluster, block), "a write is lost in silence");
}

/// Its copies keep their stamps, so the clone reads what it did.
#[test]
fn a_forced_quorum_may_give_up_a_flattening() {
    let (mut cluster, _, block) = monday(six_nodes());
    take_snapshot(&mut cluster, block, "first");
    let clone = cluster.clone_disk(block, "first", "web-2");
    finish_transfers(&mut cluster);
    let (stale, entries) = leave_a_voter_behind(&mut cluster, clone);
    cluster.command(Command::Flatten { disk: clone.disk });
    cluster.wait_until(|cluster| cluster.state().base(cluster.disk(clone).top).is_none());
    force_back_to(&mut cluster, stale, &[entries]);

    assert!(cluster.state().lost_slots().is_empty());
    let guest = cluster.open(cluster.gateway(2), clone);
    assert_eq!(cluster.read(guest, clone), "monday");
}

#[test]
fn status_names_a_block_of_a_revived_clone_that_fails_for_later_data() {
    let (mut cluster, _, clone) = revived_clone();
    assert_eq!(read_on_another_host(&mut cluster, clone), Err(IoError::Damaged));
    cluster.run_for(cluster.lease());
    let message = crate::old_drives::floors::needs_checking(&mut cluster);
    assert!(message.contains("web-2 (a read has failed at byte 0)"), "{message}");
}
