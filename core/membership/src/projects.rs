//! Which commands a project's credential may give, and which of them count against a quota.

use paddock_catalogue::{Label, Labels, PROJECT_KEY};
use paddock_state_base::{Outcome, Refusal};
use paddock_types::{DiskId, Scope};

use crate::{Command, State, View};

impl State {
    /// This is checked where the command is applied, since a disk may change its project while a command is on its way.
    pub(crate) fn check_scope(&self, scope: &Scope, command: &Command) -> Outcome {
        let is_allowed = match (command, &scope.project) {
            (Command::Introduce | Command::Refuse { .. }, _) => true,
            _ if scope.read_only => false,
            (_, Some(project)) => self.stays_within(project, command),
            (_, None) => true,
        };
        if is_allowed { Ok(()) } else { Err(Refusal::Forbidden { limit: scope.clone() }) }
    }

    fn stays_within(&self, project: &str, command: &Command) -> bool {
        let is_inside = |labels: &Labels| labels.project() == Some(project);
        // A command for a disk that is gone fails by itself, and with a better reason.
        let is_own = |disk: DiskId| self.disk(disk).is_none_or(|disk| is_inside(&disk.labels));
        match command {
            Command::RemoveToken(token) => self.owners.token(*token).is_none_or(|it| is_own(it.disk)),
            Command::SetTrust { project: named, .. } => named == project,
            // A batch may be empty, since it leaves out the disks that were not found.
            Command::SnapshotDisks { .. } => command.disks().all(is_own),
            Command::LabelDisk { set, unset, .. }
                if unset.iter().any(|key| key == PROJECT_KEY)
                    || set.get(PROJECT_KEY).is_some_and(|it| it != project) =>
            {
                false
            }
            _ => {
                let mut copy = command.clone();
                let new = copy.labels_of_new_disks().into_iter().map(|labels| is_inside(labels));
                let mut verdicts = command.disks().map(is_own).chain(new).peekable();
                verdicts.peek().is_some() && verdicts.all(|is_inside| is_inside)
            }
        }
    }

    /// Refuses this state if the command has taken a project from `before` to beyond its quota, or further beyond.
    pub(crate) fn check_quotas(&self, before: &Self, command: &Command) -> Outcome {
        let mut copy = command.clone();
        let old = command.disks().filter_map(|disk| Some(&self.disk(disk)?.labels));
        let labels = old.chain(copy.labels_of_new_disks().into_iter().map(|labels| &*labels));
        for project in labels.filter_map(|labels| labels.get(PROJECT_KEY)) {
            let (had, needed) = (before.project_totals(project).bytes, self.project_totals(project).bytes);
            if let Some(quota) = self.quota(project).filter(|&quota| needed > had.max(quota.into())) {
                let needed = needed.try_into().unwrap_or(u64::MAX);
                return Err(Refusal::OverQuota { project: project.to_owned(), quota, needed });
            }
        }
        Ok(())
    }
}

impl View {
    /// This view as the project's credentials see it: no other disk is listed, or found by its name.
    #[must_use]
    pub fn within(&self, project: &str) -> Self {
        let mut state = self.state().clone();
        state.access.catalogue.disks.list_only(Label::new(PROJECT_KEY, project));
        Self::new(state)
    }
}

impl Command {
    /// Puts the disks that the command makes into the project, unless it names one for them.
    pub fn default_to_project(&mut self, project: &str) {
        for labels in self.labels_of_new_disks() {
            *labels = labels.iter().cloned().chain([Label::new(PROJECT_KEY, project)]).collect();
        }
    }

    pub(crate) fn names_of_new_disks(&self) -> Vec<&str> {
        match self {
            Self::CreateDisk(new) | Self::BeginImport { new, .. } => vec![&new.name],
            Self::CreateDisks(disks) => disks.iter().map(|new| new.name.as_str()).collect(),
            Self::Clone { name, .. } => vec![name],
            _ => Vec::new(),
        }
    }

    fn labels_of_new_disks(&mut self) -> Vec<&mut Labels> {
        match self {
            Self::CreateDisk(new) | Self::BeginImport { new, .. } => vec![&mut new.labels],
            Self::CreateDisks(disks) => disks.iter_mut().map(|new| &mut new.labels).collect(),
            Self::Clone { labels, .. } => vec![labels],
            _ => Vec::new(),
        }
    }
}
