//! Which thread runs which workers, and whose links carry their requests.
//!
//! One busy thread costs far less than several that keep falling asleep, and its links carry fuller batches. So workers
//! share a thread until it is saturated, or until a deep queue would hold up a shallow one. A worker whose
//! queue saturates a thread gets *carriers*: idle threads that encrypt, send and receive for it.

use std::time::Duration;

use paddock_types::Time;

/// A thread reports its load in its first turn after this long.
pub(crate) const PERIOD: Duration = Duration::from_millis(20);
const SATURATED_PERCENT: u32 = 90;
/// A thread counts as saturated this early unless all its queues are deep. Requests that come at random would otherwise
/// wait for each other.
const BUSY_PERCENT: u32 = 65;
/// Two threads become one if their loads add up to this much less. The one then needs less still, as its batches are fuller.
const MARGIN_PERCENT: u32 = 10;
/// A carrier is given up if the other threads would then be no busier than this. A stream loads its carriers by turns.
const CARRIER_PERCENT: u32 = 60;
/// How long a thread must have been needless before it is given up.
const PATIENCE: Duration = Duration::from_millis(500);
/// A worker has a deep queue if its requests hold this much memory on average, in two periods in a row.
const DEEP_BYTES: u128 = 96 << 10;
/// No moment counts for more than this. A large request now and then would otherwise keep workers changing threads, each
/// of which must dial the drives that have started since it last had work.
const MAX_COUNTED_BYTES: u128 = DEEP_BYTES * 3 / 2;
/// How long a worker still counts as active, or its queue as deep.
const ACTIVE_FOR: Duration = Duration::from_millis(250);
const DEEP_FOR: Duration = Duration::from_secs(1);
/// In a cluster of more drives, each worker keeps a thread of its own. Workers share few links there, and one that moved
/// would have to dial hundreds of drives, just when it is busiest.
const MAX_DRIVES: usize = 128;

pub(crate) struct Packing {
    shares_threads: bool,
    keeps_apart: bool,
    threads: Vec<Thread>,
    /// `None` for a worker that is not running.
    workers: Vec<Option<Placed>>,
}

/// What a thread is to do after its report.
#[derive(Debug, Default, PartialEq, Eq)]
pub(crate) struct Orders {
    /// Workers, each with the thread that it must be handed to.
    pub(crate) moves: Vec<(usize, usize)>,
    pub(crate) carriers: Vec<usize>,
}

/// Measures what one worker's guests ask of it.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Demand {
    held_bytes: usize,
    /// A lone request would only wait for its carriers to wake.
    has_several_requests: bool,
    held_since: Time,
    /// The integral of `held_bytes` over the period so far.
    byte_micros: u128,
    period_began: Time,
    was_deep: bool,
    active_until: Time,
    deep_until: Time,
}

#[derive(Clone, Default)]
struct Thread {
    /// In the latest period.
    load_percent: u32,
    /// Over the last few, so that a burst does not spread workers out for good.
    mean_percent: u32,
    reported_at: Time,
    /// When the thread and its carriers were last all needed.
    needed_at: Time,
    carriers: Vec<usize>,
}

#[derive(Clone, Copy)]
struct Placed {
    thread: usize,
    demand: Demand,
}

impl Demand {
    /// Notes how many requests the worker has from now on, and how much memory they hold.
    pub(crate) fn note(&mut self, now: Time, requests: usize, held_bytes: usize) {
        self.byte_micros +=
            MAX_COUNTED_BYTES.min(self.held_bytes as u128) * (now - self.held_since).as_micros();
        (self.held_bytes, self.held_since) = (held_bytes, now);
        if held_bytes > 0 {
            self.active_until = now + ACTIVE_FOR;
            self.has_several_requests = requests > 1;
        }
        let length = now - self.period_began;
        if length >= PERIOD {
            let is_deep = self.byte_micros >= DEEP_BYTES * length.as_micros();
            if is_deep && self.was_deep {
                self.deep_until = now + DEEP_FOR;
            }
            (self.was_deep, self.byte_micros, self.period_began) = (is_deep, 0, now);
        }
    }

    fn is_active(&self, now: Time) -> bool {
        now < self.active_until
    }

    fn is_deep(&self, now: Time) -> bool {
        now < self.deep_until
    }

    /// A queue that has only just filled is neither deep nor shallow.
    fn is_shallow(&self, now: Time) -> bool {
        self.is_active(now) && !self.is_deep(now) && !self.has_backlog()
    }

