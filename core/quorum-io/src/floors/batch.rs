//! Floors that a gateway remembers and forgets together.

use std::ops::Range;

use paddock_membership::{Excerpt, Floor};
use paddock_types::{LayerId, Position, SlotId, Stamp, Time};
use rangemap::RangeMap;

use super::holders::Holders;
use super::overrides::Overrides;
use crate::progress::{Boot, Progress};

/// Writes to one slot, from between two sweeps.
#[derive(Debug)]
pub(super) struct Batch {
    pub origin: Origin,
    /// The position at which a write has last had that origin.
    pub current_at: Option<Position>,
    /// How many sweeps there had been. It takes floors until the next.
    pub began: u64,
    /// How many of those had counted.
    pub counted: u64,
    /// By the block's number on its disk.
    pub stamps: RangeMap<u64, Stamp>,
    /// None of those is higher.
    pub highest: Stamp,
    pub written_at: Time,
    pub check: Check,
    pub trace: Trace,
    /// The last round of requests for heartbeats before its last write.
    pub round: u64,
}

/// The search for a batch's writes on their drives, which logs the floors of those that are missing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Check {
    /// None has begun since its last write.
    #[default]
    Open,
    Begun,
    Ended,
    /// The voters would notice a loss, or it would take three drives.
    Needless,
}

/// What the log has of the holders' watermarks from after a batch's last write.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Trace {
    #[default]
    None,
    /// They count if this process ends.
    Deposited,
    Logged,
}

/// Where a batch's writes went. A gateway's successor reads this, so a new field goes last, here and in its parts.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub(super) struct Origin {
    pub layer: LayerId,
    pub slot: SlotId,
    pub overrides: Overrides,
    pub holders: Holders,
}

impl Batch {
    pub(super) fn insert(&mut self, run: Range<u64>, stamp: Stamp) {
        self.highest = self.highest.max(stamp);
        self.stamps.insert(run, stamp);
    }

    /// Whether the voters would notice the loss of any of its writes.
    pub(super) fn is_watched(&self, view: &Excerpt, progress: &Progress) -> bool {
        self.origin.holders.are_watched(view, self.origin.slot, |it| progress.is_heard_after(it, self.round))
    }

    /// The holders whose heartbeats could still make it watched.
    pub(super) fn awaited(&self, view: &Excerpt, progress: &Progress) -> impl Iterator<Item = Boot> {
        let is_too_late = self.origin.holders.have_two_stopped(view);
        let running = self.origin.holders.running(view);
        running.filter(move |&it| !is_too_late && !progress.is_heard_after(it, self.round))
    }

    pub(super) fn awaits_check(&self, view: &Excerpt) -> bool {
        self.check == Check::Open && self.origin.holders.have_two_stopped(view)
    }

    /// Whether a check is due or under way. It would find nothing missing without the batch's floors.
    pub(super) fn is_owed_a_check(&self, view: &Excerpt) -> bool {
        self.check == Check::Begun || self.awaits_check(view)
    }

    /// Whether a loss of its writes could go unnoticed, once this gateway no longer looks after them.
    pub(super) fn needs_trace(&self, view: &Excerpt, progress: &Progress, now: Time) -> bool {
        // A blackout takes what the voters have only just heard.
        let is_saved =
            || self.written_at + view.settings().lease * 2 <= now && self.is_watched(view, progress);
        let is_logged = |(blocks, &stamp): (&Range<u64>, &Stamp)| {
            view.logged_floors(self.origin.layer)
                .any(|it| it.covers(&Floor { blocks: blocks.clone(), stamp }))
        };
        self.trace != Trace::Logged
            && self.check != Check::Ended
            && !is_saved()
            && !self.stamps.iter().all(is_logged)
    }

    pub(super) fn skip_check(&mut self) {
        if self.check == Check::Open {
            self.check = Check::Needless;
        }
    }

    pub(super) fn is_in_doubt(&self, view: &Excerpt) -> bool {
        self.origin.holders.are_in_doubt(view)
    }

    /// Whether a read of this layer must show the writes.
    pub(super) fn shows_in(&self, view: &Excerpt, layer: LayerId) -> bool {
        let written = view.resolve_layer(self.origin.layer);
        self.origin.overrides.are_the_latest(view, layer)
            && written.is_some_and(|written| view.chain(layer).any(|it| it == written))
    }
}
