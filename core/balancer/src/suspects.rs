//! Logs which nodes have fallen silent, so that they get stand-ins before their leases have run out (stand-in rule).
//!
//! A node that is heard again takes its seats back at once. After each further false alarm it must first be heard for
//! twice as long, or a link that flaps would cause epochs without end.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use paddock_membership::{Event, Reports, State, Suspicion};
use paddock_types::{Epoch, NodeId, Peer, Time};

/// The wait after a second false alarm is two ticks. It doubles until it is this many.
const LONGEST_WAIT_TICKS: u32 = 64;

#[derive(Clone, Debug)]
pub(crate) struct Suspects {
    tick: Duration,
    /// By node and rejoin.
    alarms: BTreeMap<(NodeId, Epoch), Alarms>,
    due: Time,
}

#[derive(Clone, Copy, Debug, Default)]
struct Alarms {
    /// How often the node has been heard again after a logged silence.
    false_ones: u32,
    heard_since: Option<Time>,
    proposed: Option<(Suspicion, Time)>,
}

impl Suspects {
    pub(crate) fn new(tick: Duration) -> Self {
        Self { tick, alarms: BTreeMap::new(), due: Time::NEVER }
    }

    pub(crate) fn deadline(&self) -> Time {
        self.due
    }

    pub(crate) fn poll(&mut self, now: Time, state: &State, reports: &Reports) -> Vec<Event> {
        let silent = silent_nodes(state, reports);
        let logged = state.suspects().map(|node| (node, state.expect_member(node).rejoin_epoch));
        for suspect in silent.iter().copied().chain(logged) {
            self.alarms.entry(suspect).or_default();
        }
        let (tick, mut events) = (self.tick, Vec::new());
        self.due = Time::NEVER;
        self.alarms.retain(|&(node, rejoin_epoch), alarms| {
            let member =
                state.member(node).filter(|it| it.state.is_present() && it.rejoin_epoch == rejoin_epoch);
            let Some(logged) = member.map(|it| it.suspicion) else { return false };
            let suspicion = alarms.judge(now, tick, logged, silent.contains(&(node, rejoin_epoch)));
            if suspicion == logged {
                alarms.proposed = None;
            } else if alarms.proposed.is_none_or(|(it, at)| it != suspicion || now >= at + tick) {
                alarms.proposed = Some((suspicion, now));
                events.push(Event::Suspect { node, rejoin_epoch, suspicion });
            }
            if suspicion == Suspicion::Unsteady || suspicion != logged {
                self.due = now + tick;
            }
            logged != Suspicion::Clear
                || suspicion != logged
                || alarms.heard_since.is_some_and(|since| now < since + tick * LONGEST_WAIT_TICKS * 2)
        });
        events
    }
}

impl Alarms {
    fn judge(&mut self, now: Time, tick: Duration, logged: Suspicion, is_silent: bool) -> Suspicion {
        if is_silent {
            self.heard_since.take_if(|_| logged == Suspicion::Silent);
            return Suspicion::Silent;
        }
        if matches!(logged, Suspicion::Clear | Suspicion::Stopping) {
            return logged;
        }
        self.false_ones += u32::from(self.heard_since.is_none());
        let ticks = if self.false_ones > 1 { 2u32.saturating_pow(self.false_ones - 1) } else { 0 };
        let steady_at = *self.heard_since.get_or_insert(now) + tick * ticks.min(LONGEST_WAIT_TICKS);
        if now < steady_at { Suspicion::Unsteady } else { Suspicion::Clear }
    }
}

/// The nodes that a majority of the voters misses. One that is logged as silent stays so while half of the voters that
/// report do, since a new voter misses nobody that it has never heard.
fn silent_nodes(state: &State, reports: &Reports) -> BTreeSet<(NodeId, Epoch)> {
    let lists = state.voters().filter_map(|voter| reports.get(&Peer::Node(voter)));
    let lists = Vec::from_iter(lists.filter(|it| it.age < state.settings().lease / 4));
    let mut votes = BTreeMap::<_, usize>::new();
    for &quiet in lists.iter().flat_map(|it| &it.report.quiet) {
        *votes.entry(quiet).or_default() += 1;
    }
    votes.retain(|&(node, _), &mut count| {
        let is_logged = state.member(node).is_some_and(|it| it.suspicion == Suspicion::Silent);
        2 * count > state.voters().len() || (is_logged && 2 * count >= lists.len())
    });
    votes.into_keys().collect()
}
