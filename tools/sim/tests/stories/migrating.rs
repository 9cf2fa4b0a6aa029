//! Reads at a migration's destination agree with each other before it has the disk, whatever the source does.

use std::num::NonZeroU64;
use std::time::Duration;

use paddock_gateway::{IoError, OpenError, WaitReason};
use paddock_known_issue::expect_failure;
use paddock_membership::{Command, Event, Limits, Role};
use paddock_sim::story::{Block, Cluster, Ending, Guest, Interception, Sim, Thread, Traffic};
use paddock_wire::ReplyBody;

use crate::ownership::{connect_beside, is_revoked, monday_in_a_program, monday_over_tcp};
use crate::{MOMENT, minutes, monday, orphan_tuesday, seven_nodes};

/// Names the second gateway as the destination, and opens the disk there.
pub(crate) fn open_at_destination(cluster: &mut Cluster, block: Block) -> Guest {
    let gateway = cluster.gateway(2);
    cluster.command(Command::Migrate { disk: block.disk, to: Some(cluster.gateway_id(gateway)) });
    cluster.wait_until(|cluster| cluster.disk(block).ownership.migration().is_some());
    cluster.open(gateway, block)
}

pub(crate) fn cut_off(cluster: &mut Cluster, guest: Guest) -> [Interception; 3] {
    [Traffic::Io, Traffic::Events, Traffic::Heartbeats]
        .map(|traffic| cluster.intercept(traffic, &[guest.gateway], &cluster.nodes()))
}

/// Ends the cuts, and gives the gateway time to return. It sees none of the views in between.
pub(crate) fn come_back(cluster: &mut Cluster, cuts: [Interception; 3]) {
    for cut in cuts {
        cluster.lose(cut);
    }
    cluster.run_for(cluster.lease() * 3);
}

pub(crate) fn cancel(cluster: &mut Cluster, block: Block) {
    cluster.command(Command::Migrate { disk: block.disk, to: None });
    cluster.wait_until(|cluster| cluster.disk(block).ownership.migration().is_none());
}

fn await_release(cluster: &mut Cluster, guest: Guest, block: Block) {
    cluster.wait_until(|cluster| cluster.disk(block).ownership.attachments().all(|it| it.key != guest.key));
}

fn is_with_source(cluster: &Cluster, block: Block) -> bool {
    let source = cluster.gateway_id(cluster.gateway(1));
    let ownership = &cluster.disk(block).ownership;
    ownership.migration().is_some() && ownership.writer().is_some_and(|writer| writer.host == source)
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
    let first = cluster.read_from(&[second, third], destination, block);
    assert_eq!(cluster.read_from(&[reached, second], destination, block), first);
    assert_eq!(cluster.read_from(&[reached, third], destination, block), first);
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
    cluster.intercept_all(Traffic::ConsistencyChecks);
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
}

/// The source's next process releases the disk, and never attaches it.
#[test]
fn a_destination_settles_what_it_reads_although_a_source_that_has_died_is_still_attached() {
    for is_opened_first in [false, true] {
        let (mut cluster, crashed, block) = monday(Sim::new());
        let [reached, second, third] = cluster.replicas(block);
        cluster.intercept_all(Traffic::Resyncs);
        let early = is_opened_first.then(|| open_at_destination(&mut cluster, block));
        let unreached = cluster.intercept(Traffic::Io, &[crashed.gateway], &[second, third]);
        cluster.begin_write(crashed, block, "tuesday");
        cluster.wait_for_copy(reached, block, "tuesday");
        cluster.stop(crashed.gateway, Ending::PowerLoss);
        cluster.lose(unreached);
        cluster.end_process(crashed);
        cluster.launch(crashed.gateway);
        await_release(&mut cluster, crashed, block);
        let moved = early.unwrap_or_else(|| open_at_destination(&mut cluster, block));

        let first_read = cluster.read_from(&[second, third], moved, block);
        cluster.write(moved, block.plus(1), "wednesday");

        assert_eq!(cluster.read_from(&[reached, second], moved, block), first_read);
    }
}

