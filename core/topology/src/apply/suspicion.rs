//! Applies the leader's suspicions (stand-in rule).

use paddock_state_base::{Outcome, require};
use paddock_types::{DriveId, Epoch, NodeId};

use super::Change;
use crate::Suspicion;

impl Change<'_> {
    pub fn suspect(&mut self, node: NodeId, rejoin_epoch: Epoch, suspicion: Suspicion) -> Outcome {
        let member = self.current(node, rejoin_epoch)?;
        require(member.state.is_present() && member.suspicion != suspicion)?;
        self.state.members.update(node, |member| member.suspicion = suspicion);
        for drive in self.drives_of(node) {
            match suspicion {
                Suspicion::Silent => self.call_off_handovers_to(drive),
                Suspicion::Unsteady => {}
                Suspicion::Stopping => self.open_home_fills_of(drive),
                Suspicion::Clear => self.call_off_cover_of(drive),
            }
        }
        self.recall_unsteady_nodes();
        Ok(())
    }

    /// The joint quorum of such a move would leave its slot no slack.
    fn call_off_handovers_to(&mut self, drive: DriveId) {
        let to_drive = self.moves_near(drive).filter(|(_, moving)| moving.successor() == Some(drive));
        for (slot, _) in Vec::from_iter(to_drive) {
            self.call_off(slot);
        }
    }

    /// After a false alarm the drive keeps the seats that it still has, and begins to take the others back.
    fn call_off_cover_of(&mut self, drive: DriveId) {
        let needless = self.moves_near(drive).filter(|&(slot, moving)| {
            let seat = self.state.slot(slot).expect("only slots in use move").seats[moving.seat];
            moving.stand_in().is_some() && seat.drive == drive && !self.state.wants_stand_in(seat)
        });
        for (slot, _) in Vec::from_iter(needless) {
            self.call_off(slot);
        }
        self.open_home_fills_of(drive);
    }

    /// Follows every departure and suspicion. A slot has one stand-in at most, so an unsteady node must make room for the next.
    pub(super) fn recall_unsteady_nodes(&mut self) {
        let is_unsteady = |&node: &NodeId| self.state.expect_member(node).suspicion == Suspicion::Unsteady;
        let drives = self.state.suspects().filter(is_unsteady).flat_map(|node| self.drives_of(node));
        for drive in Vec::from_iter(drives) {
            self.open_home_fills_of(drive);
        }
    }

    fn open_home_fills_of(&mut self, drive: DriveId) {
        for slot in Vec::from_iter(self.state.unheld_slots(drive)) {
            self.open_home_fill(slot);
        }
    }
}
