//! Pulls a snapshot from one node, a piece at a time.

use std::time::Duration;

use paddock_types::{NodeId, Position, Time};

use crate::message::{Piece, Request};
use crate::output::Outbox;

const PATIENCE: Duration = Duration::from_millis(250);
const ATTEMPTS: u32 = 6;

pub(super) struct Download {
    from: NodeId,
    /// What this process had when it began. Any progress without the snapshot makes that needless.
    installed: Position,
    position: Position,
    bytes: Vec<u8>,
    attempts: u32,
    due: Time,
}

impl Download {
    pub(super) fn new(now: Time, from: NodeId, installed: Position) -> Self {
        Self { from, installed, position: Position(0), bytes: Vec::new(), attempts: 0, due: now }
    }

    pub(super) fn is_from(&self, node: NodeId) -> bool {
        self.from == node
    }

    /// Yields the whole snapshot with its last piece.
    pub(super) fn add(&mut self, now: Time, from: NodeId, piece: &Piece) -> Option<Vec<u8>> {
        if from == self.from && piece.offset == 0 && piece.position > self.position {
            self.position = piece.position;
            self.bytes.clear();
        }
        if (from, piece.position, piece.offset) != (self.from, self.position, self.bytes.len()) {
            return None;
        }
        self.bytes.extend_from_slice(&piece.bytes);
        (self.attempts, self.due) = (0, now);
        piece.is_last.then(|| std::mem::take(&mut self.bytes))
    }

    /// Returns whether it is still worth going on.
    pub(super) fn poll(&mut self, now: Time, installed: Position, outbox: &mut Outbox) -> bool {
        if installed > self.installed || (now >= self.due && self.attempts == ATTEMPTS) {
            return false;
        }
        if now >= self.due {
            outbox.tell(self.from, Request::Piece { position: self.position, offset: self.bytes.len() });
            (self.attempts, self.due) = (self.attempts + 1, now + PATIENCE);
        }
        true
    }

    pub(super) fn deadline(&self) -> Time {
        self.due
    }
}
