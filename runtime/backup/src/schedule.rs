//! Which disks a policy covers, and the snapshots that it takes of them. None of this needs the store.

use std::collections::BTreeMap;
use std::time::{Duration, Instant, SystemTime};

use paddock_admin_types::{Disk, DiskFilter, Kind, MirrorSide, Problem, Snapshot, SnapshotBatch};

use crate::config::{MANUAL, MAX_CLOCK_SKEW, Policy};
use crate::layout::Group;
use crate::{Backups, Cluster, Result, during};

/// The disks of one request are sealed, and then compared by the nodes, all at once. Guests notice that of many more.
const DISKS_PER_REQUEST: usize = 16;

/// Disks that are taken at one moment, or one disk that is in no group.
pub(crate) struct Unit {
    pub(crate) group: Option<String>,
    pub(crate) disks: Vec<Disk>,
    /// The ids and names of the group's disks that only other policies store.
    elsewhere: BTreeMap<u64, String>,
    /// The names of the disks that have the group's label, and that no policy of this file stores.
    left_out: Vec<String>,
    pub(crate) listed: Instant,
}

/// The name of the snapshot that a policy takes for a time, as in `auto.nightly.20270314T020000Z`.
pub(crate) fn snapshot_name(policy: &str, time: u64) -> String {
    let date = humantime::format_rfc3339_seconds(SystemTime::UNIX_EPOCH + Duration::from_secs(time));
    format!("auto.{policy}.{}", date.to_string().replace(['-', ':'], ""))
}

/// Projects choose their own labels, so two may each have a VM of one name.
pub(crate) fn group_name(group_by: Option<&str>, disk: &Disk) -> Option<String> {
    let value = disk.labels.get(group_by?)?;
    let project = disk.labels.get("project").filter(|_| group_by != Some("project"));
    Some(project.map_or_else(|| value.clone(), |project| format!("{project}/{value}")))
}

pub(crate) fn is_standby(disk: &Disk) -> bool {
    disk.mirror.as_ref().is_some_and(|it| it.side == MirrorSide::Standby)
}

fn is_whole(disk: &Disk) -> bool {
    disk.unfinished.is_none() && !is_standby(disk)
}

/// The disks that have this label, by their groups, whether or not a policy selects them.
pub(crate) fn groups_by(cluster: &dyn Cluster, key: &str) -> Result<BTreeMap<String, Vec<Disk>>> {
    let filter = DiskFilter { label: Some(key.to_owned()), ..DiskFilter::default() };
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for disk in cluster.admin().find_disks(&filter)?.into_iter().filter(|it| !is_standby(it)) {
        if let Some(name) = group_name(Some(key), &disk) {
            groups.entry(name).or_default().push(disk);
        }
    }
    Ok(groups)
}

/// Oldest first. A name that only begins like the policy's is somebody else's.
pub(crate) fn snapshots_of<'a>(disk: &'a Disk, policy: &str) -> Vec<&'a Snapshot> {
    let pattern = snapshot_name(policy, 0);
    let (prefix, date) = pattern.split_at(pattern.len() - "19700101T000000Z".len());
    let is_own = |name: &str| {
        let rest = name.strip_prefix(prefix).unwrap_or_default();
        let rest = if policy == MANUAL { rest.split('.').next().unwrap_or_default() } else { rest };
        rest.len() == date.len() && SnapshotBatch::differ_only_in_numbers(rest, date)
    };
    disk.snapshots.iter().filter(|snapshot| is_own(&snapshot.name)).collect()
}

impl Unit {
    /// Stays the same from one listing to the next.
    pub(crate) fn key(&self) -> String {
        self.group
            .as_ref()
            .map_or_else(|| format!("disk {}", self.disks[0].id), |name| format!("group {name}"))
    }

    /// The group, with the disks that a restore of this snapshot's moment needs. A disk that has joined it since the
    /// group's moment was taken later, by itself, so its own moment is never whole.
    pub(crate) fn group_of(&self, snapshot: &Snapshot) -> Option<Group> {
        let taken =
            |disk: &Disk| disk.snapshots.iter().find(|it| it.name == snapshot.name).map(|it| it.created);
        let members = self.disks.iter().filter(|disk| taken(disk).is_some_and(|it| it <= snapshot.created));
        let members = members.map(|it| (it.id, it.name.clone())).chain(self.elsewhere.clone()).collect();
        Some(Group::new(self.group.clone()?, members, &self.left_out))
    }
}

