//! The options that choose a node's drive, and their checks.
//!
//! A device that holds anything is never erased unless the operator says so.

use std::path::{Path, PathBuf};
use std::process::Command;

use paddock_admin_types::{Kind, Problem};
use paddock_device::{Candidate, CandidateError};

use super::absolute;
use crate::context::{Outcome, failed};
use crate::format::parse_size;

/// The default capacity, as a share of a file system's free space. The rest is for the store's metadata, and
/// for whatever else uses that file system.
const FREE_SPACE_PERCENT: u64 = 80;

#[derive(clap::Args)]
pub(crate) struct StorageArgs {
    // Off by default, because each object with any data then takes 4 MiB. It gains a store with no file system under
    // it. Use it for a drive of the node's own, if the disks are written densely. The gain in speed was not measured.
    // See journal/bugs/small-writes-fill-a-whole-device.md.
    /// A whole block device to store on, instead of a file in the data folder; best by its /dev/disk/by-id name
    #[arg(long, value_name = "PATH")]
    pub(super) device: Option<PathBuf>,
    // Off by default, because a mistyped device would lose its data. It spares blanking the device by hand. Use it
    // for a used drive whose contents nobody needs. The gain was not measured. See journal/installing.md.
    /// Destroy what the device holds. Without this, one that is not blank is refused
    #[arg(long, requires = "device")]
    erase: bool,
    /// The most data to store, such as 10T [default: the device, or 80% of the folder's free space]
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    capacity: Option<u64>,
}

/// Storage that has been checked, and not yet touched.
pub(super) struct Storage {
    pub(super) device: Option<PathBuf>,
    pub(super) capacity_bytes: u64,
    candidate: Option<Candidate>,
}

impl StorageArgs {
    pub(super) fn check(&self, data: &Path) -> Outcome<Storage> {
        let Some(path) = self.device.as_deref().map(absolute).transpose()? else {
            let capacity_bytes = self.capacity.map_or_else(|| default_capacity_in(data), Ok)?;
            return Ok(Storage { device: None, capacity_bytes, candidate: None });
        };
        let device = Candidate::open(&path).map_err(unusable)?;
        if !device.is_blank().map_err(unusable)? && !self.erase {
            return Err(Problem::new(
                Kind::Unsafe,
                "device_not_blank",
                format!("refusing to format {}", path.display()),
            )
            .because(format!("it holds {}", contents_of(&path)))
            .next("if that may be destroyed, repeat the command with --erase"));
        }
        let capacity_bytes = self.capacity.unwrap_or(device.bytes());
        Ok(Storage { device: Some(path), capacity_bytes, candidate: Some(device) })
    }
}

impl Storage {
    /// Lets the node format the device, which erases one that is not blank. This cannot be undone, so callers do it only
    /// after every step that may be refused.
    pub(super) fn set_aside(self) -> Outcome {
        self.candidate.map_or(Ok(()), |device| device.set_aside().map_err(unusable))
    }
}

fn default_capacity_in(folder: &Path) -> Outcome<u64> {
    let existing = folder.ancestors().find(|path| path.exists()).unwrap_or(folder);
    let space = rustix::fs::statvfs(existing).map_err(failed("bad_path"))?;
    Ok(space.f_bavail * space.f_frsize / 100 * FREE_SPACE_PERCENT)
}

/// Describes the contents for an error message. A device that is not blank is refused whether or not `blkid`
/// recognises them.
fn contents_of(device: &Path) -> String {
    let probe = Command::new("blkid")
        .args(["--probe", "-o", "value", "-s", "TYPE", "-s", "PTTYPE"])
        .arg(device)
        .output();
    match probe.map(|probe| String::from_utf8_lossy(&probe.stdout).trim().replace('\n', " and ")) {
        Ok(kind) if !kind.is_empty() => format!("data of the type {kind}"),
        _ => "some data, perhaps an earlier store".to_owned(),
    }
}

fn unusable(error: CandidateError) -> Problem {
    let (kind, code) = match error {
        CandidateError::InUse(_) => (Kind::Conflict, "device_in_use"),
        CandidateError::NotADevice(_) | CandidateError::TooSmall(_) => (Kind::Invalid, "bad_device"),
        CandidateError::Io { .. } => (Kind::Failed, "bad_device"),
    };
    Problem::from_error(kind, code, &error)
}
