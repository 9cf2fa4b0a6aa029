//! The scheduler decides when each piece of a guest's request starts: within its disk's limits, and fairly
//! among disks.
//!
//! The requests to one disk are a *flow*, whose pieces start in the order in which they came. The drives decide who goes
//! first, by the class that a disk's [`usage`] gives its requests. But nothing can be reordered on the way there and back.
//! So the scheduler bounds the work under way:
//!
//! - Every disk may always have a small *window* of work under way.
//! - The disks that want more, the *deep* ones, get equal parts of a *shared window*.
//! - They also share the [`link_window`], so that no other disk finds a long queue on a link.
//! - While drives say that they serve a quiet disk, bulk requests are cut into slices, and *busy* disks are *throttled*:
//!   their shared window is only as wide as builds no queue on the way.
//! - A piece that has *stalled* on a fault in its slot makes no work for the nodes, and leaves the window.
//!
//! Limits that an operator has set are enforced by the [`rate_limiter`].

mod detours;
mod link_window;
mod rate_limiter;
#[cfg(test)]
mod tests;
mod usage;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use paddock_gateway_types::{ClientId, Fairness};
use paddock_membership::Limits;
use paddock_types::{AdaptiveWindow, DriveId, Sample, Time};
use paddock_wire::Class;
use slab::Slab;

use self::detours::Detours;
use self::link_window::LinkWindow;
use self::rate_limiter::RateLimiter;
use self::usage::Usage;

/// Busy disks are throttled for this long after a drive has said that it serves a quiet one.
const THROTTLE_MEMORY: Duration = Duration::from_millis(250);
/// A write of 16 KiB.
const MIN_SLICE_WORK: u64 = 4;

#[derive(Debug)]
pub struct Scheduler<T> {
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
    /// Until when busy flows are throttled, and the window that they then share.
    throttle_until: Time,
    window: AdaptiveWindow<DriveId>,
    link_window: LinkWindow,
    detours: Detours,
    /// Until when one of the flows here counts as quiet.
    has_quiet_flow_until: Time,
    /// The weight of all pieces that are under way.
    under_way: u64,
    /// When a limit lets a flow go on.
    timers: BTreeSet<(Time, FlowId)>,
}

/// The requests of all the clients of one disk or snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct FlowId(pub usize);

#[derive(Debug)]
pub struct Job<T> {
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
    usage: Usage,
}

impl<T> Scheduler<T> {
    pub fn new(fairness: Fairness) -> Self {
        Self {
            fairness,
            flows: Slab::new(),
            by_export: BTreeMap::new(),
            by_client: BTreeMap::new(),
            closed: BTreeMap::new(),
            deep_flows: 0,
            waiting_jobs: 0,
            throttle_until: Time::ZERO,
            window: AdaptiveWindow::default(),
            link_window: LinkWindow::default(),
            detours: Detours::default(),
            has_quiet_flow_until: Time::ZERO,
            under_way: 0,
            timers: BTreeSet::new(),
        }
    }

    /// Without `limits`, the disk keeps those that it had.
    pub fn join(&mut self, now: Time, client: ClientId, export: &str, limits: Option<Limits>) {
        self.closed.retain(|_, rate_limiter| !rate_limiter.is_full(now));
        let id = *self.by_export.entry(export.to_owned()).or_insert_with_key(|export| {
            let mut rate_limiter = self.closed.remove(export).unwrap_or_default();
            if let Some(limits) = limits {
                rate_limiter.set(now, limits);
            }
            FlowId(self.flows.insert(Flow::new(export.clone(), rate_limiter)))
        });
        self.flows[id.0].clients += 1;
        self.by_client.insert(client, id);
    }

    pub fn leave(&mut self, client: ClientId) {
        if let Some(id) = self.by_client.remove(&client) {
            self.flows[id.0].clients -= 1;
            self.forget_if_unused(id);
        }
    }

    pub fn flow_of(&self, client: ClientId) -> Option<FlowId> {
        self.by_client.get(&client).copied()
    }

    /// For how long the export's limits have held it back since the last call.
    pub fn take_time_at_limits(&mut self, now: Time, export: &str) -> Duration {
        let flow = self.by_export.get(export);
        flow.map_or(Duration::ZERO, |flow| self.flows[flow.0].rate_limiter.take_time_held(now))
    }

    /// Takes in the export's current limits.
    pub fn follow(&mut self, now: Time, export: &str, limits: impl FnOnce() -> Option<Limits>) {
        if let Some(&id) = self.by_export.get(export)
            && limits().is_some_and(|limits| self.flows[id.0].rate_limiter.set(now, limits))
        {
            self.timers.insert((now, id));
        }
    }

