//! The drives of the nodes.

use super::NodeState;

super::json! {
    pub struct Drive {
        /// Its node's name and its number, as in `n2/3`. A replacement for a failed drive inherits it.
        pub name: String,
        pub node: String,
        pub number: u16,
        pub state: NodeState,
        /// Whether it should be replaced: it has had errors, or has hung or been missing for too long.
        pub failed: bool,
        /// It has returned after `accept-loss` gave it up, and stays out, unchanged, until it is released.
        #[serde(default)]
        pub awaits_release: bool,
        /// Why its running node does without it, if the node knows.
        pub problem: Option<String>,
        /// Whether its data is being moved off, after which it is no longer listed.
        pub being_removed: bool,
        /// Where its node last found it.
        pub path: String,
        pub serial: Option<String>,
        /// Decides its share of the data.
        pub size_bytes: u64,
        /// From its node's last heartbeat.
        pub used_bytes: Option<u64>,
        /// The number of slots of which it is a replica.
        pub slots: u32,
        /// Whether some of its copies have yet to be rebuilt, or verified against the other replicas.
        pub rebuilding: bool,
        /// Whether its data is encrypted at rest.
        #[serde(default)]
        pub encrypted: bool,
        /// Whether it is being emptied, erased, formatted with a new key, and filled again.
        #[serde(default)]
        pub being_encrypted: bool,
        /// Whether only the last of those steps is left.
        #[serde(default)]
        pub refilling: bool,
        /// Changes whenever it is formatted anew, as for a change of its key.
        #[serde(default)]
        pub store_id: String,
    }

    /// A blank block device or a folder on the host of the node that is asked. It may also be a drive of that node
    /// which has failed, moved or grown, and is then opened again.
    #[serde(deny_unknown_fields)]
    pub struct NewDrive {
        /// Absolute.
        pub path: String,
        /// The most data to store. If it is absent, that is the device's size, or 90% of the folder's file system.
        pub capacity_bytes: Option<u64>,
    }

    /// By how much a drive would add to its node's size.
    #[serde(deny_unknown_fields)]
    pub struct Growth {
        pub bytes: u64,
    }

    #[derive(Copy, Default)]
    pub struct DriveCounts {
        pub up: usize,
        pub failed: usize,
    }
}

impl Drive {
    pub fn is_present(&self) -> bool {
        matches!(self.state, NodeState::Up | NodeState::CatchingUp)
    }
}
