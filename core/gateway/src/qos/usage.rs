//! Gives a disk's requests their [`Class`], by how much the disk has outstanding and how often it asks.

use paddock_types::Time;
use paddock_wire::Class;

use super::Fairness;

/// An idle disk may make this many requests at once.
const IDLE_BURST: u32 = 16;

#[derive(Debug, Default)]
pub(super) struct Usage {
    /// The work that was outstanding, averaged over the latest [`Fairness::memory`] requests, and multiplied by that.
    /// Neither time nor size gives a request more say, so neither a stall nor a few large requests make a disk busy.
    load_sum: u64,
    /// When the latest requests would have ended, had they come [`Fairness::idle_gap`] apart.
    active_until: Time,
}

impl Usage {
    /// Notes a request, with which the disk has `load` outstanding.
    pub(super) fn note(&mut self, now: Time, load: u64, fairness: &Fairness) {
        let most = 2 * fairness.busy_load.max(fairness.bulk_load) * fairness.memory;
        // No hiccup explains more than the whole shared window.
        let added = if load > fairness.shared_window.max(fairness.window) { most } else { load };
        self.load_sum = (self.load_sum - self.load_sum / fairness.memory + added).min(most);
        // A disk on its way from idle to busy must not pass for a quiet one, and be throttled for its own sake.
        if load <= fairness.window {
            let gap = fairness.idle_gap;
            self.active_until = (self.active_until.max(now) + gap).min(now + gap * 2 * IDLE_BURST);
        }
    }

    pub(super) fn is_busy(&self, fairness: &Fairness) -> bool {
        self.load_sum > fairness.busy_load * fairness.memory
    }

    pub(super) fn class(&self, now: Time, fairness: &Fairness) -> Class {
        let is_light = self.load_sum <= fairness.window * fairness.memory;
        if self.load_sum > fairness.bulk_load * fairness.memory {
            Class::Bulk
        } else if is_light && self.active_until > now + fairness.idle_gap * IDLE_BURST {
            Class::Quiet
        } else {
            Class::Ordinary
        }
    }
}
