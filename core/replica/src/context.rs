use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use paddock_membership::{Event, View};
use paddock_store_api::{BlockStore, Done, Op, OpError, Requester};

use paddock_types::{
    Allowance, BlockRange, Epoch, GatewayId, LayerId, NodeId, ObjectId, ObjectIndex, Peer, Position,
    RateLimiter, SlotId, Time, whole_layer,
};
use paddock_wire::{ReplyBody, RequestId};
use slab::Slab;
use smallvec::smallvec;

use crate::fair_shares::Shares;
use crate::job::Job;
use crate::{Counters, Output, Tuning};

/// Roughly what a job takes beside its data.
const JOB_BYTES: usize = 1024;

/// The scrub finds again whatever does not fit.
const MOST_SUSPECTS: usize = 256;

/// A node counts as serving guests for this long after the last one.
const GUEST_MEMORY: Duration = Duration::from_secs(1);

/// Longer than a gateway takes to earn a whole burst of hints again.
const HINT_MEMORY: Duration = Duration::from_secs(20);

/// What every part of the replica needs in order to act: the time, the view, the store, and a way out.
pub(crate) struct Context<S> {
    pub me: NodeId,
    pub now: Time,
    pub view: Arc<View>,
    pub tuning: Tuning,
    pub store: S,
    pub counters: Counters,
    pub out: VecDeque<Output>,
    /// When a guest last read or wrote.
    pub guest_seen: Option<Time>,
    /// Objects in which a damaged block may have been read or stored since the last review.
    pub suspects: BTreeSet<ObjectId>,
    jobs: Slab<Submitted>,
    /// What the jobs take. This node's own count as one peer's.
    jobs_bytes: Shares,
    hints: RateLimiter,
    last_hint: Option<(GatewayId, Time)>,
    heard_of: Position,
    requests: u64,
}

/// What the store is working on.
struct Submitted {
    job: Job,
    bytes: usize,
    /// For a read, the object in the highest of its layers.
    reads: Option<ObjectId>,
}

pub(crate) type StoreResult = Result<Done, OpError>;

impl<S: BlockStore> Context<S> {
    pub(crate) fn new(me: NodeId, store: S, view: Arc<View>, now: Time, tuning: Tuning) -> Self {
        let (counters, out, suspects, jobs) = Default::default();
        Self {
            me,
            now,
            view,
            tuning,
            store,
            counters,
            out,
            guest_seen: None,
            suspects,
            jobs,
            jobs_bytes: Shares::default(),
            hints: RateLimiter::default(),
            last_hint: None,
            heard_of: Position(0),
            requests: 0,
        }
    }

    pub(crate) fn submit(&mut self, job: Job, op: Op) {
        self.submit_for(Requester::Local, job, op);
    }

    pub(crate) fn submit_for(&mut self, requester: Requester, job: Job, op: Op) {
        let bytes = JOB_BYTES
            + match &op {
                Op::Write { blocks, .. } => blocks.data.len(),
                Op::Read { range, with_data: true, .. } => range.bytes(),
                _ => 0,
            };
        self.jobs_bytes.add(self.owner_of(&job), bytes);
        let reads = match op {
            Op::Read { slot, ref layers, index, .. } => {
                layers.first().map(|&layer| ObjectId { slot, layer, index })
            }
            Op::Write { object, ref blocks, .. } if blocks.has_damage() => {
                self.suspect(object);
                None
            }
            _ => None,
        };
        self.store.submit_for(requester, self.jobs.insert(Submitted { job, bytes, reads }) as u64, op);
    }

    /// A request for a mebibyte takes forty bytes to send, so only the replica can bound what it costs.
    pub(crate) fn is_overloaded_by(&self, peer: Peer) -> bool {
        !self.jobs_bytes.has_room_for(peer, self.tuning.max_store_bytes)
    }

    /// The store's watermark covers every write that this node will ever have acknowledged under an epoch before this one.
    pub(crate) fn oldest_open_epoch(&self) -> Epoch {
        let admitted = self.jobs.iter().filter_map(|(_, submitted)| match &submitted.job {
            Job::Answer(admitted) => Some(admitted.epoch),
            _ => None,
        });
        admitted.fold(self.view.epoch(), Epoch::min)
    }

    fn owner_of(&self, job: &Job) -> Peer {
        if let Job::Answer(admitted) = job { admitted.to.peer } else { Peer::Node(self.me) }
    }

