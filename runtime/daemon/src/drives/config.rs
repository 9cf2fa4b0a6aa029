//! A node's drives, as its configuration lists them.

use std::collections::BTreeSet;
use std::io::{Seek, SeekFrom};
use std::num::NonZeroU16;
use std::path::{Path, PathBuf};
use std::{fs, io, mem};

use paddock_device::{device_with_serial, serial_of};
use paddock_types::DriveId;
use serde::{Deserialize, Serialize};
use toml_edit::{Array, ArrayOfTables, DocumentMut, Item, value};

use crate::config::size;
use crate::{Config, DaemonError, NodeConfig, store_in};

/// The share of a file system that a store with no configured capacity may fill. The rest is for metadata.
const FILE_SYSTEM_PERCENT: u64 = 90;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DriveConfig {
    pub number: NonZeroU16,
    /// A block device, or a store's file.
    pub path: PathBuf,
    pub serial: Option<String>,
    #[serde(rename = "capacity", default, deserialize_with = "size")]
    pub capacity_bytes: Option<u64>,
}

impl DriveConfig {
    pub const MAX_NUMBER: u16 = DriveId::MAX_NUMBER;

    pub fn new(number: NonZeroU16, path: PathBuf) -> Self {
        Self { number, path, serial: None, capacity_bytes: None }
    }

    /// Where the hardware is now. `None` if no device has its serial number.
    pub fn locate(&self) -> Option<PathBuf> {
        match &self.serial {
            Some(serial) if serial_of(&self.path).as_ref() != Some(serial) => device_with_serial(serial),
            _ => Some(self.path.clone()),
        }
    }

    /// Where the node looks first for the drive, or for a blank one that has taken its place.
    pub(super) fn place(&self) -> PathBuf {
        self.locate().unwrap_or_else(|| self.path.clone())
    }

    pub fn is_at(&self, path: &Path) -> bool {
        is_same(&self.place(), path)
    }
}

impl NodeConfig {
    /// All of the node's drives, with the one that `device` names, or that an empty list stands for.
    pub fn all_drives(&self) -> Vec<DriveConfig> {
        let first = self.device.clone().or_else(|| self.drives.is_empty().then(|| store_in(&self.data)));
        let first = first.map(|path| DriveConfig {
            capacity_bytes: self.capacity_bytes,
            ..DriveConfig::new(NonZeroU16::MIN, path)
        });
        first.into_iter().chain(self.drives.iter().map(|drive| self.with_capacity(drive.clone()))).collect()
    }

    /// Gives a store in the data folder the node's `capacity`, unless it has its own.
    pub(super) fn with_capacity(&self, drive: DriveConfig) -> DriveConfig {
        let shared = self.capacity_bytes.filter(|_| drive.path.starts_with(&self.data));
        DriveConfig { capacity_bytes: drive.capacity_bytes.or(shared), ..drive }
    }

    pub(crate) fn check_drives(&self) -> Result<(), String> {
        let (mut numbers, mut places) = (BTreeSet::new(), BTreeSet::new());
        for DriveConfig { number, path, serial, .. } in self.all_drives() {
            if number.get() > DriveId::MAX_NUMBER {
                return Err(format!("drive {number} needs a number from 1 to {}", DriveId::MAX_NUMBER));
            }
            if !numbers.insert(number) || !places.insert((path, serial)) {
                return Err(format!("drive {number} is listed twice"));
            }
        }
        Ok(())
    }
}

impl Config {
    /// Adds, replaces or removes one drive, and keeps all but the list of drives as the operator wrote it. It writes
    /// nothing if the file says so already. Returns the new list.
    ///
    /// `serving` has the number and path of each drive that serves. Those that were found in each other's places are
    /// listed where they are, or the change would drop the place of another drive.
    pub fn set_drive(
        file: &Path,
        number: NonZeroU16,
        drive: Option<&DriveConfig>,
        serving: &[(u16, PathBuf)],
    ) -> Result<Vec<DriveConfig>, DaemonError> {
        let config = Self::load(&std::path::absolute(file)?)?;
        let node = config.node.ok_or(DaemonError::MissingSection("node"))?;
        let (mut drives, drive) = (node.all_drives(), drive.map(|drive| node.with_capacity(drive.clone())));
        if drives.iter().find(|listed| listed.number == number) == drive.as_ref() {
            return Ok(drives);
        }
        for (number, path) in serving {
            let own = drives.iter().position(|it| it.number.get() == *number);
            let pair = own.zip(drives.iter().position(|it| it.is_at(path)));
            if let Some(Ok([own, other])) = pair.map(|pair| drives.get_disjoint_mut(<[usize; 2]>::from(pair)))
            {
                mem::swap(&mut own.path, &mut other.path);
                mem::swap(&mut own.serial, &mut other.serial);
            }
        }
        // A removed drive stays listed where the node cannot write the file. Its hardware may be added again.
        let place = drive.as_ref().and_then(DriveConfig::locate);
        drives.retain(|listed| listed.number != number && (place.is_none() || listed.locate() != place));
        drives.extend(drive);
        drives.sort_by_key(|drive| drive.number);
        edit(file, |document| list_drives(document, &drives))?;
        Ok(drives)
    }

