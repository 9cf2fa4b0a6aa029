//! Which snapshots a batch removes: the oldest of the new one's *series*. A nightly job must not remove a golden image or
//! a platform's snapshot.

use paddock_admin_types::{Kind, Problem, SnapshotBatch};
use paddock_membership::{Command, Disk, PoolId, Refusal, Snapshot, View};
use paddock_types::DiskId;

pub(super) struct Retention<'a> {
    newest: &'a str,
    /// How many stay, with the newest.
    keep: u32,
    prefix: Option<&'a str>,
}

pub(super) struct Room<'v> {
    pub(super) groups: Vec<Vec<DiskId>>,
    pub(super) surplus: Vec<(DiskId, &'v Snapshot)>,
}

impl<'a> Retention<'a> {
    pub(super) fn of(
        SnapshotBatch { name, keep, prefix, .. }: &'a SnapshotBatch,
    ) -> Result<Option<Self>, Problem> {
        let bad = |message: String| Problem::new(Kind::Invalid, "bad_retention", message);
        match (*keep, prefix.as_deref()) {
            (None, None) => Ok(None),
            (None | Some(0), _) => Err(bad("keep must be at least 1".to_owned())),
            (_, Some(prefix)) if !name.starts_with(prefix) => {
                Err(bad(format!("{name:?} does not begin with {prefix:?}")))
            }
            (_, None) if !name.contains(|c: char| c.is_ascii_digit()) => Err(bad(format!(
                "it is unclear which snapshots are of one series with {name:?}"
            ))
            .next("put a date or a number in the name, or give --prefix; --prefix '' means all snapshots")),
            (Some(keep), prefix) => Ok(Some(Self { newest: name, keep, prefix })),
        }
    }

    /// The snapshots of this group's disks that are to go now, each disk's oldest first.
    pub(super) fn surplus<'v>(&self, view: &'v View, group: &[DiskId]) -> Vec<(DiskId, &'v Snapshot)> {
        if !matches!(view.check_group(group, self.newest), Ok(()) | Err(Refusal::TooManySnapshots { .. })) {
            return Vec::new();
        }
        let disks = group.iter().filter_map(|&id| view.disk(id));
        disks.flat_map(|disk| self.surplus_of(view, disk).into_iter().rev().map(|it| (disk.id, it))).collect()
    }

    /// The groups whose new snapshots can be made to fit the project's quotas, and the snapshots that must go for that.
    /// If not all fit, those that can free nothing are left out, as when their oldest snapshot is being read.
    pub(super) fn room_in_quota<'v>(
        &self,
        view: &'v View,
        mut groups: Vec<Vec<DiskId>>,
        project: &str,
    ) -> Option<Room<'v>> {
        let frees_some = |disk| {
            self.all_but((self.keep - 1).max(1), view, disk)
                .iter()
                .any(|it| view.clones_of(it.layer).next().is_none())
        };
        let surplus = self.room_for(view, &groups, project).or_else(|| {
            groups.retain(|group| group.iter().filter_map(|&id| view.disk(id)).all(frees_some));
            self.room_for(view, &groups, project)
        })?;
        (!groups.is_empty()).then_some(Room { groups, surplus })
    }

    /// `None` if removals would not be enough. The new snapshots may yet fail, so the last of a series stays.
    fn room_for<'v>(
        &self,
        view: &'v View,
        groups: &[Vec<DiskId>],
        project: &str,
    ) -> Option<Vec<(DiskId, &'v Snapshot)>> {
        let ready = groups.iter().filter(|group| view.check_group(group, self.newest).is_ok()).flatten();
        let (mut surplus, mut after, mut growing) = (Vec::new(), view.state().clone(), Vec::new());
        for disk in ready.filter_map(|&id| view.disk(id)) {
            if disk.history.snapshot_named(self.newest).is_none() && disk.history.pending.is_none() {
                growing.push(disk);
            }
            for snapshot in self.all_but((self.keep - 1).max(1), view, disk) {
                let removal = Command::RemoveSnapshot { disk: disk.id, name: snapshot.name.clone() };
                after = after.dry_run_command(&removal).unwrap_or(after);
                surplus.push((disk.id, snapshot));
            }
        }
        let fits = |quota: u64, used: u64, pool: Option<PoolId>| {
            let disks = growing.iter().filter(|disk| pool.is_none_or(|pool| disk.pool == pool));
            let needed = disks.map(|disk| disk.size).fold(0, u64::saturating_add);
            needed == 0 || used.saturating_add(needed) <= quota
        };
        let fits_pools = view.pool_quotas_of(project).all(|(name, quota)| {
            let used = after.footprint_in_pool(project, name);
            view.find_pool(Some(name)).ok().is_none_or(|pool| fits(quota, used, Some(pool)))
        });
        let fits_overall =
            view.quota(project).is_none_or(|quota| fits(quota, after.footprint(project), None));
        (fits_pools && fits_overall && !growing.is_empty()).then_some(surplus)
    }

    fn all_but<'d>(&self, spared: u32, view: &View, disk: &'d Disk) -> Vec<&'d Snapshot> {
        let mut surplus = view.surplus_snapshots(disk, self.newest, spared, |name| self.is_of_series(name));
        surplus.retain(|snapshot| !view.is_base_of_apply(disk, snapshot));
        surplus
    }

    fn surplus_of<'d>(&self, view: &View, disk: &'d Disk) -> Vec<&'d Snapshot> {
        let all_but = |spared| self.all_but(spared, view, disk);
        if disk.history.snapshot_named(self.newest).is_some() {
            return all_but(self.keep - 1);
        }
        match view.check_group(&[disk.id], self.newest) {
            // The new snapshot may yet fail, so only one makes room for it, and never the last of the series.
            Err(Refusal::TooManySnapshots { .. }) => {
                let makes_room = |it: &&Snapshot| view.clones_of(it.layer).next().is_none();
                Vec::from_iter(all_but((self.keep - 1).max(1)).into_iter().rfind(makes_room))
            }
            _ => Vec::new(),
        }
    }

    fn is_of_series(&self, name: &str) -> bool {
        self.prefix.map_or_else(
            || SnapshotBatch::differ_only_in_numbers(name, self.newest),
            |prefix| name.starts_with(prefix),
        )
    }
}
