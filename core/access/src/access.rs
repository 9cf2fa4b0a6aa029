//! Which gateways an operator allows to use a disk.
//!
//! The replicas check this too, so it binds even a gateway that has been broken into. Which of the allowed
//! hosts has the disk at the moment is a separate matter, its [`Ownership`](paddock_catalogue::Ownership).

use std::iter;

use paddock_catalogue::{Access, Disk, Role};
use paddock_types::{DiskId, GatewayId, LayerId, Peer};

use crate::AccessControl;

impl AccessControl {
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
    pub fn is_trusted_with(&self, gateway: GatewayId, disk: &Disk) -> bool {
        let trust = || self.trust.get(&gateway).zip(disk.project());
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
        self.trust.iter().filter(move |(_, projects)| projects.contains(project)).map(|(&it, _)| it)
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

    /// Whether a standalone gateway's reports may name the disk.
    pub fn may_report_on(&self, gateway: GatewayId, disk: DiskId) -> bool {
        self.disk(disk).is_some_and(|disk| self.may_read(gateway, disk))
            && !self.poses_as_node(Peer::Gateway(gateway))
    }
}
