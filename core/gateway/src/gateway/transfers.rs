//! Runs the transfers that fall to the node which this gateway is part of.

use std::mem;

use paddock_jobs::transfer::{Copier, Role};
use paddock_membership::{Excerpt, Transfer};
use paddock_quorum_io::quorum::tracker::OperationId;
use paddock_types::{DiskId, DriveId};
use paddock_wire::Reply;

use super::Gateway;

impl Gateway {
    /// Begins those of the disk's transfers that fall to this node and have not begun.
    pub(super) fn begin_transfers(&mut self, disk: DiskId) {
        let clone = self.cx.view.disk(disk).filter(|disk| disk.history.flattening);
        if clone.is_some_and(|clone| Role::of(&self.cx, clone) == Some(Role::Owner)) {
            self.flattened.insert(disk);
        }
        for (transfer, role) in self.own_transfers(disk) {
            let copiers = self.copiers.entry(disk).or_default();
            if copiers.iter().all(|copier| copier.transfer != transfer) {
                copiers.push(Copier::new(&self.cx, disk, transfer, role));
                self.advance_transfers(disk);
            }
        }
    }

    /// Ends the transfers that the view no longer gives this node, and begins the same disks' next ones. Within an epoch,
    /// only a flattening depends on anything but its own disk.
    pub(super) fn review_transfers(&mut self, earlier: &Excerpt) {
        let is_new_epoch = earlier.epoch() != self.cx.view.epoch();
        let mut disks = mem::take(&mut self.flattened);
        if is_new_epoch {
            disks.extend(self.copiers.keys());
        } else if !self.copiers.is_empty() {
            let changed = self.cx.view.disks_changed_since(earlier).into_iter();
            disks.extend(changed.filter(|disk| self.copiers.contains_key(disk)));
        }
        for disk in disks {
            let is_revised = self.cx.view.is_revised_after(disk, earlier.position());
            let own = self.own_transfers(disk);
            for mut copier in self.copiers.remove(&disk).unwrap_or_default() {
                if !own.contains(&(copier.transfer, copier.role)) {
                    copier.end(&mut self.io, &mut self.operations);
                    continue;
                }
                if is_new_epoch || (is_revised && !copier.reads_alike([earlier, &self.cx.view])) {
                    copier.enter_epoch(&self.cx, &mut self.io);
                }
                self.copiers.entry(disk).or_default().push(copier);
            }
            self.begin_transfers(disk);
            if is_new_epoch || is_revised {
                self.advance_transfers(disk);
            }
        }
    }

    pub(super) fn advance_transfers(&mut self, disk: DiskId) {
        for copier in self.copiers.get_mut(&disk).into_iter().flatten() {
            if let Some(at) =
                copier.advance(&mut self.cx, &mut self.io, &mut self.operations, &mut self.transfer_pacer)
            {
                self.timers.insert((at, disk));
            }
        }
    }

    pub(super) fn accept_for_transfer(&mut self, disk: DiskId, id: OperationId, from: DriveId, reply: Reply) {
        if let Some(copier) = self.copiers.get_mut(&disk).into_iter().flatten().find(|it| it.runs(id)) {
            copier.accept(&self.cx, id, from, reply);
            self.advance_transfers(disk);
        }
    }

    fn own_transfers(&self, disk: DiskId) -> Vec<(Transfer, Role)> {
        let Some(disk) = self.cx.view.disk(disk) else { return Vec::new() };
        match Role::of(&self.cx, disk) {
            Some(role @ Role::Owner) => self.cx.view.ready_transfers(disk).map(|it| (it, role)).collect(),
            Some(role @ Role::Helper) => Vec::from_iter(disk.history.reconciliation.map(|it| (it, role))),
            None => Vec::new(),
        }
    }
}
