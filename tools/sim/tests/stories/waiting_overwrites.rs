//! An overwrite that is held up ahead of a coalesce in a full cluster never lands late, and holds up no snapshot.

use paddock_gateway::IoError;
use paddock_membership::Command;
use paddock_sim::story::{Block, Cluster, Guest, Interception, Pending, Traffic};

use crate::MOMENT;
use crate::full_coalesces::ahead_of_the_merges;
use crate::migrating::{cancel, come_back, cut_off, open_at_destination};

/// A full cluster whose guest's requests are held up, and the first of twenty blocks that are yet to be merged.
fn ahead_of_a_coalesce() -> (Cluster, Guest, Block, Interception) {
    let (mut cluster, guest, block, _) = ahead_of_the_merges();
    let held = cluster.intercept(Traffic::Io, &[guest.gateway], &cluster.nodes());
    (cluster, guest, block.plus(35), held)
}

/// Overwrites more blocks than the reserve has space for.
fn begin_waiting(cluster: &mut Cluster, guest: Guest, block: Block) -> Pending {
    let write = cluster.begin_long_write(guest, block, 8, "wednesday");
    assert!(cluster.stalls(write));
    write
}

/// Lets the coalesce end, and gives any write that still waits the time to land.
fn end_coalesce(cluster: &mut Cluster, block: Block, held: Interception) {
    cluster.release(held);
    cluster.wait_until(|cluster| !cluster.is_coalescing(block));
    cluster.run_for(cluster.lease());
}

#[test]
fn a_waiting_overwrite_of_a_dead_connection_is_not_overtaken_by_the_next() {
    for end in [Cluster::abandon, Cluster::hang_up_on_gateway, Cluster::break_connection] {
        let (mut cluster, old, block, held) = ahead_of_a_coalesce();
        begin_waiting(&mut cluster, old, block);
        end(&mut cluster, old);
        let new = cluster.reconnect(old, "web-1").unwrap();
        let (write, read) =
            (cluster.begin_write(new, block, "thursday"), cluster.begin_read(new, block.plus(1)));
        cluster.run_for(cluster.lease());

        end_coalesce(&mut cluster, block, held);
        assert_eq!(cluster.finish(write), Ok(""));
        assert_eq!(cluster.read(new, block), "thursday");
        assert_eq!(cluster.finish(read), Ok(cluster.read(new, block.plus(1))), "the block has changed");
    }
}

#[test]
fn a_waiting_overwrite_does_not_land_after_a_take_over() {
    let (mut cluster, old, block, held) = ahead_of_a_coalesce();
    let write = begin_waiting(&mut cluster, old, block);
    let news = cluster.intercept(Traffic::Events, &cluster.nodes(), &[old.gateway]);
    let new = cluster.take_over(cluster.gateway(2), block);
    assert_eq!(cluster.read(new, block), "tuesday");

    end_coalesce(&mut cluster, block, held);
    cluster.release(news);
    assert_eq!(cluster.finish(write), Err(IoError::Fenced));
    assert_eq!(cluster.read(new, block), "tuesday");
}

#[test]
fn an_ended_guest_s_waiting_overwrite_does_not_appear_between_two_reads_at_a_destination() {
    let (mut cluster, source, block, held) = ahead_of_a_coalesce();
    let destination = open_at_destination(&mut cluster, block);
    begin_waiting(&mut cluster, source, block);
    cluster.hang_up_on_gateway(source);
    let read = cluster.begin_read(destination, block);
    cluster.run_for(cluster.lease());

    end_coalesce(&mut cluster, block, held);
    assert_eq!(cluster.finish(read), Ok(cluster.read(destination, block)), "the block has changed");
}

#[test]
fn an_ended_guest_s_waiting_overwrite_does_not_appear_after_a_migration_that_its_source_has_missed() {
    let (mut cluster, source, block, held) = ahead_of_a_coalesce();
    let destination = open_at_destination(&mut cluster, block);
    begin_waiting(&mut cluster, source, block);
    let cuts = cut_off(&mut cluster, source);
    cluster.hang_up_on_gateway(source);
    end_coalesce(&mut cluster, block, held);
    assert_eq!(cluster.read(destination, block), "tuesday");
    cancel(&mut cluster, block);

    come_back(&mut cluster, cuts);
    let guest = cluster.open(source.gateway, block);
    assert_eq!(cluster.read(guest, block), "tuesday");
}

#[test]
fn a_stream_of_overwrites_ahead_of_a_coalesce_holds_up_no_snapshot() {
    let (mut cluster, guest, block, _) = ahead_of_the_merges();
    cluster.command(Command::Snapshot { disk: block.disk, name: "weekly".into() });

    let is_taken = |cluster: &Cluster| cluster.state().snapshot_named("web-1@weekly").is_some();
    let is_taken_in_time = (0..100).any(|_| {
        cluster.begin_long_write(guest, block.plus(35), 8, "wednesday");
        cluster.comes_within(MOMENT / 100, is_taken)
    });
    assert!(is_taken_in_time, "the snapshot waits for the coalesce");
}
