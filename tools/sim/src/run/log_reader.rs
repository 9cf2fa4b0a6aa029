//! Reads the consensus log entry by entry, for loads that must know what became of an operator's commands.
//!
//! A command may be committed late, twice or not at all, or be refused, so only the log says what happened.

use std::collections::BTreeSet;

use paddock_membership::{Event, ProposalId, State, View};

pub(super) struct LogReader {
    state: State,
    /// The proposals that have taken effect, so that a duplicate is not reported twice.
    ordered: BTreeSet<ProposalId>,
}

pub(super) enum LogStep {
    /// One more entry was applied to `earlier`, and these of its events took effect.
    Entry { earlier: Box<State>, events: Vec<Event> },
    /// Some entries were skipped. A starting process may install entries that no view has shown, such as the
    /// founder's first.
    Gap,
}

impl LogReader {
    pub(super) fn new(head: &View) -> Self {
        Self { state: State::clone(head), ordered: BTreeSet::new() }
    }

    pub(super) fn state(&self) -> &State {
        &self.state
    }

    /// Applies the next entry towards `head`. `None` once the reader has caught up.
    pub(super) fn advance(&mut self, head: &View) -> Option<LogStep> {
        if self.state.position() == head.position() {
            return None;
        }
        let Some(entry) = head.entries_after(self.state.position()).into_iter().next() else {
            self.state = State::clone(head);
            return Some(LogStep::Gap);
        };
        let earlier = Box::new(self.state.clone());
        let mut events = Vec::new();
        for (proposal, (_, outcome)) in entry.proposals.iter().zip(self.state.apply(&entry).outcomes) {
            if outcome.is_ok() && self.ordered.insert(proposal.id) {
                events.push(proposal.event.clone());
            }
        }
        Some(LogStep::Entry { earlier, events })
    }
}
