//! Which gateways may use a disk. The replicas ask this too, so it binds a gateway that keeps no rule.

use std::iter;

use paddock_types::{DiskId, GatewayId, LayerId, Peer};
use serde::{Deserialize, Serialize};

use crate::{Claim, Disk, State};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Access {
    /// Opening the disk attaches it, and closing it lets it go.
    #[default]
    Anyone,
    /// An operator attached the disk to this gateway. That outlasts its clients and its restarts.
    Only(GatewayId),
    /// An operator detached the disk.
    Nobody,
}

impl Access {
    pub fn allows(self, gateway: GatewayId) -> bool {
        self == Self::Anyone || self == Self::Only(gateway)
    }

    /// What is left when the disk is taken from its gateway, and what a clone of it begins with.
    pub(crate) fn detached(self) -> Self {
        if self == Self::Anyone { self } else { Self::Nobody }
    }

    pub(crate) fn moved_to(self, gateway: GatewayId) -> Self {
        if self == Self::Anyone { self } else { Self::Only(gateway) }
    }
}

impl Disk {
    /// The gateway that an operator gave the disk to, or else the one that owns it.
    pub fn attached_to(&self) -> Option<GatewayId> {
        match self.access {
            Access::Only(gateway) => Some(gateway),
            _ => self.ownership.owner().map(Claim::host),
        }
    }

    pub fn is_open_to(&self, gateway: GatewayId) -> bool {
        self.access.allows(gateway) || self.ownership.is_destination(gateway)
    }
}

impl State {
    /// Whether the peer has a gateway's credential under a node's name, as it can if it enrolled before that node
    /// joined. Its id is then that of the node's own gateway, whose rights it must not get, so it gets none.
    pub fn poses_as_node(&self, peer: Peer) -> bool {
        let Peer::Gateway(gateway) = peer else { return false };
        self.gateway(gateway).is_some_and(|gateway| self.member_named(&gateway.name).is_some())
    }

    /// Whether the gateway may read the disk's layers. A node's own always may: nodes have the blocks
    /// anyway, do the background jobs, and are where a backup of any disk can be taken.
    pub fn may_read(&self, gateway: GatewayId, disk: &Disk) -> bool {
        disk.is_open_to(gateway)
            || self.gateway(gateway).is_some_and(|gateway| self.member_named(&gateway.name).is_some())
    }

    /// Whether the layer is of a disk that the gateway may not read.
    pub fn is_withheld(&self, gateway: GatewayId, layer: LayerId) -> bool {
        let disk = self.layer(layer).and_then(|layer| self.disk_of(layer.lineage));
        disk.is_some_and(|disk| !self.may_read(gateway, disk))
    }

    /// Whoever may read a clone may read the snapshots that show through it, and no others of their disks.
    pub fn may_read_base(&self, gateway: GatewayId, clone: DiskId, layer: LayerId) -> bool {
        self.disk(clone).filter(|clone| self.may_read(gateway, clone)).is_some_and(|clone| {
            iter::successors(self.base(clone.top), |&base| self.base(base)).any(|base| base == layer)
        })
    }
}
