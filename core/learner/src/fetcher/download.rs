//! Downloads a snapshot from one node, a chunk at a time.

use std::time::Duration;

use paddock_types::{NodeId, Position, Time};

use crate::Outbox;
use crate::message::{Request, SnapshotChunk};

const CHUNK_TIMEOUT: Duration = Duration::from_millis(250);
const MAX_ATTEMPTS: u32 = 6;

pub(super) struct Download {
    from: NodeId,
    /// What this process had installed when the download began. If it gets any further by entries, it needs
    /// no snapshot.
    installed: Position,
    /// The position of the snapshot. Zero until the first chunk has come.
    position: Position,
    bytes: Vec<u8>,
    /// How often the next chunk has been asked for.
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

    /// Returns the encoded snapshot with its last chunk. Starts again if the node has moved on to a later
    /// snapshot.
    pub(super) fn add(&mut self, now: Time, from: NodeId, chunk: &SnapshotChunk) -> Option<Vec<u8>> {
        if from == self.from && chunk.offset == 0 && chunk.position > self.position {
            self.position = chunk.position;
            self.bytes.clear();
        }
        if (from, chunk.position, chunk.offset) != (self.from, self.position, self.bytes.len()) {
            return None;
        }
        self.bytes.extend_from_slice(&chunk.bytes);
        (self.attempts, self.due) = (0, now);
        chunk.is_last.then(|| std::mem::take(&mut self.bytes))
    }

    /// Whether the download has become needless, or has failed.
    pub(super) fn is_over(&self, now: Time, installed: Position) -> bool {
        installed > self.installed || (now >= self.due && self.attempts == MAX_ATTEMPTS)
    }

    pub(super) fn poll(&mut self, now: Time, outbox: &mut Outbox) {
        if now >= self.due {
            outbox.send_to_node(
                self.from,
                Request::SnapshotChunk { position: self.position, offset: self.bytes.len() },
            );
            (self.attempts, self.due) = (self.attempts + 1, now + CHUNK_TIMEOUT);
        }
    }

    pub(super) fn deadline(&self) -> Time {
        self.due
    }
}
