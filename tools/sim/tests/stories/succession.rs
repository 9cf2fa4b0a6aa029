//! A gateway's process passes its connections to the next, and each stays what it was (succession rule).

use std::time::Duration;

use paddock_membership::{Command, CopyId, Key};
use paddock_sim::story::{Block, Cluster, Ending, Guest, SavedGuest, Sim, Traffic};

use crate::migrating::{cancel, open_at_destination};
use crate::ownership::{connect_beside, monday_over_tcp};
use crate::{MOMENT, monday};

/// The old process's steps.
fn pass_on<const N: usize>(cluster: &mut Cluster, guests: [Guest; N]) -> [SavedGuest; N] {
    let saved = cluster.save(guests);
    cluster.stop(guests[0].gateway, Ending::Kill);
    saved
}

fn take_over<const N: usize>(cluster: &mut Cluster, block: Block, saved: [SavedGuest; N]) -> [Guest; N] {
    cluster.inherit(block, saved).map(|it| cluster.finish_open(it).unwrap())
}

pub(crate) fn succeed<const N: usize>(cluster: &mut Cluster, block: Block, guests: [Guest; N]) -> [Guest; N] {
    let saved = pass_on(cluster, guests);
    take_over(cluster, block, saved)
}

/// Lets a write arrive that its client has given up long ago.
fn deliver_late(cluster: &mut Cluster, given_up: Guest, block: Block) {
    cluster.abandon(given_up);
    cluster.begin_write(given_up, block, "late");
    cluster.run_for(MOMENT);
}

#[test]
fn a_successor_serves_a_clean_disk_in_the_same_generation_without_any_event() {
    let (mut cluster, guest, block) = monday(Sim::new());
    let generation = cluster.disk(block).generation;
    let saved = pass_on(&mut cluster, [guest]);
    cluster.start_successor(block, &saved[0]);
    cluster.intercept(Traffic::Events, &[guest.gateway], &cluster.nodes());

    let [guest] = take_over(&mut cluster, block, saved);

    assert_eq!(cluster.read(guest, block), "monday");
    cluster.write(guest, block, "tuesday");
    assert!(cluster.is_clean(block) && cluster.disk(block).generation == generation);
}

#[test]
fn a_successor_s_write_outranks_all_of_its_predecessor_s() {
    let (mut cluster, guest, block) = monday(Sim::new());
    cluster.write(guest, block, "tuesday");
    let [guest] = succeed(&mut cluster, block, [guest]);

    cluster.write(guest, block, "wednesday");

    assert_eq!(cluster.read(guest, block), "wednesday");
}

#[test]
fn a_successor_tells_a_replica_of_the_writes_that_it_has_missed() {
    let (mut cluster, guest, block) = monday(Sim::new());
    let third = cluster.replicas(block)[2];
    let cut = cluster.intercept(Traffic::Io, &[guest.gateway], &[third]);
    let hints = cluster.intercept(Traffic::Notices, &[guest.gateway], &[third]);
    cluster.write(guest, block, "tuesday");
    let saved = pass_on(&mut cluster, [guest]);
    cluster.lose(cut);
    cluster.lose(hints);
    let received = |cluster: &Cluster| format!("{:?}", cluster.counters(third).resync_received_bytes);
    let before = received(&cluster);

    take_over(&mut cluster, block, saved);

    assert!(cluster.comes_within(cluster.lease(), |cluster| received(cluster) != before));
}

#[test]
fn a_saved_process_confirms_no_snapshot_until_its_succession_is_called_off() {
    let (mut cluster, guest, block) = monday(Sim::new());
    cluster.save([guest]);
    cluster.command(Command::Snapshot { disk: block.disk, name: "daily".into() });
    let is_taken = |cluster: &Cluster| cluster.state().snapshot_named("web-1@daily").is_some();
    assert!(!cluster.comes_within(cluster.lease(), is_taken));

    cluster.call_off_succession(guest.gateway);

    cluster.wait_until(is_taken);
    cluster.write(guest, block, "tuesday");
}

