//! QEMU's own NBD client in a process of its own, set to reconnect as the guides require.

use std::io::{BufRead, BufReader, Write};
use std::path::Path;
use std::process::{Child, ChildStdout, Stdio};

use rustix::process::{Pid, Signal};

use super::tool;
use crate::rig::Rig;

pub(crate) struct QemuIo {
    child: Child,
    output: BufReader<ChildStdout>,
}

impl QemuIo {
    /// A request waits for up to `reconnect_seconds` for a gateway that lets it in, and then fails.
    pub(crate) fn open(rig: &Rig, gateway: &str, disk: &str, reconnect_seconds: u32) -> Self {
        Self::open_through(&rig.process(gateway).socket, disk, reconnect_seconds)
    }

    pub(crate) fn open_through(socket: &Path, disk: &str, reconnect_seconds: u32) -> Self {
        let server = format!("server.type=unix,server.path={}", socket.display());
        let options = format!("driver=nbd,{server},export={disk},reconnect-delay={reconnect_seconds}");
        let mode = if disk.contains('@') { "--read-only" } else { "" };
        let mut command = tool(&format!("qemu-io {mode} --image-opts {options}"));
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let mut qemu = Self { output: BufReader::new(child.stdout.take().unwrap()), child };
        qemu.complaint();
        qemu
    }

    /// Runs a quiet command that must succeed.
    #[track_caller]
    pub(crate) fn run(&mut self, command: &str) {
        self.begin(command);
        assert_eq!(self.complaint(), "", "{command}");
    }

    pub(crate) fn begin(&mut self, command: &str) {
        self.child.stdin.as_ref().unwrap().write_all(format!("{command}\n").as_bytes()).unwrap();
    }

    /// Waits for the command that was begun, and returns what it printed.
    pub(crate) fn complaint(&mut self) -> String {
        let mut printed = Vec::new();
        self.output.read_until(b'>', &mut printed).unwrap();
        let printed = String::from_utf8(printed).unwrap();
        printed.trim().strip_suffix("qemu-io>").expect("qemu-io has ended").trim().to_owned()
    }

    /// Ends in an orderly way, unlike a drop.
    pub(crate) fn quit(mut self) {
        self.begin("quit");
        self.child.wait().unwrap();
    }

    pub(crate) fn signal(&self, signal: Signal) {
        crate::rig::send_signal(Pid::from_child(&self.child), signal);
    }
}

impl Drop for QemuIo {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}
