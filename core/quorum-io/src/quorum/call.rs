//! A quorum call: one question put to a slot's replicas, with a record of who has been asked and who has
//! answered.
//!
//! A call belongs to one epoch, and its operation starts a new one when the next epoch is installed. So a
//! quorum is never made of answers from different epochs (quorum-write rule). Otherwise a write could count a
//! replica that answered and was then wiped, together with one that stored it only after the first had been
//! filled from it.
//!
//! The call does not decide whom to ask, nor when enough have answered. It only keeps requests from being
//! repeated too soon.

use std::array;
use std::time::Duration;

use paddock_gateway_types::{CallStatus, Context, IoError, Need, WaitReason};
use paddock_membership::{ReplicaSet, Slot};
use paddock_types::{DriveId, Epoch, LayerId, ObjectIndex, SlotId, Time};
use paddock_wire::{Refusal, Reply, ReplyBody, RequestBody, RequestId};
use smallvec::SmallVec;

use crate::quorum::drives::{Drives, MAX_REPLICAS};
use crate::quorum::tracker::OperationId;
use crate::quorum::tracker::{ReplicaTracker, RequestStatus, Turn};

#[derive(Debug)]
pub struct QuorumCall {
    operation: OperationId,
    /// The turn in which each replica is first asked.
    first_turn: Turn,
    /// See [`Self::turn_in_next_epoch`].
    turn_in_next_epoch: Turn,
    epoch: Epoch,
    slot_id: SlotId,
    pub slot: Slot,
    /// These two follow from the slot.
    pub(super) replicas: ReplicaSet,
    pub(super) drives: Drives,
    /// The tracker may have the operation among those that wait for a replica.
    has_waited: bool,
    entries: SmallVec<[ReplicaCall; MAX_REPLICAS]>,
}

/// The part of a call that concerns one replica.
#[derive(Debug)]
struct ReplicaCall {
    drive: DriveId,
    /// The first request whose reply counts. Earlier ones were for another call, or asked for less than is
    /// wanted now.
    first: Option<RequestId>,
    state: CallState,
    tries: u32,
    /// Set once the replica has been asked.
    next_turn: Option<Turn>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum CallState {
    Unasked,
    /// The replica is down or its window is full. The tracker will wake the operation when that changes.
    Waiting,
    /// The replica is asked only if the others have not sufficed by then.
    Postponed {
        until: Time,
    },
    Asked {
        request: RequestId,
        again_at: Time,
    },
    Refused {
        full: bool,
        again_at: Time,
    },
    Answered,
}

impl QuorumCall {
    /// `None` if the slot is gone, because what used it was removed.
    #[inline]
    pub fn new(cx: &Context, (operation, turn): (OperationId, Turn), slot_id: SlotId) -> Option<Self> {
        let slot = cx.view.slot(slot_id)?;
        let drives = Drives::of(&slot);
        let entries = array::from_fn(|nth| ReplicaCall::new(drives.get(nth).copied().unwrap_or_default()));
        Some(Self {
            operation,
            first_turn: turn,
            turn_in_next_epoch: turn,
            epoch: cx.view.epoch(),
            slot_id,
            slot,
            replicas: slot.replica_set(),
            drives,
            has_waited: false,
            entries: SmallVec::from_buf_and_len(entries, drives.len()),
        })
    }

    /// A call to the slot that has this object of the layer.
    #[inline]
    pub fn for_object(
        cx: &Context,
        caller: (OperationId, Turn),
        layer: LayerId,
        index: ObjectIndex,
    ) -> Result<Self, IoError> {
        let slot = cx.view.disk_of_layer(layer).map(|disk| disk.slot_of(index));
        slot.and_then(|slot| Self::new(cx, caller, slot)).ok_or(IoError::Fenced)
    }

    /// Puts the question to all present drives of the cluster, in place of the slot's replicas.
    pub fn with_every_drive(self, cx: &Context) -> Self {
        let present = cx.view.drives().filter(|(_, record)| record.state.is_present());
        Self { entries: present.map(|(drive, _)| ReplicaCall::new(drive)).collect(), ..self }
    }

    /// The drives that have yet to answer.
    pub fn unanswered(&self) -> Vec<DriveId> {
        self.entries.iter().filter(|it| it.state != CallState::Answered).map(|it| it.drive).collect()
    }

    pub fn replicas(&self) -> &ReplicaSet {
        &self.replicas
    }

    /// [All of the slot's replicas](Slot::all_replicas).
    pub(crate) fn drives(&self) -> Drives {
        self.drives
    }

    pub(crate) fn slot_id(&self) -> SlotId {
        self.slot_id
    }

    /// An operation that has had to repeat an unanswered request stays behind those that had begun by then. Otherwise
    /// each epoch would put the requests for a stalled slot first again. It has one turn at all replicas, since it needs
    /// its answers in one epoch.
    pub fn turn_in_next_epoch(&self) -> Turn {
        self.turn_in_next_epoch
    }

