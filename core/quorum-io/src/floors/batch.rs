//! Floors that a gateway remembers and forgets together.

use paddock_membership::State;
use paddock_types::{LayerId, SlotId, Stamp};
use rangemap::RangeMap;

use super::holders::Holders;
use super::overrides::Overrides;
use crate::progress::{Boot, Progress};

/// Writes to one slot, from between two sweeps.
#[derive(Debug)]
pub(super) struct Batch {
    pub origin: Origin,
    /// How many sweeps there had been. It takes floors until the next.
    pub began: u64,
    /// By the block's number on its disk.
    pub stamps: RangeMap<u64, Stamp>,
    /// A check has begun since its last write, or it needs none.
    pub is_checked: bool,
    /// The last round of requests for heartbeats before its last write.
    pub round: u64,
}

/// Where a batch's writes went.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct Origin {
    pub layer: LayerId,
    pub slot: SlotId,
    pub overrides: Overrides,
    pub holders: Holders,
}

impl Batch {
    /// Whether the voters would notice the loss of any of its writes.
    pub(super) fn is_watched(&self, view: &State, progress: &Progress) -> bool {
        self.origin.holders.are_watched(view, self.origin.slot, |it| progress.is_heard_after(it, self.round))
    }

    /// The holders whose heartbeats could still make it watched.
    pub(super) fn awaited(&self, view: &State, progress: &Progress) -> impl Iterator<Item = Boot> {
        let is_too_late = self.origin.holders.have_two_stopped(view);
        let running = self.origin.holders.running(view);
        running.filter(move |&it| !is_too_late && !progress.is_heard_after(it, self.round))
    }

    pub(super) fn needs_check(&self, view: &State) -> bool {
        !self.is_checked && self.origin.holders.have_two_stopped(view) && !view.is_stalled(self.origin.slot)
    }

    pub(super) fn is_in_doubt(&self, view: &State) -> bool {
        self.origin.holders.are_in_doubt(view)
    }

    /// Whether a read of this layer must show the writes.
    pub(super) fn shows_in(&self, view: &State, layer: LayerId) -> bool {
        let written = view.resolve_layer(self.origin.layer);
        self.origin.overrides.are_the_latest(view, layer)
            && written.is_some_and(|written| view.chain(layer).any(|it| it == written))
    }
}
