super::json! {
    /// What has too few trusted copies left, even if every node that is away comes back.
    pub struct Loss {
        pub slots: Vec<u32>,
        /// The disks that use those slots.
        pub disks: Vec<String>,
    }
}
