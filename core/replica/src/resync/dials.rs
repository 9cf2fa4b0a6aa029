//! Spreads out the queries that make a drive dial a source.
//!
//! One epoch can give every drive work with every other. If they all dialled at once, the TLS handshakes would take the
//! threads that serve the guests for tens of milliseconds, on all replicas together.

use std::collections::BTreeMap;
use std::time::Duration;

use paddock_membership::State;
use paddock_store_api::BlockStore;
use paddock_types::{DriveId, Time};

use super::goal::Reason;
use crate::context::Context;

/// A drive that dials alone needs no longer than this for all others, however many there are.
const SPREAD: Duration = Duration::from_millis(600);
const MAX_GAP: Duration = Duration::from_millis(20);
/// The gap for each drive that dials at the same time, which bounds the rate of handshakes in the whole cluster.
const GAP_PER_DIALER: Duration = Duration::from_micros(80);
/// With more dialers, each shares its slots with fewer drives, so the gap need grow no further.
const MAX_DIALERS: usize = 600;
/// A wave or a storm of joins has at most about one in this many drives.
const DRIVES_PER_NEWCOMER: usize = 10;
/// A link that has been idle for this long may have been closed.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Debug, Default)]
pub(super) struct Dials {
    asked_at: BTreeMap<DriveId, Time>,
    next_at: Time,
}

impl Dials {
    /// Whether a query that no guest waits for may be sent now.
    pub(super) fn may_ask(&self, now: Time, source: DriveId) -> bool {
        self.next_at <= now || self.has_link(now, source)
    }

    pub(super) fn note_query(&mut self, cx: &Context<impl BlockStore>, source: DriveId, reason: Reason) {
        if !self.has_link(cx.now, source) {
            self.next_at = cx.now + gap(&cx.view, reason);
        }
        self.asked_at.insert(source, cx.now);
    }

    pub(super) fn deadline(&self, now: Time) -> Time {
        if now < self.next_at { self.next_at } else { Time::NEVER }
    }

    fn has_link(&self, now: Time, source: DriveId) -> bool {
        self.asked_at.get(&source).is_some_and(|&at| now < at + IDLE_TIMEOUT)
    }
}

fn gap(state: &State, reason: Reason) -> Duration {
    let drives = state.drives().len();
    let dialers = match reason {
        Reason::Level { .. } => drives.min(MAX_DIALERS),
        // Guests' reads make drives dial too, at a pace of their own.
        Reason::Verify { .. } => 2 * state.doubted_drives().min(MAX_DIALERS),
        _ if state.are_most_catching_up() => 2 * drives.min(MAX_DIALERS),
        _ => drives.min(MAX_DIALERS) / DRIVES_PER_NEWCOMER,
    };
    let [drives, dialers] = [drives, dialers].map(|count| u32::try_from(count).unwrap_or(u32::MAX));
    MAX_GAP.min(SPREAD / drives).max(GAP_PER_DIALER * dialers)
}
