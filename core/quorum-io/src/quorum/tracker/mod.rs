//! Tracks each replica: its unanswered requests, how promptly it answers, whether it has space, and which
//! writes it has missed.
//!
//! A slow or absent replica must neither hold up the guest nor grow the gateway's memory. So each has a
//! *window* of unanswered bytes. While that is full, or the replica is down, it is sent nothing but pings. A
//! write that is acknowledged without it is then reduced to a *hint*, which later tells the replica which
//! slot to resync.
//!
//! Nor may a slow link fill with copies of the same requests: see [`Transit`].

mod hints;
mod losses;
mod standing;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem;
use std::time::Duration;

use paddock_membership::Overtaken;

use paddock_types::{DriveId, Epoch, SlotId, Time};
use paddock_wire::{Class, Refusal, Reply, ReplyBody, Request, RequestBody, RequestId};
use rustc_hash::FxHashMap;

pub(crate) use self::standing::Outlook;
pub use self::standing::Promptness;
use crate::numbered::Numbered;
use crate::quorum::health::{Health, Latency};
use crate::quorum::transit::Transit;
use paddock_gateway_types::Context;
use paddock_gateway_types::Output;

/// What a request costs beyond its data, so that small ones fill a window too.
const REQUEST_BYTES: usize = 512;
/// Pings are sent for as long as a window is shut, so they must not keep it shut. But silence to one counts.
const PING_BYTES: usize = 1;
/// A node that was late is likely to be late again, so reads avoid it for this many times as long as its
/// answer took.
const AVOID_FACTOR: u32 = 4;
/// For this many times as long, the node is not given reads that the plan for an image meant for another.
const RECENTLY_LATE_FACTOR: u32 = 64;
/// How many lost requests are remembered, in case they were only late.
const MAX_LOST_REQUESTS: usize = 16_384;
/// Once all replicas together have this many windows unanswered, each window shrinks by [`CROWDED_DIVISOR`].
/// Otherwise a slow zone would cost a whole window of memory for each of its nodes.
const CROWDED_WINDOWS: usize = 4;
const CROWDED_DIVISOR: usize = 128;
/// A queue of more than this counts as long, although it is too young to show whether its link is slow. A slow start
/// costs a fast link only a few round trips.
const BURST_BYTES: usize = 512 << 10;

/// Names an operation or a background job, so that the locks and the replica tracker can say which one to
/// wake.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct OperationId(pub u64);

#[derive(Debug, Default)]
pub struct ReplicaTracker {
    replicas: FxHashMap<DriveId, TrackedReplica>,
    /// Unanswered requests. Ids rise with time, so the oldest comes first.
    sent: Numbered<Sent>,
    /// Requests that were taken for lost, and no longer count against a window. Their answers are still
    /// accepted. Otherwise a replica whose queue is longer than the timeout would never complete an
    /// operation.
    lost: BTreeMap<RequestId, Lost>,
    /// The sum over all replicas.
    unanswered_bytes: usize,
    next_id: RequestId,
    /// The newest operation that has tried to send a request.
    newest_operation: OperationId,
    /// Every request before this one is known to be overdue.
    prompt_from: RequestId,
    /// A quick answer has shown that the data which was sent before this time is in no long queue of the links.
    links_clear_before: Time,
    next_link_test_at: Time,
    latency: Latency,
    overtaken: Overtaken,
    /// The replicas that need a ping or have hints to be sent, and when to see to them.
    needs_service: BTreeSet<DriveId>,
    service_at: Option<Time>,
    /// When any replica has last accepted hints.
    hint_accepted_at: Option<Time>,
    /// Operations that should look at their calls again. They are woken in order, or new requests would keep
    /// overtaking an old one that waits for a window to open.
    pub woken: VecDeque<OperationId>,
}

