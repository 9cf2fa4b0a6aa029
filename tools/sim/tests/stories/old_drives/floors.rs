//! A gateway that has seen a write acknowledged returns nothing older, whatever the drives have lost (floor rule).

use std::time::Duration;

use paddock_gateway::IoError;
use paddock_health::Code;
use paddock_known_issue::expect_failure;
use paddock_membership::{Command, Event, Floor, MemberState, Removal};
use paddock_sim::story::{Backup, Block, Cluster, Ending, Guest, HostId, Traffic};
use paddock_types::{Generation, OBJECT_BLOCKS, OBJECT_BYTES, Stamp};
use paddock_wire::RequestBody;

use super::Scene;
use crate::damage::lost_blocks;
use crate::given_up_changes::watch_losses;
use crate::layers::take_snapshot;
use crate::recovering::recover;
use crate::{MOMENT, minutes, monday, seven_nodes};

/// Two replicas acknowledge "tuesday", and lose it before their next heartbeats.
pub(super) fn lose_a_write_twice(cluster: &mut Cluster, guest: Guest, block: Block) {
    lose_a_write_twice_after(cluster, guest, block, |_| {});
}

pub(super) fn lose_a_write_twice_after(
    cluster: &mut Cluster,
    guest: Guest,
    block: Block,
    step: impl FnOnce(&mut Cluster),
) {
    lose_twice(cluster, block, |cluster, losers| {
        cluster.write_to(losers, guest, block, "tuesday");
        step(cluster);
    });
}

/// Two replicas of the block lose what they store during the `step`.
fn lose_twice(cluster: &mut Cluster, block: Block, step: impl FnOnce(&mut Cluster, &[HostId])) {
    let losers = two_losers(cluster, block);
    let nodes = losers.each_ref().map(|it| it.0);
    step(cluster, &nodes);
    go_back(cluster, losers);
    cluster.wait_until(|cluster| nodes.iter().all(|&it| cluster.member(it).state == MemberState::Up));
}

/// Two replicas of the block, and their drives as the voters have last heard of them.
pub(super) fn two_losers(cluster: &mut Cluster, block: Block) -> [(HostId, Backup); 2] {
    let [first, second, _] = cluster.replicas(block);
    cluster.run_for(cluster.lease() * 2);
    // Each has then just sent a heartbeat, so a whole interval passes before the next.
    for node in [first, second] {
        cluster.ask_as(cluster.gateway(1), node, RequestBody::AwaitHeartbeat { round: 0 });
    }
    [first, second].map(|node| (node, cluster.back_up(node)))
}

pub(super) fn go_back<const N: usize>(cluster: &mut Cluster, losers: [(HostId, Backup); N]) {
    for (node, backup) in losers.clone() {
        cluster.restore(node, backup);
    }
    for (node, _) in losers {
        cluster.start(node);
    }
}

fn without_tuesday() -> (Cluster, Guest, Block) {
    let (mut cluster, guest, block) = monday(seven_nodes());
    lose_a_write_twice(&mut cluster, guest, block);
    (cluster, guest, block)
}

#[track_caller]
fn assert_fails(cluster: &mut Cluster, guest: Guest, block: Block) {
    let read = cluster.begin_read(guest, block);
    assert_eq!(cluster.finish(read), Err(IoError::Damaged));
}

#[test]
fn a_write_that_both_drives_lose_unnoticed_reads_as_an_error_until_it_is_overwritten() {
    let (mut cluster, guest, block) = without_tuesday();
    for _ in 0..12 {
        cluster.write(guest, block.plus(1), "later");
        cluster.run_for(cluster.lease());
    }
    cluster.close(guest);
    cluster.wait_until(|cluster| cluster.disk(block).attachment.is_none());

    let guest = cluster.open(guest.gateway, block);
    assert_fails(&mut cluster, guest, block);
    assert_eq!(cluster.read(guest, block.plus(1)), "later");
    cluster.write(guest, block, "wednesday");
    assert_eq!(cluster.read(guest, block), "wednesday");
}

