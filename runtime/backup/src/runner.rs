//! `paddock backup run` and `now`.
//!
//! One thread takes the snapshots, so that they are on time however slow the store is. Others upload, and report.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Condvar, Mutex, MutexGuard};
use std::thread;
use std::time::{Duration, Instant};

use paddock_admin_types::{Disk, Kind, Problem, Snapshot};

use crate::config::{MANUAL, Policy, read_back_every};
use crate::layout::{Group, Point};
use crate::prune::remove_snapshots;
use crate::schedule::{Unit, groups_by, is_standby, snapshot_name, snapshots_of};
use crate::send::{Order, source_of};
use crate::{Backups, Cluster, Listed, Result, during, in_parallel, now, summarise};

/// Each can have 68 MiB in its reads and in the object that it fills.
const UPLOADERS: usize = 3;
/// In seconds: how soon a disk that has got its label is seen, and a failure is tried again.
const MAX_PAUSE: u64 = 60;
const MAX_RETRY_PAUSE: u64 = 900;
/// How long a command waits for a snapshot. The service looks again at its next pass instead.
const PATIENCE: Duration = Duration::from_secs(600);
const SERVICE_PATIENCE: Duration = Duration::from_secs(5);
/// A snapshot of `now` that has no point is left for this many seconds, since its command may still be running.
const MANUAL_STAY: u64 = 7 * 86_400;

const UNRECONCILED: &str = "unreconciled";

/// A policy's name, and a [`Unit::key`].
type Key<'a> = (&'a str, String);

/// What the service remembers, which only saves it from asking the store again.
#[derive(Default)]
struct Queue<'a> {
    /// By the time at which the next snapshot is due, so that a rare policy cannot starve a frequent one.
    waiting: BTreeMap<(u64, Key<'a>), Unit>,
    units: BTreeMap<Key<'a>, Stage>,
}

enum Stage {
    Busy,
    /// With the ids of the snapshots that are stored.
    Done(Vec<u64>),
    Failed {
        retry_at: u64,
    },
}