#[derive(Debug, Default)]
struct TrackedReplica {
    /// The node's latest rejoin that the tracker has taken note of.
    rejoin_epoch: Epoch,
    unanswered_bytes: usize,
    transit: Transit,
    /// The start of the present silence: the replica's latest answer, or the first request after it had
    /// answered everything.
    heard_at: Time,
    /// When the latest request was sent. All requests of one instant leave in one batch.
    asked_at: Time,
    health: Health,
    backlog: Option<Backlog>,
    avoid_until: Time,
    recently_late_until: Time,
    /// When a late answer last counted towards the hedge delay.
    sampled_late_at: Time,
    /// What the replica has said of its space, and under which epoch.
    space: (Space, Epoch),
    /// Hints are not sent before this time, because the replica has been slow.
    hints_after: Time,
    /// Operations that could not send their request, because the replica was down or its window was full.
    waiting: BTreeMap<OperationId, Turn>,
    hints: BTreeSet<SlotId>,
    /// When the oldest of the hints was added.
    hinted_at: Time,
    /// The epoch in which the latest of the hints was added.
    hinted_under: Epoch,
    hints_in_flight: usize,
    hint_accepted_at: Option<Time>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Space {
    Ample,
    #[default]
    Unknown,
    /// It has refused a write, and has not been seen to have room since.
    Full,
}

#[derive(Debug)]
struct Sent {
    drive: DriveId,
    at: Time,
    epoch: Epoch,
    bytes: usize,
    class: Class,
    work: u64,
    purpose: RequestPurpose,
}

#[derive(Debug)]
struct Lost {
    drive: DriveId,
    at: Time,
    epoch: Epoch,
    operation: Option<OperationId>,
}

/// An operation's place among those that wait for one replica. The oldest goes first, but one that has had its turn
/// goes behind all that had begun by then. Otherwise the repeats for a stalled slot could keep the window full for ever.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Turn {
    place: OperationId,
    previous_request: Option<RequestId>,
    /// What decides its place in the replica's own queue.
    class: Class,
}

impl Turn {
    pub fn first_of(operation: OperationId, class: Class) -> Self {
        Self { place: operation, previous_request: None, class }
    }
}

/// What a replica's latest slow answer says of its queue.
#[derive(Clone, Copy, Debug)]
struct Backlog {
    /// When the request that the replica answered slowly was sent. Its queue has come that far.
    reached: Time,
    /// Without another slow answer by then, the queue is taken to be empty.
    until: Time,
}

impl TrackedReplica {
    /// Notes an answer to a request that was sent at `sent_at`.
    fn hear(&mut self, cx: &Context, sent_at: Time, reply: &Reply) {
        self.heard_at = cx.now;
        // A read that was queued before an epoch change is refused as stale when its turn comes, so that
        // refusal shows a queue too. Other slow refusals are of requests that were held beside the queue.
        let is_stale = matches!(reply.body, ReplyBody::Refused(Refusal::Stale(_)));
        if is_slow(cx, sent_at) && (is_stale || !reply.body.is_refusal()) {
            // The next request in the queue may need as long as this one has taken.
            let patience = (cx.now - sent_at).min(cx.tuning.forget).max(cx.tuning.resend);
            self.backlog = Some(Backlog { reached: sent_at, until: cx.now + patience });
        }
    }

    fn is_window_half_empty(&self, cx: &Context) -> bool {
        self.unanswered_bytes <= cx.tuning.window_bytes / 2
    }

    /// Ends the wait of all operations, and returns them in turn.
    fn take_waiting(&mut self) -> impl Iterator<Item = OperationId> + use<> {
        let mut waiting = Vec::from_iter(mem::take(&mut self.waiting));
        waiting.sort_by_key(|&(_, turn)| turn);
        waiting.into_iter().map(|(operation, _)| operation)
    }

    /// Takes the replica for down if it has been silent for long.
    fn note_silence(&mut self, cx: &Context) {
        if self.unanswered_bytes > 0 && cx.now - self.heard_at > cx.tuning.silence {
            self.health.mark_down();
        }
    }

    /// Until when a request that was sent at `sent_at` is taken to be in the replica's queue. Replicas answer
    /// a little out of order, so the queue has passed a request only once a much later one is answered.
    fn queued_until(&self, cx: &Context, sent_at: Time) -> Option<Time> {
        let Backlog { reached, until } = self.backlog?;
        (cx.now < until && reached <= sent_at + cx.tuning.resend).then_some(until)
    }
}

/// Whether a request that was sent at this time has taken long enough to show a queue.
fn is_slow(cx: &Context, sent_at: Time) -> bool {
    cx.now - sent_at >= cx.tuning.resend / 2
}

fn has_rejoined(cx: &Context, drive: DriveId, since: Epoch) -> bool {
    cx.view.drive(drive).is_some_and(|record| since < record.rejoin_epoch)
}

/// Why a request was sent, which decides what its failure means.
#[derive(Debug)]
enum RequestPurpose {
    Operation(OperationId),
    /// A write that was acknowledged without this replica.
    Straggler(SlotId),
    Hints(Vec<SlotId>),
    Ping,
}

/// What became of a request, short of an answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RequestStatus {
    Pending,
    Overdue,
    Lost,
}

