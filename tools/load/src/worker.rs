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

use crate::disk::{Disk, Job, Record};
use crate::report::Tally;
use crate::start::{Options, StartError};
use crate::workload::Pace;

const ALARM: Token = Token(usize::MAX);
/// How often a worker redials, looks for stalls, and sees whether it should stop.
const TEND_EVERY: Duration = Duration::from_millis(50);

pub(crate) struct Worker {
    poll: Poll,
    events: Events,
    /// Polling alone wakes in whole milliseconds, which would show up as latency.
    alarm: OwnedFd,
    alarm_set_for: Option<Instant>,
    disks: Vec<Disk>,
    job: Job,
    options: Options,
    rng: SmallRng,
    shared: Arc<Shared>,
    next_tending: Instant,
}

#[derive(Default)]
pub(crate) struct Shared {
    tally: Mutex<Tally>,
    pub(crate) stop: AtomicBool,
}

impl Shared {
    pub(crate) fn tally(&self) -> MutexGuard<'_, Tally> {
        self.tally.lock().expect("no thread of the load has panicked")
    }
}

/// When this worker's operations fall due, and on which of its disks.
pub(crate) struct Schedule {
    pub(crate) pace: Pace,
    /// This worker's number, and its share of the operations.
    pub(crate) member: usize,
    pub(crate) share: f64,
    pub(crate) disks: WeightedIndex<f64>,
    pub(crate) duration: Duration,
}

/// How far each worker of a closed loop has come, in operations of the whole load.
pub(crate) struct Team {
    progress: Vec<AtomicU64>,
    in_flight: usize,
}

impl Team {
    pub(crate) fn new(members: usize, in_flight: usize) -> Self {
        Self { progress: (0..members).map(|_| AtomicU64::new(0)).collect(), in_flight }
    }

    /// Notes a member's progress, and returns how far all may go.
    fn advance(&self, member: usize, progress: f64) -> f64 {
        self.progress[member].store(progress.to_bits(), Ordering::Relaxed);
        let all = self.progress.iter().map(|progress| f64::from_bits(progress.load(Ordering::Relaxed)));
        all.fold(progress, f64::min) + self.in_flight as f64
    }
}

impl Worker {
    pub(crate) fn new(job: Job, options: Options, seed: u64) -> io::Result<Self> {
        let poll = Poll::new()?;
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        let alarm = rustix::time::timerfd_create(TimerfdClockId::Monotonic, flags)?;
        poll.registry().register(&mut SourceFd(&alarm.as_raw_fd()), ALARM, Interest::READABLE)?;
        Ok(Self {
            poll,
            events: Events::with_capacity(64),
            alarm,
            alarm_set_for: None,
            disks: Vec::new(),
            job,
            options,
            rng: SmallRng::seed_from_u64(seed),
            shared: Arc::default(),
            next_tending: Instant::now(),
        })
    }

    pub(crate) fn adopt(&mut self, record: Record) {
        self.disks.push(Disk::new(record, self.options, &self.job));
    }

    pub(crate) fn shared(&self) -> Arc<Shared> {
        Arc::clone(&self.shared)
    }

    /// Opens all disks at once.
    pub(crate) fn open(&mut self) -> Result<(), StartError> {
        while self.disks.iter().any(Disk::is_opening) {
            self.turn(None, |_, _, _| {});
        }
        self.disks.iter_mut().find_map(Disk::take_failure).map_or(Ok(()), Err)
    }

    /// Goes on until every consistency check is through.
    pub(crate) fn consistency_check(&mut self) {
        while !self.disks.iter().all(Disk::is_idle) && !self.is_told_to_stop() {
            self.turn_until_tended(None);
        }
    }

    /// Keeps the schedule until its end or a stop, then waits for what is still due.
    pub(crate) fn run(&mut self, schedule: &Schedule, team: &Team) {
        let end = Instant::now() + schedule.duration;
        match schedule.pace {
            Pace::PerSecond(rate) => self.run_open_loop(&schedule.disks, rate * schedule.share, end),
            Pace::Peak => self.run_closed_loop(schedule, team, end),
        }
        let deadline = Instant::now() + self.options.timeout;
        while !self.disks.iter().all(Disk::is_idle) && Instant::now() < deadline {
            self.turn_until_tended(Some(deadline));
        }
    }

