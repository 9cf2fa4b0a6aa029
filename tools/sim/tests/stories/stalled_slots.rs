//! A request that must wait for one slot holds up no request for another (promise 4).

use std::time::Duration;

use paddock_gateway::{IoError, Need, WaitReason};
use paddock_membership::{Command, Event, Standing};
use paddock_placement::Stripes;
use paddock_sim::story::{
    Block, Cluster, Ending, Guest, HostId, Interception, Pending, Sim, Thread, Traffic,
};
use paddock_types::{BLOCK_BYTES, OBJECT_BYTES, ObjectIndex};

use crate::{MOMENT, minutes, monday, orphan_tuesday, seven_nodes};

const OBJECTS: u64 = 16;

fn with_a_small_window() -> Sim {
    seven_nodes()
        .tune(|tuning| (tuning.gateway.fairness.window, tuning.gateway.fairness.shared_window) = (2, 1))
}

/// A block of the same disk that has no replica on `node`.
fn block_without(cluster: &Cluster, first: Block, node: HostId) -> Block {
    let mut blocks = (0..OBJECTS).map(|object| first.plus(object * OBJECT_BYTES / BLOCK_BYTES as u64));
    blocks.find(|&block| !cluster.replicas(block).contains(&node)).expect("the disk is spread over all nodes")
}

/// An open, clean disk. Reads of `stalled` wait for `partner`, which is paused, and those of `sound` need not.
struct Scene {
    cluster: Cluster,
    guest: Guest,
    stalled: Block,
    sound: Block,
    partner: HostId,
}

fn after_a_blackout_during_a_reboot(sim: Sim) -> Scene {
    let mut cluster = sim.start();
    let stalled = cluster.create_disk_of("web-1", OBJECTS * OBJECT_BYTES);
    let guest = cluster.open(cluster.gateway(1), stalled);
    let [_, partner, behind] = cluster.replicas(stalled);
    cluster.stop(behind, Ending::Goodbye);
    cluster.write(guest, stalled, "monday");
    cluster.close(guest);
    cluster.run_for(cluster.lease() * 2);

    cluster.stop_all(&cluster.everyone(), Ending::PowerLoss);
    for host in cluster.everyone() {
        cluster.launch(host);
    }
    cluster.pause(partner, &[Thread::Data]);
    let others = cluster.nodes_but(&[partner]);
    cluster.wait_until(|cluster| others.iter().all(|&node| cluster.takes_requests(node)));
    let (guest, sound) =
        (cluster.open(cluster.gateway(1), stalled), block_without(&cluster, stalled, partner));
    cluster.write(guest, sound, "monday");
    assert!(cluster.is_clean(stalled));
    Scene { cluster, guest, stalled, sound, partner }
}

#[test]
fn a_read_that_waits_for_a_verification_says_so() {
    let Scene { mut cluster, guest, stalled, partner, .. } =
        after_a_blackout_during_a_reboot(seven_nodes().without_spares());
    let read = cluster.begin_read(guest, stalled);
    assert!(cluster.stalls(read));
    let (reason, expected) = (cluster.wait_reason(read), Need::Verification(cluster.drive(partner)));
    assert!(matches!(reason, Some(WaitReason::Replicas { need, .. }) if need == expected), "{reason:?}");
}

#[test]
fn reads_that_wait_for_a_verification_do_not_fill_the_window_of_their_disk() {
    let Scene { mut cluster, guest, stalled, sound, partner } =
        after_a_blackout_during_a_reboot(with_a_small_window());
    let reads = Vec::from_iter((0..100).map(|number| cluster.begin_read(guest, stalled.plus(number))));
    // These wait for the lock of the first read.
    let writes = Vec::from_iter((0..10).map(|_| cluster.begin_write(guest, stalled, "tuesday")));
    let other = cluster.begin_read(guest, sound);
    assert!(!cluster.stalls(other));
    assert!(reads.iter().chain(&writes).all(|&it| !cluster.has_ended(it)));

    cluster.resume(partner);
    assert_eq!(cluster.finish(reads[0]), Ok("monday"));
    cluster.wait_until(|cluster| reads.iter().chain(&writes).all(|&it| cluster.has_ended(it)));
    assert_eq!(cluster.read(guest, stalled), "tuesday");
}

