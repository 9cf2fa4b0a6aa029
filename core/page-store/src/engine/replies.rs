//! Holds each result back until the commit that it depends on is safe. Until then, a crash and one bad page could make
//! that commit look torn, and a start would drop it.

use std::collections::VecDeque;

use paddock_store_api::{Done, OpError};

/// A finished operation and its token.
pub(super) type Reply = (u64, Result<Done, OpError>);

#[derive(Debug, Default)]
pub(super) struct Replies {
    ready: VecDeque<Reply>,
    /// In the order of their commits.
    waiting: VecDeque<(u64, Reply)>,
    safe: u64,
}

impl Replies {
    /// Zero stands for no commit.
    pub(super) fn push(&mut self, commit: u64, reply: Reply) {
        if commit <= self.safe {
            self.ready.push_back(reply);
        } else {
            let place =
                self.waiting.iter().rposition(|&(other, _)| other <= commit).map_or(0, |last| last + 1);
            self.waiting.insert(place, (commit, reply));
        }
    }

    pub(super) fn catch_up(&mut self, safe: u64) {
        self.safe = safe;
        while let Some((_, reply)) = self.waiting.pop_front_if(|(commit, _)| *commit <= safe) {
            self.ready.push_back(reply);
        }
    }

    pub(super) fn pop(&mut self) -> Option<Reply> {
        self.ready.pop_front()
    }

    pub(super) fn has_ready(&self) -> bool {
        !self.ready.is_empty()
    }
}
