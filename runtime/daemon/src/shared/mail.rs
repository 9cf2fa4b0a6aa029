//! Everything that the control, pulse and data threads can be told.

use std::sync::Arc;

use paddock_group::{Census, Encoded, News, Notice};
use paddock_membership::{Entry, EpochRecord, Event, Outcome, ProposalId};
use paddock_net::Accepted;
use paddock_replica::{Caller, ScrubProgress};
use paddock_types::{Epoch, Losses, Mark, NodeId, Position, SlotId};
use paddock_wire::{Reply, Request};
use tokio::sync::oneshot;

pub(crate) enum ToControl {
    Link(Box<Accepted>),
    News(News),
    Persisted,
    Encoded(Encoded),
    Propose(Event),
    Order { id: ProposalId, event: Event, answer: oneshot::Sender<(Position, Outcome)> },
    Return { found: Mark, lost: Losses },
    Offer(Vec<Arc<Entry>>),
    Behind { position: Position, hint: Option<NodeId> },
    Census(oneshot::Sender<Arc<Census>>),
    Epochs(oneshot::Sender<Vec<EpochRecord>>),
    ScrubLog(oneshot::Sender<()>),
    Vouch,
    Goodbye,
}

pub(crate) enum ToPulse {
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
    Returned { epoch: Epoch, forfeited: Vec<SlotId> },
    Scrub { start: bool, answer: oneshot::Sender<ScrubProgress> },
}
