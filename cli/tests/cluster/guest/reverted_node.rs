//! A node runs in a virtual machine, which is reverted to a snapshot together with its memory.

use std::fs;
use std::io::Write;
use std::path::Path;
use std::process::Command;

use serde_json::json;

use super::monitor::Monitor;
use super::{Guest, KERNEL_CACHE, build_images};
use crate::rig::{PADDOCK, succeed, until};
use crate::scratch::Scratch;

const JUMPED: &str = "hardware clock has jumped";

/// A lone voter votes again after a crash, by its note. After a loss of power it waits for the operator.
#[test]
fn a_node_in_a_reverted_virtual_machine_stops_and_starts_again_as_after_a_loss_of_power() {
    let scratch = Scratch::new();
    let (machine, snapshot) = (build_machine(scratch.path()), scratch.path().join("snapshot"));
    let (mut first, mut monitor) = Monitor::boot_in(scratch.path(), "first", &machine);
    until("the machine has booted", || first.console().contains("has started"));
    first.await_status("\"quorum\": true");
    first.run("killall -9 paddock");
    until("the node has ended", || first.console().contains("the node ended"));
    first.await_status("\"quorum\": true");
    assert!(!first.console().contains(JUMPED), "the alarm is false");

    monitor.ask("migrate", &json!({ "uri": format!("exec:cat >{}", snapshot.display()) }));
    until("the snapshot is saved", || monitor.ask("query-migrate", &json!({}))["status"] == "completed");
    monitor.ask("cont", &json!({}));
    // The machine goes on, and the revert forgets these seconds.
    first.run("sleep 3");
    drop(first);

    let incoming = format!("{machine} -incoming 'exec:cat {}'", snapshot.display());
    let (mut reverted, _monitor) = Monitor::boot_in(scratch.path(), "reverted", &incoming);
    until("the node has stopped", || reverted.console().contains("the node ended with 1"));
    assert!(reverted.console().contains(JUMPED));
    reverted.await_status("AWAITING_FORCE_QUORUM");
}

impl Guest {
    /// Returns what the command printed.
    fn run(&mut self, command: &str) -> String {
        let before = self.console().len();
        writeln!(self.qemu.stdin.as_ref().unwrap(), "{command}").unwrap();
        until("the machine has answered", || self.console()[before..].contains("host: answered"));
        self.console().split_off(before)
    }

    fn await_status(&mut self, text: &str) {
        until(&format!("its status has {text}"), || self.run("paddock --json status").contains(text));
    }
}

/// Returns QEMU's arguments.
fn build_machine(folder: &Path) -> String {
    build_images(folder);
    let root = folder.join("root");
    fs::copy(PADDOCK, root.join("bin/paddock")).unwrap();
    fs::write(root.join("init"), include_str!("reverted_node.sh")).unwrap();
    let pack = "strip bin/paddock && ldd bin/paddock | grep -o '/[^ ]*' | xargs -I{} cp --parents {} . \
                && find . | busybox cpio -o -H newc >../machine.img";
    succeed(Command::new("sh").args(["-c", pack]).current_dir(&root));
    let files = fs::read_dir(Path::new(KERNEL_CACHE).join("boot")).unwrap().map(|file| file.unwrap().path());
    let kernel = files.into_iter().find(|path| path.to_string_lossy().contains("vmlinuz")).unwrap();
    format!(
        "-m 512M -cpu max -kernel {} -initrd {} -append 'console=ttyS0 quiet panic=-1 no_timer_check'",
        kernel.display(),
        folder.join("machine.img").display()
    )
}
