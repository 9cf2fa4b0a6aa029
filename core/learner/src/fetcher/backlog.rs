//! Pulls a backlog of entries from one node at a time.
//!
//! A process may ask many nodes what is new, and ask again within milliseconds, so their replies are short.
//! If each node sent all that it has, a process that is merely slow would get every large entry many times
//! over, and become slower still.

use std::time::Duration;

use paddock_types::{NodeId, Position, Time};

use crate::Outbox;
use crate::message::Request;

/// After this long without entries, the next node that has more takes over.
const PULL_TIMEOUT: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct BacklogPull {
    from: Option<NodeId>,
    /// The request to `from` has yet to be sent.
    is_due: bool,
    until: Time,
    /// How many pulls in a row have timed out. Each doubles the next timeout, up to a limit.
    misses: u32,
}

impl BacklogPull {
    /// A node has said that it has more entries than this process.
    pub(super) fn offered(&mut self, now: Time, from: NodeId) {
        if self.from.is_none() || now >= self.until {
            self.misses += u32::from(self.from.is_some());
            (self.from, self.is_due) = (Some(from), true);
            self.until = now + PULL_TIMEOUT * (1 << self.misses.min(3));
        }
    }

    /// The node has answered the pull, or never will.
    pub(super) fn end(&mut self, from: NodeId) {
        if self.from == Some(from) {
            *self = Self::default();
        }
    }

    pub(super) fn poll(&mut self, installed: Position, outbox: &mut Outbox) {
        if let Some(from) = self.from
            && self.is_due
        {
            self.is_due = false;
            outbox.send_to_node(from, Request::Pull { after: installed });
        }
    }
}
