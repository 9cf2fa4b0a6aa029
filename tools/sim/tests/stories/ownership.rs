//! A disk belongs to a host: guests that reconnect, holds, bars and migrations.

use paddock_gateway::{IoError, OpenError};
use paddock_known_issue::expect_failure;
use paddock_membership::{Access, Command, Hold, Ownership};
use paddock_sim::story::{Block, Cluster, Ending, Guest, HostId, Sim, Traffic};

use crate::{MOMENT, minutes, monday};

/// The guest has written "monday" after a snapshot of the empty disk, and its gateway has been killed.
fn gateway_down() -> (Cluster, Guest, Block) {
    let mut cluster = Sim::new().start();
    let block = cluster.create_disk("web-1");
    cluster.command(Command::Snapshot { disk: block.disk, name: "empty".into() });
    cluster.wait_until(|cluster| !cluster.disk(block).history.snapshots.is_empty());
    let guest = cluster.open(cluster.gateway(1), block);
    cluster.write(guest, block, "monday");
    cluster.stop(guest.gateway, Ending::Kill);
    (cluster, guest, block)
}

#[test]
fn a_host_that_has_been_readmitted_opens_the_disk_at_once_although_a_voter_has_just_fallen_silent() {
    let (mut cluster, Guest { gateway, .. }, block) = monday(Sim::new());
    for voter in cluster.voters().repeat(8) {
        cluster.command(Command::TakeOver { disk: block.disk });
        cluster.run_for(MOMENT);
        let entries = cluster.intercept(Traffic::Events, &[voter], &[gateway]);
        cluster.readmit(gateway, block);

        cluster.open(gateway, block);

        cluster.release(entries);
    }
}

/// The guest's disk is migrating to the second gateway, where a client has it open.
fn migrating() -> (Cluster, [Guest; 2], Block) {
    let (mut cluster, source, block) = monday(Sim::new());
    let to = Some(cluster.gateway_id(cluster.gateway(2)));
    order(&mut cluster, Command::Migrate { disk: block.disk, to });
    let destination = cluster.open(cluster.gateway(2), block);
    (cluster, [source, destination], block)
}

pub(crate) fn monday_over_tcp() -> (Cluster, Guest, Block) {
    let mut cluster = Sim::new().start();
    let block = cluster.create_disk("web-1");
    let guest = cluster.open_from(1, cluster.gateway(1), "web-1").unwrap();
    cluster.write(guest, block, "monday");
    (cluster, guest, block)
}

/// Like [`monday`], for a program that is no hypervisor. A hypervisor that has lost a connection keeps its disk
/// until it ends, however its other connections count.
pub(crate) fn monday_in_a_program() -> (Cluster, Guest, Block) {
    let mut cluster = Sim::new().start();
    let block = cluster.create_disk("web-1");
    let guest = cluster.open_as_program(cluster.gateway(1), "web-1").unwrap();
    cluster.write(guest, block, "monday");
    cluster.settle();
    (cluster, guest, block)
}

/// A new process on the host reads "monday", and cannot write.
#[track_caller]
fn assert_only_reads(cluster: &mut Cluster, host: HostId, block: Block) {
    let second = cluster.try_open(host, block).unwrap();
    let write = cluster.begin_write(second, block, "tuesday");
    assert_eq!(cluster.finish(write), Err(IoError::ReadOnly));
    assert_eq!(cluster.read(second, block), "monday");
    cluster.close(second);
}

/// Returns once the command has been carried out or refused.
fn order(cluster: &mut Cluster, command: Command) {
    cluster.command(command);
    cluster.run_for(MOMENT);
}

fn restart_and_reconnect(cluster: &mut Cluster, guest: Guest) -> Result<Guest, OpenError> {
    cluster.stop(guest.gateway, Ending::Kill);
    cluster.launch(guest.gateway);
    cluster.reconnect(guest, "web-1")
}

#[track_caller]
fn assert_host_is_barred(opened: Result<Guest, OpenError>) {
    assert!(matches!(opened, Err(OpenError::HostBarred { .. })), "{opened:?}");
}

#[test]
fn a_guest_that_reconnects_after_a_take_over_is_refused_until_its_host_is_readmitted() {
    let (mut cluster, old, block) = monday(Sim::new());
    let new = cluster.take_over(cluster.gateway(2), block);
    cluster.write(new, block, "tuesday");
    cluster.close(new);
    cluster.wait_until(|cluster| cluster.disk(block).ownership == Ownership::Free);

    assert_host_is_barred(restart_and_reconnect(&mut cluster, old));
    cluster.readmit(old.gateway, block);
    let next = cluster.open(old.gateway, block);
    assert_eq!(cluster.read(next, block), "tuesday");
}

