//! Applies the events about disks, layers and snapshots.
//!
//! Nothing here asks who uses a disk. A step that needs the disk's clients gone says so, and `paddock-access` sees to it.

mod attachments;
mod clones;
pub mod commands;
mod disks;
mod era;
mod floors;
mod groups;
mod layers;
mod reconciliation;
mod recovery;
mod removal;
pub(crate) mod suspicions;

use paddock_state_base::{Part, Refusal};
use paddock_types::{DiskId, Generation};

use crate::{Catalogue, Disk, Moment};

/// An event being applied to the catalogue.
pub struct Change<'a> {
    state: &'a mut Catalogue,
    /// The time of the command that is being applied, in seconds since 1970.
    time: u64,
    /// Whether the log has reached the entry from which bounds, further floors and ended recoveries are kept.
    watches_losses: bool,
    /// Receives the disks whose records are deleted.
    deleted: &'a mut Vec<DiskId>,
}

impl Part for Catalogue {
    type Change<'a> = Change<'a>;
}

impl<'a> Change<'a> {
    pub fn new(
        state: &'a mut Catalogue,
        time: u64,
        watches_losses: bool,
        deleted: &'a mut Vec<DiskId>,
    ) -> Self {
        Self { state, time, watches_losses, deleted }
    }

    /// Of the command that is being applied.
    fn moment(&self) -> Moment {
        Moment { position: self.state.position, time: self.time }
    }

    /// The generation of whatever this entry begins.
    fn generation(&self) -> Generation {
        self.state.latest_generation()
    }

    fn disk(&self, id: DiskId) -> Result<&Disk, Refusal> {
        self.state.find_disk(id)
    }

    fn disk_mut(&mut self, id: DiskId) -> &mut Disk {
        self.state.disks.get_mut(id).expect("the event was checked to name a disk")
    }
}
