//! Which gateways an operator allows to use a disk.
//!
//! The replicas check this too, so it binds even a gateway that has been broken into. Which of the allowed
//! hosts has the disk at the moment is a separate matter, its [`Ownership`](crate::Ownership).

use std::iter;

use paddock_types::{DiskId, GatewayId, LayerId, Peer};
use serde::{Deserialize, Serialize};

use crate::{Disk, Role, State};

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
    /// has a token, is a migration's destination or [is trusted](State::is_trusted_with) may use it.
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
    pub(crate) fn detached(self) -> Self {
        if self.is_restricted() { Self::Nobody } else { self }
    }

    /// The access that a disk has after a migration to `gateway`.
    pub(crate) fn moved_to(self, gateway: GatewayId) -> Self {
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

impl State {
    /// Whether the peer has a gateway's credential under a node's name, which happens if it enrolled before
    /// that node joined. Its id is then the id of the node's own gateway, which may read every disk. So such
    /// a peer is given no rights at all.
    pub fn poses_as_node(&self, peer: Peer) -> bool {
        let Peer::Gateway(gateway) = peer else { return false };
        self.gateway(gateway).is_some_and(|gateway| self.member_named(&gateway.name).is_some())
    }

    /// Whether the gateway may read the disk's layers. A node's own gateway always may: nodes have the blocks
    /// anyway, run the background jobs, and are where a backup of any disk can be taken.
    pub fn may_read(&self, gateway: GatewayId, disk: &Disk) -> bool {
        let was_given = || {
            disk.attachment.is_some_and(|it| it.gateway == gateway)
                || disk.ownership.records().iter().any(|it| it.host == gateway)
                || disk.ownership.is_destination(gateway)
        };
        (disk.is_open_to(gateway) && (was_given() || self.is_trusted_with(gateway, disk)))
            || self.is_of_node(gateway)
    }

    /// Whether the gateway may read at least one of the disk's snapshots.
    pub fn may_read_a_snapshot(&self, gateway: GatewayId, disk: &Disk) -> bool {
        self.may_read(gateway, disk) || self.snapshots_given_to(gateway, disk).next().is_some()
    }

    /// The layers of a private disk's snapshots for which the gateway has a key.
    fn snapshots_given_to(&self, gateway: GatewayId, disk: &Disk) -> impl Iterator<Item = LayerId> {
        let snapshots = disk.history.snapshots.iter().filter(|_| disk.access == Access::Private);
        snapshots.filter(move |it| !self.owners.readers(gateway, it.id).0.is_empty()).map(|it| it.layer)
    }

    /// Whether the gateway's clients need no token for the disk, as far as its project is concerned.
    pub(crate) fn is_trusted_with(&self, gateway: GatewayId, disk: &Disk) -> bool {
        let trust = || self.additions.trust.get(&gateway).zip(disk.project());
        disk.access != Access::Private
            || trust().is_some_and(|(projects, project)| projects.contains(project))
            || self.is_of_node(gateway)
    }

    /// Whether read-only tokens are all that the gateway has for a private disk. It may then not attach the disk, since
    /// the replicas cannot tell an attached gateway's repairs from other writes. It reads as a migration's destination does.
    pub fn may_only_read(&self, gateway: GatewayId, disk: &Disk) -> bool {
        !self.is_trusted_with(gateway, disk)
            && !disk.ownership.is_destination(gateway)
            && disk.attachment.is_none_or(|it| it.gateway != gateway)
            && disk.ownership.records().iter().all(|it| it.host != gateway || it.role == Role::Reader)
    }

    /// The gateways that the project trusts with all its disks.
    pub fn trusted_by(&self, project: &str) -> impl Iterator<Item = GatewayId> {
        self.additions.trust.iter().filter(move |(_, projects)| projects.contains(project)).map(|(&it, _)| it)
    }

    /// Whether this is a node's own gateway, which is trusted like the node. Any other is not, whether or not
    /// it has said hello.
    pub(crate) fn is_of_node(&self, gateway: GatewayId) -> bool {
        self.gateway(gateway).is_some_and(|gateway| self.member_named(&gateway.name).is_some())
    }

    /// Whether the layer is of a disk that the gateway may not read, and in no snapshot that it was given.
    pub fn is_withheld(&self, gateway: GatewayId, layer: LayerId) -> bool {
        let disk = self.layer(layer).and_then(|layer| self.disk_of(layer.lineage));
        disk.is_some_and(|disk| {
            let mut shown = self.snapshots_given_to(gateway, disk).flat_map(|it| self.chain(it));
            !self.may_read(gateway, disk) && !shown.any(|it| it == layer)
        })
    }

    /// Whether the gateway may read `layer` because it shows through `clone`. Whoever may read a clone may
    /// read the snapshots under it, but no other snapshot of their disks.
    pub fn may_read_base(&self, gateway: GatewayId, clone: DiskId, layer: LayerId) -> bool {
        self.disk(clone).filter(|clone| self.may_read_a_snapshot(gateway, clone)).is_some_and(|clone| {
            iter::successors(self.base(clone.top), |&base| self.base(base)).any(|base| base == layer)
        })
    }
}