#[test]
fn a_replaced_guest_stays_out_when_its_host_is_readmitted_or_has_the_disk_attached() {
    for attaches in [true, false] {
        let (mut cluster, old, block) = gateway_down();
        let (disk, host) = (block.disk, cluster.gateway_id(old.gateway));
        order(&mut cluster, Command::TakeOver { disk });
        cluster.launch(old.gateway);
        if attaches {
            order(&mut cluster, Command::SetAccess { disk, access: Access::Only(host) });
        } else {
            cluster.readmit(old.gateway, block);
        }
        assert!(matches!(cluster.reconnect(old, "web-1"), Err(OpenError::ClientBarred { .. })));
        let next = cluster.open(old.gateway, block);
        cluster.write(next, block, "tuesday");

        cluster.end_process(old);
        cluster.wait_until(|cluster| cluster.state().bar("web-1", host).is_none());
    }
}

#[test]
fn a_replaced_guest_s_address_stays_out_after_an_attach_and_until_it_is_readmitted_by_force() {
    let (mut cluster, old, block) = monday_over_tcp();
    let (disk, host) = (block.disk, cluster.gateway_id(old.gateway));
    order(&mut cluster, Command::TakeOver { disk });
    order(&mut cluster, Command::SetAccess { disk, access: Access::Only(host) });
    assert!(matches!(restart_and_reconnect(&mut cluster, old), Err(OpenError::ClientBarred { .. })));

    order(&mut cluster, Command::Readmit { host, disk: None, force: true });
    cluster.open_from(1, old.gateway, "web-1").unwrap();
}

#[test]
fn an_evicted_host_s_disk_opens_elsewhere_at_once_and_never_again_for_its_guest() {
    let (mut cluster, old, block) = gateway_down();
    let host = cluster.gateway_id(old.gateway);
    order(&mut cluster, Command::Evict { host, force: false });
    let new = cluster.open(cluster.gateway(2), block);
    assert_eq!(cluster.read(new, block), "monday");
    cluster.close(new);
    assert_host_is_barred(restart_and_reconnect(&mut cluster, old));
}

#[test]
fn while_its_gateway_is_down_a_disk_is_not_opened_elsewhere_rolled_back_or_removed() {
    let (mut cluster, guest, block) = gateway_down();
    cluster.run_for(minutes(1));
    assert!(matches!(cluster.try_open(cluster.gateway(2), block), Err(OpenError::Held { .. })));
    order(&mut cluster, Command::RollBack { disk: block.disk, snapshot: "empty".into() });
    order(&mut cluster, Command::RemoveSnapshot { disk: block.disk, name: "empty".into() });
    order(&mut cluster, Command::RemoveDisk { disk: block.disk, force: false });

    let guest = restart_and_reconnect(&mut cluster, guest).unwrap();
    assert_eq!(cluster.read(guest, block), "monday");
}

#[test]
fn a_guest_gets_its_disk_back_long_after_the_hold_if_nobody_has_taken_it() {
    let (mut cluster, guest, block) = gateway_down();
    cluster.run_for(minutes(5));
    let guest = restart_and_reconnect(&mut cluster, guest).unwrap();
    assert_eq!(cluster.read(guest, block), "monday");
}

#[test]
fn a_dead_host_s_disk_opens_elsewhere_after_the_hold_and_that_bars_the_host() {
    let (mut cluster, old, block) = gateway_down();
    cluster.run_for(minutes(2) - cluster.lease());
    assert!(matches!(cluster.try_open(cluster.gateway(2), block), Err(OpenError::Held { .. })));
    cluster.run_for(cluster.lease() * 4);
    let new = cluster.open(cluster.gateway(2), block);
    cluster.write(new, block, "tuesday");
    cluster.close(new);
    assert_host_is_barred(restart_and_reconnect(&mut cluster, old));
}

#[test]
fn a_guest_does_not_reconnect_to_a_disk_that_was_rolled_back_after_the_hold() {
    let (mut cluster, guest, block) = gateway_down();
    cluster.run_for(minutes(3));
    order(&mut cluster, Command::RollBack { disk: block.disk, snapshot: "empty".into() });
    assert_host_is_barred(restart_and_reconnect(&mut cluster, guest));
}

#[test]
fn a_guest_does_not_reconnect_to_another_disk_of_the_same_name() {
    let (mut cluster, guest, block) = monday(Sim::new());
    order(&mut cluster, Command::RemoveDisk { disk: block.disk, force: true });
    cluster.create_disk("web-1");
    assert!(matches!(restart_and_reconnect(&mut cluster, guest), Err(OpenError::ClientBarred { .. })));
}

/// That holds whether or not the client's process ends too.
#[test]
fn closing_the_last_client_releases_a_disk_and_bars_nobody() {
    for close in [Cluster::close, Cluster::disconnect] {
        let (mut cluster, first, block) = monday(Sim::new());
        let second = cluster.open(first.gateway, block);
        close(&mut cluster, first);
        assert!(matches!(cluster.try_open(cluster.gateway(2), block), Err(OpenError::InUse { .. })));
        close(&mut cluster, second);
        let elsewhere = cluster.open(cluster.gateway(2), block);
        close(&mut cluster, elsewhere);
        cluster.open(first.gateway, block);
    }
}

