//! Applies the steps of a levelling (levelling rule).

use paddock_types::{DriveId, Epoch, SlotId};

use super::{Change, Outcome, apply_each, require};
use crate::{MAX_LEVELLINGS_OPENED, Move, MoveKind, Refusal};

impl Change<'_> {
    /// `except` is in order.
    pub(super) fn open_levellings(&mut self, except: &[SlotId]) -> Outcome {
        let due = self.state.slots_to_level().filter(|slot| except.binary_search(slot).is_err());
        apply_each(&Vec::from_iter(due.take(MAX_LEVELLINGS_OPENED)), |&slot| {
            let seat = self.state.seat_to_level(slot).ok_or(Refusal::Stale)?;
            self.open_levelling(slot, seat);
            Ok(())
        })
    }

    /// The drive cannot read some stamps, and only a new fill can replace them. A holder keeps its seat until the
    /// other two are level, since they may be unable to do without it.
    pub(super) fn unreadable(&mut self, drive: DriveId, rejoin_epoch: Epoch, slots: &[SlotId]) -> Outcome {
        self.reporter(drive, rejoin_epoch)?;
        apply_each(slots, |&slot| {
            require(self.state.may_fill_again(drive, slot))?;
            match self.state.slot(slot).filter(|it| it.moving.is_none()).and_then(|it| it.seat_of(drive)) {
                Some(seat) => self.open_levelling(slot, seat),
                None => self.call_off(slot),
            }
            Ok(())
        })
    }

    fn open_levelling(&mut self, slot: SlotId, seat: usize) {
        let kind = MoveKind::Levelling { reported: Default::default() };
        self.state.slots.set_move(slot, Some(Move { epoch: self.epoch, seat, kind }));
        self.causes.count("levelling", "opened");
    }

    /// Whether the slot's levelling must end, now that this drive has left or rejoined.
    ///
    /// A holder that stays may have lost what it has resynced. And if it is absent while the third one is back, the
    /// joint quorum would stall guests beside two sound replicas.
    pub(super) fn upsets_levelling(&self, drive: DriveId, slot: SlotId, moving: Move) -> bool {
        let seat =
            self.state.slots.drives(slot).and_then(|homes| homes.iter().position(|&home| home == drive));
        seat.is_some_and(|seat| seat != moving.seat || self.state.is_present(drive))
    }
}