    pub(crate) fn close(self) -> Vec<Record> {
        let mut tally = self.shared.tally();
        self.disks.into_iter().map(|disk| disk.close(&mut tally)).collect()
    }

    fn run_open_loop(&mut self, choice: &WeightedIndex<f64>, rate: f64, end: Instant) {
        let mut due = Instant::now();
        while due < end && !self.is_told_to_stop() {
            self.turn(Some(due), |worker, _, tally| {
                let now = Instant::now();
                while due <= now {
                    tally.latencies.record_lag(due.elapsed());
                    let index = worker.rng.sample(choice);
                    worker.disks[index].fall_due(due, tally);
                    worker.disks[index].send(&worker.job, &mut worker.rng, tally);
                    due += Duration::from_secs_f64((worker.rng.sample::<f64, _>(Exp1) / rate).min(1e6));
                }
            });
        }
    }

    /// The workers move in step. Otherwise one with quiet disks would run ahead of the one with the
    /// busiest, and the peak would be that of a flatter load than the schedule's.
    fn run_closed_loop(&mut self, schedule: &Schedule, team: &Team, end: Instant) {
        let (mut issued, mut answered, mut chosen) = (0.0, 0.0, Vec::new());
        while Instant::now() < end && !self.is_told_to_stop() {
            // No answer of its own will wake a worker that waits for the others.
            let wake = (issued == answered).then(|| Instant::now() + Duration::from_micros(200));
            self.turn(wake, |worker, answers, tally| {
                answered += answers as f64;
                let limit = team.advance(schedule.member, answered / schedule.share) * schedule.share;
                while issued < limit {
                    issued += 1.0;
                    chosen.push(worker.rng.sample(&schedule.disks));
                }
                let now = Instant::now();
                chosen.iter().for_each(|&index| worker.disks[index].fall_due(now, tally));
                for index in chosen.drain(..) {
                    worker.disks[index].send(&worker.job, &mut worker.rng, tally);
                }
            });
        }
    }

    /// Looking at every disk after every answer would cost more than the answers.
    fn turn_until_tended(&mut self, deadline: Option<Instant>) {
        let tending = self.next_tending;
        while self.next_tending == tending {
            self.turn(deadline, |_, _, _| {});
        }
    }

    /// Waits until `wake` at the latest, handles what arrived, and then calls `issue` with the number
    /// of operations that were answered.
    fn turn(&mut self, wake: Option<Instant>, issue: impl FnOnce(&mut Self, usize, &mut Tally)) {
        self.wait(wake.map_or(self.next_tending, |wake| wake.min(self.next_tending)));
        let shared = self.shared();
        let mut tally = shared.tally();
        let mut answers = 0;
        for event in self.events.iter().filter(|event| event.token() != ALARM) {
            let disk = &mut self.disks[event.token().0];
            if event.is_readable() || event.is_read_closed() || event.is_error() {
                answers += disk.receive(event.is_read_closed(), &self.job, &mut tally);
            }
            disk.send(&self.job, &mut self.rng, &mut tally);
        }
        issue(self, answers, &mut tally);
        let now = Instant::now();
        if now >= self.next_tending {
            self.next_tending = now + TEND_EVERY;
            for (index, disk) in self.disks.iter_mut().enumerate() {
                disk.tend(self.poll.registry(), Token(index), now, &mut tally);
            }
        }
    }

    fn wait(&mut self, until: Instant) {
        let left = until.saturating_duration_since(Instant::now());
        if !left.is_zero() && self.alarm_set_for.replace(until) != Some(until) {
            let it_value = Timespec::try_from(left).expect("at most one tending period");
            let once = Itimerspec { it_interval: Timespec::default(), it_value };
            rustix::time::timerfd_settime(&self.alarm, TimerfdTimerFlags::empty(), &once)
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
