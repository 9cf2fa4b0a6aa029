//! Fuzz targets. Each turns any bytes into a well-formed story for one part of Paddock, plays it, and
//! panics if that part does, or breaks a promise.
//!
//! `cargo xtask fuzz` runs them under libFuzzer, and this crate's tests run them on seeded bytes.

mod input;
mod storage;
mod targets;
mod values;

use std::collections::BTreeSet;

pub use targets::{consensus, diff, membership, nbd, replica, store, virtqueue};

/// The places deep in its subject that one run got to. The tests require each target to reach all of its
/// `MILESTONES`, so that a target cannot quietly come to test nothing but the first refusal.
pub type Reached = BTreeSet<&'static str>;
