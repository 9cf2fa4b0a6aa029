//! What a voter has heard from every process. The liveness machine gives control a copy about once per
//! heartbeat interval.

use std::collections::BTreeMap;
use std::time::Duration;

use paddock_membership::{ReceivedReport, Report, Reports, Session, State};
use paddock_types::{Epoch, NodeId, Peer, Time, Watermark};

use super::message::{Incarnation, ProcessStatus, Progress};

/// What heartbeats say about a node as a candidate for voter, beyond what the state says.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fitness {
    /// The node was heard lately, and could vote at once.
    Ready,
    Unknown,
    /// The node is saying goodbye.
    Leaving,
}

#[derive(Debug, Default)]
pub struct LivenessTable {
    pub(super) taken: Time,
    /// For how long a heartbeat, and this table itself, counts as recent.
    pub(super) recent: Duration,
    /// How much longer a heartbeat counts as recent if its sender is no voter, and so may skip heartbeats.
    pub(super) skip_allowance: Duration,
    pub(super) records: BTreeMap<Peer, Record>,
    /// The incarnations that a majority of voters have not heard for longer than a lease.
    pub(super) gone: Vec<Incarnation>,
}

/// A process's latest heartbeat, and what the voter remembers from earlier heartbeats of the same node or
/// gateway.
#[derive(Clone, Copy, Debug)]
pub(super) struct Record {
    /// When the heartbeat arrived.
    pub(super) at: Time,
    pub(super) session: Session,
    pub(super) sent: Time,
    pub(super) status: ProcessStatus,
    pub(super) report: Report,
    /// When this voter first heard the session, and how many of its heartbeats have come in order.
    pub(super) first_heard: Time,
    pub(super) heartbeats: u32,
    /// The most that any heartbeat of this session has shown.
    pub(super) furthest: Progress,
    /// The highest store watermark from earlier sessions.
    pub(super) earlier_watermark: Option<Watermark>,
    /// The highest store watermark from a process that had rejoined. A process that has not rejoined only
    /// repeats what it found on its drive, which may be old.
    pub(super) serving_watermark: Option<Watermark>,
    /// The epoch of the node's latest rejoin, if this voter had heard the process before that rejoin was
    /// installed.
    pub(super) rejoin_heard: Option<Epoch>,
    /// When the process's host closed or refused a link.
    pub(super) closed_at: Option<Time>,
    /// The voter was running normally when this heartbeat came. A heartbeat that was queued while the voter
    /// was paused may be of any age.
    pub(super) is_prompt: bool,
    /// The node's last serving process, if another has succeeded it and this voter was hearing it until it
    /// ended.
    pub(super) heard_until_end: Option<Session>,
    /// Whether [`Self::remembers`] held when the successor of that process was first heard.
    pub(super) remembered_at_end: bool,
}

impl Record {
    pub(super) fn watermark(&self) -> Option<Watermark> {
        self.furthest.watermark
    }

    /// Whether the leader's plans may depend on what has changed since the peer's `last` heartbeat: the
    /// process is new, its status has changed, or its replica has caught up.
    pub(super) fn differs_from(&self, last: Option<&Self>) -> bool {
        let Some(last) = last else { return true };
        let is_behind = |report: Report| report.store.is_some_and(|store| store.slots_behind > 0);
        last.session != self.session
            || last.status.differs_from(self.status)
            || (is_behind(last.report) && !is_behind(self.report))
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

    /// Whether this voter remembered the node's last serving process when that ended.
    ///
    /// A successor reports its drive's watermark before it has rejoined, and the log may take it. That is
    /// higher than any that the serving process reported, so [`Self::remembers`] stops holding, although
    /// nothing has been served since. If the successor then dies, its drive must not wait for a verifier.
    pub(super) fn has_heard_end(&self, peer: Peer, state: &State) -> bool {
        let Peer::Node(node) = peer else { return false };
        self.remembered_at_end
            && state.member(node).is_some_and(|member| self.heard_until_end == Some(member.session))
    }

    /// Whether this voter had heard the node's process when the node's latest rejoin was installed, and has
    /// run ever since.
    ///
    /// A process that dies as it rejoins never reports a watermark of the new epoch. Without this evidence
    /// its death would look like a blackout. Its sound drive would then wait for a verifier, and the slot
    /// would be lost if that verifier's drive failed.
    pub(super) fn has_heard_rejoin(&self, peer: Peer, state: &State) -> bool {
        let Peer::Node(node) = peer else { return false };
        state.member(node).is_some_and(|member| self.rejoin_heard == Some(member.rejoin_epoch))
    }
}

impl LivenessTable {
    pub fn reports(&self, now: Time) -> Reports {
        self.records
            .iter()
            .map(|(&peer, record)| (peer, ReceivedReport { age: now - record.at, report: record.report }))
            .collect()
    }

    /// The incarnations that are gone. None if the table is old, since they may have been heard again
    /// meanwhile.
    pub fn gone(&self, now: Time) -> impl Iterator<Item = Incarnation> {
        let gone = if now - self.taken < self.recent { self.gone.as_slice() } else { &[] };
        gone.iter().copied()
    }

    /// The last store watermark of a node that is gone. `None` unless this voter heard the node about as long
    /// as the majority did, whose report takes a little over a lease. A drive that has lost later writes
    /// would pass a check against an older watermark.
    pub fn watermark(&self, peer: Peer, state: &State) -> Option<Watermark> {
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

    pub fn fitness(&self, node: NodeId) -> Fitness {
        match self.status(Peer::Node(node)) {
            Some(ProcessStatus { leaving: true, .. }) => Fitness::Leaving,
            Some(ProcessStatus { recovered: true, .. })
                if self.records[&Peer::Node(node)].closed_at.is_none() =>
            {
                Fitness::Ready
            }
            _ => Fitness::Unknown,
        }
    }

    /// Whether the voter is running, but may not vote yet (voter-recovery rule).
    pub fn is_recovering(&self, voter: NodeId) -> bool {
        self.status(Peer::Node(voter)).is_some_and(|status| !status.recovered)
    }

    /// Whether any process is saying a goodbye that is not yet in the log.
    pub fn has_pending_goodbyes(&self, state: &State) -> bool {
        Incarnation::all(state)
            .any(|incarnation| self.status(incarnation.peer()).is_some_and(|status| status.leaving))
    }

    fn status(&self, peer: Peer) -> Option<ProcessStatus> {
        let &Record { at, status, .. } = self.records.get(&peer)?;
        let skip_allowance = if status.watermark.is_some() { Duration::ZERO } else { self.skip_allowance };
        (self.taken - at < self.recent + skip_allowance).then_some(status)
    }
}
