//! Shows a leader which voters answer it but write nothing, as when their logs wait for space.

use std::collections::BTreeMap;
use std::time::Duration;

use paddock_types::{NodeId, Position, Time};

/// For each voter, the entry that it is to acknowledge next, and since when.
#[derive(Default)]
pub(super) struct WriteProgress(BTreeMap<NodeId, (Position, Time)>);

impl WriteProgress {
    /// `written` is how far each voter has acknowledged the log, which ends in `last`.
    pub(super) fn update(&mut self, now: Time, last: Position, written: BTreeMap<NodeId, Position>) {
        let awaited = |(voter, written)| {
            let unmet = self.0.get(&voter).filter(|&&(awaited, _)| written < awaited);
            (voter, unmet.copied().unwrap_or((last, now)))
        };
        self.0 = written.into_iter().map(awaited).collect();
    }

    pub(super) fn waited_for(&self, now: Time, voter: NodeId) -> Duration {
        self.0.get(&voter).map_or(Duration::ZERO, |&(_, since)| now - since)
    }
}
