//! What a node's rejoin costs the guests, and how soon the next wave may begin.

use std::time::Duration;

use paddock_membership::{Command, Intent, MemberState};
use paddock_sim::story::{Block, Cluster, Ending, Guest, HostId, Sim, Thread, Traffic};
use paddock_types::{BLOCK_BYTES, OBJECT_BLOCKS, Peer};

use crate::{MOMENT, begin_move, monday, set_intent, seven_nodes};

const MILLISECOND: Duration = Duration::from_millis(1);

fn fill_object(cluster: &mut Cluster, guest: Guest, block: Block) {
    for number in 0..OBJECT_BLOCKS.into() {
        cluster.write(guest, block.plus(number), "tuesday");
    }
}

/// Reboots a replica that misses a whole object, and returns how many blocks it has copied by the end of `meanwhile`.
fn copied_after_a_reboot(sim: Sim, meanwhile: impl FnOnce(&mut Cluster, Guest, Block, [HostId; 2])) -> u64 {
    let (mut cluster, guest, block) = monday(sim);
    let [sleeper, others @ ..] = cluster.replicas(block);
    cluster.stop(sleeper, Ending::Goodbye);
    fill_object(&mut cluster, guest, block);
    cluster.start(sleeper);
    meanwhile(&mut cluster, guest, block, others);
    cluster.counters(sleeper).resync_received_bytes.catch_up / BLOCK_BYTES as u64
}

fn slow_resyncs() -> Sim {
    Sim::new().tune(|tuning| tuning.replica.min_bytes_per_second = 1 << 20)
}

#[test]
fn a_rejoining_node_keeps_its_pace_before_any_guest_has_found_it() {
    let blocks = copied_after_a_reboot(slow_resyncs(), |cluster, _, _, _| cluster.run_for(200 * MILLISECOND));
    assert!(blocks < 200, "it copied {blocks} blocks");
}

#[test]
fn a_node_keeps_its_pace_on_its_first_slots_before_any_guest_has_found_it() {
    let (mut cluster, guest, block) = monday(slow_resyncs().nodes(4));
    fill_object(&mut cluster, guest, block);
    let [incoming_replica, ..] = cluster.replicas(block);
    set_intent(&mut cluster, incoming_replica, Intent::Drain);
    cluster.settle();
    cluster.run_for(cluster.lease());

    set_intent(&mut cluster, incoming_replica, Intent::Serve);
    cluster.wait_until(|cluster| cluster.incoming_replica(block) == Some(incoming_replica));
    cluster.run_for(200 * MILLISECOND);
    let blocks = cluster.counters(incoming_replica).resync_received_bytes.moves / BLOCK_BYTES as u64;
    assert!((1..200).contains(&blocks), "it copied {blocks} blocks");
}

#[test]
fn a_replica_that_is_a_little_late_does_not_make_a_rejoining_node_break_its_pace() {
    let blocks = copied_after_a_reboot(slow_resyncs(), |cluster, guest, block, others| {
        cluster.run_for(100 * MILLISECOND);
        let late = cluster.intercept(Traffic::Io, &others[..1], &[guest.gateway]);
        let read = cluster.begin_read(guest, block);
        cluster.run_for(8 * MILLISECOND);
        cluster.release(late);
        assert_eq!(cluster.finish(read), Ok("tuesday"));
        cluster.run_for(100 * MILLISECOND);
    });
    assert!(blocks < 200, "it copied {blocks} blocks");
}

#[test]
fn a_replica_that_was_paused_hears_what_it_missed_while_reads_still_avoid_it() {
    let (mut cluster, guest, block) =
        monday(Sim::new().tune(|tuning| tuning.replica.anti_entropy_step *= 100));
    let [paused, ..] = cluster.replicas(block);
    cluster.pause(paused, &[Thread::Data]);
    cluster.write(guest, block, "tuesday");
    cluster.run_for(cluster.lease() / 2);
    cluster.write(guest, block, "wednesday");

    cluster.resume(paused);
    // Under load some answer is always a little late.
    for _ in 0..5 {
        cluster.run_for(cluster.lease() / 15);
        let late = cluster.intercept(Traffic::Io, &[paused], &[guest.gateway]);
        cluster.write(guest, block.plus(1), "thursday");
        cluster.run_for(5 * MILLISECOND);
        cluster.release(late);
    }
    assert_eq!(cluster.copy_on(paused, block), Some("wednesday"));
}

