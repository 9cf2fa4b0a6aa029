//! A disk admits only the keys of its attachments: guests that reconnect, holds, revocations and migrations.

use paddock_gateway::{IoError, OpenError};
use paddock_known_issue::expect_failure;
use paddock_membership::{Access, Command, Hold, Role};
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
    let guest = cluster.open_as(1, cluster.gateway(1), "web-1").unwrap();
    cluster.write(guest, block, "monday");
    (cluster, guest, block)
}

/// Like [`monday`], for a program that is no hypervisor.
pub(crate) fn monday_in_a_program() -> (Cluster, Guest, Block) {
    let mut cluster = Sim::new().start();
    let block = cluster.create_disk("web-1");
    let guest = cluster.open_as_program(cluster.gateway(1), "web-1").unwrap();
    cluster.write(guest, block, "monday");
    cluster.settle();
    (cluster, guest, block)
}

pub(crate) fn is_revoked(cluster: &Cluster, guest: Guest) -> bool {
    cluster.state().owners().revocations("web-1").iter().any(|it| it.key == guest.key)
}

/// Another client opens the disk on this host, writes "tuesday", and closes.
#[track_caller]
fn change_at(cluster: &mut Cluster, host: HostId, block: Block) {
    let other = cluster.try_open(host, block).unwrap();
    cluster.write(other, block, "tuesday");
    cluster.close(other);
    cluster.wait_until(|cluster| cluster.disk(block).ownership.is_free());
}

/// A new process on the host does not get the disk.
#[track_caller]
fn assert_is_refused(cluster: &mut Cluster, host: HostId, block: Block) {
    let second = cluster.try_open(host, block);
    assert!(matches!(second, Err(OpenError::InUseHere { .. } | OpenError::Held { .. })), "{second:?}");
}

/// Returns once the command has been carried out or refused.
pub(crate) fn order(cluster: &mut Cluster, command: Command) {
    cluster.command(command);
    cluster.run_for(MOMENT);
}

/// Opens a further connection. An unseen writer needs an operator's word for that.
#[track_caller]
pub(crate) fn connect_beside(cluster: &mut Cluster, guest: Guest, block: Block) -> Guest {
    if guest.key.is_unseen() {
        order(cluster, Command::Admit { disk: block.disk, snapshot: None });
    }
    cluster.reconnect(guest, "web-1").unwrap()
}

fn restart_and_reconnect(cluster: &mut Cluster, guest: Guest) -> Result<Guest, OpenError> {
    cluster.stop(guest.gateway, Ending::Kill);
    cluster.launch(guest.gateway);
    cluster.reconnect(guest, "web-1")
}

#[track_caller]
fn assert_has_lost_its_disk(opened: Result<Guest, OpenError>) {
    assert!(matches!(opened, Err(OpenError::Revoked { .. })), "{opened:?}");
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
    cluster.wait_until(|cluster| cluster.disk(block).ownership.is_free());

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
        assert!(matches!(cluster.reconnect(old, "web-1"), Err(OpenError::Revoked { .. })));
        let next = cluster.open(old.gateway, block);
        cluster.write(next, block, "tuesday");

        cluster.end_process(old);
        cluster.wait_until(|cluster| !is_revoked(cluster, old));
    }
}

