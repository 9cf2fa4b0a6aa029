//! A block device or a folder that an operator offers to a node. One that holds anything is refused untouched.

use std::fs::File;
use std::num::NonZeroU16;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::process::Command;

use paddock_device::{Candidate, CandidateError, StoreFile, is_block_device, serial_of};
use paddock_page_store::format::Label;
use paddock_store_api::Identity;

use super::config::capacity_of;
use super::{DriveConfig, DriveError};
use crate::store_in;

/// It has been checked, and not yet touched.
#[derive(Debug)]
pub struct Offer {
    path: PathBuf,
    serial: Option<String>,
    configured_bytes: Option<u64>,
    capacity_bytes: u64,
    device: Option<Candidate>,
}

impl Offer {
    /// With `may_erase`, a device need not be blank.
    pub fn check(path: &Path, capacity_bytes: Option<u64>, may_erase: bool) -> Result<Self, DriveError> {
        let store = Self::store_path(path);
        let device = Self::claim(path)?;
        match &device {
            Some(device) if !device.is_blank()? && !may_erase => {
                return Err(DriveError::NotBlank { path: store, contents: contents_of(path) });
            }
            None if store.symlink_metadata().is_ok_and(|found| !found.is_file() || found.len() > 0) => {
                return Err(DriveError::FileExists(store));
            }
            _ => {}
        }
        Self::measure(path, capacity_bytes, device)
    }

    /// A drive that the node has had before, and that is not to be [set aside](Self::set_aside).
    pub fn with_its_store(path: &Path, capacity_bytes: Option<u64>) -> Result<Self, DriveError> {
        Self::measure(path, capacity_bytes, Self::claim(path)?)
    }

    /// Whose store is on the device or in the folder, if any.
    pub fn owner_of(path: &Path) -> Option<Identity> {
        let store = Self::store_path(path);
        // To open a pipe would hang.
        if !store.is_file() && !is_block_device(&store) {
            return None;
        }
        Some(Label::find(&mut StoreFile::peek(&store).ok()?).ok()?.identity)
    }

    fn claim(path: &Path) -> Result<Option<Candidate>, CandidateError> {
        if is_folder(path) { Ok(None) } else { Candidate::open(path).map(Some) }
    }

    fn measure(
        path: &Path,
        capacity_bytes: Option<u64>,
        device: Option<Candidate>,
    ) -> Result<Self, DriveError> {
        let store = Self::store_path(path);
        let bytes = capacity_of(capacity_bytes, path, device.as_ref().map(Candidate::bytes))
            .map_err(|cause| CandidateError::Io { path: path.into(), cause })?;
        let serial = device.as_ref().and_then(|_| serial_of(path));
        Ok(Self { path: store, serial, configured_bytes: capacity_bytes, capacity_bytes: bytes, device })
    }

    /// Refuses a folder that would take all of a file system on which the node has, or will have, the `other` store.
    pub fn check_beside(&self, other: &Path) -> Result<(), DriveError> {
        let [own, others] = [&self.path, other].map(|store| store.parent().and_then(file_system));
        if self.device.is_none()
            && self.configured_bytes.is_none()
            && !is_block_device(other)
            && own == others
        {
            return Err(DriveError::SharedFileSystem { path: self.path.clone(), other: other.into() });
        }
        Ok(())
    }

    /// The device itself, or the store's file in a folder.
    pub(super) fn store_path(offered: &Path) -> PathBuf {
        if is_folder(offered) { store_in(offered) } else { offered.to_owned() }
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn capacity_bytes(&self) -> u64 {
        self.capacity_bytes
    }

    /// Its entry in the node's configuration.
    pub fn as_drive(&self, number: NonZeroU16) -> DriveConfig {
        DriveConfig {
            number,
            path: self.path.clone(),
            serial: self.serial.clone(),
            capacity_bytes: self.configured_bytes,
        }
    }

    /// Lets the node format the drive, which erases a device that is not blank. This cannot be undone, so callers do it
    /// only after every step that may be refused.
    pub fn set_aside(self) -> Result<(), DriveError> {
        if let Some(device) = self.device {
            return Ok(device.set_aside()?);
        }
        let file = File::options().append(true).create(true).mode(0o600).open(&self.path);
        let created =
            file.and_then(|file| file.sync_all()).and_then(|()| paddock_durable::sync_name(&self.path));
        Ok(created.map_err(|cause| CandidateError::Io { path: self.path, cause })?)
    }
}

fn file_system(path: &Path) -> Option<u64> {
    path.metadata().ok().map(|found| found.dev())
}

/// A folder among the devices is in memory, and only a device's name that was cut short leads to one.
fn is_folder(path: &Path) -> bool {
    path.is_dir() && !(path.starts_with("/dev") && file_system(path) == file_system("/dev".as_ref()))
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