#[test]
fn the_voters_hear_at_once_that_a_node_has_caught_up() {
    let (mut cluster, _, block) = monday(Sim::new());
    let [sleeper, other, _] = cluster.replicas(block);
    cluster.stop(sleeper, Ending::Goodbye);
    let resyncs = cluster.intercept_all(Traffic::Resyncs);
    cluster.start(sleeper);
    let is_behind = |cluster: &mut Cluster| {
        let peer = Peer::Node(cluster.id(sleeper));
        let heard = cluster.quorum_status(other).heard.into_iter().find(|heard| heard.peer == peer);
        heard
            .and_then(|heard| heard.report.stores.values().next().copied())
            .is_some_and(|store| store.slots_behind > 0)
    };
    cluster.run_for(cluster.lease() / 3);
    assert!(is_behind(&mut cluster));

    cluster.release(resyncs);
    cluster.wait_until(|cluster| cluster.member(sleeper).state == MemberState::Up);
    cluster.run_for(30 * MILLISECOND);
    assert!(!is_behind(&mut cluster));
}

#[test]
fn a_cap_on_recovery_outlasts_a_restart_of_every_node() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    fill_object(&mut cluster, guest, block);
    cluster.command(Command::CapRecovery(Some(1 << 20)));
    cluster.wait_until(|cluster| cluster.state().settings().recovery.cap_bytes_per_second.is_some());
    for node in cluster.nodes() {
        cluster.stop(node, Ending::Goodbye);
    }
    for node in cluster.nodes() {
        cluster.launch(node);
    }
    cluster.settle();

    let moving = begin_move(&mut cluster, block);
    let began = cluster.age();
    cluster.wait_until(|cluster| {
        cluster.counters(moving.incoming_replica).resync_received_bytes.moves >= 3 << 20
    });
    assert!(cluster.age() - began > 2500 * MILLISECOND);
}

#[test]
fn a_node_that_restarts_before_it_is_reported_gone_is_not_told_what_its_catch_up_covers() {
    let (mut cluster, guest, block) = monday(Sim::new());
    let [sleeper, ..] = cluster.replicas(block);
    cluster.stop(sleeper, Ending::Kill);
    cluster.write(guest, block, "tuesday");
    let hints = cluster.intercept(Traffic::Io, &[guest.gateway], &[sleeper]);

    cluster.start(sleeper);
    cluster.wait_until(|cluster| cluster.member(sleeper).state == MemberState::Up);
    let repaired = |cluster: &Cluster| cluster.counters(sleeper).resync_received_bytes.repair;
    let before = repaired(&cluster);
    cluster.release(hints);
    cluster.run_for(cluster.lease() / 2);

    assert_eq!((cluster.copy_on(sleeper, block), repaired(&cluster)), (Some("tuesday"), before));
}

#[test]
fn a_write_that_a_node_refuses_only_after_its_rejoin_leaves_no_hint() {
    let (mut cluster, guest, block) = monday(Sim::new());
    let [sleeper, ..] = cluster.replicas(block);
    cluster.stop(sleeper, Ending::Kill);
    let events = cluster.intercept_all(Traffic::Events);
    cluster.launch(sleeper);
    cluster.run_for(MOMENT);
    let requests = cluster.intercept(Traffic::Io, &[guest.gateway], &[sleeper]);
    cluster.write(guest, block, "tuesday");
    assert!(cluster.has_intercepted(requests));

    cluster.release(events);
    cluster.wait_until(|cluster| cluster.copy_on(sleeper, block) == Some("tuesday"));
    cluster.wait_until(|cluster| cluster.member(sleeper).state == MemberState::Up);
    let repaired = |cluster: &Cluster| cluster.counters(sleeper).resync_received_bytes.repair;
    let before = repaired(&cluster);
    cluster.release(requests);
    cluster.run_for(cluster.lease() * 2);

    assert_eq!(repaired(&cluster), before);
}

#[test]
fn drives_that_were_removed_take_no_share_of_the_cap_on_recovery() {
    let (mut cluster, guest, block) = monday(Sim::new());
    let [node, ..] = cluster.replicas(block);
    for _ in 0..3 {
        cluster.add_drive(node);
    }
    cluster.wait_until(|cluster| cluster.state().drives_of(cluster.id(node)).count() == 4);
    for drive in [2, 3, 4].map(|number| cluster.id(node).drive(number)) {
        cluster.command(Command::RemoveDrive { drive, force: false });
        cluster.wait_until(|cluster| cluster.state().is_given_up(drive));
    }
    cluster.command(Command::CapRecovery(Some(1 << 20)));
    fill_object(&mut cluster, guest, block);

    let began = cluster.age();
    cluster.scrub(node);
    cluster.wait_until(|cluster| cluster.scrub_progress(node).scrubbed_bytes >= 4 << 20);
    assert!((2500 * MILLISECOND..6000 * MILLISECOND).contains(&(cluster.age() - began)));
}
