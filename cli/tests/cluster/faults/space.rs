//! A file system that fills up under stores that have capacity to spare.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::unix::fs::symlink;
use std::process::{Child, Command};

use paddock_api::types::Status;
use paddock_dev::Options;
use paddock_load::nbd::{Errno, Error};
use rustix::fs::FallocateFlags;
use tempfile::TempDir;

use crate::rig::{Rig, options, succeed, until};

const MIB: u64 = 1 << 20;

/// A small file system in memory.
struct Mount(TempDir);

impl Mount {
    fn new() -> Self {
        let folder = TempDir::new().unwrap();
        succeed(Command::new("mount").args(["-t", "tmpfs", "-o", "size=512M", "tmpfs"]).arg(folder.path()));
        Self(folder)
    }
}

impl Drop for Mount {
    fn drop(&mut self) {
        let _ = Command::new("umount").arg("--lazy").arg(self.0.path()).status();
    }
}

/// A mebibyte that differs from every other, so that one that is lost or misplaced shows.
fn piece(label: u64) -> Vec<u8> {
    label.to_le_bytes().repeat(1 << 17)
}

fn warns(status: &Status) -> bool {
    status.exceptions.iter().any(|exception| exception.code == "NEAR_FULL")
}

#[test]
fn a_filling_file_system_gives_a_warning_then_enospc_and_stops_no_node_as_root() {
    let mount = Mount::new();
    let rig = Rig::under(mount.0.path(), &Options { nodes: 3, capacity_bytes: 512 * MIB, ..options() });
    rig.run("disk create vm 1G");
    let mut guest = rig.client("vm");
    (0..32).for_each(|nth| guest.write(nth * MIB, &piece(nth)).unwrap());
    assert!(!warns(&rig.status()));

    let stranger = mount.0.path().join("stranger");
    fs::write(&stranger, vec![1; 300 << 20]).unwrap();
    rig.until_status("the idle nodes warn", warns);
    fs::remove_file(stranger).unwrap();
    rig.until_status("the warning ends", |status| !warns(status));

    let (end, refusal) =
        (32..).find_map(|nth| Some((nth, guest.write(nth * MIB, &piece(nth)).err()?))).unwrap();
    assert!(matches!(refusal, Error::Failed(Errno::NO_SPACE)) && end > 64, "{refusal} after {end} MiB");
    rig.until_status("the full nodes warn", warns);
    (0..end).for_each(|nth| assert!(guest.read(nth * MIB, 1 << 20).unwrap() == piece(nth)));
    (0..32).for_each(|nth| guest.write(nth * MIB, &piece(!nth)).unwrap());
    (0..32).for_each(|nth| assert!(guest.read(nth * MIB, 1 << 20).unwrap() == piece(!nth)));

    guest.zero(0, 32 << 20).unwrap();
    until("there is room again", || guest.write(end * MIB, &piece(end)).is_ok());
    (0..32).for_each(|nth| assert!(guest.read(nth * MIB, 1 << 20).unwrap() == vec![0; 1 << 20]));
    (32..=end).for_each(|nth| assert!(guest.read(nth * MIB, 1 << 20).unwrap() == piece(nth)));
    rig.settle();
}

#[test]
fn nodes_on_a_file_system_with_no_free_block_start_serve_reads_and_remove_a_disk_as_root() {
    let mount = Mount::new();
    let rig = Rig::with(&Options { nodes: 3, capacity_bytes: 128 * MIB, ..options() });
    // Only the nodes' folders and logs go there, because the rig must still be able to write its own files.
    let nodes = rig.nodes();
    rig.stop(&nodes).unwrap();
    for node in rig.manifest().unwrap().nodes {
        for (path, kind) in [(node.data, "data"), (node.process.log, "log")] {
            let moved = mount.0.path().join(format!("{}.{kind}", node.process.name));
            succeed(Command::new("mv").arg(&path).arg(&moved));
            symlink(moved, path).unwrap();
        }
    }
    rig.start(&nodes).unwrap();
    rig.run("disk create kept 1G");
    rig.run("disk create doomed 1G");
    let (mut kept, mut doomed) = (rig.client("kept"), rig.client("doomed"));
    (0..8).for_each(|nth| kept.write(nth * MIB, &piece(nth)).unwrap());
    (0..64).for_each(|nth| doomed.write(nth * MIB, &piece(nth)).unwrap());
    drop(doomed);
    rig.settle();

    let stranger = fs::write(mount.0.path().join("stranger"), vec![1; 512 << 20]);
    assert_eq!(stranger.unwrap_err().kind(), ErrorKind::StorageFull);
    rig.start(&nodes).unwrap();

    rig.until_status("the nodes warn", warns);
    (0..8).for_each(|nth| assert!(kept.read(nth * MIB, 1 << 20).unwrap() == piece(nth)));
    (0..8).for_each(|nth| kept.write(nth * MIB, &piece(!nth)).unwrap());
    assert!(matches!(kept.write(8 * MIB, &piece(8)), Err(Error::Failed(Errno::NO_SPACE))));
    rig.run("disk remove doomed --yes");
    until("there is room again", || kept.write(8 * MIB, &piece(8)).is_ok());
    (0..8).for_each(|nth| assert!(kept.read(nth * MIB, 1 << 20).unwrap() == piece(!nth)));
}

#[test]
fn a_program_that_takes_every_free_block_under_a_writing_guest_stops_no_node_as_root() {
    let mount = Mount::new();
    let rig = Rig::under(mount.0.path(), &Options { nodes: 3, capacity_bytes: 128 * MIB, ..options() });
    rig.run("disk create vm 1G");
    let mut guest = rig.client("vm");
    (0..16).for_each(|nth| guest.write(nth * MIB, &piece(nth)).unwrap());
    rig.settle();

    let stranger = mount.0.path().join("stranger");
    let file = File::create(&stranger).unwrap();
    // In one step, so that the nodes have no time to see it coming.
    let space = rustix::fs::fstatvfs(&file).unwrap();
    rustix::fs::fallocate(&file, FallocateFlags::empty(), 0, space.f_bavail * space.f_frsize - MIB).unwrap();
    let (end, refusal) =
        (16..).find_map(|nth| Some((nth, guest.write(nth * MIB, &piece(nth)).err()?))).unwrap();
    assert!(matches!(refusal, Error::Failed(Errno::NO_SPACE)), "{refusal} after {end} MiB");
    (0..end).for_each(|nth| assert!(guest.read(nth * MIB, 1 << 20).unwrap() == piece(nth)));
    guest.zero(0, 8 << 20).unwrap();

    drop(file);
    fs::remove_file(stranger).unwrap();
    until("there is room again", || guest.write(end * MIB, &piece(end)).is_ok());
    rig.settle();
}

#[test]
fn a_node_that_cannot_write_its_log_keeps_running() {
    let rig = Rig::with(&Options { nodes: 3, ..options() });
    rig.stop(&["n2"]).unwrap();
    rig.until_status("the node is away", |status| status.nodes.up == 2);
    let command = rig.process("n2").command;
    let full = File::options().write(true).open("/dev/full").unwrap();
    let node = Started(Command::new(&command[0]).args(&command[1..]).stderr(full).spawn().unwrap());

    rig.until_status("the node is up", |status| status.nodes.up == 3);
    drop(node);
}

/// A process that the rig does not know of, and so would not end.
struct Started(Child);

impl Drop for Started {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}
