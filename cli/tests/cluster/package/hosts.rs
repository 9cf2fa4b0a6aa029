//! Fresh hosts with a real systemd each, on a network of their own. This needs root.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};

use crate::rig::{succeed, until};
use crate::scratch::Scratch;

const BRIDGE: &str = "hosts";

/// `host1` is at 10.0.0.1, and so on.
pub(super) struct Hosts {
    pub(super) all: Vec<Host>,
    _network: Guard,
    _scratch: Scratch,
}

pub(super) struct Host {
    pub(super) name: String,
    /// Its first process, as seen from outside.
    init: String,
    _guard: Guard,
}

/// A process that cleans up and ends when its input closes, as it does even if the test is killed.
struct Guard(Child);

impl Hosts {
    pub(super) fn boot(count: usize) -> Self {
        let scratch = Scratch::new();
        let script = format!("ip link add {BRIDGE} up type bridge && echo $$ && cat");
        let (network, pid) = Guard::start(Command::new("unshare").args(["--net", "sh", "-c", &script]));
        let all = (1..=count).map(|number| Host::boot(number, &pid, scratch.path())).collect();
        Self { all, _network: network, _scratch: scratch }
    }
}

impl Host {
    fn boot(number: usize, network: &str, scratch: &Path) -> Self {
        let name = format!("host{number}");
        let script = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/package/host.sh");
        let mut command = Command::new("nsenter");
        command.args(["--net", "--target", network, "unshare", "--mount", script, &name]);
        let (guard, container) = Guard::start(command.arg(scratch.join(&name)).arg(BRIDGE));
        let log = scratch.join(&name).join("log");
        let mut host = Self { name, init: String::new(), _guard: guard };
        until("the host has booted", || {
            let children = fs::read_to_string(format!("/proc/{container}/task/{container}/children"));
            host.init =
                children.unwrap_or_else(|_| panic!("{:?}", fs::read_to_string(&log))).trim().to_owned();
            let is_init =
                fs::read_to_string(format!("/proc/{}/comm", host.init)).is_ok_and(|name| name == "systemd\n");
            is_init && host.attempt("systemctl is-active multi-user.target", "").status.success()
        });
        host.run(&format!("ip address add 10.0.0.{number}/24 dev host0 && ip link set host0 up"));
        host
    }

    /// One of the host's files, as seen from outside.
    pub(super) fn path(&self, path: &str) -> PathBuf {
        format!("/proc/{}/root{path}", self.init).into()
    }

    /// Runs a line in root's shell, and returns what it printed. It must succeed.
    #[track_caller]
    pub(super) fn run(&self, line: &str) -> String {
        self.run_with(line, "")
    }

    #[track_caller]
    pub(super) fn run_with(&self, line: &str, input: &str) -> String {
        let Output { status, stdout, stderr } = self.attempt(line, input);
        let [stdout, stderr] = [stdout, stderr].map(|bytes| String::from_utf8_lossy(&bytes).into_owned());
        let journal = || succeed(&mut self.shell("journalctl --no-pager --lines 30"));
        assert!(status.success(), "on {}, {line}: {status}\n{stdout}{stderr}\n{}", self.name, journal());
        stdout
    }

    pub(super) fn attempt(&self, line: &str, input: &str) -> Output {
        let mut shell = self.shell(line);
        let mut child =
            shell.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        // Most commands never read it.
        _ = child.stdin.take().unwrap().write_all(input.as_bytes());
        child.wait_with_output().unwrap()
    }

    fn shell(&self, line: &str) -> Command {
        let mut command = Command::new("nsenter");
        command.args([
            "--all",
            "--target",
            &self.init,
            "timeout",
            "120",
            "sh",
            "-c",
            &format!("cd /srv && {line}"),
        ]);
        command.env_clear().env("PATH", "/usr/sbin:/usr/bin:/sbin:/bin");
        command
    }
}

impl Guard {
    /// Also returns the first line that it prints.
    fn start(command: &mut Command) -> (Self, String) {
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let line = BufReader::new(child.stdout.as_mut().unwrap()).lines().next();
        (Self(child), line.expect("this test needs root, overlayfs and systemd-nspawn").unwrap())
    }
}

impl Drop for Guard {
    fn drop(&mut self) {
        _ = self.0.wait();
    }
}