impl ReplicaTracker {
    /// Sends a request for `operation`, unless the replica is down or its window is full. In that case
    /// `operation` is woken when it can try again.
    pub fn send(
        &mut self,
        cx: &mut Context,
        drive: DriveId,
        (operation, turn): (OperationId, Turn),
        ask: RequestBody,
    ) -> Option<RequestId> {
        self.newest_operation = self.newest_operation.max(operation);
        let replica = self.replicas.entry(drive).or_default();
        replica.note_silence(cx);
        let is_crowded = self.unanswered_bytes / CROWDED_WINDOWS >= cx.tuning.window_bytes;
        let window_bytes = cx.tuning.window_bytes.div_ceil(if is_crowded { CROWDED_DIVISOR } else { 1 });
        // Those who wait are woken once the window is half empty. Newcomers must not keep it fuller than that.
        let is_shut = replica.unanswered_bytes >= window_bytes
            || !(replica.waiting.is_empty() || replica.is_window_half_empty(cx));
        if replica.health.is_down() || is_shut || !replica.transit.has_room() {
            self.wait_for(cx, drive, (operation, turn));
            return None;
        }
        Some(self.dispatch_as(cx, drive, (turn.class, ask), RequestPurpose::Operation(operation)))
    }

    /// Sends a small request whose answer nobody awaits, unless the link is full. A drive that holds its reads back
    /// looks silent, and must get it all the same.
    pub fn notify(&mut self, cx: &mut Context, drive: DriveId, ask: RequestBody) {
        if self.replicas.entry(drive).or_default().transit.has_room() {
            self.dispatch(cx, drive, ask, RequestPurpose::Operation(OperationId::default()));
        }
    }

    /// The turn of an operation that has just sent this request, and may have to repeat it.
    pub(crate) fn turn_after(&self, turn: Turn, request: RequestId) -> Turn {
        Turn { place: self.newest_operation, previous_request: Some(request), ..turn }
    }

    /// Has `node` pinged until it answers and has room, and wakes `operation` then.
    pub(crate) fn wait_for(&mut self, cx: &Context, drive: DriveId, (operation, turn): (OperationId, Turn)) {
        let replica = self.replicas.entry(drive).or_default();
        replica.note_silence(cx);
        replica.waiting.insert(operation, turn);
        self.schedule_service(cx, drive);
    }

    /// Whether the request may still be on the link to `node`, or its answer on the way back.
    pub(crate) fn may_be_in_transit(&self, drive: DriveId, id: RequestId) -> bool {
        self.replicas.get(&drive).is_some_and(|replica| replica.transit.may_hold(id))
    }

    fn dispatch(&mut self, cx: &mut Context, drive: DriveId, ask: RequestBody, purpose: RequestPurpose) {
        self.dispatch_as(cx, drive, (Class::Ordinary, ask), purpose);
    }

    fn dispatch_as(
        &mut self,
        cx: &mut Context,
        drive: DriveId,
        (class, ask): (Class, RequestBody),
        purpose: RequestPurpose,
    ) -> RequestId {
        let bytes = match &ask {
            RequestBody::Write { blocks, .. } => REQUEST_BYTES + blocks.data.len(),
            RequestBody::Read { range, with_data: true, .. } | RequestBody::ReadBeneath { range, .. } => {
                REQUEST_BYTES + range.bytes()
            }
            RequestBody::Ping => PING_BYTES,
            _ => REQUEST_BYTES,
        };
        let replica = self.replicas.entry(drive).or_default();
        if replica.unanswered_bytes == 0 {
            replica.heard_at = cx.now;
        }
        replica.unanswered_bytes += bytes;
        // On a slow link some pings are always under way, and they must not keep a slow start shut.
        if !matches!(purpose, RequestPurpose::Ping) {
            replica.transit.note_sent(self.next_id, bytes);
        }
        self.unanswered_bytes += bytes;
        replica.asked_at = cx.now;
        let id = self.next_id;
        self.next_id.0 += 1;
        let work = ask.work();
        self.sent
            .insert(id.0, Sent { drive, at: cx.now, epoch: cx.view.epoch(), bytes, class, work, purpose });
        let request = Request { class, ..Request::of_gateway(id, &cx.view, ask) };
        cx.out.push_back(Output::Request { to: drive, request });
        id
    }

    /// The id that the next request will have.
    pub fn next_id(&self) -> RequestId {
        self.next_id
    }

