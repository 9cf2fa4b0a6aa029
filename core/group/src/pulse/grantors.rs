//! The seatings that may have granted a lease which still runs (R2).
//!
//! Seats that are cut off just as a change is committed never hear of it, and go on granting leases by the old majority.
//! That does no harm after one change, since a majority of the new seats meets every majority of the old. The second
//! change puts an end to it, since a majority has then installed the first. But the last such lease has yet to run out.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use paddock_membership::State;
use paddock_types::{NodeId, Time};

use super::with_margin;
use crate::seats::majority;

type Seats = BTreeSet<NodeId>;

#[derive(Debug, Default)]
pub(super) struct Grantors {
    /// The present seats, and those within one change of them.
    near: BTreeSet<Seats>,
    /// With when each ceased to be near.
    far: BTreeMap<Seats, Time>,
    /// Nothing is known of the seats before then.
    known_since: Option<Time>,
    lease: Duration,
}

impl Grantors {
    pub(super) fn follow(&mut self, now: Time, state: &State) {
        self.lease = with_margin(state.settings().lease);
        self.known_since.get_or_insert(now);
        self.far.retain(|_, since| now - *since <= self.lease);
        let present: Seats = state.seats().collect();
        let far = self.near.extract_if(.., |seats| seats.symmetric_difference(&present).count() > 1);
        self.far.extend(far.map(|seats| (seats, now)));
        self.near.insert(present);
    }

    /// Whether no lease is left to a process that these seats have not heard for so long.
    pub(super) fn are_met_by(&self, now: Time, state: &State, deaf: &[NodeId]) -> bool {
        let meets_every_majority = |seats: &Seats| {
            deaf.iter().filter(|seat| seats.contains(seat)).count() > seats.len() - majority(seats.len())
        };
        deaf.len() >= majority(state.seats().len())
            && self.known_since.is_some_and(|since| now - since > self.lease)
            && self.far.keys().all(meets_every_majority)
    }
}
