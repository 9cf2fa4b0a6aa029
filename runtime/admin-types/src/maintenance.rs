//! Planned reboots: waves of nodes, and their maintenance reservations.

impl MaintenanceReservation {
    /// The code of the refusal that `force` overrules. It often passes by itself.
    pub const REPLICA_BEHIND: &str = "replica_behind";
    /// The code of a refusal that leaves the nodes reserved. A request with `renew` waits further for their stand-ins.
    pub const STAND_INS_PENDING: &str = "stand_ins_pending";
}

super::json! {
    /// The cluster's nodes, split into waves. The nodes of any one wave are safe to stop together.
    pub struct MaintenancePlan {
        pub waves: Vec<Vec<String>>,
    }

    #[serde(deny_unknown_fields)]
    pub struct Wave {
        pub nodes: Vec<String>,
    }

    /// The slots of the nodes that are about to stop.
    #[derive(Default)]
    pub struct StandIns {
        /// In these another node takes the new writes, so that one more failure stalls nobody.
        pub covered_slots: usize,
        /// In these, one more failure makes guests wait until a node returns.
        pub uncovered_slots: usize,
        /// Why those have no stand-in.
        pub reason: Option<String>,
    }

    /// Permission to stop some nodes. While it lasts, the cluster refuses any other that would be unsafe
    /// beside it.
    #[derive(Default)]
    #[serde(deny_unknown_fields)]
    pub struct MaintenanceReservation {
        pub nodes: Vec<String>,
        /// The maintenance reservation expires after this long, not counting the time for which its node is away.
        pub lasts_seconds: u64,
        /// Replaces the cluster's grace period for these nodes, if it is longer.
        pub grace_seconds: Option<u64>,
        /// Replaces the reservations that these nodes have, where otherwise those would refuse the request.
        #[serde(default)]
        pub renew: bool,
        /// Reserves the nodes although another replica is full or has missed writes, or stand-ins are not ready. Guests
        /// may then wait, or get an error, while they are down.
        #[serde(default)]
        pub force: bool,
        /// How long the caller has waited for the cluster to settle, as in a request for the status.
        #[serde(default)]
        pub waited_ms: u64,
    }
}
