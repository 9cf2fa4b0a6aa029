//! Ends the removals of nodes and drives that have handed over their last seats.
//!
//! A report from before a drive's last hand-over says nothing of the copies or the damage that followed. A missing one
//! says nothing at all.

use std::collections::BTreeMap;

use paddock_membership::{EMPTIED_STORES, Event, Reports, State, store_of};
use paddock_types::{DriveId, Epoch};

#[derive(Clone, Debug, Default)]
pub(crate) struct Retirements {
    /// The epoch in which each such drive was first seen without a seat.
    drained: BTreeMap<DriveId, Epoch>,
}

impl Retirements {
    pub(crate) fn poll(&mut self, state: &State, reports: &Reports) -> Vec<Event> {
        let mut nodes = Vec::from_iter(state.members().filter(|&(node, _)| state.may_retire(node)));
        let drives = Vec::from_iter(state.drives_to_retire());
        let of_nodes = nodes.iter().flat_map(|&(node, _)| state.drives_of(node)).map(|(drive, _)| drive);
        let since = |drive| (drive, self.drained.get(&drive).copied().unwrap_or(state.epoch()));
        self.drained = of_nodes.chain(drives.iter().copied()).map(since).collect();

        let may_go = |drive| self.may_go(state, reports, drive);
        nodes.retain(|&(node, member)| {
            member.is_given_up || state.drives_of(node).all(|(drive, _)| may_go(drive))
        });
        let drives = drives.into_iter().filter(|&drive| may_go(drive));
        let drives = drives
            .map(|drive| Event::RetireDrive { drive, rejoin_epoch: state.expect_drive(drive).rejoin_epoch });
        nodes.into_iter().map(|(node, _)| Event::Retire { node }).chain(drives).collect()
    }

    fn may_go(&self, state: &State, reports: &Reports, drive: DriveId) -> bool {
        let since = self.drained[&drive].max(state.expect_drive(drive).rejoin_epoch);
        let report_of = |drive| store_of(reports, drive).filter(|it| it.epoch >= since);
        if state.is_present(drive) {
            // Before format 5, the log has no room for the store's word.
            return (state.may_go(drive) || !state.has(EMPTIED_STORES))
                && report_of(drive).is_some_and(|it| !it.has_copies);
        }
        // A new holder lists the damage that it was sent only a moment after the hand-over.
        let may_hide_damage = |other| {
            state.is_present(other)
                && state.pool_of(other) == state.pool_of(drive)
                && report_of(other).is_none_or(|it| it.has_unlisted_damage)
        };
        state.is_out(drive)
            && !state.awaits_release(drive)
            && state.may_go(drive)
            && (state.is_given_up(drive) || !state.drives().any(|(other, _)| may_hide_damage(other)))
    }
}
