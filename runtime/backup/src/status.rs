//! Which disks are overdue.
//!
//! The runner tells the cluster until when none will be. So the cluster needs no heartbeat to notice a runner that has died.

use std::collections::{BTreeMap, BTreeSet};
use std::thread;
use std::time::Duration;

use paddock_admin_types::{BackupReport, Disk};
use serde::Serialize;

use crate::config::{MAX_CLOCK_SKEW, Policy, Shard};
use crate::schedule::{snapshot_name, snapshots_of};
use crate::select::PARALLEL_REQUESTS;
use crate::send::source_of;
use crate::{Backups, Cluster, Result, digest, in_parallel, now};

/// A longer period counts as this, so a survey comes at least every five minutes.
const MAX_PERIOD: Duration = Duration::from_secs(2400);
const SURVEYS_IN_A_PERIOD: u32 = 8;
/// A report that has not changed is sent again after this many seconds, since a forced quorum may have lost it.
const REPEAT_PAUSE: u64 = 3600;

#[derive(Serialize)]
pub struct PolicyStatus {
    pub name: String,
    /// The name under which `paddock status` knows it.
    pub runner: String,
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
    /// The runner has failed for over a period to delete an old chain.
    pub unpruned: bool,
}

/// What the cluster is told of one policy.
#[derive(PartialEq)]
struct Promise {
    /// No other disk is overdue until then.
    until: u64,
    overdue: Vec<String>,
    is_guess: bool,
}

impl Backups<'_> {
    pub fn status(&self, cluster: &dyn Cluster) -> Result<Vec<PolicyStatus>> {
        self.config.policies.iter().map(|(name, policy)| self.survey(cluster, name, policy, &[])).collect()
    }

    /// A disk that was found `earlier` with a point of its newest snapshot is not looked up in the store again.
    fn survey(
        &self,
        cluster: &dyn Cluster,
        name: &str,
        policy: &Policy,
        earlier: &[DiskStatus],
    ) -> Result<PolicyStatus> {
        let disks = Vec::from_iter(self.units(cluster, policy)?.into_iter().flat_map(|unit| unit.disks));
        let known = BTreeMap::from_iter(earlier.iter().filter_map(|it| Some((it.id, it.newest?))));
        let remembered = |disk: &Disk| {
            let last = snapshots_of(disk, name).last()?.created;
            (policy.backups.is_none() || known.get(&disk.id) == Some(&last)).then_some(last)
        };
        if policy.backups.is_some() && disks.iter().any(|disk| remembered(disk).is_none()) {
            self.check_store()?;
        }
        let judged = in_parallel(&disks, PARALLEL_REQUESTS, |disk| {
            let newest = remembered(disk);
            let (None, Some(keep)) = (newest, policy.backups) else {
                return Ok(judge(name, policy, disk, newest));
            };
            let history = self.history(&source_of(cluster, disk))?;
            let newest = history.newest_sound(name).map(|point| point.time);
            Ok(DiskStatus { unpruned: history.is_unpruned(name, keep), ..judge(name, policy, disk, newest) })
        });
        Ok(PolicyStatus {
            name: name.to_owned(),
            runner: self.runner_name(name, self.config.shard),
            label: policy.label.clone(),
            next_due: policy.next_due(now()),
            disks: judged.into_iter().collect::<Result<_>>()?,
        })
    }

    /// Runners with the same policy, store and shard stand in for each other.
    fn runner_name(&self, policy: &str, shard: Shard) -> String {
        format!("{policy}.{shard}.{}", &digest(&self.config.store)[..6])
    }

    pub(crate) fn report_once(&self, cluster: &dyn Cluster) {
        for (name, policy) in &self.config.policies {
            let status = self.survey(cluster, name, policy, &[]);
            self.report(cluster, name, &Promise::of(policy, status.as_ref().ok().map(|it| &it.disks[..])));
        }
    }

    pub(crate) fn keep_reporting(&self, cluster: &dyn Cluster, name: &str, policy: &Policy) -> ! {
        let (mut earlier, mut sent) = (Vec::<DiskStatus>::new(), None);
        loop {
            let disks = self.survey(cluster, name, policy, &earlier).ok().map(|status| {
                // A disk that has only just got its label may still be waiting for its first snapshot.
                let seen = BTreeSet::from_iter(earlier.iter().map(|it| it.id));
                earlier = status.disks;
                Vec::from_iter(
                    earlier
                        .iter()
                        .filter(|it| !it.overdue || it.newest.is_some() || seen.contains(&it.id))
                        .cloned(),
                )
            });
            let promise = Some((Promise::of(policy, disks.as_deref()), now() / REPEAT_PAUSE));
            if let Some((new, _)) = promise.as_ref().filter(|_| promise != sent)
                && self.report(cluster, name, new)
            {
                sent = promise;
            }
            thread::sleep(Duration::from_secs(policy.every).min(MAX_PERIOD) / SURVEYS_IN_A_PERIOD);
        }
    }

    /// A shard whose runner never starts would be missed by nobody, so each announces the next with a guess.
    pub(crate) fn send_report(
        &self,
        cluster: &dyn Cluster,
        runner_name: impl Fn(Shard) -> String,
        report: &BackupReport,
        guess: &BackupReport,
    ) -> Result<()> {
        let (send, own) =
            (|shard, report| cluster.admin().report_backups(&runner_name(shard), report), self.config.shard);
        send(own, report).and_then(|()| own.next().map_or(Ok(()), |next| send(next, guess)))
    }

    /// Returns whether that is settled. No project's credential may report.
    fn report(&self, cluster: &dyn Cluster, policy: &str, promise: &Promise) -> bool {
        let report = BackupReport {
            valid_for_seconds: promise.until.saturating_sub(now()),
            overdue: promise.overdue.len() as u64,
            examples: promise.overdue.iter().take(3).cloned().collect(),
            only_if_new: promise.is_guess,
            split: None,
        };
        let admin = cluster.admin();
        let outcome = if admin.project().is_some() {
            Ok(())
        } else {
            let guess = BackupReport {
                valid_for_seconds: Promise::of(&self.config.policies[policy], None)
                    .until
                    .saturating_sub(now()),
                overdue: 0,
                examples: Vec::new(),
                only_if_new: true,
                split: None,
            };
            self.send_report(cluster, |shard| self.runner_name(policy, shard), &report, &guess)
        };
        outcome
            .inspect_err(|problem| {
                self.watcher
                    .remark(&format!("paddock status will not know of the policy {policy}: {problem}"))
            })
            .is_ok()
    }
}

