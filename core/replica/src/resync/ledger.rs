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

    /// Forgets every resync that is not `awaited`.
    pub(super) fn retain(&mut self, awaited: impl Fn(SlotId, Epoch) -> bool) {
        self.unconfirmed.retain(|&slot, &mut epoch| awaited(slot, epoch));
        self.unreported.retain(|slot, _| self.unconfirmed.contains_key(slot));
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

        ledger.retain(|slot, _| slot != SlotId(1));
        assert_eq!(ledger.due(true, at(8)), [second]);
    }

    #[test]
    fn a_report_does_not_vouch_for_a_later_resync_of_its_slot() {
        let mut ledger = Ledger::default();
        ledger.add(SlotId(1), Epoch(1));
        ledger.due(false, Watermark::default());
        ledger.add(SlotId(1), Epoch(2));
        ledger.retain(|_, epoch| epoch == Epoch(2));
        assert!(!ledger.has_open_report() && ledger.has_unreported());
    }
}
