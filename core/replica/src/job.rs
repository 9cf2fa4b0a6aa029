//! What the replica remembers of each operation that its store is working on, in order to go on afterwards.

use paddock_types::{Blocks, Digest, Epoch, LayerId, ObjectId, ObjectIndex, Peer, Position, SlotId, Time};
use paddock_wire::{FencingToken, Query, RUNS, RequestId};

/// Who waits for one of the store's operations.
#[derive(Debug)]
pub(crate) enum Job {
    Answer(Admitted),
    Resync(Local),
    Scrub(ObjectId),
    /// A look at whether the object is still damaged.
    Review(ObjectId),
    Standing,
    Nobody,
}

/// A request that the store is working on.
#[derive(Debug)]
pub(crate) struct Admitted {
    pub to: Address,
    pub epoch: Epoch,
    pub slot: SlotId,
    pub fence: Option<FencingToken>,
    pub shape: Shape,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Address {
    pub link: u64,
    pub peer: Peer,
    pub id: RequestId,
    /// How far a gateway has come. A node learns from the group layer, and has no use for a refusal's entries.
    pub position: Option<Position>,
}

/// How the store's result becomes an answer.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Shape {
    Stored,
    Room,
    Blocks,
    NotResynced,
    Uncompared,
    Survey { layer: LayerId, from: ObjectIndex },
    List { layer: LayerId, with_chain: bool, from: ObjectIndex },
    Query(Query),
}

/// What a pass has asked of its own store.
#[derive(Debug)]
pub(crate) struct Local {
    pub pass: PassId,
    pub step: Step,
}

#[derive(Debug)]
pub(crate) enum Step {
    Begin,
    CompareRuns { object: ObjectId, theirs: Box<[Digest; RUNS]> },
    CompareVersions { object: ObjectId, theirs: Blocks, epoch: Epoch },
    Store { since: Time },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct PassId(pub u64);
