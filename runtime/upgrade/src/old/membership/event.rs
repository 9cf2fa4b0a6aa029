//! The events that change the cluster's state, the log entries that carry them, and who may propose which.

use std::time::Duration;

use crate::old::types::{
    DiskId, Epoch, GatewayId, Generation, Losses, NodeId, Position, SlotId, Stamp, Watermark,
};
use serde::Deserialize;

use crate::old::membership::{
    Attachment, BlockId, ClientIdentity, ClientList, Command, Format, Outsider, Provenance, Session, Transfer,
};

/// One entry of the log: a batch of events that are applied together, and make at most one epoch.
#[derive(Clone, PartialEq, Eq, Deserialize)]
pub(crate) struct Entry {
    pub(crate) position: Position,
    /// The Raft term in which the entry was appended. The state depends only on its [`Era`](crate::old::membership::Era).
    pub(crate) term: u64,
    pub(crate) proposals: Vec<Proposal>,
}

#[derive(Clone, PartialEq, Eq, Deserialize)]
pub(crate) struct Proposal {
    pub(crate) id: ProposalId,
    pub(crate) event: Event,
}

/// Lets a proposer recognise its own event in the log.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Deserialize)]
pub(crate) struct ProposalId(pub(crate) u128);

/// A change to the cluster's state.
///
/// A proposer repeats an event until it sees it in the log, so an event may be committed late or twice. Each
/// therefore names the state that it was meant for, such as a `rejoin_epoch` or a `generation`, and is
/// refused as stale if that state has passed.
#[derive(Clone, PartialEq, Eq, Deserialize)]
pub(crate) enum Event {
    /// A node that has rejoined has resynced every slot that is not stalled (catch-up rule).
    CaughtUp {
        node: NodeId,
        rejoin_epoch: Epoch,
    },
    /// A node has resynced these slots: from both other replicas if it was not trusted, and otherwise from
    /// its verifiers (rejoin rule).
    Rebuilt {
        node: NodeId,
        rejoin_epoch: Epoch,
        /// The report says nothing about a slot that was assigned to the node after this epoch.
        as_of: Epoch,
        slots: Vec<SlotId>,
    },
    /// An incoming replica has copied these slots from two sources. Each move is named by its slot and the
    /// epoch in which it was opened (joint-quorum rule).
    Backfilled {
        node: NodeId,
        rejoin_epoch: Epoch,
        moves: Vec<(SlotId, Epoch)>,
        watermark: Watermark,
    },
    /// Makes a process the disk's writer, under a new generation. It is refused if `replaces` is no longer
    /// the disk's generation, or if the process may not attach the disk. If the disk was still attached, even
    /// to the same process, it becomes unclean (quorum-write and unclean-disk rules).
    Attach {
        disk: DiskId,
        to: Attachment,
        replaces: Generation,
    },
    /// Ends an attachment that has quiesced: every write of this generation was acknowledged.
    Detach {
        disk: DiskId,
        generation: Generation,
        /// A replica may lack one of those writes, and has not been told.
        owes_hints: bool,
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
    /// A consistency check under this generation found that all replicas agree on the whole disk
    /// (unclean-disk rule).
    MarkedClean {
        disk: DiskId,
        generation: Generation,
    },
    /// A node joins, or rejoins (rejoin rule).
    Arrive(Box<Arrival>),
    /// A node is reported gone, or says goodbye (lease rule). `watermark` is the highest that was heard from
    /// the node, if any was.
    Leave {
        node: NodeId,
        rejoin_epoch: Epoch,
        cause: Departure,
        watermark: Option<Watermark>,
    },
    /// Watermarks that heartbeats carried, logged so that they survive a cold start (rejoin rule).
    Watermarks(Vec<(NodeId, Watermark)>),
    /// How much of these nodes' grace periods has passed. A node whose grace period is over goes `Out`.
    GraceElapsed(Vec<Elapsed<Epoch>>),
    /// How long these maintenance reservations have lasted. One that has had its time ends.
    MaintenanceElapsed(Vec<Elapsed<Position>>),
    /// Steps towards the slots' targets (joint-quorum rule). Each step is checked by itself, and skipped if
    /// stale.
    Rebalance(Rebalance),
    /// A node that is being removed has handed over its last slot, and goes `Out`.
    Retire {
        node: NodeId,
    },
    /// A standalone gateway has started, or is heard again. A node's own gateway needs no hello: it is live
    /// whenever the node is present.
    GatewayHello {
        name: String,
        session: Session,
    },
    /// The gateway that said hello at `since` has stopped. The holds on its disks begin.
    GatewayGone {
        gateway: GatewayId,
        since: Position,
    },
    /// An operator's command. If it is committed twice, it takes effect once and has the same outcome both
    /// times (command rule).
    Command(Command, Provenance),
    /// Changes nothing. A proposer that has applied its barrier has applied everything that was committed
    /// before it proposed the barrier, so its view is at least that fresh.
    Barrier,
    /// The node is a voter for every later entry. Only the leader proposes this.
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
    /// The gateway has quiesced the disk so that its top layer can be sealed, and stays attached.
    Quiesced {
        disk: DiskId,
        generation: Generation,
    },
    /// Every block of a transfer was acknowledged. Only a node may say so, because the source layer is then
    /// deleted.
    Transferred {
        disk: DiskId,
        transfer: Transfer,
        /// The replicas that a reconciliation has done without.
        left_out: Vec<Outsider>,
        /// How far the other replicas of those slots had come by then. The replica that is left out verifies neither,
        /// so a drive from before must be noticed.
        watermarks: Vec<(NodeId, Watermark)>,
    },
    /// The destination of a migration has a write waiting.
    SwitchOver(SwitchOverRequest),
    /// A migration's destination has reads waiting, up to its request of this number. See
    /// [`WriteDrain`](crate::old::membership::WriteDrain).
    RequestDrain {
        disk: DiskId,
        by: Attachment,
        through: u64,
    },
    /// Every write has ended that the source had when it learnt of the drain that was requested at `since`.
    Drained {
        disk: DiskId,
        generation: Generation,
        since: Position,
    },
    /// The node's blocks that are damaged and could not be repaired. This replaces its previous list.
    Damaged {
        node: NodeId,
        blocks: Vec<(BlockId, Stamp)>,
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
    /// An untrusted node has resynced every version of these slots from both other replicas, but had no space
    /// for the data. Its copies are then trusted, and unverified until it says `Rebuilt` (rejoin rule).
    RebuiltStamps {
        node: NodeId,
        rejoin_epoch: Epoch,
        /// As in `Rebuilt`.
        as_of: Epoch,
        slots: Vec<SlotId>,
    },
    /// A host with a credential of this serial has taken over the member's name. The credentials of its earlier
    /// hosts are revoked, so that those never vote again (voter-recovery rule).
    Supersede {
        node: NodeId,
        serial: u64,
    },
    /// The node has started at another address. It cannot leave that to its rejoin, which needs a lease: the voters
    /// that grant one may all be waiting to be found at their own new addresses.
    ChangeAddress {
        node: NodeId,
        rejoin_epoch: Epoch,
        address: String,
    },
    /// The node has started without a note. Its earlier boots never vote again (voter-recovery rule).
    Boot {
        node: NodeId,
        boot: crate::old::membership::VoterBoot,
    },
    /// A consistency check found that all replicas agree on the whole disk, except for some that are absent
    /// (unclean-disk rule).
    Excluded {
        disk: DiskId,
        generation: Generation,
        /// As in [`Exclusion`].
        since: Epoch,
        nodes: Box<[NodeId]>,
    },
    /// The ids of the heartbeats whose watermarks the leader logs. A reverted process can make up for a watermark,
    /// but not for an id (rejoin rule).
    Heartbeats(Vec<(NodeId, Session, crate::old::membership::HeartbeatId)>),
    /// The destination of a migration has no write waiting any more, so the source may go on with the disk.
    WithdrawSwitchOver(SwitchOverRequest),
}

/// Names one request of a migration's destination for the disk. An event that is logged late or twice therefore
/// neither brings back a request that is over, nor withdraws a later one.
#[derive(Clone, Copy, PartialEq, Eq, Deserialize)]
pub(crate) struct SwitchOverRequest {
    pub(crate) disk: DiskId,
    pub(crate) by: Attachment,
    /// When the destination's claim began.
    pub(crate) since: Position,
    /// The migration's count of [withdrawals](crate::old::membership::Migration::withdrawals).
    pub(crate) withdrawals: u64,
}

/// What a node says when it joins or rejoins. The node knows that it is in once its member record has this
/// `session`, and a rejoin epoch later than `previous_rejoin`.
#[derive(Clone, PartialEq, Eq, Deserialize)]
pub(crate) struct Arrival {
    pub(crate) name: String,
    /// Counts only at the join, like `weight`: after that the operator sets both. Empty means a zone of its
    /// own.
    pub(crate) zone: String,
    pub(crate) weight: u32,
    pub(crate) address: String,
    pub(crate) session: Session,
    /// The node's latest rejoin epoch, or `None` if it has never joined. The arrival is stale after any later
    /// rejoin.
    pub(crate) previous_rejoin: Option<Epoch>,
    /// The watermark that the node found on its drive, before any write.
    pub(crate) drive_watermark: Watermark,
    /// The highest watermark of the node that a majority of the voters say they have heard.
    pub(crate) heard_watermark: Option<Watermark>,
    /// The slots in which the store itself has noticed that stamps are lost.
    pub(crate) losses: Losses,
    /// The serial of the node's credential.
    pub(crate) serial: u64,
    pub(crate) proof: crate::old::types::DriveProof,
}

/// How a node left.
#[derive(Clone, Copy, PartialEq, Eq, Deserialize)]
pub(crate) enum Departure {
    /// A majority of voters have not heard it for longer than its lease.
    Gone,
    /// The node announced that it was stopping.
    Goodbye,
}

/// How long a node's absence or maintenance reservation has lasted, by the leader's clock. `since` says when
/// that began, so that a late reading does not count against a later absence or reservation.
#[derive(Clone, Copy, PartialEq, Eq, Deserialize)]
pub(crate) struct Elapsed<Since> {
    pub(crate) node: NodeId,
    pub(crate) since: Since,
    pub(crate) elapsed: Duration,
}

/// How long the holds that began at `since` have lasted, by the leader's clock.
#[derive(Clone, Copy, PartialEq, Eq, Deserialize)]
pub(crate) struct HoldElapsed {
    pub(crate) since: Position,
    pub(crate) elapsed: Duration,
}

/// A batch of the balancer's steps. They are applied in the order of the fields, so a slot can be handed over
/// and move again in one epoch.
#[derive(Clone, Default, PartialEq, Eq, Deserialize)]
pub(crate) struct Rebalance {
    /// Moves, each named by its slot and epoch.
    pub(crate) hand_over: Vec<(SlotId, Epoch)>,
    pub(crate) call_off: Vec<(SlotId, Epoch)>,
    pub(crate) open: Vec<PlannedMove>,
}

/// A move to open.
#[derive(Clone, Copy, PartialEq, Eq, Deserialize)]
pub(crate) struct PlannedMove {
    pub(crate) slot: SlotId,
    pub(crate) outgoing_replica: NodeId,
    pub(crate) incoming_replica: NodeId,
}