#[test]
fn an_inspection_from_its_own_host_does_not_release_a_disk_whose_guest_has_yet_to_reconnect() {
    let (mut cluster, guest, block) = gateway_down();
    cluster.launch(guest.gateway);
    let look = cluster.try_open(guest.gateway, block).unwrap();
    cluster.close(look);
    cluster.run_for(MOMENT);
    assert!(matches!(cluster.try_open(cluster.gateway(2), block), Err(OpenError::Held { .. })));
}

#[test]
fn a_write_that_was_left_in_a_dead_connection_does_not_land_on_newer_data() {
    let (mut cluster, dead, block) = monday(Sim::new());
    cluster.abandon(dead);
    let guest = cluster.reconnect(dead, "web-1").unwrap();
    cluster.write(guest, block, "wednesday");
    let late = cluster.begin_write(dead, block, "tuesday");
    assert!(cluster.stalls(late));
    assert_eq!(cluster.read(guest, block), "wednesday");
}

#[test]
fn a_write_that_was_left_in_a_dead_connection_does_not_land_after_a_failover() {
    for dead_is_older in [true, false] {
        let (mut cluster, older, block) = monday(Sim::new());
        let newer = cluster.reconnect(older, "web-1").unwrap();
        let (dead, guest) = if dead_is_older { (older, newer) } else { (newer, older) };
        cluster.write(guest, block, "wednesday");
        let late = cluster.begin_write(dead, block, "tuesday");
        assert!(cluster.stalls(late));
        assert_eq!(cluster.read(guest, block), "wednesday");
    }
}

#[test]
fn a_write_that_was_left_in_a_dead_connection_does_not_change_what_the_next_has_read() {
    let (mut cluster, dead, block) = monday(Sim::new());
    let guest = cluster.reconnect(dead, "web-1").unwrap();
    assert_eq!(cluster.read(guest, block), "monday");
    let late = cluster.begin_write(dead, block, "tuesday");
    assert!(cluster.stalls(late));
    assert_eq!(cluster.read(guest, block), "monday");
}

#[test]
fn a_client_that_reconnects_before_its_gateway_sees_the_break_releases_its_disk_as_it_closes() {
    let (mut cluster, dead, block) = monday_in_a_program();
    let guest = cluster.reconnect(dead, "web-1").unwrap();
    cluster.write(guest, block, "tuesday");
    cluster.break_connection(dead);
    cluster.disconnect(guest);
    cluster.open(cluster.gateway(2), block);
}

#[test]
fn a_client_keeps_its_disk_when_the_gateway_hangs_up_on_its_last_connection_although_it_had_a_newer_one() {
    for (mut cluster, guest, block) in [monday_in_a_program(), monday_over_tcp()] {
        let newer = cluster.reconnect(guest, "web-1").unwrap();
        cluster.write(newer, block, "tuesday");
        cluster.disconnect(newer);
        let hung_up_on = cluster.begin_write(guest, block, "wednesday");
        assert!(cluster.stalls(hung_up_on));

        assert!(matches!(cluster.try_open(cluster.gateway(2), block), Err(OpenError::Held { .. })));
        let guest = cluster.reconnect(guest, "web-1").unwrap();
        cluster.write(guest, block, "wednesday");
        cluster.disconnect(guest);
        cluster.open(cluster.gateway(2), block);
    }
}

#[test]
fn a_migration_whose_guest_never_wrote_at_its_destination_does_not_let_a_second_guest_in_later() {
    let (mut cluster, [source, destination], block) = migrating();
    for guest in [source, destination] {
        cluster.disconnect(guest);
        cluster.wait_until(|it| it.disk(block).ownership.claim_of(it.gateway_id(guest.gateway)).is_none());
    }

    let restarted = cluster.open(source.gateway, block);

    let second = cluster.try_open(destination.gateway, block);
    assert!(matches!(second, Err(OpenError::InUse { .. })), "a second guest was let in");
    cluster.write(restarted, block, "tuesday");
}

/// A client opens and closes the disk at the destination of a migration, and writes nothing.
fn visit_destination(cluster: &mut Cluster, block: Block) -> HostId {
    let gateway = cluster.gateway(2);
    order(cluster, Command::Migrate { disk: block.disk, to: Some(cluster.gateway_id(gateway)) });
    let visitor = cluster.open(gateway, block);
    cluster.close(visitor);
    cluster.wait_until(|it| it.disk(block).ownership.destination().is_none());
    gateway
}

fn is_refused_as_in_use(cluster: &mut Cluster, gateway: HostId, block: Block) -> bool {
    matches!(cluster.try_open(gateway, block), Err(OpenError::InUse { .. }))
}

