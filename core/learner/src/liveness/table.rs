//! What a voter's liveness has heard, as it hands that to control about once a beat.

use std::collections::BTreeMap;
use std::time::Duration;

use paddock_membership::{ReceivedReport, Report, Reports, Session, State};
use paddock_types::{Epoch, NodeId, Peer, Time, Watermark};

use super::beat::{Progress, Standing, Stay};
use crate::voters::Fitness;

#[derive(Debug, Default)]
pub(crate) struct Roll {
    pub(super) taken: Time,
    /// For how long a heartbeat, and the roll itself, is recent.
    pub(super) recent: Duration,
    /// How much longer for a process without a voter, which may leave beats out.
    pub(super) spared: Duration,
    pub(super) records: BTreeMap<Peer, Record>,
    /// Those that a majority of voters have not heard for longer than the lease.
    pub(super) gone: Vec<Stay>,
}

/// A process's latest heartbeat, and what its earlier ones left.
#[derive(Clone, Copy, Debug)]
pub(super) struct Record {
    pub(super) at: Time,
    pub(super) session: Session,
    pub(super) sent: Time,
    pub(super) standing: Standing,
    pub(super) report: Report,
    /// When this voter first heard the session, and how many of its heartbeats have come in order.
    pub(super) first_heard: Time,
    pub(super) heartbeats: u32,
    /// The most that any heartbeat of this session has shown.
    pub(super) furthest: Progress,
    /// The highest from earlier sessions.
    pub(super) earlier_watermark: Option<Watermark>,
    /// The highest from a process that had returned. Any other only repeats what it found on a drive that may be old.
    pub(super) serving_watermark: Option<Watermark>,
    /// The latest return that was logged after this voter had heard the process that made it.
    pub(super) return_heard: Option<Epoch>,
    pub(super) closed_at: Option<Time>,
    /// The voter was running normally when this heartbeat came. One that was queued during a pause may be of any age.
    pub(super) is_prompt: bool,
    /// The last serving process, if it has a successor and this voter was hearing it until it ended.
    pub(super) heard_until_end: Option<Session>,
}

impl Record {
    pub(super) fn watermark(&self) -> Option<Watermark> {
        self.furthest.watermark
    }

    /// Whether this heartbeat came at most `gap` before its process closed its link, or else before `now`.
    pub(super) fn is_within(&self, gap: Duration, now: Time) -> bool {
        self.is_prompt && self.closed_at.unwrap_or(now) - self.at < gap
    }

    /// Whether this voter has heard the node serve since the log last took its watermark from a heartbeat.
    pub(super) fn remembers(&self, peer: Peer, state: &State) -> bool {
        let (Peer::Node(node), Some(watermark)) = (peer, self.serving_watermark) else { return false };
        state.member(node).is_some_and(|member| {
            watermark.boot == member.rejoin_epoch && watermark.covers(member.heartbeat_watermark())
        })
    }

    /// Whether this voter had heard the node's process when its latest return was logged, and has run ever since.
    ///
    /// A process that dies as it returns reports no watermark of the new epoch. If that passed for a blackout, its intact
    /// drive would wait for a verifier, and the slot would be lost with that verifier's drive.
    pub(super) fn has_heard_return(&self, peer: Peer, state: &State) -> bool {
        let Peer::Node(node) = peer else { return false };
        state.member(node).is_some_and(|member| self.return_heard == Some(member.rejoin_epoch))
    }
}

impl Roll {
    pub(crate) fn reports(&self, now: Time) -> Reports {
        self.records
            .iter()
            .map(|(&peer, record)| (peer, ReceivedReport { age: now - record.at, report: record.report }))
            .collect()
    }

    pub(crate) fn gone(&self, now: Time) -> impl Iterator<Item = Stay> {
        self.gone.iter().copied().filter(move |_| now - self.taken < self.recent)
    }

    /// The last watermark of a node that is gone. `None` unless this voter heard it about as long as the majority did,
    /// whose report takes a little over a lease. An older watermark would pass a drive that has lost later writes.
    pub(crate) fn watermark(&self, peer: Peer, state: &State) -> Option<Watermark> {
        let Peer::Node(node) = peer else { return None };
        let record = self.records.get(&peer).filter(|record| record.remembers(peer, state))?;
        let serving = state.member(node)?.session;
        let is_last =
            record.session == serving && record.is_within(state.settings().lease * 3 / 2, self.taken);
        if !is_last && record.heard_until_end != Some(serving) {
            return None;
        }
        record.watermark().max(record.earlier_watermark).max(record.serving_watermark)
    }

    pub(crate) fn fitness(&self, node: NodeId) -> Fitness {
        match self.standing(Peer::Node(node)) {
            Some(Standing { leaving: true, .. }) => Fitness::Leaving,
            Some(Standing { cleared: true, .. }) if self.records[&Peer::Node(node)].closed_at.is_none() => {
                Fitness::Ready
            }
            _ => Fitness::Unknown,
        }
    }

    pub(crate) fn is_waiting(&self, voter: NodeId) -> bool {
        self.standing(Peer::Node(voter)).is_some_and(|standing| !standing.cleared)
    }

    /// Whether any process is saying a goodbye that is not ordered yet.
    pub(crate) fn has_outgoing_replicas(&self, state: &State) -> bool {
        Stay::all(state).any(|stay| self.standing(stay.peer()).is_some_and(|standing| standing.leaving))
    }

    fn standing(&self, peer: Peer) -> Option<Standing> {
        let &Record { at, standing, .. } = self.records.get(&peer)?;
        let spared = if standing.watermark.is_some() { Duration::ZERO } else { self.spared };
        (self.taken - at < self.recent + spared).then_some(standing)
    }
}
