//! Pools: sets of nodes that store their disks apart from the others.

use super::{Health, NodeCounts, SlotCounts};

/// The pool that every cluster has.
pub const DEFAULT_POOL: &str = "default";

super::json! {
    /// The fields that a status has too mean the same, for this pool alone.
    pub struct Pool {
        pub name: String,
        pub health: Health,
        pub nodes: NodeCounts,
        /// In how many zones it has nodes in service. It takes disks once these are three.
        pub zones: usize,
        pub slots: SlotCounts,
        pub disks: usize,
        pub used_bytes: u64,
        pub capacity_bytes: u64,
        pub writable_bytes: u64,
        pub provisioned_bytes: u64,
        /// Its data spreads evenly over up to this many drives.
        pub made_for_drives: u32,
        /// Its nodes are the voters and grant the leases, so every pool needs it. One pool does.
        pub votes: bool,
        pub settled: bool,
    }

    #[serde(deny_unknown_fields)]
    pub struct NewPool {
        pub name: String,
        /// The most drives that it will ever have, up to 12,000. The default is 750.
        #[serde(default)]
        pub drives: Option<u32>,
    }
}

/// A node of release 0.3.0 names no pool.
pub(crate) fn default_pool() -> String {
    DEFAULT_POOL.to_owned()
}
