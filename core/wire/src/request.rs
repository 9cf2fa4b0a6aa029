use paddock_types::{
    BlockRange, Blocks, Digest, DiskId, Epoch, Generation, LayerId, NodeId, ObjectId, ObjectIndex, Position,
    ReserveAccess, SlotId,
};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    pub id: RequestId,
    pub epoch: Epoch,
    /// How far the sender has come, so that a refusal can bring the entries it lacks.
    pub position: Position,
    pub body: RequestBody,
}

/// Pairs a reply with its request. One sender never uses an id twice.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RequestId(pub u64);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RequestBody {
    /// Store these versions, durably.
    Write { token: FencingToken, index: ObjectIndex, blocks: Blocks, kind: WriteKind },
    /// The highest durable version of each block, among the layers of the target's lineage.
    Read { target: Target, index: ObjectIndex, range: BlockRange, with_data: bool },
    /// The digests of the top layer's objects in one slot, for the consistency check (unclean-disk rule).
    ObjectDigests { token: FencingToken, slot: SlotId, from: ObjectIndex },
    /// A hint: writes to these slots were acknowledged without you.
    Hint { slots: Vec<SlotId> },
    /// Are you serving, and done with what I sent before?
    Ping,
    /// A page of a resync. Only nodes may ask for one.
    Resync(Query),
    /// Sets room aside for a write of these versions, which is to follow. With no reserve_access it is not
    /// to follow after all, and the room is free again.
    ReserveSpace {
        token: FencingToken,
        index: ObjectIndex,
        versions: Blocks,
        kind: WriteKind,
        reserve_access: Option<ReserveAccess>,
    },
    /// Which objects exist in one slot of a sealed layer, and with `with_chain` of the layers of its lineage
    /// below it. Only nodes may ask, for a transfer.
    List { layer: LayerId, with_chain: bool, slot: SlotId, from: ObjectIndex },
    /// Which of these slots have you resynced from `source`, in a pass that began in the epoch `since` or later?
    /// Only the copy that `source` had in the epoch `held_at` counts, and not one with which it was filled later.
    /// For the other slots this counts as a hint.
    ResyncedFrom { source: NodeId, since: Epoch, slots: Vec<SlotId>, held_at: Epoch },
}

/// Names the attachment that guest I/O belongs to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FencingToken {
    pub disk: DiskId,
    pub generation: Generation,
}

/// All but ordinary writes may use the space that a store keeps back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WriteKind {
    Ordinary,
    /// This replica has said that it has room, and the others were sent the write on its word.
    Reserved,
    /// Goes to this layer, and not to the top one. Only nodes may send it, and its fence names the
    /// transfer's generation instead of the disk's.
    Transfer(LayerId),
}

/// What a read looks at.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Target {
    Disk(FencingToken),
    /// A sealed layer never changes, so it is read under no generation.
    Sealed(LayerId),
    /// A sealed layer without those below it.
    Layer(LayerId),
    /// As `Sealed`, by a gateway that may read the layer only because it shows through this clone.
    Base {
        clone: DiskId,
        layer: LayerId,
    },
}

/// The steps of a resync, from coarse to fine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Query {
    /// How do the objects from `first` to `last`, all of one slot, differ from this digest?
    Summary {
        first: ObjectId,
        last: ObjectId,
        digest: Digest,
    },
    /// The digest of each run of an object's blocks.
    Runs {
        object: ObjectId,
    },
    Blocks {
        object: ObjectId,
        range: BlockRange,
        with_data: bool,
    },
}

impl Query {
    pub fn slot(self) -> SlotId {
        match self {
            Self::Summary { first: object, .. } | Self::Runs { object } | Self::Blocks { object, .. } => {
                object.slot
            }
        }
    }
}
