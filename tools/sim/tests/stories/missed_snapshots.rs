//! What becomes of unanswered writes when a snapshot is taken while their gateway is cut off.

use paddock_membership::Command;
use paddock_sim::story::{Block, Cluster, Guest, Interception, Sim, Traffic};

use crate::monday;

/// Cuts the guest's gateway off, takes a snapshot, and ends both that cut and `stall`. Returns the block of a clone.
pub(crate) fn snapshot_without_gateway(
    cluster: &mut Cluster,
    guest: Guest,
    block: Block,
    stall: Interception,
) -> Block {
    let owner = cluster.gateway_id(guest.gateway);
    let cut = cluster.intercept(Traffic::Everything, &[guest.gateway], &cluster.everyone());
    cluster.wait_until(|cluster| !cluster.state().gateway(owner).unwrap().live);
    cluster.command(Command::Snapshot { disk: block.disk, name: "daily".into() });
    cluster.wait_until(|cluster| cluster.state().snapshot_named("web-1@daily").is_some());
    let clone = cluster.clone_disk(block, "daily", "web-2");
    cluster.lose(stall);
    cluster.lose(cut);
    cluster.run_for(cluster.lease() * 2);
    clone
}

pub(crate) fn read_elsewhere(cluster: &mut Cluster, clone: Block) -> &'static str {
    let reader = cluster.open(cluster.gateway(2), clone);
    cluster.read(reader, clone)
}

#[test]
fn a_dead_connection_s_write_does_not_land_after_a_snapshot_that_was_taken_without_its_gateway() {
    let (mut cluster, dead, block) = monday(Sim::new());
    let io = cluster.intercept(Traffic::Io, &[dead.gateway], &cluster.everyone());
    let write = cluster.begin_write(dead, block, "tuesday");
    assert!(cluster.stalls(write));
    cluster.abandon(dead);
    let guest = cluster.reconnect(dead, "web-1").unwrap();

    let clone = snapshot_without_gateway(&mut cluster, guest, block, io);
    let in_snapshot = read_elsewhere(&mut cluster, clone);
    assert_eq!(cluster.read(guest, block), in_snapshot, "the write landed after the snapshot");
}

#[test]
fn a_broken_connection_s_writes_end_with_what_the_check_before_the_snapshot_has_found() {
    let (mut cluster, broken, block) = monday(Sim::new());
    let [reached, missed @ ..] = cluster.replicas(block);
    let io = cluster.intercept(Traffic::Io, &[broken.gateway], &missed);
    cluster.begin_write(broken, block, "tuesday");
    cluster.wait_for_copy(reached, block, "tuesday");
    // This one waits for the first one's lock.
    let write = cluster.begin_write(broken, block, "wednesday");
    assert!(cluster.stalls(write));
    cluster.break_connection(broken);

    snapshot_without_gateway(&mut cluster, broken, block, io);
    let guest = cluster.reconnect(broken, "web-1").unwrap();
    // The consistency check before the snapshot has completed the first write.
    assert_eq!(cluster.read(guest, block), "tuesday", "the second write landed after the snapshot");
}

#[test]
fn a_guest_that_is_still_connected_has_its_write_answered_after_a_snapshot_without_its_gateway() {
    let (mut cluster, guest, block) = monday(Sim::new());
    let io = cluster.intercept(Traffic::Io, &[guest.gateway], &cluster.everyone());
    let write = cluster.begin_write(guest, block, "tuesday");
    assert!(cluster.stalls(write));

    let clone = snapshot_without_gateway(&mut cluster, guest, block, io);
    assert_eq!(read_elsewhere(&mut cluster, clone), "monday");
    assert_eq!(cluster.finish(write), Ok(""));
    assert_eq!(cluster.read(guest, block), "tuesday");
}
