//! Space reservations: space that is set aside for writes that are about to arrive.
//!
//! Reservations are kept only in memory, and expire. If one is forgotten too early, its write uses a little
//! of the reserve.
//!
//! A reservation costs its gateway nothing, so one gateway could reserve all the free space. Therefore a
//! gateway's reservations count in full only against its own writes, and only up to a bound against those of
//! others.
//!
//! A gateway writes a block in one request at a time, so its newest reservation for a block replaces any
//! earlier one. Otherwise each write that was abandoned, or never reached this store, would count the same
//! blocks once more, and a store with much free space would refuse a guest as full.
//!
//! A coalesce can give a layer another id while a write waits. So a write is also recognised in any layer, by its stamp.

use std::collections::{BTreeMap, BTreeSet};

use paddock_store_api::Requester;
use paddock_types::{Blocks, LayerId, ObjectId, Stamp, Time};

use super::limits::Amount;

/// Bounds the memory that one gateway's space reservations take. It is more than a gateway has writes in
/// flight.
const MAX_RESERVATIONS_PER_REQUESTER: usize = 1 << 15;

#[derive(Debug, Default)]
pub(super) struct Reservations {
    open: BTreeMap<Key, Open>,
    by_expiry: BTreeSet<(Time, Key)>,
    by_write: BTreeMap<(Key, Stamp), Key>,
    totals: BTreeMap<Requester, Total>,
}

/// The requester, the object and the first block. One requester's reservations never overlap.
type Key = (Requester, ObjectId, u16);

#[derive(Clone, Copy, Debug)]
pub(super) struct Reservation {
    pub(super) requester: Requester,
    pub(super) amount: Amount,
    pub(super) until: Time,
}

#[derive(Clone, Copy, Debug)]
struct Open {
    reservation: Reservation,
    /// The block after the write's last.
    end: u16,
    /// The write's highest stamp.
    stamp: Stamp,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Total {
    reservations: usize,
    amount: Amount,
}

impl Reservations {
    /// What a write must leave alone: all that is reserved to its own requester, and up to a bound for each
    /// other.
    pub(super) fn held_against(
        &self,
        requester: Option<Requester>,
        bound_bytes: impl FnOnce() -> u64,
    ) -> Amount {
        if self.totals.is_empty() {
            return Amount::default();
        }
        let bound_bytes = bound_bytes();
        self.totals.iter().fold(Amount::default(), |sum, (&other, total)| {
            sum + if Some(other) == requester { total.amount } else { total.amount.at_most(bound_bytes) }
        })
    }

    pub(super) fn has_too_many(&self, requester: Requester) -> bool {
        self.totals.get(&requester).is_some_and(|total| total.reservations >= MAX_RESERVATIONS_PER_REQUESTER)
    }

    /// The requester's earlier space reservations for these blocks must have been ended, with
    /// [`Self::end_all`].
    pub(super) fn make(&mut self, object: ObjectId, write: &Blocks, reservation: Reservation) {
        if reservation.amount == Amount::default() {
            return;
        }
        let key = (reservation.requester, object, write.start);
        self.open.insert(key, Open { reservation, end: write.range().end, stamp: write.highest_stamp() });
        self.by_expiry.insert((reservation.until, key));
        self.by_write.insert(in_any_layer(key, write.highest_stamp()), key);
        let total = self.totals.entry(reservation.requester).or_default();
        *total = Total { reservations: total.reservations + 1, amount: total.amount + reservation.amount };
    }

    /// Ends the reservation for this write, and those for older writes that it overlaps. A newer write keeps
    /// its own.
    pub(super) fn end(&mut self, requester: Requester, object: ObjectId, write: &Blocks) {
        if !self.open.is_empty() {
            let stamp = write.highest_stamp();
            self.end_overlapping(requester, object, write, |open| open.stamp <= stamp);
        }
    }

    /// Ends every reservation of this requester that overlaps the write.
    pub(super) fn end_all(&mut self, requester: Requester, object: ObjectId, write: &Blocks) {
        self.end_overlapping(requester, object, write, |_| true);
    }

    fn end_overlapping(
        &mut self,
        requester: Requester,
        object: ObjectId,
        write: &Blocks,
        is_over: impl Fn(&Open) -> bool,
    ) {
        let range = write.range();
        if let Some(&key) =
            self.by_write.get(&in_any_layer((requester, object, range.start), write.highest_stamp()))
        {
            self.remove(key);
        }
        let before_end = self.open.range((requester, object, 0)..(requester, object, range.end)).rev();
        let overlapping = before_end.take_while(|(_, open)| open.end > range.start);
        for key in Vec::from_iter(overlapping.filter(|(_, open)| is_over(open)).map(|(&key, _)| key)) {
            self.remove(key);
        }
    }

    pub(super) fn expire(&mut self, now: Time) {
        while let Some(&(_, key)) = self.by_expiry.first().filter(|&&(until, _)| until <= now) {
            self.remove(key);
        }
    }

    /// The indexes and the totals agree with the open reservations.
    pub(super) fn check_invariants(&self) {
        let mut totals = BTreeMap::<Requester, Total>::new();
        for (&key, Open { reservation, .. }) in &self.open {
            assert!(
                self.by_expiry.contains(&(reservation.until, key)),
                "a space reservation would never expire"
            );
            let total = totals.entry(reservation.requester).or_default();
            *total =
                Total { reservations: total.reservations + 1, amount: total.amount + reservation.amount };
        }
        assert_eq!([self.by_expiry.len(), self.by_write.len()], [self.open.len(); 2]);
        assert_eq!(self.totals, totals);
    }

    fn remove(&mut self, key: Key) {
        let Some(open) = self.open.remove(&key) else { return };
        let Reservation { requester, amount, until, .. } = open.reservation;
        self.by_expiry.remove(&(until, key));
        self.by_write.remove(&in_any_layer(key, open.stamp));
        let total =
            self.totals.get_mut(&requester).expect("every space reservation is in its requester's total");
        *total = Total { reservations: total.reservations - 1, amount: total.amount - amount };
        if total.reservations == 0 {
            self.totals.remove(&requester);
        }
    }
}

fn in_any_layer((requester, object, start): Key, stamp: Stamp) -> (Key, Stamp) {
    ((requester, ObjectId { layer: LayerId(0), ..object }, start), stamp)
}