    pub fn exports(&self) -> impl Iterator<Item = &String> {
        self.by_export.keys()
    }

    /// Notes that a request of this weight has arrived, and returns its class.
    pub fn classify(&mut self, now: Time, id: FlowId, weight: u64) -> Class {
        let flow = &mut self.flows[id.0];
        flow.usage.note(now, weight, flow.load + weight, &self.fairness);
        let class = flow.usage.class(now, &self.fairness);
        if class == Class::Quiet {
            self.has_quiet_flow_until = now + THROTTLE_MEMORY;
        }
        class
    }

    /// How many blocks each piece may have, if the flow's requests are to be sliced.
    pub fn slice_blocks(&self, now: Time, id: FlowId) -> Option<u16> {
        (now < self.throttle_until && self.flows[id.0].usage.class(now, &self.fairness) == Class::Bulk)
            .then_some(self.fairness.slice_blocks)
    }

    pub fn push(&mut self, id: FlowId, job: Job<T>) {
        self.set_load(id, self.flows[id.0].load + job.weight);
        self.flows[id.0].waiting.push_back(job);
        self.waiting_jobs += 1;
    }

    /// The flow's next piece, if it may start. If not, only an [`end`](Self::end) or a [`stall`](Self::stall)
    /// of the flow's own or its being [`due`](Self::due) can change that.
    pub fn pop(&mut self, now: Time, id: FlowId) -> Option<T> {
        let charged_bytes = self.flows.get(id.0)?.waiting.front()?.charged_bytes;
        if self.is_window_full(now, id) {
            return None;
        }
        if let Some(Err(ready_at)) = charged_bytes.map(|bytes| self.flows[id.0].rate_limiter.pass(now, bytes))
        {
            self.timers.insert((ready_at, id));
            return None;
        }
        self.pop_at_once(id)
    }

    /// Whether the flow has as much work under way as it may. The piece that would start next is not counted,
    /// or a piece that is larger than the window would never start.
    pub fn is_window_full(&self, now: Time, id: FlowId) -> bool {
        let flow = &self.flows[id.0];
        if flow.under_way > 0 && self.share_of_links(id).is_some_and(|share| flow.under_way >= share) {
            return true;
        }
        let Some(borrowed) = flow.under_way.checked_sub(self.fairness.window) else { return false };
        let shared = borrowed * self.deep_flows;
        shared >= self.fairness.shared_window
            || (self.is_throttled(now, id) && !self.window.has_room(shared + 1))
    }

    /// `None` unless the flow is deep.
    fn share_of_links(&self, id: FlowId) -> Option<u64> {
        (self.flows[id.0].load > self.fairness.window).then(|| self.link_window.width() / self.deep_flows)
    }

    /// Lets `cut` replace the flow's next job, if that is about to start and is more than the flow's share of the links.
    /// It gets the piece, and into how many it should be cut.
    pub fn cut_next(&mut self, now: Time, id: FlowId, cut: impl FnOnce(&T, u64) -> Option<Vec<(u64, T)>>) {
        let Some(next) = self.flows.get(id.0).and_then(|flow| flow.waiting.front()) else { return };
        let Some(share) = self.share_of_links(id).map(|share| share.max(MIN_SLICE_WORK)) else { return };
        if next.weight <= share || self.is_window_full(now, id) {
            return;
        }
        let Some(slices) = cut(&next.piece, next.weight.div_ceil(share)) else { return };
        let flow = &mut self.flows[id.0];
        let whole = flow.waiting.pop_front().expect("it was just cut");
        let load = flow.load - whole.weight + slices.iter().map(|&(weight, _)| weight).sum::<u64>();
        self.waiting_jobs += slices.len() - 1;
        for (nth, (weight, piece)) in slices.into_iter().enumerate().rev() {
            flow.waiting.push_front(Job {
                weight,
                charged_bytes: whole.charged_bytes.filter(|_| nth == 0),
                piece,
            });
        }
        self.set_load(id, load);
    }

    pub fn export_of(&self, id: FlowId) -> &str {
        &self.flows[id.0].export
    }

    /// The flow's next piece, whatever the limits and the neighbours.
    pub fn pop_at_once(&mut self, id: FlowId) -> Option<T> {
        let flow = self.flows.get_mut(id.0)?;
        let Job { weight, piece, .. } = flow.waiting.pop_front()?;
        self.waiting_jobs -= 1;
        flow.under_way += weight;
        self.under_way += weight;
        Some(piece)
    }

