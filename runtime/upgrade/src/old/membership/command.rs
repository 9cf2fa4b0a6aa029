//! Operators' commands. Each goes through the log as an [`Event::Command`](crate::old::membership::Event::Command).

use std::time::Duration;

use crate::old::types::{DiskId, GatewayId, NodeId, Position};
use serde::Deserialize;

use crate::old::membership::{Access, CopyId, Enrolment, Era, Intent, Limits};

/// Who gave a command, and what they knew then (command rule).
#[derive(Clone, PartialEq, Eq, Deserialize)]
pub(crate) struct Provenance {
    /// The state that the caller saw. The command is refused if what it acts on has changed since.
    pub(crate) seen: Position,
    /// The era of that state, if the command may outlive it. A forced quorum gives positions a new meaning.
    pub(crate) era: Option<Era>,
    /// `None` for a node's own command. The command is refused if the caller is revoked before it is applied.
    pub(crate) caller: Option<Caller>,
}

/// The credential under which a command was given.
#[derive(Clone, PartialEq, Eq, Deserialize)]
pub(crate) struct Caller {
    pub(crate) subject: String,
    pub(crate) serial: u64,
    /// The highest serial that the log was known to have reached when the credential was made.
    pub(crate) basis: u64,
}

/// What an operator can ask of the cluster.
#[derive(Clone, PartialEq, Eq, Deserialize)]
pub(crate) enum Command {
    CreateDisk {
        name: String,
        size: u64,
    },
    /// Refused while a claim protects the disk, unless forced.
    RemoveDisk {
        disk: DiskId,
        force: bool,
    },
    GrowDisk {
        disk: DiskId,
        size: u64,
    },
    /// Takes the disk from its owner, running or not, and bars that host from it. If an operator
    /// attached the disk, it is now detached.
    TakeOver {
        disk: DiskId,
    },
    /// Drains a node, removes it, or puts it back in service. A node that is being removed gets no grace
    /// period. An operator's removal is a [`Self::RemoveNode`], which says more.
    SetIntent {
        node: NodeId,
        intent: Intent,
    },
    SetWeight {
        node: NodeId,
        weight: u32,
    },
    SetZone {
        node: NodeId,
        zone: String,
    },
    SetGrace(Duration),
    PauseRecovery(bool),
    /// In bytes a second, for each receiving node.
    CapRecovery(Option<u64>),
    /// Carries out the [`LossPlan`](crate::old::membership::LossPlan) for these nodes (no-silent-loss rule). Refused unless that
    /// still has this fingerprint. The absent ones are removed by force, as by [`Self::RemoveNode`].
    AcceptLoss {
        nodes: Vec<NodeId>,
        fingerprint: u64,
        clock: u64,
    },
    /// Revokes the subject's credentials with serials up to this one.
    Revoke {
        subject: String,
        through: u64,
    },
    /// Checks that the nodes are safe to stop and reserves them, in one step. See
    /// [`MaintenanceReservation`](crate::old::membership::MaintenanceReservation).
    BeginMaintenance {
        nodes: Vec<NodeId>,
        lasts: Duration,
        grace: Option<Duration>,
        /// Replaces the reservations that these nodes have, where otherwise those would refuse the command. A longer
        /// grace period stays.
        renews: bool,
    },
    EndMaintenance {
        nodes: Vec<NodeId>,
    },
    /// Takes a snapshot: at once if the disk is detached and clean, and otherwise once its gateway has
    /// quiesced it.
    Snapshot {
        disk: DiskId,
        name: String,
    },
    /// Removes a snapshot, or withdraws a pending one. Refused while a clone depends on it.
    RemoveSnapshot {
        disk: DiskId,
        name: String,
    },
    /// Rolls the disk back to a snapshot, which discards what was written since. Later snapshots stay.
    /// Refused while a claim protects the disk.
    RollBack {
        disk: DiskId,
        snapshot: String,
    },
    Clone {
        disk: DiskId,
        snapshot: String,
        name: String,
    },
    /// Copies the blocks that a clone reads from its base into the clone, in the background.
    Flatten {
        disk: DiskId,
    },
    /// Begins a migration, which lets `to` open the disk beside its owner. `None` cancels the migration.
    Migrate {
        disk: DiskId,
        to: Option<GatewayId>,
    },
    LimitDisk {
        disk: DiskId,
        limits: Limits,
    },
    /// Says who may open the disk. It ends no claim that protects the disk: that needs `TakeOver`.
    /// Attaching the disk to a host readmits that host.
    SetAccess {
        disk: DiskId,
        access: Access,
    },
    /// Draws the serial of a new token, for one subject or for any. `clock` is the least that it may be.
    MakeToken {
        invited: Option<String>,
        clock: u64,
    },
    /// The token with this serial admits no more hosts, or with `None`, no token that was made until now.
    WithdrawTokens {
        serial: Option<u64>,
    },
    /// Admits a token's bearer. The caller is the admin who made the token.
    Enrol(Enrolment),
    /// Revokes all credentials that the subject has, and all that an existing token could get it. `clock` covers
    /// those that the log does not know of.
    RevokeAll {
        subject: String,
        clock: u64,
    },
    /// Only makes the caller's credential known, so that a revocation is sure to cover it.
    Introduce,
    /// Stands in for a request that a node refused before it became a command, so that no other copy of the request
    /// can take effect, and a repeat is refused alike. The text is the node's, and means nothing here.
    Refuse(String),
    /// Takes every disk of the host from it, and bars the host from those disks. With `force` that includes
    /// the disks that it has opened since the command was given, so only a later command can void this one.
    Evict {
        host: GatewayId,
        force: bool,
    },
    /// Lifts the host's bar on the disk of this name, or all its bars. The operator thereby says that the
    /// old guests have stopped. A client that lost one of those disks, and may be such a guest, stays barred
    /// until it has closed or ended, unless `force` is set.
    Readmit {
        host: GatewayId,
        disk: Option<String>,
        force: bool,
    },
    SetHold(Duration),
    /// Gives the disk to its migration's destination. Refused while the source's claim protects the disk.
    FinishMigration {
        disk: DiskId,
    },
    /// Creates a disk that is [unfinished](crate::old::membership::Unfinished), so that only this copy may open it.
    BeginImport {
        name: String,
        size: u64,
        copy: CopyId,
    },
    /// Lets other clients open the disk. Refused unless this copy began it, and still has it open.
    FinishImport {
        disk: DiskId,
        copy: CopyId,
    },
    /// Removes the disk. Refused unless this copy began it, and has not finished it.
    AbandonImport {
        disk: DiskId,
        copy: CopyId,
    },
    /// Marks the disk as [unfinished](crate::old::membership::Unfinished), and grows it to `size` if it is smaller. Refused
    /// unless this copy has the disk open.
    BeginApply {
        disk: DiskId,
        size: u64,
        copy: CopyId,
    },
    /// Takes a snapshot, and with that lets other clients open the disk. Refused unless the disk still has
    /// this copy's mark.
    FinishApply {
        disk: DiskId,
        copy: CopyId,
        snapshot: String,
    },
    /// Sets the intent to remove the node, and may be repeated. Only `force` gives up a last good copy that the node may
    /// have. `clock` covers those of its credentials that the log does not know of.
    RemoveNode {
        node: NodeId,
        force: bool,
        clock: u64,
    },
}

impl Command {
    /// The existing disk that the command names.
    pub(crate) fn disk(&self) -> Option<DiskId> {
        match *self {
            Self::RemoveDisk { disk, .. }
            | Self::GrowDisk { disk, .. }
            | Self::TakeOver { disk }
            | Self::Snapshot { disk, .. }
            | Self::RemoveSnapshot { disk, .. }
            | Self::RollBack { disk, .. }
            | Self::Clone { disk, .. }
            | Self::Flatten { disk }
            | Self::Migrate { disk, .. }
            | Self::LimitDisk { disk, .. }
            | Self::SetAccess { disk, .. }
            | Self::FinishImport { disk, .. }
            | Self::AbandonImport { disk, .. }
            | Self::BeginApply { disk, .. }
            | Self::FinishApply { disk, .. }
            | Self::FinishMigration { disk } => Some(disk),
            _ => None,
        }
    }
}
