//! A load for any NBD export that checks every answer. It knows nothing of Paddock's insides.
//!
//! [`Disks`] remembers what was written to a set of exports. It runs one [`Load`] at a time, and
//! reads everything back afterwards, across any restarts of the server:
//!
//! ```no_run
//! # use paddock_load::{Area, Disks, Workload};
//! # fn main() -> Result<(), Box<dyn std::error::Error>> {
//! let mut disks = Disks::blank(["nbd+unix:///web-1?socket=/run/paddock/nbd.sock".parse()?]);
//! disks.options.area = Area::first(64 << 20);
//! disks.fill()?.assert_clean();
//! let load = disks.start(&Workload::default())?;
//! // Break something here, and watch `load.report()`.
//! load.stop().assert_clean();
//! disks.read_back()?.assert_clean();
//! # Ok(()) }
//! ```

mod disk;
mod history;
mod load;
mod report;
mod sector;
mod start;
pub mod units;
pub mod verify;
mod violation;
mod worker;
mod workload;

pub use load::{Disks, Load, allow_many_sockets};
pub use paddock_nbd_client::{self as nbd, Client, Uri};
pub use report::{Failure, Latencies, Report, Written};
pub use start::{Options, StartError};
pub use violation::{Anomaly, Violation};
pub use workload::{Area, Mix, Pace, Sizes, Workload};
