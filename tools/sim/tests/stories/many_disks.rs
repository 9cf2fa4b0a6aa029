//! A guest waits no longer, and a drive does no more for each request, when ten times as many disks are open.

use std::time::Duration;

use paddock_sim::story::{Block, Cluster, Ending, Guest, HostId, Sim, Thread, Traffic};
use paddock_types::{OBJECT_BLOCKS, OBJECT_BYTES};

use crate::{MOMENT, seven_nodes};

const OBJECTS: u64 = 64;
const SLICE: usize = 16;

/// Disks with writes to all their objects that `pair` holds, each with its guest and those objects' first blocks.
struct Fleet {
    cluster: Cluster,
    pair: [HostId; 2],
    disks: Vec<(Guest, Vec<Block>)>,
}

fn fleet(disks: usize) -> Fleet {
    let sim = seven_nodes().without_spares().drive_delay(Duration::from_millis(2));
    let sim = sim.tune(|it| (it.replica.slots_per_slice, it.gateway.disks_per_slice) = (SLICE, 2));
    let mut cluster = sim.auditing_one_write_in(1000).start();
    let others = cluster.nodes_but(&[cluster.leader().expect("the cluster has started")]);
    let pair = [others[0], others[1]];
    let mut written = Vec::new();
    while written.len() < disks {
        let first =
            cluster.create_disk_of(&format!("vm-{}", cluster.age().as_micros()), OBJECTS * OBJECT_BYTES);
        let blocks = (0..OBJECTS).map(|object| first.plus(object * u64::from(OBJECT_BLOCKS)));
        let blocks =
            Vec::from_iter(blocks.filter(|&it| pair.iter().all(|node| cluster.replicas(it).contains(node))));
        if !blocks.is_empty() {
            written.push((cluster.open(cluster.gateway(1), first), blocks));
        }
    }
    let all = written.iter().flat_map(|(guest, blocks)| blocks.iter().map(move |&block| (*guest, block)));
    for write in Vec::from_iter(all.map(|(guest, block)| cluster.begin_write(guest, block, "monday"))) {
        assert!(cluster.finish(write).is_ok());
    }
    Fleet { cluster, pair, disks: written }
}

impl Fleet {
    /// Both nodes freeze until they are reported gone. They are then about to rejoin.
    fn raise_false_alarm(&mut self) {
        let Self { cluster, pair, .. } = self;
        pair.iter().for_each(|&node| cluster.pause(node, Thread::ALL));
        cluster.wait_until(|cluster| pair.iter().all(|&node| !cluster.member(node).state.is_present()));
        cluster.run_for(MOMENT);
        pair.iter().for_each(|&node| cluster.resume(node));
    }

    fn await_rejoins(&mut self) {
        let is_back =
            |cluster: &Cluster, node| cluster.member(node).state.is_present() && cluster.takes_requests(node);
        self.cluster.wait_until(|cluster| self.pair.iter().all(|&node| is_back(cluster, node)));
    }
}

/// How often the rejoined drives try each held read, when every guest reads all its objects.
fn tries_of_each_held_read(disks: usize) -> u64 {
    let mut fleet = fleet(disks);
    let resyncs = fleet.cluster.intercept_all(Traffic::Resyncs);
    fleet.raise_false_alarm();
    fleet.await_rejoins();
    let Fleet { mut cluster, pair, disks } = fleet;
    let all = disks.iter().flat_map(|(guest, blocks)| blocks.iter().map(move |&block| (*guest, block)));
    let reads = Vec::from_iter(all.map(|(guest, block)| cluster.begin_read(guest, block)));
    cluster.run_for(MOMENT / 10);
    let tries =
        |cluster: &Cluster| pair.iter().map(|&it| cluster.counters(it).held_request_tries).sum::<u64>();
    let before = tries(&cluster);

    cluster.release_in_order(resyncs);
    for &read in &reads {
        assert_eq!(cluster.finish(read), Ok("monday"));
    }
    assert!(tries(&cluster) > before, "no read was held");
    (tries(&cluster) - before).div_ceil(reads.len() as u64)
}

#[test]
fn the_end_of_a_resync_has_only_the_requests_for_its_own_objects_tried_again() {
    let tries = [5, 50].map(tries_of_each_held_read);
    assert!(tries.iter().all(|&it| it <= 4), "{tries:?}");
}

/// How long a guest waits once the rejoined drives can resync, if its slot has the highest number.
fn wait_beside_floor_checks(disks: usize) -> Duration {
    let mut fleet = fleet(disks);
    let all = fleet.disks.iter().map(|(guest, blocks)| (*guest, blocks[0]));
    let (guest, block) = all.max_by_key(|&(_, it)| fleet.cluster.slot_id(it)).expect("there are disks");
    let resyncs = fleet.cluster.intercept_all(Traffic::Resyncs);
    fleet.raise_false_alarm();
    fleet.await_rejoins();
    let Fleet { mut cluster, pair, .. } = fleet;
    pair.iter().for_each(|&node| cluster.move_away(node, Duration::from_millis(2)));
    let read = cluster.begin_read(guest, block);
    cluster.run_for(MOMENT / 15);

    cluster.release(resyncs);
    let began = cluster.age();
    assert_eq!(cluster.finish(read), Ok("monday"));
    let waited = cluster.age() - began;
    assert!(!cluster.state().deposits.is_empty(), "no check was under way");
    cluster.wait_until(|cluster| cluster.state().deposits.is_empty());
    waited
}

