//! A quorum read of some blocks of one object: whom to ask, and when enough have answered (quorum-read rule).
//!
//! # The usual read
//!
//! The read asks one replica for the data and a second for the versions alone. Every acknowledged write is on
//! two of the three replicas, so at least one of those two has it, and the higher version wins. Nearly always
//! they agree, and the read ends after one round trip. If either is late, the read asks the third as well,
//! and uses whichever two answer first (a hedged request).
//!
//! This module gathers the answers. The [`resolver`](super::resolver) picks each block's winner, and says
//! what must be written before the winner may be returned. The [`operation`](crate::operation) does that
//! write.
//!
//! # When two answers are not the end
//!
//! In the examples the replicas are A, B and C, v1 is a block's older version and v2 its newer one.
//!
//! - **The winner came without data.** A sent v1 with its data, and B reported v2. The read asks B for the
//!   data.
//! - **The winner is damaged.** A and B have v2, and both copies fail their checksums. The read waits for C,
//!   even through a reboot, since C may have a good copy. It never returns v1 (damage rule).
//! - **The winner is below its [floor](crate::floors).** A and B have lost v2, which this gateway saw them acknowledge. The
//!   read goes on as if their copies of v2 were damaged (floor rule).
//! - **The data does not match its checksum.** The read goes on as if that replica had not answered (version rule).
//! - **The disk is unclean.** A dead gateway may have left v2 on C alone. If a read returned v1 from A and B,
//!   a later read from B and C would return v2, although nobody wrote in between. So the read asks all three,
//!   and if C is not prompt it writes v1 again under a new stamp, which outranks v2. See [`ReadLevel`].
//! - **A replica could not catch up** for lack of space, and says so. Its answer counts only once every other
//!   replica has answered or is silent.
//!
//! A read belongs to one epoch. When the epoch changes, its operation drops it and starts another.

use paddock_gateway_types::{Context, IoError, Need};
use paddock_membership::MemberState;
use paddock_types::{Blocks, DriveId, LayerId};
use paddock_wire::{Reply, ReplyBody, RequestBody, Target};
use smallvec::SmallVec;

use crate::filter::Filter;
use crate::floors::Place;
use crate::quorum::call::QuorumCall;
use crate::quorum::drives::Drives;
use crate::quorum::overlay::shows_damage;
use crate::quorum::ranking::{self, Candidate};
use crate::quorum::resolver::{DamagePolicy, ReadPolicy, ReadRepair, ReadResolver, ReadResult, Resolution};
use crate::quorum::spec::{ReadLevel, ReadSpec, Wanted, doubts_sealed_layers, target_now};
use crate::quorum::state::QuorumIo;
use crate::quorum::tracker::{Promptness, ReplicaTracker};

#[derive(Debug)]
pub struct QuorumRead {
    pub call: QuorumCall,
    spec: ReadSpec,
    /// The one that the spec's target means.
    layer: LayerId,
    resolver: ReadResolver,
    /// The replicas whose latest request asked for data, and not only for versions.
    asked_for_data: Drives,
    /// The replicas that have answered without being sure to have caught up on this object.
    unresynced: Drives,
}

impl QuorumRead {
    #[inline]
    pub fn new(call: QuorumCall, spec: ReadSpec, layer: LayerId) -> Self {
        Self {
            call,
            spec,
            layer,
            resolver: ReadResolver::default(),
            asked_for_data: Drives::default(),
            unresynced: Drives::default(),
        }
    }

    /// Records the reply if it answers this read. A replica that is asked twice replaces its earlier answer.
    pub fn accept(&mut self, cx: &Context, drive: DriveId, reply: Reply) {
        let range = self.spec.range;
        let is_not_resynced = matches!(reply.body, ReplyBody::NotResynced(_));
        let fits = |answer| match answer {
            ReplyBody::Blocks(blocks) | ReplyBody::NotResynced(blocks) if blocks.range() == range => {
                Some(blocks)
            }
            _ => None,
        };
        if let Some(blocks) = self.call.accept(cx, drive, reply, fits) {
            self.resolver.record(drive, blocks);
            self.unresynced.set(drive, is_not_resynced);
        }
    }