    /// Accounts for a reply, and names the operation that it is for.
    ///
    /// An epoch has wasted the reply only if that operation still `is_under_way`. Otherwise a replica that limps would hold
    /// back the very epochs that let the guests do without it.
    pub fn receive(
        &mut self,
        cx: &mut Context,
        drive: DriveId,
        reply: &Reply,
        is_under_way: impl Fn(OperationId) -> bool,
    ) -> Option<OperationId> {
        if let Some(replica) = self.replicas.get_mut(&drive)
            && reply.id < self.next_id
        {
            replica.transit.note_delivered_before(RequestId(reply.id.0 + 1));
        }
        if self.sent.get(reply.id.0).is_none_or(|sent| sent.drive != drive) {
            return self.receive_late(cx, drive, reply, is_under_way);
        }
        let sent = self.take(reply.id)?;
        let replica = self.replicas.entry(drive).or_default();
        let (took, hedge) = (cx.now - sent.at, self.latency.hedge_delay(cx));
        if took.saturating_sub(Duration::from_micros(reply.spent_micros.into())) >= cx.tuning.silence / 2 {
            self.links_clear_before = Time::ZERO;
        } else {
            // A small answer may have passed just ahead of the data that was asked for with it.
            let same_instant = Duration::from_micros((sent.bytes > REQUEST_BYTES).into());
            self.links_clear_before = self.links_clear_before.max(sent.at + same_instant);
        }
        // A lasting slowdown must raise the hedge delay, and a pause must not. So a sample is capped, and all the late
        // requests that a replica had at one time count once.
        if took <= hedge {
            self.latency.observe(took);
        } else if replica.sampled_late_at <= sent.at {
            replica.sampled_late_at = cx.now;
            self.latency.observe(took.min(hedge * 2));
        }
        if took > hedge {
            let for_at_most = |limit| cx.now + (took * AVOID_FACTOR).min(limit);
            replica.avoid_until = replica.avoid_until.max(for_at_most(cx.tuning.avoid_max));
            replica.recently_late_until = replica
                .recently_late_until
                .max(cx.now + (took * RECENTLY_LATE_FACTOR).min(cx.tuning.avoid_max));
            replica.hints_after = replica.hints_after.max(for_at_most(cx.tuning.hint_delay));
        }
        replica.hear(cx, sent.at, reply);
        replica.health = match reply.body {
            ReplyBody::Refused(Refusal::NotServing) => Health::Failed,
            _ => Health::Responsive,
        };
        match reply.body {
            ReplyBody::Done => replica.space = (Space::Ample, reply.epoch),
            ReplyBody::Refused(Refusal::Full) => replica.space = (Space::Full, reply.epoch),
            ReplyBody::DoneWithSomeRoom => replica.space.0 = Space::Unknown,
            // A full replica still takes overwrites.
            ReplyBody::DoneLowOnSpace | ReplyBody::DoneBesideStuckFill if replica.space.0 == Space::Ample => {
                replica.space.0 = Space::Unknown
            }
            _ => {}
        }
        let has_room = replica.is_window_half_empty(cx) && replica.transit.is_half_empty();
        if !replica.waiting.is_empty() && !replica.health.is_down() && has_room {
            self.woken.extend(replica.take_waiting());
        }
        match sent.purpose {
            RequestPurpose::Operation(operation) => {
                if sent.epoch < cx.view.epoch() && is_under_way(operation) {
                    self.overtaken.observe(cx.now, cx.view.epoch(), took);
                }
                return Some(operation);
            }
            // Requests from before an answered ping were dropped by the transport. They would keep the window
            // shut until their timeout.
            RequestPurpose::Ping if reply.body.is_done() => self.lose_before(cx, drive, reply.id),
            _ if matches!(reply.body, ReplyBody::Refused(_)) => self.fail(cx, sent),
            RequestPurpose::Hints(_) => {
                (replica.hint_accepted_at, self.hint_accepted_at) = (Some(cx.now), Some(cx.now))
            }
            _ => {}
        }
        None
    }

    /// Until when the request is taken to be in its replica's queue. To send it again would lengthen that
    /// queue.
    pub(crate) fn queued_until(&self, cx: &Context, id: RequestId) -> Option<Time> {
        let (drive, at) = match self.sent.get(id.0) {
            Some(sent) => (sent.drive, sent.at),
            None => self.lost.get(&id).map(|lost| (lost.drive, lost.at))?,
        };
        self.replicas.get(&drive)?.queued_until(cx, at)
    }

