//! Removing a snapshot gets a full cluster out of trouble, because a merge needs no space.

use paddock_gateway::IoError;
use paddock_known_issue::expect_failure;
use paddock_membership::Command;
use paddock_sim::story::{Block, Cluster, Ending, Guest, HostId, Sim};
use paddock_types::{BLOCK_BYTES, OBJECT_BYTES};

use crate::full_cluster::{SMALL_BYTES, fill};
use crate::layers::take_snapshot;
use crate::{MOMENT, minutes, monday, seven_nodes};

/// Three stores of 64 blocks are full. A snapshot has the first 30 blocks, and the guest has since written those from
/// `first` on. Also returns the block that was refused.
pub(crate) fn full_after_a_snapshot(sim: Sim, first: u64) -> (Cluster, Guest, Block, Block) {
    let (mut cluster, guest, block) = monday(sim);
    for node in cluster.nodes() {
        cluster.set_capacity(node, SMALL_BYTES);
        cluster.settle();
    }
    let write = cluster.begin_long_write(guest, block, 30, "tuesday");
    assert_eq!(cluster.finish(write), Ok(""));
    cluster.settle();
    cluster.command(Command::Snapshot { disk: block.disk, name: "daily".into() });
    cluster.wait_until(|cluster| cluster.state().snapshot_named("web-1@daily").is_some());
    cluster.settle();
    let refused = fill(&mut cluster, guest, block.plus(first - 1));
    (cluster, guest, block, refused)
}

/// The same after the snapshot's removal, which the drives take a minute to look at.
pub(crate) fn ahead_of_the_merges() -> (Cluster, Guest, Block, Block) {
    let sim = Sim::new().tune(|it| it.replica.reclaim_delay = minutes(1));
    let (mut cluster, guest, block, refused) = full_after_a_snapshot(sim, 30);
    remove_snapshot(&mut cluster, block);
    cluster.run_for(MOMENT);
    assert!(cluster.nodes().into_iter().all(|node| cluster.unmerged_on(node) > 0));
    (cluster, guest, block, refused)
}

fn remove_snapshot(cluster: &mut Cluster, block: Block) {
    cluster.command(Command::RemoveSnapshot { disk: block.disk, name: "daily".into() });
    cluster.wait_until(|cluster| cluster.state().snapshot_named("web-1@daily").is_none());
}

#[test]
fn a_full_cluster_overwrites_a_block_that_a_snapshot_holds() {
    let (mut cluster, guest, block, _) = full_after_a_snapshot(Sim::new(), 30);
    let write = cluster.begin_write(guest, block, "wednesday");
    let outcome = cluster.finish(write);
    expect_failure("an overwrite is refused", || assert_eq!(outcome, Ok(""), "an overwrite is refused"));
}

#[test]
fn removing_a_snapshot_frees_its_space_in_a_full_cluster() {
    // The guest overwrites half of what the snapshot has, and then writes new blocks.
    let (mut cluster, guest, block, refused) = full_after_a_snapshot(Sim::new(), 15);
    remove_snapshot(&mut cluster, block);
    cluster.run_for(minutes(1));
    let write = cluster.begin_write(guest, refused, "wednesday");
    assert_eq!(cluster.finish(write), Ok(""), "the removal freed nothing");
}

#[test]
fn removing_a_snapshot_frees_its_space_in_a_full_cluster_whose_blocks_are_scattered() {
    let mut cluster = Sim::new().start();
    let block = cluster.create_disk_of("web-1", 8 * OBJECT_BYTES);
    let guest = cluster.open(cluster.gateway(1), block);
    for node in cluster.nodes() {
        cluster.set_capacity(node, SMALL_BYTES);
        cluster.settle();
    }
    let mut blocks = (0..).map(|number| block.plus(number * 64));
    for block in blocks.clone().take(20) {
        cluster.write(guest, block, "monday");
    }
    take_snapshot(&mut cluster, block, "daily");
    cluster.settle();
    let is_refused = |&block: &Block| {
        let write = cluster.begin_write(guest, block, "tuesday");
        cluster.finish(write) == Err(IoError::NoSpace)
    };
    let refused = blocks.find(is_refused).unwrap();

    remove_snapshot(&mut cluster, block);
    cluster.wait_until(|cluster| !cluster.is_coalescing(block));
    cluster.write(guest, refused, "wednesday");
}

#[test]
fn a_coalesce_that_frees_nothing_ends_in_a_full_cluster_although_a_replica_is_away() {
    let (mut cluster, guest, block, _) = full_after_a_snapshot(Sim::new(), 30);
    cluster.settle();
    let [away, ..] = cluster.replicas(block);
    cluster.stop(away, Ending::Goodbye);
    remove_snapshot(&mut cluster, block);
    cluster.wait_until(|cluster| !cluster.is_coalescing(block));

    cluster.start(away);
    cluster.settle();
    for number in 0..60 {
        assert_eq!(cluster.read(guest, block.plus(number)), "tuesday");
    }
}

