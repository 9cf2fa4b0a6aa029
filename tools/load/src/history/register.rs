//! What a run of sectors may hold, given every operation on it so far.
//!
//! A sector must behave as a register: each operation takes effect at one moment between its request
//! and its answer. Group each write with the reads that returned it. One group precedes another if
//! any of its operations ended before any of the other's began, and a history is legal exactly when no
//! two groups precede each other (Gibbons and Korach, 1997). So it is enough to keep three times for
//! each write, and no search is needed.

use std::fmt;

/// A logical clock value in one disk's history. Every request and every answer has its own.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct LogicalTime(pub(super) u64);

const NEVER: LogicalTime = LogicalTime(u64::MAX);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Value {
    /// Whatever the export held before this run.
    Unknown,
    /// The zeroes of a new disk.
    Blank,
    Zeroes,
    /// The data of the write that began at this moment.
    Data(LogicalTime),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Register {
    Settled(Value),
    Open(Vec<Candidate>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Candidate {
    value: Value,
    /// When the write began, which names it.
    write: LogicalTime,
    /// When the write, or the latest read that returned it, began.
    last_begun: LogicalTime,
    /// When the write or a read that returned it first ended.
    first_ended: LogicalTime,
    /// Reads that begin after this may not return the value.
    replaced: LogicalTime,
    acknowledged: bool,
}

impl Register {
    /// Also called when a write is sent again after a reconnection, since it may then take effect a second
    /// time.
    pub(super) fn begin_write(&mut self, write: LogicalTime, value: Value) {
        if let Self::Settled(old) = *self {
            let origin = LogicalTime::default();
            let old = Candidate { first_ended: origin, acknowledged: true, ..Candidate::new(origin, old) };
            *self = Self::Open(vec![old, Candidate::new(write, value)]);
        } else if let Self::Open(candidates) = self {
            candidates.retain(|candidate| candidate.write != write);
            candidates.push(Candidate::new(write, value));
        }
    }

    /// A write that was not acknowledged has taken effect by now, or never will (promise 6).
    pub(super) fn end_write(&mut self, write: LogicalTime, now: LogicalTime, acknowledged: bool) {
        let Self::Open(candidates) = self else { return };
        let Some(index) = candidates.iter().position(|candidate| candidate.write == write) else { return };
        candidates[index].first_ended = candidates[index].first_ended.min(now);
        candidates[index].acknowledged = acknowledged;
        if acknowledged {
            took_effect(candidates, index, write, now);
        }
    }

    /// Whether a read from `begun` to `now` may have returned `found`. If so, later ones must agree.
    pub(super) fn observe(&mut self, found: Value, begun: LogicalTime, now: LogicalTime) -> bool {
        let candidates = match self {
            Self::Settled(value) => return value.admits(found),
            Self::Open(candidates) => candidates,
        };
        let mut matching = (0..candidates.len())
            .filter(|&index| candidates[index].value.admits(found) && begun < candidates[index].replaced);
        let Some(index) = matching.next() else { return false };
        // Zeroes do not say which write made them, so with two such writes nothing is learnt.
        if matching.next().is_none() {
            took_effect(candidates, index, begun, now);
        }
        true
    }

    /// Forgets the values that no read begun at `horizon` or later may return.
    pub(super) fn prune(&mut self, horizon: LogicalTime) {
        let Self::Open(candidates) = self else { return };
        candidates.retain(|candidate| candidate.replaced > horizon);
        if let [Candidate { value, acknowledged: true, .. }] = candidates[..] {
            *self = Self::Settled(value);
        }
    }

    /// The values that a read begun at `begun` may return, each with whether it was acknowledged.
    pub(super) fn allowed(&self, begun: LogicalTime) -> Vec<(Value, bool)> {
        match self {
            Self::Settled(value) => vec![(*value, true)],
            Self::Open(candidates) => {
                let allowed = candidates.iter().filter(|candidate| begun < candidate.replaced);
                allowed.map(|candidate| (candidate.value, candidate.acknowledged)).collect()
            }
        }
    }
}

/// An operation from `begun` to `now` proves that a candidate took effect, after all that had ended.
fn took_effect(candidates: &mut [Candidate], index: usize, begun: LogicalTime, now: LogicalTime) {
    let winner = &mut candidates[index];
    winner.last_begun = winner.last_begun.max(begun);
    winner.first_ended = winner.first_ended.min(now);
    let winner = *winner;
    for loser in candidates {
        if loser.write != winner.write && loser.first_ended < winner.last_begun {
            loser.replaced = loser.replaced.min(winner.first_ended);
        }
    }
}

impl Candidate {
    fn new(write: LogicalTime, value: Value) -> Self {
        Self { value, write, last_begun: write, first_ended: NEVER, replaced: NEVER, acknowledged: false }
    }
}

impl Value {
    fn admits(self, found: Self) -> bool {
        self == found || matches!((self, found), (Self::Unknown | Self::Blank, Self::Zeroes))
    }
}

impl fmt::Display for Value {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Unknown => f.write_str("data that this run did not write"),
            Self::Blank | Self::Zeroes => f.write_str("zeroes"),
            Self::Data(write) => write!(f, "write {}", write.0),
        }
    }
}
