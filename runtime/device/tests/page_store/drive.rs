//! A loop device for a store, bare or with a file system on it.

use std::fs::{self, File};
use std::io::Write;
use std::path::PathBuf;
use std::process::Command;

use rustix::fs::FallocateFlags;
use rustix::thread::UnshareFlags;

use crate::devices::{LoopDevice, succeed};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Kind {
    Raw,
    Tmpfs,
    Ext4,
    Xfs,
    Btrfs,
}

pub(super) struct Drive {
    /// What a store opens.
    pub(super) store: PathBuf,
    pub(super) device: LoopDevice,
    kind: Kind,
    folder: tempfile::TempDir,
}

impl Drive {
    /// XFS needs 300 MiB.
    pub(super) const BYTES: u64 = 320 << 20;

    pub(super) fn new(kind: Kind) -> Self {
        // A mount namespace that another program made meanwhile would copy the mount, and keep a crashed file system alive.
        #[expect(unsafe_code, reason = "a thread may also unshare its descriptors with this call")]
        // SAFETY: the table of descriptors stays shared.
        unsafe { rustix::thread::unshare_unsafe(UnshareFlags::NEWNS) }.expect("this test needs root");
        succeed(Command::new("mount").args(["--make-rprivate", "/"]));
        let (device, folder) = (LoopDevice::new(Self::BYTES), tempfile::tempdir().unwrap());
        let store = if kind == Kind::Raw { device.path.clone() } else { folder.path().join("store") };
        let drive = Self { store, device, kind, folder };
        drive.run(&match kind {
            Kind::Raw => String::new(),
            Kind::Tmpfs => format!("mount -t tmpfs -o size={} none $1", Self::BYTES),
            Kind::Ext4 => "mkfs.ext4 -q -b 4096 -m 0 $0; mount $0 $1".into(),
            Kind::Xfs => "mkfs.xfs -q $0; mount $0 $1".into(),
            Kind::Btrfs => "mkfs.btrfs -q $0; mount $0 $1".into(),
        });
        drive
    }

    /// Ends the store's user. A file system also forgets all that it has not made durable.
    pub(super) fn crash(&self, node: impl Sized) {
        let has_journal = matches!(self.kind, Kind::Ext4 | Kind::Xfs);
        if has_journal {
            self.run("xfs_io -x -c shutdown $1");
        }
        drop(node);
        if has_journal {
            self.run("umount $1; mount $0 $1");
        }
    }

    /// Another program takes every free block.
    pub(super) fn fill(&self) {
        let (mut stranger, mut length) = (File::create(self.folder.path().join("stranger")).unwrap(), 0);
        for step in [16 << 20, 1 << 20, 4096] {
            while rustix::fs::fallocate(&stranger, FallocateFlags::empty(), length, step).is_ok() {
                length += step;
            }
        }
        while stranger.write_all(&[1; 1 << 20]).is_ok() {}
    }

    pub(super) fn empty(&self) {
        fs::remove_file(self.folder.path().join("stranger")).unwrap();
        self.run("sync --file-system $1");
    }

    pub(super) fn free_bytes(&self) -> u64 {
        self.run("sync --file-system $1");
        let space = rustix::fs::statvfs(self.folder.path()).unwrap();
        space.f_bavail * space.f_frsize
    }

    /// Runs a line of shell, with the device as `$0` and the folder as `$1`.
    fn run(&self, line: &str) {
        succeed(Command::new("sh").args(["-efc", line]).args([&self.device.path, self.folder.path()]));
    }
}

impl Drop for Drive {
    fn drop(&mut self) {
        let _ = Command::new("umount").arg("--lazy").arg(self.folder.path()).output();
    }
}
