super::json! {
    pub struct Disk {
        pub name: String,
        /// In bytes.
        pub size: u64,
        /// The gateway that may write it.
        pub attached_to: Option<String>,
        pub generation: u64,
    }

    pub struct NewDisk {
        pub name: String,
        /// In bytes.
        pub size: u64,
    }

    pub struct DiskSize {
        /// In bytes.
        pub size: u64,
    }

    /// Where one byte of a disk is kept.
    pub struct Location {
        pub epoch: u64,
        pub slot: u32,
        pub holders: Vec<String>,
        /// The node that is taking over from one of the holders, if the slot is moving.
        pub newcomer: Option<String>,
    }
}
