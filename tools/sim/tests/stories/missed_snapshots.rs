//! What becomes of unanswered writes when a snapshot is taken, above all while their gateway is cut off.

use paddock_gateway::WaitReason;
use paddock_known_issue::expect_failure;
use paddock_membership::Command;
use paddock_sim::story::{Block, Cluster, Guest, Interception, Sim, Traffic};

use crate::ownership::{connect_beside, monday_over_tcp, order};
use crate::{MOMENT, monday};

/// Cuts the guest's gateway off, takes a snapshot, and ends both that cut and `stall`. Returns the block of a clone.
fn snapshot_without_gateway(cluster: &mut Cluster, guest: Guest, block: Block, stall: Interception) -> Block {
    let owner = cluster.gateway_id(guest.gateway);
    let cut = cluster.intercept(Traffic::Everything, &[guest.gateway], &cluster.everyone());
    cluster.wait_until(|cluster| !cluster.state().gateway(owner).unwrap().live);
    snapshot(cluster, block);
    let clone = cluster.clone_disk(block, "daily", "web-2");
    cluster.lose(stall);
    cluster.lose(cut);
    cluster.run_for(cluster.lease() * 2);
    clone
}

/// Returns once the snapshot has been taken, and every gateway that can has heard of it.
fn snapshot(cluster: &mut Cluster, block: Block) {
    cluster.command(Command::Snapshot { disk: block.disk, name: "daily".into() });
    cluster.wait_until(|cluster| cluster.state().snapshot_named("web-1@daily").is_some());
    cluster.run_for(MOMENT);
}

fn read_elsewhere(cluster: &mut Cluster, clone: Block) -> &'static str {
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

#[test]
fn a_write_over_tcp_does_not_land_after_a_snapshot_without_its_gateway_although_no_close_has_arrived() {
    let (mut cluster, dead, block) = monday_over_tcp();
    let io = cluster.intercept(Traffic::Io, &[dead.gateway], &cluster.everyone());
    let write = cluster.begin_write(dead, block, "tuesday");
    assert!(cluster.stalls(write));
    cluster.abandon(dead);

    let clone = snapshot_without_gateway(&mut cluster, dead, block, io);
    let in_snapshot = read_elsewhere(&mut cluster, clone);
    let guest = cluster.reconnect(dead, "web-1").unwrap();
    assert_eq!(cluster.read(guest, block), in_snapshot, "the write landed after the snapshot");
}

/// A local client cannot give its connection up unseen, since its close always arrives.
#[test]
fn a_local_client_s_write_does_not_land_after_a_snapshot_without_its_gateway_once_it_has_given_up() {
    for give_up in [Cluster::disconnect, Cluster::close, Cluster::break_connection] {
        let (mut cluster, dead, block) = monday(Sim::new());
        let io = cluster.intercept(Traffic::Io, &[dead.gateway], &cluster.everyone());
        let write = cluster.begin_write(dead, block, "tuesday");
        assert!(cluster.stalls(write));
        give_up(&mut cluster, dead);

        let clone = snapshot_without_gateway(&mut cluster, dead, block, io);
        let in_snapshot = read_elsewhere(&mut cluster, clone);
        let guest = cluster.reconnect(dead, "web-1").unwrap();
        assert_eq!(cluster.read(guest, block), in_snapshot, "the write landed after the snapshot");
    }
}

#[test]
fn a_broken_connection_s_write_does_not_land_after_a_snapshot_that_has_been_removed_again() {
    let (mut cluster, broken, block) = monday(Sim::new());
    let owner = cluster.gateway_id(broken.gateway);
    let cut = cluster.intercept(Traffic::Everything, &[broken.gateway], &cluster.everyone());
    let write = cluster.begin_write(broken, block, "tuesday");
    assert!(cluster.stalls(write));
    cluster.break_connection(broken);
    cluster.wait_until(|cluster| !cluster.state().gateway(owner).unwrap().live);

    // A backup could have exported it meanwhile.
    snapshot(&mut cluster, block);
    cluster.command(Command::RemoveSnapshot { disk: block.disk, name: "daily".into() });
    cluster.wait_until(|cluster| cluster.disk(block).history.snapshots.is_empty());
    cluster.lose(cut);

    let guest = cluster.reconnect(broken, "web-1").unwrap();
    assert_eq!(cluster.read(guest, block), "monday", "the write landed after the snapshot");
}

