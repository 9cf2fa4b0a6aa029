//! `paddock mirror run`. One thread looks for work and reports, and others do the work, each for one group at a time.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Mutex, MutexGuard, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use paddock_admin_types::{MirrorSide, Problem};
use paddock_mirror::Order;

use super::survey::{Group, Survey};
use super::{Choice, GroupStatus, Mirrors, WORKERS};
use crate::{Result, in_parallel, summarise};

const SURVEYS_IN_A_LAG: u32 = 60;
const REPORTS_IN_A_LAG: u32 = 8;
const MIN_PAUSE: Duration = Duration::from_millis(100);
const MAX_PAUSE: Duration = Duration::from_secs(10);
/// A first copy can take hours, and the other groups must not wait for it.
const MAX_FIRST_COPIES: usize = WORKERS / 4;
/// A group that has failed is left alone for this many surveys.
const RETRY_PAUSES: u32 = 4;

/// What the service remembers of its groups, by their ids.
#[derive(Default)]
struct Work<'a> {
    /// Each with whether it is getting its first copy.
    busy: BTreeMap<u64, bool>,
    /// When each failed, and why. The same reason is not logged twice in a row.
    failed: BTreeMap<u64, (Instant, Problem)>,
    /// Those that wait their turn for a first copy, as the last survey found them.
    waiting: VecDeque<(Group<'a>, Task)>,
    /// Those that a worker has had since the present survey began. The survey may be older than what was done to them.
    touched: BTreeSet<u64>,
}

#[derive(Clone, Copy)]
enum Task {
    /// With the period of its points.
    Serve(Duration),
    /// While a group waits its turn for a first copy, a promotion must know that it is missing.
    Settle,
}

impl<'a> Work<'a> {
    fn begin_survey(&mut self) {
        self.touched = self.busy.keys().copied().collect();
    }

    fn next_first_copy(&mut self) -> Option<(Group<'a>, Task)> {
        let place = self.waiting.iter().position(|(group, _)| !self.busy.contains_key(&group.id))?;
        let (group, task) = self.waiting.remove(place)?;
        self.busy.insert(group.id, true);
        self.touched.insert(group.id);
        Some((group, task))
    }
}

