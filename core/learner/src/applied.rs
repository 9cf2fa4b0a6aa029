//! What a process has installed: the state, and its own record of the latest epochs.

use std::collections::VecDeque;
use std::sync::Arc;

use paddock_membership::{Entry, EpochRecord, Outcome, ProposalId, Settings, State, View};
use paddock_types::Position;
use serde::{Deserialize, Serialize};

use crate::order::{Log, Tip};

/// Applies entries one by one, so the epochs that it lists are consecutive (in-order-log rule).
#[derive(Debug)]
pub(crate) struct Ledger {
    view: Arc<View>,
    term: u64,
    history: VecDeque<Arc<EpochRecord>>,
    history_epochs: usize,
}

/// All that the entries up to one position imply. Taking one is cheap; encoding it is not.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Snapshot {
    pub(crate) state: State,
    /// Of the last entry.
    pub(crate) term: u64,
    pub(crate) history: VecDeque<Arc<EpochRecord>>,
}

impl Snapshot {
    /// Stands for knowing nothing: every cluster begins at a later position.
    pub(crate) fn blank() -> Self {
        Self { state: State::genesis(Settings::default()), term: 0, history: VecDeque::new() }
    }

    pub(crate) fn tip(&self) -> Tip {
        Tip { term: self.term, position: self.state.position() }
    }
}

impl Ledger {
    pub(crate) fn new(Snapshot { state, term, history }: Snapshot, history_epochs: usize) -> Self {
        Self { view: Arc::new(View::new(state)), term, history, history_epochs }
    }

    /// Starts from the snapshot, and applies the log as far as it is known to be committed.
    pub(crate) fn replaying(
        snapshot: Snapshot,
        log: &Log,
        committed: Position,
        history_epochs: usize,
    ) -> Self {
        let mut ledger = Self::new(snapshot, history_epochs);
        for entry in log.slice(log.base(), log.tip().position, usize::MAX) {
            // What a sole voter has written is committed. If that voters another, it must not act alone again.
            if entry.position > committed && ledger.state().voters().len() > 1 {
                break;
            }
            ledger.apply(entry.clone());
        }
        ledger
    }

    pub(crate) fn view(&self) -> &Arc<View> {
        &self.view
    }

    pub(crate) fn state(&self) -> &State {
        self.view.state()
    }

    pub(crate) fn tip(&self) -> Tip {
        Tip { term: self.term, position: self.state().position() }
    }

    pub(crate) fn is_blank(&self) -> bool {
        self.view.voters().len() == 0
    }

    pub(crate) fn apply(&mut self, entry: Arc<Entry>) -> Vec<(ProposalId, Outcome)> {
        self.term = entry.term;
        let applied = Arc::make_mut(&mut self.view).apply(entry);
        self.history.extend(applied.epoch.map(Arc::new));
        self.history.drain(..self.history.len().saturating_sub(self.history_epochs));
        applied.outcomes
    }

    pub(crate) fn history(&self) -> impl Iterator<Item = &EpochRecord> {
        self.history.iter().map(Arc::as_ref)
    }

    pub(crate) fn snapshot(&self) -> Snapshot {
        Snapshot { state: self.state().clone(), term: self.term, history: self.history.clone() }
    }
}
