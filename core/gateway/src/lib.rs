//! The gateway: turns a guest's I/O into quorum reads and writes.
//!
//! Each block is a single-writer register replicated on three nodes, in the manner of Attiya, Bar-Noy and
//! Dolev ("Sharing memory robustly in message-passing systems", 1995). A disk has one writer, so its gateway
//! numbers the writes itself and no replica is a primary. That is why no I/O waits for a failure to be
//! detected: any two replicas will do.
//!
//! | Module | What it does |
//! | --- | --- |
//! | `gateway` | The state machine that callers see. It cuts requests into pieces, and routes between the rest. |
//! | `qos` | Decides when each piece starts: within its disk's limits, and fairly among disks. |
//! | `operation` | Takes one piece from its block lock to its result. |
//! | `quorum` | Reads from and writes to the replicas of one slot. `quorum::read` explains the read path. |
//! | `admission` | Admits or refuses each connection by its key, and reports what becomes of the keys. |
//! | `attachment` | Makes this process a disk's only writer, and quiesces the disk for snapshots and migrations. |
//! | `jobs` | Background work: consistency checks, and transfers between layers. |
//!
//! Comments cite the rules in `docs/design.md` by name. This crate does not know how blocks are stored or
//! resynced, nor which protocol the guest speaks.

mod admission;
mod attachment;
mod context;
mod gateway;
mod io;
mod jobs;
mod numbered;
mod object_map;
mod operation;
mod probes;
mod qos;
mod quorum;
mod tuning;
mod wait;

pub use admission::{AdmissionNotes, Admitted, Past};
pub use gateway::{Gateway, Output};
pub use io::{ClientId, Ending, Export, Extent, Fate, Io, IoError, OpenError, Outcome};
pub use qos::Fairness;
pub use tuning::Tuning;
pub use wait::{CallStatus, Need, Wait, WaitReason};
