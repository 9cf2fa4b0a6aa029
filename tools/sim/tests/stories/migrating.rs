//! Reads at a migration's destination agree with each other before it has the disk, whatever the source does.

use paddock_gateway::WaitReason;
use paddock_known_issue::expect_failure;
use paddock_membership::Command;
use paddock_sim::story::{Block, Cluster, Ending, Guest, Sim, Traffic};
use paddock_wire::ReplyBody;

use crate::{MOMENT, monday, orphan_tuesday};

/// Names the second gateway as the destination, and opens the disk there.
fn open_at_destination(cluster: &mut Cluster, block: Block) -> Guest {
    let gateway = cluster.gateway(2);
    cluster.command(Command::Migrate { disk: block.disk, to: Some(cluster.gateway_id(gateway)) });
    cluster.wait_until(|cluster| cluster.disk(block).ownership.migration().is_some());
    cluster.open(gateway, block)
}

fn is_with_source(cluster: &Cluster, block: Block) -> bool {
    let source = cluster.gateway_id(cluster.gateway(1));
    cluster.disk(block).ownership.migration().is_some_and(|migration| migration.from == Some(source))
}

#[test]
fn a_write_that_a_dead_source_left_on_one_replica_does_not_appear_between_two_reads_at_the_destination() {
    let (mut cluster, source, block) = monday(Sim::new());
    let [reached, second, third] = cluster.replicas(block);
    let destination = open_at_destination(&mut cluster, block);
    cluster.intercept_all(Traffic::Resyncs);
    orphan_tuesday(&mut cluster, source, block, &[reached]);
    cluster.stop(source.gateway, Ending::PowerLoss);

    // Nobody has noticed yet that the source is dead.
    assert_eq!(cluster.read_from(&[second, third], destination, block), "monday");
    assert_eq!(cluster.read_from(&[reached, second], destination, block), "monday");
    assert!(is_with_source(&cluster, block));
}

#[test]
fn a_guest_that_has_moved_with_an_unclean_disk_settles_what_it_reads() {
    let (mut cluster, crashed, block) = monday(Sim::new());
    let [reached, second, third] = cluster.replicas(block);
    let unreached = cluster.intercept(Traffic::Io, &[crashed.gateway], &[second, third]);
    cluster.begin_write(crashed, block, "tuesday");
    cluster.wait_for_copy(reached, block, "tuesday");
    cluster.stop(crashed.gateway, Ending::PowerLoss);
    cluster.lose(unreached);
    cluster.stop(reached, Ending::Goodbye);
    cluster.launch(crashed.gateway);
    let source = cluster.open(crashed.gateway, block);
    let moved = open_at_destination(&mut cluster, block);

    // Only the source can settle the block, for as long as it has the disk open.
    let read = cluster.begin_read(moved, block);
    assert!(cluster.stalls(read));
    cluster.close(source);
    assert_eq!(cluster.finish(read), Ok("monday"));
    cluster.start(reached);
    assert_eq!(cluster.read_from(&[reached, second], moved, block), "monday");
    assert!(is_with_source(&cluster, block));
}

#[test]
fn a_destination_does_not_return_a_write_that_is_on_one_replica_so_far() {
    let (mut cluster, source, block) = monday(Sim::new());
    let [reached, second, third] = cluster.replicas(block);
    let destination = open_at_destination(&mut cluster, block);
    cluster.intercept_all(Traffic::Resyncs);
    cluster.intercept(Traffic::Io, &[destination.gateway], &[third]);
    let slow_read = cluster.intercept(Traffic::Io, &[destination.gateway], &[reached, second]);
    let read = cluster.begin_read(destination, block);
    cluster.wait_until(|cluster| cluster.has_intercepted(slow_read));
    let slow_write = cluster.intercept(Traffic::Io, &[source.gateway], &[second, third]);
    cluster.begin_write(source, block, "tuesday");
    cluster.wait_for_copy(reached, block, "tuesday");

    cluster.release(slow_read);
    cluster.wait_until(|cluster| {
        cluster.has_ended(read) || cluster.wait_reason(read) == Some(WaitReason::Source)
    });
    assert!(!cluster.has_ended(read), "a read of the other two replicas would go back to monday");
    cluster.release(slow_write);
    assert_eq!(cluster.finish(read), Ok("tuesday"));
}

#[test]
fn a_destination_reads_beside_a_source_that_goes_on_writing_while_a_replica_is_away() {
    let (mut cluster, source, block) = monday(Sim::new());
    let destination = open_at_destination(&mut cluster, block);
    cluster.stop(cluster.replicas(block)[0], Ending::Goodbye);
    let generation = cluster.disk(block).generation;

    for word in ["tuesday", "wednesday"] {
        cluster.write(source, block, word);
        assert_eq!(cluster.read(destination, block), word);
    }
    assert_eq!(cluster.disk(block).generation, generation, "the source was interrupted");
}

