use std::time::Duration;

use paddock_types::{
    DiskId, Epoch, GatewayId, Generation, Losses, NodeId, Peer, Position, SlotId, Watermark, is_plain_name,
};
use serde::{Deserialize, Serialize};

use crate::{
    Attachment, BlockId, ClientIdentity, ClientList, Command, Disk, Format, Session, State, Transfer,
};

/// The events that were ordered together. They make at most one epoch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub position: Position,
    /// The Raft term in which it was ordered. The state does not depend on it.
    pub term: u64,
    pub proposals: Vec<Proposal>,
}

impl Entry {
    /// An upper estimate of its size on the wire.
    pub fn bytes(&self) -> usize {
        self.proposals.iter().map(|proposal| proposal.event.bytes()).sum()
    }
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
    /// A returned node has resynced every slot that is not stalled (catch-up rule).
    CaughtUp {
        node: NodeId,
        rejoin_epoch: Epoch,
    },
    /// A node has resynced these slots from two sources if it was not trusted, or else from their verifiers (rejoin rule).
    Rebuilt {
        node: NodeId,
        rejoin_epoch: Epoch,
        slots: Vec<SlotId>,
    },
    /// An incoming replica has resynced from two sources; each move is named by its slot and epoch (joint-quorum rule).
    Backfilled {
        node: NodeId,
        rejoin_epoch: Epoch,
        moves: Vec<(SlotId, Epoch)>,
    },
    /// Starts a generation, unless `replaces` is no longer the disk's latest, or the process may not
    /// attach the disk. If the disk was still attached, to whomever, it becomes unclean (quorum-write and unclean-disk rules).
    Attach {
        disk: DiskId,
        to: Attachment,
        replaces: Generation,
    },
    /// The attachment has drained: every write of this generation was acknowledged.
    Detach {
        disk: DiskId,
        generation: Generation,
    },
    /// Another gateway wants the disk, and asks whether the owner's last client is about to close.
    ProbeOwner {
        disk: DiskId,
        generation: Generation,
    },
    /// The owner is alive and has a client, as of this many probes.
    ConfirmOwner {
        disk: DiskId,
        generation: Generation,
        probes: u64,
    },
    /// Every replica agreed on the whole disk under this generation (unclean-disk rule).
    MarkedClean {
        disk: DiskId,
        generation: Generation,
    },
    /// A node joins, or returns (rejoin rule).
    Arrive(Box<Arrival>),
    /// A node is reported gone, or says goodbye (lease rule). `watermark` is the highest that was heard from it, or `None`
    /// if the leader does not remember its last heartbeats.
    Leave {
        node: NodeId,
        rejoin_epoch: Epoch,
        cause: Departure,
        watermark: Option<Watermark>,
    },
    /// Watermarks that heartbeats carried, logged so that they survive a cold start (rejoin rule).
    Watermarks(Vec<(NodeId, Watermark)>),
    /// How much of their grace these nodes have used. One that has used it all goes `Out`.
    GraceElapsed(Vec<Elapsed<Epoch>>),
    /// How long these reservations have lasted. One that has had its time ends.
    MaintenanceElapsed(Vec<Elapsed<Position>>),
    /// Steps towards the slots' targets (joint-quorum rule). Each is checked by itself, and skipped if it is stale.
    Rebalance(Rebalance),
    /// A node that is being removed holds nothing any more, and goes `Out`.
    Retire {
        node: NodeId,
    },
    /// A gateway that runs alone has started, or is heard again. A node's own is live with the node.
    GatewayHello {
        name: String,
        session: Session,
    },
    /// The gateway that said hello at `since` has stopped. The holds on its disks begin.
    GatewayGone {
        gateway: GatewayId,
        since: Position,
    },
    /// An operator's wish. Ordered twice, it takes effect once and has the same outcome both times.
    Command(Command),
    /// Changes nothing. Whoever sees it ordered has applied everything that was ordered before it was proposed.
    Barrier,
    /// The node takes part in ordering every later entry. Only the leading voter proposes this.
    AddVoter(NodeId),
    RemoveVoter(NodeId),
    /// Every process that follows the log has said that it understands this format.
    RaiseFormat(Format),
    /// Like `Attach`, but by a node's own gateway, for the background jobs of a disk that no guest has.
    AttachInBackground {
        disk: DiskId,
        to: Attachment,
        replaces: Generation,
    },
    /// The owner has drained so that the top layer can be sealed, and keeps the disk.
    Quiesced {
        disk: DiskId,
        generation: Generation,
    },
    /// Every block of a transfer was acknowledged. Only a node may say so, because the source layer is then deleted.
    Transferred {
        disk: DiskId,
        transfer: Transfer,
    },
    /// The destination of a migration has a write waiting. `since` names its claim.
    SwitchOver {
        disk: DiskId,
        by: Attachment,
        since: Position,
    },
    /// The node's blocks that repairs have left damaged. This replaces its last list.
    Damaged {
        node: NodeId,
        blocks: Vec<BlockId>,
    },
    /// Claims a disk for a host, changes the clients of its claim, or releases the disk.
    Clients(Box<ClientList>),
    /// A client that was barred at `since` has closed, and so will not reconnect.
    BarredClientClosed {
        name: String,
        host: GatewayId,
        since: Position,
        client: ClientIdentity,
    },
    /// How long these holds have lasted. One that has had its time expires.
    HoldsElapsed(Vec<HoldElapsed>),
    /// An untrusted node has resynced every version of these slots from both other replicas, but had no room for
    /// the data. Its copies are then trusted, and unverified until it says `Rebuilt` (rejoin rule).
    RebuiltStamps {
        node: NodeId,
        rejoin_epoch: Epoch,
        slots: Vec<SlotId>,
    },
    /// The node's watermark covers every write that it has acknowledged under an epoch before `epoch`. So a replica that had
    /// returned without its data by then need not verify the node's drive after a blackout (rejoin rule).
    WatermarkAfterLoss {
        node: NodeId,
        watermark: Watermark,
        epoch: Epoch,
    },
}