    /// Takes in a new epoch. A node that has rejoined gets a clean record, and needs no hints, since its
    /// catch-up covers all its slots.
    pub fn install(&mut self, cx: &Context) {
        self.begin_slow_starts(cx);
        let Context { now, view, .. } = cx;
        #[expect(clippy::iter_over_hash_type, reason = "each replica is changed by itself")]
        for (&drive, replica) in &mut self.replicas {
            let rejoin_epoch = view.drive(drive).map(|record| record.rejoin_epoch).unwrap_or_default();
            if replica.space.1 < rejoin_epoch {
                replica.space.0 = Space::Unknown;
            }
            // The node may have restarted so quickly that no epoch showed it as absent.
            if replica.hinted_under < rejoin_epoch {
                replica.hints.clear();
            }
            if !view.is_present(drive) {
                replica.hints.clear();
                replica.waiting.clear();
            } else if mem::replace(&mut replica.rejoin_epoch, rejoin_epoch) != rejoin_epoch {
                replica.health = Health::Responsive;
                replica.heard_at = *now;
                replica.backlog = None;
            }
        }
    }

    /// Shuts the window of each replica with a long queue in transit, all of which a new epoch has made useless.
    /// The slow start lasts for as long as operations wait for the replica.
    fn begin_slow_starts(&mut self, cx: &Context) {
        let queued = self.sent.iter().filter(|&(id, sent)| {
            (is_slow(cx, sent.at) || self.unanswered_bytes(sent.drive) > BURST_BYTES)
                && self.may_be_in_transit(sent.drive, RequestId(id))
                && !has_rejoined(cx, sent.drive, sent.epoch)
        });
        for drive in BTreeSet::from_iter(queued.map(|(_, sent)| sent.drive)) {
            self.replicas.entry(drive).or_default().transit.begin_slow_start();
            self.schedule_service(cx, drive);
        }
    }

    pub fn status(&self, id: RequestId) -> RequestStatus {
        match self.sent.get(id.0).is_some() {
            false => RequestStatus::Lost,
            true if id < self.prompt_from => RequestStatus::Overdue,
            true => RequestStatus::Pending,
        }
    }

    pub(crate) fn stop_waiting(&mut self, drive: DriveId, operation: OperationId) {
        if let Some(replica) = self.replicas.get_mut(&drive) {
            replica.waiting.remove(&operation);
        }
    }

    /// See [`GatewayReport::overtaken_round_trip`](paddock_membership::GatewayReport::overtaken_round_trip).
    pub fn overtaken_round_trip(&self, now: Time) -> Duration {
        self.overtaken.longest(now)
    }

    fn take(&mut self, id: RequestId) -> Option<Sent> {
        let sent = self.sent.remove(id.0)?;
        // Skips the answered requests now. Otherwise every call of `deadline` would have to step over them.
        let next = self.sent.first_from(self.prompt_from.0);
        self.prompt_from = next.map_or(self.next_id, |(id, _)| RequestId(id));
        let replica = self.replicas.entry(sent.drive).or_default();
        replica.unanswered_bytes -= sent.bytes;
        self.unanswered_bytes -= sent.bytes;
        if let RequestPurpose::Hints(_) = sent.purpose {
            replica.hints_in_flight = 0;
        }
        Some(sent)
    }

    pub fn check_invariants(&self, cx: &Context) {
        let unanswered: usize = self.replicas.values().map(|replica| replica.unanswered_bytes).sum();
        let hints_in_flight: usize = self.replicas.values().map(|replica| replica.hints_in_flight).sum();
        let (mut bytes, mut hints) = (0, 0);
        for (_, sent) in self.sent.iter() {
            bytes += sent.bytes;
            if let RequestPurpose::Hints(slots) = &sent.purpose {
                hints += slots.len();
            }
        }
        assert_eq!(
            (unanswered, hints_in_flight),
            (bytes, hints),
            "the windows do not match the unanswered requests"
        );
        assert_eq!(self.unanswered_bytes, unanswered, "the sum of the windows is wrong");
        assert!(self.prompt_from <= self.next_id && self.lost.len() <= MAX_LOST_REQUESTS);
        assert!(self.needs_service.is_empty() || self.service_at.is_some(), "pings and hints have no timer");
        #[expect(clippy::iter_over_hash_type, reason = "it changes nothing")]
        for (drive, replica) in &self.replicas {
            if !replica.hints.is_empty() || !replica.waiting.is_empty() {
                assert!(cx.view.is_present(*drive), "hints or operations wait for an absent node");
                assert!(
                    self.needs_service.contains(drive),
                    "a replica would never be pinged or sent its hints"
                );
            }
        }
    }
}
