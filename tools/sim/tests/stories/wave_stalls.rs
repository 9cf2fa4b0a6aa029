//! What a planned wave costs the guests. Processors cost nothing here, so any wait is the protocol's.

use std::time::Duration;

use paddock_membership::{Command, MemberState, Standing};
use paddock_sim::story::{Block, Cluster, Ending, Guest, HostId, Sim, Thread, Traffic};
use paddock_types::{BLOCK_BYTES, OBJECT_BLOCKS};
use paddock_wire::RequestBody;

use crate::{MOMENT, minutes, monday};

const MILLISECOND: Duration = Duration::from_millis(1);

fn reserve(cluster: &mut Cluster, wave: &[HostId]) {
    let nodes = wave.iter().map(|&node| cluster.id(node)).collect();
    cluster.command(Command::BeginMaintenance { nodes, lasts: minutes(60), grace: None, renews: false });
}

/// Reads and writes each millisecond, and returns the longest wait.
fn longest_wait(cluster: &mut Cluster, guests: &[(Guest, Block)], milliseconds: u64) -> Duration {
    let mut longest = Duration::ZERO;
    for (nth, &(guest, first)) in (0..milliseconds).zip(guests.iter().cycle()) {
        let block = first.plus(nth / guests.len() as u64 % 16 * u64::from(OBJECT_BLOCKS));
        let began = cluster.age();
        for request in
            [cluster.begin_read(guest, block), cluster.begin_write(guest, block.plus(1), "tuesday")]
        {
            cluster.finish(request).unwrap();
        }
        let took = cluster.age() - began;
        longest = longest.max(took);
        cluster.run_for(MILLISECOND.saturating_sub(took));
    }
    longest
}

#[test]
fn no_request_waits_ten_milliseconds_in_a_wave_among_thirty_nodes() {
    let mut cluster =
        Sim::new().nodes(30).zones(5).gateways(4).gateway_workers(8).auditing_one_write_in(1000).start();
    let guests = Vec::from_iter((0..64).map(|nth| {
        let block = cluster.create_disk_of(&format!("vm-{nth}"), 64 << 20);
        (cluster.open(cluster.gateway(1 + nth / 16), block), block)
    }));
    // The workers make their links.
    longest_wait(&mut cluster, &guests, 1024);
    cluster.run_for(cluster.lease());
    let zone = cluster.member(cluster.nodes()[0]).zone.clone();
    let wave = Vec::from_iter(cluster.nodes().into_iter().filter(|&it| cluster.member(it).zone == zone));

    reserve(&mut cluster, &wave);
    let reserved = longest_wait(&mut cluster, &guests, 1000);
    assert!(cluster.state().stand_in_count() > 0);
    for &node in &wave {
        cluster.begin_goodbye(node);
    }
    let down = longest_wait(&mut cluster, &guests, 1000);
    cluster.run_for(cluster.lease());
    for &node in &wave {
        cluster.launch(node);
    }
    let returning = longest_wait(&mut cluster, &guests, 1500);

    assert_eq!(cluster.state().stand_in_count(), 0);
    assert!(reserved.max(down).max(returning) < 10 * MILLISECOND, "{reserved:?}, {down:?}, {returning:?}");
}

#[test]
fn a_write_does_not_make_a_returning_drive_break_its_pace() {
    // With three nodes there is no stand-in.
    for nodes in [5, 3] {
        write_during_a_paced_return(nodes);
    }
}

fn write_during_a_paced_return(nodes: usize) {
    let sim = Sim::new().nodes(nodes).tune(|tuning| tuning.replica.min_bytes_per_second = 1 << 20);
    let (mut cluster, guest, block) = monday(sim);
    // A held request waits only for the blocks that the old copy has.
    let earlier = cluster.begin_long_write(guest, block, OBJECT_BLOCKS.into(), "monday");
    cluster.finish(earlier).unwrap();
    cluster.settle();
    let [home, ..] = cluster.replicas(block);
    reserve(&mut cluster, &[home]);
    cluster.wait_until(|cluster| nodes == 3 || cluster.slot(block).stand_in().is_some());
    cluster.run_for(MOMENT);
    cluster.stop(home, Ending::Goodbye);
    cluster.wait_until(|cluster| cluster.standing(home, block) == Some(Standing::Vacant));
    let missed = cluster.begin_long_write(guest, block, OBJECT_BLOCKS.into(), "tuesday");
    cluster.finish(missed).unwrap();

    cluster.start(home);
    for _ in 0..10 {
        cluster.write(guest, block, "wednesday");
        cluster.run_for(20 * MILLISECOND);
    }
    let blocks = cluster.counters(home).resync_received_bytes.catch_up / BLOCK_BYTES as u64;
    assert!(blocks < 200, "it copied {blocks} blocks");

    cluster.write(guest, block, "thursday");
    cluster.wait_until(|cluster| cluster.standing(home, block) == Some(Standing::Verified));
    if nodes == 3 {
        // Both other seats have the write, and a hint brings it.
        cluster.run_for(cluster.lease() / 2);
    }
    assert_eq!(cluster.copy_on(home, block), Some("thursday"));
    cluster.wait_until(|cluster| cluster.member(home).state == MemberState::Up);
    cluster.settle();
}