#[test]
fn a_leftover_migration_ends_when_a_new_guest_replaces_one_that_was_killed_at_its_source() {
    let (mut cluster, old, block) = named_guest();
    let destination = visit_destination(&mut cluster, block);
    cluster.break_connection(old);
    cluster.run_for(minutes(3));

    let restarted = cluster.open_as(2, old.gateway, "web-1").unwrap();

    assert!(is_refused_as_in_use(&mut cluster, destination, block), "a second guest was let in");
    cluster.write(restarted, block, "tuesday");
}

#[test]
fn a_leftover_migration_ends_when_a_new_guest_joins_a_reader_that_has_stayed_at_its_source() {
    let (mut cluster, old, block) = monday(Sim::new());
    cluster.try_open(old.gateway, block).unwrap();
    let destination = visit_destination(&mut cluster, block);
    cluster.close(old);
    cluster.wait_until(|it| it.disk(block).ownership.owner().is_some_and(|owner| owner.writer.is_none()));

    let restarted = cluster.open(old.gateway, block);

    assert!(is_refused_as_in_use(&mut cluster, destination, block), "a second guest was let in");
    cluster.write(restarted, block, "tuesday");
}

/// The source's client is awaited, and one of the same identity then writes. Either a migration has failed and is about
/// to be tried again, or its guest has moved and ended, and this is a new one. Returns whether the destination refuses.
fn destination_refuses_after_a_write_from_the_source_s_address() -> bool {
    let (mut cluster, old, block) = monday_over_tcp();
    let destination = visit_destination(&mut cluster, block);
    cluster.break_connection(old);
    let writer = cluster.open_from(1, old.gateway, "web-1").unwrap();
    cluster.write(writer, block, "tuesday");
    is_refused_as_in_use(&mut cluster, destination, block)
}

#[test]
fn a_failed_migration_can_be_tried_again_although_its_guest_has_reconnected() {
    assert!(!destination_refuses_after_a_write_from_the_source_s_address());
}

#[test]
fn a_leftover_migration_ends_although_the_new_guest_at_its_source_has_the_old_one_s_identity() {
    let refuses = destination_refuses_after_a_write_from_the_source_s_address();
    expect_failure("a second guest was let in", || assert!(refuses, "a second guest was let in"));
}

#[test]
fn reading_at_a_destination_moves_no_disk_and_cancelling_leaves_it_with_the_source() {
    let (mut cluster, [source, destination], block) = migrating();
    cluster.stop(source.gateway, Ending::Kill);
    cluster.run_for(cluster.lease() * 3);
    assert_eq!(cluster.read(destination, block), "monday");
    order(&mut cluster, Command::Migrate { disk: block.disk, to: None });

    let write = cluster.begin_write(destination, block, "stale");
    assert_eq!(cluster.finish(write), Err(IoError::Fenced));
    let source = restart_and_reconnect(&mut cluster, source).unwrap();
    cluster.write(source, block, "tuesday");
}

#[test]
fn a_write_at_a_destination_takes_the_disk_although_the_migration_is_cancelled_and_ordered_again() {
    let (mut cluster, [source, destination], block) = migrating();
    cluster.close(source);
    cluster.wait_until(|cluster| cluster.disk(block).ownership.owner().is_none());
    let delay = cluster.intercept(Traffic::Events, &[destination.gateway], &cluster.everyone());
    let write = cluster.begin_write(destination, block, "tuesday");
    for to in [None, Some(cluster.gateway_id(destination.gateway))] {
        order(&mut cluster, Command::Migrate { disk: block.disk, to });
    }
    assert!(!cluster.has_ended(write));

    cluster.release(delay);
    assert_eq!(cluster.finish(write), Ok(""));
    assert_eq!(cluster.disk(block).attached_to(), Some(cluster.gateway_id(destination.gateway)));
}

#[test]
fn the_source_of_a_migration_is_barred_from_the_destination_s_first_write_until_it_has_closed() {
    let (mut cluster, [source, destination], block) = migrating();
    cluster.write(destination, block, "tuesday");
    order(&mut cluster, Command::Migrate { disk: block.disk, to: None });
    cluster.write(destination, block, "wednesday");
    cluster.close(destination);
    assert!(matches!(cluster.reconnect(source, "web-1"), Err(OpenError::ClientBarred { .. })));

    cluster.close(source);
    let host = cluster.gateway_id(source.gateway);
    cluster.wait_until(|cluster| cluster.state().bar("web-1", host).is_none());
}

#[test]
fn a_read_that_a_closed_client_left_at_a_migration_s_destination_ends_when_the_generation_does() {
    let (mut cluster, [source, destination], block) = migrating();
    let slow = cluster.intercept(Traffic::Io, &[destination.gateway], &cluster.nodes());
    let read = cluster.begin_read(destination, block);
    cluster.run_for(MOMENT);
    cluster.close(destination);
    order(&mut cluster, Command::Migrate { disk: block.disk, to: None });
    cluster.take_over(source.gateway, block);
    cluster.release(slow);
    assert!(cluster.comes_within(minutes(1), |cluster| cluster.has_ended(read)));
}