#[test]
fn no_other_host_gets_the_disk_and_no_write_is_lost_whenever_either_process_dies() {
    for (old_lives, new_lives) in (0..12).flat_map(|it| [(it, None), (1000, Some(it))]) {
        let (mut cluster, guest, block) = monday(Sim::new());
        let ([saved], gateway) = (cluster.save([guest]), guest.gateway);
        cluster.run_for(Duration::from_millis(old_lives));
        cluster.stop(gateway, Ending::Kill);
        let rival = cluster.begin_open(cluster.gateway(2), block);

        let [mut guest] = cluster.inherit(block, [saved]);
        if let Some(millis) = new_lives {
            cluster.run_for(Duration::from_millis(millis));
            cluster.stop(gateway, Ending::Kill);
            cluster.launch(gateway);
            guest = cluster.begin_reconnect(guest, "web-1");
        }

        cluster.finish_open(guest).unwrap();
        assert_eq!(cluster.read(guest, block), "monday");
        cluster.write(guest, block, "tuesday");
        cluster.finish_open(rival).unwrap_err();
        assert_eq!(cluster.read(guest, block), "tuesday");
    }
}

#[test]
fn the_old_process_s_last_events_do_not_take_the_disk_from_its_successor() {
    let (mut cluster, guest, block) = monday(Sim::new());
    let events = cluster.intercept(Traffic::Events, &[guest.gateway], &cluster.nodes());
    cluster.command(Command::Snapshot { disk: block.disk, name: "daily".into() });
    cluster.wait_until(|cluster| cluster.has_intercepted(events));
    assert!(!cluster.comes_within(MOMENT, |cluster| cluster.is_settled(guest.gateway)));
    cluster.release(events);
    let [saved] = pass_on(&mut cluster, [guest]);

    let [guest] = take_over(&mut cluster, block, [saved]);

    cluster.write(guest, block, "tuesday");
    assert_eq!(cluster.read(guest, block), "tuesday");
}

#[test]
fn a_late_write_does_not_land_on_what_a_newer_connection_wrote_before_the_succession() {
    let (mut cluster, given_up, block) = monday_over_tcp();
    let newer = connect_beside(&mut cluster, given_up, block);
    cluster.write(newer, block, "tuesday");
    let [given_up, newer] = succeed(&mut cluster, block, [given_up, newer]);

    deliver_late(&mut cluster, given_up, block);

    assert_eq!(cluster.read(newer, block), "tuesday");
}

#[test]
fn inherited_connections_keep_their_order_of_age() {
    let (mut cluster, given_up, block) = monday_over_tcp();
    let newer = connect_beside(&mut cluster, given_up, block);
    let [newer, given_up] = succeed(&mut cluster, block, [newer, given_up]);
    assert_eq!(cluster.read(newer, block), "monday");

    deliver_late(&mut cluster, given_up, block);

    assert_eq!(cluster.read(newer, block), "monday");
}

#[test]
fn a_write_that_was_given_up_does_not_land_after_a_snapshot_between_the_two_processes() {
    let (mut cluster, given_up, block) = monday_over_tcp();
    let saved = pass_on(&mut cluster, [given_up]);
    cluster.command(Command::Snapshot { disk: block.disk, name: "daily".into() });
    cluster.wait_until(|cluster| cluster.state().snapshot_named("web-1@daily").is_some());
    let [given_up] = take_over(&mut cluster, block, saved);

    deliver_late(&mut cluster, given_up, block);

    let guest = cluster.reconnect(given_up, "web-1").unwrap();
    assert_eq!(cluster.read(guest, block), "monday");
}

#[test]
fn a_write_that_was_given_up_does_not_land_after_a_destination_s_read_between_the_two_processes() {
    let (mut cluster, source, block) = monday(Sim::new());
    let destination = open_at_destination(&mut cluster, block);
    // The destination reads without asking once the source's gateway is reported gone.
    let [saved] = pass_on(&mut cluster, [source]);
    assert_eq!(cluster.read(destination, block), "monday");
    let [source] = take_over(&mut cluster, block, [saved]);

    cluster.hang_up_on_gateway(source);
    deliver_late(&mut cluster, source, block);

    assert_eq!(cluster.read(destination, block), "monday");
}

