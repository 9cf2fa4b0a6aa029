//! Holds commands to their callers' scopes, and projects to their quotas.

use paddock_catalogue::Access;
use paddock_state_base::Outcome;
use paddock_types::DiskId;

use super::Change;
use crate::{Command, Provenance};

impl Change<'_> {
    /// A command that breaks a quota is applied and then undone, so no command needs to know of quotas.
    pub(super) fn command_within_limits(&mut self, command: &Command, from: &Provenance) -> Outcome {
        from.caller.as_ref().map_or(Ok(()), |caller| self.state.check_scope(&caller.scope, command))?;
        if self.state.quotas.is_empty() && self.state.pool_quotas.is_empty() {
            return self.command(command);
        }
        let before = (self.state.clone(), self.of_topology.causes.clone());
        self.command(command)?;
        self.state
            .check_quotas(&before.0, command)
            .inspect_err(|_| (*self.state, self.of_topology.causes) = before)
    }

    /// The disks that a project's credential makes are private.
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

    fn disks_made_by(&self, command: &Command) -> Vec<DiskId> {
        command
            .names_of_new_disks()
            .into_iter()
            .filter_map(|name| Some(self.state.disk_named(name)?.id))
            .collect()
    }
}
