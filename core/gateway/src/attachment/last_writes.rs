//! Leaves a trace of a disk's last writes before the disk is sealed or detached (floor rule).
//!
//! Afterwards this gateway can log no floor for them, so a loss by both their drives would go unnoticed. It therefore
//! waits until the voters have heard those drives' watermarks. If those are silent, it logs the floors of the newest
//! writes. If that leaves any out, it keeps the disk until the drives are heard or their writes are checked.
//!
//! It then logs the watermarks that those drives have signed, since a blackout takes what the voters have only just heard.
//!
//! Scripts close disks faster than nodes may send heartbeats, and expect them to be free at once. So a plain close only
//! asks for the heartbeats if all three replicas have the writes.

use std::task::Poll;

use paddock_gateway_types::{Context, Proposals};
use paddock_membership::{Disk, Floor, SIGNED_WATERMARKS};
use paddock_quorum_io::floors;
use paddock_quorum_io::quorum::state::QuorumIo;
use paddock_types::{BLOCK_BYTES, Time};
use paddock_wire::{Class, FencingToken};

/// Such floors are nearly always met, and must not crowd those of lost blocks.
const MAX_FLOORS_AT_ONCE: usize = 64;
const MAX_FLOORS: usize = Floor::MAX_IN_A_LAYER * 7 / 8;

#[derive(Debug, Default)]
pub(crate) struct LastWrites {
    since: Option<Time>,
    ask_at: Time,
    unheard: Option<UnheardWrites>,
    proposals: Proposals,
}

/// The writes whose drives have not been heard in time.
#[derive(Debug)]
struct UnheardWrites {
    /// They are from before this round of requests for heartbeats.
    round: u64,
    /// The floors to log.
    newest: Vec<Floor>,
    are_too_many: bool,
    /// A gateway that stops cannot go on waiting, and so logs all that there is room for.
    is_stopping: bool,
}

impl LastWrites {
    /// Call this while nothing else keeps the disk from being sealed or detached, or this [is stalled](Self::is_stalled),
    /// and again at the [deadline](Self::deadline).
    pub(crate) fn advance(&mut self, cx: &mut Context, io: &mut QuorumIo, disk: &Disk) -> Poll<()> {
        if self
            .unheard
            .as_ref()
            .is_some_and(|it| !io.floors.has_unheard_before(&cx.view, &io.progress, disk, it.round))
        {
            *self = Self::default();
        }
        if let Some(unheard) = self.unheard.as_mut().filter(|it| it.is_stopping != cx.is_stopping) {
            *unheard = UnheardWrites::of(cx, io, disk);
        }
        if self.unheard.is_none() && self.await_heartbeats(cx, io, disk).is_pending() {
            return Poll::Pending;
        }
        let unheard = self.unheard.get_or_insert_with(|| UnheardWrites::of(cx, io, disk));
        unheard.newest.retain(|floor| !is_logged(cx, disk, floor));
        let token = FencingToken { disk: disk.id, generation: disk.generation };
        self.proposals.want(cx, floors::events(token, &unheard.newest));
        if unheard.are_too_many && self.ask_at <= cx.now {
            self.ask_at = cx.now + cx.tuning.resend;
            ask_for_heartbeats(cx, io, disk);
        }
        // A gateway that stops cannot keep the disk, so the watermarks must do for the writes that are left out.
        let keeps_disk = unheard.are_too_many && !(cx.is_stopping && cx.view.has(SIGNED_WATERMARKS));
        if keeps_disk || !unheard.newest.is_empty() {
            return Poll::Pending;
        }
        io.log_watermarks(cx, disk.id);
        Poll::Ready(())
    }

    /// It is ready once the drives have been heard, or have taken too long.
    fn await_heartbeats(&mut self, cx: &mut Context, io: &mut QuorumIo, disk: &Disk) -> Poll<()> {
        let is_plain_close =
            !cx.is_stopping && !disk.history.needs_seal() && disk.ownership.migration().is_none();
        if is_plain_close && !io.tracker.may_lack_writes(cx, &disk.slots()) {
            ask_for_heartbeats(cx, io, disk);
            io.floors.note_three_copies(&cx.view, disk.id);
        }
        let waited = cx.now - *self.since.get_or_insert(cx.now);
        if io.unheard_drives(cx, disk).is_empty() || waited >= cx.tuning.resend {
            return Poll::Ready(());
        }
        // The third answer to the last write is usually on its way.
        if is_plain_close && waited < cx.tuning.catch_up_delay {
            self.ask_at = cx.now + cx.tuning.hedge_min;
        } else if self.ask_at <= cx.now {
            self.ask_at = cx.now + cx.tuning.retry;
            ask_for_heartbeats(cx, io, disk);
        }
        Poll::Pending
    }

    /// Whether this waits for a fault to end, which may take hours.
    pub(crate) fn is_stalled(&self) -> bool {
        self.unheard.as_ref().is_some_and(|it| it.are_too_many)
    }

    pub(crate) fn deadline(&self, now: Time) -> Option<Time> {
        Some(self.ask_at).filter(|&at| now < at).or(self.proposals.deadline())
    }
}

impl UnheardWrites {
    fn of(cx: &Context, io: &mut QuorumIo, disk: &Disk) -> Self {
        let most = if cx.is_stopping { MAX_FLOORS } else { MAX_FLOORS_AT_ONCE };
        let mut newest = io.floors.newest_unheard(&cx.view, &io.progress, disk, most + 1);
        let (count, end) = (newest.len(), disk.size.div_ceil(BLOCK_BYTES as u64));
        newest.truncate(most);
        newest.retain(|floor| floor.blocks.end <= end && !is_logged(cx, disk, floor));
        let room = MAX_FLOORS.saturating_sub(cx.view.logged_floors(disk.top).count());
        let are_too_many = count > most || newest.len() > room;
        newest.truncate(room);
        Self { round: io.heartbeats.next_round(), newest, are_too_many, is_stopping: cx.is_stopping }
    }
}

fn ask_for_heartbeats(cx: &mut Context, io: &mut QuorumIo, disk: &Disk) {
    let drives = io.unheard_drives(cx, disk);
    io.heartbeats.ask(cx, &drives, Class::Ordinary);
}

fn is_logged(cx: &Context, disk: &Disk, floor: &Floor) -> bool {
    cx.view.logged_floors(disk.top).any(|it| it.covers(floor))
}
