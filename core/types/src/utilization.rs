//! How full a store is.

use serde::{Deserialize, Serialize};

/// How close a store is to each of its three limits, in percent, rounded up. The store refuses writes as soon
/// as it reaches any one of them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Utilization {
    pub capacity: u8,
    pub file_system: u8,
    pub objects: u8,
}

impl Utilization {
    /// Each limit's name, as status and the metrics give it, and its percentage.
    pub fn limits(self) -> [(&'static str, u8); 3] {
        let Self { capacity, file_system, objects } = self;
        [("capacity", capacity), ("file_system", file_system), ("objects", objects)]
    }
}