#[test]
fn a_full_cluster_overwrites_a_block_that_a_coalesce_has_yet_to_merge_and_takes_no_new_one() {
    let (mut cluster, guest, block, refused) = ahead_of_the_merges();

    let write = cluster.begin_write(guest, refused, "wednesday");
    assert_eq!(cluster.finish(write), Err(IoError::NoSpace));
    cluster.write(guest, block.plus(40), "wednesday");

    cluster.wait_until(|cluster| !cluster.is_coalescing(block));
    assert_eq!(cluster.read(guest, block.plus(40)), "wednesday");
    for node in cluster.nodes() {
        cluster.set_capacity(node, 64 << 20);
    }
    cluster.run_for(cluster.lease());
    assert_eq!(cluster.read(guest, refused), "", "a refused write has landed once there was space");
}

#[test]
fn an_overwrite_that_is_ahead_of_a_coalesce_is_not_overtaken() {
    let (mut cluster, guest, block, refused) = ahead_of_the_merges();

    // The reserve has space for the second write, but not for the first.
    let first = cluster.begin_long_write(guest, block.plus(40), 8, "wednesday");
    let second = cluster.begin_write(guest, block.plus(40), "thursday");
    let new = cluster.begin_write(guest, refused, "wednesday");
    assert!(!cluster.stalls(new), "a new block waits, although the coalesce frees nothing");
    assert_eq!(cluster.finish(new), Err(IoError::NoSpace));
    assert_eq!(cluster.read(guest, block.plus(50)), "tuesday");

    assert_eq!([first, second].map(|write| cluster.finish(write)), [Ok(""); 2]);
    cluster.wait_until(|cluster| !cluster.is_coalescing(block));
    assert_eq!([40, 41].map(|number| cluster.read(guest, block.plus(number))), ["thursday", "wednesday"]);
    cluster.settle();
}

#[test]
fn a_coalesce_holds_up_neither_overlapping_overwrites_nor_their_reads() {
    let (mut cluster, guest, block, _) = ahead_of_the_merges();

    let writes = [40, 41, 42].map(|first| cluster.begin_long_write(guest, block.plus(first), 8, "wednesday"));
    let read = cluster.begin_read(guest, block.plus(44));
    let have_ended = |cluster: &Cluster| writes.iter().chain([&read]).all(|&it| cluster.has_ended(it));
    assert!(cluster.comes_within(MOMENT, have_ended));
    assert_eq!(writes.map(|write| cluster.finish(write)), [Ok(""); 3]);
    assert_eq!(cluster.finish(read), Ok("wednesday"));
}

#[test]
fn a_full_cluster_takes_any_number_of_overwrites_ahead_of_a_coalesce() {
    let (mut cluster, guest, block, _) = ahead_of_the_merges();

    let write = cluster.begin_long_write(guest, block.plus(40), 8, "wednesday");
    assert_eq!(cluster.finish(write), Ok(""));
}

#[test]
fn removing_a_snapshot_frees_its_space_although_a_replica_that_lost_power_is_too_full_to_catch_up() {
    remove_a_snapshot_beside_a_full_replica(false);
}

#[test]
fn removing_a_snapshot_frees_its_space_although_a_replica_is_too_full_to_be_rebuilt() {
    remove_a_snapshot_beside_a_full_replica(true);
}

fn remove_a_snapshot_beside_a_full_replica(is_wiped: bool) {
    let (mut cluster, guest, block) = monday(Sim::new());
    for node in cluster.nodes() {
        cluster.set_capacity(node, SMALL_BYTES);
        cluster.settle();
    }
    let write = cluster.begin_long_write(guest, block, 30, "tuesday");
    assert_eq!(cluster.finish(write), Ok(""));
    cluster.command(Command::Snapshot { disk: block.disk, name: "daily".into() });
    cluster.wait_until(|cluster| cluster.state().snapshot_named("web-1@daily").is_some());
    cluster.settle();
    let [unverified, ..] = cluster.replicas(block);
    cluster.stop(unverified, Ending::PowerLoss);
    if is_wiped {
        cluster.wipe(unverified);
    }
    let refused = fill(&mut cluster, guest, block.plus(14));
    cluster.launch_with_capacity(unverified, SMALL_BYTES * 7 / 8);
    cluster.wait_until(|cluster| cluster.takes_requests(unverified));

    remove_snapshot(&mut cluster, block);
    cluster.run_for(minutes(5));
    let write = cluster.begin_write(guest, refused, "wednesday");
    assert_eq!(cluster.finish(write), Ok(""), "the removal freed nothing");
    cluster.settle();
}

