use serde::{Deserialize, Serialize};

/// How much of a store a write may fill. The last of it is a reserve, so that a full cluster stays readable.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReserveAccess {
    Ordinary,
    /// For work that could use up any reserve, such as a coalesce.
    HalfReserve,
    /// For writes that were already on their way, which are few at any time.
    WholeReserve,
    /// As `HalfReserve` for a write that adds only metadata, and as `Ordinary` for one that adds data.
    HalfReserveForMetadata,
}