#[test]
fn new_links_to_many_drives_do_not_use_up_their_node_s_heartbeats() {
    let sim = Sim::new().nodes(3).drives(&[8, 8, 8]).gateway_workers(8);
    let mut cluster = sim.auditing_one_write_in(1000).start();
    let guests = Vec::from_iter((0..16).map(|nth| {
        let block = cluster.create_disk_of(&format!("vm-{nth}"), 64 << 20);
        (cluster.open(cluster.gateway(1), block), block)
    }));
    cluster.run_for(cluster.lease());

    let longest = longest_wait(&mut cluster, &guests, 128);
    assert!(longest < 10 * MILLISECOND, "{longest:?}");
}

#[test]
fn no_request_waits_ten_milliseconds_in_a_wave_at_the_pace_of_a_thousand_nodes() {
    let sim = Sim::new().nodes(10).zones(5).drives(&[4; 10]).gateways(4).paced_as(1000);
    let mut cluster = sim.auditing_one_write_in(1000).start();
    let guests = Vec::from_iter((0..16).map(|nth| {
        let block = cluster.create_disk_of(&format!("vm-{nth}"), 64 << 20);
        (cluster.open(cluster.gateway(1 + nth / 4), block), block)
    }));
    cluster.run_for(cluster.lease());
    let calm = longest_wait(&mut cluster, &guests, 256);
    let zone = cluster.member(cluster.nodes()[0]).zone.clone();
    let wave = Vec::from_iter(cluster.nodes().into_iter().filter(|&it| cluster.member(it).zone == zone));

    reserve(&mut cluster, &wave);
    let reserved = longest_wait(&mut cluster, &guests, 3000);
    assert!(cluster.state().stand_in_count() > 0);
    assert!(calm.max(reserved) < 10 * MILLISECOND, "{calm:?}, {reserved:?}");
}

#[test]
fn the_first_reads_of_many_gateways_wait_for_no_allowance_of_heartbeats() {
    let mut cluster = Sim::new().nodes(3).gateways(40).start();
    let guests = Vec::from_iter((1..=40).map(|nth| {
        let block = cluster.create_disk(&format!("vm-{nth}"));
        (cluster.open(cluster.gateway(nth), block), block)
    }));
    cluster.run_for(cluster.lease());

    let longest = longest_wait_for_reads(&mut cluster, &guests);
    assert!(longest < 10 * MILLISECOND, "{longest:?}");
}

#[test]
fn a_gateway_that_asks_for_heartbeats_without_end_delays_no_other_gateway_s_guest() {
    let mut cluster = Sim::new().nodes(3).start();
    let block = cluster.create_disk("vm");
    let guest = cluster.open(cluster.gateway(1), block);
    cluster.run_for(cluster.lease());
    for round in 0..40 {
        for node in cluster.nodes() {
            let epoch = cluster.state().epoch();
            cluster.begin_ask(cluster.gateway(2), node, epoch, RequestBody::AwaitHeartbeat { round });
        }
        cluster.run_for(5 * MILLISECOND);
    }

    let longest = longest_wait_for_reads(&mut cluster, &[(guest, block)]);
    assert!(longest < 10 * MILLISECOND, "{longest:?}");
}

/// Each guest reads once, after the one before it.
fn longest_wait_for_reads(cluster: &mut Cluster, guests: &[(Guest, Block)]) -> Duration {
    let mut longest = Duration::ZERO;
    for &(guest, block) in guests {
        let (began, read) = (cluster.age(), cluster.begin_read(guest, block));
        cluster.finish(read).unwrap();
        longest = longest.max(cluster.age() - began);
    }
    longest
}

