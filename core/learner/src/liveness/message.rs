//! What one process's liveness says to another's.

use paddock_membership::{Departure, Event, Report, Session, State};
use paddock_types::{Epoch, GatewayId, NodeId, Peer, Position, Time, Watermark};
use serde::{Deserialize, Serialize};

use crate::codec::{self, FormatError};
use crate::order::LogWatermark;

/// From one [`Liveness`](crate::Liveness) to another.
#[derive(Clone, Debug, Deserialize)]
pub struct LivenessMessage(pub(super) Body);

impl LivenessMessage {
    /// The process that sent this heartbeat. `None` for the answer to one.
    pub fn heartbeat_of(&self) -> Option<Session> {
        match &self.0 {
            Body::Heartbeat(heartbeat) => Some(heartbeat.session),
            Body::Answer(_) => None,
        }
    }

    /// When a heartbeat was sent, by its sender's clock.
    pub fn heartbeat_sent(&self) -> Option<Time> {
        match &self.0 {
            Body::Heartbeat(heartbeat) => Some(heartbeat.sent),
            Body::Answer(_) => None,
        }
    }

    /// The term and position at which its sender's log ended, if this is a voter's heartbeat.
    pub fn heartbeat_log_end(&self) -> Option<(u64, Position)> {
        match &self.0 {
            Body::Heartbeat(heartbeat) => {
                heartbeat.standing.watermark.map(|it| (it.tip.term, it.tip.position))
            }
            Body::Answer(_) => None,
        }
    }

    pub fn encode(&self, frame: &mut Vec<u8>) {
        codec::encode(&self.0, frame);
    }

    pub fn decode(frame: &[u8]) -> Result<Self, FormatError> {
        codec::decode(frame).map(Self)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Body {
    Heartbeat(Box<Heartbeat>),
    Answer(Answer),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Heartbeat {
    pub(super) session: Session,
    /// By the sender's clock, which is the only one that its lease depends on.
    pub(super) sent: Time,
    pub(super) standing: Standing,
    pub(super) report: Report,
    /// From a voter: those that it has not heard for longer than the lease.
    pub(super) silent: Vec<Stay>,
    /// Counts the times that this process has sent heartbeats.
    pub(super) number: u64,
}

impl Heartbeat {
    /// Takes out of a gateway's heartbeat all that only a node can know.
    pub(super) fn sanitized_for_gateway(self, from: Peer, state: &State) -> Self {
        let Peer::Gateway(gateway) = from else { return self };
        let standing = Standing { watermark: None, ..self.standing };
        Self {
            standing,
            report: self.report.sanitized_for_gateway(gateway, state),
            silent: Vec::new(),
            ..self
        }
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Answer {
    pub(super) session: Session,
    pub(super) sent: Time,
    /// What the voter has installed.
    pub(super) position: Position,
    /// The highest watermark that it heard from the node's earlier processes (rejoin rule).
    pub(super) earlier_watermark: Option<Watermark>,
    pub(super) memory: Memory,
    pub(super) furthest: Progress,
    /// False while this voter's report that the process was silent may still be counted. A lease that has
    /// run out is renewed all the same.
    pub(super) renews_lease: bool,
}

/// What a voter knows of the process that last served from a node's drive (rejoin rule).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Memory {
    Nothing,
    /// It has heard that process report a watermark no older than the one in the log, or had heard it when it
    /// returned. But the voter may have been cut off since, while the process served on.
    Heartbeats,
    /// Moreover it was still hearing that process when it ended. A voter that is behind may name an earlier one.
    UntilEnd(Session),
}

/// How far one process has come. It only grows, unless the host is reverted together with its memory.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Progress {
    pub(super) heartbeats: u64,
    pub(super) watermark: Option<Watermark>,
}

impl Progress {
    pub(super) fn of(heartbeats: u64, report: &Report) -> Self {
        Self { heartbeats, watermark: report.store.map(|store| store.watermark) }
    }

    pub(super) fn join(self, other: Self) -> Self {
        Self {
            heartbeats: self.heartbeats.max(other.heartbeats),
            watermark: self.watermark.max(other.watermark),
        }
    }

    pub(super) fn covers(self, other: Self) -> bool {
        self.heartbeats >= other.heartbeats && self.watermark >= other.watermark
    }
}

/// Where a process stands towards the voters.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Standing {
    /// The voter-recovery rule lets it vote.
    pub(crate) cleared: bool,
    pub(crate) leaving: bool,
    /// `None` without a voter.
    pub(crate) watermark: Option<LogWatermark>,
}

impl Standing {
    pub(super) fn votes(self) -> bool {
        self.cleared && self.watermark.is_some()
    }

    /// Whether the voters should hear of the change at once.
    pub(super) fn differs_from(self, other: Self) -> bool {
        (self.cleared, self.leaving, self.votes()) != (other.cleared, other.leaving, other.votes())
    }
}

/// One unbroken spell in which the cluster counts a process as running. Silence in one never ends a later one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Stay {
    Node { node: NodeId, rejoin_epoch: Epoch },
    Gateway { gateway: GatewayId, since: Position },
}

impl Stay {
    pub(crate) fn of(peer: Peer, state: &State) -> Option<Self> {
        match peer {
            Peer::Node(node) => {
                let member = state.member(node).filter(|member| member.state.is_present())?;
                Some(Self::Node { node, rejoin_epoch: member.rejoin_epoch })
            }
            Peer::Gateway(gateway) => {
                let member = state.gateway(gateway).filter(|member| member.live)?;
                Some(Self::Gateway { gateway, since: member.since })
            }
        }
    }

    pub(super) fn all(state: &State) -> impl Iterator<Item = Self> {
        let nodes = state.members().filter(|(_, member)| member.state.is_present());

        let nodes = nodes.map(|(node, member)| Self::Node { node, rejoin_epoch: member.rejoin_epoch });
        nodes.chain(
            state
                .standalone_gateways()
                .map(|(gateway, member)| Self::Gateway { gateway, since: member.since }),
        )
    }

    pub(crate) fn peer(self) -> Peer {
        match self {
            Self::Node { node, .. } => Peer::Node(node),
            Self::Gateway { gateway, .. } => Peer::Gateway(gateway),
        }
    }

    pub(crate) fn lasts(self, state: &State) -> bool {
        Self::of(self.peer(), state) == Some(self)
    }

    pub(crate) fn end(self, cause: Departure, watermark: Option<Watermark>) -> Event {
        match self {
            Self::Node { node, rejoin_epoch } => Event::Leave { node, rejoin_epoch, cause, watermark },
            Self::Gateway { gateway, since } => Event::GatewayGone { gateway, since },
        }
    }
}
