//! What the gateway does with a new view. Between epochs, that takes time only for the disks and exports that have
//! changed, and for a slice of the [unsteady](super::unsteady) ones.

use std::collections::BTreeSet;
use std::mem;
use std::sync::Arc;

use paddock_membership::{Excerpt, View};
use paddock_types::{DiskId, Time};

use super::{Gateway, limits_of};

impl Gateway {
    /// Takes in a newer state of the cluster. Returns the exports of which that may say anything new.
    pub fn install(&mut self, now: Time, view: Arc<View>) -> BTreeSet<String> {
        self.cx.now = now;
        let earlier = mem::replace(&mut self.cx.view, view.into());
        assert!(earlier.position() <= self.cx.view.position(), "installed an older view");
        let (exports, mut disks) = self.changes_from(&earlier);
        for export in &exports {
            self.scheduler.follow(now, export, || limits_of(&self.cx.view, export));
        }
        let new_epoch = earlier.epoch() != self.cx.view.epoch();
        if new_epoch {
            self.io.tracker.install(&self.cx);
            self.probes.install(&self.cx);
            for (&id, disk) in &mut self.disks {
                if let Some(check) = &mut disk.background_jobs.consistency_check {
                    check.cancel_call(&mut self.io.tracker);
                    disks.insert(id);
                }
            }
        }
        // Clients are fenced first, so that none of their requests starts again under a later attachment.
        let has_changed = |name: &&String| {
            self.admissions.get(*name).is_some_and(|it| it.has_changed_since(&self.cx, &earlier))
        };
        let changed = BTreeSet::from_iter(exports.iter().filter(has_changed).cloned());
        self.unsteady_exports.want_pass();
        self.review_exports(changed);
        self.unsteady_disks.want_pass();
        self.step_disks(disks);
        if new_epoch {
            self.review_rejoins(&earlier);
            self.operations.enter_epoch(&mut self.cx, &mut self.io);
        } else {
            self.operations.enter_revisions(&mut self.cx, &mut self.io, &earlier);
        }
        self.io.review_early_deposit(&mut self.cx, &earlier);
        self.with_transfers(|transfers, parts| transfers.install(parts, &earlier));
        exports
    }

    /// Reviews these, and the unsteady exports whose turn has come.
    pub(super) fn review_exports(&mut self, mut names: BTreeSet<String>) {
        let is_unsteady = |name: &String| self.admissions.get(name).is_some_and(|it| !it.is_steady());
        names.extend(self.unsteady_exports.take_slice(
            self.cx.now,
            self.cx.tuning.disks_per_slice,
            is_unsteady,
        ));
        for name in names {
            self.review_admissions(&name);
        }
    }

    /// The same for disks.
    pub(super) fn step_disks(&mut self, mut disks: BTreeSet<DiskId>) {
        let is_unsteady = |id: &DiskId| self.disks.get(id).is_some_and(|it| !it.is_steady());
        disks.extend(self.unsteady_disks.take_slice(
            self.cx.now,
            self.cx.tuning.disks_per_slice,
            is_unsteady,
        ));
        for disk in disks {
            self.step_disk(disk);
        }
    }

    /// The exports that may have changed, and the attached disks that have.
    fn changes_from(&self, earlier: &Excerpt) -> (BTreeSet<String>, BTreeSet<DiskId>) {
        let (view, most) = (&self.cx.view, self.admissions.len() + self.disks.len());
        let Some(changes) = view.changes_from(earlier, self.cx.me.gateway, most) else {
            let disks = self.disks.keys().copied().filter(|&id| earlier.disk(id) != view.disk(id));
            return (
                self.admissions.keys().chain(self.scheduler.exports()).cloned().collect(),
                disks.collect(),
            );
        };
        let snapshots = changes.names.iter().flat_map(|disk| {
            let prefix = format!("{disk}@");
            let later = self.admissions.range(prefix.clone()..).map(|(name, _)| name);
            later.take_while(move |name| name.starts_with(&prefix))
        });
        let exports = BTreeSet::from_iter(changes.names.iter().chain(snapshots).cloned());
        debug_assert!(
            self.admissions.iter().all(|(name, it)| exports.contains(name)
                || !view.covers_export(name)
                || !it.has_changed_since(&self.cx, earlier)),
            "a client might not be fenced"
        );
        (exports, changes.disks.into_iter().filter(|id| self.disks.contains_key(id)).collect())
    }
}