impl Backups<'_> {
    /// Takes the disks at one moment, and stores a point of each. No policy deletes those. `full` begins new chains.
    pub fn now(
        &self,
        cluster: &dyn Cluster,
        disks: &[String],
        group: Option<&str>,
        full: bool,
    ) -> Result<Vec<Listed>> {
        self.check_key_is_copied().and_then(|()| self.check_store_for(cluster))?;
        let find = |name: &String| cluster.admin().disk(name);
        let found =
            disks.iter().map(|name| find(name).map(|it| (it.id, it))).collect::<Result<BTreeMap<_, _>>>()?;
        let names = Vec::from_iter(found.values().map(Disk::exact_name));
        if let Some(standby) = found.values().find(|disk| found.len() > 1 && is_standby(disk)) {
            return Err(Problem::new(
                Kind::Conflict,
                "standby",
                format!("{} is a mirror's standby", standby.name),
            )
            .because("a standby's disks move to their next point one by one, so they have no common moment")
            .next("back them up at the source, or back up the clones of paddock mirror rehearse"));
        }
        let group = group.map(|name| self.manual_group(cluster, name, &found)).transpose()?;
        let snapshot = format!("{}.{:08x}", snapshot_name(MANUAL, now()), rand::random::<u32>());
        summarise(self.take(cluster, &snapshot, vec![names.clone()], PATIENCE)?, self.watcher)?;
        let outcomes = in_parallel(&names, UPLOADERS, |name| {
            let outcome = find(name)
                .and_then(|disk| self.store_manual(cluster, &disk, &snapshot, group.as_ref(), full));
            outcome.map_err(|problem| {
                _ = cluster.admin().remove_snapshot(name, &snapshot);
                during(format!("cannot back up {name}"), problem)
            })
        });
        summarise(outcomes.iter().filter_map(|it| it.as_ref().err().cloned()).collect(), self.watcher)?;
        outcomes.into_iter().collect()
    }

    /// A policy's group of that name may have more disks than were given.
    fn manual_group(&self, cluster: &dyn Cluster, name: &str, given: &BTreeMap<u64, Disk>) -> Result<Group> {
        let mut left_out = BTreeSet::new();
        for key in BTreeSet::from_iter(self.config.policies.values().filter_map(|it| it.group_by.as_ref())) {
            let disks = groups_by(cluster, key)?.remove(name).unwrap_or_default();
            left_out.extend(disks.into_iter().filter(|it| !given.contains_key(&it.id)).map(|it| it.name));
        }
        for disk in &left_out {
            self.watcher.remark(&format!("{disk} is in the group {name} too, and this backup will lack it"));
        }
        let members = given.values().map(|it| (it.id, it.name.clone())).collect();
        Ok(Group::new(name.to_owned(), members, &Vec::from_iter(left_out)))
    }

    fn store_manual(
        &self,
        cluster: &dyn Cluster,
        disk: &Disk,
        name: &str,
        group: Option<&Group>,
        full: bool,
    ) -> Result<Listed> {
        let snapshots = snapshots_of(disk, MANUAL);
        let gone = || Problem::new(Kind::NotFound, "no_such_snapshot", format!("{name} has been removed"));
        let snapshot = *snapshots.iter().find(|it| it.name == name).ok_or_else(gone)?;
        let history = self.history(&source_of(cluster, disk))?;
        let keep = if full { 1 } else { usize::MAX };
        let order = Order { policy: MANUAL, keep, read_back_every: read_back_every(), disk, snapshot, group };
        let (point, manifest) = self.send(cluster, &history, &order)?;
        let earlier = snapshots.into_iter().filter(|it| {
            it.id < snapshot.id
                && (history.points().any(|point| point.id.snapshot == it.id)
                    || it.created + MANUAL_STAY < snapshot.created)
        });
        if let Err(problem) = remove_snapshots(cluster, disk, earlier) {
            self.watcher.remark(&format!("an earlier snapshot of {} stays: {problem}", disk.name));
        }
        Ok(Listed::new(&history.source, &point, Some(manifest), true))
    }

    /// Does all that is due, and returns the points that it has made.
    pub fn run_once(&self, cluster: &dyn Cluster) -> Result<Vec<Listed>> {
        self.check_runnable()?;
        let (mut failures, mut work) = (Vec::new(), Vec::new());
        for (name, policy) in &self.config.policies {
            let units = self.take_due(cluster, (name, policy), PATIENCE, &mut failures)?;
            if units.is_empty() {
                self.watcher.remark(&format!("the policy {name} has no disk; its label is {}", policy.label));
            }
            work.extend(units.into_iter().map(|unit| (name, policy, unit)));
        }
        let mut made = Vec::new();
        for outcome in in_parallel(&work, UPLOADERS, |(name, policy, unit)| {
            self.serve(cluster, (name, policy), unit, PATIENCE)
        })
        .into_iter()
        .flatten()
        {
            match outcome {
                Ok(point) => made.extend(point),
                Err(problem) => failures.push(problem),
            }
        }
        self.report_once(cluster);
        summarise(failures, self.watcher).map(|()| made)
    }

    /// Follows the policies for ever. It returns only if it cannot begin.
    pub fn run(&self, cluster: &dyn Cluster) -> Problem {
        if let Err(problem) = self.check_runnable() {
            return problem;
        }
        let (queue, wake) = (Mutex::default(), Condvar::new());
        thread::scope(|scope| {
            for (name, policy) in &self.config.policies {
                scope.spawn(|| self.keep_reporting(cluster, name, policy));
            }
            for _ in 0..UPLOADERS {
                scope.spawn(|| self.keep_uploading(cluster, &queue, &wake));
            }
            loop {
                let began = now();
                for (name, policy) in &self.config.policies {
                    let mut failures = Vec::new();
                    match self.take_due(cluster, (name, policy), SERVICE_PATIENCE, &mut failures) {
                        Ok(units) => lock(&queue).add(name, policy.next_due(began), units),
                        Err(problem) => {
                            failures.push(during(format!("cannot follow the policy {name}"), problem))
                        }
                    }
                    wake.notify_all();
                    for failure in failures {
                        self.watcher.remark(&failure.to_string());
                    }
                }
                let next = self
                    .config
                    .policies
                    .values()
                    .map(|it| it.next_due(began))
                    .fold(began + MAX_PAUSE, u64::min);
                let since_1970 = std::time::UNIX_EPOCH.elapsed().unwrap_or_default();
                thread::sleep(
                    Duration::from_secs(next).saturating_sub(since_1970).min(Duration::from_secs(MAX_PAUSE)),
                );
            }
        })
    }

    fn check_runnable(&self) -> Result<()> {
        if self.config.policies.is_empty() {
            return Err(Problem::new(Kind::Invalid, "no_policy", "the configuration has no policy")
                .next("add a [policy.NAME] to it"));
        }
        if self.config.policies.values().any(|it| it.backups.is_some()) {
            self.check_key_is_copied()
        } else {
            Ok(())
        }
    }

    fn keep_uploading(&self, cluster: &dyn Cluster, queue: &Mutex<Queue>, wake: &Condvar) -> ! {
        loop {
            let next =
                wake.wait_while(lock(queue), |it| it.waiting.is_empty()).map(|mut it| it.waiting.pop_first());
            let Ok(Some(((_, key), unit))) = next else {
                unreachable!("one is waiting, and a panic ends the process")
            };
            let policy = &self.config.policies[key.0];
            let mut stage = Stage::Done(newest_snapshots(&unit, key.0));
            for outcome in self.serve(cluster, (key.0, policy), &unit, SERVICE_PATIENCE) {
                match outcome {
                    Ok(None) => {}
                    Ok(Some(Listed { disk, snapshot, point, .. })) => {
                        let (disk, snapshot) = (disk.unwrap_or_default(), snapshot.unwrap_or_default());
                        self.watcher.remark(&format!("stored {disk}@{snapshot} as the point {point}"));
                    }
                    Err(problem) => {
                        self.watcher.remark(&problem.to_string());
                        let longest = if problem.code == UNRECONCILED { 0 } else { MAX_RETRY_PAUSE };
                        stage = Stage::Failed { retry_at: now() + (policy.every / 20).min(longest) };
                    }
                }
            }
            lock(queue).units.insert(key, stage);
        }
    }

    /// One disk that fails keeps no other from its backup.
    fn serve(
        &self,
        cluster: &dyn Cluster,
        (name, policy): (&str, &Policy),
        unit: &Unit,
        patience: Duration,
    ) -> Vec<Result<Option<Listed>>> {
        let serve = |disk: &Disk| {
            let outcome = self.serve_disk(cluster, (name, policy), unit, disk, unit.listed + patience);
            outcome
                .map_err(|problem| during(format!("the policy {name} has failed for {}", disk.name), problem))
        };
        unit.disks.iter().map(serve).collect()
    }

    /// Stores the disk's newest snapshot unless that has a point, and then prunes. A store that cannot be listed stops both.
    fn serve_disk(
        &self,
        cluster: &dyn Cluster,
        (name, policy): (&str, &Policy),
        unit: &Unit,
        disk: &Disk,
        latest: Instant,
    ) -> Result<Option<Listed>> {
        let snapshots = snapshots_of(disk, name);
        let surplus = snapshots[..snapshots.len().saturating_sub(policy.snapshots)].iter().copied();
        let (Some(&snapshot), Some(keep)) = (snapshots.last(), policy.backups) else {
            return remove_snapshots(cluster, disk, surplus).map(|()| None);
        };
        self.check_store_for(cluster)?;
        let (source, group) = (source_of(cluster, disk), unit.group_of(snapshot));
        let (mut history, mut made) = (self.history(&source)?, Ok(None));
        // Another runner may have stored a later one. And a period gets only one point, or whoever can take or remove the
        // disk's snapshots could push all its backups out of the store within hours.
        let is_earlier = |point: &Point| {
            point.id.snapshot < snapshot.id && !policy.are_of_one_period(point.time, snapshot.created)
        };
        if history.newest_sound(name).is_none_or(is_earlier) {
            let order = Order {
                policy: name,
                keep,
                read_back_every: policy.read_back_every,
                disk,
                snapshot,
                group: group.as_ref(),
            };
            made = await_reconciled(cluster, disk, snapshot, latest)
                .and_then(|()| self.send(cluster, &history, &order))
                .map(|(point, manifest)| Some(Listed::new(&source, &point, Some(manifest), true)));
            history =
                self.history(&source).map_err(|problem| made.as_ref().err().cloned().unwrap_or(problem))?;
        }
        // The newest point's snapshot is the next diff's base. Without a point, the oldest shows how long one has been due.
        let spared = history.newest_sound(name).map_or(snapshots[0].id, |point| point.id.snapshot);
        let removed = remove_snapshots(cluster, disk, surplus.filter(|it| it.id != spared));
        let made = made?;
        let group = Vec::from_iter(unit.disks.iter().map(|it| source_of(cluster, it)));
        self.prune_chains(&history, &group, name, keep).and(removed).map(|()| made)
    }
}