#[test]
fn a_guest_does_not_wait_for_the_floor_checks_of_other_disks_after_a_rejoin() {
    let [few, many] = [5, 50].map(wait_beside_floor_checks);
    assert!(many < few * 2 && many < MOMENT / 10, "{few:?} beside few disks, and {many:?} beside many");
}

/// Runs for a few leases. Returns how many slots the node has looked at, in all and at most in one turn.
fn reviewed_slots(cluster: &mut Cluster, node: HostId) -> (u64, u64) {
    work(cluster, |cluster| cluster.counters(node).reviewed_slots)
}

/// The same for any counter.
fn work(cluster: &mut Cluster, counter: impl Fn(&Cluster) -> u64) -> (u64, u64) {
    let first = counter(cluster);
    let (mut last, mut most) = (first, 0);
    cluster.comes_within(cluster.lease() * 3, |cluster| {
        let count = counter(cluster);
        (most, last) = (most.max(count - last), count);
        false
    });
    (last - first, most)
}

#[test]
fn a_drive_serves_requests_while_it_goes_through_the_disks_of_a_gateway_that_has_ended() {
    for disks in [5, 50] {
        let Fleet { mut cluster, pair: [node, _], .. } = fleet(disks);
        cluster.stop(cluster.gateway(1), Ending::Kill);

        let (all, most) = reviewed_slots(&mut cluster, node);
        assert!(all >= 8 * disks as u64 && most <= SLICE as u64, "{most} of {all} slots in one turn");
    }
}

#[test]
fn a_drive_that_has_rejoined_serves_requests_while_it_goes_through_its_slots() {
    for disks in [5, 50] {
        let mut fleet = fleet(disks);
        fleet.raise_false_alarm();
        let Fleet { mut cluster, pair: [node, _], .. } = fleet;

        let (all, most) = reviewed_slots(&mut cluster, node);
        let own = u64::from(cluster.state().slot_count(cluster.drive(node)));
        assert!(all >= own && most <= SLICE as u64, "{most} of {all} slots in one turn");
        cluster.settle();
    }
}

/// Three nodes with idle disks, of which the second has just stopped. Returns the first two.
fn after_a_stop(disks: usize) -> (Cluster, [HostId; 2]) {
    let mut cluster = Sim::new().nodes(3).tune(|it| it.replica.slots_per_slice = SLICE).start();
    for disk in 0..disks {
        cluster.create_disk_of(&format!("vm-{disk}"), OBJECTS * OBJECT_BYTES);
    }
    let [node, stopped, _] = cluster.nodes()[..] else { unreachable!() };
    cluster.stop(stopped, Ending::Goodbye);
    (cluster, [node, stopped])
}

#[test]
fn a_drive_serves_requests_while_it_takes_up_the_levellings_of_a_departure() {
    for disks in [10, 100] {
        let (mut cluster, [node, _]) = after_a_stop(disks);

        let (all, most) = work(&mut cluster, |cluster| cluster.counters(node).reviewed_levellings);
        let own = u64::from(cluster.state().slot_count(cluster.drive(node)));
        assert!(all >= own && most <= SLICE as u64, "{most} of {all} slots in one turn");
        cluster.wait_until(|cluster| cluster.state().moves().next().is_none());
    }
}

#[test]
fn a_drive_serves_requests_while_it_drops_the_levellings_that_a_rejoin_has_called_off() {
    for disks in [10, 100] {
        let (mut cluster, [node, stopped]) = after_a_stop(disks);
        let resyncs = cluster.intercept_all(Traffic::Resyncs);
        let own = u64::from(cluster.state().slot_count(cluster.drive(node)));
        cluster.wait_until(|cluster| cluster.counters(node).reviewed_levellings >= own);
        cluster.start(stopped);

        let (all, most) = work(&mut cluster, |cluster| cluster.counters(node).fruitless_turns);
        // The tasks that were running end at once too.
        assert!(all >= own / 2 && most <= 100, "{most} of {all} tasks in one turn");
        cluster.lose(resyncs);
        cluster.settle();
    }
}

#[test]
fn disks_that_close_at_once_are_all_detached_although_the_gateway_takes_them_in_slices() {
    let Fleet { mut cluster, disks, .. } = fleet(50);
    let (guest, blocks) = &disks[0];
    let events = cluster.intercept(Traffic::Events, &[guest.gateway], &cluster.nodes());
    disks[1..].iter().for_each(|(guest, _)| cluster.close(*guest));
    assert_eq!(cluster.read(*guest, blocks[0]), "monday");

    cluster.lose(events);
    let is_detached = |cluster: &Cluster, blocks: &[Block]| cluster.disk(blocks[0]).attachment.is_none();
    assert!(
        cluster
            .comes_within(cluster.lease(), |cluster| disks[1..].iter().all(|it| is_detached(cluster, &it.1)))
    );
}
