//! Which commands a project's credential may give, and which of them count against a quota.

use std::collections::BTreeSet;

use paddock_catalogue::{Disk, Label, Labels, PROJECT_KEY};
use paddock_state_base::{Outcome, Refusal, Target, Terms};
use paddock_types::Scope;

use crate::{Command, State, View};

impl State {
    /// This is checked where the command is applied, since a disk may change its project while a command is on its way.
    pub(crate) fn check_scope(&self, scope: &Scope, command: &Command) -> Outcome {
        let terms = command.rules().terms;
        let is_allowed = match &scope.project {
            _ if terms.is_for_anyone => true,
            _ if scope.read_only => false,
            Some(project) => self.stays_within(project, &terms),
            None => true,
        };
        if is_allowed { Ok(()) } else { Err(Refusal::Forbidden { limit: scope.clone() }) }
    }

    /// Refuses this state if the command has taken a project from `before` to beyond its quota, or further beyond.
    pub(crate) fn check_quotas(&self, before: &Self, command: &Command) -> Outcome {
        let terms = command.rules().terms;
        let of_disks = terms.target.disks().filter_map(|disk| self.disk(disk)?.project());
        let mut checked = BTreeSet::new();
        for project in of_disks.chain(terms.projects.into_iter().flatten()).filter(|&it| checked.insert(it)) {
            let (had, needed) = (before.project_totals(project).bytes, self.project_totals(project).bytes);
            if let Some(quota) = self.quota(project).filter(|&quota| needed > had.max(quota.into())) {
                let needed = needed.try_into().unwrap_or(u64::MAX);
                return Err(Refusal::OverQuota { project: project.to_owned(), quota, needed });
            }
            self.check_pool_quotas(before, project)?;
        }
        Ok(())
    }

    fn stays_within(&self, project: &str, terms: &Terms) -> bool {
        // A command for a disk that is gone fails by itself, and with a better reason.
        let disks = self.disk_of_target(terms.target).into_iter().chain(terms.target.disks());
        let of_disks = disks.filter_map(|disk| self.disk(disk)).map(Disk::project);
        let is_for_whole_cluster = matches!(terms.target, Target::Cluster) && terms.projects.is_empty();
        !is_for_whole_cluster && of_disks.chain(terms.projects.iter().copied()).all(|it| it == Some(project))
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

    fn labels_of_new_disks(&mut self) -> Vec<&mut Labels> {
        match self {
            Self::CreateDisk(new) | Self::BeginImport { new, .. } => vec![&mut new.labels],
            Self::CreateDisks(disks) => disks.iter_mut().map(|new| &mut new.labels).collect(),
            Self::Clone { labels, .. } => vec![labels],
            _ => Vec::new(),
        }
    }
}
