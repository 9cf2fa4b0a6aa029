//! Takes a backlog from one node at a time.
//!
//! Many nodes may be asked what is new, and asked again within milliseconds, so they answer briefly. If each
//! sent all that it has, a process that is merely slow would be sent every large entry many times over, and get slower.

use std::time::Duration;

use paddock_types::{NodeId, Position, Time};

use crate::message::Request;
use crate::output::Outbox;

/// After this long, the next node that has more takes over.
const PATIENCE: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Pull {
    from: Option<NodeId>,
    is_due: bool,
    until: Time,
    /// How many pulls in a row were given up. Each makes the next more patient.
    misses: u32,
}

impl Pull {
    /// A node has more than this process.
    pub(super) fn offered(&mut self, now: Time, from: NodeId) {
        if self.from.is_none() || now >= self.until {
            self.misses += u32::from(self.from.is_some());
            (self.from, self.is_due) = (Some(from), true);
            self.until = now + PATIENCE * (1 << self.misses.min(3));
        }
    }

    /// Nothing more will come from this node unasked.
    pub(super) fn end(&mut self, from: NodeId) {
        if self.from == Some(from) {
            *self = Self::default();
        }
    }

    pub(super) fn poll(&mut self, installed: Position, outbox: &mut Outbox) {
        if let Some(from) = self.from.filter(|_| std::mem::take(&mut self.is_due)) {
            outbox.tell(from, Request::Pull { after: installed });
        }
    }
}
