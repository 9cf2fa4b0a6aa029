//! The busiest disks and the slowest drives.

super::json! {
    pub struct Top {
        /// The first in the order that was asked for, over the last two seconds. Before format 4, each gateway gives five.
        pub disks: Vec<BusyDisk>,
        /// How many other disks would follow.
        #[serde(default)]
        pub other_disks: usize,
        /// The slowest first, over the last ten seconds. A drive that serves no guest is left out.
        pub drives: Vec<DrivePace>,
    }

    /// What a disk and its snapshots have done on one host. Before format 4, only the operations are known.
    pub struct BusyDisk {
        pub name: String,
        pub host: String,
        pub operations_per_second: u64,
        pub reads_per_second: Option<u64>,
        pub writes_per_second: Option<u64>,
        pub read_bytes_per_second: Option<u64>,
        pub written_bytes_per_second: Option<u64>,
        /// The mean, or the age of the oldest unanswered request if that is greater.
        pub latency_us: Option<u64>,
        #[serde(flatten)]
        pub details: Option<DiskDetails>,
    }

    /// The counts begin anew when the gateway restarts, or the disk has been idle there for an hour.
    pub struct DiskDetails {
        /// The mean over the last two seconds, if there was a read.
        pub read_latency_us: Option<u64>,
        pub write_latency_us: Option<u64>,
        /// The part of the last two seconds in which the disk's limits held requests back.
        pub limited_percent: u64,
        /// The longest that a request has taken or waited within the last hour.
        pub longest_stall_us: u64,
        /// When that was, in seconds since 1970, and to the minute.
        pub longest_stall_time: u64,
        pub reads: u64,
        pub writes: u64,
        pub read_bytes: u64,
        pub written_bytes: u64,
        pub errors: u64,
        pub limited_ms: u64,
    }

    #[derive(Copy, Default)]
    pub enum TopOrder {
        /// Operations, with every 32 KiB counted as one more.
        #[default]
        Load,
        Operations,
        Bytes,
        Latency,
        /// The longest stall within the last hour.
        Stall,
        /// The time spent at the disk's limits.
        Limited,
    }

    pub struct DrivePace {
        pub name: String,
        /// The mean time that a guest's read or write spends in the drive's store. The network is no part of it.
        pub latency_us: u32,
        pub requests_per_second: u32,
        /// Status names it in `DRIVES_SLOW`.
        pub slow: bool,
    }
}

impl BusyDisk {
    /// All that is known before format 4.
    pub fn with_only(name: String, host: String, operations_per_second: u64) -> Self {
        Self {
            name,
            host,
            operations_per_second,
            reads_per_second: None,
            writes_per_second: None,
            read_bytes_per_second: None,
            written_bytes_per_second: None,
            latency_us: None,
            details: None,
        }
    }
}
