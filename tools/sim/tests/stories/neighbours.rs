//! A guest that asks six times a second does not wait behind its neighbours' streams, and they still fill the link.

use std::collections::VecDeque;
use std::time::Duration;

use paddock_known_issue::expect_failure;
use paddock_sim::story::{Block, Cluster, Guest, Pending, Sim, Thread};
use paddock_types::{BLOCK_BYTES, OBJECT_BYTES};

const MEGABIT: u64 = 125_000;
/// As QEMU has over NBD, of 1 MiB each.
const DEPTH: usize = 16;
const BLOCKS: u64 = 256;
const STEP: Duration = Duration::from_millis(1);
const LIGHT_GAP: Duration = Duration::from_millis(167);

struct Stream {
    guest: Guest,
    first: Block,
    writes: bool,
    outstanding: VecDeque<Pending>,
    ended: u64,
}

struct Scene {
    cluster: Cluster,
    light: (Guest, Block),
    streams: Vec<Stream>,
}

#[derive(Debug)]
struct Seen {
    median_wait: Duration,
    longest_wait: Duration,
    /// The MiB that each stream has moved.
    moved: Vec<u64>,
}

impl Scene {
    fn new(sim: Sim, streams: usize, writes: bool) -> Self {
        let mut cluster = sim.auditing_one_write_in(1000).start();
        let block = cluster.create_disk("light");
        let light = (cluster.open(cluster.gateway(1), block), block);
        let streams = Vec::from_iter((0..streams).map(|nth| {
            let first = cluster.create_disk_of(&format!("stream-{nth}"), 8 * OBJECT_BYTES);
            if !writes {
                let filler = cluster.open(cluster.gateway(2), first);
                for nth in 0..DEPTH as u64 {
                    let write = cluster.begin_long_write(filler, first.plus(nth * BLOCKS), BLOCKS, "monday");
                    cluster.finish(write).unwrap();
                }
                cluster.close(filler);
            }
            Stream {
                guest: cluster.open(cluster.gateway(1), first),
                first,
                writes,
                outstanding: VecDeque::new(),
                ended: 0,
            }
        }));
        Self { cluster, light, streams }
    }

    fn step(&mut self) {
        for Stream { guest, first, writes, outstanding, ended } in &mut self.streams {
            while let Some(done) = outstanding.pop_front_if(|it| self.cluster.has_ended(*it)) {
                self.cluster.finish(done).unwrap();
                *ended += 1;
            }
            while outstanding.len() < DEPTH {
                let at = first.plus((*ended + outstanding.len() as u64) % DEPTH as u64 * BLOCKS);
                outstanding.push_back(match writes {
                    true => self.cluster.begin_long_write(*guest, at, BLOCKS, "monday"),
                    false => self.cluster.begin_long_read(*guest, at, BLOCKS),
                });
            }
        }
        self.cluster.run_for(STEP);
    }

    /// The light guest writes and reads in turn.
    fn run_for(&mut self, span: Duration) -> Seen {
        let ended = |scene: &Self| Vec::from_iter(scene.streams.iter().map(|it| it.ended));
        let (before, end, mut waits, (guest, block)) =
            (ended(self), self.cluster.age() + span, Vec::new(), self.light);
        let (mut pending, mut asked) = (None, self.cluster.age() - LIGHT_GAP);
        while self.cluster.age() < end {
            if pending.take_if(|it| self.cluster.has_ended(*it)).is_some() {
                waits.push(self.cluster.age() - asked);
            }
            if pending.is_none() && self.cluster.age() >= asked + LIGHT_GAP {
                asked = self.cluster.age();
                pending = Some(match waits.len() % 2 {
                    0 => self.cluster.begin_write(guest, block, "tuesday"),
                    _ => self.cluster.begin_read(guest, block),
                });
            }
            self.step();
        }
        waits.extend(pending.map(|_| self.cluster.age() - asked));
        waits.sort();
        let moved = ended(self).iter().zip(before).map(|(after, before)| after - before).collect();
        Seen { median_wait: waits[waits.len() / 2], longest_wait: waits[waits.len() - 1], moved }
    }
}

