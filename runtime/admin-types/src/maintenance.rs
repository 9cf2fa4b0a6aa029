//! Planned reboots: waves of nodes, and their maintenance reservations.

super::json! {
    /// The cluster's nodes, split into waves. The nodes of any one wave are safe to stop together.
    pub struct MaintenancePlan {
        pub waves: Vec<Vec<String>>,
    }

    pub struct Wave {
        pub nodes: Vec<String>,
    }

    /// Permission to stop some nodes. While it lasts, the cluster refuses any other that would be unsafe
    /// beside it.
    pub struct MaintenanceReservation {
        pub nodes: Vec<String>,
        /// The maintenance reservation expires after this long.
        pub lasts_seconds: u64,
        /// Replaces the cluster's grace period for these nodes, if it is longer.
        pub grace_seconds: Option<u64>,
    }
}
