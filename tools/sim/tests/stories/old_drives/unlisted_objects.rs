//! Two drives lose the first write of an object, so that no drive lists the object. Whatever goes by the drives' lists
//! must still find the write's floor (floor rule).

use paddock_gateway::IoError;
use paddock_membership::Command;
use paddock_sim::story::{Block, Cluster, Ending};
use paddock_types::{OBJECT_BLOCKS, OBJECT_BYTES};

use super::floors::lose_a_write_twice;
use crate::damage::{lost_blocks, try_read};
use crate::layers::{finish_transfers, remove_snapshot, take_snapshot};
use crate::recovering::recover;
use crate::seven_nodes;

/// The write lies between the snapshots "before" and "after". Its gateway has gone, so only the log has its floor.
fn lose_an_object() -> (Cluster, Block) {
    let mut cluster = seven_nodes().tune(|tunings| tunings.gateway.unlisted_bytes = 0).start();
    let block = cluster.create_disk_of("web-1", 40 * OBJECT_BYTES).plus(39 * u64::from(OBJECT_BLOCKS));
    take_snapshot(&mut cluster, block, "before");
    let guest = cluster.open(cluster.gateway(1), block);
    lose_a_write_twice(&mut cluster, guest, block);
    take_snapshot(&mut cluster, block, "after");
    cluster.close(guest);
    cluster.wait_until(|cluster| cluster.disk(block).ownership.is_free());
    cluster.stop(guest.gateway, Ending::Kill);
    (cluster, block)
}

fn flatten(cluster: &mut Cluster, clone: Block) {
    cluster.command(Command::Flatten { disk: clone.disk });
    cluster.wait_until(|cluster| cluster.state().base(cluster.disk(clone).top).is_none());
}

/// The status comes first, since a failed read would give the block a floor of its own.
#[track_caller]
fn assert_is_lost(cluster: &mut Cluster, block: Block) {
    let guest = cluster.open(cluster.gateway(2), block);
    let status = cluster.begin_long_status(guest, block, None);
    assert_eq!(cluster.shows_hole(status), Ok(false));
    assert_eq!(try_read(cluster, guest, block), Err(IoError::Damaged));
    assert_eq!(cluster.read(guest, block.plus(1)), "");
}

#[test]
fn a_flattening_keeps_a_lost_block_of_an_object_that_no_drive_lists() {
    let (mut cluster, block) = lose_an_object();
    let clone = cluster.clone_disk(block, "after", "web-2");
    flatten(&mut cluster, clone);

    assert_is_lost(&mut cluster, clone);
    cluster.wait_until(|cluster| lost_blocks(cluster).iter().any(|&(disk, _)| disk == "web-2"));
}

#[test]
fn a_clone_of_a_clone_keeps_such_a_block_whichever_of_the_two_is_flattened() {
    for flattened in [0, 1] {
        let (mut cluster, block) = lose_an_object();
        let middle = cluster.clone_disk(block, "after", "web-2");
        take_snapshot(&mut cluster, middle, "daily");
        let clone = cluster.clone_disk(middle, "daily", "web-3");
        flatten(&mut cluster, [middle, clone][flattened]);

        assert_is_lost(&mut cluster, clone);
    }
}

#[test]
fn a_flattened_clone_of_an_earlier_snapshot_has_no_such_block() {
    let (mut cluster, block) = lose_an_object();
    let clone = cluster.clone_disk(block, "before", "web-2");
    flatten(&mut cluster, clone);

    let guest = cluster.open(cluster.gateway(2), clone);
    assert_eq!(cluster.read(guest, clone), "");
}

#[test]
fn a_coalesce_keeps_such_a_block() {
    let (mut cluster, block) = lose_an_object();
    for name in ["before", "after"] {
        remove_snapshot(&mut cluster, block, name);
    }
    finish_transfers(&mut cluster);

    assert_is_lost(&mut cluster, block);
}

#[test]
fn a_dirty_bitmap_has_such_a_block() {
    let (mut cluster, block) = lose_an_object();
    let guest = cluster.open(cluster.gateway(2), block);
    for (snapshot, is_unchanged) in [("before", false), ("after", true)] {
        let since = cluster.disk(block).history.snapshot_named(snapshot).unwrap().sealed;
        let changes = cluster.begin_long_status(guest, block, Some(since));
        assert_eq!(cluster.shows_hole(changes), Ok(is_unchanged));
    }
}

#[test]
fn a_long_discard_and_a_recovery_both_reach_such_a_block() {
    let (mut cluster, block) = lose_an_object();
    let clone = cluster.clone_disk(block, "after", "web-2");
    assert_eq!(recover(&mut cluster, clone).zeroed, 1);

    let guest = cluster.open(cluster.gateway(2), block);
    let discard = cluster.begin_long_zero(guest, block);
    cluster.finish(discard).unwrap();
    assert_eq!(cluster.read(guest, block), "");
}