/// Lets the streams begin on a link of so many Mbit/s, and then watches them. Also returns the percentage of the link that
/// their data has filled.
fn watch(sim: Sim, megabits: u64, streams: usize, writes: bool) -> (Seen, u64) {
    let mut scene = Scene::new(sim, streams, writes);
    let (rate, copies) = (megabits * MEGABIT, if writes { 3 } else { 1 });
    let time_for = |mib: u64| Duration::from_millis(mib * copies * BLOCKS * BLOCK_BYTES as u64 * 1000 / rate);
    scene.cluster.limit_link_of(scene.cluster.gateway(1), rate);
    scene.run_for(time_for(if writes { 4 } else { 12 }).max(Duration::from_millis(500)));
    let span = time_for(40).max(Duration::from_secs(2));
    let seen = scene.run_for(span);
    let filled = (time_for(seen.moved.iter().sum()).as_millis() * 100 / span.as_millis()).try_into().unwrap();
    println!("{megabits} Mbit/s, {streams} streams, writes: {writes}: {seen:?}, {filled}%");
    (seen, filled)
}

#[test]
fn a_light_guest_waits_briefly_beside_two_streams_which_fill_a_link_of_any_speed() {
    for (megabits, most_millis) in [(1000, 50), (50, 200), (10, 600)] {
        for writes in [true, false] {
            let (seen, filled) = watch(Sim::new(), megabits, 2, writes);
            let most = Duration::from_millis(most_millis);
            assert!(seen.median_wait < most / 2 && seen.longest_wait < most);
            // On a slow link many reads are overdue, and so are asked of a second replica.
            assert!(filled >= if writes || megabits == 1000 { 90 } else { 33 });
        }
    }
}

/// The simulator's clients take a read whole or in pieces by turns, and it checks each block that they get.
#[test]
fn a_read_that_is_cut_to_fit_a_slow_link_has_its_blocks_in_order_whether_it_comes_whole_or_in_pieces() {
    for earlier_reads in 0..2 {
        let mut scene = Scene::new(Sim::new(), 1, false);
        let Scene { cluster, light: (light, block), streams } = &mut scene;
        cluster.close(streams[0].guest);
        for _ in 0..earlier_reads {
            cluster.read(*light, *block);
        }
        streams[0].guest = cluster.open(cluster.gateway(1), streams[0].first);
        cluster.limit_link_of(cluster.gateway(1), 50 * MEGABIT);

        assert!(scene.run_for(Duration::from_secs(5)).moved[0] >= 8);
    }
}

#[test]
fn a_lone_stream_fills_its_link() {
    for megabits in [1000, 50, 10] {
        assert!(watch(Sim::new(), megabits, 1, true).1 >= 90);
    }
}

#[test]
fn streams_of_different_workers_share_a_link_and_a_light_guest_waits_briefly() {
    for (megabits, most_millis) in [(1000, 100), (50, 400)] {
        let (seen, filled) = watch(Sim::new().gateway_workers(4), megabits, 4, true);
        let all: u64 = seen.moved.iter().sum();
        assert!(seen.moved.iter().all(|&it| it >= all / 16) && filled >= 85);
        assert!(seen.longest_wait < Duration::from_millis(most_millis));
    }
}

/// The longest wait depends on the very millisecond in which the streams begin.
#[test]
fn a_light_guest_waits_as_briefly_on_a_slow_link_whenever_the_streams_of_different_workers_begin() {
    expect_failure("it waited", || {
        for delay in 0..16 {
            let mut scene = Scene::new(Sim::new().gateway_workers(4), 4, true);
            scene.cluster.run_for(7 * delay * STEP);
            scene.cluster.limit_link_of(scene.cluster.gateway(1), 50 * MEGABIT);
            scene.run_for(Duration::from_secs(2));
            let longest = scene.run_for(Duration::from_secs(20)).longest_wait;
            assert!(longest < Duration::from_millis(400), "it waited {longest:?}");
        }
    });
}

#[test]
fn a_light_guest_waits_briefly_again_soon_after_a_fast_link_has_become_slow() {
    for writes in [true, false] {
        let mut scene = Scene::new(Sim::new(), 2, writes);
        scene.run_for(Duration::from_millis(50));
        scene.cluster.limit_link_of(scene.cluster.gateway(1), 50 * MEGABIT);
        scene.run_for(Duration::from_secs(9));

        assert!(scene.run_for(Duration::from_secs(3)).longest_wait < Duration::from_millis(200));
    }
}

