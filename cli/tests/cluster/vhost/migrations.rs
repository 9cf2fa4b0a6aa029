//! A gateway or a keeper that ends during a live migration. QEMU throws its log away when its socket closes, so the
//! guest's memory may be written only while something else holds that open. `guest::vhost_faults` has QEMU itself.

use std::fs::{self, File};
use std::io::Read;
use std::net::Shutdown;
use std::os::unix::fs::FileExt;

use paddock_client::is_ready;
use rustix::event::PollFlags;
use rustix::process::{Pid, Signal};

use super::hypervisor::{AVAILABLE, DATA, EVENT_INDICES, HEADER, Hypervisor, LOG_ALL, PAGE, new_log};
use crate::nbd::raw::await_hang_up;
use crate::nbd::small_cluster;
use crate::rig::{Rig, send_signal, until};

const ON_DISK: [u8; 512] = [7; 512];

#[test]
fn a_gateway_that_is_restarted_during_a_migration_has_every_page_sent_again() {
    let (rig, mut guest, _) = guest_that_has_read_during_a_migration();

    guest.features |= LOG_ALL;
    restart_the_gateway(&rig, &mut guest);
    let log = guest.start_log();
    guest.stop_queues();

    assert_eq!(marks_in(&log), u64::MAX);
    guest.features &= !LOG_ALL;
    assert_is_served(&mut guest);
}

#[test]
fn a_guest_that_is_migrated_while_its_gateway_is_away_has_all_that_it_has_read() {
    // The gateway may end before the first queue is stopped, between two, or with a stop that it has yet to answer.
    for (stopped, is_awaiting_an_answer) in [(0, false), (1, false), (0, true)] {
        let (rig, mut guest, log) = guest_that_has_read_during_a_migration();
        for queue in 0..stopped {
            guest.stop_queue(queue);
        }
        if is_awaiting_an_answer {
            rig.pause(&["g1"]).unwrap();
            guest.ask_to_stop_queue(0);
        }

        rig.kill(&["g1"]).unwrap();

        if is_awaiting_an_answer {
            guest.await_answer();
        }
        for queue in stopped..2 {
            guest.stop_queue(queue);
        }
        assert!(marks_in(&log) & 1 << (DATA / PAGE) != 0, "the read's page is not marked");
        assert!(!has_hung_up(&guest), "the data of an answered read would be lost with the socket");
        collect(&log);
        await_hang_up(&mut guest.stream);
    }
}

/// Unless a flag is set, the keeper cannot know whether the gateway had taken a message that it has not answered.
#[test]
fn a_hypervisor_is_sent_an_answer_as_soon_as_its_gateway_has_ended() {
    let (rig, mut guest, _log) = guest_that_has_read_during_a_migration();
    // A stop clears the flag.
    guest.stop_queue(1);

    rig.kill(&["g1"]).unwrap();

    guest.await_answer();
}

/// QEMU aborts if a request fails then, and a reset of the connection counts as that. Another device has marked the log.
#[test]
fn a_hypervisor_whose_gateway_ends_while_it_turns_its_log_on_sees_only_a_hang_up() {
    let (rig, mut guest) = guest_with_data();
    let log = new_log();
    log.write_all_at(&[1], 0).unwrap();
    guest.give_log(&log);
    rig.pause(&["g1", "keeper"]).unwrap();
    guest.ask_for_features();

    rig.kill(&["g1"]).unwrap();
    rig.resume(&["keeper"]).unwrap();

    until("the keeper has hung up", || has_hung_up(&guest));
    rig.stop(&["keeper"]).unwrap();
    assert_eq!(guest.stream.read(&mut [0]).unwrap(), 0);
}

/// QEMU replaces it when the guest's memory grows, and collects the old one.
#[test]
fn a_log_that_replaces_another_is_kept_in_its_place() {
    let (rig, mut guest, _old) = guest_that_has_read_during_a_migration();
    let new = new_log();
    guest.give_log(&new);
    offer_the_read_again(&mut guest);

    rig.kill(&["g1"]).unwrap();

    guest.stop_queues();
    assert!(marks_in(&new) & 1 << (DATA / PAGE) != 0 && !has_hung_up(&guest));
    collect(&new);
    await_hang_up(&mut guest.stream);
}