#[test]
fn a_destination_settles_what_it_reads_although_its_own_predecessor_is_still_attached() {
    let (mut cluster, crashed, block) = monday(Sim::new());
    let [reached, second, third] = cluster.replicas(block);
    cluster.intercept_all(Traffic::Resyncs);
    let unreached = cluster.intercept(Traffic::Io, &[crashed.gateway], &[second, third]);
    cluster.begin_write(crashed, block, "tuesday");
    cluster.wait_for_copy(reached, block, "tuesday");
    cluster.stop(crashed.gateway, Ending::PowerLoss);
    cluster.lose(unreached);
    cluster.end_process(crashed);
    cluster.launch(crashed.gateway);
    cluster.wait_until(|cluster| cluster.disk(block).ownership.owner().is_none());
    cluster.run_for(MOMENT);
    cluster.command(Command::Migrate { disk: block.disk, to: Some(cluster.gateway_id(crashed.gateway)) });
    cluster.wait_until(|cluster| cluster.disk(block).ownership.migration().is_some());
    let moved = cluster.open(crashed.gateway, block);

    let first_read = cluster.read_from(&[second, third], moved, block);
    cluster.write(moved, block.plus(1), "wednesday");

    assert_eq!(cluster.read_from(&[reached, second], moved, block), first_read);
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
        await_release(&mut cluster, source, block);
        assert_eq!(cluster.read(moved, block), "monday");
        cluster.intercept(Traffic::Events, &cluster.everyone(), &[moved.gateway]);

        let host = cluster.gateway_id(moved.gateway);
        cluster.command(if evicts {
            Command::Evict { host, force: false }
        } else {
            Command::TakeOver { disk: block.disk }
        });
        await_release(&mut cluster, moved, block);
        cluster.run_for(MOMENT);

        let read = cluster.begin_read(moved, block);
        assert!(cluster.stalls(read) || cluster.finish(read).is_err(), "the former host was answered");
    }
}

#[test]
fn a_write_that_a_fenced_source_holds_for_a_guest_that_has_ended_does_not_appear_at_the_destination() {
    let (mut cluster, source, block) = monday(Sim::new());
    let destination = open_at_destination(&mut cluster, block);
    let cuts = cut_off(&mut cluster, source);
    cluster.begin_write(source, block, "tuesday");
    cluster.run_for(MOMENT);
    cluster.close(source);
    assert_eq!(cluster.read(destination, block), "monday");

    for cut in cuts {
        cluster.release(cut);
    }
    await_release(&mut cluster, source, block);
    assert_eq!(cluster.read(destination, block), "monday");
}

#[test]
fn a_write_that_a_fenced_source_holds_for_a_guest_over_tcp_that_has_ended_unseen_does_not_appear_either() {
    let (mut cluster, source, block) = monday_over_tcp();
    let destination = open_at_destination(&mut cluster, block);
    let cuts = cut_off(&mut cluster, source);
    cluster.begin_write(source, block, "tuesday");
    cluster.run_for(MOMENT);
    cluster.abandon(source);
    assert_eq!(cluster.read(destination, block), "monday");

    for cut in cuts {
        cluster.release(cut);
    }
    cluster.run_for(cluster.lease() * 3);
    assert_eq!(cluster.read(destination, block), "monday");

    // Had the guest still been there, it would have gone on like this.
    let guest = cluster.reconnect(source, "web-1").unwrap();
    cluster.write(guest, block, "tuesday");
}

/// A source is cut off with a write, and `end` ends its guest. The destination reads the block, and closes the disk.
/// Then comes `meanwhile`, and the source returns. Returns what the destination reads after that.
fn read_again_after_source_has_returned(
    (mut cluster, source, block): (Cluster, Guest, Block),
    end: impl FnOnce(&mut Cluster, Guest),
    meanwhile: impl FnOnce(&mut Cluster, Block),
) -> &'static str {
    let destination = open_at_destination(&mut cluster, block);
    let cuts = cut_off(&mut cluster, source);
    cluster.begin_write(source, block, "tuesday");
    cluster.run_for(MOMENT);
    end(&mut cluster, source);
    assert_eq!(cluster.read(destination, block), "monday");
    cluster.close(destination);
    cluster.wait_until(|cluster| cluster.disk(block).ownership.standby().is_none());
    meanwhile(&mut cluster, block);

    come_back(&mut cluster, cuts);
    let destination = open_at_destination(&mut cluster, block);
    cluster.read(destination, block)
}

#[test]
fn an_ended_guest_s_write_does_not_appear_while_the_destination_has_closed_the_disk() {
    let (local, over_tcp) = (monday(Sim::new()), monday_over_tcp());
    assert_eq!(read_again_after_source_has_returned(local, Cluster::close, |_, _| {}), "monday");
    assert_eq!(read_again_after_source_has_returned(over_tcp, Cluster::abandon, |_, _| {}), "monday");
}

#[test]
fn an_ended_guest_s_write_does_not_appear_after_a_migration_whose_destination_has_read_is_cancelled() {
    for end in [Cluster::close, Cluster::hang_up_on_gateway] {
        let read = read_again_after_source_has_returned(monday(Sim::new()), end, cancel);
        assert_eq!(read, "monday", "the write has appeared");
    }
    assert_eq!(read_again_after_source_has_returned(monday_over_tcp(), Cluster::abandon, cancel), "monday");
}