    /// Sends whatever requests are needed now, and returns the result once the read is decided.
    ///
    /// If this is a read of a clone's base, `above` is what the clone itself has. Damage in the base is
    /// ignored where the clone has overwritten it.
    pub fn advance(
        &mut self,
        cx: &mut Context,
        io: &mut QuorumIo,
        above: Option<&Blocks>,
    ) -> Option<Result<ReadResult, IoError>> {
        let tracker = &mut io.tracker;
        if !self.has_quorum(cx, tracker) {
            self.ask_for_quorum(cx, tracker);
            // Trying to send is what marks a silent replica as down, and `has_quorum` no longer waits for
            // such a one.
            if !self.has_quorum(cx, tracker) {
                return None;
            }
        }
        let resolution = self.resolve(cx, io);
        if let Some(drive) = self.resolver.find_corrupt() {
            self.resolver.forget(drive);
            self.call.reopen_later(cx, drive);
            return self.advance(cx, io, above);
        }
        let tracker = &mut io.tracker;
        match resolution {
            Resolution::Decided(resolved)
                if self.spec.wanted != Wanted::Versions && shows_damage(above, &resolved.blocks) =>
            {
                // A guest's read does not fail here: if the block is a flattening's copy, the clone's base may still
                // have it intact.
                if self.has_heard_every_copy(cx) {
                    let has_heard_homes =
                        self.call.slot.homes().into_iter().all(|it| self.resolver.has_heard(it));
                    let may_come_back =
                        !(self.has_heard_all() && has_heard_homes) || self.resolver.has_unreadable();
                    let must_wait = self.spec.wanted == Wanted::Copy && may_come_back;
                    return Some(if must_wait { Err(IoError::Damaged) } else { Ok(resolved) });
                }
                self.seek_good_copy(cx, tracker);
            }
            Resolution::Decided(resolved) if self.may_avoid_restamp(cx, tracker, &resolved) => {
                self.ask_for_quorum(cx, tracker)
            }
            Resolution::Decided(resolved) => return Some(Ok(resolved)),
            Resolution::NeedsData(replicas) => {
                self.ask_for_data(cx, tracker, |drive| replicas.contains(&drive));
                // Suppose that A reports an orphan v2 and then falls silent, while B and C have v1. Waiting
                // for A's data would let one replica stall the read. B and C are a quorum, so the read goes
                // on as if A had never answered. On an unclean disk it then restamps v1.
                let all_late = replicas.iter().all(|&drive| !self.call.expects(tracker, drive));
                let other = |drive| self.resolver.has_heard(drive) && !replicas.contains(&drive);
                if all_late && self.call.replicas().is_read_quorum(other) {
                    for drive in replicas {
                        self.resolver.forget(drive);
                    }
                    return self.advance(cx, io, above);
                }
            }
        }
        None
    }

    /// Whether the answers so far are sure to include every acknowledged write.
    ///
    /// A replica that could not catch up (catch-up rule) may lack a write that it once acknowledged, if its
    /// drive was rolled back too little for anyone to notice. So its answer counts only when no other holder is
    /// left to hear. If its copy is unverified, the answer counts only together with those of every other holder
    /// (rejoin rule).
    fn has_quorum(&self, cx: &Context, tracker: &ReplicaTracker) -> bool {
        let replicas = self.call.replicas();
        if replicas.are_too_few_for_a_quorum(self.resolver.answers()) {
            return false;
        }
        let needs_all = self.spec.read_level == ReadLevel::Every || self.spec.wanted == Wanted::Beneath;
        if needs_all && !self.has_heard_every_copy(cx) {
            return false;
        }
        if replicas.is_read_quorum(|drive| self.has_current_answer(drive)) {
            return true;
        }
        let has_heard = |drive| self.resolver.has_heard(drive);
        let is_backed = |drive| {
            self.has_current_answer(drive) || (has_heard(drive) && replicas.is_backed(drive, has_heard))
        };
        let is_silent = |drive| !tracker.may_answer(cx, drive);
        replicas.is_read_quorum(is_backed)
            && self.call.slot.holders().all(|drive| has_heard(drive) || is_silent(drive))
    }

    /// What keeps [`Self::advance`] from deciding the read.
    pub fn need(&self, cx: &Context, io: &QuorumIo, above: Option<&Blocks>) -> Need {
        if !self.call.replicas().is_read_quorum(|drive| self.has_current_answer(drive)) {
            let mut unheard = self.call.slot.all_replicas().filter(|&drive| !self.resolver.has_heard(drive));
            return unheard.find(|&drive| self.must_hear(drive)).map_or(Need::ReadQuorum, Need::Verification);
        }
        match self.resolve(cx, io) {
            Resolution::NeedsData(_) => Need::Data,
            Resolution::Decided(resolved) if shows_damage(above, &resolved.blocks) => Need::GoodCopy,
            Resolution::Decided(_) => Need::EveryReplica,
        }
    }

    /// Whether the read cannot end before a silent replica answers, or a fill or an operator intervenes.
    pub fn is_stalled(&self, cx: &Context, tracker: &ReplicaTracker) -> bool {
        let call = &self.call;
        let is_missing = |drive| !self.resolver.has_heard(drive) && tracker.has_failed(cx, drive);
        let may_count = |drive| call.has_answered(drive) || !tracker.has_failed(cx, drive);
        // A read that everybody has answered, and that has not ended, waits for a good copy of a damaged
        // block.
        let has_nobody_left =
            call.slot.all_replicas().all(|drive| call.has_answered(drive) || is_missing(drive));
        has_nobody_left
            || !call.replicas().is_read_quorum(may_count)
            || call.slot.all_replicas().any(|drive| is_missing(drive) && self.must_hear(drive))
    }

