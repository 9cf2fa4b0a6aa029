//! Has a file allocated before the store uses it, so that no accepted write can find the file system full.
//!
//! A thin file grows ahead of need. A refusal only lowers the store's capacity, until a later try succeeds.

use paddock_store_api::{Action, Outcome};

use crate::format::PAGE;

/// A refused step is halved, down to this many pages.
const MIN_STEP_PAGES: u64 = 256;

#[derive(Debug, Default)]
pub(super) struct Growth {
    phase: Phase,
    is_refused: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Phase {
    #[default]
    Idle,
    /// Until the next [`Growth::retry`].
    Resting,
    Grow {
        from: u64,
        to: u64,
        is_sent: bool,
    },
    Sync {
        to: u64,
        is_sent: bool,
    },
}

impl Growth {
    /// Whether the file system has refused the last growth.
    pub(super) fn is_refused(&self) -> bool {
        self.is_refused
    }

    pub(super) fn is_running(&self) -> bool {
        matches!(self.phase, Phase::Grow { .. } | Phase::Sync { .. })
    }

    /// Begins to grow the file from one size to another, unless it is growing or resting.
    pub(super) fn request(&mut self, from: u64, to: u64) {
        if self.phase == Phase::Idle {
            self.phase = Phase::Grow { from, to, is_sent: false };
        }
    }

    pub(super) fn retry(&mut self) {
        if self.phase == Phase::Resting {
            self.phase = Phase::Idle;
        }
    }

    pub(super) fn poll(&mut self) -> Option<Action> {
        let (action, is_sent) = match &mut self.phase {
            Phase::Grow { from, to, is_sent } => {
                (Action::Grow { offset: *from * PAGE, length: (*to - *from) * PAGE }, is_sent)
            }
            Phase::Sync { is_sent, .. } => (Action::Sync, is_sent),
            Phase::Idle | Phase::Resting => return None,
        };
        (!std::mem::replace(is_sent, true)).then_some(action)
    }

    /// Returns the file's new size, once that is durable.
    pub(super) fn complete(&mut self, outcome: &Outcome) -> Option<u64> {
        self.phase = match (self.phase, outcome) {
            (Phase::Grow { to, .. }, Outcome::Done) => Phase::Sync { to, is_sent: false },
            (Phase::Grow { from, to, .. }, _) if to - from > MIN_STEP_PAGES => {
                Phase::Grow { from, to: from + (to - from) / 2, is_sent: false }
            }
            (Phase::Grow { from, .. }, _) => {
                if !std::mem::replace(&mut self.is_refused, true) {
                    tracing::warn!(bytes = from * PAGE, "the file system has no space to let the store grow");
                }
                Phase::Resting
            }
            (Phase::Sync { to, .. }, _) => {
                *self = Self::default();
                return Some(to);
            }
            (Phase::Idle | Phase::Resting, _) => panic!("no growth is under way"),
        };
        None
    }
}
