use std::time::Duration;

use paddock_types::{DiskId, GatewayId, NodeId, SlotId};
use serde::{Deserialize, Serialize};

use crate::{Access, Intent, Limits};

/// What an operator can ask of the cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Command {
    CreateDisk {
        name: String,
        size: u64,
    },
    /// Refused while a live gateway has the disk, unless forced.
    RemoveDisk {
        disk: DiskId,
        force: bool,
    },
    GrowDisk {
        disk: DiskId,
        size: u64,
    },
    /// Fences whoever has the disk, live or not, so that another gateway can attach it. If an operator
    /// attached the disk, it is now detached.
    TakeOver {
        disk: DiskId,
    },
    /// Drains a node, removes it, or puts it back in service. A node that is being removed has no grace.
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
    /// Gives up on the missing copies of those of these slots that are still lost (R12).
    /// See [`State::lost_slots`](crate::State::lost_slots).
    AcceptLoss {
        slots: Vec<SlotId>,
    },
    /// Revokes the holder's credentials with serials up to this one. Serials follow the clock.
    Revoke {
        holder: String,
        through: u64,
    },
    /// Checks that the nodes are safe to stop and reserves them, in one step. See [`crate::Reservation`].
    BeginMaintenance {
        nodes: Vec<NodeId>,
        lasts: Duration,
        grace: Option<Duration>,
    },
    EndMaintenance {
        nodes: Vec<NodeId>,
    },
    /// Taken at once if the disk is detached and swept. Otherwise it is pending until its gateway has drained.
    Snapshot {
        disk: DiskId,
        name: String,
    },
    /// Also withdraws a pending snapshot. Refused while a clone lies on it.
    RemoveSnapshot {
        disk: DiskId,
        name: String,
    },
    /// Discards what was written since. Later snapshots stay. Refused while a live gateway has the disk.
    RollBack {
        disk: DiskId,
        snapshot: String,
    },
    Clone {
        disk: DiskId,
        snapshot: String,
        name: String,
    },
    /// Copies into a clone what it shows of its base, in the background.
    Flatten {
        disk: DiskId,
    },
    /// Names the gateway that may open the disk beside its holder, or calls that off.
    Migrate {
        disk: DiskId,
        to: Option<GatewayId>,
    },
    LimitDisk {
        disk: DiskId,
        limits: Limits,
    },
    /// Says who may open the disk. It takes the disk from no live gateway: that needs `TakeOver`.
    SetAccess {
        disk: DiskId,
        access: Access,
    },
    /// The tokens with these serials admit no more hosts. Serials follow the clock.
    WithdrawTokens {
        from: u64,
        through: u64,
    },
    /// Takes the name for a gateway that is being given its credential. Refused if any host has the name.
    EnrolGateway {
        name: String,
    },
}