impl<'a> Queue<'a> {
    fn add(&mut self, policy: &'a str, next_due: u64, units: Vec<Unit>) {
        for unit in units {
            let key = (policy, unit.key());
            let is_due = match self.units.get(&key) {
                Some(Stage::Busy) => false,
                Some(Stage::Done(snapshots)) => *snapshots != newest_snapshots(&unit, policy),
                Some(Stage::Failed { retry_at }) => !(now() + 1..=now() + MAX_RETRY_PAUSE).contains(retry_at),
                None => true,
            };
            if is_due {
                self.units.insert(key.clone(), Stage::Busy);
                self.waiting.insert((next_due, key), unit);
            }
        }
    }
}

/// An export waits for this without a limit, so a few disks of a stalled pool would take up every uploader.
fn await_reconciled(cluster: &dyn Cluster, disk: &Disk, snapshot: &Snapshot, latest: Instant) -> Result<()> {
    let is_pending = |disk: &Disk| disk.snapshots.iter().any(|it| it.id == snapshot.id && !it.reconciled);
    let (mut pause, mut reader) = (Duration::from_millis(10), None);
    while is_pending(disk) && is_pending(&cluster.admin().disk(&disk.exact_name())?) {
        if Instant::now() >= latest {
            let message = format!("the nodes have yet to compare the replicas of {}", snapshot.name);
            return Err(Problem::new(Kind::TimedOut, UNRECONCILED, message).next("paddock status"));
        }
        // The nodes reconcile the snapshots that have readers first. A refusal is left for the export to report.
        reader.get_or_insert_with(|| cluster.open_snapshot(disk, snapshot));
        thread::sleep(pause);
        pause = Duration::from_millis(500).min(pause * 2);
    }
    Ok(())
}

fn newest_snapshots(unit: &Unit, policy: &str) -> Vec<u64> {
    unit.disks.iter().filter_map(|disk| Some(snapshots_of(disk, policy).last()?.id)).collect()
}

fn lock<'m, 'a>(queue: &'m Mutex<Queue<'a>>) -> MutexGuard<'m, Queue<'a>> {
    queue.lock().expect("a panic ends the process")
}
