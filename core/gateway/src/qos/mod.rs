//! The scheduler decides when each piece of a guest's request starts: within its disk's limits, and fairly
//! among disks.
//!
//! The requests to one disk are a *flow*, whose pieces start in the order in which they came. What delays a
//! neighbour is the work that is already in the connections and on the nodes, where nothing can be reordered.
//! So the scheduler bounds that work:
//!
//! - Every disk may always have a small *window* of work under way.
//! - The disks that want more, the *deep* ones, get equal parts of a *shared window*.
//! - A *busy* disk is *throttled* while another is *quiet*. It then keeps to an adaptive [`window`], which
//!   widens only as far as that builds no queue, and its large requests are cut into slices. When no disk is
//!   quiet, nobody would gain from that. The [`classifier`] says which disks are busy and which are quiet.
//! - A piece that has *stalled* on a fault in its slot makes no work for the nodes, and leaves the window.
//!
//! Limits that an operator has set are enforced by the [`rate_limiter`].

mod classifier;
mod rate_limiter;
#[cfg(test)]
mod tests;
mod window;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use paddock_membership::Limits;
use paddock_types::Time;
use paddock_wire::MAX_DATA_BLOCKS;
use slab::Slab;

use self::classifier::LoadClassifier;
use self::rate_limiter::RateLimiter;
use self::window::Window;
use crate::ClientId;

/// The weight of a write of one block.
const SMALL_WEIGHT: u64 = 2;

#[derive(Debug)]
pub(crate) struct Scheduler<T> {
    fairness: Fairness,
    flows: Slab<Flow<T>>,
    by_export: BTreeMap<String, FlowId>,
    by_client: BTreeMap<ClientId, FlowId>,
    /// The rate limiters of disks that were closed before their buckets had refilled. If a disk got a new
    /// one whenever it was opened, it could have a burst for each reconnection.
    closed: BTreeMap<String, RateLimiter>,
    /// How many flows are deep, and how many jobs wait in all.
    deep_flows: u64,
    waiting_jobs: usize,
    /// The last two flows that were seen to be quiet, and until when that counts. Two are enough to tell any
    /// flow whether a flow other than itself is quiet.
    quiet: [(Time, Option<FlowId>); 2],
    /// Until when a disk of another gateway in this process counts as quiet.
    quiet_elsewhere: Time,
    /// Until when a flow counts as being throttled for one of this scheduler's own.
    throttling_until: Time,
    /// When a limit lets a flow go on.
    timers: BTreeSet<(Time, FlowId)>,
}

/// The scheduler's bounds. Work is counted in units of one small read.
#[derive(Clone, Debug)]
pub struct Fairness {
    /// The work that every disk may always have under way.
    pub window: u64,
    /// The further work that the deep disks may have under way between them.
    pub shared_window: u64,
    /// A disk with more work than this outstanding has a backlog. One that has none for an eighth of a period
    /// keeps up, and one that has none for seven eighths is in light use.
    pub backlog_threshold: u64,
    pub period: Duration,
    /// The work that a disk may do without keeping up before it counts as busy: when it is opened, and at
    /// most.
    pub initial_credit: u64,
    pub max_credit: u64,
    /// How much work a quiet disk may do while it is not in light use, and still count as quiet.
    pub quiet_allowance: u64,
    /// Busy disks are throttled for this long after each answer to a quiet one.
    pub quiet_memory: Duration,
    /// The size of a slice at the narrowest window. Slices grow with the window.
    pub slice_blocks: u16,
    /// A disk that is throttled may widen its window until its latency is this percentage of its minimum.
    pub slowing_percent: u64,
    /// The same for small pieces, if no quiet disk shares the thread. Those wait mostly for their own thread,
    /// which costs a quiet disk on another thread nothing.
    pub slowing_alone_percent: u64,
}

/// The requests of all the clients of one disk or snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct FlowId(usize);

#[derive(Debug)]
pub(crate) struct Job<T> {
    pub weight: u64,
    /// If set, the piece counts towards the disk's limits, as one operation of this many bytes.
    pub charged_bytes: Option<u32>,
    pub piece: T,
}