impl Mirrors<'_> {
    /// Sends a new point of each group that has its source here, and applies what the store has for the others.
    pub fn run_once(&self) -> Result<Vec<GroupStatus>> {
        let Survey { groups, emptied, store } = self.own_survey()?;
        store?;
        let ended = in_parallel(&emptied, WORKERS, |group| self.serve(&mut group.clone(), Duration::ZERO));
        let done = in_parallel(&groups, WORKERS, |group| {
            let mut group = group.clone();
            (self.serve(&mut group, Duration::ZERO), group)
        });
        let (outcomes, groups): (Vec<_>, Vec<_>) = done.into_iter().unzip();
        let failures =
            outcomes.into_iter().chain(ended).chain([self.report(&groups)]).filter_map(Result::err);
        summarise(failures.collect(), self.backups.watcher)?;
        Ok(groups.iter().map(|group| self.status_of(group)).collect())
    }

    /// Follows the mirrors for ever.
    pub fn run(&self) -> ! {
        let lag =
            Duration::from_secs(self.backups.config.mirrors.values().map(|it| it.lag).min().unwrap_or(60));
        let pause = (lag / SURVEYS_IN_A_LAG).clamp(MIN_PAUSE, MAX_PAUSE);
        let (queue, jobs) = mpsc::channel();
        let (work, jobs) = (Mutex::<Work>::default(), Mutex::new(jobs));
        thread::scope(|scope| {
            for _ in 0..WORKERS {
                scope.spawn(|| {
                    loop {
                        let mut job = Some({ lock(&jobs).recv() }.expect("the queue lasts for ever"));
                        while let Some((group, task)) = job {
                            job = self.work_on(group, task, &work);
                        }
                    }
                });
            }
            let (mut reported, mut trouble) = (None::<Instant>, None);
            loop {
                let began = Instant::now();
                lock(&work).begin_survey();
                let outcome = self.own_survey().and_then(|Survey { groups, emptied, store }| {
                    store?;
                    let stretch = stretch(&groups, self.backups.config.shard.count());
                    let all = groups.iter().map(|it| (it, false)).chain(emptied.iter().map(|it| (it, true)));
                    lock(&work).waiting.clear();
                    for (group, is_emptied) in all {
                        let period = Duration::from_secs(group.policy.lag).mul_f64(stretch) / 2;
                        let mut work = lock(&work);
                        let rests = work.failed.get(&group.id).is_some_and(|it| it.0.elapsed() < pause * RETRY_PAUSES);
                        if rests || work.touched.contains(&group.id) {
                            continue;
                        }
                        let is_first = !is_emptied && group.awaits_first_copy();
                        let must_wait = is_first && work.busy.values().filter(|&&it| it).count() >= MAX_FIRST_COPIES;
                        let has_work = has_work(group, period);
                        if has_work && must_wait {
                            work.waiting.push_back((group.clone(), Task::Serve(period)));
                        }
                        let task = if has_work && !must_wait {
                            Some(Task::Serve(period))
                        } else {
                            (!group.is_settled()).then_some(Task::Settle)
                        };
                        if let Some(task) = task {
                            work.busy.insert(group.id, is_first && matches!(task, Task::Serve(_)));
                            queue.send((group.clone(), task)).expect("the workers last for ever");
                        }
                    }
                    if reported.is_none_or(|it| it.elapsed() >= lag / REPORTS_IN_A_LAG) {
                        if stretch > 1.0 && reported.is_none() {
                            self.remark("the mirrors have more disks than the event log can carry at their lag, so they will lag");
                        }
                        reported = Some(began);
                        self.report(&groups)?;
                    }
                    Ok(())
                });
                if let Some(problem) =
                    outcome.as_ref().err().filter(|&it| trouble.as_ref() != Some(&it.message))
                {
                    self.remark(problem);
                }
                trouble = outcome.err().map(|it| it.message);
                thread::sleep(pause.saturating_sub(began.elapsed()));
            }
        })
    }

    /// The groups of this runner's shard.
    fn own_survey(&self) -> Result<Survey<'_>> {
        let mut survey = self.survey(Choice::default())?;
        for groups in [&mut survey.groups, &mut survey.emptied] {
            groups.retain(|group| self.backups.config.shard.includes(&group.key()));
        }
        Ok(survey)
    }

    /// Returns the first copy that takes the place of this one.
    fn work_on<'g>(&self, mut group: Group, task: Task, work: &Mutex<Work<'g>>) -> Option<(Group<'g>, Task)> {
        let outcome = match task {
            Task::Serve(period) => self.serve(&mut group, period),
            Task::Settle => {
                self.carry_out(&mut group, Order::Run).map_err(|problem| group.explain("mirror", problem))
            }
        };
        let mut work = lock(work);
        let earlier = work.failed.remove(&group.id);
        if let Err(problem) = outcome {
            if earlier.is_none_or(|(_, it)| it.code != problem.code) {
                self.remark(&problem);
            }
            work.failed.insert(group.id, (Instant::now(), problem));
        }
        if work.busy.remove(&group.id) == Some(true) { work.next_first_copy() } else { None }
    }

    pub(super) fn serve(&self, group: &mut Group, period: Duration) -> Result<()> {
        let outcome = self.carry_out(group, Order::Run).and_then(|()| match group.acks().max() {
            Some(acknowledged) if group.has_applied_points() => self.prune_store(group, acknowledged),
            _ if group.side() != MirrorSide::Standby => self.send(group, period),
            _ if group.record.side.is_some() => self.catch_up(group),
            _ => Ok(()),
        });
        let verb = if group.side() == MirrorSide::Standby { "follow" } else { "send" };
        outcome.map_err(|problem| group.explain(verb, problem))
    }
}

fn has_work(group: &Group, period: Duration) -> bool {
    let has_points = match group.side() {
        MirrorSide::Standby => group.record.side.is_some() && group.has_work_as_standby(),
        MirrorSide::Source | MirrorSide::Demoted => group.has_work_as_source(period),
    };
    has_points || group.has_applied_points() || !group.is_settled()
}

/// By how much the periods must grow for the event log to carry the groups. Disks may get their labels after `enable`.
/// It allows a quarter more than that does, since shards differ in size.
#[expect(clippy::cast_precision_loss, reason = "it is an estimate")]
fn stretch(groups: &[Group], shards: u64) -> f64 {
    let load = groups.iter().map(|group| group.policy.load(group.disks.len())).sum::<f64>();
    (load * shards as f64 / 1.25).max(1.0)
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic ends the process")
}
