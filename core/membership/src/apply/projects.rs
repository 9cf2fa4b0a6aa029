//! Holds commands to their callers' scopes, and projects to their quotas and to the limits that operators have set.

use paddock_types::{DiskId, GatewayId};

use super::{Change, Outcome, check_name};
use crate::{Access, Command, Limits, Provenance, Refusal};

impl Change<'_> {
    /// A command that breaks a quota is applied and then undone, so no command needs to know of quotas.
    pub(super) fn command_within_limits(&mut self, command: &Command, from: &Provenance) -> Outcome {
        from.caller.as_ref().map_or(Ok(()), |caller| self.state.check_scope(&caller.scope, command))?;
        if self.state.quotas.is_empty() {
            return self.command(command);
        }
        let before = (self.state.clone(), self.causes.clone());
        self.command(command)?;
        self.state.check_quotas(&before.0, command).inspect_err(|_| (*self.state, self.causes) = before)
    }

    /// Applies an [`Event::PrivateCreation`](crate::Event::PrivateCreation).
    pub(super) fn create_private(&mut self, command: &Command, from: &Provenance) -> Outcome {
        self.strict_command(command, from)?;
        for id in self.disks_made_by(command) {
            let disk = self.disk_mut(id);
            if disk.access == Access::Anyone {
                disk.access = Access::Private;
            }
        }
        Ok(())
    }

    /// Applies an [`Event::ProjectCreation`](crate::Event::ProjectCreation).
    pub(super) fn create_with_ceiling(&mut self, command: &Command, from: &Provenance) -> Outcome {
        let ceiling = command.disk().and_then(|origin| self.state.additions.ceilings.get(&origin).copied());
        self.create_private(command, from)?;
        if let Some(limits) = ceiling {
            for id in self.disks_made_by(command) {
                self.disk_mut(id).limits.set(limits);
                self.set_ceiling(id, limits);
            }
        }
        Ok(())
    }

    fn disks_made_by(&self, command: &Command) -> Vec<DiskId> {
        command
            .names_of_new_disks()
            .into_iter()
            .filter_map(|name| Some(self.state.disk_named(name)?.id))
            .collect()
    }

    pub(super) fn set_trust(&mut self, project: &str, host: GatewayId, is_trusted: bool) -> Outcome {
        check_name(project)?;
        self.state.gateway(host).ok_or(Refusal::NoSuchGateway)?;
        let trust = &mut self.state.additions.trust;
        let projects = trust.remove(&host).unwrap_or_default();
        let projects =
            if is_trusted { projects.update(project.to_owned()) } else { projects.without(project) };
        if !projects.is_empty() {
            trust.insert(host, projects);
        }
        Ok(())
    }

    /// Follows a project's command for the disk, which may have asked for a snapshot.
    pub(super) fn note_project_snapshot(&mut self, disk: DiskId) {
        let now = self.state.position;
        let Some(disk) = self.state.disks.share(disk).filter(|it| it.history.requested.position == now)
        else {
            return;
        };
        let own = self.state.additions.project_snapshots.entry(disk.id).or_default();
        own.retain(|&earlier| disk.history.snapshots.iter().any(|it| it.requested.position == earlier));
        own.push(now);
    }

    /// Records an operator's limits, which the disk's project cannot raise.
    pub(super) fn set_ceiling(&mut self, disk: DiskId, limits: Limits) {
        if limits.operations_per_second.or(limits.bytes_per_second).is_some() {
            self.state.additions.ceilings.insert(disk, limits);
        } else {
            self.state.additions.ceilings.remove(&disk);
        }
    }

    /// Lowers the limits that a project has set. A refusal would fail the attachment for which a driver sets them.
    pub(super) fn hold_to_ceiling(&mut self, disk: DiskId) {
        let Some(&ceiling) = self.state.additions.ceilings.get(&disk) else { return };
        let lower = |rates: [Option<_>; 2]| rates.into_iter().flatten().min();
        let wanted = *self.disk_mut(disk).limits;
        self.disk_mut(disk).limits.set(Limits {
            operations_per_second: lower([wanted.operations_per_second, ceiling.operations_per_second]),
            bytes_per_second: lower([wanted.bytes_per_second, ceiling.bytes_per_second]),
            burst: wanted.burst.min(ceiling.burst),
        });
    }

    pub(super) fn set_quota(&mut self, project: &str, bytes: Option<u64>) -> Outcome {
        check_name(project)?;
        match bytes {
            Some(bytes) => self.state.quotas.insert(project.to_owned(), bytes),
            None => self.state.quotas.remove(project),
        };
        Ok(())
    }
}