impl Promise {
    /// `disks` is `None` if the survey has failed.
    fn of(policy: &Policy, disks: Option<&[DiskStatus]>) -> Self {
        let (overdue, others): (Vec<_>, Vec<_>) = disks.into_iter().flatten().partition(|disk| disk.overdue);
        let for_new_disks = policy.next_due(now()) + policy.every.div_ceil(2);
        Self {
            until: others.iter().map(|disk| disk.deadline).fold(for_new_disks, u64::min),
            overdue: overdue.iter().map(|disk| disk.name.clone()).collect(),
            is_guess: disks.is_none(),
        }
    }
}

/// A time that lies ahead comes from a wrong clock, and must not silence the alert until then.
fn is_believable(time: u64) -> bool {
    time <= now() + MAX_CLOCK_SKEW
}

fn judge(name: &str, policy: &Policy, disk: &Disk, newest: Option<u64>) -> DiskStatus {
    let snapshots = snapshots_of(disk, name);
    // Its name shows that a snapshot from just before a due time is still that of the period before.
    let is_late = |time| {
        snapshots.iter().any(|it| it.created == time && it.name == snapshot_name(name, policy.last_due(time)))
    };
    let due = match (newest.filter(|&time| is_believable(time)), snapshots.first()) {
        (Some(time), _) if is_late(time) => policy.next_due(time),
        (Some(time), _) => policy.period_of(time) + policy.every,
        (None, Some(first)) if is_believable(first.created) => first.created,
        (None, Some(_)) => 0,
        (None, None) => policy.next_due(disk.created),
    };
    let deadline = due + policy.every.div_ceil(2);
    DiskStatus {
        name: disk.name.clone(),
        id: disk.id,
        newest,
        deadline,
        overdue: now() > deadline,
        unpruned: false,
    }
}