/// The same, with so many reads that they fill the other replicas' windows many times over.
fn with_windows_of_stalled_reads() -> (Scene, Vec<Pending>) {
    let sim = seven_nodes().tune(|tuning| tuning.gateway.window_bytes = 64 << 10);
    let mut scene = after_a_blackout_during_a_reboot(sim);
    let Scene { ref mut cluster, guest, stalled, partner, .. } = scene;
    let blocks = (0..OBJECTS).map(|object| stalled.plus(object * OBJECT_BYTES / BLOCK_BYTES as u64));
    let blocks = Vec::from_iter(blocks.filter(|&block| cluster.replicas(block).contains(&partner)));
    let mut reads = Vec::new();
    for block in blocks {
        reads.extend((0..8).map(|number| cluster.begin_long_read(guest, block.plus(number * 8), 8)));
    }
    cluster.run_for(MOMENT);
    (scene, reads)
}

#[test]
fn reads_that_wait_for_a_verification_do_not_keep_the_windows_of_the_other_replicas_full() {
    let (Scene { mut cluster, guest, sound, .. }, reads) = with_windows_of_stalled_reads();

    let write = cluster.begin_write(guest, sound, "tuesday");
    let has_ended = cluster.comes_within(cluster.lease() * 2, |cluster| cluster.has_ended(write));
    assert!(has_ended, "a write to a sound slot waits for the stalled ones");
    assert!(reads.iter().all(|&read| !cluster.has_ended(read)));
}

#[test]
fn the_repeats_of_stalled_reads_go_behind_a_later_write_on_a_slow_link() {
    let (Scene { mut cluster, guest, sound, .. }, reads) = with_windows_of_stalled_reads();
    cluster.limit_link_of(guest.gateway, 512 << 10);
    cluster.run_for(cluster.lease());

    let write = cluster.begin_write(guest, sound, "tuesday");
    let has_ended = cluster.comes_within(cluster.lease() / 2, |cluster| cluster.has_ended(write));
    assert!(has_ended, "a write to a sound slot waits for the stalled ones");
    assert!(reads.iter().all(|&read| !cluster.has_ended(read)));
}

/// The leader leaves no gaps between changes of a node's zone.
#[test]
fn frequent_epochs_do_not_put_the_reads_that_wait_for_a_verification_first_again() {
    let (Scene { mut cluster, guest, sound, partner, .. }, reads) = with_windows_of_stalled_reads();
    let (node, leader, before) = (cluster.id(partner), cluster.leader().unwrap(), cluster.state().epoch());
    cluster.command(Command::PauseRecovery(true));

    let write = cluster.begin_write(guest, sound, "tuesday");
    for zone in ["east", "west"].map(String::from).into_iter().cycle().take(200) {
        let command = Event::command(Command::SetZone { node, zone }, cluster.state().position());
        cluster.propose_as_node(leader, command);
        cluster.run_for(Duration::from_millis(50));
    }
    assert!(cluster.state().epoch().0 > before.0 + 150);
    assert!(cluster.has_ended(write), "a write to a sound slot waits for the stalled ones");
    assert!(reads.iter().all(|&read| !cluster.has_ended(read)));
}

/// A fast link carries all the stalled reads between two epochs, so only a slow one shows who goes first.
#[test]
fn frequent_epochs_starve_no_write_behind_stalled_reads_on_a_slow_link() {
    let (Scene { mut cluster, guest, sound, partner, .. }, reads) = with_windows_of_stalled_reads();
    let (node, leader) = (cluster.id(partner), cluster.leader().unwrap());
    cluster.command(Command::PauseRecovery(true));
    cluster.limit_link_of(cluster.gateway(1), 2 << 20);

    let (mut write, mut began) = (cluster.begin_write(guest, sound, "tuesday"), cluster.age());
    for zone in ["east", "west"].map(String::from).into_iter().cycle().take(400) {
        let command = Event::command(Command::SetZone { node, zone }, cluster.state().position());
        cluster.propose_as_node(leader, command);
        cluster.run_for(Duration::from_millis(50));
        assert!(
            cluster.age() - began < Duration::from_secs(2),
            "a write to a sound slot waits for the stalled ones"
        );
        if cluster.has_ended(write) {
            (write, began) = (cluster.begin_write(guest, sound, "tuesday"), cluster.age());
        }
    }
    assert!(reads.iter().all(|&read| !cluster.has_ended(read)));
}

