//! An overwrite that waits for a coalesce in a full cluster never lands late, and holds nothing up for long.

use std::time::Duration;

use paddock_gateway::{IoError, Tuning, WaitReason};
use paddock_membership::Command;
use paddock_sim::story::{Block, Cluster, Guest, Interception, Pending, Traffic};

use crate::full_coalesces::full_after_a_snapshot;
use crate::layers::remove_snapshot;
use crate::migrating::{cancel, come_back, cut_off, open_at_destination};

/// A full cluster whose coalesce is held up, and the first of twenty blocks that it has yet to copy.
fn ahead_of_a_coalesce() -> (Cluster, Guest, Block, Interception) {
    let (mut cluster, guest, block, _) = full_after_a_snapshot(30);
    let nodes = cluster.nodes();
    let coalesce = cluster.intercept(Traffic::Io, &nodes, &nodes);
    remove_snapshot(&mut cluster, block, "daily");
    cluster.wait_until(|cluster| cluster.has_intercepted(coalesce));
    (cluster, guest, block.plus(35), coalesce)
}

/// Overwrites more blocks than the reserve has space for.
fn begin_waiting(cluster: &mut Cluster, guest: Guest, block: Block) -> Pending {
    let write = cluster.begin_long_write(guest, block, 8, "wednesday");
    cluster.wait_until(|cluster| cluster.wait_reason(write) == Some(WaitReason::Coalesce));
    write
}

/// Lets the coalesce end, and gives any write that still waits the time to land.
fn end_coalesce(cluster: &mut Cluster, block: Block, coalesce: Interception) {
    cluster.release(coalesce);
    cluster.wait_until(|cluster| !cluster.disk(block).history.is_coalescing());
    cluster.run_for(cluster.lease());
}

#[test]
fn an_overwrite_that_has_waited_in_vain_does_not_land_once_there_is_space() {
    let (mut cluster, guest, block, coalesce) = ahead_of_a_coalesce();
    let write = begin_waiting(&mut cluster, guest, block);
    assert_eq!(cluster.finish(write), Err(IoError::NoSpace));
    end_coalesce(&mut cluster, block, coalesce);
    assert_eq!(cluster.read(guest, block), "tuesday");
}

#[test]
fn a_waiting_overwrite_of_a_dead_connection_is_not_overtaken_by_the_next() {
    for end in [Cluster::abandon, Cluster::hang_up_on_gateway, Cluster::break_connection] {
        let (mut cluster, old, block, coalesce) = ahead_of_a_coalesce();
        begin_waiting(&mut cluster, old, block);
        end(&mut cluster, old);
        let new = cluster.reconnect(old, "web-1").unwrap();
        let (write, read) =
            (cluster.begin_write(new, block, "thursday"), cluster.begin_read(new, block.plus(1)));
        cluster.run_for(cluster.lease());

        end_coalesce(&mut cluster, block, coalesce);
        assert_eq!(cluster.finish(write), Ok(""));
        assert_eq!(cluster.read(new, block), "thursday");
        assert_eq!(cluster.finish(read), Ok(cluster.read(new, block.plus(1))), "the block has changed");
    }
}

#[test]
fn a_waiting_overwrite_does_not_land_after_a_take_over() {
    let (mut cluster, old, block, coalesce) = ahead_of_a_coalesce();
    let write = begin_waiting(&mut cluster, old, block);
    let news = cluster.intercept(Traffic::Events, &cluster.nodes(), &[old.gateway]);
    let new = cluster.take_over(cluster.gateway(2), block);
    assert_eq!(cluster.read(new, block), "tuesday");

    end_coalesce(&mut cluster, block, coalesce);
    cluster.release(news);
    assert_eq!(cluster.finish(write), Err(IoError::Fenced));
    assert_eq!(cluster.read(new, block), "tuesday");
}

#[test]
fn an_ended_guest_s_waiting_overwrite_does_not_appear_between_two_reads_at_a_destination() {
    let (mut cluster, source, block, coalesce) = ahead_of_a_coalesce();
    let destination = open_at_destination(&mut cluster, block);
    begin_waiting(&mut cluster, source, block);
    cluster.hang_up_on_gateway(source);
    let read = cluster.begin_read(destination, block);
    cluster.run_for(cluster.lease());

    end_coalesce(&mut cluster, block, coalesce);
    assert_eq!(cluster.finish(read), Ok(cluster.read(destination, block)), "the block has changed");
}

#[test]
fn an_ended_guest_s_waiting_overwrite_does_not_appear_after_a_migration_that_its_source_has_missed() {
    let (mut cluster, source, block, coalesce) = ahead_of_a_coalesce();
    let destination = open_at_destination(&mut cluster, block);
    begin_waiting(&mut cluster, source, block);
    let cuts = cut_off(&mut cluster, source);
    cluster.hang_up_on_gateway(source);
    end_coalesce(&mut cluster, block, coalesce);
    assert_eq!(cluster.read(destination, block), "tuesday");
    cancel(&mut cluster, block);

    come_back(&mut cluster, cuts);
    let guest = cluster.open(source.gateway, block);
    assert_eq!(cluster.read(guest, block), "tuesday");
}

#[test]
fn a_stream_of_overwrites_that_wait_for_a_coalesce_holds_up_a_snapshot_for_only_one_wait() {
    let (mut cluster, guest, block, _) = ahead_of_a_coalesce();
    begin_waiting(&mut cluster, guest, block);
    cluster.command(Command::Snapshot { disk: block.disk, name: "weekly".into() });

    let is_taken = |cluster: &Cluster| cluster.state().snapshot_named("web-1@weekly").is_some();
    let is_taken_in_time = (0..Tuning::default().coalesce_wait.as_secs() + 2).any(|_| {
        cluster.begin_long_write(guest, block, 8, "wednesday");
        cluster.comes_within(Duration::from_secs(1), is_taken)
    });
    assert!(is_taken_in_time, "the snapshot waits for the coalesce");
}