#[test]
fn a_guest_that_has_migrated_and_not_yet_written_keeps_its_disk_from_every_other_host() {
    let (mut cluster, [source, destination], block) = migrating();
    cluster.close(source);
    cluster.run_for(MOMENT);
    for host in [source.gateway, cluster.nodes()[0]] {
        assert!(matches!(cluster.try_open(host, block), Err(OpenError::InUse { .. })));
    }
    cluster.write(destination, block, "tuesday");
}

#[test]
fn a_new_guest_does_not_take_the_place_of_a_source_that_ended_while_its_gateway_was_down() {
    let (mut cluster, [source, destination], block) = migrating();
    cluster.stop(source.gateway, Ending::Kill);
    cluster.launch(source.gateway);
    assert!(matches!(cluster.try_open(source.gateway, block), Err(OpenError::InUse { .. })));

    // Once the destination's hold has ended too, the new guest gets the disk, and the old one is kept out.
    cluster.stop(destination.gateway, Ending::Kill);
    cluster.run_for(minutes(3));
    let new = cluster.open(source.gateway, block);
    cluster.write(new, block, "tuesday");
    assert_host_is_barred(restart_and_reconnect(&mut cluster, destination));
}

#[test]
fn a_migration_s_source_admits_a_new_client_only_beside_one_that_is_connected() {
    let (mut cluster, [source, _], block) = migrating();
    let second = cluster.open(source.gateway, block);
    cluster.close(source);
    cluster.close(second);
    assert!(matches!(cluster.try_open(source.gateway, block), Err(OpenError::InUse { .. })));
}

#[test]
fn an_idle_guest_keeps_its_disk_however_long_after_its_gateway_has_restarted() {
    let (mut cluster, guest, block) = gateway_down();
    cluster.run_for(minutes(3));
    cluster.launch(guest.gateway);
    cluster.run_for(minutes(5));
    assert!(matches!(cluster.try_open(cluster.gateway(2), block), Err(OpenError::Held { .. })));
    order(&mut cluster, Command::RemoveSnapshot { disk: block.disk, name: "empty".into() });
    order(&mut cluster, Command::RemoveDisk { disk: block.disk, force: false });

    let guest = cluster.reconnect(guest, "web-1").unwrap();
    assert_eq!(cluster.read(guest, block), "monday");
}

#[test]
fn an_idle_guest_over_tcp_keeps_its_disk_after_its_gateway_has_restarted() {
    let (mut cluster, guest, block) = monday_over_tcp();
    cluster.stop(guest.gateway, Ending::Goodbye);
    cluster.wait_until(|cluster| cluster.disk(block).ownership.owner().unwrap().hold != Hold::Unneeded);
    cluster.stop(guest.gateway, Ending::Kill);
    cluster.launch(guest.gateway);
    cluster.run_for(minutes(5));
    assert!(matches!(cluster.try_open(cluster.gateway(2), block), Err(OpenError::Held { .. })));
    let guest = cluster.reconnect(guest, "web-1").unwrap();
    cluster.write(guest, block, "tuesday");
}

#[test]
fn a_guest_that_ends_while_its_gateway_is_down_releases_its_disk_when_that_is_back() {
    let (mut cluster, guest, block) = gateway_down();
    cluster.end_process(guest);
    cluster.launch(guest.gateway);
    cluster.wait_until(|cluster| cluster.disk(block).ownership == Ownership::Free);
    assert_eq!(cluster.state().bar("web-1", cluster.gateway_id(guest.gateway)), None);
}

#[test]
fn a_second_process_of_the_host_only_reads_whether_the_guest_is_connected_or_idle() {
    let (mut cluster, guest, block) = monday(Sim::new());
    assert_only_reads(&mut cluster, guest.gateway, block);

    cluster.stop(guest.gateway, Ending::Kill);
    cluster.launch(guest.gateway);
    cluster.run_for(minutes(3));
    assert_only_reads(&mut cluster, guest.gateway, block);

    let guest = cluster.reconnect(guest, "web-1").unwrap();
    assert_eq!(cluster.read(guest, block), "monday");
    cluster.write(guest, block, "wednesday");
}

#[test]
fn a_guest_may_write_beside_an_inspection_that_outlived_the_guest_before_it() {
    let (mut cluster, first, block) = monday(Sim::new());
    cluster.open(first.gateway, block);
    cluster.close(first);
    let next = cluster.open(first.gateway, block);
    cluster.write(next, block, "tuesday");
}

#[test]
fn a_guest_that_starts_during_a_brief_inspection_may_write() {
    let (mut cluster, first, block) = monday(Sim::new());
    cluster.close(first);
    let look = cluster.open(first.gateway, block);
    let guest = cluster.begin_open(first.gateway, block);
    cluster.run_for(cluster.lease() / 2);
    cluster.close(look);
    let guest = cluster.finish_open(guest).unwrap();
    cluster.write(guest, block, "tuesday");
}

