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

    /// The same within single pools, each with its name.
    pub fn pool_quotas_of(&self, project: &str) -> impl Iterator<Item = (&str, u64)> {
        let later = self.pool_quotas.range((project.to_owned(), String::new())..);
        later.take_while(move |((it, _), _)| it == project).map(|((_, pool), &bytes)| (pool.as_str(), bytes))
    }

    /// What the sizes of the project's disks in the pool add up to.
    pub fn bytes_in_pool(&self, project: &str, pool: &str) -> u64 {
        self.sum_in_pool(project, pool, |disk| if disk.is_removed() { 0 } else { disk.size })
    }

    /// Refuses this state if the project has gone from `before` to beyond its quota in a pool, or further beyond.
    pub fn check_pool_quotas(&self, before: &Self, project: &str) -> Outcome {
        self.check_in_pools(before, project, |state, pool| state.bytes_in_pool(project, pool))
    }

    fn check_in_pools(&self, before: &Self, project: &str, bytes: impl Fn(&Self, &str) -> u64) -> Outcome {
        for (pool, quota) in self.pool_quotas_of(project) {
            let needed = bytes(self, pool);
            if needed > quota && needed > bytes(before, pool) {
                return Err(Refusal::OverQuotaInPool {
                    project: project.into(),
                    pool: pool.into(),
                    quota,
                    needed,
                });
            }
        }
        Ok(())
    }

    fn sum_in_pool(&self, project: &str, pool: &str, bytes: impl Fn(&Disk) -> u64) -> u64 {
        let pool = self.find_pool(Some(pool)).ok();
        self.disks_of(project).filter(|disk| Some(disk.pool) == pool).map(bytes).fold(0, u64::saturating_add)
    }

    fn disks_of(&self, project: &str) -> impl Iterator<Item = &Disk> {
        self.disks.labels().disks_with(&Label::new(PROJECT_KEY, project)).filter_map(|id| self.disk(id))
    }

    pub fn project_totals(&self, project: &str) -> LabelTotals {
        self.label_totals(&Label::new(PROJECT_KEY, project))
    }

    /// The most data that the project can have stored: in its disks, its own snapshots and the trash. The state does
    /// not know how much was written, so each layer counts at its disk's size.
    pub fn footprint(&self, project: &str) -> u64 {
        self.disks_of(project).map(|disk| self.footprint_of(disk)).fold(0, u64::saturating_add)
    }

    /// The part of [`Self::footprint`] that is in the pool.
    pub fn footprint_in_pool(&self, project: &str, pool: &str) -> u64 {
        self.sum_in_pool(project, pool, |disk| self.footprint_of(disk))
    }

    fn footprint_of(&self, disk: &Disk) -> u64 {
        disk.size.saturating_mul(self.counted_layers(disk) as u64)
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
        self.check_in_pools(before, project, |state, pool| state.footprint_in_pool(project, pool))?;
        let Some(quota) = self.quota(project) else { return Ok(()) };
        let needed = self.footprint(project);
        if needed > quota && needed > before.footprint(project) {
            return Err(Refusal::FootprintOverQuota { project: project.to_owned(), quota, needed });
        }
        Ok(())
    }

    /// The projects that have a quota, and then those that have a disk. One may so come twice.
    pub fn projects(&self) -> impl Iterator<Item = &str> {
        let limited = self.quotas.keys().chain(self.pool_quotas.keys().map(|(project, _)| project));
        limited.map(String::as_str).chain(self.disks.labels().values_of(PROJECT_KEY))
    }
}