#[derive(Debug)]
struct Flow<T> {
    export: String,
    clients: usize,
    rate_limiter: RateLimiter,
    waiting: VecDeque<Job<T>>,
    under_way: u64,
    /// The weight of the pieces that are under way or waiting.
    load: u64,
    /// How many pieces have stalled and not ended. They are in neither of those sums.
    stalled: usize,
    /// A large request is on its way from a client.
    is_receiving: bool,
    classifier: LoadClassifier,
    /// Set while the flow is throttled.
    window: Option<Window>,
}

impl Default for Fairness {
    fn default() -> Self {
        Self {
            window: 8,
            shared_window: 1024,
            backlog_threshold: 32,
            period: Duration::from_millis(50),
            initial_credit: 16_000,
            max_credit: 250_000,
            quiet_allowance: 8000,
            quiet_memory: Duration::from_millis(250),
            slice_blocks: 8,
            slowing_percent: 115,
            slowing_alone_percent: 200,
        }
    }
}

impl<T> Scheduler<T> {
    pub(crate) fn new(fairness: Fairness) -> Self {
        Self {
            fairness,
            flows: Slab::new(),
            by_export: BTreeMap::new(),
            by_client: BTreeMap::new(),
            closed: BTreeMap::new(),
            deep_flows: 0,
            waiting_jobs: 0,
            quiet: Default::default(),
            quiet_elsewhere: Time::ZERO,
            throttling_until: Time::ZERO,
            timers: BTreeSet::new(),
        }
    }

    pub(crate) fn join(&mut self, now: Time, client: ClientId, export: &str, limits: Limits) {
        self.closed.retain(|_, rate_limiter| !rate_limiter.is_full(now));
        let id = *self.by_export.entry(export.to_owned()).or_insert_with_key(|export| {
            let mut rate_limiter = self.closed.remove(export).unwrap_or_default();
            rate_limiter.set(limits);
            FlowId(self.flows.insert(Flow::new(
                export.clone(),
                rate_limiter,
                LoadClassifier::new(now, &self.fairness),
            )))
        });
        self.flows[id.0].clients += 1;
        self.by_client.insert(client, id);
    }

    pub(crate) fn leave(&mut self, client: ClientId) {
        if let Some(id) = self.by_client.remove(&client) {
            self.flows[id.0].clients -= 1;
            self.forget_if_unused(id);
        }
    }

    pub(crate) fn flow_of(&self, client: ClientId) -> Option<FlowId> {
        self.by_client.get(&client).copied()
    }

    /// Takes in the disks' current limits.
    pub(crate) fn follow(&mut self, now: Time, limits_of: impl Fn(&str) -> Limits) {
        for (key, flow) in &mut self.flows {
            if flow.rate_limiter.set(limits_of(&flow.export)) {
                self.timers.insert((now, FlowId(key)));
            }
        }
    }

    pub(crate) fn begin_receiving(&mut self, now: Time, id: FlowId) {
        self.flows[id.0].count_time(now, &self.fairness);
        self.flows[id.0].is_receiving = true;
    }

    /// Notes that a request of this weight has arrived. If its disk is throttled, returns how many blocks
    /// each of its pieces may have.
    pub(crate) fn expect(&mut self, now: Time, id: FlowId, weight: u64) -> Option<u16> {
        let flow = &mut self.flows[id.0];
        flow.count_time(now, &self.fairness);
        flow.is_receiving = false;
        if flow.load + weight > self.fairness.shared_window {
            flow.classifier.note_oversized_load();
        }
        self.slice_blocks(now, id)
    }

    pub(crate) fn slice_blocks(&self, now: Time, id: FlowId) -> Option<u16> {
        let Fairness { window, slice_blocks, .. } = self.fairness;
        let blocks = u64::from(slice_blocks) * self.width(now, id)? / window;
        Some(blocks.min(MAX_DATA_BLOCKS.into()).try_into().expect("it was bounded"))
    }

    pub(crate) fn push(&mut self, now: Time, id: FlowId, job: Job<T>) {
        self.set_load(now, id, self.flows[id.0].load + job.weight);
        self.flows[id.0].waiting.push_back(job);
        self.waiting_jobs += 1;
    }

    /// The flow's next piece, if it may start. If not, only an [`end`](Self::end) or a [`stall`](Self::stall)
    /// of the flow's own or its being [`due`](Self::due) can change that.
    pub(crate) fn pop(&mut self, now: Time, id: FlowId) -> Option<T> {
        let charged_bytes = self.flows.get(id.0)?.waiting.front()?.charged_bytes;
        if self.is_window_full(now, id) {
            return None;
        }
        if let Some(Err(ready_at)) = charged_bytes.map(|bytes| self.flows[id.0].rate_limiter.pass(now, bytes))
        {
            self.timers.insert((ready_at, id));
            return None;
        }
        self.pop_at_once(now, id)
    }

