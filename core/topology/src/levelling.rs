//! When a slot may do without one of its seats (levelling rule).
//!
//! Suppose that A is absent, or has lost its data. B and C each resync from the other under the levelling's epoch,
//! and report that. An earlier write was on B or C, and so is now on both. A later one needs both. A's seat then has no
//! write that they lack, and becomes vacant. Whatever else A has is void, because A returns only by a fill.

use paddock_state_base::{Feature, Format};
use paddock_types::{DriveId, Epoch, Seats, SlotId};
use rustc_hash::FxHashSet;

use crate::{Drive, MemberState, Move, Reach, ReplicaSet, Seat, Slot, Spares, Standing, Topology};

/// The slot table keeps [plain](Levelling::is_plain) absences apart, where each step is cheap.
const PLAIN_ABSENCES: Feature = Feature::since(Format::FOURTH);

/// The most levellings that one event opens beside the plain ones, so that applying it holds up no process for long.
pub const MAX_LEVELLINGS_OPENED: usize = 8192;

/// A levelling that may open.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Levelling {
    pub slot: SlotId,
    pub seat: usize,
    pub stand_in: Option<DriveId>,
    /// The home drives hold all seats, none of them has lost data, and the slot has no move.
    pub is_plain: bool,
}

impl Topology {
    /// The seat that a levelling would make vacant, if one may open now.
    pub fn seat_to_level(&self, slot: SlotId) -> Option<usize> {
        self.levelling_in(slot, &Spares::default()).map(|levelling| levelling.seat)
    }

    /// The epoch since which the slot has done without a drive, whose seat is vacant or has a stand-in.
    pub fn levelled_in(&self, slot: SlotId) -> Option<Epoch> {
        self.slots.levelled_in(slot)
    }

    /// Whether the drive may begin a new fill of the slot: it is being filled, or its seat can be levelled away.
    pub fn may_fill_again(&self, drive: DriveId, slot: SlotId) -> bool {
        self.slot(slot).is_some_and(|slot| match slot.moving {
            Some(moving) => moving.incoming() == Some(drive),
            None => {
                slot.is_holder(drive)
                    && slot.seat_of(drive).is_some_and(|it| self.can_do_without(slot.seats, it))
            }
        })
    }

    /// False if no levelling is due. This visits no slots.
    pub fn may_need_levelling(&self) -> bool {
        self.has_failed_stand_ins()
            || self.drives().any(|(drive, record)| self.may_be_levelled_away(drive, record))
    }

    /// In order of slot. This visits every slot in use.
    ///
    /// `surveyed` are the slots in which a job needs an answer from every holder.
    pub fn levellings_due_with(
        &self,
        spares: &Spares,
        surveyed: FxHashSet<SlotId>,
    ) -> impl Iterator<Item = Levelling> {
        let homes = self.drives().filter(|&(drive, record)| self.may_be_levelled_away(drive, record));
        let homes = FxHashSet::from_iter(homes.map(|(drive, _)| drive));
        let unsettled = FxHashSet::from_iter(self.unsettled_stand_ins(&homes));
        let candidates = self.slots().filter(move |(slot, drives)| {
            unsettled.contains(slot)
                || (drives.iter().any(|it| homes.contains(it)) && self.stand_in_of(*slot).is_none())
        });
        candidates.filter_map(move |(slot, _)| self.levelling_for(slot, spares, surveyed.contains(&slot)))
    }

    pub fn levelling_in(&self, id: SlotId, spares: &Spares) -> Option<Levelling> {
        self.levelling_for(id, spares, false)
    }

    fn levelling_for(&self, id: SlotId, spares: &Spares, awaits_survey: bool) -> Option<Levelling> {
        // Afterwards every write needs both other drives, so their links must be sound.
        let is_in_the_way = |homes: Seats<DriveId>, seat: Seat| {
            let wanted = |drive| if drive == seat.drive { Reach::CutOff } else { Reach::Whole };
            seat.holder() == Some(seat.drive) && homes.into_iter().all(|it| self.reach_of(it) == wanted(it))
        };
        let slot = self.slot(id).filter(|slot| slot.moving.is_none_or(gives_way))?;
        slot.seats.into_iter().enumerate().find_map(|(nth, seat)| {
            let stand_in = self.wants_stand_in(seat).then(|| spares.pick(id, slot.homes(), nth)).flatten();
            let is_missed = self.is_missed(seat) || (awaits_survey && is_in_the_way(slot.homes(), seat));
            let is_due = (stand_in.is_some() || is_missed) && self.can_do_without(slot.seats, nth);
            is_due.then(|| Levelling { slot: id, seat: nth, stand_in, is_plain: self.is_plain(slot) })
        })
    }

    fn is_plain(&self, slot: Slot) -> bool {
        self.has(PLAIN_ABSENCES)
            && slot.moving.is_none()
            && slot.seats.iter().all(|seat| seat.is_at_home() && !self.has_lost_data_on(seat.drive))
    }

    /// A stand-in makes way for the drive that is to replace its home drive, which may be the stand-in itself.
    fn is_missed(&self, seat: Seat) -> bool {
        match (seat.stand_in, seat.holder()) {
            (Some(_), _) => self.has_failed_stand_in(seat) || self.is_out(seat.drive),
            (None, Some(holder)) => !self.is_present(holder),
            (None, None) => seat.standing == Standing::Lost,
        }
    }

    /// Whether both other seats are verified, and held by their home drives, which are present.
    fn can_do_without(&self, seats: Seats<Seat>, seat: usize) -> bool {
        let is_sound =
            |it: Seat| it.standing == Standing::Verified && it.is_at_home() && self.is_present(it.drive);
        (0..ReplicaSet::COPIES).all(|other| other == seat || is_sound(seats[other]))
    }

    fn may_be_levelled_away(&self, drive: DriveId, record: &Drive) -> bool {
        let unheld = || self.slots.unheld_count(drive);
        (!record.state.is_present() && self.slot_count(drive) as usize > unheld())
            || self.has_lost_data_on(drive)
            || self.is_stopping(drive)
            || self.is_cut_off(drive)
            || (record.state == MemberState::Out && unheld() > 0 && self.stand_in_count() > 0)
    }

    /// The slots whose stand-ins may have to go. No other slot that has one can be levelled.
    fn unsettled_stand_ins(&self, homes: &FxHashSet<DriveId>) -> impl Iterator<Item = SlotId> {
        let is_unfit = |drive, since| self.has_left_since(drive, since) || !self.may_stand_in(drive);
        let unfit = self.slots.stand_ins_where(is_unfit).flat_map(|it| self.stand_in_slots(it));
        unfit.chain(homes.iter().filter(|&&it| self.is_out(it)).flat_map(|&it| self.unheld_slots(it)))
    }

    fn has_failed_stand_ins(&self) -> bool {
        self.slots.stand_ins_where(|drive, since| self.has_left_since(drive, since)).next().is_some()
    }
}

/// A levelling displaces a fill, unless that only awaits its handover.
fn gives_way(moving: Move) -> bool {
    moving.incoming().is_some() && !moving.is_reported()
}