#[test]
fn an_ended_guest_s_write_does_not_appear_after_a_destination_that_has_read_is_evicted() {
    let evict = |cluster: &mut Cluster, block: Block| {
        let host = cluster.gateway_id(cluster.gateway(2));
        cluster.command(Command::Evict { host, force: true });
        cluster.wait_until(|cluster| cluster.disk(block).ownership.migration().is_none());
    };
    assert_eq!(read_again_after_source_has_returned(monday(Sim::new()), Cluster::close, evict), "monday");
}

/// The host in the middle never sees that it has been a source.
#[test]
fn an_ended_guest_s_first_write_at_a_destination_does_not_appear_after_the_next_destination_has_read() {
    let (mut cluster, source, block) = monday(Sim::new());
    let name_source = Command::Migrate { disk: block.disk, to: Some(cluster.gateway_id(source.gateway)) };
    let gateway = cluster.gateway(2);
    cluster.command(Command::Migrate { disk: block.disk, to: Some(cluster.gateway_id(gateway)) });
    cluster.wait_until(|cluster| cluster.disk(block).ownership.migration().is_some());
    let moved = cluster.open_as(2, gateway, "web-1").unwrap();
    cluster.close(source);
    await_release(&mut cluster, source, block);
    let cuts = cut_off(&mut cluster, moved);
    cluster.begin_write(moved, block, "tuesday");
    cluster.run_for(MOMENT);
    cluster.abandon(moved);

    cluster.command(name_source);
    cluster.wait_until(|cluster| cluster.disk(block).ownership.migration().is_some());
    let next = cluster.open(source.gateway, block);
    assert_eq!(cluster.read(next, block), "monday");
    cluster.close(next);
    cluster.wait_until(|cluster| cluster.disk(block).ownership.standby().is_none());
    cancel(&mut cluster, block);

    come_back(&mut cluster, cuts);
    let guest = cluster.reconnect(moved, "web-1").unwrap();
    assert_eq!(cluster.read(guest, block), "monday");
}

#[test]
fn a_running_guest_s_write_goes_on_after_a_migration_that_its_source_has_missed() {
    let (mut cluster, source, block) = monday(Sim::new());
    let destination = open_at_destination(&mut cluster, block);
    let cuts = cut_off(&mut cluster, source);
    let write = cluster.begin_write(source, block, "tuesday");
    assert_eq!(cluster.read(destination, block), "monday");
    cancel(&mut cluster, block);

    come_back(&mut cluster, cuts);
    assert!(cluster.finish(write).is_ok());
    assert_eq!(cluster.read(source, block), "tuesday");
}

#[test]
fn an_ended_guest_s_write_that_waits_for_the_disk_s_limit_does_not_appear_at_the_destination() {
    const WRITES: u64 = 40;
    let (mut cluster, source, block) = monday(Sim::new());
    let destination = open_at_destination(&mut cluster, block);
    let limits = Limits { operations_per_second: NonZeroU64::new(1), ..Limits::default() };
    cluster.command(Command::LimitDisk { disk: block.disk, limits });
    cluster.run_for(MOMENT);
    let cuts = cut_off(&mut cluster, source);
    for _ in 0..WRITES {
        cluster.begin_write(source, block, "tuesday");
    }
    cluster.run_for(MOMENT);
    cluster.hang_up_on_gateway(source);
    assert_eq!(cluster.read(destination, block), "monday");

    come_back(&mut cluster, cuts);
    assert_eq!(cluster.read(destination, block), "monday");
}

#[test]
fn an_ended_guest_s_write_that_was_still_in_its_socket_does_not_appear_at_the_destination() {
    let (mut cluster, source, block) = monday(Sim::new());
    let destination = open_at_destination(&mut cluster, block);
    cluster.hang_up_on_gateway(source);
    assert_eq!(cluster.read(destination, block), "monday");

    cluster.begin_write(source, block, "tuesday");
    cluster.run_for(MOMENT);
    assert_eq!(cluster.read(destination, block), "monday");
}

#[test]
fn a_write_that_a_replaced_connection_delivers_after_the_destination_has_read_does_not_appear() {
    let (mut cluster, replaced, block) = monday_over_tcp();
    let destination = open_at_destination(&mut cluster, block);
    cluster.abandon(replaced);
    let source = connect_beside(&mut cluster, replaced, block);
    assert_eq!(cluster.read(destination, block), "monday");

    cluster.begin_write(replaced, block, "tuesday");
    cluster.run_for(MOMENT);
    assert_eq!(cluster.read(destination, block), "monday");
    cluster.write(source, block, "wednesday");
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
    let has_claim = cluster.disk(block).ownership.attachments().any(|it| it.key == source.key);
    assert!(has_claim, "the source has released the disk while its write can still land");
    let read = cluster.begin_read(destination, block);
    cluster.run_for(MOMENT);
    cluster.release(stall);

    let first = cluster.finish(read).unwrap();
    await_release(&mut cluster, source, block);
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

    let is_barred = cluster.state().owners().is_barred("web-1", cluster.gateway_id(source.gateway));
    let is_stored = answers.iter().any(ReplyBody::is_done);
    assert!(is_barred || !is_stored, "the destination has written behind the source");
}

