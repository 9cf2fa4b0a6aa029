//! Applies the steps of a move (joint-quorum rule): it is opened, reported, and then handed over or called
//! off.

use paddock_state_base::{Outcome, Refusal, apply_each, require};
use paddock_types::{DriveId, Epoch, SlotId, Watermark};
use rustc_hash::FxHashMap;

use super::Change;
use crate::{Move, MoveKind, Pass, PlannedMove, Rebalance, Seat, SeatChange};

/// The most moves that may be open into one drive, whatever a balancer proposes. The balancer stays far below
/// this when slots are large.
pub const MAX_MOVES_INTO_NODE: usize = 256;

impl Change<'_> {
    pub fn rebalance(&mut self, steps: &Rebalance) -> Outcome {
        let handed_over = apply_each(&steps.hand_over, |&(slot, epoch)| self.hand_over(slot, epoch));
        let called_off = self.call_off_named(&steps.call_off);
        let mut incoming = FxHashMap::from_iter(steps.open.iter().map(|step| (step.incoming_replica, 0)));
        for (slot, moving) in self.state.moves() {
            if let Some(count) = moving.incoming().and_then(|drive| incoming.get_mut(&drive)) {
                *count += usize::from(self.state.planned_move(slot).is_some());
            }
        }
        let opened = apply_each(&steps.open, |&step| {
            self.open(step, incoming.entry(step.incoming_replica).or_default())
        });
        handed_over.or(called_off).or(opened)
    }

    fn open(
        &mut self,
        step @ PlannedMove { slot, outgoing_replica, incoming_replica }: PlannedMove,
        incoming: &mut usize,
    ) -> Outcome {
        let before = self.state.slot(slot).ok_or(Refusal::Stale)?;
        require(!self.state.settings.recovery.paused && *incoming < MAX_MOVES_INTO_NODE)?;
        require(self.state.is_free_to_move(step))?;
        require(self.state.is_wanted(step) && self.state.may_open(step))?;
        let seat = before.seat_of(outgoing_replica).expect("a step that is wanted names a seat");
        self.open_move(slot, Move::fill(self.epoch, seat, incoming_replica));
        self.scratch.causes.count("move", "opened");
        *incoming += 1;
        Ok(())
    }

    pub fn moves_resynced(
        &mut self,
        drive: DriveId,
        rejoin_epoch: Epoch,
        moves: &[(SlotId, Epoch)],
        watermark: Watermark,
    ) -> Outcome {
        self.reporter(drive, rejoin_epoch)?;
        apply_each(moves, |&(slot, epoch)| {
            let moving = self.named_move(slot, epoch)?;
            let reported = self.state.slot(slot).and_then(|it| it.move_after_report_of(drive));
            let reported = reported.filter(|&it| it != moving).ok_or(Refusal::Stale)?;
            self.state.slots.report_move(slot, reported);
            // Only the steps towards a target wait for the balancer's batch.
            if reported.is_reported() && self.state.planned_move(slot).is_none() {
                self.hand_over(slot, epoch)?;
            }
            Ok(())
        })?;
        self.rely_on_report(drive, watermark);
        Ok(())
    }

    fn hand_over(&mut self, slot: SlotId, epoch: Epoch) -> Outcome {
        let moving = self.named_move(slot, epoch)?;
        require(moving.is_reported())?;
        if self.state.planned_move(slot).is_some_and(|step| !self.state.is_wanted(step)) {
            self.call_off(slot);
            return Ok(());
        }
        let (change, cause) = match moving.kind {
            MoveKind::Fill { incoming, pass: Pass::First, .. } => {
                let second = Move::fill_in(Pass::Second, self.epoch, moving.seat, incoming);
                self.open_move(slot, second);
                self.scratch.causes.count("fill", "began a second pass");
                return Ok(());
            }
            MoveKind::Fill { incoming, .. } => (SeatChange::Filled(incoming, epoch), "handed over"),
            MoveKind::Levelling { stand_in: Some(drive), .. } => {
                (SeatChange::StoodIn(drive, epoch), "got a stand-in")
            }
            MoveKind::Levelling { .. } => (SeatChange::Vacated(self.epoch), "levelled"),
        };
        self.state.slots.set_move(slot, None);
        self.change_seat(slot, moving.seat, change);
        self.scratch.causes.count("slot", cause);
        self.open_home_fill(slot);
        Ok(())
    }

    /// Begins to return a seat to its home drive, if that is running. It displaces a step towards the
    /// target, which is paced, unless the drive is to have no slots. Call this whenever it may have become due.
    pub fn open_home_fill(&mut self, id: SlotId) {
        self.open_home_fill_after(id, None);
    }

    /// If two drives wait for their seats, they take turns, since one may never be able to end its fill.
    fn open_home_fill_after(&mut self, id: SlotId, called_off: Option<DriveId>) {
        let Some(slot) = self.state.slot(id) else { return };
        let gives_way = |moving: Move| !moving.is_reported() && self.state.planned_move(id).is_some();
        let is_back = |seat: Seat| {
            self.state.awaits_home_fill(seat)
                && slot.moving.is_none_or(|moving| gives_way(moving) && self.state.is_target(seat.drive))
        };
        // A lost seat comes last, since another's drive has most of the data.
        let due = (0..slot.seats.len()).filter(|&seat| is_back(slot.seats[seat]));
        let turn = |&seat: &usize| (called_off == Some(slot.homes()[seat]), slot.seats[seat].standing);
        if let Some(seat) = due.min_by_key(turn) {
            self.open_move(id, slot.home_fill(self.epoch, seat));
            self.scratch.causes.count("fill", "opened");
        }
    }

    /// Ends the slot's move, if it has one. That is always safe, because every acknowledged write is on two
    /// of the seats as they are. A fill of a seat by its home drive follows if one is due.
    pub(super) fn call_off(&mut self, slot: SlotId) {
        if let Some(moving) = self.state.slots.moving(slot) {
            self.state.slots.set_move(slot, None);
            self.scratch.causes.count("move", "called off");
            self.open_home_fill_after(slot, moving.incoming());
        }
    }

    pub fn call_off_named(&mut self, moves: &[(SlotId, Epoch)]) -> Outcome {
        apply_each(moves, |&(slot, epoch)| {
            self.named_move(slot, epoch)?;
            self.call_off(slot);
            Ok(())
        })
    }

    /// Follows a rejoin that leaves the drive's seats unverified. A fill may have taken an orphan write from its drive,
    /// which that has now lost. A check does not look into an old copy, and so would rule the write out.
    pub(super) fn call_off_fills_from(&mut self, drive: DriveId) {
        let from_node = self.moves_near(drive).filter(|&(slot, moving)| {
            moving.incoming().is_some() && !moving.is_reported() && self.state.is_holder(drive, slot)
        });
        for (slot, _) in from_node.collect::<Vec<_>>() {
            self.call_off(slot);
        }
    }

    /// Follows every departure and rejoin of a drive. An incoming replica that restarts may have lost what it
    /// had copied, so a move never outlasts the run of the store that it was opened for.
    pub(super) fn call_off_moves_into(&mut self, drive: DriveId) {
        let into_node = self.moves_near(drive).filter(|&(slot, moving)| match moving.incoming() {
            Some(incoming) => incoming == drive,
            None => moving.stand_in() == Some(drive) || self.upsets_levelling(drive, slot, moving),
        });
        for (slot, _) in into_node.collect::<Vec<_>>() {
            self.call_off(slot);
        }
    }

    pub(super) fn named_move(&self, slot: SlotId, epoch: Epoch) -> Result<Move, Refusal> {
        self.state.slots.moving(slot).filter(|moving| moving.epoch == epoch).ok_or(Refusal::Stale)
    }
}
