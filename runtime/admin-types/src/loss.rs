//! Data that the cluster can no longer serve, until an operator accepts the loss.

super::json! {
    /// What accepting a loss would give up.
    pub struct Loss {
        /// The nodes that would no longer be waited for, because they are out or have lost data.
        pub nodes: Vec<String>,
        /// The slots that have too few copies left, even if every node that is away rejoins. Their
        /// blocks may go back to older data or to zeroes.
        pub slots: Vec<u32>,
        /// The disks that read from those slots, clones included. Their clients would get an error.
        pub disks: Vec<String>,
        /// The same for snapshots, each as `DISK@SNAPSHOT`.
        pub snapshots: Vec<String>,
        /// The slots in which nothing is known to be lost, but whose drives only those nodes could have verified.
        /// Their clients would go on.
        pub unverified_slots: Vec<u32>,
        /// The exceptions among those: a remaining replica may have damaged blocks, which may stay unreadable.
        pub damaged_slots: Vec<u32>,
        /// If any host is listed, the cluster has lost changes that those hosts had acted on, and no slot is listed yet.
        /// Accepting lets their drives rejoin, and delete the blocks of disks that have vanished. Ask again after that.
        #[serde(default)]
        pub hosts_with_lost_changes: Vec<String>,
        /// What to send in order to accept exactly this.
        pub acceptance: LossAcceptance,
    }

    /// Accepts a loss, unless it has changed since it was shown.
    #[serde(deny_unknown_fields)]
    pub struct LossAcceptance {
        /// The nodes for which the loss was shown. Those that are absent are removed.
        pub nodes: Vec<String>,
        /// It was shown for the slots with two whole copies.
        #[serde(default)]
        pub whole_copies: bool,
        pub fingerprint: String,
    }
}
