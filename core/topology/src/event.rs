//! What the events about nodes, drives and slots carry.

use std::time::Duration;

use paddock_types::{DriveId, Epoch, Losses, NodeId, SlotId, Watermark};
use serde::{Deserialize, Serialize};

use crate::{DriveInfo, Session, Trouble};

/// What a node says when it joins or rejoins. The node knows that it is in once its member record has this
/// `session`, and a rejoin epoch later than `previous_rejoin`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Arrival {
    pub name: String,
    /// Counts only at the join, like `weight`: after that the operator sets both. Empty means a zone of its
    /// own.
    pub zone: String,
    pub weight: u32,
    pub address: String,
    pub session: Session,
    /// The node's latest rejoin epoch, or `None` if it has never joined. The arrival is stale after any later
    /// rejoin.
    pub previous_rejoin: Option<Epoch>,
    /// The serial of the node's credential.
    pub serial: u64,
    /// In order of number. If the node itself rejoins, its other drives count as missing.
    pub drives: Vec<DriveArrival>,
    /// Counts only at the join. `None` means the default pool.
    #[serde(default, with = "paddock_types::added::in_format_4")]
    pub pool: Option<String>,
}

impl Arrival {
    pub fn listed(&self) -> impl Iterator<Item = (DriveId, &DriveArrival)> {
        let node = NodeId::of(&self.name);
        self.drives.iter().map(move |listed| (node.drive(listed.number), listed))
    }
}

/// What a node says of a drive that joins or rejoins.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DriveArrival {
    pub number: u16,
    pub info: DriveInfo,
    /// See [`Drive::opening`](crate::Drive::opening).
    pub opening: Session,
    /// The drive's latest rejoin epoch, or `None` if it is new. The arrival is stale after any later rejoin.
    pub previous_rejoin: Option<Epoch>,
    /// The watermark that the node found on the drive, before any write.
    pub watermark: Watermark,
    /// The highest watermark of the drive that a majority of the voters say they have heard.
    pub heard_watermark: Option<Watermark>,
    /// The slots in which the store itself has noticed that stamps are lost.
    pub losses: Losses,
    pub proof: paddock_types::DriveProof,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DriveDeparture {
    pub drive: DriveId,
    pub rejoin_epoch: Epoch,
    pub trouble: Trouble,
    pub problem: String,
    /// The last that its store has reported.
    pub watermark: Option<Watermark>,
}

/// How a node left.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Departure {
    /// A majority of voters have not heard it for longer than its lease.
    Gone,
    /// The node announced that it was stopping.
    Goodbye,
}

/// How long a node's absence or maintenance reservation has lasted, by the leader's clock. `since` says when
/// that began, so that a late reading does not count against a later absence or reservation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Elapsed<Since> {
    pub node: NodeId,
    pub since: Since,
    pub elapsed: Duration,
}

/// A batch of the balancer's steps. They are applied in the order of the fields, so a slot can be handed over
/// and move again in one epoch.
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
    pub outgoing_replica: DriveId,
    pub incoming_replica: DriveId,
}
