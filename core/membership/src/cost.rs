//! What an event costs the cluster, so that the leader can bound each entry and space out epochs.

use paddock_placement::{SLOT_COUNT, most_slots};

use crate::{Command, Event, Origin, State};

impl State {
    /// About how many slots applying the event visits. Every process applies an entry on its control
    /// thread, and a seat orders nothing meanwhile.
    pub fn work_of(&self, event: &Event) -> usize {
        let Event::Command(command) = event else { return 0 };
        match *command {
            Command::CreateDisk { size, .. } => most_slots(size),
            // It lists the slots of both sizes.
            Command::GrowDisk { size, .. } => 2 * most_slots(size),
            Command::Clone { disk, .. } | Command::RemoveDisk { disk, .. } => {
                self.disk(disk).map_or(0, |disk| most_slots(disk.size))
            }
            Command::SetZone { .. } | Command::BeginMaintenance { .. } => SLOT_COUNT as usize,
            _ => 0,
        }
    }

    /// Whether the event can make an epoch on account of one disk. Such events come in thousands, as when a
    /// nightly job removes every disk's oldest snapshot, and each epoch restarts all the I/O in flight.
    pub fn makes_epoch_for_a_disk(&self, event: &Event) -> bool {
        match *event {
            Event::Command(Command::RemoveSnapshot { .. } | Command::GrowDisk { .. }) => true,
            Event::Transferred { disk, transfer, .. } => {
                !matches!(transfer.from, Origin::Replicas(_))
                    && self.disk(disk).is_some_and(|disk| disk.history.transfer == Some(transfer))
            }
            Event::Drained { disk, .. } | Event::Detach { disk, .. } => {
                self.disk(disk).is_some_and(|disk| disk.history.reopening)
            }
            _ => false,
        }
    }
}
