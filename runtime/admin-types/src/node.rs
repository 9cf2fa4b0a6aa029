super::json! {
    pub struct Node {
        pub name: String,
        pub zone: String,
        pub weight: u32,
        /// As `host:port`.
        pub address: String,
        pub state: NodeState,
        pub intent: Intent,
        /// The epoch of its join or latest return.
        pub rejoin_epoch: u64,
        /// Only if it is one of the few that order events.
        pub voter: Option<VoterState>,
        /// How many slots it holds.
        pub slots: u32,
        /// As of its last heartbeat, like the capacity.
        pub used_bytes: Option<u64>,
        pub capacity_bytes: Option<u64>,
        /// Only while it is away.
        pub grace_left_seconds: Option<u64>,
        /// Only while it is reserved for maintenance.
        pub maintenance_reservation_left_seconds: Option<u64>,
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
        /// Hand every slot over, and stay a member.
        Drain,
        /// Hand every slot over, then go out for good.
        Remove,
    }

    #[derive(Copy)]
    pub enum VoterState {
        Leading,
        Voting,
        /// Restarted, and waiting to learn that its disk can do no harm.
        Waiting,
        Silent,
    }

    pub enum NodeChange {
        Intent(Intent),
        Weight(u32),
        Zone(String),
    }

    /// A node that is yet to join.
    pub struct NewNode {
        pub name: String,
        /// Without one, it is a zone of its own.
        pub zone: Option<String>,
        pub weight: u32,
    }

    /// What a change will move, on top of what is moving already.
    pub struct Preview {
        /// Copies of slots that change their replica.
        pub copies: u64,
        /// An estimate, from the space that the nodes use.
        pub bytes: u64,
        /// Whether the nodes in service afterwards could hold all the data.
        pub fits: bool,
    }

    pub struct WebPageAddress {
        pub node: String,
        /// As `host:port`, for plain HTTP. Absent if the node has no metrics address.
        pub address: Option<String>,
    }

    pub struct EpochRecord {
        pub epoch: u64,
        pub cause: String,
        /// Covers the members, their states and every slot's replicas.
        pub digest: String,
    }

    /// One node's current pass over its store, or else its last.
    pub struct Scrub {
        pub node: String,
        /// Whether a pass that was asked for is still reading.
        pub running: bool,
        pub scrubbed_bytes: u64,
        pub damaged_blocks: u64,
        /// Whether damage is still being repaired, or looked at again.
        #[serde(default)]
        pub repairing: bool,
        /// Damaged blocks for which no good copy was found, up to 64.
        #[serde(default)]
        pub unrepaired_blocks: u64,
    }

}

impl VoterState {
    pub fn votes(self) -> bool {
        matches!(self, Self::Leading | Self::Voting)
    }
}
