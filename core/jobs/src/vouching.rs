//! Vouches for a drive that has come back unverified, in a slot where no running drive can verify it (rejoin rule).
//!
//! Every answer carries the drive's watermark. So the disk's gateway knows one that covers every write of the disk which
//! the drive has acknowledged. It sends that to the drive, which knows whether it has come back with as much.

use std::collections::BTreeMap;

use paddock_gateway_types::Context;
use paddock_membership::{Disk, Excerpt, Standing};
use paddock_quorum_io::quorum::state::QuorumIo;
use paddock_types::{DriveId, Epoch, Position, SlotId, Time, Watermark};
use paddock_wire::{FencingToken, RequestBody};

#[derive(Debug, Default)]
pub struct Vouching {
    /// Since when the disk has been attached here. A watermark from before may not cover another gateway's writes.
    attached_at: Option<(Position, Epoch)>,
    /// The unverified seats that this gateway can vouch for.
    seats: BTreeMap<(SlotId, DriveId), Option<Watermark>>,
    send_at: Time,
}

impl Vouching {
    pub fn observe(&mut self, cx: &Context, is_attached: bool) {
        if is_attached {
            self.attached_at.get_or_insert((cx.view.position(), cx.view.epoch()));
        } else {
            *self = Self::default();
        }
    }

    pub fn is_empty(&self) -> bool {
        self.seats.is_empty()
    }

    /// Notes the seats that were verified in the `earlier` view, and whose drives have rejoined since. Unless one of those
    /// drives `is_doubted` there is nothing to vouch for, and guests need not wait for a look at every slot of large disks.
    pub fn note_rejoins(
        &mut self,
        cx: &Context,
        io: &QuorumIo,
        earlier: &Excerpt,
        disk: &Disk,
        is_doubted: bool,
    ) {
        // A stand-in that had acknowledged nothing at its last rejoin may have done so since.
        let boot_in = |state: &Excerpt, drive| state.drive(drive).map(|it| it.rejoin_epoch);
        self.seats.retain(|&(_, drive), seen| {
            seen.is_some() || boot_in(earlier, drive) == boot_in(&cx.view, drive)
        });
        // A dead gateway's writes and a transfer's may have been acknowledged after the last answer to this gateway.
        let has_no_other_writer = |it: &Disk| !it.unclean && it.history.transfers().next().is_none();
        let Some((position, epoch)) = self.attached_at.filter(|_| is_doubted) else { return };
        if !has_no_other_writer(disk) || !earlier.disk(disk.id).is_some_and(has_no_other_writer) {
            return;
        }
        for slot in disk.slots() {
            for seat in earlier.slot(slot).into_iter().flat_map(|it| it.seats) {
                let drive = seat.occupant();
                let [boot, next] = [earlier, &cx.view].map(|it| boot_in(it, drive));
                if seat.standing != Standing::Verified || boot == next {
                    continue;
                }
                // A stand-in that came after the attachment has acknowledged writes only to this gateway.
                let has_only_own_writes =
                    seat.stand_in.is_some() && seat.since > epoch && disk.history.rewritten_at <= position;
                let last_seen = io.progress.last_seen(drive).filter(|(seen, _)| Some(seen.boot) >= boot);
                let is_late_enough =
                    last_seen.is_some_and(|(_, at)| at >= position.max(disk.history.rewritten_at));
                if (has_only_own_writes || is_late_enough)
                    && last_seen.is_none_or(|(it, _)| Some(it.boot) == boot)
                {
                    self.seats.insert((slot, drive), last_seen.map(|(seen, _)| seen));
                }
            }
        }
    }

    /// Vouches where a slot waits for that. Returns when to call this again.
    pub fn advance(&mut self, cx: &mut Context, io: &mut QuorumIo, disk: &Disk) -> Option<Time> {
        if self.send_at <= cx.now && !self.seats.is_empty() {
            self.send_at = cx.now + cx.tuning.repropose;
            self.seats.retain(|&(slot, drive), _| {
                cx.view.slot(slot).and_then(|it| it.standing_of(drive)) == Some(Standing::Unverified)
            });
            let token = FencingToken { disk: disk.id, generation: disk.generation };
            for (&(slot, drive), &last_seen) in &self.seats {
                if cx.view.is_stalled(slot) && cx.view.is_present(drive) {
                    io.tracker.notify(cx, drive, RequestBody::Vouch { token, slot, last_seen });
                }
            }
        }
        (!self.seats.is_empty()).then_some(self.send_at)
    }
}