    /// Whether the flow has as much work under way as it may. The piece that would start next is not counted,
    /// or a piece that is larger than the window would never start.
    pub(crate) fn is_window_full(&self, now: Time, id: FlowId) -> bool {
        let flow = &self.flows[id.0];
        let Some(borrowed) = flow.under_way.checked_sub(self.fairness.window) else { return false };
        borrowed * self.deep_flows >= self.fairness.shared_window
            || self.width(now, id).is_some_and(|width| flow.under_way >= width)
    }

    pub(crate) fn export_of(&self, id: FlowId) -> &str {
        &self.flows[id.0].export
    }

    /// The flow's next piece, whatever the limits and the neighbours.
    pub(crate) fn pop_at_once(&mut self, now: Time, id: FlowId) -> Option<T> {
        let flow = self.flows.get_mut(id.0)?;
        flow.count_time(now, &self.fairness);
        let Job { weight, piece, .. } = flow.waiting.pop_front()?;
        self.waiting_jobs -= 1;
        flow.under_way += weight;
        Some(piece)
    }

    pub(crate) fn end(&mut self, now: Time, id: FlowId, weight: u64) {
        self.set_load(now, id, self.flows[id.0].load - weight);
        let (is_throttled, is_alone) = (self.is_throttled(now, id), !self.has_quiet_neighbour(now, id));
        let (flow, fairness) = (&mut self.flows[id.0], &self.fairness);
        flow.under_way -= weight;
        if is_throttled {
            let is_harmless = is_alone && weight <= SMALL_WEIGHT;
            let percent = if is_harmless { fairness.slowing_alone_percent } else { fairness.slowing_percent };
            flow.window
                .get_or_insert_with(|| Window::new(now, fairness))
                .worked(now, weight, percent, fairness);
            if !is_alone {
                self.throttling_until = now + fairness.period;
            }
        } else {
            flow.window = None;
        }
        flow.classifier.worked(now, weight, fairness);
        if flow.classifier.is_quiet() {
            let until = now + self.fairness.quiet_memory;
            let other = self.quiet[usize::from(self.quiet[0].1 == Some(id))];
            self.quiet = [(until, Some(id)), other];
        }
        self.forget_if_unused(id);
    }

    /// Takes a piece that is under way out of the window. It must end with
    /// [`end_stalled`](Self::end_stalled).
    pub(crate) fn stall(&mut self, now: Time, id: FlowId, weight: u64) {
        self.set_load(now, id, self.flows[id.0].load - weight);
        self.flows[id.0].under_way -= weight;
        self.flows[id.0].stalled += 1;
        self.flows[id.0].classifier.note_stall();
    }

    pub(crate) fn end_stalled(&mut self, id: FlowId) {
        self.flows[id.0].stalled -= 1;
        self.forget_if_unused(id);
    }

    pub(crate) fn has_waiting(&self) -> bool {
        self.waiting_jobs > 0
    }

    /// Whether a request that needs no I/O may be answered now. If not, the flow will be [`due`](Self::due).
    pub(crate) fn admit_no_op(&mut self, now: Time, id: FlowId) -> bool {
        let passed = self.flows[id.0].rate_limiter.pass_no_op(now);
        if let Err(ready_at) = passed {
            self.timers.insert((ready_at, id));
        }
        passed.is_ok()
    }

    /// The pieces that wait for the client's disk, whichever client they are from.
    pub(crate) fn waiting(&self, client: ClientId) -> impl Iterator<Item = &T> {
        self.flow_of(client).into_iter().flat_map(|id| &self.flows[id.0].waiting).map(|job| &job.piece)
    }

    pub(crate) fn is_backed_up(&self, client: ClientId) -> bool {
        self.waiting_jobs > 0 && self.flow_of(client).is_some_and(|id| !self.flows[id.0].waiting.is_empty())
    }

    /// A flow whose limits may let it go on by now.
    pub(crate) fn due(&mut self, now: Time) -> Option<FlowId> {
        if now < self.deadline() {
            return None;
        }
        self.timers.pop_first().map(|(_, id)| id)
    }

