//! Serves a snapshot, a chunk at a time, to learners that are behind the start of this node's log.
//!
//! Encoding a large state takes as long as many epochs should, so the driver does it on another thread. All
//! learners share one encoded snapshot.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use paddock_learner::Outbox;
use paddock_learner::applied::{AppliedState, Snapshot};
use paddock_learner::log::Log;
use paddock_learner::message::{SnapshotChunk, Statement};
use paddock_types::{Peer, Position, Time};

/// An encoded snapshot is dropped when no learner has asked for a chunk of it for this long.
const IDLE_TIMEOUT: Duration = Duration::from_secs(5);

pub(crate) struct SnapshotServer {
    batch_bytes: usize,
    stage: Stage,
}

enum Stage {
    Idle,
    Encoding { position: Position, askers: BTreeSet<Peer> },
    Ready { encoded: Encoded, until: Time },
}

/// A snapshot that a learner waits for.
#[derive(Clone, Debug)]
pub struct Unencoded(Arc<Snapshot>);

#[derive(Clone, Debug)]
pub struct Encoded {
    position: Position,
    bytes: Bytes,
}

impl Unencoded {
    pub fn encode(&self) -> Encoded {
        let bytes = postcard::to_stdvec(&self.0).expect("writing to memory cannot fail").into();
        Encoded { position: self.0.state.position(), bytes }
    }
}

impl SnapshotServer {
    pub(crate) fn new(batch_bytes: usize) -> Self {
        Self { batch_bytes, stage: Stage::Idle }
    }

    /// `from` has downloaded the snapshot at `position` up to `offset`. Returns a new snapshot for the driver
    /// to encode, unless the present one will do. The present one will not do for a new download once the log
    /// no longer continues it.
    pub(crate) fn serve(
        &mut self,
        now: Time,
        from: Peer,
        (position, offset): (Position, usize),
        applied: &AppliedState,
        log: &Log,
        outbox: &mut Outbox,
    ) -> Option<Unencoded> {
        let continues = |encoded: &Encoded| offset > 0 && encoded.position == position;
        match &mut self.stage {
            Stage::Ready { encoded, until } if continues(encoded) || encoded.position >= log.base() => {
                *until = now + IDLE_TIMEOUT;
                outbox
                    .send(from, encoded.chunk(if continues(encoded) { offset } else { 0 }, self.batch_bytes));
            }
            Stage::Encoding { askers, .. } => _ = askers.insert(from),
            Stage::Idle | Stage::Ready { .. } => {
                self.stage = Stage::Encoding { position: applied.state().position(), askers: [from].into() };
                return Some(Unencoded(Arc::new(applied.snapshot())));
            }
        }
        None
    }

    pub(crate) fn encoded(&mut self, now: Time, encoded: Encoded, outbox: &mut Outbox) {
        let Stage::Encoding { askers, .. } = &self.stage else { panic!("no snapshot was being encoded") };
        for &asker in askers {
            outbox.send(asker, encoded.chunk(0, self.batch_bytes));
        }
        self.stage = Stage::Ready { encoded, until: now + IDLE_TIMEOUT };
    }

    /// The position of the snapshot that is being served. The log must keep the entries after it.
    pub(crate) fn position(&self) -> Option<Position> {
        match self.stage {
            Stage::Idle => None,
            Stage::Encoding { position, .. } | Stage::Ready { encoded: Encoded { position, .. }, .. } => {
                Some(position)
            }
        }
    }

    pub(crate) fn poll(&mut self, now: Time) {
        if now >= self.deadline() {
            self.stage = Stage::Idle;
        }
    }

    pub(crate) fn deadline(&self) -> Time {
        if let Stage::Ready { until, .. } = self.stage { until } else { Time::NEVER }
    }
}

impl Encoded {
    fn chunk(&self, offset: usize, max_bytes: usize) -> Statement {
        let offset = offset.min(self.bytes.len());
        let end = self.bytes.len().min(offset + max_bytes);
        let (bytes, is_last) = (self.bytes.slice(offset..end), end == self.bytes.len());
        Statement::SnapshotChunk(SnapshotChunk { position: self.position, offset, bytes, is_last })
    }
}
