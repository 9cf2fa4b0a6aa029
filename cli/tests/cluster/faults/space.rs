//! A file system that fills up under stores that have capacity to spare.

use std::fs;
use std::process::Command;

use paddock_api::types::Status;
use paddock_dev::Options;
use paddock_load::nbd::{Errno, Error};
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
