//! When a slot may do without one of its seats (levelling rule).
//!
//! Suppose that A is absent, or has lost its data. B and C each resync from the other under the levelling's epoch,
//! and report that. An earlier write was on B or C, and so is now on both. A later one needs both. A's seat then has no
//! write that they lack, and becomes vacant. Whatever else A has is void, because A returns only by a fill.

use paddock_types::{DriveId, SlotId};
use rustc_hash::FxHashSet;

use crate::{Drive, Move, ReplicaSet, Seat, Standing, State};

/// The most levellings that one event opens, so that applying it holds up no process for long.
pub const MAX_LEVELLINGS_OPENED: usize = 8192;

impl State {
    /// The seat that a levelling would make vacant, if one may open now.
    pub fn seat_to_level(&self, slot: SlotId) -> Option<usize> {
        let slot = self.slot(slot).filter(|slot| slot.moving.is_none_or(gives_way))?;
        dispensable_seat(slot.seats, |drive| self.is_present(drive))
    }

    /// Whether the drive may begin a new fill of the slot: it is being filled, or its seat can be levelled away.
    pub fn may_fill_again(&self, drive: DriveId, slot: SlotId) -> bool {
        self.slot(slot).is_some_and(|slot| match slot.moving {
            Some(moving) => moving.incoming() == Some(drive),
            None => {
                slot.is_holder(drive)
                    && dispensable_seat(slot.seats, |it| it != drive && self.is_present(it)).is_some()
            }
        })
    }

    /// False if no slot has a seat to level. This visits no slots.
    pub fn may_need_levelling(&self) -> bool {
        let is_missed = |(drive, record): (DriveId, &Drive)| {
            let holds_seats = self.slot_count(drive) as usize > self.slots.unheld_count(drive);
            (!record.state.is_present() && holds_seats) || self.has_lost_data_on(drive)
        };
        self.drives().any(is_missed)
    }

    /// The slots that have a [seat to level](Self::seat_to_level), in order. This visits every slot in use.
    pub fn slots_to_level(&self) -> impl Iterator<Item = SlotId> {
        let absent = self.drives().filter(|(_, record)| !record.state.is_present());
        let absent = FxHashSet::from_iter(absent.map(|(drive, _)| drive));
        // A row does not show whether its whole drive is unverified, so this is only a quick first test.
        let may_be_due = move |seats| dispensable_seat(seats, |drive| !absent.contains(&drive)).is_some();
        let candidates = self.slots.stored_seats().filter(move |&(_, seats)| may_be_due(seats));
        candidates.map(|(slot, _)| slot).filter(|&slot| self.seat_to_level(slot).is_some())
    }
}

/// A seat that is lost or whose holder is absent, beside two verified holders that are present.
fn dispensable_seat(
    seats: [Seat; ReplicaSet::COPIES],
    is_present: impl Fn(DriveId) -> bool,
) -> Option<usize> {
    let is_sound = |seat: Seat| seat.standing == Standing::Verified && is_present(seat.drive);
    let mut unsound = (0..ReplicaSet::COPIES).filter(|&seat| !is_sound(seats[seat]));
    let (Some(seat), None) = (unsound.next(), unsound.next()) else { return None };
    let is_missed = seats[seat].standing == Standing::Lost
        || seats[seat].holder().is_some_and(|holder| !is_present(holder));
    is_missed.then_some(seat)
}

/// A levelling displaces a fill, unless that only awaits its handover.
fn gives_way(moving: Move) -> bool {
    moving.incoming().is_some() && !moving.is_reported()
}
