use serde::{Deserialize, Serialize};

/// How close a store is to each of its limits, in percent, rounded up. It refuses writes at the first that it reaches.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Utilization {
    pub capacity: u8,
    pub file_system: u8,
    pub objects: u8,
    pub extents: u8,
}

impl Utilization {
    /// Each limit's name, as status and the metrics give it, and its percentage.
    pub fn limits(self) -> [(&'static str, u8); 4] {
        let Self { capacity, file_system, objects, extents } = self;
        [("capacity", capacity), ("file_system", file_system), ("objects", objects), ("extents", extents)]
    }
}
