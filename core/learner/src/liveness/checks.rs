//! *Revert checks*: a node asks the grantors what they have heard from it, before it serves a held request (rejoin rule).
//!
//! A heartbeat's reply says the same. But a heartbeat carries the report of every drive, goes to all listeners, and each of
//! them records it. After an epoch nearly every node needs an answer at once, and guests wait for the last. So a check
//! carries nothing, changes nothing at the grantor, and goes to one more than a majority. It renews no lease.

use std::collections::BTreeMap;
use std::time::Duration;

use paddock_membership::{Feature, Format, State};
use paddock_types::{NodeId, Time};

use crate::majority;

pub(super) const REVERT_CHECKS: Feature = Feature::since(Format::FOURTH);

/// The other grantors are asked too after this many round trips without a majority, within these limits.
const PATIENT_ROUND_TRIPS: u32 = 3;
const MIN_PATIENCE: Duration = Duration::from_millis(8);
const MAX_PATIENCE: Duration = Duration::from_millis(30);

#[derive(Debug, Default)]
pub(super) struct Checks {
    /// For each grantor, when the latest check or heartbeat was sent that it has answered.
    answered: BTreeMap<NodeId, Time>,
    by_majority: Time,
    /// When the later checks were sent. Only a node with a lease sends any, so these are at most one lease's.
    unanswered: Vec<Time>,
    /// When the first check was sent that each grantor has left unanswered.
    awaited_since: BTreeMap<NodeId, Time>,
    /// The latest check, until a majority has answered it or all have been asked.
    open: Option<OpenCheck>,
}

#[derive(Debug)]
struct OpenCheck {
    sent: Time,
    unasked: Vec<NodeId>,
    widens_at: Time,
}

impl Checks {
    /// Returns the grantors to ask first: those that answer, and are not about to stop. Each node prefers others among
    /// them, so that they share the load.
    pub(super) fn begin(
        &mut self,
        now: Time,
        me: NodeId,
        round_trip: Duration,
        state: &State,
    ) -> Vec<NodeId> {
        self.answered.retain(|&node, _| state.is_grantor(node));
        self.awaited_since.retain(|&node, _| state.is_grantor(node));
        let mut asked = Vec::from_iter(state.grantors());
        let first = me.0 as usize % asked.len();
        asked.rotate_left(first);
        asked.sort_by_cached_key(|&node| {
            let stays =
                state.member(node).is_some_and(|it| it.state.is_present() && it.maintenance.is_none());
            (self.awaited_since.get(&node).map(|&since| now - since), !stays)
        });
        let unasked = asked.split_off(asked.len().min(majority(asked.len()) + 1));
        let widens_at = now + (round_trip * PATIENT_ROUND_TRIPS).clamp(MIN_PATIENCE, MAX_PATIENCE);
        self.open = Some(OpenCheck { sent: now, unasked, widens_at });
        self.unanswered.push(now);
        self.await_answers(now, &asked);
        asked
    }

    /// Returns when the open check was sent, and who is to get it now. Nobody gets it twice, since only a grantor's first
    /// answer after a revert can show that the clock has lost time.
    pub(super) fn widen(&mut self, now: Time) -> Option<(Time, Vec<NodeId>)> {
        let OpenCheck { sent, unasked, .. } = self.open.take_if(|it| it.widens_at <= now)?;
        self.await_answers(sent, &unasked);
        Some((sent, unasked))
    }

    pub(super) fn deadline(&self) -> Time {
        self.open.as_ref().map_or(Time::NEVER, |it| it.widens_at)
    }

    /// Whether a revert has taken the check that was sent then. Its answer may be older than the heartbeats that the revert
    /// has taken too, and would seem to be new once the clock has passed that time again.
    pub(super) fn is_forgotten(&self, sent: Time) -> bool {
        sent > self.by_majority && !self.unanswered.contains(&sent)
    }

    /// Notes an answer to a check or a heartbeat. If a majority has now answered a later one than before, returns when
    /// that was sent.
    pub(super) fn add(&mut self, grantor: NodeId, sent: Time, state: &State) -> Option<Time> {
        let latest = self.answered.entry(grantor).or_default();
        *latest = sent.max(*latest);
        if self.awaited_since.get(&grantor).is_some_and(|&since| since <= sent) {
            self.awaited_since.remove(&grantor);
        }
        if sent <= self.by_majority {
            return None;
        }
        let by_majority = state.by_most_grantors(|node| self.answered.get(&node).copied());
        self.by_majority = by_majority.filter(|&it| it > self.by_majority)?;
        self.open.take_if(|it| it.sent <= self.by_majority);
        self.unanswered.retain(|&it| it > self.by_majority);
        Some(self.by_majority)
    }

    fn await_answers(&mut self, sent: Time, grantors: &[NodeId]) {
        for &grantor in grantors {
            self.awaited_since.entry(grantor).or_insert(sent);
        }
    }
}
