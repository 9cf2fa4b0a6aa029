//! A replica: one node's copies of its slots (the fencing and write-barrier rules, R9 to R11).
//!
//! It answers gateways and other replicas (`service`), but only while its `standing` allows, and
//! behind the `fence` of epochs and generations. In the background, the `resync` brings in what it
//! lacks, `scrub` looks for damage, and `reclaim` frees what it no longer holds.
//!
//! This crate does not know how events are ordered, how a gateway forms its quorums, or how the
//! store lays out its bytes.

mod context;
mod counters;
mod damage;
mod fair_shares;
mod fencing;
mod job;
mod reclaim;
mod rejoin;
mod replica;
mod resync;
mod scrub;
mod service;
mod tuning;

pub use counters::{Counters, ResyncBytes};
pub use replica::{Output, Replica};
pub use scrub::ScrubProgress;
pub use service::Caller;
pub use tuning::Tuning;
