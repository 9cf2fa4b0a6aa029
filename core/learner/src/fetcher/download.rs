//! Downloads a snapshot from one node, a few chunks at a time.

use std::collections::BTreeMap;
use std::time::Duration;

use paddock_types::{NodeId, Position, Time};

use crate::Outbox;
use crate::message::{Request, SnapshotChunk};

const CHUNK_TIMEOUT: Duration = Duration::from_millis(250);
const MAX_ATTEMPTS: u32 = 6;
/// How many chunks may be on their way. With one, the round trips would bound the speed.
const WINDOW_CHUNKS: usize = 4;

pub(super) struct Download {
    from: NodeId,
    /// What this process had installed when the download began. If it gets any further by entries, it needs
    /// no snapshot.
    installed: Position,
    /// The position of the snapshot. Zero until the first chunk has come.
    position: Position,
    bytes: Vec<u8>,
    /// The size of the first chunk, and so of all but the last.
    chunk_bytes: usize,
    /// The chunks that have been asked for, by their offsets, with those that have come out of order.
    asked: BTreeMap<usize, Option<SnapshotChunk>>,
    /// How often the next chunk has been asked for.
    attempts: u32,
    due: Time,
}

impl Download {
    pub(super) fn new(now: Time, from: NodeId, installed: Position) -> Self {
        let (position, bytes, chunk_bytes, asked) = Default::default();
        Self { from, installed, position, bytes, chunk_bytes, asked, attempts: 0, due: now }
    }

    pub(super) fn is_from(&self, node: NodeId) -> bool {
        self.from == node
    }

    /// Returns the encoded snapshot with its last chunk. Starts again if the node has moved on to a later
    /// snapshot.
    pub(super) fn add(&mut self, now: Time, from: NodeId, chunk: &SnapshotChunk) -> Option<Vec<u8>> {
        if from == self.from && chunk.offset == 0 && chunk.position > self.position {
            (self.position, self.chunk_bytes) = (chunk.position, chunk.bytes.len());
            (self.bytes, self.asked) = (Vec::new(), [(0, None)].into());
        }
        if (from, chunk.position) != (self.from, self.position) {
            return None;
        }
        *self.asked.get_mut(&chunk.offset)? = Some(chunk.clone());
        while let Some(next) = self.asked.get_mut(&self.bytes.len()).and_then(Option::take) {
            self.asked.remove(&next.offset);
            self.bytes.extend_from_slice(&next.bytes);
            (self.attempts, self.due) = (0, now);
            if next.is_last {
                return Some(std::mem::take(&mut self.bytes));
            }
        }
        None
    }

    /// Whether the download has become needless, or has failed.
    pub(super) fn is_over(&self, now: Time, installed: Position) -> bool {
        installed > self.installed || (now >= self.due && self.attempts == MAX_ATTEMPTS)
    }

    pub(super) fn poll(&mut self, now: Time, outbox: &mut Outbox) {
        if now >= self.due {
            for nth in 0..WINDOW_CHUNKS {
                let offset = self.bytes.len() + nth * self.chunk_bytes;
                // On a slow link the others are merely queued behind the next one.
                let is_overdue = nth == 0 && self.attempts > 0;
                if is_overdue || !self.asked.contains_key(&offset) {
                    self.asked.insert(offset, None);
                    outbox
                        .send_to_node(self.from, Request::SnapshotChunk { position: self.position, offset });
                }
            }
            (self.attempts, self.due) = (self.attempts + 1, now + CHUNK_TIMEOUT);
        }
    }

    pub(super) fn deadline(&self) -> Time {
        self.due
    }
}