    fn has_backlog(&self) -> bool {
        self.was_deep || self.held_bytes as u128 >= DEEP_BYTES
    }
}

impl Packing {
    /// There are as many threads as workers, so each worker can have its own.
    pub(crate) fn new(workers: usize) -> Self {
        Self {
            shares_threads: true,
            keeps_apart: false,
            threads: vec![Thread::default(); workers],
            workers: vec![None; workers],
        }
    }

    pub(crate) fn follow_cluster(&mut self, drives: usize) {
        self.shares_threads = drives <= MAX_DRIVES && !self.keeps_apart;
    }

    /// While this is set, each worker has a thread of its own even in a small cluster.
    pub(crate) fn keep_apart(&mut self, keeps_apart: bool) {
        self.keeps_apart = keeps_apart;
        self.shares_threads &= !keeps_apart;
    }

    /// Returns the thread for a worker that starts.
    pub(crate) fn add(&mut self, worker: usize) -> usize {
        let first = self.workers.iter().flatten().map(|it| it.thread).min().unwrap_or(0);
        let thread = if self.shares_threads { first } else { self.take(worker) };
        self.workers[worker] = Some(Placed { thread, demand: Demand::default() });
        thread
    }

    /// Returns whether any worker is left.
    pub(crate) fn remove(&mut self, worker: usize) -> bool {
        self.workers[worker] = None;
        self.workers.iter().any(Option::is_some)
    }

    /// Takes a thread's load in the last period, and the demands on its workers.
    pub(crate) fn report(
        &mut self,
        now: Time,
        thread: usize,
        load_percent: u32,
        demands: &[(usize, Demand)],
    ) -> Orders {
        let mean_percent = (self.mean_load(now, thread) + load_percent).div_ceil(2);
        let reporter = &mut self.threads[thread];
        (reporter.load_percent, reporter.mean_percent, reporter.reported_at) =
            (load_percent, mean_percent, now);
        for &(worker, demand) in demands {
            self.workers[worker] = Some(Placed { thread, demand });
        }
        let mut moves = Vec::new();
        // Nothing changes while a worker is on its way here.
        if !demands.is_empty() && demands.len() == self.workers_of(thread, |_| true).len() {
            moves = self.rearrange(now, thread);
        }
        for &(worker, to) in &moves {
            self.workers[worker].as_mut().expect("it has just reported").thread = to;
            self.threads[to].needed_at = now;
            self.threads[thread].carriers.clear();
        }
        Orders { moves, carriers: self.threads[thread].carriers.clone() }
    }

    fn rearrange(&mut self, now: Time, thread: usize) -> Vec<(usize, usize)> {
        if !self.shares_threads {
            self.adjust(now, thread);
            let strangers = self.workers_of(thread, |_| true).into_iter().filter(|&worker| worker != thread);
            return strangers.map(|worker| (worker, self.take(worker))).collect();
        }
        let mut active = self.workers_of(thread, |it| it.is_active(now));
        let (leaving, to) = if self.would_hold_up(now, thread, thread) {
            (self.workers_of(thread, |it| it.is_deep(now)), self.take_thread())
        } else if active.len() > 1 && self.is_strained(now, thread) {
            (active.split_off(active.len().div_ceil(2)), self.take_thread())
        } else if let Some(other) = self.adjust(now, thread) {
            (self.workers_of(thread, |_| true), other)
        } else {
            return Vec::new();
        };
        self.threads[thread].needed_at = now;
        let expected = (self.mean_load(now, to) + self.mean_load(now, thread)).min(100);
        (self.threads[to].mean_percent, self.threads[to].reported_at) = (expected, now);
        leaving.into_iter().map(|worker| (worker, to)).collect()
    }

    /// Gives the thread as many carriers as it needs. Returns another thread if that can do all its work too.
    fn adjust(&mut self, now: Time, thread: usize) -> Option<usize> {
        let carriers = &self.threads[thread].carriers;
        let load: u32 = carriers.iter().chain([&thread]).map(|&it| self.mean_load(now, it)).sum();
        let senders = if carriers.is_empty() { &[thread][..] } else { carriers };
        let wanted = match self.workers_of(thread, |it| it.is_active(now))[..] {
            [only] if self.workers[only].is_some_and(|it| it.demand.has_several_requests) => {
                if senders.iter().any(|&it| self.load(now, it) >= SATURATED_PERCENT) {
                    carriers.len() + 1
                } else {
                    carriers.len().min((load / CARRIER_PERCENT) as usize)
                }
            }
            _ => 0,
        };
        let has_room = |&other: &usize| {
            self.has_workers(other)
                && self.threads[other].carriers.iter().all(|&carrier| self.load(now, carrier) == 0)
                && load + self.mean_load(now, other) + MARGIN_PERCENT
                    <= self.limit(now, thread).min(self.limit(now, other))
                && !self.would_hold_up(now, thread, other)
                && !self.would_hold_up(now, other, thread)
        };
        let other = (0..thread).find(has_room).filter(|_| self.shares_threads);
        let spare = self.spare_thread().filter(|_| wanted > carriers.len());
        let thread = &mut self.threads[thread];
        if wanted >= thread.carriers.len() && other.is_none() {
            thread.needed_at = now;
            thread.carriers.extend(spare);
        }
        if now - thread.needed_at < PATIENCE {
            return None;
        }
        thread.carriers.truncate(wanted);
        other
    }