/// The case of seed 3117850.
#[test]
fn verifications_that_wait_for_a_silent_drive_hold_up_no_fill() {
    let mut cluster = seven_nodes().tune(|tuning| tuning.replica.max_tasks = 1).start();
    let disks = Vec::from_iter(
        (0..16).map(|it| cluster.create_disk_of(&format!("web-{it}"), OBJECTS * OBJECT_BYTES)),
    );
    let [returning, silent, _] = cluster.replicas(disks[0]);
    let drive = cluster.drive(returning);
    let seats = |cluster: &Cluster, standing| {
        let slots = cluster.state().slots_of(drive).filter_map(|id| cluster.state().slot(id));
        slots.filter(|slot| slot.standing_of(drive) == Some(standing)).count()
    };
    cluster.intercept(Traffic::Resyncs, &cluster.nodes(), &[silent]);
    cluster.stop(returning, Ending::PowerLoss);
    cluster.run_for(cluster.lease() * 4);
    assert!(seats(&cluster, Standing::Vacant) > 16);

    cluster.launch(returning);
    let is_filled = cluster.comes_within(cluster.lease() * 4, |it| seats(it, Standing::Vacant) == 0);
    assert!(is_filled, "fills wait behind verifications");
    assert!(seats(&cluster, Standing::Unverified) > 16);
}

#[test]
fn writes_that_wait_for_a_second_replica_do_not_fill_the_window_and_outlast_their_client() {
    let mut cluster = with_a_small_window().start();
    let stalled = cluster.create_disk_of("web-1", OBJECTS * OBJECT_BYTES);
    let guest = cluster.open(cluster.gateway(1), stalled);
    let [_, absent @ ..] = cluster.replicas(stalled);
    let sound = block_without(&cluster, stalled, absent[0]);
    cluster.stop_all(&absent, Ending::Goodbye);
    let writes =
        Vec::from_iter((0..10).map(|number| cluster.begin_write(guest, stalled.plus(number), "monday")));
    let other = cluster.begin_write(guest, sound, "tuesday");
    assert!(!cluster.stalls(other));

    cluster.close(guest);
    cluster.run_for(MOMENT);
    cluster.start(absent[0]);
    for write in writes {
        assert_eq!(cluster.finish(write), Ok(""));
    }
}

#[test]
fn a_snapshot_that_waits_for_a_stalled_read_holds_up_no_other_slot() {
    let Scene { mut cluster, guest, stalled, sound, partner } =
        after_a_blackout_during_a_reboot(seven_nodes());
    let read = cluster.begin_read(guest, stalled);
    cluster.command(Command::Snapshot { disk: stalled.disk, name: "daily".into() });
    cluster.run_for(MOMENT);
    let write = cluster.begin_write(guest, sound, "tuesday");
    assert!(!cluster.stalls(write));
    assert!(!cluster.has_ended(read) && cluster.disk(stalled).history.needs_seal());

    cluster.resume(partner);
    assert_eq!(cluster.finish(read), Ok("monday"));
    cluster.wait_until(|cluster| !cluster.disk(stalled).history.snapshots.is_empty());
}

#[test]
fn a_stalled_read_does_not_keep_its_disk_attached_once_the_guest_has_gone() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let [_, absent @ ..] = cluster.replicas(block);
    cluster.intercept(Traffic::Io, &[guest.gateway], &absent);
    let read = cluster.begin_read(guest, block);
    assert!(cluster.stalls(read));

    cluster.close(guest);
    let is_released = cluster.comes_within(minutes(1), |cluster| cluster.disk(block).attachment.is_none());
    assert!(is_released, "the read holds up the release");
}

