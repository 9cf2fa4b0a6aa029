//! What a learner asks of its driver.

use std::collections::VecDeque;
use std::sync::Arc;

use paddock_membership::{Outcome, ProposalId, Refusal, Session, View};
use paddock_types::{DriveId, Epoch, NodeId, Peer, Position};

use crate::{ControlUpdate, Message, QuorumStatus};

#[derive(Clone, Debug)]
pub enum Output {
    /// Put the message on the wire before acting on a later `Install` or `Exit`.
    Send { to: Peer, message: Message },
    /// Send the message to whichever node listens at one of [`Config::contacts`](crate::Config::contacts).
    Contact { address: String, message: Message },
    /// Hand the view to the process's replica and gateways.
    Install(Arc<View>),
    /// One of this process's proposals is in the log. Follows the `Install` that contains it.
    Ordered { id: ProposalId, position: Position, outcome: Outcome },
    /// Answers a node's [`request_rejoin`](crate::Learner::request_rejoin). Follows the `Install` that
    /// contains the epoch.
    Rejoined { drive: DriveId, opening: Session, epoch: Epoch },
    /// Answers [`request_quorum_status`](crate::GatewayControl::request_quorum_status).
    QuorumStatus(Arc<QuorumStatus>),
    /// Pass the update to [`Liveness::control_update`](crate::Liveness::control_update).
    Liveness(ControlUpdate),
    /// The process must exit.
    Exit(Exit),
}

/// Why a process must exit.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Exit {
    #[error("said goodbye")]
    Goodbye,
    /// The node was removed, or may not join.
    #[error(transparent)]
    Refused(Refusal),
    #[error(
        "this process has followed another history of the cluster than its peers, so it stops\n  \
         cause: a node was restored from a backup, or a quorum was forced although a voter's drive was old\n  \
         next:  keep a copy of its data folder, and see \"Two histories\" in the operating guide"
    )]
    Forked,
    #[error(
        "the cluster has heard more from this process than it remembers, so it stops\n  \
         cause: its host was reverted to a snapshot together with its memory\n  \
         next:  start it again; a node then rebuilds its data, and a gateway admits no client until the host's reboot"
    )]
    Reverted,
    #[error(
        "another host or process has taken this node's name, so this one stops\n  \
         cause: the node was replaced, or its host was copied\n  \
         next:  keep one of the two switched off; a host that was replaced must join again to return"
    )]
    Replaced,
    #[error(
        "this host's clock has fallen behind those of the voters, so the node stops\n  \
         cause: its virtual machine was paused or reverted to a snapshot, and may have forgotten writes\n  \
         next:  start the node again; it then verifies its data, as after a loss of power"
    )]
    LostTime,
}

/// The outputs that the driver has not yet taken, oldest first.
#[derive(Debug, Default)]
pub struct Outbox(VecDeque<Output>);

impl Outbox {
    pub fn push(&mut self, output: Output) {
        self.0.push_back(output);
    }

    pub fn send(&mut self, to: Peer, message: impl Into<Message>) {
        self.push(Output::Send { to, message: message.into() });
    }

    pub fn send_to_node(&mut self, to: NodeId, message: impl Into<Message>) {
        self.send(Peer::Node(to), message);
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn pop(&mut self) -> Option<Output> {
        self.0.pop_front()
    }
}
