//! Finds the nodes that full-sized packets do not reach, although they send heartbeats (culprit rule).
//!
//! Guests' requests cannot show that: an idle guest sends none, and reads avoid a silent replica. So a worker probes a
//! fixed sample of the nodes, from every zone, and any node that is late with a request. A bad port or a cut between
//! zones is in many samples, and a large cluster costs each process no more than a small one. The other replicas of
//! the worker's disks take turns, since its guests rely on each of those links. A node also takes one other node in
//! each round, so that it comes to probe them all.

use std::collections::{BTreeMap, BTreeSet};

use paddock_gateway_types::{Context, Output};
use paddock_membership::{Member, Probed};
use paddock_placement::tie_break;
use paddock_quorum_io::quorum::tracker::ReplicaTracker;
use paddock_types::{DiskId, DriveId, Epoch, NodeId, SlotId, Time};
use paddock_wire::{Request, RequestBody, RequestId};

use crate::bursts::Bursts;

const SAMPLE: usize = 12;
/// With the late ones, and those whose turn it is.
const MAX_WATCHED: usize = 16;
/// That takes two leases or more, within which a node that has stopped is reported gone.
const MISSES_OF_A_BROKEN_LINK: u32 = 4;

#[derive(Debug, Default)]
pub(crate) struct Probes {
    /// This worker probes for its node, and so goes on without clients.
    pub is_for_node: bool,
    watched: BTreeMap<NodeId, Watch>,
    next_round: Option<Time>,
    sent: u64,
    /// The replica outside the sample that has last had its turn.
    last_turn: Option<DriveId>,
    rounds: usize,
    bursts: Bursts,
}

#[derive(Debug)]
struct Watch {
    drive: DriveId,
    since: Epoch,
    is_in_own_zone: bool,
    misses: u32,
    /// While a probe is unanswered: the first request that followed it.
    ahead_of: Option<RequestId>,
    /// How far the link had delivered requests at the last round.
    delivered_before: RequestId,
}

impl Watch {
    fn is_broken(&self) -> bool {
        self.misses >= MISSES_OF_A_BROKEN_LINK
    }
}

impl Probes {
    pub(crate) fn start(&mut self, cx: &Context) {
        self.next_round.get_or_insert(cx.now + cx.tuning.probe_interval.max(cx.view.settings().lease / 2));
    }

    pub(crate) fn deadline(&self) -> Time {
        self.next_round.unwrap_or(Time::NEVER)
    }

    /// Takes in a new epoch. A link gets a clean record when either end has rejoined.
    pub(crate) fn install(&mut self, cx: &Context) {
        let own_rejoin = own_node(cx).map(|(_, member)| member.rejoin_epoch).unwrap_or_default();
        self.watched.retain(|_, watch| {
            let record = cx.view.drive(watch.drive).filter(|it| it.state.is_present());
            record.is_some_and(|it| it.rejoin_epoch.max(own_rejoin) <= watch.since)
        });
    }

    pub(crate) fn round(
        &mut self,
        cx: &mut Context,
        tracker: &ReplicaTracker,
        has_clients: bool,
        disks: impl Iterator<Item = DiskId>,
    ) {
        self.next_round = None;
        if !has_clients && !self.is_for_node {
            return self.watched.clear();
        }
        self.choose(cx, tracker, disks);
        for (&node, watch) in &mut self.watched {
            let earlier =
                std::mem::replace(&mut watch.delivered_before, tracker.delivered_before(watch.drive));
            match watch.ahead_of {
                None => watch.ahead_of = Some(tracker.next_id()),
                // The link is only slow: it is still delivering what was sent before the probe.
                Some(next) if earlier < watch.delivered_before && watch.delivered_before <= next => continue,
                Some(_) => watch.misses = watch.misses.saturating_add(1),
            }
            if watch.misses == MISSES_OF_A_BROKEN_LINK {
                tracing::warn!(
                    node = cx.view.name_of(node),
                    "full-sized packets do not get to a node and back"
                );
            }
            self.sent += 1;
            // Counting down keeps these apart from the tracker's ids.
            let request = Request::of_gateway(RequestId(u64::MAX - self.sent), &cx.view, RequestBody::Probe);
            cx.out.push_back(Output::Request { to: watch.drive, request });
        }
        if let Some((me, _)) = own_node(cx).filter(|_| self.is_for_node) {
            self.bursts.round(cx, me);
        }
        self.start(cx);
    }

