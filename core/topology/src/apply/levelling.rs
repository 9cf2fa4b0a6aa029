//! Applies the steps of a levelling (levelling rule).

use paddock_state_base::{Outcome, apply_each, require};
use paddock_types::{DriveId, Epoch, NodeId, SlotId};
use rustc_hash::FxHashSet;

use super::Change;
use crate::{Levelling, MAX_LEVELLINGS_OPENED, Move, Spares};

impl Change<'_> {
    /// Both lists are in order.
    pub fn open_levellings(
        &mut self,
        except: &[SlotId],
        crowded: &[NodeId],
        surveyed: FxHashSet<SlotId>,
    ) -> Outcome {
        let spares = Spares::of(self.state, crowded);
        let due = self
            .state
            .levellings_due_with(&spares, surveyed)
            .filter(|it| except.binary_search(&it.slot).is_err());
        let (plain, others): (Vec<_>, Vec<_>) = due.partition(|it| it.is_plain);
        self.open_plain_levellings(&plain);
        for &Levelling { slot, seat, stand_in, .. } in others.iter().take(MAX_LEVELLINGS_OPENED) {
            self.open_move(slot, Move::levelling(self.epoch, seat, stand_in));
        }
        let opened = plain.len() + others.len().min(MAX_LEVELLINGS_OPENED);
        require(opened > 0)?;
        self.scratch.causes.count_many(opened, "levelling", "opened");
        Ok(())
    }

    /// The drive cannot read some stamps, and only a new fill can replace them. A holder keeps its seat until the
    /// other two are level, since they may be unable to do without it.
    pub fn unreadable(&mut self, drive: DriveId, rejoin_epoch: Epoch, slots: &[SlotId]) -> Outcome {
        self.reporter(drive, rejoin_epoch)?;
        apply_each(slots, |&slot| {
            require(self.state.may_fill_again(drive, slot))?;
            match self.state.slot(slot).filter(|it| it.moving.is_none()).and_then(|it| it.seat_of(drive)) {
                Some(seat) => {
                    self.open_move(slot, Move::levelling(self.epoch, seat, None));
                    self.scratch.causes.count("levelling", "opened");
                }
                None => self.call_off(slot),
            }
            Ok(())
        })
    }

    /// Whether the slot's levelling must end, now that this drive has left or rejoined.
    ///
    /// A holder that stays may have lost what it has resynced. And if it is absent while the third one is back, the
    /// joint quorum would stall guests beside two sound replicas.
    pub(super) fn upsets_levelling(&self, drive: DriveId, slot: SlotId, moving: Move) -> bool {
        let seat =
            self.state.slots.drives(slot).and_then(|homes| homes.iter().position(|&home| home == drive));
        let seat = seat.or_else(|| (self.state.stand_in_of(slot) == Some(drive)).then_some(moving.seat));
        seat.is_some_and(|seat| seat != moving.seat || self.state.is_present(drive))
    }
}
