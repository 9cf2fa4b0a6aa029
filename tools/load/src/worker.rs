//! One thread of a load. It owns some of the disks and keeps their schedule.

use std::io::{self, ErrorKind};
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token};
use rand::distr::weighted::WeightedIndex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Exp1;
use rustix::time::{Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};

use crate::disk::{Disk, DiskRecord, Job};
use crate::report::WorkerStats;
use crate::start::{Options, StartError};
use crate::workload::Pace;

const TIMER: Token = Token(usize::MAX);
/// How often a worker redials, looks for stalls, and sees whether it should stop.
const TIMER_INTERVAL: Duration = Duration::from_millis(50);

pub(crate) struct Worker {
    poll: Poll,
    events: Events,
    /// A timerfd. The timeout of `epoll` is in whole milliseconds, which would show up as latency.
    timer: OwnedFd,
    timer_set_for: Option<Instant>,
    disks: Vec<Disk>,
    job: Job,
    options: Options,
    rng: SmallRng,
    shared: Arc<Shared>,
    next_timers: Instant,
}

#[derive(Default)]
pub(crate) struct Shared {
    stats: Mutex<WorkerStats>,
    pub(crate) stop: AtomicBool,
    /// A stop does not wait for what is due.
    pub(crate) is_abandoned: AtomicBool,
}

impl Shared {
    pub(crate) fn stats(&self) -> MutexGuard<'_, WorkerStats> {
        self.stats.lock().expect("no thread of the load has panicked")
    }
}

/// When this worker's operations fall due, and on which of its disks.
pub(crate) struct Schedule {
    pub(crate) pace: Pace,
    /// This worker's number, and its share of the operations.
    pub(crate) worker_index: usize,
    pub(crate) share: f64,
    pub(crate) disks: WeightedIndex<f64>,
    pub(crate) duration: Duration,
}

/// How far each worker of a closed loop has come, in operations of the whole load.
pub(crate) struct Lockstep {
    progress: Vec<AtomicU64>,
    in_flight: usize,
}

impl Lockstep {
    pub(crate) fn new(workers: usize, in_flight: usize) -> Self {
        Self { progress: (0..workers).map(|_| AtomicU64::new(0)).collect(), in_flight }
    }

    /// Records one worker's progress, and returns how far any worker may go: the slowest one's progress, plus
    /// what the load keeps in flight.
    fn advance(&self, worker_index: usize, progress: f64) -> f64 {
        self.progress[worker_index].store(progress.to_bits(), Ordering::Relaxed);
        let all = self.progress.iter().map(|progress| f64::from_bits(progress.load(Ordering::Relaxed)));
        all.fold(progress, f64::min) + self.in_flight as f64
    }
}

impl Worker {
    pub(crate) fn new(job: Job, options: Options, seed: u64) -> io::Result<Self> {
        let poll = Poll::new()?;
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        let timer = rustix::time::timerfd_create(TimerfdClockId::Monotonic, flags)?;
        poll.registry().register(&mut SourceFd(&timer.as_raw_fd()), TIMER, Interest::READABLE)?;
        Ok(Self {
            poll,
            events: Events::with_capacity(64),
            timer,
            timer_set_for: None,
            disks: Vec::new(),
            job,
            options,
            rng: SmallRng::seed_from_u64(seed),
            shared: Arc::default(),
            next_timers: Instant::now(),
        })
    }

    pub(crate) fn add_disk(&mut self, record: DiskRecord) {
        self.disks.push(Disk::new(record, self.options, &self.job));
    }

    pub(crate) fn shared(&self) -> Arc<Shared> {
        Arc::clone(&self.shared)
    }

    /// Opens all disks at once.
    pub(crate) fn open(&mut self) -> Result<(), StartError> {
        while self.disks.iter().any(Disk::is_opening) {
            self.poll_once(None, |_, _, _| {});
        }
        self.disks.iter_mut().find_map(Disk::take_failure).map_or(Ok(()), Err)
    }

    /// Runs until the fill or the read-back of every disk has finished.
    pub(crate) fn run_scan(&mut self) {
        while !self.disks.iter().all(Disk::is_idle) && !self.is_told_to_stop() {
            self.poll_until_timers(None);
        }
    }

    /// Keeps the schedule until its end or a stop, then waits for what is still due.
    pub(crate) fn run(&mut self, schedule: &Schedule, lockstep: &Lockstep) {
        let end = Instant::now() + schedule.duration;
        match schedule.pace {
            Pace::PerSecond(rate) => self.run_open_loop(&schedule.disks, rate * schedule.share, end),
            Pace::Peak => self.run_closed_loop(schedule, lockstep, end),
        }
        let deadline = Instant::now() + self.options.timeout;
        while !self.disks.iter().all(Disk::is_idle)
            && Instant::now() < deadline
            && !self.shared.is_abandoned.load(Ordering::Relaxed)
        {
            self.poll_until_timers(Some(deadline));
        }
    }

