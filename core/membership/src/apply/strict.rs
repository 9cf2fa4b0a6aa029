//! The checks that format 3 has added to commands about disks. Before format 4, an [`Event::Command`] lacks them,
//! because a stored log must replay as it was first applied.

use paddock_catalogue::Access;
use paddock_state_base::{Feature, Format, Outcome, Refusal};
use paddock_types::{DiskId, Position};

use super::Change;
use crate::format::BUILT_IN_RULES;
use crate::outcomes::Product;
use crate::{Command, Event, Provenance, State};

/// No disk is attached or migrated to a host whose credentials are all revoked.
const NO_DISKS_FOR_REVOKED_HOSTS: Feature = Feature::since(Format::FIFTH);

/// Which checks a command needs.
enum Checks {
    Plain,
    Strict,
    /// The strict ones, and the disks that it makes are private.
    Private,
}

impl Checks {
    fn of(command: &Command, from: &Provenance) -> Self {
        let is_about_disks = command.disks().next().is_some()
            || command.creates_a_disk()
            || matches!(command, Command::SetTrash(_));
        let is_of_project = from.caller.as_ref().is_some_and(|caller| caller.scope.project.is_some());
        if !is_about_disks {
            Self::Plain
        } else if is_of_project && !command.names_of_new_disks().is_empty() {
            Self::Private
        } else {
            Self::Strict
        }
    }
}

impl Change<'_> {
    pub(super) fn command_with_all_checks(&mut self, command: &Command, from: &Provenance) -> Outcome {
        match Checks::of(command, from) {
            Checks::Plain => self.command_within_limits(command, from),
            Checks::Strict => self.strict_command(command, from),
            Checks::Private => self.create_private(command, from),
        }
    }

    /// Whichever step refuses the command, nothing is left of the earlier ones.
    pub(super) fn strict_command(&mut self, command: &Command, from: &Provenance) -> Outcome {
        let (before, causes) = (self.state.clone(), self.of_topology.causes.clone());
        let outcome = self.command_and_checks(command, from, &before);
        if outcome.is_err() {
            (*self.state, self.of_topology.causes) = (before, causes);
            self.of_access.ended_copies.clear();
        }
        outcome
    }

    /// The command's own refusals come first, since they say more.
    fn command_and_checks(&mut self, command: &Command, from: &Provenance, before: &State) -> Outcome {
        self.command_within_limits(command, from)?;
        if before.would_destroy_unseen(command, from.seen) {
            return Err(Refusal::Overtaken);
        }
        let project = from.caller.as_ref().and_then(|caller| caller.scope.project.as_deref());
        match *command {
            Command::CreateToken { ref token, .. } => before.check_host_is_not_revoked(token.host)?,
            // Such a command would void a forced eviction that is on its way, and any project can repeat it.
            Command::SetAccess { access: Access::Only(host), .. }
            | Command::Migrate { to: Some(host), .. }
                if before.has(NO_DISKS_FOR_REVOKED_HOSTS) =>
            {
                before.check_host_is_not_revoked(host)?;
            }
            Command::LimitDisk { disk, .. } if project.is_some() => self.access().hold_to_ceiling(disk),
            Command::LimitDisk { disk, limits } => self.access().set_ceiling(disk, limits),
            // An operator's snapshot counts once only a clone keeps it, but that must not prevent its removal.
            Command::RemoveSnapshot { .. }
            | Command::ExpireSnapshot { .. }
            | Command::RemoveDisk { .. }
            | Command::PurgeDisk { .. } => {
                return Ok(());
            }
            _ => {}
        }
        let Some(project) = project else { return Ok(()) };
        for disk in command.disks() {
            self.access().record_project_snapshot(disk);
        }
        self.state.check_footprint(before, project)
    }
}

impl State {
    /// The event that gives the command all the checks that the cluster's format has.
    pub fn event_for(&self, command: Command, from: Provenance) -> Event {
        if self.has(BUILT_IN_RULES) {
            return Event::Command(command, from);
        }
        match Checks::of(&command, &from) {
            Checks::Plain => Event::Command(command, from),
            Checks::Strict => Event::StrictCommand(command, from),
            Checks::Private => Event::PrivateCreation(command, from),
        }
    }

    /// Whether the command would destroy something that has come or changed after `seen` (command rule).
    pub fn would_destroy_unseen(&self, command: &Command, seen: Position) -> bool {
        match *command {
            Command::RollBack { disk, .. } | Command::PurgeDisk { disk } => self.has_changed(disk, seen),
            Command::RemoveDisk { disk, how } => {
                let mut later = self.outcomes.after(seen);
                self.has_changed(disk, seen)
                    || self.has_new_snapshot_reader(disk, seen)
                    || (!how.purge && later.any(|it| matches!(it.command, Some(Command::SetTrash(_)))))
            }
            Command::SetTrash(stay) => {
                let last_removal = self.trash.oldest_first.get_max();
                stay < self.settings.trash && last_removal.is_some_and(|&(removed, _)| removed > seen)
            }
            _ => false,
        }
    }

    /// Any command counts, so that none can be overlooked. A batch of snapshots has no product, and shows in the history.
    fn has_changed(&self, disk: DiskId, seen: Position) -> bool {
        self.outcomes.after(seen).any(|record| record.product == Product::Disk(disk))
            || self.disk(disk).is_some_and(|disk| disk.history.requested.position > seen)
    }

    fn has_new_snapshot_reader(&self, disk: DiskId, seen: Position) -> bool {
        let snapshots = self.disk(disk).into_iter().flat_map(|disk| &disk.history.snapshots);
        snapshots.flat_map(|it| self.owners.readers_of(it.id)).any(|reader| reader.since > seen)
    }
}
