//! Hands out an epoch's levellings in slices. One departure opens a levelling in every slot that it shared with this drive.
//!
//! No answer depends on a levelling's task: the seat stays as it is until the drive has reported that task's end.

use std::collections::VecDeque;

use paddock_types::{SlotId, Time};

use crate::Tuning;

#[derive(Debug, Default)]
pub(super) struct Levellings {
    /// The slots that have yet to be reviewed in this epoch, the next one first.
    unreviewed: VecDeque<SlotId>,
    resume_at: Time,
}

impl Levellings {
    /// Takes all that are open, in order. It goes on from where it was, so that frequent epochs cannot hold up the last slots.
    pub(super) fn enter_epoch(&mut self, now: Time, slots: Vec<SlotId>) {
        let done = self.unreviewed.front().map_or(0, |next| slots.partition_point(|slot| slot < next));
        (self.unreviewed, self.resume_at) = (slots.into(), now);
        self.unreviewed.rotate_left(done);
    }

    pub(super) fn take_due(&mut self, now: Time, tuning: &Tuning) -> Vec<SlotId> {
        if now < self.deadline() {
            return Vec::new();
        }
        self.resume_at = now + tuning.slice_interval;
        self.unreviewed.drain(..tuning.slots_per_slice.min(self.unreviewed.len())).collect()
    }

    pub(super) fn deadline(&self) -> Time {
        if self.unreviewed.is_empty() { Time::NEVER } else { self.resume_at }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_slot_has_its_turn_although_each_slice_is_followed_by_an_epoch() {
        let tuning = Tuning { slots_per_slice: 2, ..Tuning::default() };
        let (mut levellings, mut taken) = (Levellings::default(), Vec::new());
        for _ in 0..3 {
            levellings.enter_epoch(Time::ZERO, (0..5).map(SlotId).collect());
            taken.extend(levellings.take_due(Time::ZERO, &tuning));
            assert_eq!(levellings.take_due(Time::ZERO, &tuning), []);
        }
        assert_eq!(taken, [0, 1, 2, 3, 4, 0].map(SlotId));
    }
}
