//! Identifiers and counters. None is ever reused.

use std::fmt;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

macro_rules! numbers {
    ($($(#[$doc:meta])* $name:ident($int:ty);)*) => {$(
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub $int);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }
    )*};
}

numbers! {
    /// A storage node. Derived from its name, so it is known before the node has joined.
    NodeId(u32);
    /// A gateway, alone or inside a node. Derived from its name.
    GatewayId(u64);
    /// A membership's place in the one sequence that all nodes agree on.
    Epoch(u64);
    /// An entry's place in the total order of events.
    Position(u64);
    /// The position of the entry that attached a disk. A later one fences every earlier one.
    Generation(u64);
    /// A virtual disk.
    DiskId(u64);
    /// One layer of a disk: what was written between two snapshots.
    LayerId(u64);
    /// What places objects: a disk shares its lineage with its snapshots, and a clone starts its own.
    Lineage(u64);
    /// A unit of placement: all its objects have the same three replicas.
    SlotId(u32);
    /// Drawn at random when a store is formatted, so that a wiped node is never mistaken for its old self.
    StoreId(u64);
}

impl NodeId {
    #[expect(clippy::cast_possible_truncation, reason = "a join is refused if its id is another name's")]
    pub fn of(name: &str) -> Self {
        Self(xxh3_64(name.as_bytes()) as u32)
    }
}

impl GatewayId {
    pub fn of(name: &str) -> Self {
        Self(xxh3_64(name.as_bytes()))
    }
}

impl Epoch {
    #[must_use]
    pub fn next(self) -> Self {
        Self(self.0 + 1)
    }
}

impl Position {
    #[must_use]
    pub fn next(self) -> Self {
        Self(self.0 + 1)
    }
}

impl Generation {
    /// Whoever has applied this position has installed the generation.
    pub fn position(self) -> Position {
        Position(self.0)
    }
}

/// A process that follows the events.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Peer {
    Node(NodeId),
    Gateway(GatewayId),
}

/// How far a store has come. Comparing watermarks reveals a disk that was wiped or rolled back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Watermark {
    /// The latest return epoch that the store has recorded. It serves as the boot count because,
    /// unlike a counter on the disk itself, it cannot repeat after a rollback.
    pub boot: Epoch,
    /// Grows with every durable change.
    pub commits: u64,
    pub store: StoreId,
}

impl Watermark {
    /// Whether a store at this watermark still has everything it had at `earlier`.
    pub fn covers(self, earlier: Watermark) -> bool {
        self.store == earlier.store && self >= earlier
    }
}
