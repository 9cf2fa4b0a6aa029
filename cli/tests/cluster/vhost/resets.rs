//! A guest that resets its device never repeats its unanswered writes, although its hypervisor stays connected.
//! These tests need root and nftables.

use std::os::unix::fs::FileExt;

use paddock_known_issue::expect_failure;
use paddock_nbd_client::{Client, Uri};

use super::hypervisor::{DATA, Hypervisor};
use crate::nbd::small_cluster;
use crate::rig::{self, Rig, WAIT_TIMEOUT, until};

const OLD: [u8; 512] = [0; 512];
const NEW: [u8; 512] = [7; 512];
const NEWEST: [u8; 512] = [9; 512];

#[test]
fn a_write_that_a_guest_has_given_up_by_a_reset_does_not_appear_at_the_destination() {
    let (rig, mut guest) = guest_on_the_first_of_two_hosts();
    rig.run("disk migrate vm --to g2");
    let mut destination = Client::open(&Uri::unix(rig.process("g2").socket, "vm"), WAIT_TIMEOUT).unwrap();

    let partition = rig.cut_off(&["g1".to_owned()]);
    write_and_stop_the_queues(&mut guest);
    assert_eq!(destination.read(0, 512).unwrap(), OLD);

    drop(partition);
    assert!(read_after_a_reset(&mut guest) == OLD, "the write has landed after the destination's read");
    assert_eq!(destination.read(0, 512).unwrap(), OLD);
}

#[test]
fn a_write_that_a_guest_has_given_up_by_a_reset_does_not_land_after_a_snapshot() {
    let (rig, mut guest) = guest_on_the_first_of_two_hosts();
    snapshot_behind_an_unanswered_write(&rig, &mut guest);

    assert!(read_after_a_reset(&mut guest) == OLD, "the write has landed after the snapshot");
}

#[test]
fn a_guest_that_was_only_paused_for_a_snapshot_has_its_write_repeated_on_the_same_connection() {
    let (rig, mut guest) = guest_on_the_first_of_two_hosts();
    snapshot_behind_an_unanswered_write(&rig, &mut guest);

    guest.start_queues().unwrap();
    guest.await_success();
    assert_eq!(read_after_a_reset(&mut guest), NEW);
}

#[test]
fn a_stalled_write_takes_no_more_memory_with_each_pause_of_its_guest() {
    let rig = small_cluster(1);
    rig.offer_vhost("g1", "workers = 1");
    rig.run("disk create vm 4M");
    let mut guest = Hypervisor::connect(&rig.vhost_socket("g1", "vm"));
    let partition = rig.cut_off(&["g1".to_owned()]);
    write_and_stop_the_queues(&mut guest);
    let held = || rig.metric("g1", r#"paddock_gateway_held_bytes{worker="0"}"#);
    let one_copy = held();

    for _ in 0..3 {
        guest.start_queues().unwrap();
        guest.await_turn().unwrap();
        guest.stop_queues();
    }

    until("the repeats are withdrawn", || held() == one_copy);
    drop(partition);
    guest.start_queues().unwrap();
    guest.await_success();
    assert_eq!(read_after_a_reset(&mut guest), NEW);
}

#[test]
fn a_stalled_read_takes_no_more_memory_with_each_pause_of_its_guest() {
    let rig = small_cluster(1);
    rig.offer_vhost("g1", "workers = 1");
    rig.run("disk create vm 4M");
    let mut guest = Hypervisor::connect(&rig.vhost_socket("g1", "vm"));
    let _partition = rig.cut_off(&["g1".to_owned()]);
    begin_after_a_reset(&mut guest, false);
    let held = || rig.metric("g1", r#"paddock_gateway_held_bytes{worker="0"}"#);
    until("the read waits", || held() > 0);
    let one_copy = held();

    for _ in 0..20 {
        guest.stop_queues();
        guest.start_queues().unwrap();
    }

    let copies = held() / one_copy;
    expect_failure("the reads pile up", || assert!(copies < 10, "the reads pile up: {copies} copies"));
}

/// The guest has its buffer back once its queues are stopped, while the write is still on its way.
#[test]
fn a_write_that_a_guest_has_given_up_by_a_reset_stores_nothing_that_its_buffer_gets_later() {
    let (rig, mut guest) = guest_on_the_first_of_two_hosts();
    let partition = rig.cut_off(&["g1".to_owned()]);
    write_and_stop_the_queues(&mut guest);

    guest.memory.write_all_at(&NEWEST, DATA).unwrap();
    drop(partition);

    let found = read_after_a_reset(&mut guest);
    assert!(found == OLD || found == NEW, "the disk has data that nobody wrote");
    rig.settle();
    assert!(read_after_a_reset(&mut guest) == found, "the write has landed after a read");
}

#[test]
fn a_write_that_a_guest_has_given_up_by_a_reset_does_not_land_on_its_next() {
    let (rig, mut guest) = guest_on_the_first_of_two_hosts();
    let partition = rig.cut_off(&["g1".to_owned()]);
    write_and_stop_the_queues(&mut guest);

    guest.memory.write_all_at(&NEWEST, DATA).unwrap();
    begin_after_a_reset(&mut guest, true);
    guest.await_turn().unwrap();
    drop(partition);
    guest.await_success();

    rig.settle();
    assert_eq!(read_after_a_reset(&mut guest), NEWEST);
}

#[test]
fn a_write_that_a_stopped_queue_has_left_at_a_migration_s_source_does_not_land_on_the_destination_s() {
    let (rig, mut guest) = guest_on_the_first_of_two_hosts();
    rig.run("disk migrate vm --to g2");
    let mut destination = Client::open(&Uri::unix(rig.process("g2").socket, "vm"), WAIT_TIMEOUT).unwrap();
    let partition = rig.cut_off(&["g1".to_owned()]);
    write_and_stop_the_queues(&mut guest);

    for data in [NEW, NEWEST] {
        destination.write(0, &data).unwrap();
    }
    drop(partition);

    // The source is known to be back once it serves another disk.
    rig.run("disk create witness 4M");
    rig.client("witness").write(0, &NEW).unwrap();
    rig.settle();
    assert_eq!(destination.read(0, 512).unwrap(), NEWEST);
}

fn guest_on_the_first_of_two_hosts() -> (Rig, Hypervisor) {
    let rig = Rig::with(&paddock_dev::Options { gateways: 2, ..rig::options() });
    rig.offer_vhost("g1", "");
    rig.run("disk create vm 4M");
    let guest = Hypervisor::connect(&rig.vhost_socket("g1", "vm"));
    (rig, guest)
}

fn snapshot_behind_an_unanswered_write(rig: &Rig, guest: &mut Hypervisor) {
    let _partition = rig.cut_off(&["g1".to_owned()]);
    write_and_stop_the_queues(guest);
    rig.run("disk snapshot vm now");
}

fn write_and_stop_the_queues(guest: &mut Hypervisor) {
    guest.memory.write_all_at(&NEW, DATA).unwrap();
    guest.queue(true);
    guest.kick();
    guest.await_turn().unwrap();
    guest.stop_queues();
}

fn begin_after_a_reset(guest: &mut Hypervisor, writes: bool) {
    guest.stop_queues();
    guest.clear_queues();
    guest.start_queues().unwrap();
    guest.queue(writes);
    guest.kick();
}

/// The read takes effect after any earlier write of its sector.
fn read_after_a_reset(guest: &mut Hypervisor) -> Vec<u8> {
    begin_after_a_reset(guest, false);
    guest.await_success();
    guest.bytes_at(DATA, 512)
}
