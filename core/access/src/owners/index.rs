//! Finds the disks of which a host has a key, and the holds that are running, without visiting every disk.

use std::time::Duration;

use imbl::{OrdMap, OrdSet};
use paddock_catalogue::{Hold, Ownership};
use paddock_types::{DiskId, GatewayId, Position};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Index {
    by_host: OrdSet<(GatewayId, DiskId)>,
    /// The holds that began in one entry, such as all those of a host that died, are timed as one.
    by_hold: OrdSet<(Position, DiskId)>,
    hold_elapsed: OrdMap<Position, Duration>,
    with_standby: OrdSet<DiskId>,
}

impl Index {
    /// Must follow every change of a disk's ownership.
    pub fn replace(&mut self, disk: DiskId, before: &Ownership, after: &Ownership) {
        if after.standby().is_some() {
            self.with_standby.insert(disk);
        } else {
            self.with_standby.remove(&disk);
        }
        for host in hosts_of(before) {
            self.by_host.remove(&(host, disk));
        }
        for since in running_holds(before) {
            self.by_hold.remove(&(since, disk));
        }
        for host in hosts_of(after) {
            self.by_host.insert((host, disk));
        }
        for since in running_holds(after) {
            self.by_hold.insert((since, disk));
            self.hold_elapsed.entry(since).or_default();
        }
        for since in running_holds(before) {
            if self.held_since(since).next().is_none() {
                self.hold_elapsed.remove(&since);
            }
        }
    }

    /// Whether the two list the same hosts and holds, however long those holds have lasted.
    pub(crate) fn indexes_the_same_as(&self, other: &Self) -> bool {
        self.by_host == other.by_host
            && self.by_hold == other.by_hold
            && self.with_standby == other.with_standby
            && self.hold_elapsed.keys().eq(other.hold_elapsed.keys())
    }

    pub(crate) fn has(&self, host: GatewayId, disk: DiskId) -> bool {
        self.by_host.contains(&(host, disk))
    }

    pub fn of_host(&self, host: GatewayId) -> impl Iterator<Item = DiskId> {
        self.by_host.range((host, DiskId(0))..=(host, DiskId(u64::MAX))).map(|&(_, disk)| disk)
    }

    pub fn disks_with_standby(&self) -> impl Iterator<Item = DiskId> {
        self.with_standby.iter().copied()
    }

    pub(crate) fn held_since(&self, since: Position) -> impl Iterator<Item = DiskId> {
        self.by_hold.range((since, DiskId(0))..=(since, DiskId(u64::MAX))).map(|&(_, disk)| disk)
    }

    pub(crate) fn held_disks(&self) -> impl Iterator<Item = DiskId> {
        self.by_hold.iter().map(|&(_, disk)| disk)
    }

    /// When each running hold began, and how much of it is known to have passed.
    pub(crate) fn holds(&self) -> impl Iterator<Item = (Position, Duration)> {
        self.hold_elapsed.iter().map(|(&since, &elapsed)| (since, elapsed))
    }

    pub(crate) fn hold_elapsed(&self, since: Position) -> Option<Duration> {
        self.hold_elapsed.get(&since).copied()
    }

    pub(crate) fn hold_elapsed_mut(&mut self, since: Position) -> Option<&mut Duration> {
        self.hold_elapsed.get_mut(&since)
    }
}

/// The hosts at which a key of the disk works.
fn hosts_of(ownership: &Ownership) -> impl Iterator<Item = GatewayId> {
    let destination = ownership.migration().filter(|it| it.token.is_some()).map(|it| it.to);
    ownership.records().iter().map(|it| it.host).chain(destination)
}

fn running_holds(ownership: &Ownership) -> impl Iterator<Item = Position> {
    ownership.attachments().filter_map(|attachment| match attachment.hold {
        Hold::Running(since) => Some(since),
        Hold::Unneeded | Hold::Suspended | Hold::Expired => None,
    })
}