#[test]
fn a_guest_that_has_moved_and_only_reads_is_answered_no_more_once_its_disk_has_been_taken() {
    for evicts in [false, true] {
        let (mut cluster, source, block) = monday(Sim::new());
        let moved = open_at_destination(&mut cluster, block);
        cluster.close(source);
        cluster.wait_until(|cluster| cluster.disk(block).ownership.owner().is_none());
        assert_eq!(cluster.read(moved, block), "monday");
        cluster.intercept(Traffic::Events, &cluster.everyone(), &[moved.gateway]);

        let host = cluster.gateway_id(moved.gateway);
        cluster.command(if evicts {
            Command::Evict { host, force: false }
        } else {
            Command::TakeOver { disk: block.disk }
        });
        cluster.wait_until(|cluster| cluster.disk(block).ownership.destination().is_none());
        cluster.run_for(MOMENT);

        let read = cluster.begin_read(moved, block);
        assert!(cluster.stalls(read) || cluster.finish(read).is_err(), "the former host was answered");
    }
}

#[test]
fn a_write_that_a_fenced_source_holds_for_a_guest_that_has_ended_does_not_appear_at_the_destination() {
    let (mut cluster, source, block) = monday(Sim::new());
    let destination = open_at_destination(&mut cluster, block);
    let cuts = [Traffic::Io, Traffic::Events, Traffic::Heartbeats]
        .map(|traffic| cluster.intercept(traffic, &[source.gateway], &cluster.nodes()));
    cluster.begin_write(source, block, "tuesday");
    cluster.run_for(MOMENT);
    cluster.close(source);
    assert_eq!(cluster.read(destination, block), "monday");

    for cut in cuts {
        cluster.release(cut);
    }
    cluster.wait_until(|cluster| cluster.disk(block).ownership.owner().is_none());
    assert_eq!(cluster.read(destination, block), "monday");
}

#[test]
fn a_destination_waits_for_the_last_write_of_a_guest_that_joined_a_background_attachment() {
    let (mut cluster, crashed, block) = monday(Sim::new());
    let [host, second, third] = cluster.replicas(block);
    let gateway = cluster.gateway_id(host);
    cluster.stop(crashed.gateway, Ending::PowerLoss);
    cluster.command(Command::TakeOver { disk: block.disk });
    // The consistency check cannot end, so the node keeps the disk attached for the snapshot.
    let check = cluster.intercept(Traffic::Io, &[host], &[second, third]);
    cluster.command(Command::Snapshot { disk: block.disk, name: "daily".into() });
    cluster.wait_until(|cluster| cluster.disk(block).attachment.is_some_and(|it| it.gateway == gateway));
    let source = cluster.open(host, block);
    cluster.release(check);
    cluster.wait_until(|cluster| !cluster.disk(block).history.snapshots.is_empty());
    let destination = open_at_destination(&mut cluster, block);

    cluster.intercept_all(Traffic::Resyncs);
    cluster.intercept(Traffic::Io, &[destination.gateway], &[host]);
    let stall = cluster.intercept(Traffic::Io, &[host], &[second, third]);
    cluster.begin_write(source, block, "tuesday");
    cluster.run_for(MOMENT);
    cluster.close(source);
    cluster.run_for(MOMENT);
    let read = cluster.begin_read(destination, block);
    cluster.run_for(MOMENT);
    cluster.release(stall);

    let first = cluster.finish(read).unwrap();
    cluster.wait_until(|cluster| cluster.disk(block).ownership.owner().is_none());
    cluster.run_for(MOMENT);
    assert_eq!(cluster.read(destination, block), first, "the block has changed between two reads");
}

#[test]
fn a_destination_reads_once_a_stalled_write_of_the_source_has_ended() {
    let (mut cluster, source, block) = monday(Sim::new());
    let [reached, second, third] = cluster.replicas(block);
    let destination = open_at_destination(&mut cluster, block);
    cluster.intercept_all(Traffic::Resyncs);
    let stall = cluster.intercept(Traffic::Io, &[source.gateway], &[second, third]);
    cluster.begin_write(source, block, "tuesday");
    cluster.wait_for_copy(reached, block, "tuesday");

    let read = cluster.begin_read(destination, block);
    assert!(cluster.stalls(read));
    cluster.release(stall);
    assert_eq!(cluster.finish(read), Ok("tuesday"));
}

#[test]
fn a_destination_that_is_broken_into_cannot_write_behind_an_absent_source_that_is_not_barred() {
    let (mut cluster, source, block) = monday(Sim::new());
    let destination = open_at_destination(&mut cluster, block);
    cluster.stop(source.gateway, Ending::PowerLoss);
    assert_eq!(cluster.read(destination, block), "monday");

    let forgery = cluster.forgery(block, "forged");
    let answers = cluster.replicas(block).map(|node| cluster.forge(destination.gateway, node, forgery));

    let is_barred = cluster.state().is_barred("web-1", cluster.gateway_id(source.gateway));
    expect_failure("has written behind the source", || {
        let is_stored = answers.iter().any(ReplyBody::is_done);
        assert!(is_barred || !is_stored, "the destination has written behind the source");
    });
}