    /// Gives a node another data folder, and one drive in the place of all that it had.
    ///
    /// `contacts` are written too. A cluster's first node lists none, and cannot find the cluster from an empty data
    /// folder without them.
    pub fn move_store(
        file: &Path,
        data: &Path,
        drive: DriveConfig,
        contacts: &[String],
    ) -> Result<(), DaemonError> {
        edit(file, |document| {
            document["node"]["data"] = value(&*data.to_string_lossy());
            if !contacts.is_empty() {
                document["contacts"] = value(Array::from_iter(contacts));
            }
            let is_default = drive.number == NonZeroU16::MIN && drive.path == store_in(data);
            let bytes = drive.capacity_bytes.map(i64::try_from).transpose().map_err(io::Error::other)?;
            document["node"]["capacity"] = bytes.map_or(Item::None, value);
            if !is_default {
                return list_drives(document, &[drive]);
            }
            list_drives(document, &[])
        })
    }
}

pub(super) fn is_same(one: &Path, other: &Path) -> bool {
    one == other || one.canonicalize().is_ok_and(|one| other.canonicalize().is_ok_and(|other| one == other))
}

/// Keeps the rest of the file as the operator wrote it.
fn edit(file: &Path, change: impl FnOnce(&mut DocumentMut) -> io::Result<()>) -> Result<(), DaemonError> {
    let edit = || {
        let mut document = fs::read_to_string(file)?.parse().map_err(io::Error::other)?;
        change(&mut document)?;
        paddock_durable::replace(file, document.to_string())
    };
    edit().map_err(DaemonError::file(file))
}

fn list_drives(document: &mut DocumentMut, drives: &[DriveConfig]) -> io::Result<()> {
    let mut tables = ArrayOfTables::new();
    for drive in drives {
        let text = toml::to_string(drive).map_err(io::Error::other)?;
        tables
            .push(text.parse::<DocumentMut>().map_err(io::Error::other)?.into_table().into_iter().collect());
    }
    document["node"]["device"] = Item::None;
    // A table that is written on one line can hold no sections.
    let is_inline = document["node"].is_inline_table();
    document["node"]["drives"] = if is_inline { value(tables.into_array()) } else { tables.into() };
    Ok(())
}

/// The most data that a store at `path` may hold. `device_bytes` is `None` for a file.
pub(super) fn capacity_of(
    configured: Option<u64>,
    path: &Path,
    device_bytes: Option<u64>,
) -> io::Result<u64> {
    if let Some(bytes) = device_bytes {
        return Ok(configured.map_or(bytes, |it| it.min(bytes)));
    }
    let space = rustix::fs::statvfs(path)?;
    let bytes = configured.unwrap_or(space.f_blocks * space.f_frsize / 100 * FILE_SYSTEM_PERCENT);
    // A folder that is only offered has no file yet. A file needs its last sixteenth for metadata.
    Ok(if path.is_dir() { bytes } else { bytes.min(max_file_bytes(path)? / 16 * 15) })
}

/// How long its file system lets this file become. Found by bisection, since `lseek` refuses an offset beyond that.
fn max_file_bytes(path: &Path) -> io::Result<u64> {
    let file = fs::File::open(path)?;
    let is_allowed = |&offset: &u64| (&file).seek(SeekFrom::Start(offset)).is_ok();
    Ok((0..63).rev().fold(0, |found, bit| Some(found | 1 << bit).filter(is_allowed).unwrap_or(found)))
}
