//! Leaves a trace of a disk's last writes before the disk is sealed or detached (floor rule).
//!
//! Afterwards this gateway can log no floor for them, so a loss by both their drives would go unnoticed. It therefore
//! waits until the voters have heard those drives' watermarks. If that fails, it logs the floors of the newest writes.
//!
//! Scripts close disks faster than nodes may send heartbeats, and expect them to be free at once. So at a plain close it
//! is enough that all three replicas have the writes.

use std::task::Poll;

use paddock_membership::{Disk, Floor, Format};
use paddock_types::{BLOCK_BYTES, Time};
use paddock_wire::{FencingToken, Request, RequestBody, RequestId};

use crate::Output;
use crate::attachment::proposals::Proposals;
use crate::context::Context;
use crate::quorum::floors;
use crate::quorum::tracker::ReplicaTracker;

/// Such floors are nearly always met, and must not crowd those of lost blocks.
const MAX_FLOORS_AT_ONCE: usize = 48;
const MAX_FLOORS: usize = Floor::MAX_IN_A_LAYER * 7 / 8;

#[derive(Debug, Default)]
pub(crate) struct LastWrites {
    since: Option<Time>,
    ask_at: Time,
    proposals: Proposals,
}

impl LastWrites {
    /// Call this while nothing else keeps the disk from being sealed or detached, and again at the [deadline](Self::deadline).
    pub(crate) fn advance(&mut self, cx: &mut Context, tracker: &ReplicaTracker, disk: &Disk) -> Poll<()> {
        if cx.view.format() < Format::THIRD {
            return Poll::Ready(());
        }
        let is_plain_close =
            !cx.is_stopping && !disk.history.needs_seal() && disk.ownership.migration().is_none();
        if is_plain_close && !tracker.may_lack_writes(cx, &disk.slots()) {
            cx.floors.note_three_copies(&cx.view, disk.id);
        }
        let drives = cx.floors.unheard_drives(&cx.view, disk);
        let waited = cx.now - *self.since.get_or_insert(cx.now);
        if !drives.is_empty() && waited < cx.tuning.resend {
            // The third answer to the last write is usually on its way.
            if is_plain_close && waited < cx.tuning.catch_up_delay {
                self.ask_at = cx.now + cx.tuning.hedge_min;
            } else if self.ask_at <= cx.now {
                self.ask_at = cx.now + cx.tuning.retry;
                // The tracker must not know these requests, or it would take a drive that holds one for slow.
                let ask = RequestBody::AwaitHeartbeat { round: cx.floors.next_round() };
                let request = Request::new(RequestId(u64::MAX), &cx.view, ask);
                cx.out.extend(drives.into_iter().map(|to| Output::Request { to, request: request.clone() }));
            }
            return Poll::Pending;
        }
        let logged = Vec::from_iter(cx.view.logged_floors(disk.top));
        let mut new = cx.floors.newest_unheard(&cx.view, disk, MAX_FLOORS_AT_ONCE);
        let end = disk.size.div_ceil(BLOCK_BYTES as u64);
        new.retain(|floor| floor.blocks.end <= end && !logged.iter().any(|it| it.covers(floor)));
        new.truncate(MAX_FLOORS.saturating_sub(logged.len()));
        self.proposals
            .want(cx, floors::events(FencingToken { disk: disk.id, generation: disk.generation }, &new));
        if new.is_empty() { Poll::Ready(()) } else { Poll::Pending }
    }

    pub(crate) fn deadline(&self, now: Time) -> Option<Time> {
        Some(self.ask_at).filter(|&at| now < at).or(self.proposals.deadline())
    }
}
