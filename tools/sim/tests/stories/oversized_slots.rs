//! A move whose slot is larger than the balancer thinks must not fill its incoming replica.

use std::collections::BTreeMap;

use paddock_health::Code;
use paddock_membership::Intent;
use paddock_sim::story::{Block, Cluster, Guest, HostId, Sim};

use crate::full_cluster::SMALL_BYTES;
use crate::{minutes, monday, set_intent};

/// Three nodes have a slot of this many blocks, beside many empty slots. One of them is drained into a fourth,
/// which holds 64 blocks, and which is returned last.
fn drain_into_a_small_node(blocks: u64) -> (Cluster, Guest, Block, HostId, HostId) {
    let (mut cluster, guest, block) = monday(Sim::new().nodes(4));
    let replicas = cluster.replicas(block);
    let small = cluster.nodes_but(&replicas)[0];
    cluster.set_capacity(small, SMALL_BYTES);
    cluster.create_disk_of("empty", 1 << 30);
    let write = cluster.begin_long_write(guest, block, blocks, "tuesday");
    assert_eq!(cluster.finish(write), Ok(""));
    cluster.settle();
    set_intent(&mut cluster, replicas[0], Intent::Drain);
    (cluster, guest, block, replicas[0], small)
}

#[test]
fn moves_fill_no_node_beyond_nine_tenths_although_one_slot_is_larger_than_the_mean() {
    let (mut cluster, _, block, _, small) = drain_into_a_small_node(60);
    let is_filled = cluster.comes_within(minutes(1), |cluster| {
        let is_missing = |&number: &u64| cluster.copy_on(small, block.plus(number)) != Some("tuesday");
        cluster.objects_on(small) > 0 && (0..60).filter(is_missing).nth(2).is_none()
    });
    assert!(!is_filled, "a move took more than 57 of the node's 64 blocks");
}

#[test]
fn a_move_that_does_not_fit_is_called_off_and_seldom_repeated_and_status_says_so() {
    let (mut cluster, _, block, drained, small) = drain_into_a_small_node(60);
    cluster.run_for(minutes(2));
    cluster.wait_until(|cluster| cluster.incoming_replica(block).is_some());
    cluster.wait_until(|cluster| cluster.incoming_replica(block).is_none() && cluster.objects_on(small) == 0);

    assert_eq!(cluster.state().slot_count(cluster.drive(drained)), 1, "the slots that fit have not moved");
    assert!(cluster.health(small).exceptions.iter().any(|exception| exception.code == Code::RecoveryHeld));
    let (epoch, pause) = (cluster.state().epoch(), cluster.lease() * 10);
    assert!(!cluster.comes_within(pause, |cluster| cluster.state().epoch() != epoch));
}

#[test]
fn a_move_that_did_not_fit_is_made_once_its_slot_has_shrunk() {
    let (mut cluster, guest, block, _, small) = drain_into_a_small_node(60);
    cluster.wait_until(|cluster| cluster.incoming_replica(block).is_some());
    cluster.wait_until(|cluster| cluster.incoming_replica(block).is_none());
    for number in 0..10 {
        let zeroing = cluster.begin_zero(guest, block.plus(number));
        assert_eq!(cluster.finish(zeroing), Ok(""));
    }
    cluster.wait_until(|cluster| cluster.replicas(block).contains(&small));
}

#[test]
fn of_two_slots_that_fit_only_one_at_a_time_one_is_moved() {
    move_two_slots_side_by_side([50, 50]);
}

#[test]
fn a_slot_that_fits_is_moved_although_one_beside_it_never_does() {
    move_two_slots_side_by_side([50, 100]);
    move_two_slots_side_by_side([100, 50]);
}

/// Slots with this many blocks are drained into a node with room for 57.
fn move_two_slots_side_by_side(sizes: [u64; 2]) {
    let block_by_block = Sim::new().nodes(4).tune(|tunings| {
        tunings.replica.page_blocks = 1;
        tunings.replica.max_steps_per_task = 1;
    });
    let mut cluster = block_by_block.start();
    let (drained, small) = (cluster.nodes()[2], cluster.nodes()[3]);
    cluster.set_capacity(small, SMALL_BYTES);
    let disk = cluster.create_disk_of("web-1", 1 << 30);
    let guest = cluster.open(cluster.gateway(1), disk);
    let objects = (0..256).map(|object| disk.plus(object * 1024));
    let elsewhere = objects.filter(|&block| !cluster.replicas(block).contains(&small));
    let slots = BTreeMap::from_iter(elsewhere.map(|block| (cluster.slot_id(block), block)));
    let large = Vec::from_iter(slots.into_values().take(2));
    for (&block, blocks) in large.iter().zip(sizes) {
        let write = cluster.begin_long_write(guest, block, blocks, "tuesday");
        assert_eq!(cluster.finish(write), Ok(""));
    }
    cluster.settle();

    // Both fills run side by side, and each is little more than half done when the store refuses them.
    cluster.limit_resyncs_to(small, 16 << 10);
    set_intent(&mut cluster, drained, Intent::Drain);
    let has_moved = cluster.comes_within(minutes(15), |cluster| {
        large.iter().any(|&block| cluster.replicas(block).contains(&small))
    });
    assert!(has_moved, "both moves are called off every time");
}