impl Event {
    /// Whether the peer's role allows it to propose this. A gateway may speak only of attachments.
    pub fn is_allowed_from(&self, peer: Peer) -> bool {
        let Peer::Gateway(proposer) = peer else {
            return !matches!(self, Self::AddVoter(_) | Self::RemoveVoter(_));
        };
        match self {
            Self::Barrier => true,
            Self::Attach { to, .. } => to.gateway == proposer,
            Self::GatewayHello { name, .. } => GatewayId::of(name) == proposer,
            Self::GatewayGone { gateway, .. } => *gateway == proposer,
            Self::SwitchOver { by, .. } => by.gateway == proposer,
            Self::Clients(list) => {
                list.by.gateway == proposer && list.clients.len() <= crate::Claim::MAX_CLIENTS
            }
            Self::BarredClientClosed { name, host, .. } => {
                *host == proposer && name.splitn(2, '@').all(is_plain_name)
            }
            Self::Quiesced { .. } => true,
            Self::Detach { .. }
            | Self::ProbeOwner { .. }
            | Self::ConfirmOwner { .. }
            | Self::MarkedClean { .. } => true,
            _ => false,
        }
    }

    /// Whether a gateway is saying what only another could know: that a disk is drained, clean or in use.
    /// Asking for a disk that is not open to it counts too.
    /// A generation that `state` has not reached counts as another's. Its true replica will try again.
    pub fn speaks_for_another(&self, peer: Peer, state: &State) -> bool {
        let Peer::Gateway(proposer) = peer else { return false };
        // The owner answers each probe with an event, so a stranger could use up the owner's quota.
        if let Self::ProbeOwner { disk, .. } = *self {
            return state.disk(disk).is_none_or(|disk| !disk.is_open_to(proposer));
        }
        let (Self::Detach { disk, generation }
        | Self::Quiesced { disk, generation }
        | Self::ConfirmOwner { disk, generation, .. }
        | Self::MarkedClean { disk, generation }) = *self
        else {
            return false;
        };
        // With no owner it may be a late word of the last one, unless the disk is not for this gateway at all.
        let is_another_s = |disk: &Disk| match disk.attachment {
            Some(owner) => owner.gateway != proposer,
            None => !disk.is_open_to(proposer),
        };
        generation.position() > state.position()
            || state.disk(disk).is_some_and(|disk| disk.generation == generation && is_another_s(disk))
    }

    /// An upper estimate of its size on the wire.
    pub fn bytes(&self) -> usize {
        let listed = match self {
            Self::Rebuilt { slots, .. }
            | Self::RebuiltStamps { slots, .. }
            | Self::Command(Command::AcceptLoss { slots }) => slots.len() * 3,
            Self::Backfilled { moves, .. } => moves.len() * 12,
            Self::Arrive(arrival) => match &arrival.losses {
                Losses::Slots(slots) => 512 + slots.len() * 3,
                Losses::None | Losses::All => 512,
            },
            Self::Clients(list) => (list.clients.len() + list.replaced.len()) * 11,
            Self::HoldsElapsed(holds) => holds.len() * 24,
            Self::Watermarks(watermarks) => watermarks.len() * 32,
            Self::Damaged { blocks, .. } => blocks.len() * 24,
            Self::GraceElapsed(nodes) => nodes.len() * 24,
            Self::MaintenanceElapsed(nodes) => nodes.len() * 24,
            Self::Rebalance(steps) => steps.len() * 13,
            Self::Command(Command::BeginMaintenance { nodes, .. } | Command::EndMaintenance { nodes }) => {
                nodes.len() * 5
            }
            _ => 0,
        };
        160 + listed
    }
}

/// What a node says when it joins or returns. It is in once its member names this `session` and a
/// return epoch later than `follows`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Arrival {
    pub name: String,
    /// Counts only at the join, like `weight`: after that the operator sets both. Empty means a zone of its own.
    pub zone: String,
    pub weight: u32,
    pub address: String,
    pub session: Session,
    /// The node's latest return epoch, or `None` if it has never joined. The arrival is void after another.
    pub previous_rejoin: Option<Epoch>,
    /// The watermark on its disk, before any write.
    pub drive_watermark: Watermark,
    /// The highest watermark in the answers of a majority of voters.
    pub heard_watermark: Option<Watermark>,
    pub losses: Losses,
    /// One of those voters must have heard the process that last served from this drive for as long as it held a lease.
    pub is_remembered: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Departure {
    /// A majority of voters have not heard it for longer than its lease.
    Gone,
    Goodbye,
}

/// A reading of the balancer's clock for one node. `since` keeps it from counting against a later wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Elapsed<Since> {
    pub node: NodeId,
    pub since: Since,
    pub elapsed: Duration,
}

/// A reading of the leader's clock for the holds that began at `since`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HoldElapsed {
    pub since: Position,
    pub elapsed: Duration,
}

/// Applied in the order of its fields, so a slot can be handed over and move again in one epoch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rebalance {
    /// Moves, each named by its slot and epoch.
    pub hand_over: Vec<(SlotId, Epoch)>,
    pub call_off: Vec<(SlotId, Epoch)>,
    pub open: Vec<PlannedMove>,
}

impl Rebalance {
    pub fn len(&self) -> usize {
        self.hand_over.len() + self.call_off.len() + self.open.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }
}

/// A move to open.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlannedMove {
    pub slot: SlotId,
    pub outgoing_replica: NodeId,
    pub incoming_replica: NodeId,
}
