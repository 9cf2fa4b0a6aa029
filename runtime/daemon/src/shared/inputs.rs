//! What the control, liveness and data threads can find in their mailboxes.

use std::sync::Arc;

use paddock_consensus::QuorumStatus;
use paddock_membership::{EpochRecord, Event, Outcome, ProposalId};
use paddock_net::Accepted;
use paddock_process::{ToControl, ToLiveness, ToReplica};
use paddock_replica::ScrubProgress;
use paddock_types::Position;
use tokio::sync::oneshot;

pub(crate) enum ControlInput {
    Link(Box<Accepted>),
    Task(ToControl),
    Submit { id: ProposalId, event: Event, answer: oneshot::Sender<(Position, Outcome)> },
    QuorumStatus(oneshot::Sender<Arc<QuorumStatus>>),
    Epochs(oneshot::Sender<Vec<EpochRecord>>),
    ScrubLog(oneshot::Sender<()>),
}

pub(crate) enum LivenessInput {
    Link(Box<Accepted>),
    Task(ToLiveness),
}

pub(crate) enum DataInput {
    Link(Box<Accepted>),
    Task(ToReplica),
    Scrub { start: bool, answer: oneshot::Sender<ScrubProgress> },
}
