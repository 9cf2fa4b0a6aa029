//! Serves a snapshot, a piece at a time, to processes that are behind the log.
//!
//! Encoding one takes as long as many epochs should, so the driver does that on another thread.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use paddock_types::{Peer, Position, Time};

use crate::Output;
use crate::feed::FOLLOW_FOR;
use crate::ledger::{Ledger, Snapshot};
use crate::message::{Piece, Statement};
use crate::order::Log;
use crate::output::Outbox;

pub(crate) struct Upload {
    batch_bytes: usize,
    stage: Stage,
}

enum Stage {
    Idle,
    Encoding { position: Position, askers: BTreeSet<Peer> },
    Ready { encoded: Encoded, until: Time },
}

/// A snapshot that somebody waits for.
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

impl Upload {
    pub(crate) fn new(batch_bytes: usize) -> Self {
        Self { batch_bytes, stage: Stage::Idle }
    }

    /// `from` has come to `offset` in the snapshot at `position`.
    pub(crate) fn serve(
        &mut self,
        now: Time,
        from: Peer,
        (position, offset): (Position, usize),
        ledger: &Ledger,
        log: &Log,
        outbox: &mut Outbox,
    ) {
        let continues = |encoded: &Encoded| offset > 0 && encoded.position == position;
        match &mut self.stage {
            Stage::Ready { encoded, until } if continues(encoded) || encoded.position >= log.base() => {
                *until = now + FOLLOW_FOR;
                outbox
                    .send(from, encoded.piece(if continues(encoded) { offset } else { 0 }, self.batch_bytes));
            }
            Stage::Encoding { askers, .. } => _ = askers.insert(from),
            Stage::Idle | Stage::Ready { .. } => {
                self.stage = Stage::Encoding { position: ledger.state().position(), askers: [from].into() };
                outbox.push(Output::Encode(Unencoded(Arc::new(ledger.snapshot()))));
            }
        }
    }

    pub(crate) fn encoded(&mut self, now: Time, encoded: Encoded, outbox: &mut Outbox) {
        let Stage::Encoding { askers, .. } = &self.stage else { panic!("no snapshot was being encoded") };
        askers.iter().for_each(|&asker| outbox.send(asker, encoded.piece(0, self.batch_bytes)));
        self.stage = Stage::Ready { encoded, until: now + FOLLOW_FOR };
    }

    /// Of the snapshot that somebody has lately asked for.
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
    fn piece(&self, offset: usize, most_bytes: usize) -> Statement {
        let offset = offset.min(self.bytes.len());
        let end = self.bytes.len().min(offset + most_bytes);
        let (bytes, is_last) = (self.bytes.slice(offset..end), end == self.bytes.len());
        Statement::Piece(Piece { position: self.position, offset, bytes, is_last })
    }
}