#[test]
fn a_destination_that_is_broken_into_cannot_attach_the_disk_of_an_absent_source() {
    let (mut cluster, source, block) = monday(Sim::new());
    let destination = open_at_destination(&mut cluster, block);
    cluster.intercept_all(Traffic::ConsistencyChecks);
    cluster.stop(source.gateway, Ending::PowerLoss);
    cluster.run_for(cluster.lease() * 2);

    let disk = cluster.disk(block);
    let to = disk.ownership.standby().unwrap().process().unwrap();
    let attach = Event::Attach { disk: disk.id, to, replaces: disk.generation };
    cluster.propose_as(destination.gateway, attach);
    assert!(!cluster.comes_within(MOMENT, |cluster| cluster.disk(block).attachment == Some(to)));
}

/// The source reads monday from two replicas, and writes it again to outrank any orphan on the third. That write
/// is held up, and meanwhile a resync spreads the orphan.
fn read_beside_a_repair_that_undoes_a_spread_orphan(is_checked_meanwhile: bool) {
    let (mut cluster, crashed, block) = monday(Sim::new());
    let replicas @ [reached, second, third] = cluster.replicas(block);
    let resyncs = cluster.intercept_all(Traffic::Resyncs);
    let check = cluster.intercept_all(Traffic::ConsistencyChecks);
    let unreached = cluster.intercept(Traffic::Io, &[crashed.gateway], &[second, third]);
    cluster.begin_write(crashed, block, "tuesday");
    cluster.wait_for_copy(reached, block, "tuesday");
    cluster.stop(crashed.gateway, Ending::PowerLoss);
    cluster.lose(unreached);
    let session =
        |cluster: &Cluster| cluster.state().gateway(cluster.gateway_id(crashed.gateway)).unwrap().session;
    let of_crashed = session(&cluster);
    cluster.launch(crashed.gateway);
    let source = cluster.open(crashed.gateway, block);
    // A hello that is logged later would overtake the operator's command.
    cluster.wait_until(|cluster| session(cluster) != of_crashed);
    let destination = open_at_destination(&mut cluster, block);

    let repair = cluster.intercept(Traffic::Writes, &[source.gateway], &replicas);
    let unheard = cluster.intercept(Traffic::Io, &[source.gateway], &[reached]);
    let at_source = cluster.begin_read(source, block);
    cluster.wait_until(|cluster| cluster.has_intercepted(repair));
    cluster.lose(unheard);
    cluster.release(resyncs);
    cluster.wait_for_copy(second, block, "tuesday");
    cluster.wait_for_copy(third, block, "tuesday");
    if is_checked_meanwhile {
        cluster.release(check);
        cluster.run_for(cluster.lease());
    }

    let read = cluster.begin_read(destination, block);
    cluster.run_for(MOMENT);
    cluster.release(repair);
    assert_eq!(cluster.finish(at_source), Ok("monday"));
    assert_eq!(cluster.finish(read), Ok("monday"));
}

#[test]
fn a_destination_does_not_return_an_orphan_that_a_read_at_the_source_is_undoing() {
    read_beside_a_repair_that_undoes_a_spread_orphan(false);
}

#[test]
fn a_disk_is_not_clean_while_a_read_is_undoing_an_orphan_that_has_spread() {
    read_beside_a_repair_that_undoes_a_spread_orphan(true);
}

/// The write keeps the rest of its block as it has read that, and so undoes an orphan as a repair does.
#[test]
fn a_disk_is_not_clean_while_a_partial_write_is_undoing_an_orphan_that_has_spread() {
    let (mut cluster, crashed, half) = monday(Sim::new().half_blocks());
    let replicas @ [reached, second, third] = cluster.replicas(half);
    let resyncs = cluster.intercept_all(Traffic::Resyncs);
    let check = cluster.intercept_all(Traffic::ConsistencyChecks);
    let unreached = cluster.intercept(Traffic::Writes, &[crashed.gateway], &[second, third]);
    cluster.begin_write(crashed, half, "tuesday");
    cluster.wait_for_copy(reached, half, "tuesday");
    cluster.stop(crashed.gateway, Ending::PowerLoss);
    cluster.lose(unreached);
    cluster.launch(crashed.gateway);
    let guest = cluster.open(crashed.gateway, half);

    let held = cluster.intercept(Traffic::Writes, &[guest.gateway], &replicas);
    let unheard = cluster.intercept(Traffic::Io, &[guest.gateway], &[reached]);
    let write = cluster.begin_write(guest, half.plus(1), "neighbour");
    cluster.wait_until(|cluster| cluster.has_intercepted(held));
    cluster.lose(unheard);
    cluster.release(resyncs);
    cluster.wait_for_copy(second, half, "tuesday");
    cluster.wait_for_copy(third, half, "tuesday");
    cluster.release(check);
    assert!(!cluster.comes_within(cluster.lease(), |cluster| cluster.is_clean(half)));

    cluster.release(held);
    assert!(cluster.finish(write).is_ok());
    cluster.wait_until(|cluster| cluster.is_clean(half));
    assert_eq!(cluster.read(guest, half), "monday");
}

