//! Room that is set aside for writes that are about to come.
//!
//! Promises live in memory, and lapse. One that is forgotten too soon costs a little of the reserve.
//!
//! A promise costs its gateway nothing, so one gateway could have all the free space promised to it. Therefore a
//! gateway's promises count in full only against its own writes, and up to a bound against those of others.

use std::collections::{BTreeMap, BTreeSet};

use paddock_types::{Blocks, ObjectId, Stamp, Time};

use super::Writer;
use crate::limits::Amount;

/// Bounds the memory that one gateway's promises take. It is more than a gateway has writes in flight.
const MOST_PROMISES_PER_WRITER: usize = 1 << 15;

#[derive(Debug, Default)]
pub(super) struct Promises {
    open: BTreeMap<Key, Promise>,
    by_expiry: BTreeSet<(Time, Key)>,
    totals: BTreeMap<Writer, Total>,
}

/// Tells one write from all others: its object, its first block and its highest stamp.
type Key = (ObjectId, u16, Stamp);

#[derive(Clone, Copy, Debug)]
pub(super) struct Promise {
    pub(super) writer: Writer,
    pub(super) amount: Amount,
    pub(super) until: Time,
}

#[derive(Clone, Copy, Debug, Default)]
struct Total {
    promises: usize,
    amount: Amount,
}

impl Promises {
    /// What a write must leave alone: all that is promised to its own writer, and up to a bound for each other.
    pub(super) fn held_against(&self, writer: Option<Writer>, bound_bytes: impl FnOnce() -> u64) -> Amount {
        if self.totals.is_empty() {
            return Amount::default();
        }
        let bound_bytes = bound_bytes();
        self.totals.iter().fold(Amount::default(), |sum, (&owner, total)| {
            sum + if Some(owner) == writer { total.amount } else { total.amount.at_most(bound_bytes) }
        })
    }

    pub(super) fn has_too_many(&self, writer: Writer) -> bool {
        self.totals.get(&writer).is_some_and(|total| total.promises >= MOST_PROMISES_PER_WRITER)
    }

    /// Any earlier promise to the same write must have been ended.
    pub(super) fn make(&mut self, object: ObjectId, write: &Blocks, promise: Promise) {
        if promise.amount == Amount::default() {
            return;
        }
        self.open.insert(key(object, write), promise);
        self.by_expiry.insert((promise.until, key(object, write)));
        let total = self.totals.entry(promise.writer).or_default();
        *total = Total { promises: total.promises + 1, amount: total.amount + promise.amount };
    }

    pub(super) fn end(&mut self, object: ObjectId, write: &Blocks) {
        if !self.open.is_empty() {
            self.remove(key(object, write));
        }
    }

    pub(super) fn lapse(&mut self, now: Time) {
        while let Some(&(_, key)) = self.by_expiry.first().filter(|&&(until, _)| until <= now) {
            self.remove(key);
        }
    }

    fn remove(&mut self, key: Key) {
        let Some(Promise { writer, amount, until }) = self.open.remove(&key) else { return };
        self.by_expiry.remove(&(until, key));
        let total = self.totals.get_mut(&writer).expect("every promise is in its writer's total");
        *total = Total { promises: total.promises - 1, amount: total.amount - amount };
        if total.promises == 0 {
            self.totals.remove(&writer);
        }
    }
}

fn key(object: ObjectId, write: &Blocks) -> Key {
    (object, write.start, write.highest_stamp())
}
