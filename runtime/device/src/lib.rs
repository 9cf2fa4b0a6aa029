//! Performs a store's device operations on a file or block device, from the caller's event loop. It works
//! with any [`BlockStore`](paddock_store_api::BlockStore).
//!
//! Each turn of the loop submits operations, calls [`Driver::drive`], sends the replies, and calls
//! [`Driver::drive_background`] just before it sleeps. It must not sleep while [`Driver::has_finished`].

mod block_device;
mod candidate;
pub mod direct;
mod driver;
mod eraser;
mod fault;
mod file;
mod inline;
mod lone_retries;
mod pool;
mod progress;
mod queue;
mod ring;
mod serial;
mod shared_syncs;
mod space_monitor;
mod split;
mod timings;
mod twins;

pub use candidate::{Candidate, CandidateError, MIN_DEVICE_BYTES};
pub use driver::{Backend, Driver};
pub use eraser::Eraser;
pub use fault::Fault;
pub use file::{FileError, StoreFile, is_block_device, is_no_space};
pub use progress::Progress;
pub use serial::{device_with_serial, serial_of};
pub use timings::{Timing, Timings};
pub use twins::shows_its_twins;