    pub(crate) fn deadline(&self) -> Time {
        self.timers.first().map_or(Time::NEVER, |&(at, _)| at)
    }

    pub(crate) fn is_throttling(&self, now: Time) -> bool {
        now < self.throttling_until
    }

    pub(crate) fn quiet_until(&self) -> Time {
        self.quiet[0].0
    }

    pub(crate) fn hear_of_quiet(&mut self, until: Time) {
        self.quiet_elsewhere = until;
    }

    fn is_throttled(&self, now: Time, id: FlowId) -> bool {
        self.flows[id.0].classifier.is_busy()
            && (now < self.quiet_elsewhere || self.has_quiet_neighbour(now, id))
    }

    fn has_quiet_neighbour(&self, now: Time, id: FlowId) -> bool {
        self.quiet.iter().any(|&(until, flow)| now < until && flow != Some(id))
    }

    /// How much work the flow may have under way, if it is throttled.
    fn width(&self, now: Time, id: FlowId) -> Option<u64> {
        let (window, fairness) = (self.flows[id.0].window.as_ref(), &self.fairness);
        self.is_throttled(now, id).then(|| window.map_or(fairness.window, |window| window.width(fairness)))
    }

    fn set_load(&mut self, now: Time, id: FlowId, load: u64) {
        let (flow, fairness) = (&mut self.flows[id.0], &self.fairness);
        let (was_deep, is_deep) = (flow.load > fairness.window, load > fairness.window);
        flow.count_time(now, fairness);
        flow.load = load;
        self.deep_flows = self.deep_flows + u64::from(is_deep) - u64::from(was_deep);
    }

    fn forget_if_unused(&mut self, id: FlowId) {
        if let Flow { clients: 0, load: 0, stalled: 0, .. } = self.flows[id.0] {
            let Flow { export, rate_limiter, .. } = self.flows.remove(id.0);
            self.by_export.remove(&export);
            self.closed.insert(export, rate_limiter);
            self.timers.retain(|&(_, flow)| flow != id);
        }
    }

    pub(crate) fn waiting_jobs(&self) -> usize {
        self.waiting_jobs
    }

    pub(crate) fn total_load(&self) -> u64 {
        self.flows.iter().map(|(_, flow)| flow.load).sum()
    }

    /// `clients` are those that the gateway has, in order.
    pub(crate) fn check_invariants(&self, clients: impl Iterator<Item = ClientId>) {
        assert!(self.by_client.keys().copied().eq(clients), "the scheduler's clients are not the gateway's");
        let (mut waiting_jobs, mut deep_flows) = (0, 0);
        for (key, flow) in &self.flows {
            let waiting: u64 = flow.waiting.iter().map(|job| job.weight).sum();
            assert_eq!(flow.load, flow.under_way + waiting, "a flow's load is not the sum of its pieces");
            assert_eq!(flow.clients, self.by_client.values().filter(|id| id.0 == key).count());
            assert!(flow.clients > 0 || flow.load > 0 || flow.stalled > 0, "an unused flow was kept");
            let has_timer = || self.timers.iter().any(|(_, id)| id.0 == key);
            assert!(waiting == 0 || flow.under_way > 0 || has_timer(), "nothing would start a waiting piece");
            waiting_jobs += flow.waiting.len();
            deep_flows += u64::from(flow.load > self.fairness.window);
        }
        assert_eq!((self.waiting_jobs, self.deep_flows), (waiting_jobs, deep_flows));
        assert_eq!(self.by_export.len(), self.flows.len());
    }
}

impl<T> Flow<T> {
    fn new(export: String, rate_limiter: RateLimiter, classifier: LoadClassifier) -> Self {
        Self {
            export,
            clients: 0,
            rate_limiter,
            waiting: VecDeque::new(),
            under_way: 0,
            load: 0,
            stalled: 0,
            is_receiving: false,
            classifier,
            window: None,
        }
    }

    /// Accounts for the time since the last call, and so must come before every change of the flow. Any
    /// waiting piece counts as a backlog, because the front end leaves the requests behind it in the client's
    /// socket.
    fn count_time(&mut self, now: Time, fairness: &Fairness) {
        self.classifier.count(
            now,
            self.load > fairness.backlog_threshold || self.is_receiving || !self.waiting.is_empty(),
        );
        if let Some(window) = &mut self.window {
            window.count(now, self.under_way);
        }
    }
}
