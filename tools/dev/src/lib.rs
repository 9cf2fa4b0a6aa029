//! A real cluster on one machine: every node and gateway is its own process, with its own loopback
//! address and sparse files. `paddock dev`, the tests and the benchmarks all drive it through here.
//!
//! The folder is the only state, so any number of handles, in any number of programs, may share a cluster.
//!
//! ```no_run
//! # fn main() -> Result<(), paddock_dev::Error> {
//! use paddock_dev::{Cluster, Lifetime, Options};
//!
//! let options = Options { nodes: 9, ..Options::default() };
//! let cluster = Cluster::up("/tmp/demo", "target/release/paddock", &options, Lifetime::Handle)?;
//! cluster.kill(&cluster.manifest()?.zone("z1"))?;
//! # Ok(()) }
//! ```

mod cluster;
mod error;
mod limp;
mod loop_device;
mod manifest;
mod partition;
mod process;
mod provision;
mod readiness;
mod subnet;

pub use cluster::{Cluster, DriveMounts, Lifetime};
pub use error::Error;
pub use limp::Limp;
pub use manifest::{Drive, Gateway, Manifest, Node, Process};
pub use paddock_device::Fault;
pub use partition::{Partition, PartitionError};
pub use provision::{Options, parse_drives};

/// Is set for each process of a development cluster.
pub const TRIAL_VARIABLE: &str = "PADDOCK_DEV_PROCESS";