    fn is_strained(&self, now: Time, thread: usize) -> bool {
        self.mean_load(now, thread) >= self.limit(now, thread) || !self.threads[thread].carriers.is_empty()
    }

    /// The load from which the thread should hand workers on.
    fn limit(&self, now: Time, thread: usize) -> u32 {
        let all_are_deep = self.workers_of(thread, |it| it.is_active(now) && !it.has_backlog()).is_empty();
        if all_are_deep { SATURATED_PERCENT } else { BUSY_PERCENT }
    }

    /// Whether the first thread has a worker with a deep queue, and the second one with a shallow queue.
    fn would_hold_up(&self, now: Time, first: usize, second: usize) -> bool {
        !self.workers_of(first, |it| it.is_deep(now)).is_empty()
            && !self.workers_of(second, |it| it.is_shallow(now)).is_empty()
    }

    /// A thread without workers.
    fn take_thread(&mut self) -> usize {
        let carrier = || (0..self.threads.len()).rfind(|&it| !self.has_workers(it));
        let taken = self.spare_thread().or_else(carrier).expect("two workers share a thread");
        self.take(taken)
    }

    /// If the thread was a carrier, it no longer is.
    fn take(&mut self, taken: usize) -> usize {
        for thread in &mut self.threads {
            thread.carriers.retain(|&carrier| carrier != taken);
        }
        taken
    }

    fn spare_thread(&self) -> Option<usize> {
        let is_carrier = |thread| self.threads.iter().any(|it| it.carriers.contains(&thread));
        (0..self.threads.len()).find(|&thread| !self.has_workers(thread) && !is_carrier(thread))
    }

    fn load(&self, now: Time, thread: usize) -> u32 {
        self.awake(now, thread).map_or(0, |it| it.load_percent)
    }

    fn mean_load(&self, now: Time, thread: usize) -> u32 {
        self.awake(now, thread).map_or(0, |it| it.mean_percent)
    }

    /// A thread that has not reported lately is asleep.
    fn awake(&self, now: Time, thread: usize) -> Option<&Thread> {
        Some(&self.threads[thread]).filter(|it| now - it.reported_at <= 3 * PERIOD)
    }

    fn has_workers(&self, thread: usize) -> bool {
        self.workers.iter().flatten().any(|it| it.thread == thread)
    }

