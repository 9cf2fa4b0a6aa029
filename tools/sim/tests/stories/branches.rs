//! A removed snapshot on which two layers lie, after a roll-back to it (coalescing rule).

use std::time::Duration;

use paddock_membership::Command;
use paddock_sim::story::{Block, Cluster, Ending, Guest, Sim};
use paddock_types::LayerId;

use crate::layers::{finish_transfers, remove_snapshot, take_snapshot};
use crate::ownership::order;
use crate::{MOMENT, minutes, monday};

/// Four blocks say "monday" in the snapshot `a`, whose layer is returned. `b` has overwritten the first two. The disk
/// was then rolled back to `a`, and has overwritten the first and third.
/// The snapshot that is `cloned` has a clone, `web-2`.
fn two_branches(cloned: &str) -> (Cluster, Guest, Block, LayerId) {
    let (mut cluster, guest, block) = monday(Sim::new());
    let take = |cluster: &mut Cluster, name| {
        let layer = take_snapshot(cluster, block, name);
        if name == cloned {
            cluster.clone_disk(block, name, "web-2");
            for nth in 1..4 {
                cluster.await_clone(block.plus(nth), "web-2");
            }
        }
        layer
    };
    for nth in 1..4 {
        cluster.write(guest, block.plus(nth), "monday");
    }
    let layer = take(&mut cluster, "a");
    for nth in [0, 1] {
        cluster.write(guest, block.plus(nth), "tuesday");
    }
    take(&mut cluster, "b");
    cluster.close(guest);
    cluster.wait_until(|cluster| cluster.disk(block).ownership.is_free());
    order(&mut cluster, Command::RollBack { disk: block.disk, snapshot: "a".into() });
    let guest = cluster.open(cluster.gateway(1), block);
    for nth in [0, 2] {
        cluster.write(guest, block.plus(nth), "friday");
    }
    finish_transfers(&mut cluster);
    (cluster, guest, block, layer)
}

fn assert_layer_has(cluster: &mut Cluster, layer: LayerId, block: Block, words: [&str; 4]) {
    cluster.run_for(minutes(1));
    for node in cluster.replicas(block) {
        assert_eq!([0, 1, 2, 3].map(|nth| cluster.layer_at(node, layer, block.plus(nth)).1), words);
    }
}

fn read_all(cluster: &mut Cluster, guest: Guest, block: Block) -> [&'static str; 4] {
    [0, 1, 2, 3].map(|nth| cluster.read(guest, block.plus(nth)))
}

fn read_clone(cluster: &mut Cluster, mut block: Block) -> [&'static str; 4] {
    block.disk = cluster.state().disk_named("web-2").unwrap().id;
    let reader = cluster.open(cluster.gateway(2), block);
    read_all(cluster, reader, block)
}

#[test]
fn a_removed_snapshot_frees_just_the_blocks_that_both_branches_have_overwritten() {
    let (mut cluster, guest, block, layer) = two_branches("b");
    assert_layer_has(&mut cluster, layer, block, ["monday"; 4]);

    remove_snapshot(&mut cluster, block, "a");
    assert_layer_has(&mut cluster, layer, block, ["", "monday", "monday", "monday"]);
    cluster.write(guest, block.plus(1), "sunday");
    assert_layer_has(&mut cluster, layer, block, ["", "", "monday", "monday"]);

    assert_eq!(read_all(&mut cluster, guest, block), ["friday", "sunday", "friday", "monday"]);
    assert_eq!(read_clone(&mut cluster, block), ["tuesday", "tuesday", "monday", "monday"]);
}

#[test]
fn a_clone_keeps_all_blocks_of_such_a_snapshot_until_it_is_flattened() {
    let (mut cluster, _, block, layer) = two_branches("a");
    remove_snapshot(&mut cluster, block, "a");
    assert_layer_has(&mut cluster, layer, block, ["monday"; 4]);

    let disk = cluster.state().disk_named("web-2").unwrap().id;
    order(&mut cluster, Command::Flatten { disk });

    assert_layer_has(&mut cluster, layer, block, ["", "monday", "monday", "monday"]);
    assert_eq!(read_clone(&mut cluster, block), ["monday"; 4]);
}

#[test]
fn no_block_of_such_a_snapshot_is_freed_while_a_replica_has_yet_to_be_filled() {
    let (mut cluster, _, block, layer) = two_branches("b");
    let [absent, source, _] = cluster.replicas(block);
    cluster.stop(absent, Ending::Goodbye);
    remove_snapshot(&mut cluster, block, "a");
    cluster.run_for(minutes(1));
    assert_eq!(cluster.layer_at(source, layer, block).1, "monday");

    cluster.start(absent);

    assert_layer_has(&mut cluster, layer, block, ["", "monday", "monday", "monday"]);
}

/// The coalesced layer has the hidden one's id, and the disk's present data.
#[test]
fn no_block_is_freed_by_what_a_drive_began_to_read_before_the_other_branch_was_removed() {
    // A sweep comes every five seconds.
    for seconds in 0..5 {
        let (mut cluster, guest, block, _) = two_branches("");
        remove_snapshot(&mut cluster, block, "a");
        cluster.run_for(minutes(1) / 2 + Duration::from_secs(seconds));
        cluster.write(guest, block.plus(1), "sunday");
        cluster.run_for(Duration::from_millis(10));
        let replicas = cluster.replicas(block);
        for node in replicas {
            cluster.hang_drive(node);
        }
        // A sweep's read waits until this write is durable.
        let write = cluster.begin_write(guest, block.plus(3), "sunday");
        cluster.run_for(Duration::from_millis(1500));

        remove_snapshot(&mut cluster, block, "b");
        cluster.run_for(MOMENT);
        for node in replicas {
            cluster.resume(node);
        }
        cluster.finish(write).unwrap();
        cluster.run_for(MOMENT);

        assert_eq!(read_all(&mut cluster, guest, block), ["friday", "sunday", "friday", "sunday"]);
    }
}
