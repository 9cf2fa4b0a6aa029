//! The gateway restarts under QEMU's own NBD client.

use std::io::{BufRead, BufReader, Write};
use std::process::{Child, ChildStdout, Stdio};
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::thread;
use std::time::{Duration, Instant};

use paddock_dev::{Cluster, Error};

use super::{small_cluster, tool};
use crate::rig::{Rig, until};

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
    let mut qemu = QemuIo::open(&rig);
    let longest = thread::scope(|scope| {
        let guest = scope.spawn(|| {
            let rounds = (0..).take_while(|&round| round < last_round.load(SeqCst)).map(|round| {
                rounds.store(round, SeqCst);
                qemu.write_and_check(round)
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

struct QemuIo {
    child: Child,
    output: BufReader<ChildStdout>,
}

impl QemuIo {
    fn open(rig: &Rig) -> Self {
        let socket = rig.process("g1").socket;
        let options =
            format!("server.type=unix,server.path={},export=vm,reconnect-delay=60", socket.display());
        let mut command = tool(&format!("qemu-io --image-opts driver=nbd,{options}"));
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let mut qemu = Self { output: BufReader::new(child.stdout.take().unwrap()), child };
        qemu.until_prompt();
        qemu
    }

    /// Writes a new place, reads what the round before wrote, and says how long that took.
    fn write_and_check(&mut self, round: u64) -> Duration {
        let place = |round: u64| format!("-P {} {} 6000", round % 251, round % 61 * 1_000_003);
        let started = Instant::now();
        self.run(&format!("write -q {}", place(round)));
        self.run(&format!("read -q {}", place(round.saturating_sub(1))));
        started.elapsed()
    }

    fn run(&mut self, command: &str) {
        self.child.stdin.as_ref().unwrap().write_all(format!("{command}\n").as_bytes()).unwrap();
        assert_eq!(self.until_prompt().trim(), "qemu-io>", "{command}");
    }

    fn until_prompt(&mut self) -> String {
        let mut printed = Vec::new();
        self.output.read_until(b'>', &mut printed).unwrap();
        String::from_utf8(printed).unwrap()
    }
}

impl Drop for QemuIo {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}
