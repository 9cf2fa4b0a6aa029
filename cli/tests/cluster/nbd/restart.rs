//! The gateway restarts under QEMU's own NBD client, or hangs up so that it reconnects.

use std::io::{self, Write};
use std::os::unix::net::UnixStream;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::thread;
use std::time::{Duration, Instant};

use paddock_dev::{Cluster, Error};
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use super::qemu_io::QemuIo;
use super::{raw, reconfigure_gateway, small_cluster};
use crate::rig::{Rig, until};

/// Far more than a socket's buffer holds.
const LARGE_BYTES: u32 = 16 << 20;

#[test]
fn a_gateway_that_is_stopped_and_started_costs_qemu_under_two_seconds_and_no_error() {
    restart_under_qemu(|cluster| cluster.stop(&["g1"]));
}

#[test]
fn a_gateway_that_is_killed_and_started_costs_qemu_under_two_seconds_and_no_error() {
    restart_under_qemu(|cluster| cluster.kill(&["g1"]));
}

fn restart_under_qemu(end: fn(&Cluster) -> Result<(), Error>) {
    let rig = small_cluster(1);
    rig.run("disk create vm 64M");
    let (rounds, last_round) = (AtomicU64::new(0), AtomicU64::new(u64::MAX));
    let mut qemu = QemuIo::open(&rig, "g1", "vm", 60);
    let longest = thread::scope(|scope| {
        let guest = scope.spawn(|| {
            let rounds = (0..).take_while(|&round| round < last_round.load(SeqCst)).map(|round| {
                rounds.store(round, SeqCst);
                write_and_check(&mut qemu, round)
            });
            rounds.max().unwrap()
        });
        for _ in 0..3 {
            let goal = rounds.load(SeqCst) + 100;
            until("QEMU makes progress", || rounds.load(SeqCst) >= goal || guest.is_finished());
            end(&rig).unwrap();
            rig.start(&["g1"]).unwrap();
        }
        last_round.store(rounds.load(SeqCst) + 100, SeqCst);
        guest.join().unwrap()
    });
    println!("the longest pause was {longest:?}");
    assert!(longest < Duration::from_secs(2), "a restart cost {longest:?}");
}

/// Writes a new place, reads what the round before wrote, and says how long that took.
fn write_and_check(qemu: &mut QemuIo, round: u64) -> Duration {
    let place = |round: u64| format!("-P {} {} 6000", round % 251, round % 61 * 1_000_003);
    let started = Instant::now();
    qemu.run(&format!("write -q {}", place(round)));
    qemu.run(&format!("read -q {}", place(round.saturating_sub(1))));
    started.elapsed()
}

#[test]
fn a_gateway_that_stops_finishes_a_reply_that_its_socket_cannot_hold() {
    let rig = small_cluster(1);
    rig.run("disk create vm 16M");
    let (mut reader, mut idle) = (begin_large_reply(&rig), raw::open(&rig, "vm"));
    thread::scope(|scope| {
        scope.spawn(|| rig.stop(&["g1"]).unwrap());
        raw::await_hang_up(&mut idle);
        assert_eq!(io::copy(&mut reader, &mut io::sink()).unwrap(), u64::from(LARGE_BYTES));
    });
}

#[test]
fn a_gateway_that_stops_finishes_every_part_of_a_long_request_on_a_limited_disk() {
    const WRITE_ZEROES: u16 = 6;
    const NO_HOLE: u8 = 2;
    let rig = small_cluster(1);
    rig.run("disk create vm 16M");
    rig.run("disk limit vm --bytes 64K");
    let mut zeroing = raw::request(WRITE_ZEROES, 0, LARGE_BYTES);
    zeroing[5] = NO_HOLE;
    let mut client = raw::open(&rig, "vm");
    // The flush's answer shows that the gateway has taken the zeroing.
    client.write_all(&[zeroing, raw::request(raw::FLUSH, 0, 0)].concat()).unwrap();
    raw::await_replies(&mut client, 1);

    rig.stop(&["g1"]).unwrap();

    raw::await_replies(&mut client, 1);
}

#[test]
fn a_client_that_does_not_read_its_reply_is_still_hung_up_on_when_its_disk_grows() {
    let rig = small_cluster(1);
    reconfigure_gateway(&rig, "g1", "reconnect_on_growth = true");
    rig.run("disk create vm 16M");
    let reader = begin_large_reply(&rig);
    rig.run("disk grow vm 32M");
    until("the gateway hangs up", || {
        poll(&mut [PollFd::new(&reader, PollFlags::RDHUP)], Some(&Timespec::default())) == Ok(1)
    });
}

/// The connection takes no new request meanwhile, so the stalled one would stop all the disk's other slots.
#[test]
fn a_client_with_a_stalled_request_is_still_hung_up_on_when_its_disk_grows() {
    let rig = Rig::with(&paddock_dev::Options { nodes: 6, ..crate::rig::options() });
    reconfigure_gateway(&rig, "g1", "reconnect_on_growth = true");
    rig.run("disk create vm 16M");
    rig.settle();
    let mut reader = raw::open(&rig, "vm");
    let replicas = rig.admin().locate("vm", 0).unwrap().replicas;
    rig.stop(&[&replicas[0], &replicas[1]]).unwrap();
    reader.write_all(&[raw::request(raw::READ, 0, 4096), raw::request(raw::FLUSH, 0, 0)].concat()).unwrap();
    // The flush's answer shows that the gateway has taken the read.
    raw::await_replies(&mut reader, 1);

    rig.run("disk grow vm 32M");

    assert_eq!(io::copy(&mut reader, &mut io::sink()).unwrap(), 0);
}

/// Returns a connection on which a read's data comes next.
fn begin_large_reply(rig: &Rig) -> UnixStream {
    let mut stream = raw::open(rig, "vm");
    stream.write_all(&raw::request(raw::READ, 0, LARGE_BYTES)).unwrap();
    raw::await_replies(&mut stream, 1);
    stream
}

/// An old libvirt or Proxmox machine gives QEMU no `reconnect-delay`, and any delay ends.
#[test]
fn a_request_waits_for_its_gateway_although_qemu_s_reconnect_delay_is_over() {
    let rig = super::small_cluster(1);
    rig.run("disk create vm 4M");
    let mut guest = super::qemu_io::QemuIo::open(&rig, "g1", "vm", 0);
    rig.stop(&["g1"]).unwrap();

    guest.begin("write -q 0 4k");

    let complaint = guest.complaint();
    paddock_known_issue::expect_failure("Input/output error", || assert_eq!(complaint, ""));
}
