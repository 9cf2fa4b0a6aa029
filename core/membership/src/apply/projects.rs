//! Holds commands to their callers' scopes, and projects to their quotas.

use super::{Change, Outcome, check_name};
use crate::{Caller, Command};

impl Change<'_> {
    /// A command that breaks a quota is applied and then undone, so no command needs to know of quotas.
    pub(super) fn command_within_limits(&mut self, command: &Command, caller: Option<&Caller>) -> Outcome {
        caller.map_or(Ok(()), |caller| self.state.check_scope(&caller.scope, command))?;
        if self.state.quotas.is_empty() {
            return self.command(command);
        }
        let before = (self.state.clone(), self.causes.clone());
        self.command(command)?;
        self.state.check_quotas(&before.0, command).inspect_err(|_| (*self.state, self.causes) = before)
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