#[test]
fn a_coalesce_that_needs_no_space_in_the_end_gets_on_although_over_half_of_the_reserve_is_gone() {
    let (mut cluster, guest, block, _) = full_after_a_snapshot(Sim::new(), 30);
    // What the stores hold now reaches into the second half of their reserves, as after many repairs by reads.
    for node in cluster.nodes() {
        cluster.set_capacity(node, SMALL_BYTES / 64 * 62);
        cluster.settle();
    }
    remove_snapshot(&mut cluster, block);
    cluster.run_for(minutes(2));
    let has_ended = !cluster.is_coalescing(block);
    assert_eq!(cluster.read(guest, block.plus(40)), "tuesday");

    for node in cluster.nodes() {
        cluster.set_capacity(node, SMALL_BYTES);
    }
    cluster.wait_until(|cluster| !cluster.is_coalescing(block));
    assert!(has_ended, "the coalesce is stalled");
}

#[test]
fn many_coalesces_at_once_end_with_three_copies_although_over_half_of_the_reserve_is_gone() {
    let mut cluster = Sim::new().nodes(3).start();
    let blocks = Vec::from_iter((0..60).map(|number| cluster.create_disk(&format!("web-{number}"))));
    for &block in &blocks {
        let guest = cluster.open(cluster.gateway(1), block);
        for (block, name) in [(block, "daily"), (block.plus(1), "weekly")] {
            cluster.write(guest, block, "monday");
            take_snapshot(&mut cluster, block, name);
        }
    }
    let nodes = cluster.nodes();
    for &node in &nodes {
        cluster.settle();
        cluster.set_capacity(node, 120 * BLOCK_BYTES as u64);
    }
    cluster.settle();
    for &block in &blocks {
        cluster.command(Command::RemoveSnapshot { disk: block.disk, name: "daily".into() });
    }
    cluster
        .wait_until(|cluster| blocks.iter().all(|&block| cluster.disk(block).history.snapshots.len() == 1));

    cluster.wait_until(|cluster| blocks.iter().all(|&block| !cluster.is_coalescing(block)));
    cluster.settle();
}

#[test]
fn a_coalesce_frees_its_space_while_one_replica_is_away_and_another_is_too_full() {
    coalesce_beside_a_full_replica(|cluster, [away, ..]| cluster.start(away));
    coalesce_beside_a_full_replica(|cluster, [.., full]| cluster.set_capacity(full, 64 << 20));
}

#[test]
fn a_coalesce_beside_a_full_replica_loses_nothing_with_the_drive_of_either_running_replica() {
    for lost in [1, 2] {
        coalesce_beside_a_full_replica(|cluster, replicas @ [away, _, full]| {
            cluster.wipe(replicas[lost]);
            cluster.start(away);
            cluster.start(replicas[lost]);
            cluster.run_for(minutes(1));
            cluster.set_capacity(full, 64 << 20);
        });
    }
}

/// `way_out` is given the replica that is away, the one that has everything, and the full one.
fn coalesce_beside_a_full_replica(way_out: impl Fn(&mut Cluster, [HostId; 3])) {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let [away, running, full] = cluster.replicas(block);
    let into = take_snapshot(&mut cluster, block, "daily");
    cluster.settle();
    cluster.stop(full, Ending::Goodbye);
    for number in 0..=100 {
        cluster.write(guest, block.plus(number), "tuesday");
    }
    cluster.launch_with_capacity(full, SMALL_BYTES);
    cluster.wait_until(|cluster| cluster.takes_requests(full));
    let source = take_snapshot(&mut cluster, block, "weekly");
    cluster.wait_until(|cluster| cluster.state().is_reconciled(source));
    cluster.stop(away, Ending::Goodbye);

    remove_snapshot(&mut cluster, block);
    let has_ended = |cluster: &Cluster| !cluster.is_coalescing(block);
    cluster.run_for(minutes(1));
    assert_eq!(cluster.objects_on(running), 1);
    assert_eq!(cluster.layer_at(running, into, block).1, "tuesday", "the overwritten block is not freed");

    way_out(&mut cluster, [away, running, full]);
    cluster.wait_until(has_ended);
    cluster.audit();
    for number in 0..=100 {
        assert_eq!(cluster.read(guest, block.plus(number)), "tuesday");
    }
}

#[test]
fn a_coalesce_ends_without_an_absent_replica_while_another_is_too_full_to_catch_up_on_other_layers() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let [away, _, full] = cluster.replicas(block);
    take_snapshot(&mut cluster, block, "daily");
    cluster.write(guest, block, "tuesday");
    let source = take_snapshot(&mut cluster, block, "weekly");
    cluster.wait_until(|cluster| cluster.state().is_reconciled(source));
    cluster.settle();
    cluster.stop(full, Ending::Goodbye);
    for number in 1..=100 {
        cluster.write(guest, block.plus(number), "wednesday");
    }
    cluster.launch_with_capacity(full, SMALL_BYTES);
    cluster.wait_until(|cluster| cluster.takes_requests(full));
    cluster.stop(away, Ending::Goodbye);

    remove_snapshot(&mut cluster, block);
    let has_ended = |cluster: &Cluster| !cluster.is_coalescing(block);
    cluster.wait_until(has_ended);
    cluster.start(away);
    cluster.wait_until(has_ended);
    assert_eq!([0, 1].map(|number| cluster.read(guest, block.plus(number))), ["tuesday", "wednesday"]);
}