/// The read's replicas may only be slow, and would then never answer in time.
#[test]
fn a_stalled_read_is_not_started_over_while_its_disk_waits_to_be_detached() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let [reachable, absent @ ..] = cluster.replicas(block);
    cluster.intercept(Traffic::Io, &[guest.gateway], &absent);
    let read = cluster.begin_read(guest, block);
    assert!(cluster.stalls(read));
    let reads = cluster.counters(reachable).reads;

    cluster.close(guest);
    cluster.run_for(cluster.lease() / 2);
    assert_eq!(cluster.counters(reachable).reads, reads);
}

/// A guest whose read has found an orphan write, and has stalled while it passes that on. Returns the read, and what
/// holds up its repair and all else that is meant for the two replicas.
fn with_a_stalled_repair() -> (Cluster, Guest, Block, Pending, [Interception; 2]) {
    let (mut cluster, dead, block) = monday(seven_nodes().gateways(3));
    let [reached, others @ ..] = cluster.replicas(block);
    cluster.intercept_all(Traffic::Resyncs);
    cluster.intercept_all(Traffic::ConsistencyChecks);
    orphan_tuesday(&mut cluster, dead, block, &[reached]);
    let guest = cluster.take_over(cluster.gateway(2), block);
    let repair = cluster.intercept(Traffic::Writes, &[guest.gateway], &others);
    let read = cluster.begin_read(guest, block);
    cluster.wait_until(|cluster| cluster.has_intercepted(repair));
    let cut = cluster.intercept(Traffic::Io, &[guest.gateway], &others);
    (cluster, guest, block, read, [repair, cut])
}

#[test]
fn a_read_that_stalls_in_its_repair_does_not_keep_its_disk_attached_once_the_guest_has_gone() {
    let (mut cluster, guest, block, _, [repair, cut]) = with_a_stalled_repair();
    let generation = cluster.disk(block).generation;

    cluster.close(guest);
    let is_released = cluster.comes_within(minutes(1), |cluster| cluster.disk(block).attachment.is_none());
    assert!(is_released, "the repair holds up the release");
    // The repair may yet land, as an orphan write may.
    assert!(cluster.disk(block).generation > generation && !cluster.is_clean(block));

    let next = cluster.open(cluster.gateway(3), block);
    let first_read = cluster.read(next, block);
    cluster.release(repair);
    cluster.release(cut);
    cluster.run_for(MOMENT);
    assert_eq!(cluster.read(next, block), first_read);
}

/// Makes it a migration's destination first.
fn open_at_third_gateway(cluster: &mut Cluster, block: Block) -> Guest {
    let gateway = cluster.gateway(3);
    cluster.command(Command::Migrate { disk: block.disk, to: Some(cluster.gateway_id(gateway)) });
    cluster.wait_until(|cluster| cluster.disk(block).ownership.migration().is_some());
    cluster.open(gateway, block)
}

#[test]
fn a_read_that_stalls_in_its_repair_does_not_hold_up_the_switch_over() {
    let (mut cluster, _, block, read, [repair, cut]) = with_a_stalled_repair();
    let destination = open_at_third_gateway(&mut cluster, block);

    let write = cluster.begin_write(destination, block, "wednesday");
    assert!(cluster.comes_within(minutes(1), |cluster| cluster.has_ended(write)), "the repair holds it up");
    assert_eq!(cluster.finish(read), Err(IoError::Fenced));
    cluster.release(repair);
    cluster.release(cut);
    cluster.run_for(MOMENT);
    assert_eq!(cluster.read(destination, block), "wednesday");
}

#[test]
fn a_repair_that_lands_after_a_switch_over_changes_no_answer() {
    let (mut cluster, _, block, _, [repair, cut]) = with_a_stalled_repair();
    let destination = open_at_third_gateway(&mut cluster, block);
    cluster.write(destination, block.plus(1), "wednesday");
    assert!(!cluster.is_clean(block));

    let [_, others @ ..] = cluster.replicas(block);
    let first_read = cluster.read_from(&others, destination, block);
    cluster.release(repair);
    cluster.release(cut);
    cluster.run_for(MOMENT);
    assert_eq!(cluster.read(destination, block), first_read);
}

