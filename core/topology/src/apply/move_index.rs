//! Finds the moves that concern a drive. An entry may have the departures or rejoins of hundreds of drives, and a
//! rebalancing has tens of thousands of moves, so those are visited once for each entry.

use paddock_types::{DriveId, SlotId};
use rustc_hash::FxHashMap;

use super::Change;
use crate::{Levelling, Move, Topology};

/// Adding a move to the index takes about as long as this many searches take to pass one over.
const COST_OF_INDEXING: usize = 32;

/// The slots in which each drive has had a part in a move during this entry.
#[derive(Default)]
pub(super) struct MoveIndex(FxHashMap<DriveId, Vec<SlotId>>);

impl Change<'_> {
    /// It takes the place of any move that the slot has.
    pub(super) fn open_move(&mut self, slot: SlotId, moving: Move) {
        self.state.slots.set_move(slot, Some(moving));
        if let Some(index) = self.scratch.move_index.get_mut() {
            index.add(self.state, slot, moving);
        }
    }

    /// They are in order of slot.
    pub(super) fn open_plain_levellings(&mut self, levellings: &[Levelling]) {
        let epoch = self.epoch;
        let moves = levellings.iter().map(|it| (it.slot, Move::levelling(epoch, it.seat, it.stand_in)));
        self.state.slots.begin_absences(moves);
        self.scratch.move_index.take();
    }

    /// The open moves in which the drive has a part, and perhaps some more, in order of slot.
    pub(super) fn moves_near(&self, drive: DriveId) -> impl Iterator<Item = (SlotId, Move)> {
        // A search passes over only these. The moves of plain absences have an index of their own.
        let unindexed = self.state.slots.other_move_count();
        let passed_over = self.scratch.moves_passed_over.get() + unindexed;
        self.scratch.moves_passed_over.set(passed_over);
        let mut slots = if passed_over <= COST_OF_INDEXING * (unindexed + self.state.plain_moves()) {
            self.state.moves_of(drive).map(|(slot, _)| slot).collect()
        } else {
            let index = self.scratch.move_index.get_or_init(|| MoveIndex::of(self.state));
            index.0.get(&drive).cloned().unwrap_or_default()
        };
        slots.sort_unstable();
        slots.dedup();
        slots.into_iter().filter_map(|slot| Some((slot, self.state.move_in(slot)?)))
    }
}

impl MoveIndex {
    fn of(state: &Topology) -> Self {
        let mut index = Self::default();
        state.moves().for_each(|(slot, moving)| index.add(state, slot, moving));
        index
    }

    fn add(&mut self, state: &Topology, slot: SlotId, moving: Move) {
        let homes = state.slots.drives(slot).expect("only slots in use move");
        let others = [state.stand_in_of(slot), moving.incoming().or(moving.stand_in())];
        for drive in homes.into_iter().chain(others.into_iter().flatten().filter(|it| !homes.contains(it))) {
            self.0.entry(drive).or_default().push(slot);
        }
    }
}