/// The successor then sees no drain. Only the writer's record says that a destination may have read.
#[test]
fn nor_does_that_write_land_if_the_migration_was_cancelled_before_the_successor_came() {
    let (mut cluster, source, block) = monday(Sim::new());
    let destination = open_at_destination(&mut cluster, block);
    let [saved] = pass_on(&mut cluster, [source]);
    assert_eq!(cluster.read(destination, block), "monday");
    cancel(&mut cluster, block);
    let [source] = take_over(&mut cluster, block, [saved]);
    cluster.run_for(MOMENT);

    cluster.hang_up_on_gateway(source);
    deliver_late(&mut cluster, source, block);

    let guest = cluster.reconnect(source, "web-1").unwrap();
    assert_eq!(cluster.read(guest, block), "monday");
}

#[test]
fn a_migration_goes_on_through_a_succession_at_each_end() {
    let (mut cluster, source, block) = monday(Sim::new());
    let destination = open_at_destination(&mut cluster, block);

    let [source] = succeed(&mut cluster, block, [source]);
    let [destination] = succeed(&mut cluster, block, [destination]);

    cluster.write(source, block, "tuesday");
    assert_eq!(cluster.read(destination, block), "tuesday");
    cluster.write(destination, block, "wednesday");
    let write = cluster.begin_write(source, block, "thursday");
    cluster.finish(write).unwrap_err();
}

#[test]
fn a_destination_s_successor_reads_only_after_the_source_s_earlier_writes() {
    let (mut cluster, source, block) = monday(Sim::new());
    let destination = open_at_destination(&mut cluster, block);
    assert_eq!(cluster.read(destination, block), "monday");
    let [destination] = succeed(&mut cluster, block, [destination]);
    let writes = cluster.intercept(Traffic::Writes, &[source.gateway], &cluster.nodes());
    cluster.begin_write(source, block, "tuesday");
    cluster.wait_until(|cluster| cluster.has_intercepted(writes));

    let read = cluster.begin_read(destination, block);

    assert!(!cluster.comes_within(MOMENT, |cluster| cluster.has_ended(read)));
    cluster.release(writes);
    assert_eq!(cluster.finish(read), Ok("tuesday"));
}

/// Such a key leaves no record when it loses its disk, so a new connection with it would be let in.
#[test]
fn a_client_that_never_reconnects_does_not_go_on_after_another_has_had_its_disk() {
    let mut cluster = Sim::new().start();
    let block = cluster.create_disk("web-1");
    let copy = cluster.open_showing(Key::Copy(CopyId(1)), cluster.gateway(1), "web-1").unwrap();
    let [copy] = succeed(&mut cluster, block, [copy]);
    cluster.write(copy, block, "monday");
    let saved = pass_on(&mut cluster, [copy]);
    let other = cluster.take_over(cluster.gateway(2), block);
    cluster.write(other, block, "tuesday");
    cluster.close(other);
    cluster.readmit(copy.gateway, block);
    cluster.wait_until(|cluster| cluster.disk(block).ownership.is_free());

    let [copy] = cluster.inherit(block, saved);

    cluster.finish_open(copy).unwrap_err();
}

#[test]
fn a_guest_that_closes_its_disk_after_a_succession_gets_a_new_disk_of_that_name() {
    let (mut cluster, guest, block) = monday(Sim::new());
    let [guest] = succeed(&mut cluster, block, [guest]);
    cluster.disconnect(guest);
    cluster.wait_until(|cluster| cluster.disk(block).ownership.is_free());
    cluster.command(Command::purge(block.disk, false));
    cluster.wait_until(|cluster| cluster.state().disk_named("web-1").is_none());
    cluster.create_disk("web-1");

    cluster.reconnect(guest, "web-1").unwrap();
}

#[test]
fn a_client_that_has_lost_one_of_its_connections_in_a_succession_is_not_taken_to_be_done() {
    let (mut cluster, kept, block) = monday(Sim::new());
    let left_out = cluster.reconnect(kept, "web-1").unwrap();
    let [saved, _] = pass_on(&mut cluster, [kept, left_out]);
    let [kept] = take_over(&mut cluster, block, [saved]);

    cluster.disconnect(kept);

    cluster.try_open(cluster.gateway(2), block).unwrap_err();
    let guest = cluster.reconnect(left_out, "web-1").unwrap();
    assert_eq!(cluster.read(guest, block), "monday");
}
