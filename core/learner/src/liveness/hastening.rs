//! Decides when a [revert check](super::checks) is sent, or a heartbeat before it is due, because a request waits for the
//! answer. This file says *heartbeat* for both.
//!
//! No guest's wait depends on the cluster's size. A process has one such heartbeat under way, and sends the next when that is
//! answered. So a guest waits for at most two round trips, and the voters set the pace: if all nodes ask at once, each
//! voter's queue holds about one heartbeat of each, and grows no further.
//!
//! Each peer has an allowance of its own, so one that asks without end neither busies the voters nor delays another's guests.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use paddock_membership::State;
use paddock_types::{Hastened, NodeId, Peer, Position, Time};

use super::heartbeat_interval;

/// A peer may cause this many heartbeats in each interval for each drive, since each drive has its own links.
const PER_INTERVAL_AND_DRIVE: u32 = 4;
/// The most in all, and the rate while new entries cause them, as for the first reads of new snapshots.
const MAX_PER_INTERVAL: u32 = 32;
/// A peer may use its allowance of this many intervals at once.
const BURST_INTERVALS: u32 = 4;
/// A heartbeat that has had no answer for this long may be lost, and holds up no other.
const PATIENCE: Duration = Duration::from_millis(40);
/// Resyncs leave this many round trips between their heartbeats, within these limits. So they slow down as the voters get busy.
const BACKGROUND_ROUND_TRIPS: u32 = 8;
const MIN_BACKGROUND_GAP: Duration = Duration::from_millis(25);
const MAX_BACKGROUND_GAP: Duration = Duration::from_millis(100);

#[derive(Debug, Default)]
pub(super) struct Hastening {
    /// When each peer that waits may have what it waits for.
    wishes: BTreeMap<(Peer, Hastened), Time>,
    /// By when the heartbeats that each peer has caused would have been sent at its lasting rate.
    spent_until: BTreeMap<Peer, Time>,
    /// When the last hastened heartbeat was sent, and how far the log had come.
    last: Option<(Time, Position)>,
    /// When the latest heartbeat was sent that a majority has answered, and how long that took.
    answered: Time,
    round_trip: Duration,
    voters: BTreeMap<NodeId, Exchange>,
}

#[derive(Debug, Default)]
struct Exchange {
    /// When the voter was sent its last two heartbeats, the later one last.
    sent: [Time; 2],
    answered: Time,
}

impl Hastening {
    pub(super) fn want(&mut self, now: Time, peer: Peer, kind: Hastened, state: &State) {
        let debt = self.spent_until.get(&peer).map_or(Duration::ZERO, |&until| until - now);
        let mut at = now + debt.saturating_sub(heartbeat_interval(state) * BURST_INTERVALS);
        if let (Hastened::BackgroundCheck, Some((last, _))) = (kind, self.last) {
            let gap = self.round_trip * BACKGROUND_ROUND_TRIPS;
            at = at.max(
                last + gap.clamp(MIN_BACKGROUND_GAP, MAX_BACKGROUND_GAP).max(state.background_check_gap()),
            );
        }
        self.wishes.entry((peer, kind)).and_modify(|earlier| *earlier = at.min(*earlier)).or_insert(at);
    }

    pub(super) fn deadline(&self) -> Time {
        let Some(&wanted) = self.wishes.values().min() else { return Time::NEVER };
        let under_way = self.last.filter(|&(sent, _)| self.answered < sent);
        under_way.map_or(wanted, |(sent, _)| wanted.max(sent + PATIENCE))
    }

    /// Charges the peers whose wishes are due. Returns whether a revert check is too little for any of them.
    pub(super) fn begin(&mut self, now: Time, drives: usize, state: &State) -> bool {
        let follows_entries = self.last.is_none_or(|(_, position)| position < state.position());
        let for_links = PER_INTERVAL_AND_DRIVE.saturating_mul(drives.max(1).try_into().unwrap_or(u32::MAX));
        let rate = if follows_entries { MAX_PER_INTERVAL } else { for_links.min(MAX_PER_INTERVAL) };
        self.spent_until.retain(|_, until| now < *until);
        let due = || self.wishes.iter().filter(|&(_, &at)| at <= now).map(|(&wish, _)| wish);
        for peer in BTreeSet::from_iter(due().map(|(peer, _)| peer)) {
            let until = self.spent_until.entry(peer).or_insert(now);
            *until += heartbeat_interval(state) / rate;
        }
        self.last = Some((now, state.position()));
        due().any(|(_, kind)| kind == Hastened::Heartbeat)
    }

    /// The pace is the majority's, so a slower voter would fall ever further behind. It is left out while it lags by two
    /// heartbeats, unless the others would be too few.
    pub(super) fn prompt_listeners(&self, now: Time, state: &State) -> Vec<NodeId> {
        let keeps_up = |voter: &NodeId| {
            self.voters.get(voter).is_none_or(|it| it.sent[0] <= it.answered || it.sent[1] + PATIENCE <= now)
        };
        let prompt = Vec::from_iter(state.listeners().filter(keeps_up));
        // One more than a majority, since one of them may just have died.
        let grantors = prompt.iter().filter(|&&node| state.is_grantor(node)).count();
        if grantors > crate::majority(state.grantors().len()) { prompt } else { state.listeners().collect() }
    }

    /// A heartbeat has gone to a majority or more, whether or not it was hastened.
    pub(super) fn sent(&mut self, now: Time, voters: &[NodeId], state: &State) {
        self.wishes.clear();
        self.voters.retain(|&voter, _| state.is_listener(voter));
        for &voter in voters {
            let exchange = self.voters.entry(voter).or_default();
            exchange.sent = [exchange.sent[1], now];
        }
    }

    pub(super) fn check_sent(&mut self) {
        self.wishes.retain(|&(_, kind), _| kind == Hastened::Heartbeat);
    }

    pub(super) fn round_trip(&self) -> Duration {
        self.round_trip
    }

    pub(super) fn answered_by(&mut self, voter: NodeId, sent: Time) {
        if let Some(exchange) = self.voters.get_mut(&voter) {
            exchange.answered = exchange.answered.max(sent);
        }
    }

    pub(super) fn answered_by_majority(&mut self, now: Time, sent: Time) {
        (self.answered, self.round_trip) = (sent, now - sent);
    }
}