#[test]
fn without_a_spare_zone_a_host_that_hangs_during_a_catch_up_stalls_a_slot_only_until_its_own_fill_ends() {
    let mut cluster =
        Sim::new().nodes(3).tune(|it| it.replica.max_tasks = 1).auditing_one_write_in(1000).start();
    let first = cluster.create_disk_of("vm", 64 << 20);
    let guest = cluster.open(cluster.gateway(1), first);
    let mut blocks = Vec::from_iter((0..8).map(|nth| first.plus(nth * u64::from(OBJECT_BLOCKS))));
    blocks.sort_by_key(|&block| cluster.slot_id(block));
    let [home, hung, _] = cluster.replicas(first);
    cluster.stop(home, Ending::Goodbye);
    cluster
        .wait_until(|cluster| blocks.iter().all(|&it| cluster.standing(home, it) == Some(Standing::Vacant)));
    for &block in &blocks {
        let missed = cluster.begin_long_write(guest, block, OBJECT_BLOCKS.into(), "monday");
        cluster.finish(missed).unwrap();
    }
    // Each slot's fill takes a quarter of a second.
    cluster.limit_resyncs_to(home, 16 << 20);
    cluster.start(home);
    cluster.wait_until(|cluster| cluster.counters(home).resync_received_bytes.catch_up > 1 << 20);

    for traffic in [Traffic::Io, Traffic::Resyncs] {
        cluster.intercept(traffic, &cluster.everyone(), &[hung]);
    }
    let (began, write) = (cluster.age(), cluster.begin_write(guest, blocks[0], "tuesday"));
    cluster.finish(write).unwrap();
    assert!(cluster.age() - began < 800 * MILLISECOND, "{:?}", cluster.age() - began);
}

#[test]
fn without_a_spare_zone_a_fill_drops_its_pace_once_a_holder_dies_or_hangs() {
    for hangs in [false, true] {
        // At its pace, the fill would take five seconds.
        let sim = Sim::new()
            .nodes(6)
            .without_spares()
            .zones(3)
            .tune(|it| it.replica.min_bytes_per_second = 256 << 10);
        let (mut cluster, guest, block) = monday(sim);
        let [home, first, second] = cluster.replicas(block);
        cluster.stop(home, Ending::Goodbye);
        cluster.wait_until(|cluster| cluster.standing(home, block) == Some(Standing::Vacant));
        let missed = cluster.begin_long_write(guest, block, OBJECT_BLOCKS.into(), "tuesday");
        cluster.finish(missed).unwrap();
        cluster.start(home);
        cluster.wait_until(|cluster| cluster.counters(home).resync_received_bytes.catch_up > 256 << 10);

        let failing = if cluster.leader() == Some(first) { second } else { first };
        if hangs {
            for traffic in [Traffic::Io, Traffic::Resyncs] {
                cluster.intercept(traffic, &cluster.everyone(), &[failing]);
            }
        } else {
            cluster.intercept(Traffic::Heartbeats, &cluster.everyone(), &[failing]);
            cluster.stop(failing, Ending::Kill);
        }
        let (began, write) = (cluster.age(), cluster.begin_write(guest, block, "wednesday"));
        cluster.finish(write).unwrap();
        assert!(cluster.age() - began < 800 * MILLISECOND, "{:?}, hangs: {hangs}", cluster.age() - began);
        assert_eq!(cluster.member(failing).state, MemberState::Up);
    }
}

#[test]
fn a_limping_replica_that_no_request_waits_for_lengthens_no_gap_between_epochs() {
    for nth in 0..3 {
        let (mut cluster, guest, block) = monday(Sim::new());
        let late = cluster.intercept(Traffic::Io, &cluster.everyone(), &[cluster.replicas(block)[nth]]);
        let read = cluster.begin_read(guest, block);
        cluster.finish(read).unwrap();
        cluster.ask_for_epoch();
        cluster.run_for(900 * MILLISECOND);
        cluster.release(late);
        cluster.run_for(1500 * MILLISECOND);

        let reports = cluster.reports(cluster.nodes()[0]);
        assert!(reports.values().all(|it| it.report.gateway.overtaken_round_trip.is_zero()));
    }
}

