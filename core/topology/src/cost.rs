//! About how many slots the events of drives and moves visit, so that the leader can bound each entry.

use paddock_types::{DriveId, Epoch, NodeId, SlotId};

use crate::rejoin::Verdict;
use crate::{DriveArrival, MAX_LEVELLINGS_OPENED, Topology};

/// The cost of changing one seat, in slots.
const SLOTS_PER_SEAT: usize = 4;

/// The cost of opening a move, or of ending it and changing its seat, in slots.
const SLOTS_PER_MOVE: usize = 16;

/// The mean cost of opening a levelling and of its two reports, in slots. Only the last changes a seat.
const SLOTS_PER_LEVELLING_STEP: usize = 9;

/// The cost of any step of a [plain](crate::Levelling::is_plain) absence, in slots.
const SLOTS_PER_PLAIN_STEP: usize = 2;

/// The most that opening the levellings that are due can cost, in slots.
pub const WORK_OF_LEVELLINGS: usize = SLOTS_PER_LEVELLING_STEP * MAX_LEVELLINGS_OPENED;

impl Topology {
    pub fn work_of_arrival(&self, drive: DriveId, arrival: &DriveArrival) -> usize {
        // A repeat is refused at once, and must not take the place of a rejoin that still waits.
        match self.drive(drive).filter(|record| Some(record.rejoin_epoch) == arrival.previous_rejoin) {
            Some(record) if self.judge(arrival, record) == Verdict::Behind => {
                self.slots.count() + SLOTS_PER_SEAT * self.slot_count(drive) as usize
            }
            Some(_) => self.work_of_home_fills(drive),
            None => 0,
        }
    }

    /// The cost of beginning to give the node its seats back.
    pub fn work_of_return(&self, node: NodeId) -> usize {
        self.drives_of(node).map(|(drive, _)| self.work_of_home_fills(drive)).sum()
    }

    /// The cost of beginning to give the drive its seats back.
    fn work_of_home_fills(&self, drive: DriveId) -> usize {
        let plain = self.slots.plain_unheld_count(drive);
        SLOTS_PER_PLAIN_STEP * plain + SLOTS_PER_MOVE * (self.slots.unheld_count(drive) - plain)
    }

    /// The cost of the [held handovers](Self::held_handovers). The plain ones take one pass over their table.
    pub fn work_of_handovers(&self) -> usize {
        let others = self.held_handovers().take_while(|&(slot, _)| !self.slots.is_plain(slot));
        self.plain_moves() + SLOTS_PER_MOVE * others.take(MAX_LEVELLINGS_OPENED).count()
    }

    /// The cost of a drive's report that it has done its part in these moves.
    pub fn work_of_reports(&self, moves: &[(SlotId, Epoch)]) -> usize {
        if moves.first().is_some_and(|&(slot, _)| self.slots.is_plain(slot)) {
            return moves.len() * SLOTS_PER_PLAIN_STEP;
        }
        let first = moves.first().and_then(|&(slot, _)| self.move_in(slot));
        let are_levellings = first.is_some_and(|moving| moving.incoming().is_none());
        moves.len() * if are_levellings { SLOTS_PER_LEVELLING_STEP } else { SLOTS_PER_MOVE }
    }
}
