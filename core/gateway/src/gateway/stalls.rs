//! Keeps a request that must wait for one slot from holding up requests for other slots.
//!
//! An operation has *stalled* if it waits for a fault to end: for a verification, a second replica or a good
//! copy. That may take hours. It could hold up its whole disk in two ways: by filling the scheduler's window,
//! or by keeping the disk from being quiesced for a snapshot while all new I/O is held back. So a stalled
//! piece leaves the window, and a snapshot holds back no I/O while the disk has such a piece.
//!
//! A stalled read could also keep the disk from its next host. So it is withdrawn if its client has gone, or if a
//! migration's destination waits for the disk. One that is writing a repair could still change its block, so it
//! ends with its generation instead: the disk is attached anew, and stays unclean.
//!
//! A host that resets its controller, or a VM that is paused, leaves its stalled requests behind each time, and sends them
//! again. Those that it has given up are withdrawn unless they have begun, or their copies would take all of the disk's memory.
//!
//! The gateway looks for stalled operations on a timer, which runs only while a piece waits, a disk is
//! being quiesced, or a client has left a read behind.

use std::collections::BTreeSet;

use paddock_gateway_types::IoError;
use paddock_jobs::routing::Requester;
use paddock_quorum_io::operation::target::IoTarget;
use paddock_types::{DiskId, Time};

use super::Gateway;
use super::guest_request::GuestRequest;
use crate::attachment::DiskAttachment;

impl Gateway {
    pub(super) fn watch_for_stalls(&mut self) {
        if self.review_stalls_at == Time::NEVER {
            self.review_stalls_at = self.cx.now + self.cx.tuning.retry;
        }
    }

    pub(super) fn review_stalls(&mut self) {
        self.review_stalls_at = Time::NEVER;
        self.withdraw_reads();
        let (mut flows, mut disks) = (BTreeSet::new(), BTreeSet::new());
        // On a slow link, every piece that followed would seem to stall too, until all that waits had been sent at once.
        let may_leave_window = !self.io.tracker.are_links_backed_up();
        let stalled = self.operations.stalled(&self.cx, &self.io);
        if !may_leave_window && !stalled.is_empty() && self.scheduler.has_waiting() {
            self.io.tracker.test_links(&mut self.cx);
        }
        for (_, io_target, requester) in stalled {
            if let IoTarget::Disk(token) = io_target {
                disks.insert(token.disk);
            }
            if let Requester::Guest { request, part } = requester
                && may_leave_window
                && let Some(request) = self.requests.get_mut(request)
                && let Some(weight) = request.stall(part)
            {
                self.scheduler.stall(request.flow, weight);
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
        if self.scheduler.has_waiting()
            || self.disks.values().any(DiskAttachment::is_quiescing)
            || self.reads_left_behind().next().is_some()
        {
            self.watch_for_stalls();
        }
    }

    /// Withdraws what a client has given up, as far as that only waits for a lock.
    pub(super) fn withdraw_given_up(&mut self, requests: &BTreeSet<u64>) {
        for request in self.operations.fail_unbegun(&mut self.io, requests) {
            self.requests.get_mut(request).expect("a request outlives its pieces").is_abandoned = true;
        }
    }

    /// The unanswered reads whose connection has ended, with their numbers.
    fn reads_left_behind(&self) -> impl Iterator<Item = (u64, &GuestRequest)> {
        let has_left = |client| self.clients.get(&client).is_none_or(|client| client.has_left);
        self.requests.iter().filter(move |(_, request)| !request.writes && has_left(request.client))
    }

    /// Withdraws the stalled reads that keep a disk from its next host.
    fn withdraw_reads(&mut self) {
        // A client that has shut down only its own direction may still wait for its answers, so a short fault
        // must not cost it any.
        let lease = self.cx.view.settings().lease;
        let overdue =
            self.reads_left_behind().filter(|(_, request)| self.cx.now - request.submitted_at >= lease);
        let unwanted = BTreeSet::from_iter(overdue.map(|(number, _)| number));
        if unwanted.is_empty() && !self.disks.values().any(DiskAttachment::is_quiescing) {
            return;
        }
        let is_unwanted = |requester: Requester| requester.guest_request().filter(|it| unwanted.contains(it));
        let (mut abandoned, mut disks) = (Vec::new(), BTreeSet::new());
        // The latest come first, so that the pieces that are put back keep their order.
        for (id, io_target, requester) in self.operations.stalled(&self.cx, &self.io).into_iter().rev() {
            let (disk, request) = (io_target.disk(), is_unwanted(requester));
            let is_needless = request.is_some() || self.is_in_the_way(io_target, requester);
            if !is_needless || !self.operations.is_read(id) {
                continue;
            }
            abandoned.extend(request);
            disks.insert(disk);
            match (self.operations.withdraw(&mut self.io, id), self.disks.get_mut(&disk), io_target) {
                (Some(piece), Some(attachment), _)
                    if requester.guest_request().is_some() && request.is_none() =>
                {
                    attachment.deferred.insert(0, (piece, requester));
                }
                (Some(_), ..) => self.operations.fail(requester, io_target, IoError::Fenced),
                (None, Some(attachment), IoTarget::Disk(token)) => attachment.renew(token),
                (None, ..) => {}
            }
        }
        for (&disk, attachment) in &self.disks {
            for request in attachment.deferred.iter().filter_map(|&(_, requester)| is_unwanted(requester)) {
                abandoned.push(request);
                disks.insert(disk);
            }
        }
        for request in abandoned {
            self.requests.get_mut(request).expect("a request outlives its pieces").is_abandoned = true;
        }
        for disk in disks {
            self.step_disk(disk);
        }
    }

    /// Whether the operation keeps its disk from being detached, and would not start again if it were withdrawn.
    fn is_in_the_way(&self, io_target: IoTarget, requester: Requester) -> bool {
        let IoTarget::Disk(token) = io_target else { return false };
        let Some((attachment, disk)) = self.disks.get(&token.disk).zip(self.cx.view.disk(token.disk)) else {
            return false;
        };
        match requester {
            Requester::Guest { .. } => self.cx.view.is_switching_over(disk),
            _ => attachment.must_detach(&self.cx, disk),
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
