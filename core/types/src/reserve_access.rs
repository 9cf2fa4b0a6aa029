//! Which writes may use the reserve of a store that is nearly full.

use serde::{Deserialize, Serialize};

/// How much of a store's reserve a write may use.
///
/// A read may have to write (read repair) before it can answer. So a store refuses ordinary writes a little
/// before it is really full, and keeps the rest, its *reserve*, so that a full cluster stays readable.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReserveAccess {
    /// A guest's write, which may not use the reserve.
    Ordinary,
    /// For work of unbounded size, such as a flattening, which would otherwise use up any reserve.
    HalfReserve,
    /// For writes that are already on their way to other replicas. There are few of those at any time.
    WholeReserve,
    /// As `HalfReserve` for a write that adds only metadata, and as `Ordinary` for one that adds data.
    HalfReserveForMetadata,
    /// For the copying of a move, and for a stand-in's writes that no quorum needs. They stop well short of the reserve, at
    /// [`Self::MAX_MOVE_PERCENT`].
    Move,
    /// For a stand-in's other writes, which stop at [`Self::MAX_STAND_IN_PERCENT`].
    StandIn,
}

impl ReserveAccess {
    /// Moves fill each of a store's limits only this far, which leaves the rest for guests.
    pub const MAX_MOVE_PERCENT: u64 = 90;
    /// No move takes the space up to here, so a cluster that moves have filled still has stand-ins.
    pub const MAX_STAND_IN_PERCENT: u64 = 95;
}
