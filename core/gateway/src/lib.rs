//! The gateway: turns a guest's I/O into quorum reads and writes (quorum-write, quorum-read and unclean-disk rules).
//!
//! A disk has one writer, so its gateway orders the writes itself and no replica is a primary. That
//! is why no I/O ever waits for a failure to be detected: any two replicas will do.
//!
//! One write, end to end: [`Gateway::submit`] cuts it into pieces (`guest`). When the `scheduler`
//! lets one start it becomes an `operation`, which takes its block `locks`, draws a stamp, and
//! by its `writing` asks every replica in one `round`, over the `links`. A `reading` also weighs its answers
//! in a `tally`. Around them, a `claimant` keeps the host's claim on a disk in step with its clients,
//! `attachment` makes this process the disk's writer, and `background_jobs` runs a disk's `consistency_check` in the background. The
//! gateway inside a node also carries out `transfer`s between layers, for disks that it need not have attached.
//!
//! This crate does not know how blocks are stored or resynced, nor which protocol the guest speaks.

mod attachment;
mod claimant;
mod context;
mod gateway;
mod io;
mod jobs;
mod numbered;
mod operation;
mod qos;
mod quorum;
mod tuning;
mod wait;

pub use gateway::{Gateway, Output};
pub use io::{ClientId, Ending, Export, Extent, Io, IoError, OpenError, Outcome};
pub use qos::Fairness;
pub use tuning::Tuning;
pub use wait::{CallStatus, Need, Wait, WaitReason};
