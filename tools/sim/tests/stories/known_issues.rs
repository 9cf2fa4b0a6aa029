//! Bugs of waiting and of space that are still open. Each story asserts the right behaviour, and is expected to fail.

use paddock_known_issue::expect_failure;
use paddock_membership::Command;
use paddock_sim::story::{Block, Cluster, Ending, Guest, Sim};
use paddock_types::OBJECT_BLOCKS;

use crate::full_cluster::{SMALL_BYTES, fill};
use crate::resyncing::catch_up_beside_a_rebalance;
use crate::{minutes, monday};

fn write_blocks(cluster: &mut Cluster, guest: Guest, first: Block, blocks: u64) {
    let write = cluster.begin_long_write(guest, first, blocks, "tuesday");
    assert_eq!(cluster.finish(write), Ok(""));
    cluster.settle();
}

fn snapshot(cluster: &mut Cluster, block: Block) {
    cluster.command(Command::Snapshot { disk: block.disk, name: "daily".into() });
    cluster.wait_until(|cluster| cluster.state().snapshot_named("web-1@daily").is_some());
    cluster.settle();
}

/// As [`monday`], on three stores of 64 blocks.
fn small_cluster() -> (Cluster, Guest, Block) {
    let (mut cluster, guest, block) = monday(Sim::new());
    for node in cluster.nodes() {
        cluster.set_capacity(node, SMALL_BYTES);
        cluster.settle();
    }
    (cluster, guest, block)
}

#[test]
fn a_node_that_reboots_while_a_gateway_crashes_does_not_fetch_what_guests_only_read() {
    const BLOCKS: u64 = 64;
    let (mut cluster, guest, block) = monday(Sim::new());
    write_blocks(&mut cluster, guest, block, BLOCKS);
    let [.., rebooting] = cluster.replicas(block);
    cluster.stop(rebooting, Ending::Goodbye);
    cluster.stop(guest.gateway, Ending::Kill);
    let guest = cluster.take_over(cluster.gateway(2), block);
    for number in 0..BLOCKS {
        assert_eq!(cluster.read(guest, block.plus(number)), "tuesday");
    }
    cluster.start(rebooting);
    cluster.settle();

    let fetched = cluster.counters(rebooting).resync_received_bytes.total();
    expect_failure("missed no write", || {
        assert!(fetched < BLOCKS * 4096 / 4, "it missed no write, and fetched {fetched}")
    });
}

#[test]
fn reads_need_no_space_while_a_node_is_away_and_a_gateway_has_crashed() {
    const BLOCKS: u64 = 20;
    let (mut cluster, guest, block) = small_cluster();
    write_blocks(&mut cluster, guest, block, BLOCKS);
    snapshot(&mut cluster, block);
    fill(&mut cluster, guest, block.plus(BLOCKS));
    cluster.settle();
    cluster.stop(cluster.replicas(block)[2], Ending::Goodbye);
    cluster.stop(guest.gateway, Ending::Kill);

    let guest = cluster.take_over(cluster.gateway(2), block);
    let waits = (0..BLOCKS).any(|number| {
        let read = cluster.begin_read(guest, block.plus(number));
        cluster.stalls(read)
    });
    expect_failure("waits for space", || assert!(!waits, "a read waits for space"));
}

#[test]
fn a_resync_gets_on_beside_a_rebalance_although_one_page_takes_longer_than_two_leases() {
    let (mut cluster, slow, _) = catch_up_beside_a_rebalance(8 << 10);
    // The link carries 18 pages in this time.
    cluster.run_for(minutes(5));

    let first = Block { disk: cluster.state().disk_named("web-1").unwrap().id, number: 0 };
    let pages =
        (0..16).flat_map(|object| (0..8).map(move |page| object * u64::from(OBJECT_BLOCKS) + page * 32));
    let stored = pages.filter(|&number| cluster.copy_on(slow, first.plus(number)) == Some("monday")).count();
    expect_failure("pages are stored", || assert!(stored >= 6, "only {stored} pages are stored"));
}
