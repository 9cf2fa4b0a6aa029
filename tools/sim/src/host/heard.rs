//! A voter's notes of what it has heard, which are in its host's memory at once and on its drive a moment later.

use std::collections::{BTreeMap, VecDeque};

use paddock_consensus::HeardNote;
use paddock_process::HEARD_SAVE_INTERVAL;
use paddock_types::{NodeId, Time};

#[derive(Clone, Debug, Default)]
pub(crate) struct HeardNotes {
    saved: BTreeMap<NodeId, HeardNote>,
    /// Oldest first, each with the time when the drive has it.
    unsaved: VecDeque<(Time, HeardNote)>,
}

impl HeardNotes {
    pub(crate) fn read(&self) -> Vec<HeardNote> {
        let mut latest = self.saved.clone();
        latest.extend(self.unsaved.iter().map(|(_, note)| (note.node(), note.clone())));
        latest.into_values().collect()
    }

    pub(crate) fn write(&mut self, now: Time, note: HeardNote) {
        self.save_due(now);
        self.unsaved.push_back((now + HEARD_SAVE_INTERVAL, note));
    }

    pub(crate) fn lose_power(&mut self, now: Time) {
        self.save_due(now);
        self.unsaved.clear();
    }

    fn save_due(&mut self, now: Time) {
        while let Some((_, note)) = self.unsaved.pop_front_if(|(at, _)| *at <= now) {
            self.saved.insert(note.node(), note);
        }
    }
}
