//! A replica: one node's copies of its slots.
//!
//! The `service` module answers gateways and other replicas, provided that the node has completed its
//! `rejoin` and that the request passes the `fencing` checks. In the background, `resync` copies in what the
//! node lacks, `scrub` looks for damaged blocks, `damage` reports them to the cluster, and `reclaim` frees
//! what the node no longer needs.
//!
//! This crate implements the replica's side of the fencing, write-barrier, catch-up, rejoin and joint-quorum
//! rules in docs/design.md. It does not know how events are ordered, how a gateway forms its quorums, or
//! which engine is behind the [`BlockStore`](paddock_store_api::BlockStore) trait.

mod aliases;
mod background_window;
mod context;
mod counters;
mod damage;
mod emptying;
mod fair_shares;
mod fencing;
mod fill_meter;
mod job;
mod lull;
mod memo;
mod merger;
mod owed_offers;
mod pace;
mod reclaim;
mod rejoin;
mod reliance;
mod replica;
mod resync;
mod scrub;
mod service;
mod tuning;
mod unheard_writers;

pub use counters::{Counters, ResyncBytes};
pub use rejoin::Closing;
pub use replica::{Output, Replica};
pub use resync::Need;
pub use scrub::ScrubProgress;
pub use service::Caller;
pub use tuning::Tuning;
