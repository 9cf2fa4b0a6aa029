//! Nodes that have fallen silent, and may still have their leases (stand-in rule).
//!
//! A suspicion only steers stand-ins. It ends no lease, vacates no seat, and neither the barrier nor a take-over asks for
//! it. So a false one costs a few epochs, and the writes that the node misses meanwhile.

use paddock_state_base::{Feature, Format};
use paddock_types::{DriveId, NodeId};
use serde::{Deserialize, Serialize};

use crate::{MemberState, Spares, Topology};

/// Every absent drive gets stand-ins, and not only one that is reserved for maintenance.
pub const UNPLANNED_STAND_INS: Feature = Feature::since(Format::FOURTH);

/// What the voters make of a present node's heartbeats. Its departure or rejoin ends any suspicion.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Suspicion {
    #[default]
    Clear,
    /// A majority of the voters misses its heartbeats.
    Silent,
    /// It is heard again, but has been silent repeatedly. It takes back only the seats whose slots need it.
    Unsteady,
    /// By its own word it is about to say goodbye, and serves until stand-ins have its seats.
    Stopping,
}

impl Topology {
    /// The nodes that are under suspicion, in order.
    pub fn suspects(&self) -> impl Iterator<Item = NodeId> {
        self.members.suspects()
    }

    pub fn is_suspect(&self, drive: DriveId) -> bool {
        self.host_of(drive).suspicion != Suspicion::Clear
    }

    /// Whether the drive is present, and its node is not silent.
    pub fn is_heard(&self, drive: DriveId) -> bool {
        self.is_present(drive) && self.host_of(drive).suspicion != Suspicion::Silent
    }

    /// Whether the node still holds a seat that a stand-in could take. If another zone stops too, so may the whole
    /// pool. This visits every slot in use.
    pub fn gains_by_waiting_to_stop(&self, node: NodeId) -> bool {
        let stops_elsewhere = |other: NodeId| {
            let (member, own) = (self.expect_member(other), self.expect_member(node));
            member.suspicion == Suspicion::Stopping && member.pool == own.pool && member.zone != own.zone
        };
        if !self.has(UNPLANNED_STAND_INS)
            || !self.is_host_present(node)
            || self.suspects().any(stops_elsewhere)
        {
            return false;
        }
        let spares = Spares::of(self, &[]);
        let drives = self.drives_of(node).map(|(drive, _)| drive).collect();
        self.slots.of_drives(&drives).into_iter().any(|id| {
            let slot = self.slot(id).expect("the slot is in use");
            let seat = slot.homes().iter().position(|home| home.host() == node).expect("the node has a seat");
            let has_spare = spares.pick(id, slot.homes(), seat).is_some_and(|it| it.host() != node);
            has_spare && slot.seats.into_iter().all(|it| self.is_sound(it))
        })
    }

    /// Whether stand-ins are to take the drive's writes: it is about to stop, under suspicion, or `Away`.
    pub fn needs_cover(&self, drive: DriveId) -> bool {
        let is_missing = match self.expect_drive(drive).state {
            MemberState::Up | MemberState::CatchingUp => self.is_suspect(drive),
            MemberState::Away => self.has(UNPLANNED_STAND_INS),
            MemberState::Out => false,
        };
        is_missing || self.is_stopping(drive)
    }
}
