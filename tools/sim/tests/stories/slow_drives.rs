//! A resync takes what slow drives have to spare, however scattered the blocks are, and no more than that.

use std::time::Duration;

use paddock_sim::story::{Block, Cluster, Ending, Guest, Sim};
use paddock_types::{BLOCK_BYTES, OBJECT_BLOCKS};

const MIB: u64 = 1 << 20;
/// The stride at which each block is in an object of its own.
const THIN: u64 = OBJECT_BLOCKS as u64;

#[derive(Clone, Copy, Debug)]
struct Drives {
    /// An operation takes between nothing and twice this.
    latency: Duration,
    operations_per_second: u32,
}

#[derive(Debug)]
struct Seen {
    /// Of the second half of the blocks, by when the windows have widened.
    blocks_per_second: u64,
    longest_stall: Duration,
}

/// A guest that reads and writes one block in turn, at a steady rate.
struct Load {
    guest: Guest,
    block: Block,
    requests: u64,
    longest_stall: Duration,
}

impl Load {
    fn request(&mut self, cluster: &mut Cluster) {
        let (began, block) = (cluster.age(), self.block.plus(self.requests / 2 % 64));
        if self.requests.is_multiple_of(2) {
            cluster.write(self.guest, block, "friday");
        } else {
            assert_eq!(cluster.read(self.guest, block), "friday");
        }
        self.requests += 1;
        self.longest_stall = self.longest_stall.max(cluster.age() - began);
    }
}

/// A node misses so many blocks, which are `stride` apart, and returns while a guest keeps all drives in use.
fn catch_up(drives: Drives, blocks: u64, stride: u64) -> Seen {
    let mut cluster = Sim::new().unhurried_leaves().auditing_one_write_in(0).start();
    let first = cluster.create_disk_of("web-1", (blocks * stride * BLOCK_BYTES as u64).next_multiple_of(MIB));
    let (guest, block) = (cluster.open(cluster.gateway(1), first), cluster.create_disk("web-2"));
    let mut load = Load {
        guest: cluster.open(cluster.gateway(2), block),
        block,
        requests: 0,
        longest_stall: Duration::ZERO,
    };
    let returning = cluster.nodes()[2];
    cluster.stop(returning, Ending::Goodbye);
    let missed = Vec::from_iter((0..blocks).map(|nth| first.plus(nth * stride)));
    for batch in missed.chunks(32) {
        for write in Vec::from_iter(batch.iter().map(|&it| cluster.begin_write(guest, it, "tuesday"))) {
            cluster.finish(write).unwrap();
        }
    }

    cluster.launch(returning);
    cluster.wait_until(|cluster| cluster.takes_requests(returning));
    for node in cluster.nodes() {
        cluster.slow_down(cluster.drive(node), 2 * drives.latency, drives.operations_per_second);
    }
    let mut fetch_until = |cluster: &mut Cluster, blocks: u64| {
        let deadline = cluster.age() + crate::minutes(1);
        while cluster.counters(returning).resync_received_bytes.total() < blocks * BLOCK_BYTES as u64 {
            assert!(cluster.age() < deadline, "the node does not catch up");
            load.request(cluster);
        }
        cluster.age()
    };
    let [halfway, end] = [blocks / 2, blocks].map(|blocks| fetch_until(&mut cluster, blocks));

    cluster.settle();
    assert!(missed.iter().step_by(499).all(|&it| cluster.copy_on(returning, it) == Some("tuesday")));
    let blocks_per_second = blocks / 2 * 1_000_000 / u64::try_from((end - halfway).as_micros()).unwrap();
    Seen { blocks_per_second, longest_stall: load.longest_stall }
}

fn drives(latency_micros: u64, operations_per_second: u32) -> Drives {
    Drives { latency: Duration::from_micros(latency_micros), operations_per_second }
}

fn catches_up_at_the_promised_rate(stride: u64) {
    for drives in [drives(100, 100_000), drives(2000, 20_000)] {
        let seen = catch_up(drives, 3000, stride);
        assert!(seen.blocks_per_second * BLOCK_BYTES as u64 > 24 * MIB, "{drives:?}: {seen:?}");
        assert!(seen.longest_stall < 10 * drives.latency + Duration::from_millis(10), "{drives:?}: {seen:?}");
    }
}

#[test]
fn a_node_catches_up_on_scattered_blocks_at_the_promised_rate_while_guests_use_slow_drives() {
    catches_up_at_the_promised_rate(3);
}

#[test]
fn a_node_catches_up_at_the_promised_rate_although_each_block_is_in_an_object_of_its_own() {
    catches_up_at_the_promised_rate(THIN);
}

/// The two sources can each read one block in an operation.
#[test]
fn a_catch_up_takes_half_of_what_drives_with_few_operations_can_do_and_stalls_no_guest() {
    for drives in [drives(10_000, 1000), drives(2000, 200)] {
        let seen = catch_up(drives, 2000, 3);
        assert!(seen.blocks_per_second > drives.operations_per_second.into(), "{drives:?}: {seen:?}");
        assert!(seen.longest_stall < Duration::from_millis(100), "{drives:?}: {seen:?}");
    }
}

/// A slot's task waits for five turns of the drives or more, so eight at a time would fetch under 800 blocks a second.
#[test]
fn a_node_that_has_missed_a_block_or_two_in_each_of_many_slots_does_not_take_them_a_few_at_a_time() {
    let seen = catch_up(drives(2000, 20_000), 800, (8 << 30) / BLOCK_BYTES as u64);

    assert!(seen.blocks_per_second > 3000, "{seen:?}");
    assert!(seen.longest_stall < Duration::from_millis(30), "{seen:?}");
}
