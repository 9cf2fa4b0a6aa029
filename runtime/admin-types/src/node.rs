//! Nodes, the changes that an operator can make to them, and what each node reports about itself.

super::json! {
    pub struct Node {
        pub name: String,
        pub zone: String,
        #[serde(default = "crate::default_pool")]
        pub pool: String,
        pub weight: u32,
        /// As `host:port`.
        pub address: String,
        pub state: NodeState,
        pub intent: Intent,
        /// The epoch in which the node joined, or last rejoined.
        pub rejoin_epoch: u64,
        /// Identifies the process that joined or rejoined then. It changes when the node restarts, and not when it
        /// was only cut off.
        pub session: String,
        /// Absent unless the node is one of the voters.
        pub voter: Option<VoterState>,
        /// The number of slots of which the node is a replica.
        pub slots: u32,
        /// The number of further slots in which it stands in for a node under maintenance.
        pub stand_in_slots: usize,
        /// Whether some of its copies have yet to be rebuilt, or verified against the other replicas.
        pub rebuilding: bool,
        /// Whether another replica has a damaged block of which this node may have a good copy.
        #[serde(default)]
        pub backs_damaged_copies: bool,
        /// Whether any of its slots has two replicas in one zone, as after a change of a node's zone.
        #[serde(default)]
        pub has_zone_conflicts: bool,
        /// From the node's last heartbeat, as is the capacity.
        pub used_bytes: Option<u64>,
        pub capacity_bytes: Option<u64>,
        /// Absent unless the node is away.
        pub grace_left_seconds: Option<u64>,
        /// Absent unless the node has a maintenance reservation.
        pub maintenance_reservation_left_seconds: Option<u64>,
        /// Tells that reservation from the node's earlier and later ones. A renewal keeps it.
        pub maintenance_reservation_id: Option<u64>,
        /// The numbers of its removed drives that may still return with a last good copy. No new drive gets these.
        #[serde(default)]
        pub kept_drive_numbers: Vec<u16>,
    }

    #[derive(Copy)]
    pub enum NodeState {
        Up,
        CatchingUp,
        Away,
        Out,
    }

    /// What the operator wants of a node.
    #[derive(Copy)]
    pub enum Intent {
        Serve,
        /// Move all slots off the node, which stays a member.
        Drain,
        /// Move all slots off the node, and then take it out for good.
        Remove,
    }

    #[derive(Copy)]
    pub enum VoterState {
        Leading,
        Voting,
        /// In voter recovery: it has restarted, and may not vote until it has proof that its drive was not
        /// rolled back.
        Waiting,
        Silent,
    }

    pub enum NodeChange {
        Intent(Intent),
        Weight(u32),
        Zone(String),
        /// Refused while the node has copies.
        Pool(String),
    }

    /// Where a node has moved to.
    #[serde(deny_unknown_fields)]
    pub struct NodeAddress {
        /// As `IP:port`.
        pub address: String,
    }

    /// A node that has not joined yet.
    #[serde(deny_unknown_fields)]
    pub struct NewNode {
        pub name: String,
        /// If it is absent, the node joins the zone of its host's other nodes, or else is a zone of its own.
        pub zone: Option<String>,
        pub weight: u32,
        /// Of all its drives together. If it is absent, the mean of the other nodes' is taken.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub capacity_bytes: Option<u64>,
        /// Needed once the cluster has several pools.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub pool: Option<String>,
    }

    /// What a new node would change.
    pub struct JoinPreview {
        #[serde(flatten)]
        pub moves: Preview,
        /// How much data the cluster could then hold, counting one copy.
        #[serde(default)]
        pub room_bytes: u64,
        /// The same without the node.
        #[serde(default)]
        pub earlier_room_bytes: u64,
    }

    /// What a node tells of itself, for a support bundle. It has no key and no guest's data.
    pub struct Diagnostics {
        pub version: String,
        /// As it was when the process started, in TOML.
        pub config: String,
        /// In Prometheus's format.
        pub metrics: String,
        /// The latest lines of this process.
        pub log: String,
    }

    /// What a change will move, on top of what is moving already.
    pub struct Preview {
        /// How many copies of slots will move to another node.
        pub copies: u64,
        /// An estimate, from the space that the nodes use.
        pub bytes: u64,
        /// Whether the nodes in service afterwards could hold all the data.
        pub fits: bool,
    }

    /// Tells a reboot of a node's host from a restart of its process.
    pub struct Boot {
        /// The process that answers, as in the list of nodes.
        pub session: String,
        /// The kernel's boot id.
        pub boot_id: String,
        /// The latest format that the process understands, whatever `hold_format` says. Release 0.3.0 names none.
        #[serde(default)]
        pub newest_format: Option<u16>,
    }

    /// Where a node serves the web page.
    pub struct WebPageAddress {
        pub node: String,
        /// As `host:port`, for plain HTTP. Absent if the node has no metrics address.
        pub address: Option<String>,
    }

    /// One epoch, as one node installed it.
    pub struct EpochRecord {
        pub epoch: u64,
        pub cause: String,
        /// A hash of the members, their states and every slot's replicas. It is the same on all nodes.
        pub digest: String,
    }

    /// The progress or the result of the last scrub that an operator has started on one node.
    pub struct Scrub {
        pub node: String,
        /// Whether one was started since each drive that serves was last opened. A drive that closes forgets its result.
        pub requested: bool,
        /// Whether it is still reading.
        pub running: bool,
        pub scrubbed_bytes: u64,
        /// A scrub that is started while another runs takes that one's count over.
        pub damaged_blocks: u64,
        /// What the earlier scrubs of the node's process have found. If it grows, another has followed yours.
        #[serde(default)]
        pub earlier_damaged_blocks: u64,
        /// Whether damaged blocks are still being repaired or checked again.
        #[serde(default)]
        pub repairing: bool,
        /// Damaged blocks for which no good copy was found, up to 64.
        #[serde(default)]
        pub unrepaired_blocks: u64,
        /// The drives that these counts leave out, because they are away or have failed.
        #[serde(default)]
        pub skipped_drives: Vec<String>,
    }
}

impl VoterState {
    pub fn votes(self) -> bool {
        matches!(self, Self::Leading | Self::Voting)
    }
}
