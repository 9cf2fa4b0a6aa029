//! How long work takes under the bounds that a seed has drawn, if every node is healthy.
//!
//! The healing phase uses these estimates to extend its deadlines for runs that are slow by construction.

use std::time::Duration;

use paddock_types::BLOCK_BYTES;

use crate::setup::Setup;

/// A write of one block counts as this much in the gateway's scheduler.
const WRITE_WEIGHT: u64 = 2;

impl Setup {
    /// The balancer's own pause between the batches of so many handovers.
    pub(super) fn time_between(&self, batches: u64) -> Duration {
        times(self.tunings.consensus.balancer.batch_interval, batches)
    }

    /// What each batch waits for besides: the incoming replica gathers its notices, and the leader spaces epochs out.
    pub(super) fn time_to_hand_over(&self, batches: u64) -> Duration {
        times(self.tunings.replica.report_delay + self.tunings.consensus.epoch_gap, batches)
    }

    /// The time to copy so many pages, given that a resync has a bounded number of them under way.
    pub(super) fn time_to_copy(&self, pages: u64) -> Duration {
        let replica = &self.tunings.replica;
        times(self.round_trip(), pages / replica.max_steps_per_task.min(replica.max_pages_per_task) as u64)
    }

    /// The time to serve a request of so many blocks. A gateway has one slice of a disk under way at a time, or
    /// more if both its scheduler and its links allow that.
    pub(super) fn time_to_serve(&self, blocks: u64) -> Duration {
        let gateway = &self.tunings.gateway;
        let allowed =
            (gateway.fairness.window / WRITE_WEIGHT).min((gateway.window_bytes / BLOCK_BYTES) as u64);
        times(self.round_trip(), blocks.div_ceil(allowed.max(gateway.fairness.slice_blocks.into())))
    }

    /// The longest that one request takes: there and back, with a read, a write and a sync of the device.
    fn round_trip(&self) -> Duration {
        (self.conditions.latency + self.hop) * 2 + self.drive_delay * 3
    }
}

fn times(span: Duration, count: u64) -> Duration {
    span * u32::try_from(count).expect("runs are short")
}