#[test]
fn a_read_whose_repair_was_ended_for_a_switch_over_is_answered_if_that_is_called_off() {
    let (mut cluster, source, block, read, [repair, cut]) = with_a_stalled_repair();
    let (generation, destination) =
        (cluster.disk(block).generation, open_at_third_gateway(&mut cluster, block));
    cluster.begin_write(destination, block.plus(1), "wednesday");
    cluster.wait_until(|cluster| cluster.state().is_switching_over(cluster.disk(block)));
    cluster.wait_until(|cluster| cluster.disk(block).generation > generation);
    cluster.pause(source.gateway, &[Thread::Gateway]);
    cluster.break_connection(destination);
    cluster.wait_until(|cluster| !cluster.state().is_switching_over(cluster.disk(block)));
    cluster.resume(source.gateway);

    cluster.release(repair);
    cluster.release(cut);
    let answer = cluster.finish(read).unwrap();
    cluster.run_for(MOMENT);
    assert_eq!(cluster.read(source, block), answer);
}

#[test]
fn a_disk_that_grows_while_slots_are_stalled_is_served_throughout_and_keeps_its_data_when_they_are_back() {
    const SIZE: u64 = 16 << 40;
    let (mut cluster, guest, first) = monday(seven_nodes());
    cluster.create_disk_of("large", SIZE);
    let away = cluster.nodes_but(&cluster.replicas(first))[..2].to_vec();
    cluster.stop_all(&away, Ending::Goodbye);
    cluster.command(Command::GrowDisk { disk: first.disk, size: SIZE });
    cluster.wait_until(|cluster| cluster.disk(first).size == SIZE);
    cluster.run_for(MOMENT);

    let lineage = cluster.disk(first).lineage;
    let would_stall =
        |index: &ObjectIndex| cluster.state().is_stalled(Stripes::plain(lineage).slot_of(*index));
    let mut objects = (0..).map(ObjectIndex).take_while(|index| index.offset() < SIZE);
    let object = objects.find(would_stall).expect("the two disks meet in a stalled slot");
    let block = first.plus(object.offset() / BLOCK_BYTES as u64);
    cluster.write(guest, block, "monday");

    // A consistency check, a snapshot, a clone and a coalesce must all look in the same slot.
    for &node in &away {
        cluster.start(node);
    }
    cluster.settle();
    let [reached, ..] = cluster.replicas(block);
    let resyncs = cluster.intercept_all(Traffic::Resyncs);
    orphan_tuesday(&mut cluster, guest, block, &[reached]);
    cluster.stop(guest.gateway, Ending::PowerLoss);
    let guest = cluster.take_over(cluster.gateway(2), block);
    cluster.wait_until(|cluster| cluster.is_clean(block));
    let word = cluster.read_from(&cluster.nodes_but(&[reached]), guest, block);
    assert_eq!(cluster.copy_on(reached, block), Some(word));
    cluster.release(resyncs);

    cluster.write(guest, block, "wednesday");
    let (disk, name) = (block.disk, "daily".to_owned());
    cluster.command(Command::Snapshot { disk, name: name.clone() });
    cluster.wait_until(|cluster| cluster.state().snapshot_named("web-1@daily").is_some());
    let cloned = cluster.clone_disk(block, &name, "web-2");
    let clone_s_guest = cluster.open(guest.gateway, cloned);
    assert_eq!(cluster.read(clone_s_guest, cloned), "wednesday");
    cluster.close(clone_s_guest);
    cluster.command(Command::purge(cloned.disk, true));
    cluster.wait_until(|cluster| cluster.state().disk(cloned.disk).is_none());
    cluster.command(Command::RemoveSnapshot { disk, name });
    cluster.wait_until(|cluster| cluster.disk(block).history.sealed.is_empty());
    assert_eq!(cluster.read(guest, block), "wednesday");
}