    /// Whether the replica may have the last copy of a write that another's drive has lost (rejoin rule).
    fn must_hear(&self, drive: DriveId) -> bool {
        self.call.replicas().is_needed_to_verify(drive)
    }

    /// Whether the replica has answered, and had caught up on the object when it did.
    fn has_current_answer(&self, drive: DriveId) -> bool {
        self.resolver.has_heard(drive) && !self.unresynced.contains(&drive)
    }

    fn resolve(&self, cx: &Context, io: &QuorumIo) -> Resolution {
        let mut resolution = self.resolver.resolve(self.policy(cx, io));
        let ReadSpec { disk, index, range, since, wanted, target, .. } = self.spec;
        if let Resolution::Decided(found) = &mut resolution
            && !matches!(target, Target::OwnCopy(_))
        {
            let place = Place { layer: self.layer, index, range, since };
            let filter = match wanted {
                Wanted::Beneath => Filter::for_recovery(&cx.view, place, disk),
                _ => Filter::of(&cx.view, &io.floors, place, disk, &found.blocks),
            };
            filter.apply(found);
        }
        resolution
    }

    /// How to weigh the answers that have come so far.
    fn policy<'a>(&'a self, cx: &Context, io: &'a QuorumIo) -> ReadPolicy<'a> {
        let token = self.spec.target.fencing_token();
        let restamps = match self.spec.read_level {
            ReadLevel::Quorum | ReadLevel::Every => false,
            ReadLevel::All | ReadLevel::AllPatiently => !self.has_heard_all(),
            ReadLevel::Restamp => true,
        };
        let is_unclean = || cx.view.disk(self.spec.disk).is_some_and(|disk| disk.unclean);
        let damage = match token {
            _ if self.spec.wanted == Wanted::Beneath => DamagePolicy::Ignored,
            Some(token) if self.spec.may_undo_orphans && is_unclean() => {
                DamagePolicy::UndoOrphans { before: token.generation, abandoned: &io.abandoned }
            }
            _ => DamagePolicy::Counts,
        };
        ReadPolicy {
            slot: self.call.slot,
            unresynced: &self.unresynced,
            with_data: self.spec.wanted != Wanted::Versions,
            restamp_before: token.filter(|_| restamps).map(|token| token.generation),
            sealed_before: self.spec.sealed_before,
            doubts_sealed_layers: token.is_some()
                && self.spec.read_level != ReadLevel::Quorum
                && doubts_sealed_layers(cx, self.spec.disk),
            all_are_current: self.has_heard_all() && self.unresynced.is_empty(),
            damage,
        }
    }

    /// Whether to ask every replica although a quorum would do, because the last answer may save a write.
    fn wants_every_replica(&self) -> bool {
        self.spec.read_level != ReadLevel::Quorum || self.spec.wanted == Wanted::Beneath
    }

    /// Whether to wait a little longer: the result so far would need a write, all answers together might not,
    /// and every replica that has not answered is about to.
    fn may_avoid_restamp(&self, cx: &Context, tracker: &ReplicaTracker, resolved: &ReadResult) -> bool {
        let imminent = |drive| match self.spec.read_level {
            ReadLevel::AllPatiently => tracker.may_answer(cx, drive) && !self.call.has_refused(drive),
            _ => self.call.expects(tracker, drive) && tracker.promptness(cx.now, drive) == Promptness::Prompt,
        };
        let would_write = resolved.repairs.contains(&ReadRepair::Restamp);
        self.wants_every_replica()
            && would_write
            && !self.has_heard_all()
            && self
                .call
                .replicas()
                .is_every_replica(|drive| self.resolver.has_heard(drive) || imminent(drive))
    }

    fn has_heard_all(&self) -> bool {
        self.call.replicas().is_every_replica(|drive| self.resolver.has_heard(drive))
    }

    /// Whether nobody is left to wait for who could have a good copy. A drive that is only away may have one, even if it
    /// has been levelled away. The checks do not wait for such a drive, but for every replica, even one that is out.
    fn has_heard_every_copy(&self, cx: &Context) -> bool {
        if matches!(self.spec.read_level, ReadLevel::Restamp | ReadLevel::Every) {
            return self.has_heard_all();
        }
        let (slot, state) =
            (self.call.slot, |drive| cx.view.drive(drive).map_or(MemberState::Out, |it| it.state));
        slot.all_replicas().all(|drive| self.resolver.has_heard(drive) || state(drive) == MemberState::Out)
            && slot
                .homes()
                .into_iter()
                .all(|drive| self.resolver.has_heard(drive) || state(drive) != MemberState::Away)
    }