    pub(crate) fn close(self) -> Vec<DiskRecord> {
        let mut stats = self.shared.stats();
        self.disks.into_iter().map(|disk| disk.close(&mut stats)).collect()
    }

    fn run_open_loop(&mut self, choice: &WeightedIndex<f64>, rate: f64, end: Instant) {
        let mut due = Instant::now();
        while due < end && !self.is_told_to_stop() {
            self.poll_once(Some(due), |worker, _, stats| {
                let now = Instant::now();
                while due <= now {
                    stats.latencies.record_lag(due.elapsed());
                    let index = worker.rng.sample(choice);
                    worker.disks[index].enqueue(due, stats);
                    worker.disks[index].send(&worker.job, &mut worker.rng, stats);
                    due += Duration::from_secs_f64((worker.rng.sample::<f64, _>(Exp1) / rate).min(1e6));
                }
            });
        }
    }

    /// The workers move in step. Otherwise one with quiet disks would run ahead of the one with the
    /// busiest, and the peak would be that of a flatter load than the schedule's.
    fn run_closed_loop(&mut self, schedule: &Schedule, lockstep: &Lockstep, end: Instant) {
        let (mut issued, mut answered, mut chosen) = (0.0, 0.0, Vec::new());
        while Instant::now() < end && !self.is_told_to_stop() {
            // No answer of its own will wake a worker that waits for the others.
            let wake = (issued == answered).then(|| Instant::now() + Duration::from_micros(200));
            self.poll_once(wake, |worker, answers, stats| {
                answered += answers as f64;
                let limit =
                    lockstep.advance(schedule.worker_index, answered / schedule.share) * schedule.share;
                while issued < limit {
                    issued += 1.0;
                    chosen.push(worker.rng.sample(&schedule.disks));
                }
                let now = Instant::now();
                for &index in &chosen {
                    worker.disks[index].enqueue(now, stats);
                }
                for index in chosen.drain(..) {
                    worker.disks[index].send(&worker.job, &mut worker.rng, stats);
                }
            });
        }
    }

    /// Polls until the timers have run. Callers check all disks only that often, because doing so after every
    /// answer would cost more than the answers do.
    fn poll_until_timers(&mut self, deadline: Option<Instant>) {
        let timers = self.next_timers;
        while self.next_timers == timers {
            self.poll_once(deadline, |_, _, _| {});
        }
    }

    /// Waits until `wake` at the latest, handles what arrived, and then calls `issue` with the number
    /// of operations that were answered.
    fn poll_once(&mut self, wake: Option<Instant>, issue: impl FnOnce(&mut Self, usize, &mut WorkerStats)) {
        self.wait(wake.map_or(self.next_timers, |wake| wake.min(self.next_timers)));
        let shared = self.shared();
        let mut stats = shared.stats();
        let mut answers = 0;
        for event in self.events.iter().filter(|event| event.token() != TIMER) {
            let disk = &mut self.disks[event.token().0];
            if event.is_readable() || event.is_read_closed() || event.is_error() {
                answers += disk.receive(event.is_read_closed(), &self.job, &mut stats);
            }
            disk.send(&self.job, &mut self.rng, &mut stats);
        }
        issue(self, answers, &mut stats);
        let now = Instant::now();
        if now >= self.next_timers {
            self.next_timers = now + TIMER_INTERVAL;
            for (index, disk) in self.disks.iter_mut().enumerate() {
                disk.run_timers(self.poll.registry(), Token(index), now, &mut stats);
            }
        }
    }

    fn wait(&mut self, until: Instant) {
        let left = until.saturating_duration_since(Instant::now());
        if !left.is_zero() && self.timer_set_for.replace(until) != Some(until) {
            let it_value = Timespec::try_from(left).expect("at most one timer interval");
            let once = Itimerspec { it_interval: Timespec::default(), it_value };
            rustix::time::timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &once)
                .expect("a valid timer");
        }
        if let Err(error) = self.poll.poll(&mut self.events, left.is_zero().then_some(left)) {
            assert_eq!(error.kind(), ErrorKind::Interrupted, "polling failed: {error}");
        }
    }

    fn is_told_to_stop(&self) -> bool {
        self.shared.stop.load(Ordering::Relaxed)
    }
}
