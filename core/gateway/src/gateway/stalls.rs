//! Keeps a request that must wait for one slot from holding up requests for other slots.
//!
//! An operation has *stalled* if it waits for a fault to end: for a verifier, a second replica or a good
//! copy. That may take hours. It could hold up its whole disk in two ways: by filling the scheduler's window,
//! or by keeping the disk from being quiesced for a snapshot while all new I/O is held back. So a stalled
//! piece leaves the window, and a snapshot holds back no I/O while the disk has such a piece.
//!
//! The gateway looks for stalled operations on a timer, which runs only while a piece waits or a disk is
//! being quiesced.

use std::collections::BTreeSet;

use paddock_types::{DiskId, Time};

use super::Gateway;
use crate::attachment::DiskAttachment;
use crate::operation::table::Requester;
use crate::operation::target::IoTarget;

impl Gateway {
    pub(super) fn watch_for_stalls(&mut self) {
        if self.review_stalls_at == Time::NEVER {
            self.review_stalls_at = self.cx.now + self.cx.tuning.retry;
        }
    }

    pub(super) fn review_stalls(&mut self) {
        self.review_stalls_at = Time::NEVER;
        let (mut flows, mut disks) = (BTreeSet::new(), BTreeSet::new());
        for (io_target, requester) in self.operations.stalled(&self.cx, &self.tracker) {
            if let IoTarget::Disk(token) = io_target {
                disks.insert(token.disk);
            }
            if let Requester::Guest { request, part } = requester
                && let Some(request) = self.requests.get_mut(request)
                && let Some(weight) = request.stall(part)
            {
                self.scheduler.stall(self.cx.now, request.flow, weight);
                flows.insert(request.flow);
            }
        }
        self.postpone_quiesces(&disks);
        if !flows.is_empty() {
            // Looks again at once: the pieces that start now may be for the same slot, and a long request has
            // many windows of them.
            self.review_stalls_at = self.cx.now;
        }
        for flow in flows {
            self.start_scheduled(flow);
        }
        if self.scheduler.has_waiting() || self.disks.values().any(DiskAttachment::is_quiescing) {
            self.watch_for_stalls();
        }
    }

    fn postpone_quiesces(&mut self, stalled: &BTreeSet<DiskId>) {
        let mut changed = Vec::new();
        for (&id, attachment) in &mut self.disks {
            if attachment.postpone_quiesce(stalled.contains(&id)) {
                changed.push(id);
            }
        }
        for disk in changed {
            self.step_disk(disk);
        }
    }
}
