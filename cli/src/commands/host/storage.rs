//! The options that choose a node's drives, and their checks.
//!
//! A device that holds anything is never erased unless the operator says so.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU16;
use std::path::{Path, PathBuf};

use paddock_admin_server::drive_problem;
use paddock_admin_types::{Kind, Problem};
use paddock_daemon::{DriveConfig, DriveError, Offer};
use paddock_types::{ClusterId, NodeId};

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
    /// By their places in `offers`, those that have a store of the joining node, with its cluster and its number.
    kept: BTreeMap<usize, (ClusterId, u16)>,
    /// A store of a node with another name. It is refused once the token is read, since that may give the name.
    stranger: Option<(PathBuf, NodeId)>,
}

impl StorageArgs {
    /// A node that is `joining` keeps the drives that it had before its host was installed anew.
    pub(super) fn check(&self, joining: Option<NodeId>) -> Outcome<Storage> {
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
        let (mut offers, mut kept, mut stranger) = (Vec::new(), BTreeMap::new(), None);
        for (place, path) in self.devices.iter().enumerate() {
            let path = absolute(path)?;
            let owner = joining.filter(|_| !self.erase).and_then(|_| Offer::owner_of(&path));
            // A second store with one number is a copy.
            let is_first = |number| kept.values().all(|&(_, other)| other != number);
            let offer = match owner {
                Some(owner) if Some(owner.drive.host()) != joining => {
                    stranger.get_or_insert((path.clone(), owner.drive.host()));
                    Offer::with_its_store(&path, self.capacity)
                }
                Some(owner) if is_first(owner.drive.number()) => {
                    kept.insert(place, (ClusterId(owner.cluster), owner.drive.number()));
                    Offer::with_its_store(&path, self.capacity)
                }
                _ => Offer::check(&path, self.capacity, self.erase),
            };
            offers.push(offer.map_err(drive_problem)?);
        }
        for (index, offer) in offers.iter().enumerate() {
            offers[..index]
                .iter()
                .try_for_each(|other| offer.check_beside(other.path()))
                .map_err(drive_problem)?;
        }
        Ok(Storage { capacity_bytes: self.capacity, offers, kept, stranger })
    }
}

impl Storage {
    /// Empty for a store in the data folder.
    pub(super) fn drives(&self) -> Vec<DriveConfig> {
        let mut unused = (1..).filter(|&number| self.kept.values().all(|&(_, kept)| kept != number));
        let drives = self.offers.iter().enumerate().map(|(place, offer)| {
            let number = self.kept.get(&place).map(|&(_, number)| number).or_else(|| unused.next());
            offer.as_drive(number.and_then(NonZeroU16::new).expect("drives are numbered from 1"))
        });
        drives.collect()
    }

    /// Refuses the stores of other nodes, and of a node that had this one's name in another cluster. `invited` is the
    /// name in the token, if that has one.
    pub(super) fn check_owners(&self, cluster: ClusterId, invited: Option<&str>) -> Outcome {
        if let Some((path, owner)) = &self.stranger {
            let refusal = Problem::new(
                Kind::Unsafe,
                "device_not_blank",
                format!("refusing to overwrite {}", path.display()),
            );
            return Err(match invited.filter(|name| NodeId::of(name) == *owner) {
                Some(name) => refusal
                    .because(format!("it is a drive of {name}, and this host has another name"))
                    .next(format!("add --name {name}")),
                None => refusal.because("it is a drive of a Paddock node with another name").next(
                    "if this host was that node, give that name with --name; if nobody needs the data, add --erase for a device, or delete the file",
                ),
            });
        }
        let Some((&place, _)) = self.kept.iter().find(|(_, (of, _))| *of != cluster) else { return Ok(()) };
        let path = self.offers[place].path().to_owned();
        Err(drive_problem(if path.is_file() {
            DriveError::FileExists(path)
        } else {
            DriveError::NotBlank { path, contents: "a store of another cluster".into() }
        }))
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
        let mut new = self.offers.into_iter().enumerate().filter(|(place, _)| !self.kept.contains_key(place));
        new.try_for_each(|(_, offer)| offer.set_aside()).map_err(drive_problem)
    }
}
