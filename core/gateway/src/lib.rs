//! The gateway: turns a guest's I/O into quorum reads and writes (R5, R6, R8).
//!
//! A disk has one writer, so its gateway orders the writes itself and no replica is a primary. That
//! is why no I/O ever waits for a failure to be detected: any two holders will do.
//!
//! One write, end to end: [`Gateway::submit`] cuts it into pieces (`guest`). When the `scheduler`
//! lets one start it becomes an `operation`, which takes its block `locks`, draws a stamp, and
//! by its `writing` asks every holder in one `round`, over the `links`. A `reading` also weighs its answers
//! in a `tally`. Around them, a `claimant` keeps the host's claim on a disk in step with its clients,
//! `attachment` makes this process the disk's writer, and `upkeep` runs a disk's `sweep` in the background. The
//! gateway inside a node also carries out `transfer`s between layers, for disks that it need not have attached.
//!
//! This crate does not know how blocks are stored or merged, nor which protocol the guest speaks.

mod attachment;
mod claimant;
mod comparison;
mod compose;
mod context;
mod gateway;
mod guest;
mod io;
mod links;
mod listing;
mod locks;
mod numbered;
mod operation;
mod operations;
mod piece;
mod proposals;
mod reading;
mod rollbacks;
mod round;
mod scheduler;
mod spread;
mod subject;
mod sweep;
mod tally;
mod transfer;
mod tuning;
mod upkeep;
mod writing;

pub use gateway::{Gateway, Output};
pub use io::{ClientId, Ending, Export, Extent, Io, IoError, OpenError, Outcome};
pub use scheduler::Fairness;
pub use tuning::Tuning;
