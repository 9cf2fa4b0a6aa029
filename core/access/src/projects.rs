//! Projects: which commands a limited credential may give, and quotas.
//!
//! A disk is in the project that its label `project` names. A project has no record but its quota.

use paddock_catalogue::{Disk, Label, LabelTotals, Moment, PROJECT_KEY};
use paddock_state_base::{Outcome, Refusal};

use crate::AccessControl;

impl AccessControl {
    /// The most bytes that the sizes of the project's disks may add up to.
    pub fn quota(&self, project: &str) -> Option<u64> {
        self.quotas.get(project).copied()
    }

    pub fn project_totals(&self, project: &str) -> LabelTotals {
        self.label_totals(&Label::new(PROJECT_KEY, project))
    }

    /// The most data that the project can have stored: in its disks, its own snapshots and the trash. The state does
    /// not know how much was written, so each layer counts at its disk's size.
    pub fn footprint(&self, project: &str) -> u64 {
        let disks =
            self.disks.labels().disks_with(&Label::new(PROJECT_KEY, project)).filter_map(|id| self.disk(id));
        disks
            .map(|disk| disk.size.saturating_mul(self.counted_layers(disk) as u64))
            .fold(0, u64::saturating_add)
    }

    /// Leaves out operators' snapshots, and layers that only wait to be coalesced, so that a removal makes room at once.
    fn counted_layers(&self, disk @ Disk { history, .. }: &Disk) -> usize {
        let own = self.project_snapshots.get(&disk.id);
        let is_own = |requested: Moment| own.is_some_and(|own| own.contains(&requested.position));
        let of_operators = history.snapshots.iter().filter(|it| !is_own(it.requested)).count();
        let is_coming =
            (history.pending.is_some() && is_own(history.requested)) || !history.pending_clones.is_empty();
        let leaving = self.hidden_layers(disk).filter(|(_, children)| children.len() < 2).count();
        usize::from(!disk.is_purged()) + usize::from(is_coming) + history.sealed.len()
            - leaving
            - of_operators
    }

    /// Like `State::check_quotas`, for a command of the project's own.
    pub fn check_footprint(&self, before: &Self, project: &str) -> Outcome {
        let Some(quota) = self.quota(project) else { return Ok(()) };
        let needed = self.footprint(project);
        if needed > quota && needed > before.footprint(project) {
            return Err(Refusal::FootprintOverQuota { project: project.to_owned(), quota, needed });
        }
        Ok(())
    }

    /// The projects that have a quota, and then those that have a disk. One may so come twice.
    pub fn projects(&self) -> impl Iterator<Item = &str> {
        self.quotas.keys().map(String::as_str).chain(self.disks.labels().values_of(PROJECT_KEY))
    }
}
