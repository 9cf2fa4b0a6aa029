//! Runs the transfers that fall to the node which this gateway is part of.

use paddock_membership::{Disk, Transfer};
use paddock_types::{DiskId, GatewayId};

use super::Gateway;
use crate::IoError;
use crate::jobs::transfer::{Copier, Step};
use crate::operation::piece::PieceResult;
use crate::operation::table::Requester;
use crate::operation::target::IoTarget;

impl Gateway {
    /// Begins the disk's transfer, if it falls to this node and has not begun.
    pub(super) fn begin_transfer(&mut self, disk: DiskId) {
        if !self.copiers.contains_key(&disk)
            && let Some(transfer) = self.own_transfer(disk)
        {
            self.copiers_begun += 1;
            self.copiers.insert(disk, (self.copiers_begun, Copier::new(&self.cx.view, transfer)));
            self.advance_transfer(disk);
        }
    }

    /// Ends the transfers that the view no longer gives this node, and begins the same disks' next ones.
    pub(super) fn review_transfers(&mut self) {
        for disk in Vec::from_iter(self.copiers.keys().copied()) {
            if self.own_transfer(disk) != Some(self.copiers[&disk].1.transfer) {
                self.copiers.remove(&disk);
                self.begin_transfer(disk);
            }
        }
    }

    pub(super) fn advance_transfer(&mut self, disk: DiskId) {
        let Some((number, copier)) = self.copiers.get_mut(&disk) else { return };
        // A stop waits until the replicas have answered everything, which more copying would put off.
        if self.cx.is_stopping {
            return;
        }
        while let Some((step, piece)) = copier.next(&self.cx, &mut self.reconciliation_pace) {
            let requester = Requester::Copier { copier: *number, step };
            self.operations.start(&self.cx, IoTarget::Transfer(disk), piece, requester);
        }
        copier.announce(&mut self.cx, disk);
        if let Some(at) = copier.wake_at(self.cx.now) {
            self.timers.insert((at, disk));
        }
    }

    pub(super) fn transfer_step_ended(
        &mut self,
        disk: DiskId,
        number: u64,
        step: Step,
        result: Result<PieceResult, IoError>,
    ) {
        if let Some((current, copier)) = self.copiers.get_mut(&disk)
            && *current == number
        {
            copier.ended(&self.cx, step, result);
            self.advance_transfer(disk);
        }
    }

    fn own_transfer(&self, disk: DiskId) -> Option<Transfer> {
        let disk @ Disk { history, .. } = self.cx.view.disk(disk)?;
        let node = self.cx.view.member(self.cx.view.transfer_node(disk)?)?;
        history.transfer.filter(|_| GatewayId::of(&node.name) == self.cx.me.gateway)
    }
}