    pub(crate) fn hear_echo(&mut self, now: Time, from: DriveId, id: RequestId) {
        self.bursts.hear_echo(now, from, id);
        if let Some(watch) = self.watched.get_mut(&from.host()) {
            (watch.misses, watch.ahead_of) = (0, None);
        }
    }

    pub(crate) fn report(&self) -> Probed {
        let unreached = self.watched.iter().filter(|(_, watch)| watch.is_broken()).map(|(&node, _)| node);
        Probed::new(unreached, self.watched.values().any(|it| !it.is_in_own_zone && !it.is_broken()))
            .with_slow(self.bursts.slow_nodes())
    }

    /// A node stays watched for as long as it owes an answer.
    fn choose(&mut self, cx: &Context, tracker: &ReplicaTracker, disks: impl Iterator<Item = DiskId>) {
        self.watched.retain(|_, watch| watch.ahead_of.is_some());
        let late = tracker.late_replicas().filter(|&drive| cx.view.is_present(drive));
        let nodes = nodes_in_order(cx);
        let (sample, rest) = nodes.split_at(SAMPLE.min(nodes.len()));
        let in_turn = self.rounds.checked_rem(rest.len()).filter(|_| self.is_for_node).map(|nth| rest[nth]);
        self.rounds += 1;
        for (nth, drive) in sample.iter().copied().chain(late).chain(in_turn).enumerate() {
            if nth >= SAMPLE && self.watched.len() >= MAX_WATCHED {
                break;
            }
            self.watch(cx, drive);
        }
        // Guests wait meanwhile, and one large disk has thousands of slots.
        let slots =
            disks.filter_map(|id| cx.view.disk(id)).flat_map(|disk| disk.slots_of_stripe(self.rounds));
        let replicas = slots.filter_map(|id| cx.view.slot(id)).flat_map(|slot| slot.occupants());
        let mut turns = Vec::from_iter(BTreeSet::from_iter(replicas));
        turns.retain(|&drive| cx.view.is_present(drive));
        turns.sort_by_key(|&drive| Some(drive) <= self.last_turn);
        for drive in turns {
            if self.watched.len() >= MAX_WATCHED {
                break;
            }
            if own_node(cx).is_none_or(|(me, _)| me != drive.host()) {
                self.watch(cx, drive);
            }
            self.last_turn = Some(drive);
        }
    }

    fn watch(&mut self, cx: &Context, drive: DriveId) {
        let own_zone = || own_node(cx).map(|(_, member)| &member.zone);
        self.watched.entry(drive.host()).or_insert_with(|| Watch {
            drive,
            since: cx.view.epoch(),
            is_in_own_zone: cx.view.member(drive.host()).map(|member| &member.zone) == own_zone(),
            misses: 0,
            ahead_of: None,
            delivered_before: RequestId::default(),
        });
    }
}

fn own_node(cx: &Context) -> Option<(NodeId, &Member)> {
    cx.view.member_named(&cx.view.gateway(cx.me.gateway)?.name)
}

/// One drive of each other present node, taken from the zones in turn. Every host has an order of its own.
fn nodes_in_order(cx: &Context) -> Vec<DriveId> {
    let (me, seed) = (own_node(cx).map(|(node, _)| node), SlotId((cx.me.gateway.0 >> 32) as u32));
    let others = cx.view.members().filter(|&(node, _)| Some(node) != me);
    let mut drives = Vec::from_iter(others.filter_map(|(node, member)| {
        let (drive, _) = cx.view.drives_of(node).find(|(_, record)| record.state.is_present())?;
        Some((0, tie_break(seed, drive), &member.zone, drive))
    }));
    drives.sort_unstable();
    let mut turns = BTreeMap::new();
    for (turn, _, zone, _) in &mut drives {
        *turn = *turns.entry(*zone).and_modify(|it| *it += 1).or_insert(0);
    }
    drives.sort_unstable();
    drives.into_iter().map(|(.., drive)| drive).collect()
}
