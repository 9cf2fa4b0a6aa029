//! Works out what each unanswered request waits for, and warns of those that have waited long.
//!
//! The reason is derived from the gateway's state when somebody asks. A request on its way records only when
//! it was submitted, so the explanation costs nothing while all is well, and cannot disagree with the state.

use std::collections::{BTreeMap, BTreeSet};

use paddock_gateway_types::{Wait, WaitReason};
use paddock_jobs::routing::Requester;
use paddock_types::Time;

use super::Gateway;

/// After a warning, the next comes no sooner than this many times
/// [`Tuning::slow_request`](paddock_gateway_types::Tuning::slow_request).
const WARNING_INTERVAL_FACTOR: u32 = 6;
/// An outage stalls every disk for the same few reasons, so one round of warnings names only this many.
const MAX_WARNED_DISKS: usize = 4;

impl Gateway {
    /// Every request that has been submitted and not answered, oldest first, with what it waits for.
    /// Call this once [`poll`](Self::poll) has returned `None`. It goes through all outstanding work.
    pub fn waits(&self) -> Vec<Wait> {
        let mut reasons = BTreeMap::new();
        for (operation, requester) in self.operations.iter() {
            if let Requester::Guest { request, .. } = requester {
                reasons.entry(request).or_insert_with(|| operation.wait_reason(&self.cx, &self.io));
            }
        }
        for (&id, attachment) in &self.disks {
            for &(_, requester) in &attachment.deferred {
                if let (Requester::Guest { request, .. }, Some(disk)) = (requester, self.cx.view.disk(id)) {
                    reasons.entry(request).or_insert_with(|| attachment.wait_reason(&self.cx, disk));
                }
            }
        }
        let mut waits = Vec::new();
        for (number, request) in self.requests.iter() {
            let in_scheduler = || {
                if self.scheduler.is_window_full(self.cx.now, request.flow) {
                    WaitReason::Window
                } else {
                    WaitReason::Limit
                }
            };
            waits.push(Wait {
                client: request.client,
                tag: request.tag,
                export: self.scheduler.export_of(request.flow).to_owned(),
                since: request.submitted_at,
                reason: reasons.remove(&number).unwrap_or_else(in_scheduler),
            });
        }
        waits.sort_by_key(|wait| wait.since);
        waits
    }

    /// Starts the timer for [`Self::warn_of_slow_requests`], unless it is running.
    pub(super) fn watch_for_slow_requests(&mut self) {
        if self.warn_at == Time::NEVER
            && let Some(threshold) = self.cx.tuning.slow_request
        {
            self.warn_at = self.cx.now + threshold;
        }
    }

    /// Logs the oldest slow request of each of a few disks. The oldest is the one that the others tend to
    /// wait behind.
    pub(super) fn warn_of_slow_requests(&mut self) {
        self.warn_at = Time::NEVER;
        let oldest = self.requests.first().map(|(_, request)| request.submitted_at);
        let (Some(oldest), Some(threshold)) = (oldest, self.cx.tuning.slow_request) else { return };
        let now = self.cx.now;
        if now < oldest + threshold {
            self.warn_at = oldest + threshold;
            return;
        }
        self.warn_at = now + threshold * WARNING_INTERVAL_FACTOR;
        let mut slow = self.waits();
        slow.retain(|wait| wait.since + threshold <= now);
        let mut warned = BTreeSet::new();
        for wait in slow.iter().filter(|wait| warned.insert(&wait.export)).take(MAX_WARNED_DISKS) {
            tracing::warn!(
                disk = wait.export,
                seconds = (now - wait.since).as_secs(),
                slow_requests = slow.len(),
                "a request waits for {}",
                wait.reason.describe(&self.cx.view)
            );
        }
    }
}