#[test]
fn a_client_that_opens_after_the_hold_bars_an_unreachable_one_of_its_host_at_once() {
    let (mut cluster, old, block) = monday_over_tcp();
    cluster.break_connection(old);
    assert_only_reads(&mut cluster, old.gateway, block);

    cluster.run_for(minutes(3));
    let new = cluster.try_open(old.gateway, block).unwrap();
    let new = restart_and_reconnect(&mut cluster, new).unwrap();
    cluster.write(new, block, "tuesday");
    cluster.close(new);
    assert!(matches!(cluster.reconnect(old, "web-1"), Err(OpenError::ClientBarred { .. })));
    cluster.open(cluster.gateway(2), block);
}

#[test]
fn a_migration_does_not_outlive_a_take_over_that_comes_before_its_destination_has_opened() {
    let (mut cluster, _, block) = monday(Sim::new());
    let to = Some(cluster.gateway_id(cluster.gateway(2)));
    order(&mut cluster, Command::Migrate { disk: block.disk, to });
    let new = cluster.take_over(cluster.nodes()[0], block);
    cluster.write(new, block, "tuesday");

    // Otherwise the old guest could arrive there, and take the disk from the new one.
    assert!(matches!(cluster.try_open(cluster.gateway(2), block), Err(OpenError::InUse { .. })));
}

#[test]
fn a_client_that_opens_as_the_last_one_closes_does_not_wait_for_the_voters_once_it_is_admitted() {
    let (mut cluster, guest, block) = monday(Sim::new());
    let proposals = cluster.intercept_all(Traffic::Events);
    cluster.close(guest);
    cluster.run_for(MOMENT);
    cluster.lose(proposals);

    let next = cluster.open(guest.gateway, block);
    cluster.intercept_all(Traffic::Events);
    let read = cluster.begin_read(next, block);
    assert!(!cluster.stalls(read));
}

#[test]
fn a_replaced_guest_over_tcp_stays_out_when_its_host_is_readmitted() {
    let (mut cluster, old, block) = monday_over_tcp();
    order(&mut cluster, Command::TakeOver { disk: block.disk });
    cluster.readmit(old.gateway, block);
    assert!(restart_and_reconnect(&mut cluster, old).is_err(), "the replaced guest was let in");

    let next = cluster.open_from(2, old.gateway, "web-1").unwrap();
    cluster.write(next, block, "tuesday");
}

/// A guest that names itself 1 has written "monday" through the first of three gateways.
fn named_guest() -> (Cluster, Guest, Block) {
    let mut cluster = Sim::new().gateways(3).start();
    let block = cluster.create_disk("web-1");
    let guest = cluster.open_as(1, cluster.gateway(1), "web-1").unwrap();
    cluster.write(guest, block, "monday");
    (cluster, guest, block)
}

#[test]
fn a_replaced_guest_that_has_named_itself_stays_out_at_every_gateway_until_it_is_readmitted_by_force() {
    let (mut cluster, old, block) = named_guest();
    let (host, other) = (cluster.gateway_id(old.gateway), cluster.gateway(2));
    cluster.stop(old.gateway, Ending::Kill);
    order(&mut cluster, Command::TakeOver { disk: block.disk });
    let refusal =
        Some(OpenError::ClientBarred { name: "web-1".into(), host: cluster.state().host_name(host) });
    assert_eq!(cluster.open_as(1, other, "web-1").err(), refusal);

    let next = cluster.open_as(2, cluster.gateway(3), "web-1").unwrap();
    let to = Some(cluster.gateway_id(other));
    order(&mut cluster, Command::Migrate { disk: block.disk, to });
    assert_eq!(cluster.open_as(1, other, "web-1").err(), refusal, "it has passed for its successor");
    cluster.close(next);

    cluster.readmit(old.gateway, block);
    assert_eq!(cluster.open_as(1, other, "web-1").err(), refusal);
    order(&mut cluster, Command::Readmit { host, disk: None, force: true });
    cluster.open_as(1, other, "web-1").unwrap();
}

#[test]
fn a_look_through_a_proxy_that_the_gateway_cannot_see_into_releases_no_disk() {
    let mut cluster = Sim::new().start();
    let (block, gateway) = (cluster.create_disk("web-1"), cluster.gateway(1));
    let guest = cluster.open_through_proxy(gateway, "web-1").unwrap();
    cluster.write(guest, block, "monday");
    cluster.stop(gateway, Ending::Kill);
    cluster.launch(gateway);

    let look = cluster.open_through_proxy(gateway, "web-1").unwrap();
    assert_eq!(cluster.read(look, block), "monday");
    cluster.disconnect(look);
    assert!(cluster.try_open(cluster.gateway(2), block).is_err(), "the look has released the disk");

    let guest = cluster.open_through_proxy(gateway, "web-1").unwrap();
    cluster.write(guest, block, "tuesday");
    cluster.disconnect(guest);
    cluster.wait_until(|cluster| cluster.disk(block).ownership == Ownership::Free);
}

