//! Keeps the names of disks and of hosts unique.
//!
//! A client reconnects by name, so a disk gives its name up only with all its keys revoked under that name. No client
//! then reaches the next disk of the name, and none follows the disk.
//!
//! A node's own gateway has the node's name, so nodes and gateways share one name space.

use paddock_types::{DiskId, GatewayId, Peer, Position};

use super::{Change, Outcome, check_name};
use crate::{Disk, GatewayMember, Refusal, Session};

impl Disk {
    /// This also voids the reports of the clients that had asked for the disk by its last name.
    pub(super) fn give_name(&mut self, name: &str, now: Position) {
        (self.name, self.named, self.ownership_changed) = (name.into(), now, now);
    }
}

impl Change<'_> {
    pub(super) fn rename_disk(&mut self, id: DiskId, name: &str) -> Outcome {
        let (disk, position) = (self.disk(id)?, self.state.position);
        if disk.name == name {
            return Ok(());
        }
        self.check_name_free(name)?;
        disk.check_finished()?;
        self.check_name_unused(disk)?;
        self.vacate_name(id);
        self.state.disks.update(id, |disk| disk.give_name(name, position));
        Ok(())
    }

    pub(super) fn check_name_free(&self, name: &str) -> Outcome {
        check_name(name)?;
        self.state.disk_named(name).map_or(Ok(()), |_| Err(Refusal::DiskExists { name: name.into() }))
    }

    /// Refuses while a client uses the disk or one of its snapshots.
    pub(super) fn check_name_unused(&self, disk: &Disk) -> Outcome {
        self.check_unused(disk)?;
        for snapshot in &disk.history.snapshots {
            if let Some(reader) = self.state.active_reader(snapshot.id) {
                return Err(self.state.refusal_of_export(format!("{}@{}", disk.name, snapshot.name), reader));
            }
        }
        Ok(())
    }

    /// Revokes every key of the disk and of its snapshots, under the name that the disk is about to give up.
    pub(super) fn vacate_name(&mut self, id: DiskId) {
        self.revoke_all_keys(id);
        let disk = self.state.disks.share(id).expect("the event was checked to name a disk");
        self.leave_losses_with_name(id, &disk.name);
        for snapshot in &disk.history.snapshots {
            self.revoke_readers(&format!("{}@{}", disk.name, snapshot.name), snapshot.id);
        }
    }

    /// Records a gateway before it first runs. Otherwise whoever has a token could enrol under the name of a
    /// host that is yet to be set up, stay silent, and later read the disks that are attached to that host.
    pub(super) fn reserve_gateway_name(&mut self, name: &str) {
        let gateway =
            GatewayMember { name: name.into(), live: false, session: Session(0), since: self.state.position };
        self.state.gateways.entry(GatewayId::of(name)).or_insert(gateway);
    }

    /// Checks that a standalone gateway may go by this name.
    pub(super) fn check_gateway_name(&self, name: &str) -> Outcome {
        let id = GatewayId::of(name);
        match self.state.gateway(id) {
            // Another name with the same hash would rename the gateway, and status would not show the name to
            // revoke.
            Some(known) if known.name != name => {
                Err(Refusal::NameCollides { name: name.into(), other: known.name.clone() })
            }
            _ if self.state.poses_as_node(Peer::Gateway(id)) => Err(Refusal::NameTaken { name: name.into() }),
            _ => Ok(()),
        }
    }
}
