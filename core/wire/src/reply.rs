use std::sync::Arc;

use paddock_membership::Entry;
use paddock_types::{
    Blocks, Digest, Epoch, LayerId, OBJECT_BLOCKS, ObjectIndex, Position, SlotId, Watermark,
};
use serde::{Deserialize, Serialize};

use crate::RequestId;

/// An object's blocks are compared in runs before they are compared one by one.
pub const RUN_BLOCKS: u16 = 32;
pub const RUNS: usize = (OBJECT_BLOCKS / RUN_BLOCKS) as usize;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reply {
    pub id: RequestId,
    /// The epoch under which the answer was given. Answers of different epochs never add up to a quorum.
    pub epoch: Epoch,
    /// How far the replica had come: no stamp in the answer is of a later generation.
    pub position: Position,
    pub body: ReplyBody,
    /// How far the replica's store had come. A gateway that later finds it behind this knows of a rollback (rejoin rule).
    pub watermark: Watermark,
}

/// Any answer to a resync query but a refusal also says that the replica is a trusted old replica.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReplyBody {
    /// A write is durable, room is set aside, a hint is noted, or a ping is heard.
    Done,
    Blocks(Blocks),
    Objects(ObjectPage),
    Summary(Summary),
    Runs(Box<[Digest; RUNS]>),
    Refused(Refusal),
    /// As `Done`, from a replica that is nearly full: ask for room before the next write.
    DoneLowOnSpace,
    /// As `Blocks`, from a replica that has returned and has no room to catch up on the object (catch-up rule).
    NotResynced(Blocks),
    /// `caught_up` is false if the replica has returned and has yet to resync the slot (catch-up rule).
    Listed {
        page: IndexPage,
        caught_up: bool,
    },
    /// Those of the slots in an [`RequestBody::ResyncedFrom`](crate::RequestBody::ResyncedFrom) that the replica has resynced.
    Resynced(Vec<SlotId>),
    /// As `Blocks`, from a replica that has not resynced the slot from both others since it returned or was given the
    /// slot. If a drive has lost a write unnoticed, the replica that it has not compared with may have the last copy.
    Uncompared(Blocks),
}

impl ReplyBody {
    pub fn is_done(&self) -> bool {
        matches!(self, Self::Done | Self::DoneLowOnSpace)
    }

    pub fn is_refusal(&self) -> bool {
        matches!(self, Self::Refused(_))
    }
}

/// Some of one layer's objects in one slot, in order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ObjectPage {
    pub objects: Vec<(ObjectIndex, Digest)>,
    /// Where the next page begins, if there is one.
    pub next: Option<ObjectIndex>,
}

/// Some of the objects that exist in one slot, in order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexPage {
    pub objects: Vec<ObjectIndex>,
    /// Where the next page begins, if there is one.
    pub next: Option<ObjectIndex>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Summary {
    Same,
    /// Every object in the range.
    Objects(Vec<Part>),
    /// Too many objects to list: each part sums up those after the part before it.
    Groups(Vec<Part>),
}

/// An object, or a group of objects that ends with it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    pub layer: LayerId,
    pub index: ObjectIndex,
    pub digest: Digest,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Refusal {
    /// The request's epoch or generation is over. The first such refusal brings the entries that say so.
    Stale(Vec<Arc<Entry>>),
    /// The node answers nothing now: it has no lease, or has not yet returned.
    NotServing,
    /// The node cannot vouch for this slot now.
    NotReady,
    Full,
    /// No correct peer sends this request.
    Invalid,
    /// The request cannot finish until the node's file system has room. A write may still take effect then.
    AwaitsSpace,
}