    fn workers_of(&self, thread: usize, is_wanted: impl Fn(&Demand) -> bool) -> Vec<usize> {
        let matches = |it: Placed| it.thread == thread && is_wanted(&it.demand);
        (0..self.workers.len()).filter(|&worker| self.workers[worker].is_some_and(matches)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What a worker's guests ask for: a share of a thread, in percent, and bytes in flight.
    type Ask = (u32, usize);

    const IDLE: Ask = (0, 0);
    const LIGHT: Ask = (5, 4096);
    const DEEP: usize = 1 << 20;

    struct Host {
        packing: Packing,
        now: Time,
        /// How many make up the bytes that a worker has in flight.
        requests: usize,
    }

    impl Host {
        fn new() -> Self {
            let mut packing = Packing::new(4);
            assert_eq!([0, 1, 2, 3].map(|worker| packing.add(worker)), [0; 4]);
            Self { packing, now: Time::ZERO, requests: 8 }
        }

        /// Runs for so many periods, in which carriers take nine tenths of their threads' work. Returns each worker's
        /// thread, and how many carriers there are.
        fn run(&mut self, periods: usize, asks: [Ask; 4]) -> ([usize; 4], usize) {
            let Self { packing, now, requests } = self;
            for thread in (0..periods * 4).map(|step| step % 4) {
                *now += PERIOD / 4;
                let owner = packing.threads.iter().position(|it| it.carriers.contains(&thread));
                let served = owner.unwrap_or(thread);
                let work: u32 = packing.workers_of(served, |_| true).iter().map(|&it| asks[it].0).sum();
                let load = match u32::try_from(packing.threads[served].carriers.len()).unwrap() {
                    0 => work,
                    carriers if owner.is_some() => work * 9 / 10 / carriers,
                    _ => work / 10,
                };
                let demands =
                    Vec::from_iter(packing.workers_of(thread, |_| true).into_iter().map(|worker| {
                        let mut demand = packing.workers[worker].unwrap().demand;
                        demand.note(*now, *requests, asks[worker].1);
                        (worker, demand)
                    }));
                assert!(owner.is_none() || demands.is_empty(), "a carrier has workers");
                packing.report(*now, thread, load.min(100), &demands);
            }
            let carriers = packing.threads.iter().map(|it| it.carriers.len()).sum();
            ([0, 1, 2, 3].map(|worker| packing.workers[worker].unwrap().thread), carriers)
        }
    }

    #[test]
    fn a_load_gets_as_many_threads_as_it_needs_and_gives_them_back() {
        for (asks, expected) in [
            ([LIGHT; 4], ([0, 0, 0, 0], 0)),
            ([(20, DEEP); 4], ([0, 0, 0, 0], 0)),
            ([(20, 4096); 4], ([0, 0, 1, 1], 0)),
            ([(40, DEEP); 4], ([0, 0, 1, 1], 0)),
            ([(100, DEEP); 4], ([0, 3, 1, 2], 0)),
            ([LIGHT, (10, DEEP), LIGHT, (10, DEEP)], ([0, 1, 0, 1], 0)),
            ([IDLE, (150, DEEP), IDLE, IDLE], ([0, 0, 0, 0], 2)),
            ([LIGHT, (400, DEEP), IDLE, IDLE], ([0, 1, 0, 0], 2)),
        ] {
            let mut host = Host::new();
            assert_eq!(host.run(8, asks), expected, "{asks:?}");
            assert_eq!(host.run(100, asks), expected, "{asks:?} does not stay put");
            assert_eq!(host.run(150, [LIGHT; 4]), ([0; 4], 0), "after {asks:?}");
        }
    }

    #[test]
    fn large_requests_make_a_deep_queue_only_if_one_is_outstanding_most_of_the_time() {
        for (milliseconds, is_deep) in [(3, false), (8, true)] {
            let (mut demand, mut now) = (Demand::default(), Time::ZERO);
            for _ in 0..20 {
                demand.note(now, 1, DEEP);
                demand.note(now + Duration::from_millis(milliseconds), 0, 0);
                now += Duration::from_millis(10);
            }
            assert_eq!(demand.is_deep(now), is_deep);
        }
    }

    #[test]
    fn in_a_large_cluster_each_worker_keeps_its_own_thread() {
        let mut host = Host::new();
        host.packing.follow_cluster(600);
        for asks in [[LIGHT; 4], [IDLE, (150, DEEP), LIGHT, IDLE], [IDLE; 4]] {
            assert_eq!(host.run(100, asks), ([0, 1, 2, 3], 0));
        }
        host.packing.remove(3);
        assert_eq!(host.packing.add(3), 3);
    }

    #[test]
    fn neither_short_bursts_nor_lone_requests_get_further_threads() {
        let mut host = Host { requests: 1, ..Host::new() };
        assert_eq!(host.run(100, [IDLE, (150, DEEP), IDLE, IDLE]), ([0; 4], 0));
        for (periods, percent) in [(2, 10), (2, 40)].repeat(20) {
            assert_eq!(host.run(periods, [(percent, DEEP); 4]), ([0; 4], 0));
        }
    }

    #[test]
    fn after_any_history_no_shallow_queue_shares_a_thread_with_a_deep_one() {
        let (mut host, mut random) = (Host::new(), fastrand::Rng::with_seed(1));
        for _ in 0..2000 {
            let asks = [(); 4].map(|()| [IDLE, LIGHT, (random.u32(..300), DEEP)][random.usize(..3)]);
            let periods = [random.usize(..40), 80][random.usize(..2)];
            let (threads, _) = host.run(periods, asks);
            let has = |thread, bytes| (0..4).any(|it| threads[it] == thread && asks[it].1 == bytes);
            assert!(periods < 80 || !(0..4).any(|it| has(it, DEEP) && has(it, LIGHT.1)), "{asks:?}");
        }
    }
}