    /// Returns whether the peer may name this many slots now. A gateway that may not keeps them for later.
    pub(crate) fn accept_hints(&mut self, peer: Peer, slots: usize) -> bool {
        let Peer::Gateway(gateway) = peer else { return true };
        self.last_hint = Some((gateway, self.now));
        self.hints.try_take(self.now, self.tuning.hints, gateway, slots)
    }

    /// A hint makes its slots count as degraded, so an operator must be able to tell who sends them.
    pub(crate) fn hinted_by(&self) -> Option<GatewayId> {
        self.last_hint.filter(|&(_, at)| self.now - at < HINT_MEMORY).map(|(gateway, _)| gateway)
    }

    /// Every request that is done tells its gateway whether the next write may come unannounced.
    pub(crate) fn done(&self) -> ReplyBody {
        let is_low_on_space = self.store.free_bytes(Allowance::Ordinary) < self.tuning.low_space_bytes;
        if is_low_on_space { ReplyBody::DoneLowOnSpace } else { ReplyBody::Done }
    }

    pub(crate) fn poll_store(&mut self) -> Option<(Job, StoreResult)> {
        if !self.store.has_done() {
            // A peer takes a replica that leaves requests unanswered for dead, and would send it no more reads.
            let is_request = |token| {
                matches!(self.jobs[usize::try_from(token).expect("tokens are our own")].job, Job::Answer(_))
            };
            self.store.fail_ops_awaiting_space(is_request);
        }
        let (token, result) = self.store.poll_done()?;
        let Submitted { job, bytes, reads } = self.jobs.remove(token.try_into().expect("tokens are our own"));
        self.jobs_bytes.remove(self.owner_of(&job), bytes);
        if let (Some(object), Ok(Done::Blocks(blocks))) = (reads, &result)
            && blocks.has_damage()
            && !matches!(job, Job::Review(_))
        {
            self.suspect(object);
        }
        Some((job, result))
    }

    /// With those below it, because a read does not say which layer a block came from.
    fn suspect(&mut self, object: ObjectId) {
        let chain = self.view.chain(object.layer).map(|layer| ObjectId { layer, ..object });
        let stored = chain.filter(|&it| it == object || self.store.objects(it..=it).next().is_some());
        self.suspects.extend(stored.take(MOST_SUSPECTS - self.suspects.len()));
    }

    /// This node's assignment of the slot, as an old or new replica.
    pub(crate) fn assignment(&self, slot: SlotId) -> Option<Epoch> {
        self.view.slot(slot)?.assignment(self.me)
    }

    /// Must come before every other use of a slot: what an earlier assignment left there is not ours to use (joint-quorum rule).
    pub(crate) fn take_up(&mut self, slot: SlotId, assignment: Epoch) {
        if self.store.assignment(slot) != Some(assignment) {
            self.submit(Job::Nobody, Op::BeginAssignment { slot, assignment });
        }
    }

    /// Never repeats, so a reply to a resync from before a return finds nobody waiting.
    pub(crate) fn new_request_id(&mut self) -> RequestId {
        self.requests += 1;
        RequestId(self.requests)
    }

    /// How fast background work may go: it yields to guests while there are any.
    pub(crate) fn background_bytes_per_second(&self) -> u64 {
        if self.has_guests() { self.tuning.busy_bytes_per_second } else { self.tuning.idle_bytes_per_second }
    }

    pub(crate) fn has_guests(&self) -> bool {
        self.guest_seen.is_some_and(|at| self.now - at < GUEST_MEMORY)
    }

    pub(crate) fn propose(&mut self, event: Event) {
        self.out.push_back(Output::Propose(event));
    }

    /// Has the group layer fetch events at once. A peer's word is only the reason to look (fencing rule).
    pub(crate) fn fall_behind(&mut self, position: Position) {
        let position = position.min(self.view.position().next());
        if position > self.heard_of {
            self.heard_of = position;
            self.out.push_back(Output::Behind(position));
        }
    }
}

/// The first id after `object`'s, in the store's order. `None` only after the last id of its slot.
pub(crate) fn after(object: ObjectId) -> Option<ObjectId> {
    match object.index.0.checked_add(1) {
        Some(index) => Some(ObjectId { index: ObjectIndex(index), ..object }),
        None => Some(*whole_layer(object.slot, LayerId(object.layer.0.checked_add(1)?)).start()),
    }
}

pub(crate) fn read_one_layer(object: ObjectId, range: BlockRange, with_data: bool) -> Op {
    Op::Read { slot: object.slot, layers: smallvec![object.layer], index: object.index, range, with_data }
}