#[test]
fn a_write_that_is_held_back_for_a_snapshot_does_not_land_once_its_connection_has_ended() {
    let (mut cluster, broken, block) = monday(Sim::new());
    let proposals = cluster.intercept(Traffic::Events, &[broken.gateway], &cluster.everyone());
    cluster.command(Command::Snapshot { disk: block.disk, name: "daily".into() });
    cluster.run_for(MOMENT);
    let write = cluster.begin_write(broken, block, "tuesday");
    assert!(cluster.stalls(write));
    assert_eq!(cluster.wait_reason(write), Some(WaitReason::Quiesce));
    cluster.break_connection(broken);

    cluster.lose(proposals);
    cluster.wait_until(|cluster| cluster.state().snapshot_named("web-1@daily").is_some());

    let guest = cluster.reconnect(broken, "web-1").unwrap();
    assert_eq!(cluster.read(guest, block), "monday", "the write landed after the snapshot");
}

#[test]
fn a_write_that_a_replaced_connection_delivers_after_a_snapshot_does_not_land() {
    let (mut cluster, dead, block) = monday_over_tcp();
    cluster.abandon(dead);
    let newer = connect_beside(&mut cluster, dead, block);
    cluster.disconnect(newer);
    snapshot(&mut cluster, block);

    cluster.begin_write(dead, block, "tuesday");
    cluster.run_for(MOMENT);

    let guest = cluster.reconnect(dead, "web-1").unwrap();
    assert_eq!(cluster.read(guest, block), "monday", "the write landed after the snapshot");
}

#[test]
fn an_unanswered_write_that_the_network_delivers_after_a_snapshot_lands_while_its_attachment_lasts() {
    let (mut cluster, dead, block) = monday_over_tcp();
    cluster.abandon(dead);
    snapshot(&mut cluster, block);

    // The network delivers only now what was sent before the connection was given up.
    let write = cluster.begin_write(dead, block, "tuesday");
    _ = cluster.stalls(write);

    let guest = connect_beside(&mut cluster, dead, block);
    let found = cluster.read(guest, block);
    expect_failure("has landed", || assert_eq!(found, "monday", "the write has landed"));
}

#[test]
fn ending_its_attachment_fences_an_unanswered_write_that_the_network_delivers_after_a_snapshot() {
    let (mut cluster, dead, block) = monday_over_tcp();
    cluster.abandon(dead);
    snapshot(&mut cluster, block);
    let next = cluster.take_over(dead.gateway, block);

    let write = cluster.begin_write(dead, block, "tuesday");
    _ = cluster.stalls(write);

    assert_eq!(cluster.read(next, block), "monday");
}

#[test]
fn a_client_over_tcp_is_not_hung_up_on_for_a_snapshot_that_its_gateway_has_missed_before_admitting_it() {
    let (mut cluster, dead, block) = monday_over_tcp();
    let owner = cluster.gateway_id(dead.gateway);
    let cut = cluster.intercept(Traffic::Everything, &[dead.gateway], &cluster.everyone());
    cluster.wait_until(|cluster| !cluster.state().gateway(owner).unwrap().live);
    snapshot(&mut cluster, block);
    cluster.lose(cut);

    let guest = connect_beside(&mut cluster, dead, block);
    cluster.write(guest, block, "tuesday");
}

#[test]
fn connections_over_tcp_that_are_admitted_by_the_view_that_shows_a_snapshot_are_not_hung_up_on_for_it() {
    let (mut cluster, guest, block) = monday_over_tcp();
    order(&mut cluster, Command::Admit { disk: block.disk, snapshot: None });
    let (gateway, everyone) = ([guest.gateway], cluster.everyone());
    // The first connection's report makes the others' stale, so that those two share the next.
    let entries = cluster.intercept(Traffic::Events, &everyone, &gateway);
    let connections = [(); 3].map(|()| cluster.begin_reconnect(guest, "web-1"));
    cluster.command(Command::Snapshot { disk: block.disk, name: "daily".into() });
    cluster.run_for(MOMENT);
    let proposals = cluster.intercept(Traffic::Events, &gateway, &everyone);
    cluster.release(entries);
    cluster.run_for(MOMENT);
    // That report reaches the gateway together with the seal.
    let entries = cluster.intercept(Traffic::Events, &everyone, &gateway);
    cluster.release(proposals);
    cluster.wait_until(|cluster| cluster.state().snapshot_named("web-1@daily").is_some());
    cluster.run_for(MOMENT);
    cluster.lose(entries);

    let [_, second, _] = connections.map(|connection| cluster.finish_open(connection).unwrap());
    cluster.write(second, block, "tuesday");
}