#[test]
fn a_gateway_s_successor_does_not_read_the_data_before_such_a_write() {
    let (mut cluster, mut guest, block) = monday(seven_nodes());
    let losers = two_losers(&mut cluster, block);
    let nodes = losers.each_ref().map(|it| it.0);
    let heartbeats = cluster.intercept(Traffic::Heartbeats, &nodes, &cluster.nodes());
    cluster.write_to(&nodes, guest, block, "tuesday");
    [guest] = crate::succession::succeed(&mut cluster, block, [guest]);
    cluster.lose(heartbeats);
    go_back(&mut cluster, losers);
    cluster.wait_until(|cluster| nodes.iter().all(|&it| cluster.member(it).state == MemberState::Up));
    assert_fails(&mut cluster, guest, block);
}

#[test]
fn the_loss_of_a_write_is_noticed_if_it_was_made_before_a_succession_was_prepared() {
    lose_a_write_twice_just_after(|cluster, guest, block| {
        cluster.prepare_to_save(guest.gateway);
        cluster.run_for(MOMENT / 10);
        crate::succession::succeed(cluster, block, [guest]);
        block
    });
}

/// A gateway with thousands of written slots has more batches in doubt than it keeps.
#[test]
fn writes_to_other_disks_do_not_push_out_a_floor_whose_check_is_waiting() {
    let (mut cluster, guest, block) = monday(seven_nodes().tune(|it| it.gateway.batches_in_doubt = 0));
    let [first, second, _] = cluster.replicas(block);
    let nodes = [first, second];
    let disks = Vec::from_iter((0..10).map(|nth| cluster.create_disk(&format!("db-{nth}"))));
    let is_sound = |&it: &Block| !nodes.iter().all(|node| cluster.replicas(it).contains(node));
    let sound = disks.into_iter().find(is_sound).expect("the disks are spread over all nodes");
    let other = cluster.open(guest.gateway, sound);
    let losers = two_losers(&mut cluster, block);
    cluster.write_to(&nodes, guest, block, "tuesday");
    cluster.stop_all(&nodes, Ending::PowerLoss);
    for _ in 0..12 {
        cluster.write(other, sound, "later");
        cluster.run_for(cluster.lease());
    }
    go_back(&mut cluster, losers);

    assert_fails(&mut cluster, guest, block);
}

/// Each snapshot begins a batch.
#[test]
fn later_batches_do_not_push_out_the_floor_of_such_a_write() {
    let (mut cluster, guest, block) = without_tuesday();
    for nth in 0..10 {
        take_snapshot(&mut cluster, block, &format!("hourly-{nth}"));
        cluster.write(guest, block.plus(1), "later");
    }
    assert_fails(&mut cluster, guest, block);
}

#[test]
fn another_host_does_not_read_the_data_before_such_a_write_while_its_gateway_runs() {
    let (mut cluster, guest, block) = without_tuesday();
    cluster.close(guest);
    let guest = cluster.open(cluster.gateway(2), block);
    assert_fails(&mut cluster, guest, block);
    assert_eq!(cluster.read(guest, block.plus(1)), "");
    cluster.write(guest, block, "wednesday");
    assert_eq!(cluster.read(guest, block), "wednesday");
}

#[test]
fn a_logged_floor_holds_for_later_snapshots_on_other_hosts_and_not_for_earlier_ones() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    take_snapshot(&mut cluster, block, "before");
    let before = cluster.clone_disk(block, "before", "web-2");
    lose_a_write_twice(&mut cluster, guest, block);
    take_snapshot(&mut cluster, block, "after");
    cluster.stop(guest.gateway, Ending::Kill);

    let after = cluster.clone_disk(block, "after", "web-3");
    let [sound, failing] = [before, after].map(|clone| cluster.open(cluster.gateway(2), clone));
    assert_eq!(cluster.read(sound, before), "monday");
    assert_fails(&mut cluster, failing, after);
}

#[test]
fn a_gateway_logs_no_floor_for_another_host_s_disk_nor_one_that_later_writes_cannot_reach() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let (disk, generation) = (block.disk, cluster.disk(block).generation);
    for (gateway, of) in [(cluster.gateway(2), generation), (guest.gateway, Generation(generation.0 + 1))] {
        let floors = vec![Floor { blocks: 0..8, stamp: Stamp { generation: of, sequence: u64::MAX } }];
        cluster.propose_as(gateway, Event::LogFloors { disk, generation, floors });
        cluster.run_for(cluster.lease());
        assert_eq!(cluster.read(guest, block), "monday");
    }
}

