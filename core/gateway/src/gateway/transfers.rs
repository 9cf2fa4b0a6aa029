//! Runs the transfers that fall to the node which this gateway is part of.

use std::ops::RangeInclusive;

use paddock_membership::Transfer;
use paddock_types::DiskId;

use super::Gateway;
use crate::IoError;
use crate::jobs::transfer::{Copier, Role, Step};
use crate::operation::piece::PieceResult;
use crate::operation::table::Requester;
use crate::operation::target::IoTarget;

impl Gateway {
    /// Begins those of the disk's transfers that fall to this node and have not begun.
    pub(super) fn begin_transfers(&mut self, disk: DiskId) {
        for (transfer, role) in self.own_transfers(disk) {
            if self.copiers.range(of_disk(disk)).all(|(_, copier)| copier.transfer != transfer) {
                self.copiers_begun += 1;
                self.copiers.insert((disk, self.copiers_begun), Copier::new(&self.cx, transfer, role));
                self.advance_transfers(disk);
            }
        }
    }

    /// Ends the transfers that the view no longer gives this node, and begins the same disks' next ones.
    pub(super) fn review_transfers(&mut self) {
        let is_over = |(&key @ (disk, _), copier): (&(DiskId, u64), &Copier)| {
            (!self.own_transfers(disk).contains(&(copier.transfer, copier.role))).then_some(key)
        };
        let over = Vec::from_iter(self.copiers.iter().filter_map(is_over));
        for key in &over {
            self.copiers.remove(key);
        }
        for (disk, _) in over {
            self.begin_transfers(disk);
        }
    }

    pub(super) fn advance_transfers(&mut self, disk: DiskId) {
        // A stop waits until the replicas have answered everything, which more copying would put off.
        if self.cx.is_stopping {
            return;
        }
        for (&(_, number), copier) in self.copiers.range_mut(of_disk(disk)) {
            while let Some((step, piece)) = copier.next(&self.cx, &mut self.reconciliation_pace) {
                let requester = Requester::Copier { copier: number, step };
                self.operations.start(&self.cx, IoTarget::Transfer(disk), piece, requester);
            }
            copier.announce(&mut self.cx, disk);
            if let Some(at) = copier.wake_at(self.cx.now) {
                self.timers.insert((at, disk));
            }
        }
    }

    pub(super) fn transfer_step_ended(
        &mut self,
        disk: DiskId,
        number: u64,
        step: Step,
        result: Result<PieceResult, IoError>,
    ) {
        if let Some(copier) = self.copiers.get_mut(&(disk, number)) {
            copier.ended(&self.cx, step, result);
            self.advance_transfers(disk);
        }
    }

    fn own_transfers(&self, disk: DiskId) -> Vec<(Transfer, Role)> {
        let Some(disk) = self.cx.view.disk(disk) else { return Vec::new() };
        match Role::of(&self.cx, disk) {
            Some(role @ Role::Owner) => self.cx.view.ready_transfers(disk).map(|it| (it, role)).collect(),
            Some(role @ Role::StandIn) => Vec::from_iter(disk.history.reconciliation.map(|it| (it, role))),
            None => Vec::new(),
        }
    }
}

/// The keys of one disk's copiers.
fn of_disk(disk: DiskId) -> RangeInclusive<(DiskId, u64)> {
    (disk, 0)..=(disk, u64::MAX)
}
