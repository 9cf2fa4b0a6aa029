//! Fuzz targets. Each turns arbitrary bytes into a well-formed sequence of inputs for one part of Paddock, plays
//! it, and panics if that part does, or breaks a promise.
//!
//! `cargo xtask fuzz` runs them under libFuzzer, and this crate's tests run them on seeded bytes.

#[cfg(test)]
mod cost_of_events;
mod input;
mod storage;
mod targets;
mod values;

use std::collections::BTreeSet;

pub use targets::{consensus, diff, log, membership, nbd, nvme, replica, store, virtqueue};

/// The milestones that one run has reached, deep in the code under test. The tests require each target to reach all
/// of its `MILESTONES`, so that a target cannot quietly come to test nothing but the first refusal.
pub type Reached = BTreeSet<&'static str>;