/// Has the block's gateway give up the layer that it has written, and returns the block as another host can read it.
type Parting = fn(&mut Cluster, Guest, Block) -> Block;

/// The case of seed 7879 of the replica's fuzz target.
#[test]
fn a_read_fails_and_does_not_hang_if_a_node_has_offered_damage_from_a_later_generation_than_the_disk_s() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    cluster.create_disk("web-2");
    cluster.run_for(MOMENT);
    let generation = cluster.state().latest_generation();
    assert!(generation > cluster.disk(block).generation);
    let (block, stamp) = (block.plus(1), Stamp { generation, sequence: 1 });
    cluster.allow_errors(block);
    for node in cluster.replicas(block) {
        cluster.plant_mark_of(node, block, stamp);
    }
    assert_fails(&mut cluster, guest, block);
}

pub(super) fn close(cluster: &mut Cluster, guest: Guest, block: Block) -> Block {
    cluster.close(guest);
    cluster.wait_until(|cluster| cluster.disk(block).ownership.is_free());
    block
}

fn close_without_waiting(cluster: &mut Cluster, guest: Guest, block: Block) -> Block {
    cluster.close(guest);
    cluster.run_for(cluster.lease() * 4);
    block
}

pub(super) fn seal(cluster: &mut Cluster, _: Guest, block: Block) -> Block {
    take_snapshot(cluster, block, "daily");
    cluster.clone_disk(block, "daily", "web-2")
}

fn lose_a_write_twice_just_after(parting: Parting) {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let losers = two_losers(&mut cluster, block);
    cluster.write_to(&losers.each_ref().map(|it| it.0), guest, block, "tuesday");
    parting(&mut cluster, guest, block);
    go_back(&mut cluster, losers);
    assert!(cluster.state().is_lost(cluster.slot_id(block)), "the loss has gone unnoticed");
}

#[test]
fn another_host_does_not_read_the_data_before_a_write_that_is_lost_just_after_its_disk_was_closed() {
    lose_a_write_twice_just_after(close);
}

#[test]
fn another_host_does_not_read_the_data_before_a_write_that_is_lost_just_after_a_snapshot() {
    lose_a_write_twice_just_after(seal);
}

/// Whether the cluster notices that all three drives lose a write just after the parting.
fn notices_a_triple_loss_after(parting: Parting) -> bool {
    let (mut cluster, guest, block) = monday(seven_nodes());
    cluster.run_for(cluster.lease() * 2);
    let losers = cluster.replicas(block).map(|node| (node, cluster.back_up(node)));
    cluster.write(guest, block, "tuesday");
    parting(&mut cluster, guest, block);
    go_back(&mut cluster, losers);
    cluster.state().is_lost(cluster.slot_id(block))
}

#[test]
fn three_drives_do_not_lose_a_write_unnoticed_just_after_a_snapshot_a_migration_or_its_gateway_s_stop() {
    assert!(notices_a_triple_loss_after(seal));
    assert!(notices_a_triple_loss_after(|cluster, _, block| {
        let arrived = crate::migrating::open_at_destination(cluster, block);
        cluster.begin_write(arrived, block.plus(1), "later");
        let destination = cluster.gateway_id(arrived.gateway);
        cluster.wait_until(|cluster| cluster.disk(block).last_host == Some(destination));
        block
    }));
    assert!(notices_a_triple_loss_after(|cluster, guest, block| {
        cluster.prepare_to_stop(guest.gateway);
        cluster.close(guest);
        cluster.wait_until(|cluster| cluster.disk(block).attachment.is_none());
        block
    }));
}

#[test]
fn three_drives_do_not_lose_a_write_unnoticed_just_after_a_plain_close() {
    assert!(notices_a_triple_loss_after(close), "the loss has gone unnoticed");
}