/// The simulator's clock is the same on a busy machine, unlike that of the test with a real guest.
#[test]
fn a_guest_s_first_write_after_it_has_moved_takes_at_most_200_ms_even_with_a_node_stopped() {
    for stopped in [None, Some(0), Some(1), Some(2)] {
        let (mut cluster, source, block) = monday(seven_nodes());
        if let Some(replica) = stopped {
            cluster.stop(cluster.replicas(block)[replica], Ending::Goodbye);
            cluster.run_for(cluster.lease() * 2);
        }
        let destination = open_at_destination(&mut cluster, block);
        cluster.write(source, block, "tuesday");

        let began = cluster.age();
        cluster.write(destination, block, "wednesday");
        let pause = cluster.age() - began;
        assert!(pause <= Duration::from_millis(200), "the write took {pause:?}");
    }
}

#[test]
fn a_stalled_read_at_the_source_does_not_hold_up_the_switch_over() {
    let (mut cluster, source, block) = monday(Sim::new());
    let destination = open_at_destination(&mut cluster, block);
    let [_, unreachable @ ..] = cluster.replicas(block);
    cluster.intercept(Traffic::Io, &[source.gateway], &unreachable);
    let read = cluster.begin_read(source, block);
    assert!(cluster.stalls(read));

    let (generation, write) =
        (cluster.disk(block).generation, cluster.begin_write(destination, block, "tuesday"));
    cluster.wait_until(|cluster| cluster.disk(block).generation > generation);
    assert!(!is_with_source(&cluster, block), "the source has attached anew for a read that wrote nothing");
    assert_eq!(cluster.finish(write), Ok(""));
    assert_eq!(cluster.finish(read), Err(IoError::Fenced));
    cluster.wait_until(|cluster| cluster.is_clean(block));
}

/// The source's client may be a guest that was about to move, and the source cannot know that it has ended.
#[test]
fn a_source_that_opens_the_disk_anew_takes_it_from_a_destination_only_after_its_hold() {
    for is_hold_over in [false, true] {
        let (mut cluster, source, block) = monday(Sim::new());
        cluster.command(Command::SetHold(minutes(1)));
        let destination = open_at_destination(&mut cluster, block);
        assert_eq!(cluster.read(destination, block), "monday");
        cluster.stop(destination.gateway, Ending::Kill);
        cluster.run_for(if is_hold_over { minutes(2) } else { cluster.lease() * 2 });
        // While the source's guest stays connected, the destination loses nothing.
        cluster.write(source, block, "tuesday");
        assert!(!is_revoked(&cluster, destination));

        cluster.disconnect(source);
        await_release(&mut cluster, source, block);
        let at_source = cluster.reconnect(source, "web-1");
        cluster.launch(destination.gateway);
        let at_destination = cluster.reconnect(destination, "web-1");

        assert_eq!((at_source.is_ok(), at_destination.is_ok()), (is_hold_over, !is_hold_over));
    }
}

/// A guest has moved and has not written yet. Returns a reader that it has left behind at the source, and the guest.
fn moved_away_from_a_reader() -> (Cluster, Guest, Guest, Block) {
    let (mut cluster, source, block) = monday(Sim::new());
    cluster.command(Command::SetHold(minutes(1)));
    let token = cluster.issue(source.gateway, block, Role::Reader);
    let reader = cluster.open_with(token, source.gateway, "web-1").unwrap();
    let moved = open_at_destination(&mut cluster, block);
    assert_eq!(cluster.read(moved, block), "monday");
    cluster.close(source);
    (cluster, reader, moved, block)
}

#[test]
fn a_reader_at_the_source_lets_no_second_guest_in() {
    let (mut cluster, reader, moved, block) = moved_away_from_a_reader();
    assert!(matches!(cluster.try_open(reader.gateway, block), Err(OpenError::InUse { .. })));
    cluster.write(moved, block, "tuesday");
    let read = cluster.begin_read(reader, block);
    assert_eq!(cluster.finish(read), Err(IoError::Fenced));
}

