//! Applies what rejoins and the drives' reports mean for their seats (rejoin rule).

use std::collections::BTreeSet;

use imbl::OrdSet;
use paddock_types::{Epoch, Losses, NodeId, SlotId, Watermark};

use super::{Change, Outcome, require};
use crate::rejoin::Verdict;
use crate::{Arrival, SeatChange};

impl Change<'_> {
    /// Gives the node's seats the standing that its drive has earned. Call this before the member is updated. Returns
    /// whether the drive has lost data.
    pub(super) fn review_seats(&mut self, node: NodeId, arrival: &Arrival) -> bool {
        let member = self.state.expect_member(node);
        let verdict = self.state.judge(arrival, member);
        if verdict == Verdict::Behind {
            self.replace_store(node, arrival);
            return true;
        }
        let lost = match &arrival.losses {
            Losses::Slots(slots) => slots.clone(),
            Losses::None | Losses::All => Vec::new(),
        };
        if verdict == Verdict::Unproven {
            self.state.slots.doubt_drive(node.drive(), self.epoch, false);
            self.call_off_fills_from(node);
        }
        if !lost.is_empty() {
            self.lose_seats(node, lost.iter().copied());
            self.state.slots.note_loss(node.drive(), None);
        }
        !lost.is_empty()
    }

    /// The node has come with another store, or one that has gone back. It loses every seat. If that store is the one
    /// that it had before, it regains those that are still lost.
    fn replace_store(&mut self, node: NodeId, arrival: &Arrival) {
        let (drive, member) = (node.drive(), self.state.expect_member(node));
        let replaced = self.state.former_store(arrival, member, self.state.doubted_at(node).is_none());
        let former = self.state.slots.former_store(drive).cloned();
        let lost = self.lose_seats(node, Vec::from_iter(self.state.slots_of(node)));
        if let Some((former, slots)) = former {
            let verdict = self.state.judge_former(arrival, former);
            for slot in slots.into_iter().filter(|_| verdict != Verdict::Behind) {
                self.put_back(node, slot, verdict);
            }
        }
        self.state.slots.note_loss(drive, replaced.map(|store| (store, lost)));
    }

    /// Whatever move the slot has was planned for a lost seat.
    fn put_back(&mut self, node: NodeId, slot: SlotId, verdict: Verdict) {
        self.change_seat_of(node, slot, SeatChange::PutBack);
        if verdict == Verdict::Unproven {
            self.change_seat_of(node, slot, SeatChange::Doubted);
        }
        self.call_off(slot);
    }

    /// Returns those of the slots in which the node held a seat.
    fn lose_seats(&mut self, node: NodeId, slots: impl IntoIterator<Item = SlotId>) -> OrdSet<SlotId> {
        let held = OrdSet::from_iter(slots.into_iter().filter(|&slot| self.state.is_holder(node, slot)));
        for &slot in &held {
            self.change_seat_of(node, slot, SeatChange::FellBehind);
        }
        held
    }

    pub(super) fn verified(
        &mut self,
        (node, rejoin_epoch): (NodeId, Epoch),
        as_of: Epoch,
        except: &[SlotId],
        watermark: Watermark,
    ) -> Outcome {
        self.reporter(node, rejoin_epoch)?;
        let except = BTreeSet::from_iter(except.iter().copied());
        require(self.state.slots.would_verify(node.drive(), as_of, &except))?;
        self.state.slots.verify_drive(node.drive(), as_of, &except);
        // The cluster now relies on what the drive has resynced, so a copy of it from before must be noticed.
        _ = self.watermark(node, watermark);
        self.causes.count("drive", "verified");
        Ok(())
    }

    /// Refuses a report unless it is of the node's latest rejoin, and no quorum has been forced since. A forced quorum
    /// uses the numbers of epochs again, so a report from before it could pass for one of a later move or mark.
    pub(super) fn reporter(&self, node: NodeId, rejoin_epoch: Epoch) -> Outcome {
        self.current(node, rejoin_epoch)?;
        require(rejoin_epoch >= self.state.forced_at())
    }

    pub(super) fn change_seat_of(&mut self, node: NodeId, slot: SlotId, change: SeatChange) {
        let seat = self.state.slot(slot).and_then(|it| it.seat_of(node)).expect("the node has a seat");
        self.change_seat(slot, seat, change);
    }

    pub(super) fn change_seat(&mut self, slot: SlotId, seat: usize, change: SeatChange) {
        self.state.slots.change(slot, seat, change, self.epoch);
        if self.state.zone_conflicts.contains(&slot) && !self.state.has_zone_conflict(slot) {
            self.state.zone_conflicts.remove(&slot);
        }
    }
}