#[test]
fn three_drives_do_not_lose_a_write_unnoticed_before_the_heartbeats_that_a_plain_close_asks_for() {
    let is_noticed = notices_a_triple_loss_after(|cluster, guest, block| {
        let heartbeats = cluster.intercept(Traffic::Heartbeats, &cluster.replicas(block), &cluster.nodes());
        close(cluster, guest, block);
        cluster.lose(heartbeats);
        block
    });
    assert!(is_noticed, "the loss has gone unnoticed");
}

/// The two drives stop after "tuesday" and so many `later` writes, and return without them after the parting.
fn part_beside_a_stalled_slot(parting: Parting, later: u64) -> (Cluster, Guest, Block) {
    part_in(monday(seven_nodes()), parting, later)
}

fn part_in(
    (mut cluster, guest, block): (Cluster, Guest, Block),
    parting: Parting,
    later: u64,
) -> (Cluster, Guest, Block) {
    let losers = two_losers(&mut cluster, block);
    let nodes = losers.each_ref().map(|it| it.0);
    for nth in 0..=later {
        cluster.write_to(&nodes, guest, block.plus(nth), "tuesday");
    }
    cluster.stop_all(&nodes, Ending::PowerLoss);
    let block = parting(&mut cluster, guest, block);
    go_back(&mut cluster, losers);
    cluster.wait_until(|cluster| cluster.disk(block).ownership.is_free());
    let guest = cluster.open(cluster.gateway(2), block);
    (cluster, guest, block)
}

#[test]
fn a_lost_write_gives_an_error_elsewhere_although_its_disk_was_closed_or_sealed_while_both_drives_were_down()
{
    for parting in [close, seal] {
        let (mut cluster, guest, block) = part_beside_a_stalled_slot(parting, 0);
        assert_fails(&mut cluster, guest, block);
    }
}

#[test]
fn every_lost_write_of_a_busy_disk_gives_an_error_although_that_was_closed_while_both_drives_were_down() {
    for later in [48, 300] {
        let (mut cluster, guest, block) = part_beside_a_stalled_slot(close_without_waiting, later);
        assert_fails(&mut cluster, guest, block);
    }
}

/// The slot of the first block has stalled after more writes than a gateway logs, and that of the second has not.
fn stall_after_many_writes() -> (Cluster, Guest, [Block; 2], [(HostId, Backup); 2]) {
    let mut cluster = seven_nodes().start();
    let block = cluster.create_disk_of("web-1", 8 * OBJECT_BYTES);
    let guest = cluster.open(cluster.gateway(1), block);
    cluster.write(guest, block, "monday");
    let losers = two_losers(&mut cluster, block);
    let nodes = losers.each_ref().map(|it| it.0);
    for nth in 0..100 {
        cluster.write_to(&nodes, guest, block.plus(nth), "tuesday");
    }
    let mut others = (1..8).map(|nth| block.plus(nth * u64::from(OBJECT_BLOCKS)));
    let sound = others.find(|&it| !nodes.iter().all(|node| cluster.replicas(it).contains(node))).unwrap();
    cluster.stop_all(&nodes, Ending::PowerLoss);
    (cluster, guest, [block, sound], losers)
}

#[test]
fn a_snapshot_waits_for_the_drives_of_many_writes_and_holds_up_no_write_to_another_slot() {
    let (mut cluster, guest, [block, sound], losers) = stall_after_many_writes();
    cluster.command(Command::Snapshot { disk: block.disk, name: "daily".into() });
    for _ in 0..5 {
        cluster.run_for(cluster.lease());
        cluster.write(guest, sound, "later");
    }
    assert_eq!(cluster.disk(block).history.snapshots.len(), 0);

    go_back(&mut cluster, losers);
    cluster.wait_until(|cluster| cluster.disk(block).history.snapshots.len() == 1);
    let clone = cluster.clone_disk(block, "daily", "web-2");
    let reader = cluster.open(cluster.gateway(2), clone);
    assert_fails(&mut cluster, reader, clone);
}