#[test]
fn a_reader_at_the_source_does_not_get_the_disk_back_by_reconnecting() {
    for has_restarted in [false, true] {
        let (mut cluster, reader, moved, block) = moved_away_from_a_reader();
        cluster.wait_until(|cluster| cluster.disk(block).ownership.migration().is_none());
        if has_restarted {
            cluster.stop(reader.gateway, Ending::Kill);
            cluster.launch(reader.gateway);
        }
        assert!(matches!(cluster.reconnect(reader, "web-1"), Err(OpenError::ReadElsewhere { .. })));
        assert_eq!(cluster.read(moved, block), "monday");
        cluster.write(moved, block.plus(1), "wednesday");
    }
}

/// The second guest came before the migration began, and waits because the first may be a mere inspection.
#[test]
fn a_guest_that_waits_at_the_source_does_not_become_the_writer_when_the_first_moves() {
    let (mut cluster, earlier, block) = monday(Sim::new());
    cluster.close(earlier);
    cluster.run_for(minutes(1));
    let source = cluster.open(earlier.gateway, block);
    let waiting = cluster.begin_open(source.gateway, block);
    let moved = open_at_destination(&mut cluster, block);
    cluster.close(source);

    assert!(matches!(cluster.finish_open(waiting), Err(OpenError::InUse { .. })));
    assert_eq!(cluster.read(moved, block), "monday");
    cluster.write(moved, block.plus(1), "wednesday");
}

#[test]
fn a_guest_that_starts_beside_a_reader_after_the_destination_s_hold_keeps_the_moved_guest_out() {
    let (mut cluster, reader, moved, block) = moved_away_from_a_reader();
    cluster.stop(moved.gateway, Ending::Kill);
    cluster.run_for(minutes(2));
    let next = cluster.open(reader.gateway, block);
    cluster.write(next, block, "tuesday");
    cluster.launch(moved.gateway);
    assert!(matches!(cluster.reconnect(moved, "web-1"), Err(OpenError::Revoked { .. })));
}

/// The guest has closed its newer connection itself, so only the hang-up on the older one shows that it will be back.
#[test]
fn a_source_keeps_its_disk_although_its_gateway_has_hung_up_on_the_connection_that_it_kept() {
    let (mut cluster, older, block) = monday_in_a_program();
    open_at_destination(&mut cluster, block);
    let newer = cluster.reconnect(older, "web-1").unwrap();
    cluster.write(newer, block, "tuesday");
    cluster.disconnect(newer);
    let overwrite = cluster.begin_write(older, block, "wednesday");
    assert!(cluster.stalls(overwrite) || cluster.finish(overwrite).is_err());
    assert!(cluster.disk(block).ownership.owner().is_some(), "the running guest's disk was released");
}

#[test]
fn a_source_keeps_its_disk_although_its_gateway_has_hung_up_on_all_its_connections() {
    let (mut cluster, older, block) = monday_in_a_program();
    cluster.command(Command::SetHold(cluster.lease()));
    let destination = open_at_destination(&mut cluster, block);
    let newer = cluster.reconnect(older, "web-1").unwrap();
    cluster.write(older, block.plus(1), "tuesday");
    cluster.write(newer, block, "tuesday");
    for (connection, block) in [(newer, block.plus(1)), (older, block)] {
        let overwrite = cluster.begin_write(connection, block, "wednesday");
        assert!(cluster.stalls(overwrite) || cluster.finish(overwrite).is_err());
    }
    assert!(cluster.disk(block).ownership.owner().is_some(), "the running guest's disk was released");

    cluster.stop(destination.gateway, Ending::Kill);
    cluster.run_for(cluster.lease() * 4);
    cluster.reconnect(older, "web-1").unwrap();
    cluster.launch(destination.gateway);
    assert!(cluster.reconnect(destination, "web-1").is_ok(), "the destination was barred");
}

#[test]
fn a_destination_whose_guest_ends_while_its_first_write_waits_lets_the_disk_go() {
    let (mut cluster, source, block) = monday(Sim::new());
    let destination = open_at_destination(&mut cluster, block);
    cluster.pause(source.gateway, &[Thread::Gateway]);
    cluster.begin_write(destination, block, "tuesday");
    cluster.wait_until(|cluster| cluster.state().is_switching_over(cluster.disk(block)));
    cluster.break_connection(destination);
    cluster.wait_until(|cluster| !cluster.state().is_switching_over(cluster.disk(block)));
    cluster.resume(source.gateway);
    cluster.end_process(destination);

    let has_let_go = |cluster: &Cluster| cluster.disk(block).ownership.standby().is_none();
    assert!(cluster.comes_within(minutes(1), has_let_go), "the destination keeps its standby");
    assert_eq!(cluster.read(source, block), "monday");
}

