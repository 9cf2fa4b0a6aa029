//! Applies the events about keys, migrations, credentials and projects, and those that take a disk from its clients.

mod attachments;
pub mod commands;
mod copies;
mod credentials;
mod format_3;
mod import;
mod keys;
mod losses;
mod migration;
mod mirrors;
mod names;
mod ownership;
mod projects;
mod removal;
mod tokens;

use paddock_catalogue::Disk;
use paddock_state_base::{CopyId, Part, Refusal};
use paddock_topology::HostChange;
use paddock_types::DiskId;

use crate::AccessControl;

/// An event being applied to the [`AccessControl`], and through it to the catalogue.
pub struct Change<'a> {
    state: &'a mut AccessControl,
    scratch: &'a mut Scratch,
}

/// What the steps of one event leave for each other, and for the caller.
#[derive(Default)]
pub struct Scratch {
    /// The time of the command that is being applied, in seconds since 1970.
    pub time: u64,
    /// The copies that have lost their disks by the current event.
    pub ended_copies: Vec<(DiskId, CopyId)>,
    /// The groups that the current batch of snapshots has passed over.
    pub passed_over: Vec<(Vec<DiskId>, Refusal)>,
    /// The disks that the current event has deleted.
    deleted: Vec<DiskId>,
}

impl Part for AccessControl {
    type Change<'a> = Change<'a>;
}

impl<'a> Change<'a> {
    pub fn new(state: &'a mut AccessControl, scratch: &'a mut Scratch) -> Self {
        Self { state, scratch }
    }

    /// The same event, applied to the catalogue.
    pub fn catalogue(&mut self) -> paddock_catalogue::Change<'_> {
        let watches_losses = self.state.has_bounds();
        paddock_catalogue::Change::new(
            &mut self.state.catalogue,
            self.scratch.time,
            watches_losses,
            &mut self.scratch.deleted,
        )
    }

    /// Call this after each event, whatever its outcome.
    pub fn finish_event(&mut self) {
        self.undo_ended_copies();
        self.forget_deleted_disks();
        self.state.recount_layers();
    }

    /// Reviews the disks of a host whose gateway has come or gone.
    pub fn follow_host(&mut self, HostChange { host, has_ended }: HostChange) {
        if has_ended {
            self.catalogue().give_up_hints_of(host);
        }
        self.review_holds(host);
    }

    fn disk(&self, id: DiskId) -> Result<&Disk, Refusal> {
        self.state.find_disk(id)
    }

    fn disk_mut(&mut self, id: DiskId) -> &mut Disk {
        self.state.catalogue.disks.get_mut(id).expect("the event was checked to name a disk")
    }
}
