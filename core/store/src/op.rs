//! What a store can be asked to do.

use paddock_types::{Allowance, BlockRange, Blocks, Epoch, LayerId, ObjectId, ObjectIndex, SlotId, Time};
use smallvec::SmallVec;

/// The operations on one slot take effect in the order of their submission.
#[derive(Clone, Debug)]
pub enum Op {
    /// Keeps the higher version of each block, and is done once that is durable.
    /// The blocks must be valid and complete.
    Write {
        object: ObjectId,
        blocks: Blocks,
        allowance: Allowance,
    },
    /// Sets aside the room that a write of these versions would take, until it comes or the promise
    /// [lapses](crate::Store::lapse). Fails as that write would.
    Promise {
        object: ObjectId,
        versions: Blocks,
        allowance: Allowance,
        until: Time,
    },
    /// The write that was promised room will not come.
    Release {
        object: ObjectId,
        versions: Blocks,
    },
    /// Finds each block's highest version among the layers, and is done once that is durable.
    /// A block that fails its checksum is recorded and returned as damaged.
    Read {
        slot: SlotId,
        layers: SmallVec<[LayerId; 2]>,
        index: ObjectIndex,
        range: BlockRange,
        with_data: bool,
    },
    /// Done once everything submitted before it is durable and shows in the digests.
    Barrier,
    /// Empties the slot and records the assignment.
    BeginAssignment {
        slot: SlotId,
        assignment: Epoch,
    },
    /// Empties and forgets the slot, if this is still its assignment.
    DropSlot {
        slot: SlotId,
        assignment: Epoch,
    },
    DropLayer {
        slot: SlotId,
        layer: LayerId,
    },
    /// Records a return epoch in the watermark, and forgets the losses that were listed at its submission.
    Boot {
        epoch: Epoch,
    },
}

impl Op {
    /// None if it bears on every slot.
    pub(crate) fn slot(&self) -> Option<SlotId> {
        match *self {
            Self::Write { object, .. } | Self::Promise { object, .. } | Self::Release { object, .. } => {
                Some(object.slot)
            }
            Self::Read { slot, .. }
            | Self::BeginAssignment { slot, .. }
            | Self::DropSlot { slot, .. }
            | Self::DropLayer { slot, .. } => Some(slot),
            Self::Barrier | Self::Boot { .. } => None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Done {
    Ok,
    Blocks(Blocks),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OpError {
    /// Nothing was written.
    #[error("the store is full")]
    Full,
    /// Reads of a slot fail for as long as it is listed as lost, and so does the write that finds the loss.
    #[error("the store has lost stamps of this slot")]
    LostStamps,
    /// The operation cannot finish until the file system has room. A write may still take effect then.
    #[error("the store waits for space in its file system")]
    AwaitsSpace,
}

pub(crate) type Reply = (u64, Result<Done, OpError>);
