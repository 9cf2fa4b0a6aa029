//! The floors that a gateway's process passes to its successor: those of the writes that only it would miss.

use std::ops::Range;

use paddock_membership::Excerpt;
use paddock_types::{DiskId, Stamp, Time};
use serde::{Deserialize, Serialize};

use super::Floors;
use super::batch::{Batch, Check, Origin, Trace};
use crate::progress::{Boot, Progress};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct SavedBatch {
    origin: Origin,
    stamps: Vec<(Range<u64>, Stamp)>,
}

impl SavedBatch {
    pub(crate) fn holders(&self) -> impl Iterator<Item = Boot> {
        self.origin.holders.iter()
    }
}

impl Floors {
    /// Later writes go into new batches, and so do not undo the trace of the earlier ones.
    pub(crate) fn close_batches(&mut self) {
        self.sweeps += 1;
    }

    pub(crate) fn save(
        &self,
        view: &Excerpt,
        progress: &Progress,
        now: Time,
        disk: DiskId,
    ) -> Vec<SavedBatch> {
        let save = |it: &Batch| SavedBatch {
            origin: it.origin.clone(),
            stamps: it.stamps.iter().map(|(run, &stamp)| (run.clone(), stamp)).collect(),
        };
        self.of(disk).filter(|it| it.needs_trace(view, progress, now)).map(save).collect()
    }

    /// Takes the writes for this process's own, made just now, after this `round` of requests for heartbeats.
    pub(crate) fn inherit(&mut self, now: Time, round: u64, disk: DiskId, saved: &SavedBatch) {
        self.batches.entry((disk, saved.origin.slot)).or_default().push(Batch {
            origin: saved.origin.clone(),
            current_at: None,
            began: self.sweeps,
            counted: self.counted.0,
            stamps: saved.stamps.iter().cloned().collect(),
            highest: saved.stamps.iter().map(|&(_, stamp)| stamp).max().unwrap_or_default(),
            written_at: now,
            check: Check::Open,
            trace: Trace::None,
            round,
        });
    }
}
