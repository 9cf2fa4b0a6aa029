//! Records the floors that gateways log (floor rule).

use paddock_state_base::{Outcome, require};
use paddock_types::{BLOCK_BYTES, DiskId, Generation};

use super::Change;
use crate::Floor;
use crate::logged_floors::{self};

impl Change<'_> {
    pub fn log_floors(&mut self, id: DiskId, generation: Generation, new: &[Floor]) -> Outcome {
        self.state.check_attached(id, generation)?;
        let (top, end) = self.disk(id).map(|disk| (disk.top, disk.size.div_ceil(BLOCK_BYTES as u64)))?;
        // The next gateway's writes must be able to reach each floor.
        let is_valid =
            |it: &Floor| !it.blocks.is_empty() && it.blocks.end <= end && it.stamp.generation <= generation;
        require(new.len() <= Floor::MAX_IN_A_LAYER && new.iter().all(is_valid))?;
        require(!new.iter().all(|new| self.state.logged_floors(top).any(|it| it.covers(new))))?;
        let (mut floors, mut added) = (Vec::new(), self.take_floors_of_top(id));
        let most = Floor::MAX_IN_A_LAYER + self.state.room_for_floors(self.watches_losses);
        // To add thousands one by one would take too long.
        if self.watches_losses {
            floors.append(&mut added);
            floors.sort_by_key(|it| it.blocks.start);
            added = floors.split_off(most.min(floors.len()));
        }
        for floor in added.into_iter().chain(new.iter().cloned()) {
            logged_floors::add(&mut floors, floor, most);
        }
        self.state.floors.entry(id).or_default().extend(floors.into_iter().map(|it| (top, it)));
        Ok(())
    }

    /// Removes the floors of the disk's top layer, and those of its layers that are gone. Returns the former.
    fn take_floors_of_top(&mut self, id: DiskId) -> Vec<Floor> {
        let top = self.state.disk(id).map(|disk| disk.top);
        let mut floors = self.state.floors.remove(&id).unwrap_or_default();
        floors.retain(|&(layer, _)| self.state.resolve_layer(layer).is_some());
        let of_top = floors.extract_if(.., |&mut (layer, _)| self.state.resolve_layer(layer) == top);
        let of_top = of_top.map(|(_, floor)| floor).collect();
        self.state.floors.insert(id, floors);
        of_top
    }
}
