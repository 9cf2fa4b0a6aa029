//! The gateway restarts under QEMU's own NBD client.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::thread;
use std::time::{Duration, Instant};

use paddock_dev::{Cluster, Error};

use super::qemu_io::QemuIo;
use super::small_cluster;
use crate::rig::until;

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