#[test]
fn a_stream_is_not_slowed_by_a_delay_that_is_not_of_its_making() {
    let moved_with = |sim: Sim| {
        let mut scene = Scene::new(sim, 1, true);
        scene.cluster.delay_requests(scene.cluster.gateway(1), Duration::from_millis(150));
        let moved = Vec::from_iter((0..8).map(|_| scene.run_for(Duration::from_secs(1)).moved[0]));
        println!("{moved:?}");
        moved[4..].iter().sum::<u64>()
    };

    let unbounded =
        moved_with(Sim::new().tune(|it| it.gateway.fairness.link_slack = Duration::from_secs(100)));

    assert!(moved_with(Sim::new()) >= unbounded * 8 / 10);
}

#[test]
fn a_stream_is_not_slowed_by_one_replica_that_limps() {
    let mut scene = Scene::new(Sim::new(), 1, true);
    scene.cluster.limit_link_of(scene.cluster.gateway(1), 200 * MEGABIT);
    scene.cluster.limit_speed_of(scene.cluster.nodes()[0], 10 * MEGABIT);
    scene.run_for(Duration::from_secs(4));

    // The link carries three copies of 8 MiB in a second.
    assert!(scene.run_for(Duration::from_secs(8)).moved[0] >= 8 * 7);
}

#[test]
fn a_stream_is_not_slowed_by_a_far_zone_that_it_needs_while_a_near_one_hangs() {
    let mut scene = Scene::new(Sim::new().nodes(3), 1, true);
    let nodes = scene.cluster.nodes();
    for (&node, millis) in nodes.iter().zip([8, 8, 30]) {
        scene.cluster.move_away(node, Duration::from_millis(millis));
    }
    scene.run_for(Duration::from_millis(100));

    scene.cluster.pause(nodes[0], &[Thread::Data]);
    scene.run_for(Duration::from_millis(600));

    // The shared window carries 6 MiB in each 30 ms.
    assert!(scene.run_for(Duration::from_millis(300)).moved[0] >= 50);
}

/// A disk at a gateway whose window has just been narrowed as far as it goes, by one late answer.
fn after_a_hiccup(sim: Sim) -> (Cluster, Guest, Block) {
    let mut cluster = sim.auditing_one_write_in(1000).start();
    let first = cluster.create_disk_of("web-1", 64 * OBJECT_BYTES);
    let guest = cluster.open(cluster.gateway(1), first);
    let move_all = |cluster: &mut Cluster, millis| {
        cluster.nodes().into_iter().for_each(|node| cluster.move_away(node, Duration::from_millis(millis)));
    };
    cluster.write(guest, first, "monday");
    move_all(&mut cluster, 200);
    let write = cluster.begin_long_write(guest, first, BLOCKS, "monday");
    cluster.finish(write).unwrap();
    move_all(&mut cluster, 1);
    cluster.run_for(Duration::from_secs(1));
    (cluster, guest, first)
}

#[test]
fn a_hiccup_does_not_slow_later_reads_of_holes() {
    let (mut cluster, guest, first) = after_a_hiccup(Sim::new());

    let reads =
        Vec::from_iter((1..=32).map(|nth| cluster.begin_long_read(guest, first.plus(nth * BLOCKS), BLOCKS)));

    assert!(cluster.comes_within(STEP * 100, |cluster| reads.iter().all(|&it| cluster.has_ended(it))));
}

#[test]
fn a_window_full_of_pieces_for_three_hung_replicas_holds_up_no_other_slot() {
    for writes in [true, false] {
        let (mut cluster, guest, first) = after_a_hiccup(Sim::new().nodes(12));
        let hung = cluster.replicas(first);
        let mut objects = (0..64).map(|nth| first.plus(nth * OBJECT_BYTES / BLOCK_BYTES as u64));
        let sound = objects
            .find(|&block| cluster.replicas(block).iter().filter(|it| hung.contains(it)).count() < 2)
            .unwrap();
        for node in hung {
            cluster.pause(node, &[Thread::Data]);
        }
        for at in (0..4).map(|nth| first.plus(nth * BLOCKS)) {
            match writes {
                true => cluster.begin_long_write(guest, at, BLOCKS, "tuesday"),
                false => cluster.begin_long_read(guest, at, BLOCKS),
            };
        }

        let read = cluster.begin_read(guest, sound);

        assert!(!cluster.stalls(read), "writes: {writes}");
    }
}
