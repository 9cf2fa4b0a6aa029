//! A quorum write, and the space reservation before it (quorum-write rule).
//!
//! The write goes to every replica, and ends when a write quorum has stored it. No data is sent before a
//! write quorum has space for it. Otherwise a full cluster would be left with writes on one replica, which a
//! later read could repair only with space that is not there. Nearly always the replicas have said, with
//! their latest answers, that they have ample space. Only otherwise are they asked to reserve some first,
//! which costs a round trip.

use paddock_gateway_types::{Context, Need};
use paddock_membership::{MemberState, ReplicaSet, UNPLANNED_STAND_INS};
use paddock_types::{Blocks, DriveId, LayerId, ObjectIndex, ReserveAccess};
use paddock_wire::{FencingToken, Refusal, Reply, ReplyBody, RequestBody, WriteKind};
use smallvec::SmallVec;

use crate::quorum::call::QuorumCall;
use crate::quorum::drives::Drives;
use crate::quorum::tracker::ReplicaTracker;

#[derive(Debug)]
pub struct QuorumWrite {
    pub call: QuorumCall,
    pub write: Write,
    stage: Stage,
    /// The replicas that have found the data corrupt. Each is sent it again, since the fault may have been its own.
    found_corrupt: SmallVec<[DriveId; 2]>,
    /// The drives whose last word was that their fill of the slot does not fit.
    stuck_fills: SmallVec<[DriveId; 2]>,
    /// A replica keeps a higher version of this generation.
    is_outranked: bool,
}

#[derive(Debug)]
pub struct Write {
    pub token: FencingToken,
    pub index: ObjectIndex,
    pub blocks: Blocks,
    pub cause: WriteCause,
}

/// Why something is written, which decides what it may do about a full replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WriteCause {
    Guest,
    /// A read repair without which the read cannot end. If there is no ordinary space, it may take this much
    /// of the reserve.
    RequiredRepair(ReserveAccess),
    /// A read repair that brings an acknowledged write to a replica that missed it. A quorum has that write
    /// already, so the read ends even if this is refused.
    OptionalRepair,
    /// A transfer copies blocks into this layer.
    Transfer(LayerId),
}

#[derive(Debug)]
enum Stage {
    /// The replicas are asked to reserve space. They have been sent the versions, and no data.
    Reserving(ReserveAccess),
    /// The data is being sent. A replica that had space must store it, even if that now takes some of its
    /// reserve.
    Storing { had_space: Drives },
}

/// How a write ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Written {
    OnQuorum,
    /// There is no space, and no data was sent.
    Nowhere,
    /// Data was sent, and then too many replicas were full after all, as when another program fills their
    /// file systems.
    PerhapsOnMinority,
    /// Too many replicas have found the data corrupt, and this gateway cannot show that its own copy is sound. An
    /// earlier request may still have been.
    Corrupt,
    /// A guest's write has the latest stamp that this gateway remembers for its blocks, and yet a replica has a higher version
    /// of its generation. So the gateway was reverted with its memory, and has forgotten that write (version rule).
    Outranked,
}

impl QuorumWrite {
    pub fn new(call: QuorumCall, write: Write) -> Self {
        // Zeroes need a reservation too, because their stamps may need a new record or a new page of a table.
        let stage = Stage::Reserving(ReserveAccess::Ordinary);
        Self {
            call,
            write,
            stage,
            found_corrupt: SmallVec::new(),
            stuck_fills: SmallVec::new(),
            is_outranked: false,
        }
    }

    pub fn accept(&mut self, cx: &Context, drive: DriveId, reply: Reply) {
        if matches!(reply.body, ReplyBody::Refused(Refusal::Corrupt)) && !self.found_corrupt.contains(&drive)
        {
            self.found_corrupt.push(drive);
        }
        if !self.stuck_fills.is_empty() && reply.body.is_done() {
            self.stuck_fills.retain(|it| *it != drive);
        }
        if matches!(reply.body, ReplyBody::DoneBesideStuckFill) {
            self.stuck_fills.push(drive);
        }
        let is_outranked =
            |answer: ReplyBody| answer.is_done().then_some(matches!(answer, ReplyBody::DoneButOutranked));
        self.is_outranked |= self.call.accept(cx, drive, reply, is_outranked) == Some(true);
    }

    /// Sends whatever requests are needed now, and returns the outcome once the write is decided.
    pub fn advance(&mut self, cx: &mut Context, tracker: &mut ReplicaTracker) -> Option<Written> {
        match self.stage {
            Stage::Reserving(reserve_access) => self.reserve_space(cx, tracker, reserve_access),
            Stage::Storing { .. } => self.store(cx, tracker),
        }
    }

    pub fn need(&self) -> Need {
        match self.stage {
            Stage::Reserving(_) => Need::SpaceReservation,
            Stage::Storing { .. } => Need::WriteQuorum,
        }
    }

