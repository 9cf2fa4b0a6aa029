//! The requests that cannot be served yet, by what each waits for.
//!
//! A drive that has just rejoined may hold thousands, and as many resyncs end one after another. If each end had all of
//! them tried again, the drive's thread would do nothing else for many seconds.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use paddock_types::{Peer, Time};

use super::{Pending, held_size};
use crate::fair_shares::FairShares;
use crate::fencing::{Blocked, Wait};

#[derive(Debug, Default)]
pub(super) struct HeldRequests {
    by_age: BTreeMap<Arrival, Held>,
    by_wait: BTreeSet<(Wait, Arrival)>,
    bytes: FairShares,
    arrivals: u64,
}

/// A request's place among the held ones. It keeps that when it is tried and held again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Arrival(u64);

#[derive(Debug)]
pub(super) struct Held {
    pub pending: Pending,
    /// What it was waiting for when it was last tried.
    pub reason: Blocked,
    wait: Wait,
}

impl HeldRequests {
    pub(super) fn admits(&self, peer: Peer, limit: usize) -> bool {
        self.bytes.admits(peer, limit)
    }

    /// Takes a request whose obstacle [will pass](Blocked::wait).
    pub(super) fn hold(&mut self, arrival: Option<Arrival>, pending: Pending, reason: Blocked) {
        let wait = reason.wait().expect("only a passing obstacle holds a request");
        self.arrivals += 1;
        let arrival = arrival.unwrap_or(Arrival(self.arrivals));
        self.bytes.add(pending.caller.peer, held_size(&pending.request));
        self.by_wait.insert((wait, arrival));
        self.by_age.insert(arrival, Held { pending, reason, wait });
    }

    /// The requests that wait for one of these things, oldest first.
    pub(super) fn waiting_for(&self, waits: RangeInclusive<Wait>) -> Vec<Arrival> {
        let range = (*waits.start(), Arrival(0))..=(*waits.end(), Arrival(u64::MAX));
        let mut arrivals = Vec::from_iter(self.by_wait.range(range).map(|&(_, arrival)| arrival));
        arrivals.sort_unstable();
        arrivals
    }

    /// Oldest first.
    pub(super) fn all(&self) -> Vec<Arrival> {
        self.by_age.keys().copied().collect()
    }

    pub(super) fn take(&mut self, arrival: Arrival) -> Held {
        let held = self.by_age.remove(&arrival).expect("a request is taken once");
        self.by_wait.remove(&(held.wait, arrival));
        self.bytes.remove(held.pending.caller.peer, held_size(&held.pending.request));
        held
    }

    /// A request that has been held for too long.
    pub(super) fn take_expired(&mut self, now: Time) -> Option<Held> {
        let (&arrival, _) = self.by_age.first_key_value().filter(|(_, held)| held.pending.until <= now)?;
        Some(self.take(arrival))
    }

    pub(super) fn deadline(&self) -> Time {
        self.by_age.first_key_value().map_or(Time::NEVER, |(_, held)| held.pending.until)
    }

    pub(super) fn check_invariants(&self) {
        let pending = || self.by_age.values().map(|held| &held.pending);
        self.bytes.check_against(pending().map(|it| (it.caller.peer, held_size(&it.request))));
        assert!(pending().is_sorted_by_key(|it| it.until), "a held request would time out late");
        let waits = BTreeSet::from_iter(self.by_age.iter().map(|(&arrival, held)| (held.wait, arrival)));
        assert_eq!(waits, self.by_wait, "a held request would not be tried when its wait ends");
    }
}