/// Another machine starts a gateway under the name of the guest's host, and has the same machine id. So it takes the
/// guest's process for ended, as after a reboot. Returns the guest, whose own machine has joined as the second gateway.
fn give_the_host_s_name_away(cluster: &mut Cluster, mut guest: Guest) -> Guest {
    cluster.end_process(guest);
    cluster.launch(guest.gateway);
    guest.gateway = cluster.gateway(2);
    guest
}

#[test]
fn a_replaced_guest_stays_out_at_its_renamed_host_although_another_machine_has_got_the_old_name() {
    let (mut cluster, old, block) = gateway_down();
    let host = cluster.gateway_id(old.gateway);
    order(&mut cluster, Command::Evict { host, force: false });
    let renamed = give_the_host_s_name_away(&mut cluster, old);
    assert_host_is_barred(cluster.try_open(old.gateway, block));

    let reconnected = cluster.reconnect(renamed, "web-1");
    assert!(matches!(reconnected, Err(OpenError::ClientBarred { .. })), "the replaced guest was let in");

    cluster.end_process(old);
    cluster.readmit(old.gateway, block);
    cluster.wait_until(|cluster| cluster.state().bar("web-1", host).is_none());
}

#[test]
fn a_replaced_guest_stays_out_at_its_renamed_host_although_the_machine_with_the_old_name_is_not_barred() {
    for is_readmitted in [true, false] {
        let (mut cluster, old, block) = gateway_down();
        let host = cluster.gateway_id(old.gateway);
        if is_readmitted {
            order(&mut cluster, Command::Evict { host, force: false });
            cluster.readmit(old.gateway, block);
        }
        let renamed = give_the_host_s_name_away(&mut cluster, old);
        cluster.wait_until(|it| it.disk(block).ownership == Ownership::Free);
        let successor = cluster.open(old.gateway, block);
        cluster.write(successor, block, "tuesday");
        cluster.close(successor);
        cluster.wait_until(|it| it.disk(block).ownership == Ownership::Free);

        let is_refused = cluster.reconnect(renamed, "web-1").is_err();
        expect_failure("the replaced guest was let in", || {
            assert!(is_refused, "the replaced guest was let in")
        });
    }
}

#[test]
fn a_guest_keeps_its_name_as_it_migrates_although_its_sources_are_barred() {
    let (mut cluster, _, block) = named_guest();
    for gateway in [2, 3].map(|number| cluster.gateway(number)) {
        let to = Some(cluster.gateway_id(gateway));
        order(&mut cluster, Command::Migrate { disk: block.disk, to });
        let guest = cluster.open_as(1, gateway, "web-1").unwrap();
        cluster.write(guest, block, "tuesday");

        let guest = restart_and_reconnect(&mut cluster, guest).unwrap();
        cluster.write(guest, block, "wednesday");
    }
}

#[test]
fn a_second_program_at_a_guest_s_address_does_not_write_its_disk() {
    expect_failure("the second program has written", || {
        let (mut cluster, guest, block) = monday_over_tcp();
        let second = cluster.open_from(1, guest.gateway, "web-1").unwrap();
        let write = cluster.begin_write(second, block, "tuesday");
        assert!(cluster.finish(write).is_err(), "the second program has written");
    });
}

/// The next guest could come from that address too.
#[test]
fn a_replaced_guest_without_a_name_stays_out_although_its_proxy_leads_it_to_another_gateway() {
    let (mut cluster, old, block) = monday_over_tcp();
    cluster.stop(old.gateway, Ending::Kill);
    order(&mut cluster, Command::TakeOver { disk: block.disk });
    let successor = cluster.open(cluster.nodes()[0], block);
    cluster.write(successor, block, "tuesday");
    cluster.close(successor);

    let is_let_in = cluster.open_from(1, cluster.gateway(2), "web-1").is_ok();
    expect_failure("the replaced guest was let in", || assert!(!is_let_in, "the replaced guest was let in"));
}

/// Of a proxy that it does not recognise, the gateway sees just what it sees of a VM that is killed, and of the next.
#[test]
fn a_replaced_guest_stays_out_although_a_proxy_that_its_gateway_cannot_recognise_was_restarted() {
    let (mut cluster, first_proxy, block) = monday(Sim::new());
    cluster.close(first_proxy);
    let successor = cluster.open(cluster.gateway(2), block);
    cluster.write(successor, block, "tuesday");
    cluster.close(successor);

    let is_let_in = cluster.try_open(first_proxy.gateway, block).is_ok();
    expect_failure("the replaced guest was let in", || assert!(!is_let_in, "the replaced guest was let in"));
}

/// A client over TCP that has ended unseen looks just like one that is idle.
#[test]
fn a_disk_stays_held_for_a_client_that_has_gone_unseen_until_it_is_taken_over() {
    let (mut cluster, gone, block) = monday_over_tcp();
    cluster.stop(gone.gateway, Ending::Kill);
    cluster.end_process(gone);
    cluster.launch(gone.gateway);
    cluster.run_for(cluster.state().settings().hold * 2);
    assert!(matches!(cluster.try_open(cluster.gateway(2), block), Err(OpenError::Held { .. })));

    let next = cluster.take_over(cluster.gateway(2), block);
    assert_eq!(cluster.read(next, block), "monday");
}

