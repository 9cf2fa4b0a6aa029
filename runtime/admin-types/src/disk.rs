super::json! {
    pub struct Disk {
        pub name: String,
        /// In bytes.
        pub size: u64,
        /// The gateway that may write it.
        pub attached_to: Option<String>,
        /// It is attached and detached only on request, and not by opening and closing it.
        #[serde(default)]
        pub restricted: bool,
        /// A client has it open, or it is held for one. It cannot be rolled back, removed or opened elsewhere.
        #[serde(default)]
        pub in_use: bool,
        /// No client is connected, but one may reconnect, and the hold has not expired.
        pub held: bool,
        /// The hosts that it was taken from. They cannot open it until they are readmitted.
        pub barred_hosts: Vec<String>,
        pub generation: u64,
        pub limits: Limits,
        /// Oldest first.
        pub snapshots: Vec<Snapshot>,
        /// A snapshot that waits for the disk to drain, or to be clean.
        pub pending_snapshot: Option<String>,
        /// The snapshot that shows through where this disk is unwritten, as DISK@SNAPSHOT.
        pub clone_of: Option<String>,
        pub flattening: bool,
        /// The space of a deleted snapshot is being freed.
        pub coalescing: bool,
        /// A writer stopped without draining, and not every replica has been checked since.
        pub unclean: bool,
        pub migrating_to: Option<String>,
    }

    pub struct Snapshot {
        pub name: String,
        /// In bytes.
        pub size: u64,
        /// A node has compared all replicas of the snapshot, so that it no longer rests on its gateway's word.
        pub reconciled: bool,
    }

    pub struct Name {
        pub name: String,
    }

    pub struct MigrationTarget {
        /// Leave it out to call a migration off.
        pub gateway: Option<String>,
    }

    /// How fast a disk may go. A rate that is absent or zero is no limit.
    pub struct Limits {
        pub operations_per_second: Option<u64>,
        pub bytes_per_second: Option<u64>,
        /// The disk saves what it does not use, up to this many seconds' worth, and may spend it at full speed.
        #[serde(default)]
        pub burst_seconds: u64,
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
        pub replicas: Vec<String>,
        /// The node that is taking over from one of the replicas, if the slot is moving.
        pub incoming_replica: Option<String>,
    }
}
