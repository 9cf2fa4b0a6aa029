//! Finds the disks that a host has claimed, and the holds that are running, without visiting every disk.

use std::time::Duration;

use crate::old::types::{DiskId, GatewayId, Position};
use imbl::{OrdMap, OrdSet};
use serde::Deserialize;

use crate::old::membership::{Hold, Ownership};

#[derive(Clone, Default, PartialEq, Eq, Deserialize)]
pub(crate) struct Claims {
    by_host: OrdSet<(GatewayId, DiskId)>,
    /// The holds that began in one entry, such as all those of a host that died, are timed as one.
    by_hold: OrdSet<(Position, DiskId)>,
    hold_elapsed: OrdMap<Position, Duration>,
    with_two: OrdSet<DiskId>,
}

impl Claims {
    /// Must follow every change of a disk's ownership.
    pub(crate) fn replace(&mut self, disk: DiskId, before: &Ownership, after: &Ownership) {
        if after.has_two_claims() {
            self.with_two.insert(disk);
        } else {
            self.with_two.remove(&disk);
        }
        for claim in before.claims() {
            self.by_host.remove(&(claim.host(), disk));
        }
        for since in running_holds(before) {
            self.by_hold.remove(&(since, disk));
        }
        for claim in after.claims() {
            self.by_host.insert((claim.host(), disk));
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

    pub(crate) fn of_host(&self, host: GatewayId) -> impl Iterator<Item = DiskId> {
        self.by_host.range((host, DiskId(0))..=(host, DiskId(u64::MAX))).map(|&(_, disk)| disk)
    }

    pub(crate) fn held_since(&self, since: Position) -> impl Iterator<Item = DiskId> {
        self.by_hold.range((since, DiskId(0))..=(since, DiskId(u64::MAX))).map(|&(_, disk)| disk)
    }

    pub(crate) fn hold_elapsed(&self, since: Position) -> Option<Duration> {
        self.hold_elapsed.get(&since).copied()
    }

    pub(crate) fn hold_elapsed_mut(&mut self, since: Position) -> Option<&mut Duration> {
        self.hold_elapsed.get_mut(&since)
    }
}

fn running_holds(ownership: &Ownership) -> impl Iterator<Item = Position> {
    ownership.claims().filter_map(|claim| match claim.hold {
        Hold::Running(since) => Some(since),
        Hold::Unneeded | Hold::Suspended | Hold::Expired => None,
    })
}
