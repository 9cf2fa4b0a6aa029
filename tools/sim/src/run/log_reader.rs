//! Reads the consensus log entry by entry, for loads that must know what became of an operator's commands.
//!
//! A command may be committed late, twice or not at all, or be refused, so only the log says what happened.

use std::collections::BTreeSet;
use std::iter;
use std::sync::Arc;

use paddock_gateway::Export;
use paddock_membership::{Event, ProposalId, State, View};
use paddock_types::SlotId;

use crate::check::{LogCheck, plain};
use crate::host::locate;

pub(super) struct LogReader {
    state: State,
    /// The proposals that have taken effect, so that a duplicate is not reported twice.
    ordered: BTreeSet<ProposalId>,
}

/// One more entry was applied to `earlier`, and these of its events took effect.
pub(super) struct LogStep {
    pub(super) earlier: State,
    pub(super) events: Vec<Event>,
}

impl LogReader {
    pub(super) fn new(head: &View) -> Self {
        Self { state: State::clone(head), ordered: BTreeSet::new() }
    }

    pub(super) fn state(&self) -> &State {
        &self.state
    }

    /// Whether a read of this block of a disk or snapshot looks into one of the slots. A pending snapshot counts as its disk.
    pub(super) fn lies_in(&self, slots: &[SlotId], export: &str, block: u64) -> bool {
        let state = &self.state;
        let of_disk = || Some(state.disk_named(export.split('@').next()?)?.top);
        let top = state.snapshot_named(export).map(|(_, snapshot)| snapshot.layer).or_else(of_disk);
        let mut disks =
            iter::successors(top, |&layer| state.base(layer)).filter_map(|it| state.disk_of_layer(it));
        disks.any(|disk| slots.contains(&locate(disk, block).0.slot))
    }

    /// Applies the next entry. `None` once the reader has caught up.
    pub(super) fn advance(&mut self, log: &LogCheck) -> Option<LogStep> {
        let position = self.state.position();
        if position == log.head().position() {
            return None;
        }
        let Some(entry) = log.entry_after(position) else {
            // The founder's file begins with a state, and no entry leads to that.
            assert!(log.head().disks().next().is_none(), "no process has shown the entry after {position}");
            self.state = State::clone(log.head());
            return None;
        };
        let earlier = self.state.clone();
        let mut events = Vec::new();
        for (proposal, (_, outcome)) in entry.proposals.iter().zip(self.state.apply(&entry).outcomes) {
            if outcome.is_ok() && self.ordered.insert(proposal.id) {
                events.push(plain(&proposal.event));
            }
        }
        Some(LogStep { earlier, events })
    }

    /// The size of `DISK` or `DISK@SNAPSHOT`, or 0 if there is none.
    pub(super) fn size_of(&self, export: &str) -> u64 {
        let view = Arc::new(View::new(self.state.clone()));
        Export::of(&view.into(), export).map_or(0, |export| export.size)
    }
}
