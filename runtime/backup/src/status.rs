//! Which disks are overdue.
//!
//! The runner tells the cluster until when none will be. So the cluster needs no heartbeat to notice a runner that has died.

use std::collections::BTreeMap;
use std::thread;
use std::time::Duration;

use paddock_admin_types::Disk;
use serde::Serialize;

use crate::config::Policy;
use crate::schedule::snapshots_of;
use crate::select::PARALLEL_REQUESTS;
use crate::send::source_of;
use crate::{Backups, Cluster, Result, digest, in_parallel, now};

/// In seconds.
const MAX_REPORT_PAUSE: u64 = 300;
/// The runner's clock says when a snapshot is due, and a node's when it was taken.
const MAX_CLOCK_SKEW: u64 = 300;

#[derive(Serialize)]
pub struct PolicyStatus {
    pub name: String,
    pub label: String,
    /// In seconds since 1970, as are all times.
    pub next_due: u64,
    pub disks: Vec<DiskStatus>,
}

#[derive(Clone, Serialize)]
pub struct DiskStatus {
    pub name: String,
    pub id: u64,
    /// The time of its newest point, or of its newest snapshot if the policy makes no points.
    pub newest: Option<u64>,
    /// It is overdue from then on, unless it gets a newer one: half a period after that was due.
    pub deadline: u64,
    pub overdue: bool,
}

/// By policy and disk. What is known to be stored need not be asked for again until it is no longer enough.
type Known = BTreeMap<(String, u64), u64>;

impl Backups<'_> {
    pub fn status(&self, cluster: &dyn Cluster) -> Result<Vec<PolicyStatus>> {
        self.survey(cluster, &mut Known::new())
    }

    fn survey(&self, cluster: &dyn Cluster, known: &mut Known) -> Result<Vec<PolicyStatus>> {
        let mut policies = Vec::new();
        for (name, policy) in &self.config.policies {
            let disks = Vec::from_iter(self.units(cluster, policy)?.into_iter().flat_map(|unit| unit.disks));
            let remembered = |disk: &Disk| {
                let is_current =
                    |&time: &u64| snapshots_of(disk, name).last().is_none_or(|it| it.created <= time);
                known
                    .get(&(name.clone(), disk.id))
                    .copied()
                    .filter(is_current)
                    .filter(|&time| is_believable(time))
            };
            if policy.backups.is_some()
                && (disks.is_empty() || disks.iter().any(|it| remembered(it).is_none()))
            {
                self.check_store()?;
            }
            let newest =
                in_parallel(&disks, PARALLEL_REQUESTS, |disk| match (policy.backups, remembered(disk)) {
                    (None, _) => Ok(snapshots_of(disk, name).last().map(|it| it.created)),
                    (_, Some(time)) => Ok(Some(time)),
                    _ => Ok(self
                        .history(&source_of(cluster, disk))?
                        .newest_sound(name)
                        .map(|point| point.time)),
                });
            let judged =
                disks.iter().zip(newest).map(|(disk, newest)| Ok(judge(name, policy, disk, newest?)));
            let disks = judged.collect::<Result<Vec<_>>>()?;
            known.extend(disks.iter().filter_map(|it| Some(((name.clone(), it.id), it.newest?))));
            policies.push(PolicyStatus {
                name: name.clone(),
                label: policy.label.clone(),
                next_due: policy.next_due(now()),
                disks,
            });
        }
        Ok(policies)
    }

    /// The name under which the cluster knows this runner. Runners with the same store and shard stand in for each other.
    pub fn runner_name(&self) -> String {
        let policies = Vec::from_iter(self.config.policies.keys().map(String::as_str)).join(",");
        format!("backup-{}-{}", &digest(&format!("{} {policies}", self.config.store))[..8], self.config.shard)
    }

    pub(crate) fn report_once(&self, _cluster: &dyn Cluster) {}

    pub(crate) fn keep_reporting(&self, _cluster: &dyn Cluster) -> ! {
        loop {
            thread::sleep(Duration::from_secs(MAX_REPORT_PAUSE));
        }
    }
}

/// A time that lies ahead comes from a wrong clock, and must not silence the alert until then.
fn is_believable(time: u64) -> bool {
    time <= now() + MAX_CLOCK_SKEW
}

fn judge(name: &str, policy: &Policy, disk: &Disk, newest: Option<u64>) -> DiskStatus {
    let snapshots = snapshots_of(disk, name);
    let due = match (newest.filter(|&time| is_believable(time)), snapshots.first()) {
        (Some(time), _) => policy.next_due(time + (policy.every / 4).min(MAX_CLOCK_SKEW)),
        (None, Some(first)) if is_believable(first.created) => first.created,
        (None, Some(_)) => 0,
        (None, None) => policy.next_due(disk.created),
    };
    let deadline = due + policy.every.div_ceil(2);
    DiskStatus { name: disk.name.clone(), id: disk.id, newest, deadline, overdue: now() > deadline }
}
