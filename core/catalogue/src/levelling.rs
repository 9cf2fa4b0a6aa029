//! The levellings and fills that disks' jobs depend on (levelling rule).

use paddock_topology::{Levelling, Reach, Spares};
use paddock_types::{Epoch, SlotId};
use rustc_hash::FxHashSet;

use crate::{Catalogue, Disk};

impl Catalogue {
    /// The levellings that are due, among them those that a disk's job waits for.
    pub fn levellings_due(&self, spares: &Spares) -> impl Iterator<Item = Levelling> {
        self.levellings_due_with(spares, self.slots_that_await_a_survey())
    }

    /// The fills that cannot end because their drive is cut off, and that keep a survey waiting for it. A fill of a slot
    /// with damage is spared, since it may have fetched the last good copy.
    pub fn fills_in_the_way(&self) -> impl Iterator<Item = (SlotId, Epoch)> {
        let mut surveyed = self.slots_that_await_a_survey();
        for block in self.listed_blocks() {
            surveyed.remove(&block.object.slot);
        }
        let stuck = self.moves().filter(move |(slot, moving)| {
            surveyed.contains(slot) && moving.incoming().is_some_and(|it| self.is_cut_off(it))
        });
        stuck.map(|(slot, moving)| (slot, moving.epoch))
    }

    /// The slots whose every replica must answer before a snapshot can be taken or read. None while no node is cut off.
    pub fn slots_that_await_a_survey(&self) -> FxHashSet<SlotId> {
        if self.members().all(|(_, member)| member.reach != Reach::CutOff) {
            return FxHashSet::default();
        }
        let disks = self.disks.with_jobs().filter_map(|disk| self.disk(disk));
        disks
            .filter(|disk| disk.unclean || disk.history.reconciliation.is_some())
            .flat_map(Disk::slots)
            .collect()
    }
}
