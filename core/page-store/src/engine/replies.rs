//! Holds each result back until the commit that it depends on is safe. Until then, a crash and one bad page could make
//! that commit look torn, and a start would drop it.

use std::collections::{BTreeMap, VecDeque};

use paddock_store_api::{Done, OpError};

/// A finished operation and its token.
pub(super) type Reply = (u64, Result<Done, OpError>);

#[derive(Debug, Default)]
pub(super) struct Replies {
    ready: VecDeque<Reply>,
    waiting: BTreeMap<u64, Vec<Reply>>,
    safe: u64,
}

impl Replies {
    /// Zero stands for no commit.
    pub(super) fn push(&mut self, commit: u64, reply: Reply) {
        if commit <= self.safe {
            self.ready.push_back(reply);
        } else {
            self.waiting.entry(commit).or_default().push(reply);
        }
    }

    pub(super) fn catch_up(&mut self, safe: u64) {
        self.safe = safe;
        self.ready.extend(self.waiting.extract_if(..=safe, |_, _| true).flat_map(|(_, replies)| replies));
    }

    pub(super) fn pop(&mut self) -> Option<Reply> {
        self.ready.pop_front()
    }

    pub(super) fn has_ready(&self) -> bool {
        !self.ready.is_empty()
    }
}