    fn reserve_space(
        &mut self,
        cx: &mut Context,
        tracker: &mut ReplicaTracker,
        reserve_access: ReserveAccess,
    ) -> Option<Written> {
        // For a guest's write, a silent replica's earlier word is good enough. A read repair does not count
        // on such a replica, or the read would wait for it although the third could use its reserve.
        let is_awaited = |drive| self.write.cause == WriteCause::Guest || tracker.may_answer(cx, drive);
        let has_space =
            |drive| (tracker.has_ample_space(drive) && is_awaited(drive)) || self.call.has_answered(drive);
        let had_space = self.call.drives().filter(has_space);
        if self.call.replicas().is_write_quorum(|drive| had_space.contains(&drive)) {
            // A full replica takes a copy only after its reservation, and may never get a block that it misses now.
            let is_imminent = |drive| !had_space.contains(&drive) && self.call.expects(tracker, drive);
            if matches!(self.write.cause, WriteCause::Transfer(_))
                && self.call.slot.all_replicas().any(is_imminent)
            {
                return None;
            }
            return self.enter(cx, tracker, Stage::Storing { had_space });
        }
        let is_refused = self.is_refused(cx, tracker);
        if is_refused && reserve_access != self.max_allowance() {
            return self.enter(cx, tracker, Stage::Reserving(self.max_allowance()));
        }
        self.ask_after_fill(cx);
        let ask = |reserve_access| {
            let Write { token, index, ref blocks, cause } = self.write;
            let versions = blocks.without_data();
            RequestBody::ReserveSpace { token, index, versions, kind: cause.kind(false), reserve_access }
        };
        if is_refused {
            self.call.restart(tracker);
            self.call.ask_all(cx, tracker, |_| ask(None));
            return Some(Written::Nowhere);
        }
        self.call.ask_all(cx, tracker, |_| ask(Some(reserve_access)));
        None
    }

    fn store(&mut self, cx: &mut Context, tracker: &mut ReplicaTracker) -> Option<Written> {
        // A repair or a transfer copies an old version, and may well meet a later one.
        if self.is_outranked && self.write.cause == WriteCause::Guest {
            return Some(Written::Outranked);
        }
        if self.call.replicas().is_write_quorum(|drive| self.call.has_answered(drive)) {
            self.call.hand_off_unanswered(cx, tracker);
            return Some(Written::OnQuorum);
        }
        if self.found_corrupt.is_empty() && self.call.only_awaits_answers(cx.now, tracker) {
            return None;
        }
        if self.is_refused(cx, tracker) {
            return Some(Written::PerhapsOnMinority);
        }
        let may_accept = |drive| self.call.has_answered(drive) || !self.found_corrupt.contains(&drive);
        let is_turned_down =
            !self.found_corrupt.is_empty() && !self.call.replicas().is_write_quorum(may_accept);
        if is_turned_down && !self.write.blocks.matches_checksum() {
            return Some(Written::Corrupt);
        }
        self.ask_after_fill(cx);
        let Write { token, index, ref blocks, cause } = self.write;
        // If a replica that had space has fallen silent since, a required repair needs another to take its
        // place, even out of the reserve. So does a guest's write in a slot that is nearly full: it might
        // have been refused had the silence been known, and can no longer be.
        let needs_other_replicas = (matches!(cause, WriteCause::RequiredRepair(_))
            || (cause == WriteCause::Guest && self.is_nearly_full(tracker)))
            && !self
                .call
                .replicas()
                .is_write_quorum(|drive| self.had_space(drive) && tracker.may_answer(cx, drive));
        let expected = self.call.drives().filter(|drive| {
            self.needs_stand_in(cx, tracker, drive).unwrap_or(needs_other_replicas || self.had_space(drive))
        });
        let kind = |drive| cause.kind(expected.contains(&drive));
        let undialled = self.undialled(cx, tracker);
        for drive in self.call.drives() {
            if Some(drive) == undialled {
                tracker.dial_in_turn(cx, drive);
            } else {
                let ask = || RequestBody::Write { token, index, blocks: blocks.clone(), kind: kind(drive) };
                self.call.ask(cx, tracker, drive, ask);
            }
        }
        None
    }

    /// `None` unless the drive stands in, and keeps its last space for the writes that cannot do without it (stand-in rule).
    /// A write that is sent again after a refusal has waited for the others long enough.
    fn needs_stand_in(&self, cx: &Context, tracker: &ReplicaTracker, drive: DriveId) -> Option<bool> {
        let will_store = |it| it != drive && self.had_space(it) && tracker.is_prompt(cx, it);
        let saves_space = self.call.slot.stands_in(drive)
            && cx.view.has(UNPLANNED_STAND_INS)
            && cx.view.disk(self.write.token.disk).is_some_and(|disk| !disk.unclean);
        saves_space.then(|| self.call.is_full(drive) || !self.call.replicas().is_write_quorum(will_store))
    }