/// QEMU may drop the log that they share with either socket.
#[test]
fn a_device_that_its_gateway_has_let_go_of_stays_connected_while_another_can_mark_its_log() {
    let (rig, mut first, log) = guest_that_has_read_during_a_migration();
    rig.run("disk create second 4M");
    let mut second = Hypervisor::connect(&rig.vhost_socket("g1", "second"));
    second.share_log(&log);
    read(&mut second);
    collect(&log);

    second.memory.set_len(0).unwrap();
    second.kick();
    // A stop that the gateway still took would mark the log.
    until("the keeper has taken over", || {
        fs::read_to_string(rig.process("keeper").log).unwrap().contains("has let go")
    });

    for _ in 0..3 {
        second.stop_queue(0);
    }
    assert!(!has_hung_up(&second));
    rig.kill(&["g1"]).unwrap();
    await_hang_up(&mut first.stream);
    await_hang_up(&mut second.stream);
}

/// The gateway answers that without any I/O, but writes the guest's memory all the same.
#[test]
fn a_guest_that_has_only_asked_for_its_serial_number_when_its_socket_closes_is_refused_on_arrival() {
    const GET_ID: u8 = 8;
    let (rig, mut guest) = guest_with_data();
    guest.start_log();
    guest.queue(false);
    guest.memory.write_all_at(&[GET_ID], HEADER).unwrap();
    guest.kick();
    guest.await_success();

    guest.stream.shutdown(Shutdown::Both).unwrap();
    let socket = rig.vhost_socket("g1", "vm");
    until("a new hypervisor has the guest", || guest.reconnect(&socket).is_ok());

    until("the guest is refused", || {
        fs::read_to_string(rig.process("g1").log).unwrap().contains("may lack data that it has read")
    });
}

#[test]
fn without_a_keeper_a_migrating_guest_s_memory_is_not_written() {
    let (rig, mut guest) = guest_with_data();
    rig.kill(&["keeper"]).unwrap();
    guest.start_log();
    guest.queue(false);
    guest.memory.write_all_at(&[1], AVAILABLE + 2).unwrap();
    let before = guest.bytes_at(0, 1 << 20);

    guest.kick();

    await_pause(&rig);
    assert!(guest.bytes_at(0, 1 << 20) == before);
    rig.start(&["keeper"]).unwrap();
    guest.await_success();
    assert_eq!(guest.bytes_at(DATA, 512), ON_DISK);
}

