use paddock_types::{DiskId, Epoch, Generation, NodeId, Position, SlotId};
use serde::{Deserialize, Serialize};

use crate::Attachment;

/// The events that were ordered together. They make at most one epoch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub position: Position,
    pub proposals: Vec<Proposal>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proposal {
    pub id: ProposalId,
    pub event: Event,
}

/// Lets a proposer recognise its event when the order hands it back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ProposalId(pub u128);

/// An event may be ordered late or twice, so each names the state that it was meant for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Event {
    /// A returned node has merged every slot that is not stalled (R9).
    CaughtUp { node: NodeId, return_epoch: Epoch },
    /// A node that was not trusted has merged these slots from two sources (R10).
    Rebuilt { node: NodeId, return_epoch: Epoch, slots: Vec<SlotId> },
    /// A newcomer has merged from two sources; each move is named by its slot and epoch (R11).
    Filled { node: NodeId, return_epoch: Epoch, moves: Vec<(SlotId, Epoch)> },
    /// Starts a generation, unless `replaces` is no longer the disk's latest, or another live gateway
    /// has the disk. If the disk was still attached, to whomever, it becomes unswept (R5, R8).
    Attach { disk: DiskId, to: Attachment, replaces: Generation },
    /// The attachment has drained: every write of this generation was acknowledged.
    Detach { disk: DiskId, generation: Generation },
    /// Another gateway wants the disk. Silence tells it to wait for the holder to be reported gone.
    Knock { disk: DiskId, generation: Generation },
    /// The holder is alive and has a client, as of this many knocks.
    Keep { disk: DiskId, generation: Generation, knocks: u64 },
    /// Every holder agreed on the whole disk under this generation (R8).
    Swept { disk: DiskId, generation: Generation },
}