#[test]
fn a_close_waits_for_the_search_for_lost_writes_however_long_that_is_held_up() {
    let (mut cluster, guest, [block, _], losers) = stall_after_many_writes();
    let search = cluster.intercept(Traffic::Io, &[guest.gateway], &cluster.nodes());
    go_back(&mut cluster, losers);
    cluster.wait_until(|cluster| !cluster.state().is_stalled(cluster.slot_id(block)));
    close_without_waiting(&mut cluster, guest, block);
    cluster.release(search);

    cluster.wait_until(|cluster| cluster.disk(block).ownership.is_free());
    let guest = cluster.open(cluster.gateway(2), block);
    assert_fails(&mut cluster, guest, block);
}

#[test]
fn one_silent_drive_holds_up_no_close_or_snapshot_although_another_has_restarted_since_many_writes() {
    for parting in [close, seal] {
        let (mut cluster, guest, block) = monday(seven_nodes());
        for nth in 0..100 {
            cluster.write(guest, block.plus(nth), "tuesday");
        }
        let [restarted, silent, _] = cluster.replicas(block);
        cluster.stop(restarted, Ending::PowerLoss);
        cluster.start(restarted);
        cluster.settle();
        cluster.intercept(Traffic::Io, &[guest.gateway], &[silent]);

        let began = cluster.age();
        parting(&mut cluster, guest, block);
        assert!(cluster.age() - began < cluster.lease() * 2);
    }
}

#[test]
fn the_floor_of_a_clone_s_write_outlasts_its_flattening() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    take_snapshot(&mut cluster, block, "daily");
    let clone = cluster.clone_disk(block, "daily", "web-2");
    let guest = cluster.open(guest.gateway, clone);
    lose_a_write_twice(&mut cluster, guest, clone);

    cluster.command(Command::Flatten { disk: clone.disk });
    cluster.wait_until(|cluster| cluster.state().base(cluster.disk(clone).top).is_none());
    for _ in 0..2 {
        cluster.run_for(cluster.lease());
        assert_fails(&mut cluster, guest, clone);
    }
}

/// The case of seed 474. The gateway does not have the disk meanwhile, and so sees both changes at once.
#[test]
fn a_flattening_does_not_bring_back_a_floor_that_an_accepted_loss_has_ended() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    take_snapshot(&mut cluster, block, "daily");
    let clone = cluster.clone_disk(block, "daily", "web-2");
    let guest = cluster.open(guest.gateway, clone);
    let losers = two_losers(&mut cluster, clone);
    cluster.write_to(&losers.each_ref().map(|it| it.0), guest, clone, "tuesday");
    close(&mut cluster, guest, clone);
    for (node, _) in losers {
        cluster.wipe(node);
        cluster.start(node);
    }
    cluster.accept_loss();
    cluster.command(Command::Flatten { disk: clone.disk });
    cluster.wait_until(|cluster| cluster.state().base(cluster.disk(clone).top).is_none());

    let guest = cluster.open(guest.gateway, clone);
    let read = cluster.begin_read(guest, clone);
    assert_ne!(cluster.finish(read), Err(IoError::Damaged));
}

/// A node runs that recovery, and has no floors.
#[test]
fn a_recovery_of_the_closed_disk_ends_the_error() {
    let (mut cluster, guest, block) = monday(seven_nodes().half_blocks());
    lose_a_write_twice(&mut cluster, guest, block);
    assert_fails(&mut cluster, guest, block);
    cluster.close(guest);
    cluster.wait_until(|cluster| cluster.disk(block).attachment.is_none());
    recover(&mut cluster, block);

    // The checks would forbid reading the older data. A partial write needs it too.
    let guest = cluster.open(guest.gateway, block);
    cluster.write(guest, block, "wednesday");
    assert_eq!(cluster.read(guest, block), "wednesday");
}

#[test]
fn a_clone_on_the_same_host_does_not_show_the_data_before_such_a_write() {
    let (mut cluster, guest, block) = without_tuesday();
    take_snapshot(&mut cluster, block, "daily");
    let clone = cluster.clone_disk(block, "daily", "web-2");
    let reader = cluster.open(guest.gateway, clone);
    assert_fails(&mut cluster, reader, clone);
}

#[test]
fn a_block_status_shows_no_hole_in_place_of_such_a_write() {
    let mut cluster = seven_nodes().start();
    let block = cluster.create_disk_of("web-1", 2 * OBJECT_BYTES).plus(OBJECT_BLOCKS.into());
    let guest = cluster.open(cluster.gateway(1), block);
    lose_a_write_twice(&mut cluster, guest, block);

    let status = cluster.begin_long_status(guest, block, None);
    assert_eq!(cluster.shows_hole(status), Ok(false));
}