#[test]
fn a_read_that_is_in_flight_when_a_migration_without_a_keeper_begins_is_answered_only_afterwards() {
    let (rig, mut guest) = guest_with_data();
    rig.kill(&["keeper"]).unwrap();
    let nodes = rig.nodes();
    rig.pause(&nodes).unwrap();
    guest.queue(false);
    guest.kick();
    guest.await_turn().unwrap();

    guest.start_log();
    rig.resume(&nodes).unwrap();

    await_pause(&rig);
    until("the read has its result", || {
        rig.metric("g1", r#"paddock_gateway_request_seconds_count{kind="read"}"#) == 1
    });
    assert_eq!(guest.bytes_at(DATA, 512), [0; 512]);
    guest.start_queues().unwrap();
    guest.await_success();
    assert_eq!(guest.bytes_at(DATA, 512), ON_DISK);
}

#[test]
fn a_gateway_that_ends_after_a_migration_was_given_up_closes_the_socket_at_once() {
    let (rig, mut guest, _log) = guest_that_has_read_during_a_migration();
    guest.start_queues().unwrap();

    rig.kill(&["g1"]).unwrap();

    await_hang_up(&mut guest.stream);
}

#[test]
fn a_guest_whose_migration_fails_while_its_gateway_is_away_is_served_and_can_be_migrated_later() {
    let (rig, mut guest, _log) = guest_that_has_read_during_a_migration();
    rig.kill(&["g1"]).unwrap();

    let _ = guest.start_queues();

    await_hang_up(&mut guest.stream);
    restart_the_gateway(&rig, &mut guest);
    guest.start_log();
    offer_the_read_again(&mut guest);
}

/// QEMU starts a paused guest's queues when it reconnects, and does not stop them when the migration ends.
#[test]
fn a_paused_guest_whose_pages_have_all_been_sent_again_is_served_at_the_destination() {
    let (rig, mut guest, _) = guest_that_has_read_during_a_migration();
    guest.features |= LOG_ALL;
    restart_the_gateway(&rig, &mut guest);
    let log = guest.start_log();

    collect(&log);

    guest.features &= !LOG_ALL;
    restart_the_gateway(&rig, &mut guest);
    offer_the_read_again(&mut guest);
}

#[test]
fn a_keeper_that_is_told_to_stop_first_sees_its_migrations_out() {
    let (rig, mut guest, log) = guest_that_has_read_during_a_migration();
    let keeper = rig.process("keeper").pid.unwrap();
    send_signal(Pid::from_raw(keeper).unwrap(), Signal::TERM);

    rig.kill(&["g1"]).unwrap();

    guest.stop_queues();
    assert!(!has_hung_up(&guest));
    collect(&log);
    until("the keeper has ended", || {
        !fs::read(format!("/proc/{keeper}/cmdline")).is_ok_and(|line| !line.is_empty())
    });
}

fn guest_with_data() -> (Rig, Hypervisor) {
    let rig = small_cluster(1);
    rig.offer_vhost("g1", "");
    rig.run("disk create vm 4M");
    let mut guest = Hypervisor::connect(&rig.vhost_socket("g1", "vm"));
    guest.memory.write_all_at(&ON_DISK, DATA).unwrap();
    guest.queue(true);
    guest.kick();
    guest.await_success();
    guest.stop_queues();
    guest.clear_queues();
    guest.memory.write_all_at(&[0; 512], DATA).unwrap();
    guest.features = EVENT_INDICES;
    guest.start_queues().unwrap();
    (rig, guest)
}

fn guest_that_has_read_during_a_migration() -> (Rig, Hypervisor, File) {
    let (rig, mut guest) = guest_with_data();
    let log = guest.start_log();
    read(&mut guest);
    (rig, guest, log)
}

fn restart_the_gateway(rig: &Rig, guest: &mut Hypervisor) {
    rig.kill(&["g1"]).unwrap();
    rig.start(&["g1"]).unwrap();
    let socket = rig.vhost_socket("g1", "vm");
    until("the hypervisor has reconnected", || guest.reconnect_as_qemu(&socket).is_ok());
}

fn await_pause(rig: &Rig) {
    until("the gateway has said why the disk is paused", || {
        fs::read_to_string(rig.process("g1").log).unwrap().contains("until a keeper answers")
    });
}

fn read(guest: &mut Hypervisor) {
    guest.queue(false);
    guest.kick();
    guest.await_success();
    // The ring's page is marked only after the answer shows, and a test may be about to collect the marks.
    guest.await_turn().unwrap();
}

fn assert_is_served(guest: &mut Hypervisor) {
    guest.start_queues().unwrap();
    offer_the_read_again(guest);
}

fn offer_the_read_again(guest: &mut Hypervisor) {
    guest.memory.write_all_at(&[0; 512], DATA).unwrap();
    guest.serve(0, 2);
    assert_eq!(guest.bytes_at(HEADER + 16, 1), [0], "the read has failed");
    assert_eq!(guest.bytes_at(DATA, 512), ON_DISK);
}

fn has_hung_up(guest: &Hypervisor) -> bool {
    is_ready(&guest.stream, PollFlags::RDHUP)
}

fn collect(log: &File) {
    log.write_all_at(&[0; 8], 0).unwrap();
}

fn marks_in(log: &File) -> u64 {
    let mut bits = [0; 8];
    log.read_exact_at(&mut bits, 0).unwrap();
    u64::from_le_bytes(bits)
}