/// Begins a read and a write each millisecond, whatever has become of the earlier ones, and returns the longest wait. The
/// host is paused for nine tenths of each second.
fn longest_wait_beside_a_limp(
    cluster: &mut Cluster,
    guests: &[(Guest, Block)],
    (limping, from): (HostId, u64),
    milliseconds: u64,
) -> Duration {
    let (mut longest, mut pending) = (Duration::ZERO, Vec::new());
    for (nth, &(guest, first)) in (0..milliseconds).zip(guests.iter().cycle()) {
        match nth.checked_sub(from).map(|it| it % 1000) {
            Some(0) => cluster.pause(limping, Thread::ALL),
            Some(900) => cluster.resume(limping),
            _ => {}
        }
        let turn = nth / guests.len() as u64;
        let block = first.plus(turn % 8 * u64::from(OBJECT_BLOCKS) + turn / 8 % 400 * 2);
        pending.push((cluster.age(), cluster.begin_read(guest, block)));
        pending.push((cluster.age(), cluster.begin_write(guest, block.plus(1), "wednesday")));
        cluster.run_for(MILLISECOND);
        pending.retain(|&(_, request)| !cluster.has_ended(request));
        if let Some(&(began, _)) = pending.first() {
            longest = longest.max(cluster.age() - began);
        }
    }
    longest
}

fn write_everything(cluster: &mut Cluster, guests: &[(Guest, Block)], word: &'static str) {
    for &(guest, first) in guests {
        for object in 0..8 {
            let write =
                cluster.begin_long_write(guest, first.plus(object * u64::from(OBJECT_BLOCKS)), 128, word);
            cluster.finish(write).unwrap();
        }
    }
}

fn a_wave_that_returns() -> (Cluster, Vec<(Guest, Block)>) {
    let mut cluster = Sim::new().nodes(5).gateways(2).auditing_one_write_in(1000).start();
    let guests = Vec::from_iter((0..4).map(|nth| {
        let block = cluster.create_disk_of(&format!("vm-{nth}"), 32 << 20);
        (cluster.open(cluster.gateway(1 + nth % 2), block), block)
    }));
    write_everything(&mut cluster, &guests, "monday");
    cluster.settle();
    let home = cluster.nodes()[0];
    reserve(&mut cluster, &[home]);
    cluster.run_for(cluster.lease());
    cluster.stop(home, Ending::Goodbye);
    write_everything(&mut cluster, &guests[..3], "tuesday");
    cluster.launch(home);
    (cluster, guests)
}

#[test]
fn no_request_waits_for_a_host_that_limps_during_a_wave_s_catch_up() {
    for (leads, from) in [(false, 0), (false, 150), (true, 40)] {
        let (mut cluster, guests) = a_wave_that_returns();
        let leader = cluster.leader().unwrap();
        let limping = if leads { leader } else { cluster.nodes_but(&[leader])[1] };

        let longest = longest_wait_beside_a_limp(&mut cluster, &guests, (limping, from), 4000);

        assert_eq!(cluster.state().stand_in_count(), 0);
        assert!(longest < 10 * MILLISECOND, "{longest:?}, from {from} ms on");
    }
}

#[test]
fn two_drives_that_die_in_turn_stall_only_their_common_slots_and_only_until_one_is_filled() {
    // At their pace, the fills would take two seconds for each slot.
    let sim = Sim::new().nodes(5).without_spares().tune(|it| it.replica.min_bytes_per_second = 128 << 10);
    let mut cluster = sim.auditing_one_write_in(1000).start();
    let first = cluster.create_disk_of("vm", 32 << 20);
    let guest = cluster.open(cluster.gateway(1), first);
    write_everything(&mut cluster, &[(guest, first)], "monday");
    cluster.settle();
    let leader = cluster.leader();
    let dead = Vec::from_iter(cluster.replicas(first).into_iter().filter(|&it| Some(it) != leader).take(2));

    cluster.wipe(dead[0]);
    cluster.run_for(3 * cluster.lease());
    cluster.wipe(dead[1]);
    let blocks = (0..8).map(|nth| first.plus(nth * u64::from(OBJECT_BLOCKS)));
    let reads = Vec::from_iter(blocks.map(|block| (block, cluster.begin_read(guest, block))));
    cluster.run_for(50 * MILLISECOND);
    for &(block, read) in &reads {
        let has_one_copy = dead.iter().all(|it| cluster.replicas(block).contains(it));
        assert_eq!(cluster.has_ended(read), !has_one_copy);
    }

    let began = cluster.age();
    for node in dead {
        cluster.launch(node);
    }
    for (_, read) in reads {
        assert_eq!(cluster.finish(read), Ok("monday"));
    }
    assert!(cluster.age() - began < 800 * MILLISECOND, "{:?}", cluster.age() - began);
}