    /// Sends `node` the request, unless the node is absent, has answered, was asked too recently, or may
    /// still get or answer the previous request. Returns whether it sent one.
    pub fn ask(
        &mut self,
        cx: &mut Context,
        tracker: &mut ReplicaTracker,
        drive: DriveId,
        ask: impl FnOnce() -> RequestBody,
    ) -> bool {
        let Self { operation, first_turn, .. } = *self;
        let entry =
            self.entries.iter_mut().find(|entry| entry.drive == drive).expect("only replicas are asked");
        let due = match entry.state {
            CallState::Unasked | CallState::Waiting => true,
            CallState::Asked { request, again_at } => {
                again_at <= cx.now || tracker.status(request) == RequestStatus::Lost
            }
            CallState::Refused { again_at, .. } | CallState::Postponed { until: again_at } => {
                again_at <= cx.now
            }
            CallState::Answered => false,
        };
        if !due || !cx.view.is_present(drive) {
            return false;
        }
        let turn = entry.next_turn.unwrap_or(first_turn);
        if let CallState::Asked { request, again_at } = &mut entry.state {
            if let Some(until) = tracker.queued_until(cx, *request) {
                *again_at = until;
                return false;
            }
            if tracker.may_be_in_transit(drive, *request) {
                tracker.wait_for(cx, drive, (operation, turn));
                self.has_waited = true;
                return false;
            }
            self.turn_in_next_epoch = self.turn_in_next_epoch.max(turn);
        }
        let Some(request) = tracker.send(cx, drive, (operation, turn), ask()) else {
            (entry.state, self.has_waited) = (CallState::Waiting, true);
            return false;
        };
        entry.state = CallState::Asked { request, again_at: cx.now + backoff(cx.tuning.resend, entry.tries) };
        entry.first.get_or_insert(request);
        entry.tries += 1;
        entry.next_turn = Some(tracker.turn_after(turn, request));
        true
    }

    pub(crate) fn ask_all(
        &mut self,
        cx: &mut Context,
        tracker: &mut ReplicaTracker,
        ask: impl Fn(DriveId) -> RequestBody,
    ) {
        for drive in self.drives {
            self.ask(cx, tracker, drive, || ask(drive));
        }
    }

    /// Forgets all answers, so that the same replicas can be asked something else.
    pub(crate) fn restart(&mut self, tracker: &mut ReplicaTracker) {
        self.end(tracker);
        for entry in &mut self.entries {
            *entry = ReplicaCall::new(entry.drive);
        }
    }

    /// Keeps `node` from being asked before `until`, unless it has been asked already.
    pub(crate) fn postpone(&mut self, drive: DriveId, until: Time) {
        let entry = self.entry_mut(drive);
        if entry.state == CallState::Unasked {
            entry.state = CallState::Postponed { until };
        }
    }

    /// Lets a replica that has answered be asked something more.
    pub(crate) fn reopen(&mut self, drive: DriveId) {
        let entry = self.entry_mut(drive);
        if entry.state == CallState::Answered {
            *entry = ReplicaCall::new(drive);
        }
    }

    /// Like [`Self::reopen`], but the replica is not asked before the resend interval has passed.
    pub(crate) fn reopen_later(&mut self, cx: &Context, drive: DriveId) {
        let entry = self.entry_mut(drive);
        if entry.state == CallState::Answered {
            let state = CallState::Refused { full: false, again_at: cx.now + cx.tuning.resend };
            *entry = ReplicaCall { state, ..ReplicaCall::new(drive) };
        }
    }

    /// Returns what `fits` makes of the reply, if that is the replica's answer to this call. A reply under
    /// another epoch, or one that does not fit, counts as a refusal, and the replica is asked again later.
    pub fn accept<T>(
        &mut self,
        cx: &Context,
        drive: DriveId,
        reply: Reply,
        fits: impl FnOnce(ReplyBody) -> Option<T>,
    ) -> Option<T> {
        let entry = self.entries.iter_mut().find(|entry| entry.drive == drive)?;
        if entry.first.is_none_or(|first| reply.id < first) || entry.state == CallState::Answered {
            return None;
        }
        let full = matches!(reply.body, ReplyBody::Refused(Refusal::Full));
        let answer = (reply.epoch == self.epoch).then(|| fits(reply.body)).flatten();
        entry.state = match answer {
            Some(_) => CallState::Answered,
            None => CallState::Refused { full, again_at: cx.now + backoff(cx.tuning.retry, entry.tries - 1) },
        };
        answer
    }

    pub(crate) fn has_answered(&self, drive: DriveId) -> bool {
        matches!(self.state(drive), CallState::Answered)
    }

    /// Whether `node` has refused a request that it was sent more than once.
    pub(crate) fn has_refused(&self, drive: DriveId) -> bool {
        self.entries
            .iter()
            .any(|it| it.drive == drive && it.tries > 1 && matches!(it.state, CallState::Refused { .. }))
    }

    pub(crate) fn has_full_replica(&self) -> bool {
        self.entries.iter().any(|it| matches!(it.state, CallState::Refused { full: true, .. }))
    }

