//! The clock guard, by which a node in a virtual machine notices that its host was reverted or copied with its memory.
//!
//! Such a host has old notes that agree with its old drive. But [its clocks](crate::host_clocks) jump. The node then ends,
//! and its next start removes the notes, which makes the revert an old drive after a loss of power. A false alarm, as after
//! a pause of the virtual machine, costs only a verification.

use std::io;
use std::sync::Mutex;

use super::Note;
use crate::host_clocks::{Clocks, Reading};

pub(crate) struct ClockGuard {
    clocks: Clocks,
    /// The last reading that showed no jump. The note has it too.
    last: Mutex<Reading>,
    note: Note,
}

impl ClockGuard {
    /// Calls `forget` unless the note shows that the clocks have not jumped since the other notes were written.
    pub(super) fn open(
        note: Note,
        clocks: Clocks,
        forget: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<Self> {
        let (noted, now) = (read(&note), clocks());
        if now.has_jumped_since(noted) || (noted == Reading::default() && now != noted) {
            forget()?;
        }
        write(&note, now)?;
        Ok(Self { clocks, last: Mutex::new(now), note })
    }

    /// Whether this is a virtual machine that would show no revert.
    pub(crate) fn is_blind(&self) -> bool {
        self.last.lock().expect("a panic ends the process").is_blind()
    }

    /// Call this between reading messages and answering them. After a jump the note keeps the earlier reading, so that the
    /// node's next process sees the jump too.
    pub(crate) fn has_jumped(&self) -> bool {
        let mut last = self.last.lock().expect("a panic ends the process");
        let now = (self.clocks)();
        if now.has_jumped_since(*last) {
            return true;
        }
        if now != *last {
            *last = now;
            // An earlier or missing note can only raise a false alarm.
            _ = write(&self.note, now);
        }
        false
    }
}

fn read(note: &Note) -> Reading {
    match note.read() {
        Some([lead, has_lead, marker, has_marker]) => Reading {
            lead: (has_lead != 0).then_some(lead.cast_signed()),
            marker: (has_marker != 0).then_some(marker),
        },
        // Release 0.4.0 wrote only the lead. This can go once no upgrade begins there.
        None => Reading { lead: note.read().map(|[lead]| lead.cast_signed()), marker: None },
    }
}

fn write(note: &Note, reading @ Reading { lead, marker }: Reading) -> io::Result<()> {
    if reading == Reading::default() {
        return note.empty();
    }
    note.write([
        lead.unwrap_or_default().cast_unsigned(),
        lead.is_some().into(),
        marker.unwrap_or_default(),
        marker.is_some().into(),
    ])
}
