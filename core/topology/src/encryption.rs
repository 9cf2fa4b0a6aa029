//! Which drives are encrypted, and the conversion that gives a drive a new, encrypted store.
//!
//! The log only records that a drive is to be converted. Its node erases and formats it once the cluster can do without
//! its copies, and the conversion ends when the new store is filled. So no step depends on the operator's process.

use std::collections::BTreeSet;

use paddock_state_base::{Feature, Format};
use paddock_types::DriveId;
use serde::{Deserialize, Serialize};

use crate::{Drive, MemberState, Outage, Topology, Trouble};

/// Nodes get their keys, and encrypt the drives that they format.
pub const ENCRYPTED_DRIVES: Feature = Feature::since(Format::FOURTH);
/// The log tells a drive that is being erased from one that is missing, and a conversion lasts until the drive is refilled.
pub const CONVERSION_STAGES: Feature = Feature::since(Format::FIFTH);
/// The problem that a node reports for such a drive. In format 4, only that shows the erasing.
pub const BEING_ERASED: &str = "it is being erased, to be encrypted";

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Protection {
    /// The drive is plain, and its node has no key to encrypt it with.
    #[default]
    Keyless,
    Plain,
    Encrypted,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Conversion {
    /// The drive drains as one that is being removed does, but does not retire. Every slot keeps three copies.
    AfterDraining,
    /// The drive keeps its seats, and they are rebuilt as after a replacement.
    InPlace,
    /// The new store has arrived, and is getting its copies. A repeated command must not erase it again.
    Refilling,
}

impl Drive {
    /// Whether its conversion explains its absence. A node names no problem while it has yet to look at the drive.
    pub fn is_being_erased(&self) -> bool {
        let is_explained = |outage: &Outage| match outage.trouble {
            Trouble::Erasing => true,
            Trouble::Missing => outage.problem.is_empty() || outage.problem == BEING_ERASED,
            Trouble::Hung | Trouble::Errors => false,
        };
        self.conversion.is_some_and(|it| it != Conversion::Refilling)
            && self.outage.as_ref().is_some_and(is_explained)
    }
}

impl Topology {
    pub fn refilling_drives(&self) -> impl Iterator<Item = (DriveId, &Drive)> {
        self.drives_needing_care().filter(|(_, it)| it.conversion == Some(Conversion::Refilling))
    }

    /// Whether three zones could still store copies while the drive is empty.
    pub(crate) fn has_somewhere_to_drain(&self, drive: DriveId) -> bool {
        let others = self.drives().filter(|&(other, _)| {
            other != drive && self.is_target(other) && self.pool_of(other) == self.pool_of(drive)
        });
        BTreeSet::from_iter(others.map(|(other, _)| &self.host_of(other).zone)).len() >= 3
    }

    /// A drive that shares a slot with this one, and whose copy of it is in doubt, absent, or about to be absent.
    pub fn unreliable_peer_of(&self, drive: DriveId) -> Option<DriveId> {
        let is_steady = |peer| {
            let record = self.expect_drive(peer);
            record.state == MemberState::Up
                && self.is_heard(peer)
                && record.conversion != Some(Conversion::InPlace)
                && self.host_of(peer).maintenance.is_none()
        };
        self.slots_of(drive).chain(self.stand_in_slots(drive)).find_map(|slot| {
            let mut peers = self.slot(slot)?.homes().into_iter().filter(|&peer| peer != drive);
            peers.find(|&peer| !(is_steady(peer) && self.is_verified(peer, slot)))
        })
    }
}