    /// Asks further replicas, the best first, until those that have answered and those that are expected to
    /// answer in time make a quorum. Only the first is asked for data, unless it is late. An overdue request
    /// no longer counts as expected, which is all there is to hedging.
    fn ask_for_quorum(&mut self, cx: &mut Context, tracker: &mut ReplicaTracker) {
        let is_expected = |read: &Self, tracker: &ReplicaTracker, drive| {
            read.has_current_answer(drive) || read.call.expects(tracker, drive)
        };
        let asks_all = self.wants_every_replica();
        let enough = |read: &Self, tracker: &ReplicaTracker| {
            !asks_all && read.call.replicas().is_read_quorum(|drive| is_expected(read, tracker, drive))
        };
        if enough(self, tracker) {
            return;
        }
        let slot = self.call.slot;
        let needless = slot.unneeded_home().filter(|_| !asks_all);
        for &Candidate { drive, .. } in
            self.best_first(cx, tracker).iter().filter(|it| Some(it.drive) != needless)
        {
            let data_is_coming = self.asked_for_data.iter().any(|&asked| is_expected(self, tracker, asked));
            let is_for_data = !data_is_coming && !slot.stands_in(drive);
            self.ask(cx, tracker, drive, self.spec.wanted != Wanted::Versions && is_for_data);
            if enough(self, tracker) {
                break;
            }
        }
    }

    /// Asks the replicas that have not answered. Now and then it also asks the others again, because a resync
    /// may have repaired their copies.
    #[cold]
    fn seek_good_copy(&mut self, cx: &mut Context, tracker: &mut ReplicaTracker) {
        self.ask_for_data(cx, tracker, |_| false);
        for drive in self.call.slot.all_replicas() {
            if self.resolver.has_heard(drive) {
                self.call.reopen_later(cx, drive);
                self.ask(cx, tracker, drive, true);
            }
        }
    }

    /// Makes sure that data is on its way: from a replica that `has_it`, or from one that has not answered
    /// and may have it.
    #[cold]
    fn ask_for_data(
        &mut self,
        cx: &mut Context,
        tracker: &mut ReplicaTracker,
        has_it: impl Fn(DriveId) -> bool,
    ) {
        let mut replicas = self.best_first(cx, tracker);
        replicas.retain(|&mut Candidate { drive, .. }| has_it(drive) || !self.resolver.has_heard(drive));
        replicas.sort_by_key(|&Candidate { drive, promptness, .. }| (promptness, !has_it(drive)));
        let coming = |&Candidate { drive, .. }: &Candidate| {
            self.asked_for_data.contains(&drive) && self.call.expects(tracker, drive)
        };
        if replicas.iter().any(coming) {
            return;
        }
        for Candidate { drive, .. } in replicas {
            self.call.reopen(drive);
            if self.ask(cx, tracker, drive, true) {
                break;
            }
        }
    }

    /// Returns whether a request was sent.
    fn ask(
        &mut self,
        cx: &mut Context,
        tracker: &mut ReplicaTracker,
        drive: DriveId,
        with_data: bool,
    ) -> bool {
        if self.can_postpone(cx, tracker, drive) {
            self.call.postpone(drive, cx.now + cx.tuning.catch_up_delay);
        }
        let (ReadSpec { index, range, .. }, target) =
            (self.spec, target_now(cx, self.spec.disk, self.spec.target));
        let asked = self.call.ask(cx, tracker, drive, || match self.spec.wanted {
            Wanted::Beneath => RequestBody::ReadBeneath { target, index, range },
            _ => RequestBody::Read { target, index, range, with_data, since: self.spec.since },
        });
        if asked {
            self.asked_for_data.set(drive, with_data);
        }
        asked
    }

    /// Whether to put off asking a replica that is catching up. It must resync the whole object from the
    /// other two before it answers (catch-up rule). If it were asked whenever they are late, that work would
    /// make them later still. So it is asked only after a delay, as long as they may suffice.
    fn can_postpone(&self, cx: &Context, tracker: &ReplicaTracker, drive: DriveId) -> bool {
        let must_resync = |drive| {
            cx.view.drive(drive).is_some_and(|it| ranking::resyncs_before_reads(&self.call.slot, drive, it))
        };
        let may_answer = |other| !must_resync(other) && tracker.may_answer(cx, other);
        must_resync(drive)
            && !self.wants_every_replica()
            && !self.must_hear(drive)
            && self.call.replicas().is_read_quorum(may_answer)
    }

    fn best_first(&self, cx: &Context, tracker: &ReplicaTracker) -> SmallVec<[Candidate; 4]> {
        ranking::best_first(cx, tracker, &self.call, self.spec)
    }
}
