//! What a control machine asks of its driver: all that a learner asks, and the jobs that only a node has.

use std::sync::Arc;

use paddock_learner::Output as LearnerOutput;
use paddock_membership::{AuditRecord, Outcome, ProposalId, Session, View};
use paddock_types::{DriveId, Epoch, Peer, Position};

use crate::{ControlUpdate, Exit, Message, QuorumStatus, Unencoded, Write};

#[derive(Clone, Debug)]
pub enum Output {
    /// Put the message on the wire before acting on a later `Install` or `Exit`.
    Send { to: Peer, message: Message },
    /// Send the message to whichever node listens at one of [`Config::contacts`](crate::Config::contacts).
    Contact { address: String, message: Message },
    /// Carry out the write on another thread, then call [`Control::persisted`](crate::Control::persisted). At
    /// most one write is outstanding.
    Persist(Write),
    /// Encode the snapshot on another thread, then call [`Control::encoded`](crate::Control::encoded). At
    /// most one snapshot is outstanding.
    Encode(Unencoded),
    /// Append the records to the audit log. They must be durable before a later write [replaces the file](Write::replaces_file).
    Audit(Vec<AuditRecord>),
    /// Hand the view to the replica and the gateways. The first view comes from the file, if there was one.
    Install(Arc<View>),
    /// One of this process's proposals is in the log. Follows the `Install` that contains it.
    Ordered { id: ProposalId, position: Position, outcome: Outcome },
    /// Answers [`Control::request_rejoin`](crate::Control::request_rejoin). Follows the `Install` that
    /// contains the epoch.
    Rejoined { drive: DriveId, opening: Session, epoch: Epoch },
    /// Answers [`Control::request_quorum_status`](crate::Control::request_quorum_status).
    QuorumStatus(Arc<QuorumStatus>),
    /// Pass the update to [`Liveness::control_update`](crate::Liveness::control_update).
    Liveness(ControlUpdate),
    /// The process must exit.
    Exit(Exit),
}

impl From<LearnerOutput> for Output {
    fn from(output: LearnerOutput) -> Self {
        match output {
            LearnerOutput::Send { to, message } => Self::Send { to, message },
            LearnerOutput::Contact { address, message } => Self::Contact { address, message },
            LearnerOutput::Install(view) => Self::Install(view),
            LearnerOutput::Ordered { id, position, outcome } => Self::Ordered { id, position, outcome },
            LearnerOutput::Rejoined { drive, opening, epoch } => Self::Rejoined { drive, opening, epoch },
            LearnerOutput::QuorumStatus(status) => Self::QuorumStatus(status),
            LearnerOutput::Liveness(update) => Self::Liveness(update),
            LearnerOutput::Exit(exit) => Self::Exit(exit),
        }
    }
}
