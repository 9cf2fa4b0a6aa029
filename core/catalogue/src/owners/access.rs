//! The operator's setting of which hosts may use a disk.

use paddock_types::GatewayId;
use serde::{Deserialize, Serialize};

use crate::Disk;

// Restricted access is off by default, because opening a disk is all that one VM on one host needs. With it a broken
// hypervisor cannot read other hosts' disks, and a second VM is refused before it starts. Attach disks wherever a
// control plane places the VMs. The gain was not measured. See journal/attaching.md.
/// The operator's setting for one disk, made with `paddock disk attach` and `detach`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Access {
    /// Any host may open the disk while no other host owns it.
    #[default]
    Anyone,
    /// An operator attached the disk to this gateway. The setting outlasts the gateway's clients and
    /// restarts.
    Only(GatewayId),
    /// An operator detached the disk.
    Nobody,
    /// A project's credential made the disk. It is attached to no host, as with [`Self::Anyone`], but only a host that
    /// has a token, is a migration's destination or is trusted may use it.
    Private,
}

impl Access {
    /// Whether an operator has attached or detached the disk.
    pub fn is_restricted(self) -> bool {
        matches!(self, Self::Only(_) | Self::Nobody)
    }

    pub fn allows(self, gateway: GatewayId) -> bool {
        !self.is_restricted() || self == Self::Only(gateway)
    }

    /// The access that a disk has after it is taken from its gateway, and that a clone of it begins with. A
    /// restricted disk never becomes open to all by that.
    pub fn detached(self) -> Self {
        if self.is_restricted() { Self::Nobody } else { self }
    }

    /// The access that a disk has after a migration to `gateway`.
    pub fn moved_to(self, gateway: GatewayId) -> Self {
        if self.is_restricted() { Self::Only(gateway) } else { self }
    }
}

impl Disk {
    /// The gateway that an operator gave the disk to, or else the one that owns it.
    pub fn attached_to(&self) -> Option<GatewayId> {
        match self.access {
            Access::Only(gateway) => Some(gateway),
            _ => self.ownership.owner().map(|owner| owner.host),
        }
    }

    /// Whether the operator allows this gateway to use the disk, if only as a migration's destination.
    pub fn is_open_to(&self, gateway: GatewayId) -> bool {
        self.access.allows(gateway) || self.ownership.is_destination(gateway)
    }
}