#[test]
fn a_destination_takes_no_disk_from_a_running_guest_for_the_write_of_one_that_has_ended() {
    let (mut cluster, source, block) = monday(Sim::new());
    let destination = open_at_destination(&mut cluster, block);
    let cuts = cut_off(&mut cluster, destination);
    cluster.begin_write(destination, block, "tuesday");
    cluster.run_for(MOMENT);
    cluster.hang_up_on_gateway(destination);
    cluster.write(source, block, "wednesday");

    come_back(&mut cluster, cuts);
    assert!(is_with_source(&cluster, block), "the disk has moved");
    assert_eq!(cluster.read(source, block), "wednesday");
}

#[test]
fn a_request_for_the_disk_that_is_logged_after_its_guest_has_ended_takes_no_disk_for_the_next_client() {
    let (mut cluster, source, block) = monday(Sim::new());
    let ended = open_at_destination(&mut cluster, block);
    let proposals = cluster.intercept(Traffic::Events, &[ended.gateway], &cluster.nodes());
    cluster.begin_write(ended, block, "tuesday");
    cluster.run_for(MOMENT);
    cluster.close(ended);
    cluster.write(source, block, "wednesday");
    let next = cluster.begin_open(ended.gateway, block);
    cluster.run_for(MOMENT);

    cluster.release(proposals);
    cluster.finish_open(next).unwrap();
    assert_eq!(cluster.read(next, block), "wednesday");
    assert!(is_with_source(&cluster, block), "the disk has moved");
    cluster.write(source, block, "thursday");

    cluster.write(next, block, "friday");
    assert!(!is_with_source(&cluster, block), "a later write has not moved the disk");
}

/// A guest's first write waits at a destination, where a second connection keeps the standby connected. The source detaches the
/// disk for it while the destination hears of no event. Returns the source's guest, the destination's, and that cut.
fn with_a_detached_source() -> (Cluster, Guest, Guest, Block, Interception) {
    let (mut cluster, source, block) = monday(Sim::new());
    let destination = open_at_destination(&mut cluster, block);
    cluster.reconnect(destination, "web-1").unwrap();
    cluster.run_for(cluster.lease());
    let unheard = cluster.intercept(Traffic::Events, &cluster.nodes(), &[destination.gateway]);
    cluster.begin_write(destination, block, "tuesday");
    cluster.wait_until(|cluster| cluster.disk(block).attachment.is_none());
    (cluster, source, destination, block, unheard)
}

#[test]
fn a_source_gets_back_the_disk_that_it_has_detached_for_a_guest_that_then_loses_its_connection() {
    for end in [Cluster::disconnect, Cluster::hang_up_on_gateway, Cluster::break_connection] {
        let (mut cluster, source, destination, block, unheard) = with_a_detached_source();
        end(&mut cluster, destination);
        let write = cluster.begin_write(source, block, "wednesday");
        cluster.run_for(MOMENT);

        cluster.lose(unheard);
        assert!(cluster.finish(write).is_ok(), "the running guest has lost its disk");
        assert!(is_with_source(&cluster, block));
    }
}

#[test]
fn a_request_for_the_disk_does_not_outlive_the_gateway_that_made_it() {
    let (mut cluster, source, destination, block, unheard) = with_a_detached_source();
    cluster.stop(destination.gateway, Ending::Kill);
    cluster.lose(unheard);
    cluster.launch(destination.gateway);
    let next = cluster.open(destination.gateway, block);

    assert_eq!(cluster.read(next, block), "monday");
    cluster.write(source, block, "wednesday");
}

/// The voters get the same events in a run in which the guest still waits, and must then move the disk.
#[test]
fn a_guest_that_ends_while_its_gateway_s_attachment_is_on_its_way_takes_no_disk() {
    let (mut cluster, _, destination, block, unheard) = with_a_detached_source();
    let attachment = cluster.intercept(Traffic::Events, &[destination.gateway], &cluster.nodes());
    cluster.release(unheard);
    cluster.run_for(MOMENT);
    cluster.disconnect(destination);
    cluster.run_for(MOMENT);

    cluster.release_in_order(attachment);
    cluster.run_for(MOMENT);
    let reader = cluster.reconnect(destination, "web-1").unwrap();
    assert_eq!(cluster.read(reader, block), "monday");
    let has_stayed = is_with_source(&cluster, block);
    expect_failure("has moved", || assert!(has_stayed, "the disk has moved"));
}

#[test]
fn an_ended_guest_s_first_write_at_a_destination_does_not_appear_after_the_source_has_read() {
    let (mut cluster, source, block) = monday(Sim::new());
    let destination = open_at_destination(&mut cluster, block);
    // This keeps the standby connected.
    let reader = cluster.reconnect(destination, "web-1").unwrap();
    let unheard = cluster.intercept(Traffic::Events, &cluster.nodes(), &[source.gateway]);
    cluster.begin_write(destination, block, "tuesday");
    cluster.wait_until(|cluster| cluster.state().is_switching_over(cluster.disk(block)));
    cluster.disconnect(destination);
    assert_eq!(cluster.read(source, block), "monday");

    cluster.release(unheard);
    assert_eq!(cluster.read(reader, block), "monday");
}

