//! The busiest disks and the slowest drives.

super::json! {
    pub struct Top {
        /// The first in the order that was asked for, over the last two seconds. None is missing in between, so the list
        /// may end before the limit, but not before its tenth disk. Before format 4, each gateway gives five.
        pub disks: Vec<BusyDisk>,
        /// How many other disks were active.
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
    }

    #[derive(Copy, Default)]
    pub enum TopOrder {
        /// Operations, with every 32 KiB counted as one more.
        #[default]
        Load,
        Operations,
        Bytes,
        Latency,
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
