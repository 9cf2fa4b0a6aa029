//! Hands the drives' signed watermarks to the log, so that the loss of a disk's last writes is noticed without this
//! gateway (rejoin rule).
//!
//! The learner sends its proposals in order, and until they are in the log. So nothing here waits or repeats.

use paddock_gateway_types::Context;
use paddock_membership::{Event, SIGNED_WATERMARKS};
use paddock_types::DiskId;

use super::state::QuorumIo;
use crate::floors::MAX_IN_AN_EVENT;

impl QuorumIo {
    /// Call this as the gateway gives up the disk or its top layer, for which it can then log no more floors.
    pub fn log_watermarks(&mut self, cx: &mut Context, disk: DiskId) {
        if !cx.view.has(SIGNED_WATERMARKS) {
            return;
        }
        let holders = self.floors.take_untraced(&cx.view, &self.progress, cx.now, disk);
        let seen = Vec::from_iter(holders.into_iter().filter_map(|it| self.progress.take_signed(it)));
        for seen in seen.chunks(MAX_IN_AN_EVENT) {
            cx.propose(Event::WatermarksSeen(seen.to_vec()));
        }
        self.withdraw_deposit(cx, disk);
    }

    /// The same, once the disk or its top layer has been taken from the gateway, which may have been long ago. The
    /// event names the disk, so it repeats the watermarks that were logged for another.
    pub fn log_late_watermarks(&mut self, cx: &mut Context, disk: DiskId) {
        if !cx.view.has(SIGNED_WATERMARKS) {
            return;
        }
        let holders = self.floors.take_untraced(&cx.view, &self.progress, cx.now, disk);
        let seen = Vec::from_iter(holders.into_iter().filter_map(|it| self.progress.signed(it)));
        for seen in seen.chunks(MAX_IN_AN_EVENT) {
            cx.propose(Event::LateWatermarks { by: cx.me.gateway, disk, seen: seen.to_vec() });
        }
        self.withdraw_deposit(cx, disk);
    }

    /// Deposits the watermarks of the writes that the gateway has yet to look for, in case it dies first. Withdraws them
    /// once it has looked.
    pub fn review_deposit(&mut self, cx: &mut Context, disk: DiskId) {
        if !cx.view.has(SIGNED_WATERMARKS) {
            return;
        }
        let holders = self.floors.take_undeposited(&cx.view, &self.progress, cx.now, disk);
        let seen = Vec::from_iter(holders.into_iter().filter_map(|it| self.progress.signed(it)));
        for seen in seen.chunks(MAX_IN_AN_EVENT) {
            self.deposits.insert(disk);
            cx.propose(Event::DepositWatermarks { by: cx.me, disk, seen: seen.to_vec() });
        }
        if !self.floors.needs_deposit(disk) {
            self.withdraw_deposit(cx, disk);
        }
    }

    fn withdraw_deposit(&mut self, cx: &mut Context, disk: DiskId) {
        if self.deposits.remove(&disk) && self.early_deposit.disk != Some(disk) {
            cx.propose(Event::WithdrawWatermarks { by: cx.me, disk });
        }
    }
}
