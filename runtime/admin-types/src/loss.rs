//! Data that the cluster can no longer serve, until an operator accepts the loss.

super::json! {
    /// The slots that have too few trusted replicas left, even if every node that is away rejoins.
    pub struct Loss {
        pub slots: Vec<u32>,
        /// The disks that use those slots.
        pub disks: Vec<String>,
    }
}
