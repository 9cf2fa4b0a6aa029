//! Serves a snapshot, a chunk at a time, to learners that are behind the start of this node's log.
//!
//! Encoding a large state takes as long as many epochs should, so the driver does it on another thread. Learners
//! share an encoded snapshot for as long as the log continues it. A newer one does not end its downloads, or learners
//! that keep coming would make each other begin anew for ever.

use std::collections::{BTreeSet, VecDeque};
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

/// A further one takes the place of the newest, whose downloads have come least far.
const MAX_SNAPSHOTS: usize = 3;

pub(crate) struct SnapshotServer {
    batch_bytes: usize,
    /// The position of the snapshot that is being encoded, and who waits for it.
    encoding: Option<(Position, BTreeSet<Peer>)>,
    /// Oldest first, each with the time at which it is dropped.
    ready: VecDeque<(Encoded, Time)>,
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
        let bytes = self.0.to_wire().into();
        Encoded { position: self.0.state.position(), bytes }
    }
}

impl SnapshotServer {
    pub(crate) fn new(batch_bytes: usize) -> Self {
        Self { batch_bytes, encoding: None, ready: VecDeque::new() }
    }

    /// `from` has downloaded the snapshot at `position` up to `offset`. Returns a new snapshot for the driver
    /// to encode, unless one that is ready will do.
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
        let usable = self.ready.iter_mut().filter(|(it, _)| continues(it) || it.position >= log.base());
        if let Some((encoded, until)) = usable.max_by_key(|(it, _)| continues(it)) {
            *until = now + IDLE_TIMEOUT;
            outbox.send(from, encoded.chunk(if continues(encoded) { offset } else { 0 }, self.batch_bytes));
        } else if let Some((_, askers)) = &mut self.encoding {
            askers.insert(from);
        } else {
            self.encoding = Some((applied.state().position(), [from].into()));
            return Some(Unencoded(Arc::new(applied.snapshot())));
        }
        None
    }

    pub(crate) fn encoded(&mut self, now: Time, encoded: Encoded, outbox: &mut Outbox) {
        for asker in self.encoding.take().expect("a snapshot was being encoded").1 {
            outbox.send(asker, encoded.chunk(0, self.batch_bytes));
        }
        if self.ready.len() == MAX_SNAPSHOTS {
            self.ready.pop_back();
        }
        self.ready.push_back((encoded, now + IDLE_TIMEOUT));
    }

    /// The position of the oldest snapshot that is being served. The log must keep the entries after it.
    pub(crate) fn position(&self) -> Option<Position> {
        self.ready
            .front()
            .map(|(it, _)| it.position)
            .or(self.encoding.as_ref().map(|&(position, _)| position))
    }

    pub(crate) fn poll(&mut self, now: Time) {
        self.ready.retain(|&(_, until)| now < until);
    }

    pub(crate) fn deadline(&self) -> Time {
        self.ready.iter().map(|&(_, until)| until).min().unwrap_or(Time::NEVER)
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
