//! Runs the transfers that fall to the node which this gateway is part of.

use paddock_membership::Transfer;
use paddock_types::{DiskId, DriveId};
use paddock_wire::Reply;

use super::Gateway;
use crate::context::OperationId;
use crate::jobs::transfer::{Copier, Role};

impl Gateway {
    /// Begins those of the disk's transfers that fall to this node and have not begun.
    pub(super) fn begin_transfers(&mut self, disk: DiskId) {
        for (transfer, role) in self.own_transfers(disk) {
            let copiers = self.copiers.entry(disk).or_default();
            if copiers.iter().all(|copier| copier.transfer != transfer) {
                copiers.push(Copier::new(&self.cx, disk, transfer, role));
                self.advance_transfers(disk);
            }
        }
    }

    /// Ends the transfers that the view no longer gives this node, and begins the same disks' next ones.
    pub(super) fn review_transfers(&mut self, is_new_epoch: bool) {
        for disk in Vec::from_iter(self.copiers.keys().copied()) {
            let mut kept = Vec::new();
            let (own, earlier) = (self.own_transfers(disk), self.copiers.remove(&disk).unwrap_or_default());
            let count = earlier.len();
            for mut copier in earlier {
                if !own.contains(&(copier.transfer, copier.role)) {
                    copier.end(&mut self.tracker, &mut self.operations);
                    continue;
                }
                if is_new_epoch {
                    copier.enter_epoch(&self.cx, &mut self.tracker);
                }
                kept.push(copier);
            }
            let has_ended = kept.len() < count;
            if !kept.is_empty() {
                self.copiers.insert(disk, kept);
            }
            if has_ended {
                self.begin_transfers(disk);
            }
            if is_new_epoch {
                self.advance_transfers(disk);
            }
        }
    }

    pub(super) fn advance_transfers(&mut self, disk: DiskId) {
        for copier in self.copiers.get_mut(&disk).into_iter().flatten() {
            if let Some(at) = copier.advance(&mut self.cx, &mut self.tracker, &mut self.operations) {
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