#[test]
fn a_guest_keeps_its_disk_if_a_late_write_costs_it_its_new_connection_and_the_old_one_then_closes() {
    let (mut cluster, old, block) = monday_in_a_program();
    cluster.abandon(old);
    let new = cluster.reconnect(old, "web-1").unwrap();
    cluster.write(old, block, "tuesday");
    let repeat = cluster.begin_write(new, block, "tuesday");
    assert!(cluster.stalls(repeat) || cluster.finish(repeat).is_err());
    cluster.write(old, block.plus(1), "tuesday");

    cluster.disconnect(old);
    cluster.run_for(MOMENT);
    assert!(cluster.disk(block).ownership.owner().is_some(), "the running guest's disk was released");

    let guest = cluster.reconnect(new, "web-1").unwrap();
    cluster.disconnect(guest);
    cluster.wait_until(|cluster| cluster.disk(block).ownership.owner().is_none());
}

#[test]
fn a_guest_keeps_its_disk_if_its_new_connection_breaks_and_the_old_one_then_delivers_a_write_and_closes() {
    let (mut cluster, old, block) = monday_in_a_program();
    cluster.abandon(old);
    let new = cluster.reconnect(old, "web-1").unwrap();
    cluster.break_connection(new);
    cluster.write(old, block, "tuesday");

    cluster.disconnect(old);
    cluster.run_for(MOMENT);
    assert!(cluster.disk(block).ownership.owner().is_some(), "the running guest's disk was released");
}

#[test]
fn a_guest_keeps_its_disk_if_its_old_connection_closes_while_the_gateway_stops() {
    let (mut cluster, old, block) = monday_in_a_program();
    cluster.abandon(old);
    let new = cluster.reconnect(old, "web-1").unwrap();
    cluster.break_connection(new);
    cluster.write(old, block, "tuesday");

    cluster.prepare_to_stop(old.gateway);
    cluster.disconnect(old);
    cluster.run_for(MOMENT);
    assert!(cluster.disk(block).ownership.owner().is_some(), "the running guest's disk was released");
}

/// The claim may have gone to the host's next gateway process, which is waiting for the guest.
#[test]
fn a_gateway_that_loses_a_disk_while_it_stops_hangs_up_and_gives_no_error() {
    let (mut cluster, guest, block) = monday(Sim::new());
    cluster.intercept(Traffic::Writes, &[guest.gateway], &cluster.nodes());
    let write = cluster.begin_write(guest, block, "tuesday");
    cluster.prepare_to_stop(guest.gateway);

    cluster.command(Command::TakeOver { disk: block.disk });

    assert!(cluster.stalls(write), "the write was answered");
}

/// The guest's gateway restarts. The guest then opens its disk once more, perhaps writes, and closes that connection.
/// Returns whether another host is refused afterwards.
fn keeps_its_disk_after_one_close(cluster: &mut Cluster, guest: Guest, block: Block, writes: bool) -> bool {
    let second = restart_and_reconnect(cluster, guest).unwrap();
    if writes {
        cluster.write(second, block, "monday");
    }
    cluster.disconnect(second);
    cluster.try_open(cluster.gateway(2), block).is_err()
}

#[test]
fn a_hypervisor_that_has_lost_a_connection_keeps_its_disk_until_it_ends_although_it_closes_another() {
    for writes in [false, true] {
        let (mut cluster, guest, block) = monday(Sim::new());
        assert!(keeps_its_disk_after_one_close(&mut cluster, guest, block, writes));

        cluster.end_process(guest);
        cluster.wait_until(|cluster| cluster.disk(block).ownership == Ownership::Free);
    }
}

#[test]
fn a_hypervisor_keeps_its_disk_if_the_gateway_hangs_up_on_one_connection_and_the_other_closes() {
    let (mut cluster, first, block) = monday(Sim::new());
    let second = cluster.reconnect(first, "web-1").unwrap();
    cluster.write(second, block, "tuesday");
    cluster.begin_write(first, block, "wednesday");
    cluster.run_for(MOMENT);

    cluster.disconnect(second);

    assert!(cluster.try_open(cluster.gateway(2), block).is_err());
}

/// The gateway sees just what it sees of a client that reconnects and is then done.
#[test]
fn a_client_that_is_no_hypervisor_keeps_its_disk_although_it_closes_one_of_two_connections() {
    let (mut cluster, guest, block) = named_guest();
    cluster.reconnect(guest, "web-1").unwrap();
    let is_kept = keeps_its_disk_after_one_close(&mut cluster, guest, block, false);
    expect_failure("was released", || assert!(is_kept, "the disk was released"));
}
