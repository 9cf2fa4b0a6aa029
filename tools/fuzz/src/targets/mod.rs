//! The fuzz targets, one in each module. Each has a `run` function and a list of `MILESTONES`.

pub mod consensus;
pub mod diff;
pub mod log;
pub mod membership;
pub mod nbd;
pub mod nvme;
pub mod replica;
pub mod store;
pub mod virtqueue;