impl Backups<'_> {
    /// A disk that is being restored is left out until it is whole. So is a mirror's standby, whose group's disks move to
    /// their next point one by one.
    pub(crate) fn units(&self, cluster: &dyn Cluster, policy: &Policy) -> Result<Vec<Unit>> {
        let filter = DiskFilter { label: Some(policy.label.clone()), ..DiskFilter::default() };
        let (mut units, mut groups) = (Vec::new(), BTreeMap::<String, Vec<Disk>>::new());
        let unit = |group, disks| Unit {
            group,
            disks,
            elsewhere: BTreeMap::new(),
            left_out: Vec::new(),
            listed: Instant::now(),
        };
        for disk in cluster.admin().find_disks(&filter)?.into_iter().filter(is_whole) {
            match group_name(policy.group_by.as_deref(), &disk) {
                Some(name) => groups.entry(name).or_default().push(disk),
                None => units.push(unit(None, vec![disk])),
            }
        }
        units.extend(groups.into_iter().map(|(name, disks)| unit(Some(name), disks)));
        units.retain(|unit| self.config.shard.includes(&unit.key()));
        Ok(units)
    }

    /// Takes the snapshots that are due, and returns the disks as they are then. A time that was missed is not made up.
    pub(crate) fn take_due(
        &self,
        cluster: &dyn Cluster,
        (name, policy): (&str, &Policy),
        patience: Duration,
        failures: &mut Vec<Problem>,
    ) -> Result<Vec<Unit>> {
        let (mut units, due) = (self.units(cluster, policy)?, policy.last_due(crate::now()));
        let snapshot = snapshot_name(name, due);
        // Another runner, whose clock is ahead, may have taken the next one and removed this one.
        let recent = due.saturating_sub(MAX_CLOCK_SKEW)..due + policy.every + MAX_CLOCK_SKEW;
        let is_served =
            |it: &&Snapshot| it.name == snapshot || (it.name > snapshot && recent.contains(&it.created));
        let lacking = |unit: &Unit| {
            let disks = unit.disks.iter().filter(|disk| !snapshots_of(disk, name).iter().any(is_served));
            Some(Vec::from_iter(disks.map(Disk::exact_name))).filter(|disks| !disks.is_empty())
        };
        let groups = Vec::from_iter(units.iter().filter_map(lacking));
        if !groups.is_empty() {
            failures.extend(self.take(cluster, &snapshot, groups, patience)?);
            units = self.units(cluster, policy)?;
        }
        self.add_disks_of_other_policies(cluster, name, &mut units)?;
        if let (Some(key), Some(_)) = (&policy.group_by, policy.backups) {
            let mut groups = groups_by(cluster, key)?;
            for Unit { group, disks, elsewhere, left_out, .. } in &mut units {
                let mut all = group.as_ref().and_then(|it| groups.remove(it)).unwrap_or_default();
                all.retain(|disk| {
                    disks.iter().all(|it| it.id != disk.id) && !elsewhere.contains_key(&disk.id)
                });
                left_out.extend(all.into_iter().map(|disk| disk.name));
            }
        }
        Ok(units)
    }

    /// Otherwise a policy that has only a part of a VM's disks would pass for the whole VM.
    fn add_disks_of_other_policies(
        &self,
        cluster: &dyn Cluster,
        name: &str,
        units: &mut [Unit],
    ) -> Result<()> {
        let mut groups = BTreeMap::from_iter(units.iter_mut().filter_map(|it| Some((it.group.clone()?, it))));
        let others = self.config.policies.iter().filter(|it| it.0 != name && it.1.backups.is_some());
        for (_, policy) in others {
            for Unit { group, disks, .. } in self.units(cluster, policy)? {
                if let Some(Unit { disks: own, elsewhere, .. }) = group.and_then(|it| groups.get_mut(&it)) {
                    let lacking = disks.into_iter().filter(|disk| own.iter().all(|it| it.id != disk.id));
                    elsewhere.extend(lacking.map(|it| (it.id, it.name)));
                }
            }
        }
        Ok(())
    }

    /// Returns why groups were left without the snapshot. It waits for slow ones only once all have been asked for.
    pub(crate) fn take(
        &self,
        cluster: &dyn Cluster,
        name: &str,
        groups: Vec<Vec<String>>,
        patience: Duration,
    ) -> Result<Vec<Problem>> {
        let show = self.watcher.progress(format!("taking {name}"), groups.iter().flatten().count() as u64);
        let ask = |groups, go_on: &dyn Fn() -> bool| {
            let batch = SnapshotBatch { name: name.to_owned(), groups, keep: None, prefix: None };
            cluster.admin().snapshot_disks(&batch, |_| go_on())
        };
        let (mut pending, mut refused, mut done, mut groups) =
            (Vec::new(), Vec::new(), 0, groups.into_iter().peekable());
        while let Some(first) = groups.next() {
            let (mut disks, mut part) = (first.len(), vec![first]);
            while let Some(group) = groups.next_if(|it| disks + it.len() <= DISKS_PER_REQUEST) {
                disks += group.len();
                part.push(group);
            }
            match ask(part.clone(), &|| false) {
                Ok(progress) => {
                    pending.extend(progress.pending);
                    refused.extend(progress.refused.into_iter().map(|it| (it.disks, it.problem)));
                }
                Err(problem) if problem.kind == Kind::Unreachable => return Err(problem),
                Err(problem) => refused.push((part.concat(), problem)),
            }
            done += disks as u64;
            show(done);
        }
        let began = Instant::now();
        let last = ask(pending, &|| began.elapsed() < patience)?;
        refused.extend(last.refused.into_iter().map(|it| (it.disks, it.problem)));
        let slow = Problem::new(Kind::TimedOut, "timed_out", "it is still pending").next("paddock status");
        refused.extend(last.pending.into_iter().map(|disks| (disks, slow.clone())));
        let explain = |(disks, problem): (Vec<String>, _)| {
            during(format!("cannot take {name} of {}", disks.join(", ")), problem)
        };
        Ok(refused.into_iter().map(explain).collect())
    }
}
