//! Counts what a drive has received for new copies, so that status can say how much is left.

use std::collections::BTreeMap;

use paddock_membership::State;
use paddock_types::{Epoch, SlotId};

#[derive(Debug, Default)]
pub(crate) struct FillMeter {
    total: u64,
    by_open_move: BTreeMap<(SlotId, Epoch), u64>,
}

impl FillMeter {
    pub(crate) fn add(&mut self, state: &State, slot: SlotId, bytes: u64) {
        self.total += bytes;
        if let Some(epoch) = opened_in(state, slot) {
            *self.by_open_move.entry((slot, epoch)).or_default() += bytes;
        }
    }

    pub(crate) fn enter_epoch(&mut self, state: &State) {
        self.by_open_move.retain(|&(slot, epoch), _| opened_in(state, slot) == Some(epoch));
    }

    pub(crate) fn total(&self) -> u64 {
        self.total
    }

    pub(crate) fn open(&self) -> u64 {
        self.by_open_move.values().sum()
    }
}

fn opened_in(state: &State, slot: SlotId) -> Option<Epoch> {
    Some(state.slot(slot)?.moving?.epoch)
}
