//! When a slot may do without one of its seats (levelling rule).
//!
//! Suppose that A is absent, or has lost its data. B and C each resync from the other under the levelling's epoch,
//! and report that. An earlier write was on B or C, and so is now on both. A later one needs both. A's seat then has no
//! write that they lack, and becomes vacant. Whatever else A has is void, because A returns only by a fill.

use itertools::Itertools;
use paddock_state_base::{Feature, Format};
use paddock_types::{DriveId, Epoch, NodeId, Seats, SlotId};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::{Drive, Move, Reach, ReplicaSet, Seat, Spares, Standing, Topology, UNPLANNED_STAND_INS};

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

/// All that the choice of a levelling asks about one seat.
#[derive(Clone, Copy)]
struct SeatFacts {
    wants_stand_in: bool,
    is_missed: bool,
    is_sound: bool,
    is_plain: bool,
    /// Its home drive is no target any more, so the slot is to move.
    is_to_move: bool,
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
                    && slot
                        .seat_of(drive)
                        .is_some_and(|it| can_do_without(slot.seats.map(|it| self.is_sound(it)), it))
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
        let unsettled = self.unsettled_stand_ins(&homes, spares).sorted();
        let of_homes = self.slots.of_drives(&homes).into_iter().filter(|&it| self.stand_in_of(it).is_none());
        // Nearly all seats are verified and at home, and those of one drive are then alike.
        let mut known = FxHashMap::default();
        let mut facts_of = move |seat: Seat| match seat {
            Seat { drive, stand_in: None, standing: Standing::Verified, .. } => {
                *known.entry(drive).or_insert_with(|| self.facts_of(seat))
            }
            _ => self.facts_of(seat),
        };
        let candidates = of_homes.merge(unsettled).dedup();
        candidates
            .filter_map(move |slot| self.levelling_for(slot, &mut facts_of, spares, surveyed.contains(&slot)))
    }

    pub fn levelling_in(&self, id: SlotId, spares: &Spares) -> Option<Levelling> {
        self.levelling_for(id, |seat| self.facts_of(seat), spares, false)
    }

    fn levelling_for(
        &self,
        id: SlotId,
        mut facts_of: impl FnMut(Seat) -> SeatFacts,
        spares: &Spares,
        awaits_survey: bool,
    ) -> Option<Levelling> {
        // Afterwards every write needs both other drives, so their links must be sound.
        let is_in_the_way = |homes: Seats<DriveId>, seat: Seat| {
            let wanted = |drive| if drive == seat.drive { Reach::CutOff } else { Reach::Whole };
            seat.holder() == Some(seat.drive) && homes.into_iter().all(|it| self.reach_of(it) == wanted(it))
        };
        let slot = self.slot(id).filter(|slot| slot.moving.is_none_or(gives_way))?;
        let facts = [facts_of(slot.seats[0]), facts_of(slot.seats[1]), facts_of(slot.seats[2])];
        let is_plain = slot.moving.is_none() && facts.iter().all(|it| it.is_plain);
        (0..ReplicaSet::COPIES).find_map(|nth| {
            let blocks_move = |it: &DriveId| facts[nth].is_to_move && self.would_block_move(id, *it);
            let is_crowded = slot.seats[nth].stand_in.is_some_and(|it| spares.is_crowded(it))
                && self.needs_cover(slot.seats[nth].drive);
            let stand_in = (facts[nth].wants_stand_in || is_crowded)
                .then(|| spares.pick(id, slot.homes(), nth))
                .flatten();
            let stand_in = stand_in.filter(|it| !blocks_move(it));
            let is_missed = facts[nth].is_missed
                || slot.seats[nth].stand_in.as_ref().is_some_and(blocks_move)
                || (awaits_survey && is_in_the_way(slot.homes(), slot.seats[nth]));
            let is_due =
                (stand_in.is_some() || is_missed) && can_do_without(facts.map(|it| it.is_sound), nth);
            is_due.then_some(Levelling { slot: id, seat: nth, stand_in, is_plain })
        })
    }

    fn facts_of(&self, seat: Seat) -> SeatFacts {
        SeatFacts {
            wants_stand_in: self.wants_stand_in(seat),
            is_missed: self.is_missed(seat),
            is_sound: self.is_sound(seat),
            is_plain: self.has(PLAIN_ABSENCES) && seat.is_at_home() && !self.has_lost_data_on(seat.drive),
            is_to_move: self.has(UNPLANNED_STAND_INS) && !self.is_target(seat.drive),
        }
    }

    /// A stand-in makes way for the drive that is to replace its home drive, which may be the stand-in itself.
    fn is_missed(&self, seat: Seat) -> bool {
        match (seat.stand_in, seat.holder()) {
            (Some(_), _) => self.has_failed_stand_in(seat) || self.is_out(seat.drive),
            (None, Some(holder)) => !self.is_present(holder),
            (None, None) => seat.standing == Standing::Lost,
        }
    }

    /// Whether the stand-in is in a zone to which the slot is to move.
    fn would_block_move(&self, slot: SlotId, stand_in: DriveId) -> bool {
        let homes = self.replicas_of(slot);
        let is_new = |node: &NodeId| homes.into_iter().flatten().all(|it| it.host() != *node);
        let mut incoming = self.target_nodes(slot, homes).into_iter().flatten().filter(is_new);
        incoming.any(|node| self.expect_member(node).zone == self.host_of(stand_in).zone)
    }

    /// Whether the seat is verified, and held by its home drive, which is heard.
    pub(crate) fn is_sound(&self, seat: Seat) -> bool {
        seat.standing == Standing::Verified && seat.is_at_home() && self.is_heard(seat.drive)
    }

    fn may_be_levelled_away(&self, drive: DriveId, record: &Drive) -> bool {
        let unheld = || self.slots.unheld_count(drive);
        (!record.state.is_present() && self.slot_count(drive) as usize > unheld())
            || self.has_lost_data_on(drive)
            || self.needs_cover(drive)
            || self.is_cut_off(drive)
            || (self.stand_in_count() > 0 && !self.is_target(drive) && unheld() > 0)
    }

    /// The slots whose stand-ins may have to go. No other slot that has one can be levelled.
    fn unsettled_stand_ins(
        &self,
        homes: &FxHashSet<DriveId>,
        spares: &Spares,
    ) -> impl Iterator<Item = SlotId> {
        let is_unfit = |drive, since| {
            self.has_left_since(drive, since) || !self.may_stand_in(drive) || spares.is_crowded(drive)
        };
        let unfit = self.slots.stand_ins_where(is_unfit).flat_map(|it| self.stand_in_slots(it));
        unfit.chain(homes.iter().filter(|&&it| !self.is_target(it)).flat_map(|&it| self.unheld_slots(it)))
    }

    fn has_failed_stand_ins(&self) -> bool {
        self.slots.stand_ins_where(|drive, since| self.has_left_since(drive, since)).next().is_some()
    }
}

/// Whether both other seats are sound.
fn can_do_without(is_sound: Seats<bool>, seat: usize) -> bool {
    (0..ReplicaSet::COPIES).all(|other| other == seat || is_sound[other])
}

/// A levelling displaces a fill, unless that only awaits its handover.
fn gives_way(moving: Move) -> bool {
    moving.incoming().is_some() && !moving.is_reported()
}
