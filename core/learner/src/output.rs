//! What control asks of its driver.

use std::collections::VecDeque;
use std::sync::Arc;

use paddock_membership::{Outcome, ProposalId, Refusal, View};
use paddock_types::{Epoch, NodeId, Peer, Position, SlotId};

use crate::order::Tip;
use crate::{ControlUpdate, Message, QuorumStatus, Unencoded, Write};

#[derive(Clone, Debug)]
pub enum Output {
    /// Put this on the wire before acting on a later `Install` or `Exit`.
    Send { to: Peer, message: Message },
    /// Send to whichever node listens at one of [`Config::contacts`](crate::Config::contacts).
    Contact { address: String, message: Message },
    /// Carry this out on another thread, then call [`Control::persisted`](crate::Control::persisted).
    /// Only one is ever outstanding.
    Persist(Write),
    /// Encode this on another thread, then call [`Control::encoded`](crate::Control::encoded). Only one is ever outstanding.
    Encode(Unencoded),
    /// Hand this to the replica and the gateways. The first one comes from the file, if there was one.
    Install(Arc<View>),
    /// A proposal has its place in the order. Follows the `Install` that contains it.
    Ordered { id: ProposalId, position: Position, outcome: Outcome },
    /// Answers [`Control::request_rejoin`](crate::Control::request_rejoin). Follows the `Install` that
    /// contains the epoch.
    Rejoined {
        epoch: Epoch,
        /// The slots that its store must empty first (rejoin rule).
        forfeited: Vec<SlotId>,
    },
    /// Answers [`Control::request_quorum_status`](crate::Control::request_quorum_status).
    QuorumStatus(Arc<QuorumStatus>),
    /// Pass this to [`Liveness::control_update`](crate::Liveness::control_update).
    Liveness(ControlUpdate),
    /// The process should exit.
    Exit(Exit),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Exit {
    #[error("said goodbye")]
    Goodbye,
    /// The node was removed, or may not join.
    #[error(transparent)]
    Refused(Refusal),
    #[error(
        "this process has followed another history of the cluster than its peers, so it stops\n  \
         cause: a node was restored from a backup, or the disks were vouched for although one was old\n  \
         next:  keep a copy of its data folder, and see \"Two histories\" in the operating guide"
    )]
    Forked,
    #[error(
        "the voters have heard more from this process than it remembers, so it stops\n  \
         cause: its host was reverted to a snapshot together with its memory\n  \
         next:  start it again; a node then rebuilds its data from the other replicas"
    )]
    Reverted,
}

#[derive(Debug, Default)]
pub(crate) struct Outbox(VecDeque<Output>);

impl Outbox {
    pub(crate) fn push(&mut self, output: Output) {
        self.0.push_back(output);
    }

    pub(crate) fn send(&mut self, to: Peer, message: impl Into<Message>) {
        self.push(Output::Send { to, message: message.into() });
    }

    pub(crate) fn tell(&mut self, to: NodeId, message: impl Into<Message>) {
        self.send(Peer::Node(to), message);
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// A message leaves with where its sender's history ends.
    pub(crate) fn pop(&mut self, installed: Tip) -> Option<Output> {
        let mut output = self.0.pop_front()?;
        if let Output::Send { message, .. } | Output::Contact { message, .. } = &mut output {
            message.installed = Some(installed);
        }
        Some(output)
    }
}
