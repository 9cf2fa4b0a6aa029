//! How often heartbeats are sent, and how far clocks may differ.

use std::time::Duration;

use paddock_membership::State;

pub(super) const HEARTBEATS_PER_LEASE: u32 = 8;
/// A voter hears every process, which is costly in a large cluster. For each so many running processes, a
/// process that is no voter skips one more heartbeat after each that was answered.
const PROCESSES_PER_SKIPPED_HEARTBEAT: usize = 400;
/// With no more skipped than this, at least half of a lease is always left.
const MAX_SKIPPED_HEARTBEATS: u32 = 2;

pub fn heartbeat_interval(state: &State) -> Duration {
    state.settings().lease / HEARTBEATS_PER_LEASE
}

pub(super) fn skippable_heartbeats(state: &State) -> u32 {
    u32::try_from(state.paced_processes() / PROCESSES_PER_SKIPPED_HEARTBEAT)
        .map_or(MAX_SKIPPED_HEARTBEATS, |count| count.min(MAX_SKIPPED_HEARTBEATS))
}

/// How long to wait until another process has certainly counted `span`, given that clocks run at slightly
/// different rates.
pub fn with_margin(span: Duration) -> Duration {
    span + span / 16
}
