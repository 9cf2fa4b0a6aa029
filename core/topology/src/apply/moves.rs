//! Applies the steps of a move (joint-quorum rule): it is opened, reported, and then handed over or called
//! off.

use paddock_state_base::{Outcome, Refusal, apply_each, require};
use paddock_types::{DriveId, Epoch, SlotId, Watermark};
use rustc_hash::FxHashMap;

use super::Change;
use crate::slot::Handover;
use crate::{MAX_LEVELLINGS_OPENED, Move, Pass, PlannedMove, Rebalance, Seat};

/// The most moves that may be open into one drive, whatever a balancer proposes. The balancer stays far below
/// this when slots are large.
pub const MAX_MOVES_INTO_NODE: usize = 256;

impl Change<'_> {
    pub fn rebalance(&mut self, steps: &Rebalance) -> Outcome {
        let handed_over = apply_each(&steps.hand_over, |&(slot, epoch)| self.hand_over(slot, epoch));
        let called_off = self.call_off_named(&steps.call_off);
        let mut incoming = FxHashMap::from_iter(steps.open.iter().map(|step| (step.incoming_replica, 0)));
        for (.., step) in self.state.planned_moves() {
            if let Some(count) = incoming.get_mut(&step.incoming_replica) {
                *count += 1;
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
        self.state.slots.prefetch(moves.iter().map(|&(slot, _)| slot));
        apply_each(moves, |&(slot, epoch)| {
            let moving = self.named_move(slot, epoch)?;
            let reported =
                self.state.replicas_of(slot).and_then(|homes| moving.after_report_of(drive, homes));
            let reported = reported.filter(|&it| it != moving).ok_or(Refusal::Stale)?;
            self.state.slots.report_move(slot, reported);
            // The steps towards a target always wait for the balancer's batch.
            if !self.scratch.holds_handovers
                && reported.is_reported()
                && self.state.planned_move(slot).is_none()
            {
                self.hand_over(slot, epoch)?;
            }
            Ok(())
        })?;
        self.rely_on_report(drive, watermark);
        Ok(())
    }

    /// The later reports of this entry hand nothing over, so that it need not make an epoch.
    pub fn hold_handovers(&mut self) {
        self.scratch.holds_handovers = true;
    }

    /// Hands over the levellings and the home drives' fills that have all their reports.
    pub fn hand_over_reported(&mut self) -> Outcome {
        let mut counts = [0; Handover::CAUSES.len()];
        self.state.slots.hand_over_absences(self.epoch, |handover| counts[handover.cause()] += 1);
        self.scratch.move_index.take();
        for (&(noun, action), many) in Handover::CAUSES.iter().zip(counts).filter(|&(_, many)| many > 0) {
            self.scratch.causes.count_many(many, noun, action);
        }
        let mut known = FxHashMap::default();
        let may_be_back = |seat: Seat| {
            let class = (seat.drive, seat.stand_in.is_some());
            *known.entry(class).or_insert_with(|| self.state.may_await_home_fill(seat))
        };
        for slot in Vec::from_iter(self.state.slots.idle_absences(may_be_back)) {
            self.open_home_fill(slot);
        }
        let others = Vec::from_iter(self.state.held_handovers().take(MAX_LEVELLINGS_OPENED));
        apply_each(&others, |&(slot, epoch)| self.hand_over(slot, epoch)).or(require(counts != [0; _]))
    }

    fn hand_over(&mut self, slot: SlotId, epoch: Epoch) -> Outcome {
        let moving = self.named_move(slot, epoch)?;
        require(moving.is_reported())?;
        if self.state.planned_move(slot).is_some_and(|step| !self.state.is_wanted(step)) {
            self.call_off(slot);
            return Ok(());
        }
        let handover = moving.handover(self.epoch);
        let (noun, action) = Handover::CAUSES[handover.cause()];
        self.scratch.causes.count(noun, action);
        match handover {
            Handover::SecondPass(second) => self.open_move(slot, second),
            Handover::Seat(change) => {
                self.state.slots.set_move(slot, None);
                self.scratch.filled_slots.extend(moving.incoming().map(|_| slot));
                self.change_seat(slot, moving.seat, change);
                self.open_home_fill(slot);
            }
        }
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
            self.state.awaits_home_fill(&slot, seat)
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
            let goes_on = !moving.is_reported() || moving.pass() == Some(Pass::First);
            moving.incoming().is_some() && goes_on && self.state.is_holder(drive, slot)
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
