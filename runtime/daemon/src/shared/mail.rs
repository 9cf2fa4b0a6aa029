//! Everything that the control, liveness and data threads can be told.

use std::sync::Arc;

use paddock_consensus::{Encoded, News, Notice, QuorumStatus};
use paddock_membership::{Entry, EpochRecord, Event, Outcome, ProposalId};
use paddock_net::Accepted;
use paddock_replica::{Caller, ScrubProgress};
use paddock_types::{Epoch, Losses, NodeId, Position, SlotId, Watermark};
use paddock_wire::{Reply, Request};
use tokio::sync::oneshot;

pub(crate) enum ToControl {
    Link(Box<Accepted>),
    News(News),
    Persisted,
    Encoded(Encoded),
    Propose(Event),
    Order { id: ProposalId, event: Event, answer: oneshot::Sender<(Position, Outcome)> },
    Return { found: Watermark, lost: Losses },
    Offer(Vec<Arc<Entry>>),
    Behind { position: Position, hint: Option<NodeId> },
    QuorumStatus(oneshot::Sender<Arc<QuorumStatus>>),
    Epochs(oneshot::Sender<Vec<EpochRecord>>),
    ScrubLog(oneshot::Sender<()>),
    Vouch,
    Goodbye,
}

pub(crate) enum ToLiveness {
    Link(Box<Accepted>),
    Notice(Notice),
}

pub(crate) enum ToData {
    Link(Box<Accepted>),
    Input(Input),
}

/// For the replica, from another thread or from a link.
pub(crate) enum Input {
    Request(Caller, Request),
    Reply(NodeId, Reply),
    Disconnected(NodeId),
    Rejoined { epoch: Epoch, forfeited: Vec<SlotId> },
    Scrub { start: bool, answer: oneshot::Sender<ScrubProgress> },
}
