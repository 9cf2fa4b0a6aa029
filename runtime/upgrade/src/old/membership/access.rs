//! Which gateways an operator allows to use a disk.
//!
//! The replicas check this too, so it binds even a gateway that has been broken into. Which of the allowed
//! hosts has the disk at the moment is a separate matter, its [`Ownership`](crate::old::membership::Ownership).

use crate::old::types::{GatewayId, Peer};
use serde::Deserialize;

use crate::old::membership::{Claim, Disk, State};

// Restricted access is off by default, because opening a disk is all that one VM on one host needs. With it a broken
// hypervisor cannot read other hosts' disks, and a second VM is refused before it starts. Attach disks wherever a
// control plane places the VMs. The gain was not measured. See journal/attaching.md.
/// The operator's setting for one disk, made with `paddock disk attach` and `detach`.
#[derive(Clone, Copy, Default, PartialEq, Eq, Deserialize)]
pub(crate) enum Access {
    /// Any host may open the disk while no other host owns it.
    #[default]
    Anyone,
    /// An operator attached the disk to this gateway. The setting outlasts the gateway's clients and
    /// restarts.
    Only(GatewayId),
    /// An operator detached the disk.
    Nobody,
}

impl Access {
    pub(crate) fn allows(self, gateway: GatewayId) -> bool {
        self == Self::Anyone || self == Self::Only(gateway)
    }

    /// The access that a disk has after it is taken from its gateway, and that a clone of it begins with. A
    /// restricted disk never becomes open to all by that.
    pub(crate) fn detached(self) -> Self {
        if self == Self::Anyone { self } else { Self::Nobody }
    }

    /// The access that a disk has after a migration to `gateway`.
    pub(crate) fn moved_to(self, gateway: GatewayId) -> Self {
        if self == Self::Anyone { self } else { Self::Only(gateway) }
    }
}

impl Disk {
    /// The gateway that an operator gave the disk to, or else the one that owns it.
    pub(crate) fn attached_to(&self) -> Option<GatewayId> {
        match self.access {
            Access::Only(gateway) => Some(gateway),
            _ => self.ownership.owner().map(Claim::host),
        }
    }

    /// Whether the operator allows this gateway to use the disk, if only as a migration's destination.
    pub(crate) fn is_open_to(&self, gateway: GatewayId) -> bool {
        self.access.allows(gateway) || self.ownership.is_destination(gateway)
    }
}

impl State {
    /// Whether the peer has a gateway's credential under a node's name, which happens if it enrolled before
    /// that node joined. Its id is then the id of the node's own gateway, which may read every disk. So such
    /// a peer is given no rights at all.
    pub(crate) fn poses_as_node(&self, peer: Peer) -> bool {
        let Peer::Gateway(gateway) = peer else { return false };
        self.gateway(gateway).is_some_and(|gateway| self.member_named(&gateway.name).is_some())
    }

    /// Whether the gateway may read the disk's layers. A node's own gateway always may: nodes have the blocks
    /// anyway, run the background jobs, and are where a backup of any disk can be taken.
    pub(crate) fn may_read(&self, gateway: GatewayId, disk: &Disk) -> bool {
        disk.is_open_to(gateway) || self.is_of_node(gateway)
    }

    /// Whether this is a node's own gateway, which is trusted like the node. Any other is not, whether or not
    /// it has said hello.
    pub(crate) fn is_of_node(&self, gateway: GatewayId) -> bool {
        self.gateway(gateway).is_some_and(|gateway| self.member_named(&gateway.name).is_some())
    }
}
