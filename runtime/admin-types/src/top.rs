//! The busiest disks and the slowest drives.

super::json! {
    pub struct Top {
        /// The busiest first, over the last two seconds. Each gateway reports its five busiest.
        pub disks: Vec<BusyDisk>,
        /// The slowest first, over the last ten seconds. A drive that serves no guest is left out.
        pub drives: Vec<DrivePace>,
    }

    pub struct BusyDisk {
        pub name: String,
        pub host: String,
        pub operations_per_second: u32,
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
