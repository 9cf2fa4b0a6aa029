//! Mounts, and the system's programs.

use std::path::Path;
use std::process::Command;

use rustix::io::Errno;
use rustix::mount::UnmountFlags;

use super::failed;
use crate::access::FileSystem;
use crate::services::Outcome;

pub(super) fn mount(device: &Path, folder: &Path, kind: FileSystem, options: &[String]) -> Outcome<()> {
    let mut mount = Command::new("mount");
    match kind {
        FileSystem::Ext4 => mount.args(["-t", "ext4"]),
        // A clone has its source's UUID, and XFS would not mount both on one node.
        FileSystem::Xfs => mount.args(["-t", "xfs", "-o", "nouuid"]),
    };
    run(mount.args(options.iter().flat_map(|option| ["-o", option])).arg(device).arg(folder))
}

pub(super) fn bind(source: &Path, target: &Path) -> Outcome<()> {
    run(Command::new("mount").arg("--bind").arg(source).arg(target))
}

pub(super) fn make_read_only(target: &Path) -> Outcome<()> {
    run(Command::new("mount").args(["-o", "remount,bind,ro"]).arg(target))
}

/// Succeeds if nothing is mounted there. It does not look first, since a fenced file system may answer only with errors.
pub(super) fn unmount(path: &Path) -> Outcome<()> {
    loop {
        match rustix::mount::unmount(path, UnmountFlags::NOFOLLOW) {
            Ok(()) => {}
            Err(Errno::INVAL | Errno::NOENT) => return Ok(()),
            Err(error) => return Err(failed(format!("cannot unmount {}: {error}", path.display()))),
        }
    }
}

pub(super) fn run(command: &mut Command) -> Outcome<()> {
    ask(command).map(drop)
}

/// Returns what the program has printed.
pub(super) fn ask(command: &mut Command) -> Outcome<String> {
    let output = command.output().map_err(|error| failed(format!("cannot run {command:?}: {error}")))?;
    if output.status.success() {
        return Ok(String::from_utf8_lossy(&output.stdout).into_owned());
    }
    Err(failed(format!("{command:?} has failed: {}", String::from_utf8_lossy(&output.stderr).trim())))
}
