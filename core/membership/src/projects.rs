//! Projects: which commands a limited credential may give, and quotas.
//!
//! A disk is in the project that its label `project` names. A project has no record but its quota.

use paddock_types::{DiskId, Scope};

use crate::{Command, Disk, Label, LabelTotals, Labels, Moment, Outcome, Refusal, State, View};

const KEY: &str = "project";

impl State {
    /// The most bytes that the sizes of the project's disks may add up to.
    pub fn quota(&self, project: &str) -> Option<u64> {
        self.quotas.get(project).copied()
    }

    pub fn project_totals(&self, project: &str) -> LabelTotals {
        self.label_totals(&Label::new(KEY, project))
    }

    /// The most data that the project can have stored: in its disks, its own snapshots and the trash. The state does
    /// not know how much was written, so each layer counts at its disk's size.
    pub fn footprint(&self, project: &str) -> u64 {
        let disks = self.disks.labels().disks_with(&Label::new(KEY, project)).filter_map(|id| self.disk(id));
        disks
            .map(|disk| disk.size.saturating_mul(self.counted_layers(disk) as u64))
            .fold(0, u64::saturating_add)
    }

    /// Leaves out operators' snapshots, and layers that only wait to be coalesced, so that a removal makes room at once.
    fn counted_layers(&self, disk @ Disk { history, .. }: &Disk) -> usize {
        let own = self.additions.project_snapshots.get(&disk.id);
        let is_own = |requested: Moment| own.is_some_and(|own| own.contains(&requested.position));
        let of_operators = history.snapshots.iter().filter(|it| !is_own(it.requested)).count();
        let is_coming =
            (history.pending.is_some() && is_own(history.requested)) || !history.pending_clones.is_empty();
        let leaving = self.hidden_layers(disk).filter(|(_, children)| children.len() < 2).count();
        usize::from(!disk.is_purged()) + usize::from(is_coming) + history.sealed.len()
            - leaving
            - of_operators
    }

    /// Like [`Self::check_quotas`], for a command of the project's own.
    pub(crate) fn check_footprint(&self, before: &Self, project: &str) -> Outcome {
        let Some(quota) = self.quota(project) else { return Ok(()) };
        let needed = self.footprint(project);
        if needed > quota && needed > before.footprint(project) {
            return Err(Refusal::FootprintOverQuota { project: project.to_owned(), quota, needed });
        }
        Ok(())
    }

    /// The projects that have a quota, and then those that have a disk. One may so come twice.
    pub fn projects(&self) -> impl Iterator<Item = &str> {
        self.quotas.keys().map(String::as_str).chain(self.disks.labels().values_of(KEY))
    }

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
                if unset.iter().any(|key| key == KEY) || set.get(KEY).is_some_and(|it| it != project) =>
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
        for project in labels.filter_map(|labels| labels.get(KEY)) {
            let (had, needed) = (before.project_totals(project).bytes, self.project_totals(project).bytes);
            if let Some(quota) = self.quota(project).filter(|&quota| needed > had.max(quota.into())) {
                let needed = needed.try_into().unwrap_or(u64::MAX);
                return Err(Refusal::OverQuota { project: project.to_owned(), quota, needed });
            }
        }
        Ok(())
    }
}

impl Labels {
    pub(crate) fn project(&self) -> Option<&str> {
        self.get(KEY)
    }
}

impl Disk {
    pub fn project(&self) -> Option<&str> {
        self.labels.project()
    }
}

impl View {
    /// This view as the project's credentials see it: no other disk is listed, or found by its name.
    #[must_use]
    pub fn within(&self, project: &str) -> Self {
        let mut state = self.state().clone();
        state.disks.list_only(Label::new(KEY, project));
        Self::new(state)
    }
}

impl Command {
    /// Puts the disks that the command makes into the project, unless it names one for them.
    pub fn default_to_project(&mut self, project: &str) {
        for labels in self.labels_of_new_disks() {
            *labels = labels.iter().cloned().chain([Label::new(KEY, project)]).collect();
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