    pub fn end(&mut self, now: Time, id: FlowId, weight: u64) {
        self.leave_window(id, weight);
        self.link_window.note_end(now);
        if self.flows[id.0].load == 0 {
            self.flows[id.0].usage.note_last_answer(now);
        }
        self.forget_if_unused(id);
    }

    /// Takes a piece that is under way out of the window. It must end with
    /// [`end_stalled`](Self::end_stalled).
    pub fn stall(&mut self, id: FlowId, weight: u64) {
        self.leave_window(id, weight);
        self.flows[id.0].stalled += 1;
    }

    pub fn end_stalled(&mut self, id: FlowId) {
        self.flows[id.0].stalled -= 1;
        self.forget_if_unused(id);
    }

    pub fn has_waiting(&self) -> bool {
        self.waiting_jobs > 0
    }

    /// Whether a request that needs no I/O may be answered now. If not, the flow will be [`due`](Self::due).
    pub fn admit_no_op(&mut self, now: Time, id: FlowId) -> bool {
        let passed = self.flows[id.0].rate_limiter.pass_no_op(now);
        if let Err(ready_at) = passed {
            self.timers.insert((ready_at, id));
        }
        passed.is_ok()
    }

    /// The pieces that wait for the client's disk, whichever client they are from.
    pub fn waiting(&self, client: ClientId) -> impl Iterator<Item = &T> {
        self.flow_of(client).into_iter().flat_map(|id| &self.flows[id.0].waiting).map(|job| &job.piece)
    }

    pub fn is_backed_up(&self, client: ClientId) -> bool {
        self.waiting_jobs > 0 && self.flow_of(client).is_some_and(|id| !self.flows[id.0].waiting.is_empty())
    }

    /// A flow whose limits may let it go on by now.
    pub fn due(&mut self, now: Time) -> Option<FlowId> {
        if now < self.deadline() {
            return None;
        }
        self.timers.pop_first().map(|(_, id)| id)
    }

    pub fn deadline(&self) -> Time {
        self.timers.first().map_or(Time::NEVER, |&(at, _)| at)
    }

    pub fn is_throttling(&self, now: Time) -> bool {
        now < self.throttle_until && self.has_waiting()
    }

    /// A drive has said that it serves a quiet disk.
    pub fn throttle(&mut self, now: Time) {
        self.throttle_until = now + THROTTLE_MEMORY;
    }

    /// Takes the time that a bulk request and its reply have spent on the way.
    pub fn observe(&mut self, now: Time, sample: Sample<DriveId>) {
        if now < self.throttle_until {
            let Fairness { slack, distant_slack, .. } = self.fairness;
            let slack = if now < self.has_quiet_flow_until { slack } else { distant_slack };
            self.window.observe(sample, self.under_way, slack);
        }
    }

    /// Takes the work of any data that a guest has waited for, and its time on the links.
    pub fn observe_link(&mut self, now: Time, from: DriveId, (work, took): (u64, Duration)) {
        let slack = self.fairness.link_slack;
        if !self.detours.explain(now, from.host(), took, slack) {
            self.link_window.observe(now, (work, took), self.under_way, slack);
        }
    }

    fn is_throttled(&self, now: Time, id: FlowId) -> bool {
        now < self.throttle_until && self.flows[id.0].usage.is_busy(&self.fairness)
    }

    fn leave_window(&mut self, id: FlowId, weight: u64) {
        self.set_load(id, self.flows[id.0].load - weight);
        self.flows[id.0].under_way -= weight;
        self.under_way -= weight;
    }

    fn set_load(&mut self, id: FlowId, load: u64) {
        let (flow, fairness) = (&mut self.flows[id.0], &self.fairness);
        let (was_deep, is_deep) = (flow.load > fairness.window, load > fairness.window);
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

    pub fn waiting_jobs(&self) -> usize {
        self.waiting_jobs
    }

    pub fn total_load(&self) -> u64 {
        self.flows.iter().map(|(_, flow)| flow.load).sum()
    }

    /// `clients` are those that the gateway has, in order.
    pub fn check_invariants(&self, clients: impl Iterator<Item = ClientId>) {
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
        assert_eq!(self.under_way, self.flows.iter().map(|(_, flow)| flow.under_way).sum::<u64>());
        assert_eq!(self.by_export.len(), self.flows.len());
    }
}

impl<T> Flow<T> {
    fn new(export: String, rate_limiter: RateLimiter) -> Self {
        let (waiting, usage) = Default::default();
        Self { export, clients: 0, rate_limiter, waiting, under_way: 0, load: 0, stalled: 0, usage }
    }
}