#[test]
fn a_write_that_one_drive_loses_reads_as_an_error_once_the_other_is_given_up() {
    for is_automatic in [false, true] {
        let mut scene = Scene::with_a_lost_message();
        scene.black_out(&scene.cluster.nodes());
        let Scene { mut cluster, guest, block, partner, .. } = scene;
        if is_automatic {
            cluster.command(Command::TrustWholeCopies(true));
            assert!(cluster.comes_within(minutes(30), |it| !it.state().is_stalled(it.slot_id(block))));
        } else {
            cluster.accept_loss_of(&[partner]);
        }
        assert_fails(&mut cluster, guest, block);
    }
}

#[test]
fn a_recovery_of_the_disk_leaves_the_error_in_its_snapshot() {
    let (mut cluster, guest, block) = without_tuesday();
    take_snapshot(&mut cluster, block, "daily");
    let clone = cluster.clone_disk(block, "daily", "web-2");
    recover(&mut cluster, block);

    let reader = cluster.open(guest.gateway, clone);
    assert_fails(&mut cluster, reader, clone);
}

#[test]
fn no_sound_block_comes_under_a_floor_although_hundreds_around_it_are_lost() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    watch_losses(&mut cluster);
    let lost = || (0..300).map(|nth| block.plus(2 * nth + 1));
    lose_twice(&mut cluster, block, |cluster, losers| {
        let third = cluster.intercept(Traffic::Io, &[guest.gateway], &cluster.nodes_but(losers));
        for write in Vec::from_iter(lost().map(|lost| cluster.begin_write(guest, lost, "tuesday"))) {
            cluster.finish(write).unwrap();
        }
        cluster.lose(third);
    });
    cluster.run_for(cluster.lease());
    cluster.stop(guest.gateway, Ending::Kill);

    let guest = cluster.take_over(cluster.gateway(2), block);
    for lost in lost().step_by(23) {
        assert_fails(&mut cluster, guest, lost);
        assert_eq!(cluster.read(guest, lost.plus(1)), "");
    }
}

/// Nothing has logged the floor, so the node that recovers the disk writes nothing.
/// From format 4 on, the gateway's watermarks would give the drives away.
#[test]
fn a_recovery_still_ends_the_error_once_its_disk_has_been_removed_and_restored() {
    let (mut cluster, guest, block) = monday(seven_nodes().in_format_3().half_blocks());
    lose_a_write_twice_after(&mut cluster, guest, block, |cluster| {
        cluster.command(Command::TakeOver { disk: block.disk });
        cluster.wait_until(|cluster| cluster.disk(block).attachment.is_none());
    });
    watch_losses(&mut cluster);
    recover(&mut cluster, block);
    cluster.command(Command::RemoveDisk {
        disk: block.disk,
        how: Removal { force: true, ..Removal::default() },
    });
    cluster.wait_until(|cluster| cluster.disk(block).is_removed());
    cluster.command(Command::RestoreDisk { disk: block.disk, name: "web-2".into() });
    cluster.wait_until(|cluster| !cluster.disk(block).is_removed());

    let guest = cluster.open(guest.gateway, block);
    cluster.write(guest, block, "wednesday");
}

/// Every node is down, and the two drives that had the guest's last write have gone back. Returns the third replica too.
fn lose_a_write_in_a_blackout() -> (Cluster, Guest, Block, HostId) {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let [first, second, third] = cluster.replicas(block);
    cluster.run_for(cluster.lease() * 2);
    let backups = [first, second].map(|node| (node, cluster.back_up(node)));
    cluster.write_to(&[first, second], guest, block, "tuesday");
    cluster.stop_all(&cluster.nodes(), Ending::PowerLoss);
    for (node, backup) in backups {
        cluster.restore(node, backup);
    }
    (cluster, guest, block, third)
}