/// No process can tell this from a run in which that guest still waits for its write.
#[test]
fn the_unanswered_first_write_of_a_guest_over_tcp_that_has_ended_unseen_lands_after_the_source_has_read() {
    let (mut cluster, source, block) = monday(Sim::new());
    let reader = open_at_destination(&mut cluster, block);
    cluster.close(reader);
    let destination = cluster.open_as(2, reader.gateway, "web-1").unwrap();
    let unheard = cluster.intercept(Traffic::Events, &cluster.nodes(), &[source.gateway]);
    let write = cluster.begin_write(destination, block, "tuesday");
    cluster.wait_until(|cluster| cluster.state().is_switching_over(cluster.disk(block)));
    cluster.abandon(destination);
    assert_eq!(cluster.read(source, block), "monday");

    cluster.release(unheard);
    let outcome = cluster.finish(write);
    expect_failure("has landed", || assert!(outcome.is_err(), "the write has landed"));
}

/// A destination is cut off for longer than its hold, with its first write waiting. The source's gateway restarts
/// under its idle guest, which reconnects. Then comes `meanwhile`, and the destination returns.
fn first_write_after_a_long_cut(
    (mut cluster, source, block): (Cluster, Guest, Block),
    meanwhile: impl FnOnce(&mut Cluster, Guest, Block),
) -> Result<(), IoError> {
    cluster.command(Command::SetHold(cluster.lease()));
    let destination = open_at_destination(&mut cluster, block);
    let cuts = cut_off(&mut cluster, destination);
    let write = cluster.begin_write(destination, block, "tuesday");
    cluster.wait_until(|cluster| cluster.disk(block).ownership.standby().is_some_and(|it| !it.protects()));
    let source = restart_under(&mut cluster, source);
    meanwhile(&mut cluster, source, block);

    come_back(&mut cluster, cuts);
    cluster.finish(write).map(drop)
}

/// The guest's gateway is killed, and is away for longer than a hold of one lease. Returns the new connection.
fn restart_under(cluster: &mut Cluster, guest: Guest) -> Guest {
    cluster.stop(guest.gateway, Ending::Kill);
    cluster.run_for(cluster.lease() * 4);
    cluster.launch(guest.gateway);
    cluster.reconnect(guest, "web-1").unwrap()
}

#[test]
fn a_destination_that_was_cut_off_keeps_its_disk_however_the_source_s_idle_guest_loses_its_connection() {
    let restart = |cluster: &mut Cluster, source, _| _ = restart_under(cluster, source);
    let break_connection = |cluster: &mut Cluster, source, _| {
        cluster.break_connection(source);
        cluster.run_for(cluster.lease() * 4);
        cluster.reconnect(source, "web-1").unwrap();
    };
    assert_eq!(first_write_after_a_long_cut(monday(Sim::new()), restart), Ok(()));
    assert_eq!(first_write_after_a_long_cut(monday(Sim::new()), break_connection), Ok(()));
}

/// The source sees the same when the destination's host has died, and a new guest is started in its place.
#[test]
fn a_destination_that_was_cut_off_loses_its_disk_to_a_client_that_closes_it_at_the_source_and_opens_it_anew()
{
    let open_anew = |cluster: &mut Cluster, source, block| {
        cluster.disconnect(source);
        await_release(cluster, source, block);
        cluster.reconnect(source, "web-1").unwrap();
    };
    assert_eq!(first_write_after_a_long_cut(monday_in_a_program(), open_anew), Err(IoError::Fenced));
}

#[test]
fn a_source_that_hangs_up_on_a_guest_over_tcp_for_a_destination_s_read_keeps_its_disk() {
    let (mut cluster, source, block) = monday_over_tcp();
    cluster.command(Command::SetHold(cluster.lease()));
    let destination = open_at_destination(&mut cluster, block);
    let cuts = cut_off(&mut cluster, source);
    cluster.begin_write(source, block, "tuesday");
    cluster.abandon(source);
    assert_eq!(cluster.read(destination, block), "monday");
    cluster.stop(destination.gateway, Ending::Kill);
    come_back(&mut cluster, cuts);
    cluster.run_for(cluster.lease() * 4);

    let source = cluster.reconnect(source, "web-1").unwrap();
    cluster.write(source, block, "tuesday");
    cluster.launch(destination.gateway);
    assert!(cluster.reconnect(destination, "web-1").is_ok(), "the destination was barred");
}
