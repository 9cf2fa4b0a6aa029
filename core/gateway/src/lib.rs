//! The gateway: serves a guest's I/O. This crate is the state machine that callers see, and routes between the parts.
//!
//! | Part | What it does |
//! | --- | --- |
//! | [`paddock_admission`] | Admits or refuses each connection by its key, and reports what becomes of the keys. |
//! | `attachment` | Makes this process a disk's only writer, and quiesces the disk for snapshots and migrations. |
//! | `gateway` | Cuts requests into pieces, and puts their results together. |
//! | [`paddock_scheduler`] | Decides when each piece starts: within its disk's limits, and fairly among disks. |
//! | [`paddock_quorum_io`] | Takes one piece from its block lock to its result, by quorum reads and writes. |
//! | [`paddock_jobs`] | Background work: consistency checks, recoveries, and transfers between layers. |
//!
//! Comments cite the rules in `docs/design.md` by name. No part knows how blocks are stored or resynced, nor which
//! protocol the guest speaks.

mod attachment;
mod bursts;
mod gateway;
mod probes;

pub use gateway::{Gateway, Legacy, Standing};
pub use paddock_admission::Arrival;
pub use paddock_gateway_types::{
    CallStatus, ClientId, Data, Ending, Export, Extent, Fairness, Fate, Io, IoError, Need, OpenError,
    Outcome, Output, Tuning, Wait, WaitReason,
};
