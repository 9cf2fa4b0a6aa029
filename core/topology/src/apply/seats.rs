//! Applies what rejoins and the drives' reports mean for their seats (rejoin rule).

use std::collections::BTreeSet;

use imbl::OrdSet;
use paddock_state_base::{Outcome, require};
use paddock_types::{DriveId, Epoch, Losses, SlotId, Watermark};

use super::Change;
use crate::{DriveArrival, OWED_OFFERS, SIGNED_WATERMARKS, SeatChange, Standing, Verdict};

impl Change<'_> {
    pub fn revert_seen(&mut self, drive: DriveId, rejoin_epoch: Epoch) -> Outcome {
        require(self.state.drive(drive).is_some_and(|it| it.rejoin_epoch == rejoin_epoch))?;
        require(self.state.seen_reverted.insert(drive).is_none())
    }

    /// Gives the drive's seats the standing that its drive has earned. Call this before the member is updated. Returns
    /// whether the drive has lost data.
    pub(super) fn review_seats(&mut self, drive: DriveId, arrival: &DriveArrival) -> bool {
        // A node that ran on after a revert has made up for its watermarks, and leaves notes that seem to prove it complete.
        let was_reverted = self.state.seen_reverted.remove(&drive).is_some();
        let verdict = match self.state.judge(arrival, self.state.expect_drive(drive)) {
            Verdict::Proven if was_reverted => Verdict::Unproven,
            verdict => verdict,
        };
        if verdict == Verdict::Behind {
            self.replace_store(drive, arrival, was_reverted);
            return true;
        }
        let lost = match &arrival.losses {
            Losses::Slots(slots) => slots.clone(),
            Losses::None | Losses::All => Vec::new(),
        };
        if verdict == Verdict::Unproven {
            self.state.slots.doubt_drive(drive, self.epoch, false);
            self.call_off_fills_from(drive);
            self.note_unproven_rejoin(drive, arrival);
        }
        if !lost.is_empty() {
            self.lose_seats(drive, lost.iter().copied());
            self.state.slots.record_loss(drive, None);
        }
        !lost.is_empty()
    }

    /// The drive has come with another store, or one that has gone back. It loses every seat. If that store is the one
    /// that it had before, it regains those that are still lost.
    fn replace_store(&mut self, drive: DriveId, arrival: &DriveArrival, was_reverted: bool) {
        let (drive, record) = (drive, self.state.expect_drive(drive));
        let was_verified = self.state.doubted_at(drive).is_none() && !was_reverted;
        let replaced = self.state.former_store(arrival, record, was_verified);
        let former = self.state.slots.former_store(drive).cloned();
        let is_earlier_state = self.state.is_earlier_state(arrival, drive);
        self.state.members.update_drive(drive, |record| record.is_earlier_state = is_earlier_state);
        let lost = self.lose_seats(drive, Vec::from_iter(self.state.slots_of(drive)));
        self.state.slots.change_stand_in(drive, SeatChange::FellBehind, self.epoch);
        if let Some((former, slots)) = former {
            let verdict = self.state.judge_former(arrival, former);
            for slot in slots.into_iter().filter(|_| verdict != Verdict::Behind) {
                self.put_back(drive, slot, verdict);
            }
            if verdict == Verdict::Unproven {
                self.note_unproven_rejoin(drive, arrival);
            }
        }
        self.state.slots.record_loss(drive, replaced.map(|store| (store, lost)));
    }

    fn note_unproven_rejoin(&mut self, drive: DriveId, arrival: &DriveArrival) {
        if self.state.has(SIGNED_WATERMARKS) {
            self.state
                .members
                .update_drive(drive, |it| it.note_unproven_rejoin(self.epoch, arrival.watermark));
        }
    }

    /// Whatever move the slot has was planned for a lost seat.
    fn put_back(&mut self, drive: DriveId, slot: SlotId, verdict: Verdict) {
        self.change_seat_of(drive, slot, SeatChange::PutBack);
        if verdict == Verdict::Unproven {
            self.change_seat_of(drive, slot, SeatChange::Doubted);
        }
        self.call_off(slot);
    }

    /// Returns those of the slots in which the drive held a seat.
    fn lose_seats(&mut self, drive: DriveId, slots: impl IntoIterator<Item = SlotId>) -> OrdSet<SlotId> {
        let held = OrdSet::from_iter(slots.into_iter().filter(|&slot| self.state.is_holder(drive, slot)));
        for &slot in &held {
            self.change_seat_of(drive, slot, SeatChange::FellBehind);
        }
        held
    }

    pub fn verified(
        &mut self,
        (drive, rejoin_epoch): (DriveId, Epoch),
        as_of: Epoch,
        except: &[SlotId],
        watermark: Watermark,
    ) -> Outcome {
        self.reporter(drive, rejoin_epoch)?;
        let except = BTreeSet::from_iter(except.iter().copied());
        require(self.state.slots.would_verify(drive, as_of, &except))?;
        self.state.slots.verify_drive(drive, as_of, &except);
        self.rely_on_report(drive, watermark);
        self.scratch.causes.name(self.state.drive_name(drive), "verified");
        Ok(())
    }

    pub fn verify_stand_in(&mut self, drive: DriveId, rejoin_epoch: Epoch, id: SlotId) -> Outcome {
        self.reporter(drive, rejoin_epoch)?;
        let slot = self.state.slot(id).filter(|slot| slot.stand_in() == Some(drive));
        require(slot.and_then(|slot| slot.standing_of(drive)) == Some(Standing::Unverified))?;
        self.change_seat_of(drive, id, SeatChange::Verified);
        self.scratch.causes.name(self.state.drive_name(drive), "verified");
        Ok(())
    }

    /// The cluster now relies on what the drive has resynced, so a copy of it from before must be noticed.
    pub(super) fn rely_on_report(&mut self, drive: DriveId, watermark: Watermark) {
        _ = self.watermark(drive, watermark);
        self.state.members.update_drive(drive, |record| record.last_report = record.watermark);
    }

    /// Refuses a report unless it is of the drive's latest rejoin, and no quorum has been forced since. A forced quorum
    /// uses the numbers of epochs again, so a report from before it could pass for one of a later move or doubt.
    pub(super) fn reporter(&self, drive: DriveId, rejoin_epoch: Epoch) -> Outcome {
        self.current_drive(drive, rejoin_epoch)?;
        require(rejoin_epoch >= self.state.forced_at())
    }

    pub(super) fn change_seat_of(&mut self, drive: DriveId, slot: SlotId, change: SeatChange) {
        let seat = self.state.slot(slot).and_then(|it| it.seat_of(drive)).expect("the drive has a seat");
        self.change_seat(slot, seat, change);
    }

    /// Notes the drives that are about to be left with an old copy, and that were not there for the move to ask.
    fn note_unasked(&mut self, slot: SlotId, seat: usize, change: SeatChange) {
        let successor = match change {
            SeatChange::Filled(drive, _) | SeatChange::Taken(drive, _) => Some(drive),
            SeatChange::Vacated(_) | SeatChange::StoodIn(..) => None,
            _ => return,
        };
        let Some(seat) =
            self.state.slot(slot).filter(|_| self.state.has(OWED_OFFERS)).map(|it| it.seats[seat])
        else {
            return;
        };
        let was_asked =
            seat.is_at_home() && seat.standing == Standing::Verified && self.state.is_present(seat.drive);
        let home = Some(seat.drive).filter(|&it| successor.is_some_and(|new| new != it) && !was_asked);
        let stand_in = seat.stand_in.filter(|&it| self.state.has_left_since(it, seat.since));
        for drive in home.into_iter().chain(stand_in) {
            if self.state.drive(drive).is_some_and(|it| it.owes_offers_since != Some(self.epoch)) {
                self.state.members.update_drive(drive, |it| it.owes_offers_since = Some(self.epoch));
            }
        }
    }

    pub fn offered(&mut self, drive: DriveId, rejoin_epoch: Epoch, since: Epoch) -> Outcome {
        require(self.current_drive(drive, rejoin_epoch)?.owes_offers_since == Some(since))?;
        // The drive may have lost further seats in this very entry.
        require(since < self.epoch)?;
        self.state.members.update_drive(drive, |it| it.owes_offers_since = None);
        Ok(())
    }

    pub(super) fn change_seat(&mut self, slot: SlotId, seat: usize, change: SeatChange) {
        self.note_unasked(slot, seat, change);
        self.state.slots.change(slot, seat, change, self.epoch);
        if self.state.zone_conflicts.contains(&slot) && !self.state.has_zone_conflict(slot) {
            self.state.zone_conflicts.remove(&slot);
        }
    }
}
