//! Spreads out the queries that make a drive dial a source.
//!
//! One epoch can give every drive work with every other. If they all dialled at once, the TLS handshakes would take the
//! threads that serve the guests for tens of milliseconds, on all replicas together.

use std::collections::BTreeMap;
use std::time::Duration;

use paddock_store_api::BlockStore;
use paddock_types::{DriveId, Time};

use crate::context::Context;

/// A drive needs no longer than this to dial all others, however many there are.
const SPREAD: Duration = Duration::from_millis(600);
const MAX_GAP: Duration = Duration::from_millis(20);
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

    pub(super) fn note_query(&mut self, cx: &Context<impl BlockStore>, source: DriveId) {
        if !self.has_link(cx.now, source) {
            let drives = u32::try_from(cx.view.drives().len()).unwrap_or(u32::MAX);
            self.next_at = cx.now + MAX_GAP.min(SPREAD / drives);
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
