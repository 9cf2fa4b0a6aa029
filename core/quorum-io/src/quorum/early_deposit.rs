//! Deposits watermarks as soon as two holders of recent writes are silent, and not only once they are reported gone, which
//! takes a lease. The gateway may not outlive them for so long (rejoin rule).
//!
//! Most silences are false alarms, which must not crowd the log. A drive's watermark covers all disks, so a worker makes
//! one deposit for all of its disks, and at most one in a lease.

use std::collections::BTreeSet;

use paddock_gateway_types::Context;
use paddock_membership::{Event, Excerpt, SIGNED_WATERMARKS};
use paddock_types::{DiskId, Time};

use super::state::QuorumIo;
use crate::floors::MAX_IN_AN_EVENT;

#[derive(Debug, Default)]
pub(crate) struct EarlyDeposit {
    /// The disk under which the log has it.
    pub(crate) disk: Option<DiskId>,
    next_at: Time,
}

impl QuorumIo {
    /// Call this with each new view.
    pub fn review_early_deposit(&mut self, cx: &mut Context, earlier: &Excerpt) {
        // More suspects than an event holds are a zone or an overloaded network, and every worker would have a deposit.
        let are_few = (1..=MAX_IN_AN_EVENT).contains(&cx.view.suspects().take(MAX_IN_AN_EVENT + 1).count());
        let may_deposit = are_few
            && self.early_deposit.next_at <= cx.now
            && cx.view.has(SIGNED_WATERMARKS)
            && (earlier.epoch() != cx.view.epoch() || !earlier.suspects().eq(cx.view.suspects()));
        if !may_deposit && self.early_deposit.disk.is_none() {
            return;
        }
        let mut exposed = self.floors.exposed(&cx.view, &self.progress, cx.now).peekable();
        let Some(&(first, _)) = exposed.peek() else {
            drop(exposed);
            if let Some(disk) = self.early_deposit.disk.take().filter(|it| !self.deposits.contains(it)) {
                cx.propose(Event::WithdrawWatermarks { by: cx.me, disk });
            }
            return;
        };
        if may_deposit {
            let holders = BTreeSet::from_iter(exposed.map(|(_, holder)| holder));
            let seen =
                holders.into_iter().filter_map(|it| self.progress.signed(it)).take(MAX_IN_AN_EVENT).collect();
            let disk = *self.early_deposit.disk.get_or_insert(first);
            self.early_deposit.next_at = cx.now + cx.view.settings().lease;
            cx.propose(Event::DepositWatermarks { by: cx.me, disk, seen });
        }
    }
}