    pub(crate) fn is_full(&self, drive: DriveId) -> bool {
        matches!(self.state(drive), CallState::Refused { full: true, .. })
    }

    /// Whether an answer from `node` is on its way, and not yet late.
    pub(crate) fn expects(&self, tracker: &ReplicaTracker, drive: DriveId) -> bool {
        let CallState::Asked { request, .. } = self.state(drive) else { return false };
        tracker.status(request) == RequestStatus::Pending
    }

    /// Whether every replica has answered or is [expected](Self::expects) to, and none is due to be asked again.
    pub(crate) fn only_awaits_answers(&self, now: Time, tracker: &ReplicaTracker) -> bool {
        self.entries.iter().all(|entry| match entry.state {
            CallState::Asked { request, again_at } => {
                now < again_at && tracker.status(request) == RequestStatus::Pending
            }
            state => matches!(state, CallState::Answered),
        })
    }

    /// When a replica may next be asked again. A pending request needs no timer: the tracker wakes the
    /// operation if it becomes overdue, and most calls are over before that.
    pub fn wake_at(&self, now: Time, tracker: &ReplicaTracker) -> Option<Time> {
        let again_at = |entry: &ReplicaCall| match entry.state {
            CallState::Asked { request, again_at } if tracker.status(request) != RequestStatus::Pending => {
                Some(again_at)
            }
            CallState::Refused { again_at, .. } | CallState::Postponed { until: again_at } => Some(again_at),
            _ => None,
        };
        self.entries.iter().filter_map(again_at).filter(|&at| at > now).min()
    }

    /// Leaves an acknowledged write to the tracker, so that each replica that has not stored it gets either
    /// the write or a hint. A drive in its first pass needs neither, since its second pass fetches the write.
    pub(crate) fn hand_off_unanswered(&self, cx: &Context, tracker: &mut ReplicaTracker) {
        let in_first_pass = self.slot.in_first_pass();
        for entry in self.entries.iter().filter(|it| Some(it.drive) != in_first_pass) {
            match entry.state {
                CallState::Answered => {}
                CallState::Asked { request, .. } => {
                    tracker.hand_off(cx, entry.drive, self.slot_id, Some(request))
                }
                _ => tracker.hand_off(cx, entry.drive, self.slot_id, None),
            }
        }
    }

    /// Must be called before the call is dropped, or the tracker would go on pinging replicas for its sake.
    pub fn end(&self, tracker: &mut ReplicaTracker) {
        if self.has_waited {
            for entry in &self.entries {
                tracker.stop_waiting(entry.drive, self.operation);
            }
        }
    }

    pub fn wait_reason(&self, cx: &Context, need: Need) -> WaitReason {
        let status = |entry: &ReplicaCall| match entry.state {
            CallState::Answered => CallStatus::Answered,
            _ if !cx.view.is_present(entry.drive) => CallStatus::Absent,
            CallState::Asked { .. } | CallState::Waiting => CallStatus::Unanswered,
            CallState::Refused { full: true, .. } => CallStatus::Full,
            // An entry that has not been tried has been reopened, after an answer.
            CallState::Refused { .. } if entry.tries == 0 => CallStatus::Answered,
            CallState::Refused { .. } => CallStatus::Refused,
            CallState::Unasked | CallState::Postponed { .. } => CallStatus::NotAsked,
        };
        let mut replicas = Vec::from_iter(self.entries.iter().map(|entry| (entry.drive, status(entry))));
        // The return of a home drive may end the wait too.
        for (seat, home) in cx.view.slot(self.slot_id).into_iter().flat_map(|slot| slot.homes()).enumerate() {
            if !cx.view.is_present(home) && replicas.iter().all(|&(drive, _)| drive != home) {
                replicas.insert(seat.min(replicas.len()), (home, CallStatus::Absent));
            }
        }
        WaitReason::Replicas { need, slot: self.slot_id, replicas }
    }

    #[inline]
    fn state(&self, drive: DriveId) -> CallState {
        self.entries.iter().find(|entry| entry.drive == drive).expect("only replicas are asked").state
    }

    fn entry_mut(&mut self, drive: DriveId) -> &mut ReplicaCall {
        self.entries.iter_mut().find(|entry| entry.drive == drive).expect("only replicas are asked")
    }

    pub fn check_invariants(&self, cx: &Context) {
        assert_eq!(self.epoch, cx.view.epoch(), "a quorum call has outlived its epoch");
        for entry in &self.entries {
            if let CallState::Asked { request, .. } = entry.state {
                assert!(
                    entry.first.is_some_and(|first| first <= request),
                    "the awaited reply would be ignored"
                );
            }
        }
    }
}

impl ReplicaCall {
    fn new(drive: DriveId) -> Self {
        Self { drive, first: None, state: CallState::Unasked, tries: 0, next_turn: None }
    }
}

fn backoff(first: Duration, tries: u32) -> Duration {
    first * (1 << tries.min(3))
}
