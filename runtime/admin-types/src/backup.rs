//! What a runner of backups tells the cluster.

super::json! {
    /// How one policy stands.
    #[serde(deny_unknown_fields)]
    pub struct BackupReport {
        /// No other disk is overdue for this long.
        pub valid_for_seconds: u64,
        /// How many disks are overdue.
        pub overdue: u64,
        /// The names of some of them.
        pub examples: Vec<String>,
        /// An earlier report stays, since the runner cannot reach its store.
        #[serde(default)]
        pub only_if_new: bool,
        /// Set if the report is of a mirror: how many of its disks have a source at both sites.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub split: Option<u64>,
    }
}
