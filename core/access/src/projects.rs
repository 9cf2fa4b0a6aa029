//! Projects: which commands a limited credential may give, and quotas.
//!
//! A disk is in the project that its label `project` names. A project has no record but its quota.

use std::collections::{BTreeMap, BTreeSet};

use paddock_catalogue::{Disk, Label, LabelTotals, Moment, PROJECT_KEY};
use paddock_placement::PoolId;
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
        let pool = self.find_pool(Some(pool)).ok();
        clamped(
            self.disks.usage().of(project).filter(|&(it, _)| Some(it) == pool).map(|(_, it)| it.bytes).sum(),
        )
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

    pub fn project_totals(&self, project: &str) -> LabelTotals {
        self.label_totals(&Label::new(PROJECT_KEY, project))
    }

    /// The most data that the project can have stored: in its disks, its own snapshots and the trash. The state does
    /// not know how much was written, so each layer counts at its disk's size.
    pub fn footprint(&self, project: &str) -> u64 {
        self.footprint_where(project, |_| true)
    }

    /// The part of [`Self::footprint`] that is in the pool.
    pub fn footprint_in_pool(&self, project: &str, pool: &str) -> u64 {
        let pool = self.find_pool(Some(pool)).ok();
        self.footprint_where(project, |it| Some(it) == pool)
    }

    fn footprint_where(&self, project: &str, is_meant: impl Fn(PoolId) -> bool) -> u64 {
        let usage = self.disks.usage();
        let mut sum = usage.of(project).filter(|&(pool, _)| is_meant(pool)).map(|(_, it)| it.footprint).sum();
        for disk in usage.changed().filter_map(|id| self.disk(id)) {
            if disk.project() == Some(project) && is_meant(disk.pool) {
                sum += bytes_of(disk, self.counted_layers(disk));
                sum -= bytes_of(disk, usage.counted_layers(disk.id));
            }
        }
        clamped(sum)
    }

    /// Brings the projects' totals up to date, so that the next question need not count the changed disks again.
    pub(crate) fn recount_layers(&mut self) {
        for id in Vec::from_iter(self.disks.usage().changed()) {
            let layers = self.disk(id).map_or(0, |disk| self.counted_layers(disk));
            self.catalogue.disks.recount(id, layers);
        }
    }

    /// Panics unless each project's totals are what its disks add up to.
    pub fn check_usage(&self) {
        let mut sums = BTreeMap::<_, (u128, u128)>::new();
        for disk in self.disks() {
            let Some(project) = disk.project() else { continue };
            let (bytes, footprint) = sums.entry((project, disk.pool)).or_default();
            *bytes += bytes_of(disk, usize::from(!disk.is_removed()));
            *footprint += bytes_of(disk, self.counted_layers(disk));
        }
        for ((project, pool), (bytes, footprint)) in sums {
            let kept = self.disks.usage().of(project).find(|&(it, _)| it == pool).unwrap_or_default().1;
            assert_eq!(kept.bytes, bytes, "the total of {project} is wrong");
            let kept = self.footprint_where(project, |it| it == pool);
            assert_eq!(kept, clamped(footprint), "the footprint of {project} is wrong");
        }
    }

    /// Leaves out operators' snapshots, and layers that only wait to be coalesced, so that a removal makes room at once.
    fn counted_layers(&self, disk @ Disk { history, .. }: &Disk) -> usize {
        let own = BTreeSet::from_iter(self.project_snapshots.get(&disk.id).into_iter().flatten());
        let is_own = |requested: Moment| own.contains(&requested.position);
        let of_operators = history.snapshots.iter().filter(|it| !is_own(it.requested)).count();
        let is_coming =
            (history.pending.is_some() && is_own(history.requested)) || !history.pending_clones.is_empty();
        let leaving = self.hidden_layers(disk).filter(|(_, children)| children.len() < 2).count();
        let all = usize::from(!disk.is_purged()) + usize::from(is_coming) + history.sealed.len();
        all.saturating_sub(leaving + of_operators)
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

fn bytes_of(disk: &Disk, layers: usize) -> u128 {
    u128::from(disk.size) * layers as u128
}

fn clamped(bytes: u128) -> u64 {
    bytes.try_into().unwrap_or(u64::MAX)
}
