//! A gateway that ends during a live migration. QEMU then throws its log away, with the marks of some answered reads.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;

use paddock_known_issue::expect_failure;

use super::hypervisor::{AVAILABLE, DATA, EVENT_INDICES, HEADER, Hypervisor, LOG_ALL, PAGE, QUEUES, USED};
use crate::nbd::small_cluster;
use crate::rig::{Rig, until};

const ON_DISK: [u8; 512] = [7; 512];

#[test]
fn a_gateway_that_is_restarted_during_a_migration_has_every_page_sent_again() {
    let (rig, mut guest, _) = guest_that_has_read_during_a_migration();

    guest.features |= LOG_ALL;
    restart_the_gateway(&rig, &mut guest);
    let log = guest.start_log();
    guest.stop_queues();

    assert_eq!(marks_in(&log), u64::MAX);
    assert_is_served(&mut at_another_hypervisor(guest));
}

#[test]
fn a_guest_that_is_migrated_while_its_gateway_is_away_writes_no_stale_page_to_its_disk() {
    let (rig, guest, _) = guest_that_has_read_during_a_migration();
    rig.kill(&["g1"]).unwrap();
    rig.start(&["g1"]).unwrap();

    writes_no_stale_page(&rig, at_another_hypervisor(guest));
}

/// A hypervisor collects the marks only once it has stopped the last queue.
#[test]
fn a_guest_whose_gateway_ends_between_the_stops_of_two_queues_writes_no_stale_page_to_its_disk() {
    let (rig, mut guest, _) = guest_that_has_read_during_a_migration();
    guest.stop_queue(0);
    rig.kill(&["g1"]).unwrap();
    rig.start(&["g1"]).unwrap();

    writes_no_stale_page(&rig, at_another_hypervisor(guest));
}

#[test]
fn a_guest_s_second_disk_is_protected_from_the_stale_pages_of_the_first() {
    let (rig, _first_disk, _) = guest_that_has_read_during_a_migration();
    rig.run("disk create second 4M");
    let mut second_disk = Hypervisor::connect(&rig.vhost_socket("g1", "second"));
    second_disk.stop_queues();
    second_disk.clear_queues();
    second_disk.features = EVENT_INDICES;
    second_disk.start_queues().unwrap();

    second_disk.start_log();
    second_disk.await_turn().unwrap();

    assert!(!notes_of(&second_disk).contains(&0), "another hypervisor would be served");
}

fn writes_no_stale_page(rig: &Rig, mut guest: Hypervisor) {
    guest.memory.write_all_at(&[0; 512], DATA).unwrap();
    guest.queue(true);
    guest.memory.write_all_at(&[2], AVAILABLE + 2).unwrap();
    reconnect(rig, &mut guest);
    until("the gateway has said why it serves no queue, or has done the write", || {
        guest.bytes_at(USED + 2, 1) == [2]
            || fs::read_to_string(rig.process("g1").log).unwrap().contains("Reset the VM")
    });

    guest.stop_queues();
    guest.clear_queues();
    guest.start_queues().unwrap();
    read(&mut guest);
    assert_eq!(guest.bytes_at(DATA, 512), ON_DISK, "the guest has written a stale page");
}

#[test]
fn a_guest_whose_migration_fails_while_its_gateway_is_away_is_served_and_can_be_migrated_later() {
    let (rig, mut guest, _) = guest_that_has_read_during_a_migration();

    restart_the_gateway(&rig, &mut guest);

    assert_eq!(notes_of(&guest), [0; QUEUES as usize]);
    assert_is_served(&mut guest);
}

#[test]
fn a_guest_whose_gateway_stays_during_its_migration_is_served_at_the_destination() {
    let (_rig, mut guest, _) = guest_that_has_read_during_a_migration();
    assert!(!notes_of(&guest).contains(&0), "every queue says that there are marks to collect");

    guest.stop_queues();

    assert_is_served(&mut at_another_hypervisor(guest));
}

/// QEMU starts a paused guest's queues when it reconnects, and does not stop them when the migration ends.
#[test]
fn a_paused_guest_whose_pages_have_all_been_sent_again_is_served_at_the_destination() {
    let (rig, mut guest, _) = guest_that_has_read_during_a_migration();
    guest.features |= LOG_ALL;
    restart_the_gateway(&rig, &mut guest);
    let log = guest.start_log();
    guest.await_turn().unwrap();

    log.write_all_at(&[0; 8], 0).unwrap();
    guest.await_turn().unwrap();

    let notes = notes_of(&guest);
    expect_failure("would be refused", || {
        assert!(notes == [0; QUEUES as usize], "the guest would be refused")
    });
}

/// Only a mark that the hypervisor has collected is sure to outlast the gateway.
#[test]
fn a_guest_that_is_migrated_while_its_gateway_is_away_has_all_that_it_has_read() {
    let (_rig, _guest, log) = guest_that_has_read_during_a_migration();

    expect_failure("would be lost", || {
        let is_uncollected = marks_in(&log) & 1 << (DATA / PAGE) != 0;
        assert!(!is_uncollected, "the data of an answered read would be lost with the gateway");
    });
}

fn guest_that_has_read_during_a_migration() -> (Rig, Hypervisor, File) {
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
    guest.features = EVENT_INDICES;
    guest.start_queues().unwrap();

    let log = guest.start_log();
    read(&mut guest);
    (rig, guest, log)
}

/// Both of a test's hypervisors are one process, so the queues' notes are made to name another.
fn at_another_hypervisor(mut guest: Hypervisor) -> Hypervisor {
    for (queue, note) in (0..).zip(notes_of(&guest)).filter(|&(_, note)| note != 0) {
        guest.memory.write_all_at(&[if note == 2 { 4 } else { 2 }], queue * PAGE + USED).unwrap();
    }
    guest.features &= !LOG_ALL;
    guest
}

fn notes_of(guest: &Hypervisor) -> Vec<u8> {
    (0..QUEUES.into()).flat_map(|queue: u64| guest.bytes_at(queue * PAGE + USED, 1)).collect()
}

fn restart_the_gateway(rig: &Rig, guest: &mut Hypervisor) {
    rig.kill(&["g1"]).unwrap();
    rig.start(&["g1"]).unwrap();
    reconnect(rig, guest);
}

fn reconnect(rig: &Rig, guest: &mut Hypervisor) {
    let socket = rig.vhost_socket("g1", "vm");
    until("the hypervisor has reconnected", || guest.reconnect(&socket).is_ok());
}

fn read(guest: &mut Hypervisor) {
    guest.queue(false);
    guest.kick();
    guest.await_success();
}

/// Starts the queues, and has the guest repeat its read.
fn assert_is_served(guest: &mut Hypervisor) {
    guest.stop_queues();
    guest.memory.write_all_at(&[2], AVAILABLE + 2).unwrap();
    guest.start_queues().unwrap();
    until("the second read is answered", || guest.bytes_at(USED + 2, 1) == [2]);
    assert_eq!(guest.bytes_at(HEADER + 16, 1), [0], "the read has failed");
}

fn marks_in(log: &File) -> u64 {
    let mut bits = [0; 8];
    log.read_exact_at(&mut bits, 0).unwrap();
    u64::from_le_bytes(bits)
}
