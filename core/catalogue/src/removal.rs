//! What becomes of a removed disk: it waits in the trash, and is then purged.
//!
//! A removed disk keeps its record under the name `NAME:ID`, which no client can open and no other disk can have. So its
//! own name is free at once, and the replicas, jobs and moves treat its data like any other.
//!
//! Purging frees all that no snapshot names and no clone reads. The record stays for as long as any of that is left.

use std::time::Duration;

use imbl::OrdSet;
use paddock_types::{DiskId, Position};
use serde::{Deserialize, Serialize};

use crate::{Catalogue, Disk, Moment};

/// How a disk is to be removed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Removal {
    /// Even under a client.
    pub force: bool,
    /// Without a stay in the trash.
    pub purge: bool,
    /// With `None`, a disk that has snapshots is not removed.
    pub snapshots: Option<SnapshotsFate>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SnapshotsFate {
    /// They go with their disk, and come back if it is restored.
    Removed,
    /// They can still be listed and cloned, until each is removed.
    Kept,
}

/// The part of a disk's record that says that it has been removed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Removed {
    pub at: Moment,
    pub keeps_snapshots: bool,
    /// What the trash's clock showed when the disk came. `None` once the disk has been purged.
    pub(crate) trashed: Option<Duration>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trash {
    /// The leader runs this clock while the trash is not empty. A calendar clock that jumped would empty it early.
    pub clock: Duration,
    pub oldest_first: OrdSet<(Position, DiskId)>,
}

impl Disk {
    /// Stands between a disk's name and its id. No name contains it.
    pub const ID_SEPARATOR: char = ':';

    pub fn is_removed(&self) -> bool {
        self.removed.is_some()
    }

    pub fn is_in_trash(&self) -> bool {
        self.removed.is_some_and(|it| it.trashed.is_some())
    }

    /// Whether the record stays only for the sake of snapshots or clones.
    pub fn is_purged(&self) -> bool {
        self.is_removed() && !self.is_in_trash()
    }

    /// Whether operators can list, clone and remove the disk's snapshots.
    pub fn shows_snapshots(&self) -> bool {
        self.removed.is_none_or(|it| it.keeps_snapshots)
    }

    /// The disk's name, or the one that it had when it was removed.
    pub fn plain_name(&self) -> &str {
        self.name.split_once(Self::ID_SEPARATOR).map_or(&self.name, |(name, _)| name)
    }
}

impl Catalogue {
    /// The disks in the trash, in the order of their removal.
    pub fn trash(&self) -> impl DoubleEndedIterator<Item = &Disk> {
        self.trash.oldest_first.iter().filter_map(|&(_, disk)| self.disk(disk))
    }

    /// The last reading that was logged.
    pub fn trash_clock(&self) -> Duration {
        self.trash.clock
    }

    /// What the trash's clock will show when the disk's time there is over.
    pub fn trash_deadline(&self, disk: &Disk) -> Option<Duration> {
        Some((*disk.removed)?.trashed?.saturating_add(self.settings.trash))
    }

    pub(crate) fn check_removed_disks(&self) {
        let mut trash = OrdSet::new();
        for disk @ Disk { name, history, .. } in self.disks() {
            assert_eq!(disk.is_removed(), disk.plain_name() != name, "{name} has the wrong kind of name");
            let Some(removed) = *disk.removed else { continue };
            assert!(disk.ownership.records().is_empty(), "{name} is removed, and has a key");
            assert!(history.pending.is_none() && history.pending_clones.is_empty(), "{name} is awaited");
            if disk.is_in_trash() {
                trash.insert((removed.at.position, disk.id));
            } else {
                assert!(history.sealed.iter().any(|&it| self.is_kept(disk, it)), "nothing needs {name}");
            }
        }
        assert_eq!(trash, self.trash.oldest_first, "the index of the trash is wrong");
    }
}
