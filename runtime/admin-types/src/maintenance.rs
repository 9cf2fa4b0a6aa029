super::json! {
    /// Groups of nodes that are safe to stop, one group at a time.
    pub struct MaintenancePlan {
        pub waves: Vec<Vec<String>>,
    }

    pub struct Wave {
        pub nodes: Vec<String>,
    }

    /// Leave to stop some nodes.
    pub struct MaintenanceReservation {
        pub nodes: Vec<String>,
        /// It ends by itself after this long.
        pub lasts_seconds: u64,
        /// Replaces the cluster's grace period for these nodes, if it is longer.
        pub grace_seconds: Option<u64>,
    }
}
