//! The options that choose a node's drives, and their checks.
//!
//! A device that holds anything is never erased unless the operator says so.

use std::collections::BTreeSet;
use std::num::NonZeroU16;
use std::path::{Path, PathBuf};

use paddock_admin_server::drive_problem;
use paddock_admin_types::{Kind, Problem};
use paddock_daemon::{DriveConfig, DriveError, Offer};

use super::absolute;
use crate::context::Outcome;
use crate::format::{parse_capacity, size};

#[derive(clap::Args)]
pub(crate) struct StorageArgs {
    /// The drives to store on, instead of a file in the data folder: whole block devices, or a folder on each
    #[arg(long = "device", visible_alias = "drive", value_name = "PATH", num_args = 1..)]
    pub(super) devices: Vec<PathBuf>,
    // Off by default, because a mistyped device would lose its data. It spares blanking the device by hand. Use it
    // for a used drive whose contents nobody needs. The gain was not measured. See journal/installing.md.
    /// Destroy what the devices hold. Without this, one that is not blank is refused
    #[arg(long, requires = "devices")]
    erase: bool,
    /// The most data for each drive, such as 10T [default: all of a device, or 90% of a folder's file system]
    #[arg(long, value_name = "SIZE", value_parser = parse_capacity)]
    capacity: Option<u64>,
}

/// Storage that has been checked, and not yet touched.
pub(super) struct Storage {
    /// `None` if each drive holds as much as it can.
    pub(super) capacity_bytes: Option<u64>,
    offers: Vec<Offer>,
}

impl StorageArgs {
    pub(super) fn check(&self) -> Outcome<Storage> {
        if self.devices.len() > DriveConfig::MAX_NUMBER.into() {
            return Err(drive_problem(DriveError::NoNumber));
        }
        let mut seen = BTreeSet::new();
        if let Some(path) =
            self.devices.iter().find(|path| path.canonicalize().is_ok_and(|it| !seen.insert(it)))
        {
            return Err(Problem::new(
                Kind::Invalid,
                "bad_device",
                format!("{} is named twice", path.display()),
            ));
        }
        let check =
            |path: &PathBuf| Offer::check(&absolute(path)?, self.capacity, self.erase).map_err(drive_problem);
        let offers: Vec<_> = self.devices.iter().map(check).collect::<Outcome<_>>()?;
        for (index, offer) in offers.iter().enumerate() {
            offers[..index]
                .iter()
                .try_for_each(|other| offer.check_beside(other.path()))
                .map_err(drive_problem)?;
        }
        Ok(Storage { capacity_bytes: self.capacity, offers })
    }
}

impl Storage {
    /// Empty for a store in the data folder.
    pub(super) fn drives(&self) -> Vec<DriveConfig> {
        (1..)
            .filter_map(NonZeroU16::new)
            .zip(&self.offers)
            .map(|(number, offer)| offer.as_drive(number))
            .collect()
    }

    /// A line for each drive.
    pub(super) fn describe(&self, data: &Path) -> String {
        let line = |bytes, path: &Path| format!("\n  it stores up to {} in {}", size(bytes), path.display());
        match self.capacity_bytes {
            Some(bytes) if self.offers.is_empty() => line(bytes, &paddock_daemon::store_in(data)),
            None if self.offers.is_empty() => {
                format!(
                    "\n  it stores in {}, up to 90% of that file system",
                    paddock_daemon::store_in(data).display()
                )
            }
            _ => self
                .offers
                .iter()
                .zip(self.drives())
                .map(|(offer, it)| line(offer.capacity_bytes(), &it.path))
                .collect(),
        }
    }

    /// See [`Offer::set_aside`].
    pub(super) fn set_aside(self) -> Outcome {
        self.offers.into_iter().try_for_each(Offer::set_aside).map_err(drive_problem)
    }
}
