//! The completed resyncs of one kind that the view has yet to confirm, and the reports that name them.
//!
//! A report never gains anything, so its repeats are equal, and the consensus layer keeps one copy of them. Repeats that
//! differed would all stay open for as long as none is ordered, and crowd out other proposals.

use std::collections::BTreeMap;
use std::mem;

use paddock_types::{Epoch, SlotId, Watermark};

const MAX_SLOTS_PER_REPORT: usize = 16_384;

/// Each slot comes with the epoch of its move.
#[derive(Debug, Default)]
pub(super) struct Ledger {
    unconfirmed: BTreeMap<SlotId, Epoch>,
    /// Those of them that no report has named yet.
    unreported: BTreeMap<SlotId, Epoch>,
    /// The reports that name the others.
    open: Vec<OpenReport>,
    /// The slot with which the review goes on.
    next: Option<SlotId>,
    /// A view has come that no review has begun with.
    is_stale: bool,
}

/// A report that has been proposed, without the slots that need it no longer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct OpenReport {
    /// The store's, from after these resyncs.
    pub watermark: Watermark,
    pub moves: Vec<(SlotId, Epoch)>,
}

impl Ledger {
    pub(super) fn add(&mut self, slot: SlotId, epoch: Epoch) {
        self.unconfirmed.insert(slot, epoch);
        self.unreported.insert(slot, epoch);
    }

    pub(super) fn get(&self, slot: SlotId) -> Option<Epoch> {
        self.unconfirmed.get(&slot).copied()
    }

    pub(super) fn has_unreported(&self) -> bool {
        !self.unreported.is_empty()
    }

    pub(super) fn has_open_report(&self) -> bool {
        !self.open.is_empty()
    }

    /// Call this for each view, and then [`Self::review`] for as long as [`Self::needs_review`].
    pub(super) fn note_view(&mut self) {
        self.is_stale = !self.unconfirmed.is_empty();
    }

    pub(super) fn needs_review(&self) -> bool {
        self.is_stale || self.next.is_some()
    }

    /// Looks at the next `slice` resyncs, and forgets those that are not `awaited`. One that is forgotten late may be reported
    /// once more, which has no effect.
    pub(super) fn review(&mut self, slice: usize, awaited: impl Fn(SlotId, Epoch) -> bool) {
        let Some(first) = self.next.or_else(|| mem::take(&mut self.is_stale).then_some(SlotId(0))) else {
            return;
        };
        let mut rest = self.unconfirmed.range(first..).map(|(&slot, &epoch)| (slot, epoch));
        let over = Vec::from_iter(rest.by_ref().take(slice).filter(|&(slot, epoch)| !awaited(slot, epoch)));
        self.next = rest.next().map(|(slot, _)| slot);
        for (slot, _) in over {
            self.unconfirmed.remove(&slot);
            self.unreported.remove(&slot);
        }
        if self.next.is_none() {
            self.prune_reports();
        }
    }

    fn prune_reports(&mut self) {
        self.open.retain_mut(|report| {
            report.moves.retain(|(slot, epoch)| self.unconfirmed.get(slot) == Some(epoch));
            !report.moves.is_empty()
        });
    }

    /// The reports to propose: with `repeats` the open ones, and those that this opens for the unreported slots.
    pub(super) fn due(&mut self, repeats: bool, watermark: Watermark) -> &[OpenReport] {
        let first_due = if repeats { 0 } else { self.open.len() };
        for moves in Vec::from_iter(mem::take(&mut self.unreported)).chunks(MAX_SLOTS_PER_REPORT) {
            self.open.push(OpenReport { watermark, moves: moves.to_vec() });
        }
        &self.open[first_due..]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_report_is_repeated_unchanged_whatever_happens_after_it() {
        let at = |commits| Watermark { commits, ..Watermark::default() };
        let mut ledger = Ledger::default();
        ledger.add(SlotId(1), Epoch(1));
        let first = ledger.due(false, at(5))[0].clone();
        ledger.add(SlotId(2), Epoch(1));
        let second = ledger.due(false, at(6))[0].clone();
        assert_eq!(second.moves, [(SlotId(2), Epoch(1))]);
        assert_eq!(ledger.due(true, at(7)), [first, second.clone()]);

        ledger.note_view();
        ledger.review(2, |slot, _| slot != SlotId(1));
        assert_eq!(ledger.due(true, at(8)), [second]);
    }

    #[test]
    fn a_report_does_not_vouch_for_a_later_resync_of_its_slot() {
        let mut ledger = Ledger::default();
        ledger.add(SlotId(1), Epoch(1));
        ledger.due(false, Watermark::default());
        ledger.add(SlotId(1), Epoch(2));
        ledger.note_view();
        ledger.review(2, |_, epoch| epoch == Epoch(2));
        assert!(!ledger.has_open_report() && ledger.has_unreported());
    }

    #[test]
    fn a_review_takes_one_slice_at_a_time_and_misses_no_view_that_comes_meanwhile() {
        for count in [20, 200] {
            let mut ledger = Ledger::default();
            (0..count).for_each(|slot| ledger.add(SlotId(slot), Epoch(1)));
            ledger.due(false, Watermark::default());
            ledger.note_view();
            ledger.review(8, |_, _| true);

            ledger.note_view();
            while ledger.needs_review() {
                let before = ledger.unconfirmed.len();
                ledger.review(8, |_, _| false);
                assert!(before - ledger.unconfirmed.len() <= 8);
            }
            assert!(ledger.unconfirmed.is_empty() && !ledger.has_open_report());
        }
    }
}