#[test]
fn the_floor_of_such_a_write_outlasts_a_forced_quorum() {
    let (mut cluster, guest, block, third) = lose_a_write_in_a_blackout();
    let voters = cluster.voters();
    let mut down = cluster.nodes_but(&cluster.replicas(block));
    down.retain(|node| voters.contains(node));
    // Three whole logs of six are too few for a survey, and enough for a force that loses nothing.
    assert_eq!(voters.len(), 6);
    down.truncate(3);
    cluster.lose_log(down.pop().unwrap());
    for node in cluster.nodes_but(&down) {
        cluster.launch(node);
    }
    cluster.run_for(minutes(1));
    cluster.force_quorum(third);
    cluster.wait_until(|cluster| cluster.state().era_term() > 0);

    assert_fails(&mut cluster, guest, block);
}

#[test]
fn such_a_write_gives_no_older_data_after_a_forced_quorum_that_has_ended_its_attachment() {
    let (mut cluster, guest, block, third) = lose_a_write_in_a_blackout();
    for node in cluster.nodes_but(&[third]) {
        cluster.lose_log(node);
    }
    for node in cluster.nodes() {
        cluster.launch(node);
    }
    cluster.run_for(minutes(1));
    cluster.force_quorum_back_to(third);
    cluster.accept_lost_entries(&cluster.nodes());

    let read = cluster.begin_read(guest, block);
    assert_eq!(cluster.finish(read), Err(IoError::Fenced));
    assert!(cluster.disk(block).suspect_since.is_some());
    let token = cluster.issue(guest.gateway, block, paddock_membership::Role::Writer);
    let restarted = cluster.open_with(token, guest.gateway, "web-1").unwrap();
    let read = cluster.begin_read(restarted, block);
    assert!(!cluster.comes_within(minutes(1), |cluster| cluster.has_ended(read)));
}

#[test]
fn a_disk_that_was_closed_before_its_nodes_restarted_is_not_searched_at_its_next_opening() {
    for writers in [2, 3] {
        let (mut cluster, guest, block) = monday(seven_nodes());
        let replicas = cluster.replicas(block);
        cluster.write_to(&replicas[..writers], guest, block, "tuesday");
        close(&mut cluster, guest, block);
        for node in replicas {
            cluster.stop(node, Ending::Kill);
            cluster.start(node);
        }
        cluster.settle();

        cluster.open(guest.gateway, block);
        cluster.run_for(cluster.lease());
        assert_eq!(replicas.map(|node| cluster.counters(node).reads), [0; 3]);
    }
}

#[test]
fn status_names_a_failing_block_whose_write_only_one_running_replica_has() {
    let (mut cluster, guest, block) = monday(seven_nodes().grace(minutes(1)));
    let [rotten, absent, _] = cluster.replicas(block);
    cluster.intercept_all(Traffic::ResyncData);
    cluster.write_to(&[rotten, absent], guest, block, "tuesday");
    cluster.write(guest, block.plus(1), "later");
    cluster.stop(absent, Ending::Kill);
    cluster.fail_reads_of(rotten, block);
    cluster.allow_errors(block);
    cluster.wait_until(|cluster| cluster.member(absent).state == MemberState::Out);
    assert_fails(&mut cluster, guest, block);

    cluster.run_for(cluster.lease());
    assert_eq!(lost_blocks(&cluster), [("web-1", 0)]);
}

/// What status says of the disks that need checking.
pub(crate) fn needs_checking(cluster: &mut Cluster) -> String {
    let exceptions = cluster.health(cluster.leader().unwrap()).exceptions;
    exceptions.into_iter().filter(|it| it.code == Code::DisksNeedChecking).map(|it| it.message).collect()
}

/// No drive has a damaged copy to report.
#[test]
fn status_names_a_block_whose_write_both_drives_have_lost() {
    let (mut cluster, guest, first) = monday(seven_nodes());
    let block = first.plus(2);
    lose_a_write_twice(&mut cluster, guest, block);
    for _ in 0..2 {
        assert_fails(&mut cluster, guest, block);
        cluster.run_for(cluster.lease());
        assert!(needs_checking(&mut cluster).ends_with("web-1 (a read has failed at byte 8192)"));

        cluster.command(Command::AcknowledgeLoss { disk: Some(block.disk) });
        cluster.run_for(cluster.lease());
        assert_eq!(needs_checking(&mut cluster), "");
    }
}