#[test]
fn a_replaced_guest_s_name_stays_out_after_an_attach_and_after_a_forced_readmission() {
    let (mut cluster, old, block) = monday_over_tcp();
    let (disk, host) = (block.disk, cluster.gateway_id(old.gateway));
    order(&mut cluster, Command::TakeOver { disk });
    order(&mut cluster, Command::SetAccess { disk, access: Access::Only(host) });
    assert!(matches!(restart_and_reconnect(&mut cluster, old), Err(OpenError::Revoked { .. })));

    order(&mut cluster, Command::Readmit { host, disk: None, force: true });
    assert_has_lost_its_disk(cluster.open_as(1, old.gateway, "web-1"));
    cluster.open_as(2, old.gateway, "web-1").unwrap();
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
    order(&mut cluster, Command::purge(block.disk, false));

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
fn a_dead_host_s_disk_opens_elsewhere_after_the_hold_and_then_only_for_new_guests_of_that_host() {
    let (mut cluster, old, block) = gateway_down();
    cluster.run_for(minutes(2) - cluster.lease());
    assert!(matches!(cluster.try_open(cluster.gateway(2), block), Err(OpenError::Held { .. })));
    cluster.run_for(cluster.lease() * 4);
    let new = cluster.open(cluster.gateway(2), block);
    cluster.write(new, block, "tuesday");
    cluster.close(new);
    assert_has_lost_its_disk(restart_and_reconnect(&mut cluster, old));
    let next = cluster.try_open(old.gateway, block).unwrap();
    assert_eq!(cluster.read(next, block), "tuesday");
}

#[test]
fn a_guest_does_not_reconnect_to_a_disk_that_was_rolled_back_after_the_hold() {
    let (mut cluster, guest, block) = gateway_down();
    cluster.run_for(minutes(3));
    order(&mut cluster, Command::RollBack { disk: block.disk, snapshot: "empty".into() });
    assert_has_lost_its_disk(restart_and_reconnect(&mut cluster, guest));
}

#[test]
fn a_guest_does_not_reconnect_to_another_disk_of_the_same_name() {
    let (mut cluster, guest, block) = monday(Sim::new());
    order(&mut cluster, Command::purge(block.disk, true));
    cluster.create_disk("web-1");
    assert!(matches!(restart_and_reconnect(&mut cluster, guest), Err(OpenError::Revoked { .. })));
}

/// That holds whether or not the client's process ends too.
#[test]
fn closing_the_last_connection_releases_a_disk_and_bars_nobody() {
    for close in [Cluster::close, Cluster::disconnect] {
        let (mut cluster, first, block) = monday(Sim::new());
        let second = cluster.reconnect(first, "web-1").unwrap();
        cluster.disconnect(first);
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
    assert!(matches!(cluster.try_open(guest.gateway, block), Err(OpenError::Held { .. })));
    let token = cluster.issue(guest.gateway, block, Role::Reader);
    let look = cluster.open_with(token, guest.gateway, "web-1").unwrap();
    assert_eq!(cluster.read(look, block), "monday");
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
        let newer = connect_beside(&mut cluster, guest, block);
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
        cluster.wait_until(|it| it.disk(block).ownership.attachments().all(|it| it.key != guest.key));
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
    cluster.wait_until(|it| it.disk(block).ownership.standby().is_none());
    gateway
}

fn is_refused_as_in_use(cluster: &mut Cluster, gateway: HostId, block: Block) -> bool {
    matches!(cluster.try_open(gateway, block), Err(OpenError::InUse { .. }))
}

#[test]
fn a_leftover_migration_ends_when_a_new_guest_replaces_one_that_was_killed_at_its_source() {
    let (mut cluster, old, block) = monday(Sim::new());
    let destination = visit_destination(&mut cluster, block);
    cluster.break_connection(old);

    let restarted = cluster.open(old.gateway, block);

    assert!(is_refused_as_in_use(&mut cluster, destination, block), "a second guest was let in");
    cluster.write(restarted, block, "tuesday");
}

#[test]
fn a_leftover_migration_ends_when_a_new_guest_joins_a_reader_that_has_stayed_at_its_source() {
    let (mut cluster, old, block) = monday(Sim::new());
    let token = cluster.issue(old.gateway, block, Role::Reader);
    cluster.open_with(token, old.gateway, "web-1").unwrap();
    let destination = visit_destination(&mut cluster, block);
    cluster.close(old);
    cluster.wait_until(|it| it.disk(block).ownership.writer().is_none());

    let restarted = cluster.open(old.gateway, block);

    assert!(is_refused_as_in_use(&mut cluster, destination, block), "a second guest was let in");
    cluster.write(restarted, block, "tuesday");
}

#[test]
fn a_failed_migration_can_be_tried_again_although_its_guest_has_reconnected() {
    let (mut cluster, guest, block) = monday_over_tcp();
    let destination = visit_destination(&mut cluster, block);
    cluster.break_connection(guest);
    let guest = cluster.reconnect(guest, "web-1").unwrap();
    cluster.write(guest, block, "tuesday");
    assert!(!is_refused_as_in_use(&mut cluster, destination, block));
}

/// The old guest is still awaited, so the new one has to wait for its hold.
#[test]
fn a_leftover_migration_ends_although_the_new_guest_at_its_source_comes_from_the_old_one_s_address() {
    let (mut cluster, old, block) = monday_over_tcp();
    let destination = visit_destination(&mut cluster, block);
    cluster.break_connection(old);
    assert!(matches!(cluster.open_as(2, old.gateway, "web-1"), Err(OpenError::Held { .. })));
    cluster.run_for(minutes(3));

    let writer = cluster.open_as(2, old.gateway, "web-1").unwrap();
    cluster.write(writer, block, "tuesday");

    assert!(is_refused_as_in_use(&mut cluster, destination, block), "a second guest was let in");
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
fn a_guest_that_has_left_its_source_keeps_its_disk_although_the_migration_is_cancelled_and_ordered_again() {
    let (mut cluster, [source, destination], block) = migrating();
    cluster.close(source);
    cluster.wait_until(|cluster| cluster.disk(block).ownership.migration().is_none());
    let delay = cluster.intercept(Traffic::Events, &[destination.gateway], &cluster.everyone());
    let write = cluster.begin_write(destination, block, "tuesday");
    for to in [None, Some(cluster.gateway_id(destination.gateway))] {
        order(&mut cluster, Command::Migrate { disk: block.disk, to });
    }

    cluster.release(delay);
    assert_eq!(cluster.finish(write), Ok(""));
    assert_eq!(cluster.disk(block).attached_to(), Some(cluster.gateway_id(destination.gateway)));
}

/// The request for the disk belongs to the first migration, and is ordered during the second.
#[test]
fn a_write_that_waits_at_a_destination_takes_no_disk_if_the_migration_is_cancelled_and_ordered_again() {
    let (mut cluster, [source, destination], block) = migrating();
    let delay = cluster.intercept(Traffic::Events, &[destination.gateway], &cluster.everyone());
    let write = cluster.begin_write(destination, block, "stale");
    cluster.wait_until(|cluster| cluster.has_intercepted(delay));
    assert!(!cluster.has_ended(write));
    for to in [None, Some(cluster.gateway_id(destination.gateway))] {
        order(&mut cluster, Command::Migrate { disk: block.disk, to });
    }

    cluster.release(delay);

    assert_eq!(cluster.finish(write), Err(IoError::Fenced));
    cluster.run_for(MOMENT);
    assert!(cluster.disk(block).ownership.migration().is_some_and(|it| it.switch_over.is_none()));
    assert_eq!(cluster.read(source, block), "monday");
    cluster.write(source, block, "tuesday");
}

#[test]
fn the_source_of_a_migration_is_revoked_from_the_destination_s_first_write_until_it_has_closed() {
    let (mut cluster, [source, destination], block) = migrating();
    cluster.write(destination, block, "tuesday");
    order(&mut cluster, Command::Migrate { disk: block.disk, to: None });
    cluster.write(destination, block, "wednesday");
    cluster.close(destination);
    assert!(matches!(cluster.reconnect(source, "web-1"), Err(OpenError::Revoked { .. })));

    cluster.close(source);
    cluster.wait_until(|cluster| !is_revoked(cluster, source));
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
    assert_has_lost_its_disk(restart_and_reconnect(&mut cluster, destination));
}

#[test]
fn neither_side_of_a_migration_admits_a_second_client() {
    let (mut cluster, [source, destination], block) = migrating();
    assert!(is_refused_as_in_use(&mut cluster, source.gateway, block));
    assert_is_refused(&mut cluster, destination.gateway, block);
}

#[test]
fn an_idle_guest_keeps_its_disk_however_long_after_its_gateway_has_restarted() {
    let (mut cluster, guest, block) = gateway_down();
    cluster.run_for(minutes(3));
    cluster.launch(guest.gateway);
    cluster.run_for(minutes(5));
    assert!(matches!(cluster.try_open(cluster.gateway(2), block), Err(OpenError::Held { .. })));
    order(&mut cluster, Command::RemoveSnapshot { disk: block.disk, name: "empty".into() });
    order(&mut cluster, Command::purge(block.disk, false));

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
    cluster.wait_until(|cluster| cluster.disk(block).ownership.is_free());
    assert!(!is_revoked(&cluster, guest) && cluster.state().owners().bars().next().is_none());
}

#[test]
fn a_disk_can_be_removed_as_soon_as_its_awaited_guest_has_ended() {
    let (mut cluster, guest, block) = monday(Sim::new());
    cluster.break_connection(guest);
    cluster.run_for(MOMENT);
    cluster.end_process(guest);
    let remove = |cluster: &mut Cluster| {
        cluster.command(Command::purge(block.disk, false));
        cluster.comes_within(MOMENT, |cluster| cluster.state().disk_named("web-1").is_none())
    };

    let is_removed = remove(&mut cluster);
    assert!(is_removed || remove(&mut cluster), "the disk stays in use");
    expect_failure("still in use", || assert!(is_removed, "the disk is still in use"));
}

#[test]
fn a_second_process_of_the_host_is_refused_whether_the_guest_is_connected_or_idle() {
    let (mut cluster, guest, block) = monday(Sim::new());
    assert_is_refused(&mut cluster, guest.gateway, block);

    cluster.stop(guest.gateway, Ending::Kill);
    cluster.launch(guest.gateway);
    cluster.run_for(minutes(3));
    assert_is_refused(&mut cluster, guest.gateway, block);

    let guest = cluster.reconnect(guest, "web-1").unwrap();
    assert_eq!(cluster.read(guest, block), "monday");
    cluster.write(guest, block, "wednesday");
}

#[test]
fn a_read_only_token_reads_beside_one_guest_after_another_and_never_writes() {
    let (mut cluster, first, block) = monday(Sim::new());
    let token = cluster.issue(first.gateway, block, Role::Reader);
    let reader = cluster.open_with(token, first.gateway, "web-1").unwrap();
    let write = cluster.begin_write(reader, block.plus(1), "wednesday");
    assert_eq!(cluster.finish(write), Err(IoError::ReadOnly));
    assert_eq!(cluster.read(reader, block), "monday");
    cluster.close(first);

    let next = cluster.open(first.gateway, block);
    cluster.write(next, block, "tuesday");
    assert_eq!(cluster.read(reader, block), "tuesday");

    cluster.close(next);
    let elsewhere = cluster.open(cluster.gateway(2), block);
    cluster.write(elsewhere, block, "wednesday");
    let read = cluster.begin_read(reader, block);
    assert_eq!(cluster.finish(read), Err(IoError::Fenced));
    assert!(matches!(cluster.reconnect(reader, "web-1"), Err(OpenError::ReadElsewhere { .. })));
}

#[test]
fn removing_a_reader_s_token_fails_no_request_of_the_guest_beside_it_and_the_other_way_round() {
    for removes_writer in [false, true] {
        let mut cluster = Sim::new().start();
        let (block, gateway) = (cluster.create_disk("web-1"), cluster.gateway(1));
        let tokens = [Role::Writer, Role::Reader].map(|role| cluster.issue(gateway, block, role));
        let clients = tokens.map(|token| cluster.open_with(token, gateway, "web-1").unwrap());
        let (removed, kept) = if removes_writer { (0, 1) } else { (1, 0) };
        let stall = cluster.intercept(Traffic::Io, &[gateway], &cluster.nodes());
        let read = cluster.begin_read(clients[kept], block);

        order(&mut cluster, Command::RemoveToken(tokens[removed]));

        cluster.release(stall);
        assert_eq!(cluster.finish(read), Ok(""));
        let read = cluster.begin_read(clients[removed], block);
        assert_eq!(cluster.finish(read), Err(IoError::Fenced));
    }
}

#[test]
fn a_host_that_is_cut_off_writes_nothing_once_its_token_is_removed() {
    let mut cluster = Sim::new().start();
    let (block, gateway) = (cluster.create_disk("web-1"), cluster.gateway(1));
    let token = cluster.issue(gateway, block, Role::Writer);
    let old = cluster.open_with(token, gateway, "web-1").unwrap();
    cluster.write(old, block, "monday");
    let cut = cluster.intercept(Traffic::Events, &cluster.everyone(), &[gateway]);
    order(&mut cluster, Command::RemoveToken(token));

    let write = cluster.begin_write(old, block, "tuesday");
    cluster.run_for(MOMENT);
    cluster.lose(cut);

    assert_eq!(cluster.finish(write), Err(IoError::Fenced));
    assert!(matches!(cluster.reconnect(old, "web-1"), Err(OpenError::UnknownToken { .. })));
    let next = cluster.open(cluster.gateway(2), block);
    assert_eq!(cluster.read(next, block), "monday");
}

#[test]
fn the_next_guest_on_a_host_opens_the_disk_although_the_last_has_left_a_write_that_cannot_end_yet() {
    let (mut cluster, last, block) = monday(Sim::new());
    let stall = cluster.intercept(Traffic::Writes, &[last.gateway], &cluster.nodes());
    let left = cluster.begin_write(last, block, "tuesday");
    cluster.run_for(MOMENT);
    cluster.begin_closing(last);
    assert!(cluster.try_open(cluster.gateway(2), block).is_err(), "the disk was released under a write");

    let next = cluster.open(last.gateway, block);
    let write = cluster.begin_write(next, block, "wednesday");
    cluster.release(stall);

    assert!(cluster.finish(write).is_ok() && cluster.has_ended(left));
    assert_eq!(cluster.read(next, block), "wednesday");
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
fn a_client_that_writes_after_the_hold_revokes_an_unreachable_one_of_its_host() {
    let (mut cluster, old, block) = monday_over_tcp();
    cluster.break_connection(old);
    assert_is_refused(&mut cluster, old.gateway, block);

    cluster.run_for(minutes(3));
    let new = cluster.try_open(old.gateway, block).unwrap();
    let new = restart_and_reconnect(&mut cluster, new).unwrap();
    cluster.write(new, block, "tuesday");
    cluster.close(new);
    assert!(matches!(cluster.reconnect(old, "web-1"), Err(OpenError::Revoked { .. })));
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

    let next = cluster.open_as(2, old.gateway, "web-1").unwrap();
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
fn a_replaced_guest_that_has_named_itself_stays_out_at_every_gateway_for_good() {
    let (mut cluster, old, block) = named_guest();
    let (host, other) = (cluster.gateway_id(old.gateway), cluster.gateway(2));
    cluster.stop(old.gateway, Ending::Kill);
    order(&mut cluster, Command::TakeOver { disk: block.disk });
    let refusal = Some(OpenError::Revoked { name: "web-1".into(), host: cluster.state().host_name(host) });
    assert_eq!(cluster.open_as(1, other, "web-1").err(), refusal);

    let next = cluster.open_as(2, cluster.gateway(3), "web-1").unwrap();
    let to = Some(cluster.gateway_id(other));
    order(&mut cluster, Command::Migrate { disk: block.disk, to });
    assert_eq!(cluster.open_as(1, other, "web-1").err(), refusal, "it has passed for its successor");
    cluster.close(next);

    cluster.readmit(old.gateway, block);
    assert_eq!(cluster.open_as(1, other, "web-1").err(), refusal);
    order(&mut cluster, Command::Readmit { host, disk: None, force: true });
    assert_eq!(cluster.open_as(1, other, "web-1").err(), refusal);
}

/// Another machine starts a gateway under the name of the guest's host, which is just what a reboot looks like. Returns
/// the guest, whose own machine has joined as the second gateway.
fn give_the_host_s_name_away(cluster: &mut Cluster, mut guest: Guest) -> Guest {
    cluster.leave_in_other_boot(guest);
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
    assert!(matches!(reconnected, Err(OpenError::Revoked { .. })), "the replaced guest was let in");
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
        cluster.wait_until(|it| it.disk(block).ownership.is_free());
        let successor = cluster.open(old.gateway, block);
        cluster.write(successor, block, "tuesday");
        cluster.close(successor);
        cluster.wait_until(|it| it.disk(block).ownership.is_free());

        assert!(cluster.reconnect(renamed, "web-1").is_err(), "the replaced guest was let in");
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
    let (mut cluster, guest, _) = monday_over_tcp();
    assert!(matches!(cluster.open_as(2, guest.gateway, "web-1"), Err(OpenError::InUseHere { .. })));
}

#[test]
fn a_replaced_guest_stays_out_although_its_proxy_leads_it_to_another_gateway() {
    let (mut cluster, old, block) = monday_over_tcp();
    cluster.stop(old.gateway, Ending::Kill);
    order(&mut cluster, Command::TakeOver { disk: block.disk });
    let elsewhere = cluster.nodes()[0];
    change_at(&mut cluster, elsewhere, block);

    assert!(cluster.open_as(1, cluster.gateway(2), "web-1").is_err(), "the replaced guest was let in");
}

#[test]
fn a_disk_is_free_although_its_client_has_gone_unseen() {
    let (mut cluster, gone, block) = monday_over_tcp();
    cluster.stop(gone.gateway, Ending::Kill);
    cluster.end_process(gone);
    cluster.launch(gone.gateway);
    cluster.run_for(cluster.state().settings().hold * 2);

    let next = cluster.try_open(cluster.gateway(2), block);

    expect_failure("Held", || _ = next.unwrap());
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

/// The attachment may have gone to the host's next gateway process, which is waiting for the guest.
#[test]
fn a_gateway_that_loses_a_disk_while_it_stops_hangs_up_and_gives_no_error() {
    let (mut cluster, guest, block) = monday(Sim::new());
    cluster.intercept(Traffic::Writes, &[guest.gateway], &cluster.nodes());
    let write = cluster.begin_write(guest, block, "tuesday");
    cluster.prepare_to_stop(guest.gateway);

    cluster.command(Command::TakeOver { disk: block.disk });

    assert!(cluster.stalls(write), "the write was answered");
}

/// It has lost one of two connections, and closes the other. That is just what a client does that is done.
#[test]
fn a_client_that_closes_after_a_loss_finds_its_disk_unchanged_or_is_refused() {
    let losses: [fn(&mut Cluster, Guest, Block) -> Guest; 2] = [
        |cluster, guest, _| restart_and_reconnect(cluster, guest).unwrap(),
        |cluster, first, block| {
            let second = connect_beside(cluster, first, block);
            cluster.write(second, block, "monday");
            cluster.begin_write(first, block, "wednesday");
            cluster.run_for(MOMENT);
            second
        },
    ];
    for lose in losses {
        for (mut cluster, guest, block) in [monday(Sim::new()), monday_in_a_program(), monday_over_tcp()] {
            let (other, elsewhere) = (lose(&mut cluster, guest, block), cluster.gateway(2));
            cluster.disconnect(other);
            cluster.run_for(MOMENT);
            let lost = cluster.reconnect(guest, "web-1").unwrap();
            cluster.write(lost, block, "monday");

            cluster.disconnect(lost);
            change_at(&mut cluster, elsewhere, block);

            assert!(matches!(cluster.reconnect(guest, "web-1"), Err(OpenError::Revoked { .. })));
        }
    }
}

/// The read could otherwise be answered with what the successor writes.
#[test]
fn a_read_in_flight_fails_when_a_client_of_the_same_gateway_takes_the_disk_after_the_hold() {
    let (mut cluster, guest, block) = monday(Sim::new());
    cluster.command(Command::SetHold(cluster.lease()));
    cluster.intercept(Traffic::Heartbeats, &[guest.gateway], &cluster.nodes());
    cluster.wait_until(|cluster| cluster.disk(block).ownership.protector().is_none());
    let replies = cluster.intercept(Traffic::Io, &cluster.nodes(), &[guest.gateway]);
    let read = cluster.begin_read(guest, block);

    cluster.open(guest.gateway, block);
    cluster.release(replies);

    assert_eq!(cluster.finish(read).err(), Some(IoError::Fenced));
}

/// Returns a guest that has closed after a loss.
fn lapsed() -> (Cluster, Guest, Block) {
    let (mut cluster, guest, block) = monday(Sim::new());
    let again = restart_and_reconnect(&mut cluster, guest).unwrap();
    cluster.disconnect(again);
    cluster.run_for(MOMENT);
    (cluster, guest, block)
}

#[test]
fn a_lapsed_client_stays_out_after_a_writer_whose_writes_only_an_earlier_gateway_process_saw() {
    let (mut cluster, guest, block) = lapsed();
    let successor = cluster.open(cluster.gateway(2), block);
    cluster.write(successor, block, "tuesday");

    let successor = restart_and_reconnect(&mut cluster, successor).unwrap();
    cluster.close(successor);
    cluster.run_for(MOMENT);

    assert!(matches!(cluster.reconnect(guest, "web-1"), Err(OpenError::Revoked { .. })));
}

#[test]
fn the_first_write_after_a_client_has_lapsed_does_not_wait_for_the_voters() {
    let (mut cluster, _, block) = lapsed();
    let successor = cluster.open(cluster.gateway(2), block);
    assert_eq!(cluster.read(successor, block), "monday");

    cluster.intercept(Traffic::Events, &[successor.gateway], &cluster.nodes());

    cluster.write(successor, block, "tuesday");
}

#[test]
fn a_client_that_has_never_lost_a_connection_opens_its_disk_again_after_others_have_changed_it() {
    for (mut cluster, guest, block) in [monday(Sim::new()), monday_in_a_program(), monday_over_tcp()] {
        let elsewhere = cluster.gateway(2);
        cluster.disconnect(guest);
        change_at(&mut cluster, elsewhere, block);
        let again = cluster.reconnect(guest, "web-1").unwrap();
        assert_eq!(cluster.read(again, block), "tuesday");
    }
}

#[test]
fn a_revoked_client_that_loses_its_fenced_connection_stays_out() {
    let (mut cluster, [source, destination], block) = migrating();
    cluster.write(destination, block, "tuesday");
    cluster.close(destination);
    cluster.break_connection(source);
    cluster.run_for(MOMENT);
    assert!(matches!(cluster.reconnect(source, "web-1"), Err(OpenError::Revoked { .. })));
}