    /// Has the incoming drive asked again if only its handover can give the write a quorum. No epoch would show that its
    /// fill has run out of space.
    fn ask_after_fill(&mut self, cx: &Context) {
        if let Some(incoming) = self.call.slot.incoming()
            && self.call.slot.holders().any(|drive| self.call.is_full(drive))
            && !self.call.replicas().is_write_quorum(|drive| !self.call.is_full(drive))
        {
            self.call.reopen_later(cx, incoming);
        }
    }

    /// A drive in its first pass that has yet to answer since its rejoin, if the write can do without it.
    fn undialled(&self, cx: &Context, tracker: &ReplicaTracker) -> Option<DriveId> {
        let may_store = |drive| tracker.has_ample_space(drive) && cx.view.is_present(drive);
        let drive = self.call.slot.in_first_pass()?;
        (!may_store(drive) && self.call.replicas().is_write_quorum(may_store)).then_some(drive)
    }

    /// How much of the reserve the write may ask for, once there is no ordinary space.
    fn max_allowance(&self) -> ReserveAccess {
        match self.write.cause {
            WriteCause::Guest | WriteCause::OptionalRepair => ReserveAccess::Ordinary,
            WriteCause::RequiredRepair(most) if self.call.slot.moving.is_none() => most,
            // In a move every block that is read may need a repair, and so many must not use up the whole
            // reserve.
            WriteCause::RequiredRepair(_) | WriteCause::Transfer(_) => ReserveAccess::HalfReserve,
        }
    }

    /// Whether no replica of the slot is known to have ample space.
    fn is_nearly_full(&self, tracker: &ReplicaTracker) -> bool {
        !self.call.drives().iter().any(|&drive| tracker.has_ample_space(drive))
    }

    fn had_space(&self, drive: DriveId) -> bool {
        matches!(&self.stage, Stage::Storing { had_space } if had_space.contains(&drive))
    }

    /// Whether so many replicas are full that no write quorum is left among those worth waiting for.
    fn is_refused(&self, cx: &Context, tracker: &ReplicaTracker) -> bool {
        self.call.has_full_replica() && self.lacks_quorum_with_space(cx, tracker)
    }

    #[cold]
    fn lacks_quorum_with_space(&self, cx: &Context, tracker: &ReplicaTracker) -> bool {
        let call = &self.call;
        let is_asked = |drive| call.drives().contains(&drive);
        let is_awaited = |drive| match (self.write.cause, &self.stage) {
            (WriteCause::OptionalRepair, _)
            | (WriteCause::RequiredRepair(_) | WriteCause::Transfer(_), Stage::Reserving(_)) => {
                tracker.may_answer(cx, drive)
            }
            // A drive that cannot be asked is taken at its last word.
            (WriteCause::Guest, Stage::Reserving(_)) if tracker.was_full(drive) => {
                is_asked(drive) && tracker.may_answer(cx, drive)
            }
            // A replica that may yet rejoin is waited for, because a reboot must cause no I/O error.
            _ => cx.view.drive(drive).is_some_and(|record| record.state != MemberState::Out),
        };
        let is_full = |drive| is_asked(drive) && call.is_full(drive);
        let may_store = |drive| !is_full(drive) && is_awaited(drive);
        // So is a home drive that has lost its seat or is losing it, unless it is back and its fill may never fit.
        // A drive with ample space refuses writes and reservations too, until its fill has reached their objects.
        let may_be_early = call.slot.unneeded_home().is_some();
        let is_stuck =
            |drive| (call.has_refused(drive) && !may_be_early) || self.stuck_fills.contains(&drive);
        let may_return = |drive| call.slot.is_holder(drive) || !cx.view.is_present(drive) || !is_stuck(drive);
        let is_levelling = call.slot.moving.is_some_and(|it| it.successor().is_none());
        let awaits_home_drive = || {
            self.write.cause == WriteCause::Guest
                && (is_levelling || !call.slot.seats.iter().all(|seat| seat.is_at_home()))
                && ReplicaSet::new(call.slot.homes())
                    .is_write_quorum(|drive| may_store(drive) && may_return(drive))
        };
        // A full incoming drive is not what the write waits for, if the quorum would be missing with it too.
        let lacks_space = call.slot.holders().any(is_full)
            || (call.slot.incoming().is_some_and(is_full)
                && call.replicas().is_write_quorum(|drive| may_store(drive) || is_full(drive)));
        lacks_space && !call.replicas().is_write_quorum(may_store) && !awaits_home_drive()
    }

    fn enter(&mut self, cx: &mut Context, tracker: &mut ReplicaTracker, stage: Stage) -> Option<Written> {
        self.call.restart(tracker);
        self.stage = stage;
        self.advance(cx, tracker)
    }
}

impl WriteCause {
    fn kind(self, is_expected: bool) -> WriteKind {
        match self {
            Self::Transfer(into) => WriteKind::Transfer(into),
            _ if is_expected => WriteKind::Reserved,
            _ => WriteKind::Ordinary,
        }
    }
}