#[test]
fn a_disk_with_many_earlier_writes_is_closed_or_sealed_although_two_of_its_nodes_are_down() {
    for parting in [close, seal] {
        let (mut cluster, guest, block) = monday(seven_nodes());
        for nth in 0..60 {
            cluster.write(guest, block.plus(nth), "tuesday");
        }
        cluster.stop_all(&cluster.replicas(block)[..2], Ending::Kill);
        cluster.run_for(cluster.lease() * 2);
        parting(&mut cluster, guest, block);
        assert!(cluster.state().is_stalled(cluster.slot_id(block)));
    }
}

/// A few short stalls at snapshots leave such floors, which are all met. These follow the block.
pub(crate) fn use_up_floors(cluster: &mut Cluster, guest: Guest, block: Block, count: u64) {
    let (disk, generation) = (block.disk, cluster.disk(block).generation);
    for number in block.number + 1..=block.number + count {
        let floors = vec![Floor { blocks: number..number + 1, stamp: Stamp::default() }];
        cluster.propose_as(guest.gateway, Event::LogFloors { disk, generation, floors });
    }
}

#[test]
fn a_lost_write_gives_an_error_elsewhere_although_earlier_stalls_have_used_up_its_disk_s_floors() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    use_up_floors(&mut cluster, guest, block, 224);
    let (mut cluster, guest, block) = part_in((cluster, guest, block), close_without_waiting, 0);
    assert_fails(&mut cluster, guest, block);
}

#[test]
fn every_lost_write_gives_an_error_elsewhere_although_its_gateway_is_stopped_while_it_awaits_both_drives() {
    let (mut cluster, block) = end_the_wait(0, stop);
    let guest = cluster.take_over(cluster.gateway(2), block);
    assert_fails(&mut cluster, guest, block.plus(99));
    assert_fails(&mut cluster, guest, block);
}

pub(super) fn stop(cluster: &mut Cluster, guest: Guest, _: Block) {
    cluster.prepare_to_stop(guest.gateway);
    cluster.run_for(Duration::from_secs(1));
    cluster.stop(guest.gateway, Ending::Goodbye);
}

/// A disk with so many floors is closed beside a stalled slot, and its gateway's wait comes to an `end`. Returns the
/// block of the oldest write that was lost.
pub(super) fn end_the_wait(floors: u64, end: fn(&mut Cluster, Guest, Block)) -> (Cluster, Block) {
    let (mut cluster, guest, [block, sound], losers) = stall_after_many_writes();
    use_up_floors(&mut cluster, guest, sound, floors);
    cluster.run_for(cluster.lease() * 2);
    close_without_waiting(&mut cluster, guest, block);
    end(&mut cluster, guest, block);
    go_back(&mut cluster, losers);
    (cluster, block)
}

#[test]
fn the_old_writes_of_a_quiet_gateway_hold_up_no_close_or_snapshot_while_two_of_their_nodes_are_down() {
    for parting in [close, seal] {
        let (mut cluster, guest, block) = monday(seven_nodes());
        for nth in 0..100 {
            cluster.write(guest, block.plus(nth), "tuesday");
        }
        cluster.run_for(cluster.lease() * 2);
        cluster.stop_all(&cluster.replicas(block)[..2], Ending::Kill);
        cluster.run_for(cluster.lease() * 2);
        parting(&mut cluster, guest, block);
        assert_eq!(cluster.state().logged_floors(cluster.disk(block).top).count(), 0);
    }
}

#[test]
fn no_older_data_is_read_if_whole_copies_are_accepted_after_the_gateway_has_lost_power_too() {
    let mut scene = Scene::with_a_lost_message();
    scene.black_out_everything();
    let Scene { mut cluster, guest, block, .. } = scene;
    cluster.command(Command::TrustWholeCopies(true));
    assert!(cluster.comes_within(minutes(30), |it| !it.state().is_stalled(it.slot_id(block))));

    let word = cluster.read(guest, block);
    expect_failure("the read is stale", || assert_eq!(word, "tuesday", "the read is stale"));
}
