//! One disk's attachment to this gateway process, which makes the process the disk's only writer.
//!
//! The disk is attached for the host's clients, or for background jobs. It is quiesced for snapshots and
//! migrations, and detached when nothing needs it. Every such step is an event in the log, and takes effect
//! only when the view shows it. So [`DiskAttachment::observe`] first follows the view, and
//! [`DiskAttachment::act`] then proposes whatever should come next. [`stage`] has the states.

mod backoff;
mod drain;
mod last_writes;
mod stage;

use std::mem;

use paddock_admission::Demand;
use paddock_gateway_types::{Context, Proposals, WaitReason};
use paddock_jobs::BackgroundJobs;
use paddock_jobs::floor_check::Waiter;
use paddock_jobs::routing::Requester;
use paddock_membership::{Disk, Event, GatewayProcess};
use paddock_quorum_io::operation::piece::Piece;
use paddock_quorum_io::operation::target::IoTarget;
use paddock_quorum_io::quorum::state::QuorumIo;
use paddock_types::{DiskId, Position, Time};
use paddock_wire::FencingToken;

use self::backoff::Backoff;
use self::drain::Drain;
use self::last_writes::LastWrites;
use self::stage::{Role, Stage};

/// This gateway's part in the sealing of a disk's top layer, which is what takes a snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Seal {
    /// It has quiesced the disk, or is a migration's destination.
    Ordinary,
    /// It was done without this gateway, which was reported gone.
    Missed,
}

#[derive(Debug)]
pub(crate) struct DiskAttachment {
    /// The name under which the disk was given to this gateway.
    pub name: String,
    /// When the disk got that name.
    named: Position,
    stage: Stage,
    pub demand: Demand,
    /// The attachment was asked for to run background jobs, and is kept until they are done.
    is_background: bool,
    backoff: Option<Backoff>,
    /// A stalled operation keeps the disk from being quiesced, so a pending snapshot holds back no I/O for
    /// now.
    is_quiesce_postponed: bool,
    /// A replica may have lacked a write when the gateway began to detach the disk.
    owes_hints: bool,
    /// Guest I/O that may not start yet, in order. [`Self::wait_reason`] says why.
    pub deferred: Vec<(Piece, Requester)>,
    pub background_jobs: BackgroundJobs,
    pub drain: Drain,
    /// Set while these keep the disk from being sealed or detached.
    last_writes: Option<LastWrites>,
    proposals: Proposals,
    /// The disk's count of probes that this owner has yet to confirm, and when it will.
    probed: Option<(u64, Time)>,
}

impl DiskAttachment {
    pub(crate) fn new(name: String) -> Self {
        let (demand, deferred, background_jobs, drain, proposals) = Default::default();
        let stage = Stage::Detached(Role::Outsider);
        Self {
            name,
            named: Position::default(),
            stage,
            demand,
            is_background: false,
            backoff: None,
            is_quiesce_postponed: false,
            owes_hints: false,
            deferred,
            background_jobs,
            drain,
            last_writes: None,
            proposals,
            probed: None,
        }
    }

    pub(crate) fn io_target(&self) -> Option<IoTarget> {
        self.stage.io_target()
    }

    /// Whether there is nothing to do until the disk's record changes, or a client comes or goes.
    pub(crate) fn is_steady(&self) -> bool {
        matches!(self.stage, Stage::Serving(_))
    }

    /// Whether no event about the disk can be on its way that a successor would have to know of.
    pub(crate) fn is_settled(&self) -> bool {
        matches!(self.stage, Stage::Serving(_) | Stage::Detached(_))
            && self.proposals.is_empty()
            && self.deferred.is_empty()
            && self.background_jobs.floor_check.is_done()
    }

    /// The generation that is being served, and when the disk got its name.
    pub(crate) fn served(&self) -> Option<(FencingToken, Position)> {
        if let Stage::Serving(token) = self.stage { Some((token, self.named)) } else { None }
    }

    /// Goes on with what the process's predecessor has [served](Self::served).
    pub(crate) fn inherit(&mut self, (token, named): (FencingToken, Position)) {
        (self.stage, self.named) = (Stage::Serving(token), named);
    }

    pub(crate) fn may_write(&self) -> bool {
        self.stage.may_write()
    }

    pub(crate) fn is_quiescing(&self) -> bool {
        matches!(self.stage, Stage::Quiescing(_))
    }

    /// Takes in whether one of the disk's operations is stalled. Returns whether that changes which I/O may
    /// start.
    pub(crate) fn postpone_quiesce(&mut self, has_stalled: bool) -> bool {
        let is_postponed = (has_stalled || self.awaits_silent_drives()) && self.is_quiescing();
        mem::replace(&mut self.is_quiesce_postponed, is_postponed) != is_postponed
    }

    fn awaits_silent_drives(&self) -> bool {
        self.last_writes.as_ref().is_some_and(LastWrites::is_stalled)
    }

    pub(crate) fn is_detaching(&self, disk: &Disk) -> bool {
        let is_ordered = disk.attachment.is_none();
        matches!(self.stage, Stage::Detaching(token) if token.generation == disk.generation && !is_ordered)
    }

    pub(crate) fn is_unused(&self) -> bool {
        matches!(self.stage, Stage::Detached(_)) && !self.has_guests() && self.backoff.is_none()
    }

    /// Whether no write of the host's clients can land any more, unless they submit another. A background
    /// attachment outlasts its clients, so there it depends on whether one of their writes `is_running`.
    pub(crate) fn is_quiesced_for_clients(&self, is_running: impl FnOnce() -> bool) -> bool {
        let is_writing = || !self.has_outlasted_clients() || is_running();
        self.deferred.is_empty() && !(self.stage.may_write() && is_writing())
    }

    /// Whether this is a background attachment that no client uses now.
    pub(crate) fn has_outlasted_clients(&self) -> bool {
        self.is_background && self.demand == Demand::None
    }

    /// Asks for a new generation, which fences a write that must fail. Does nothing if the token's generation
    /// is over already.
    pub(crate) fn renew(&mut self, token: FencingToken) {
        if self.stage.may_write() && self.io_target() == Some(IoTarget::Disk(token)) {
            self.stage = Stage::Renewing(token);
        }
    }

    /// Takes out the deferred I/O that may never start: its request `must_fail`, or the host has lost the disk.
    pub(crate) fn take_fenced(
        &mut self,
        me: GatewayProcess,
        disk: Option<&Disk>,
        must_fail: impl Fn(u64) -> bool,
    ) -> Vec<Requester> {
        let has_disk = disk.is_some_and(|disk| disk.ownership.is_used_by(me));
        let is_fenced = |(_, requester): &mut (Piece, Requester)| {
            !has_disk || requester.guest_request().is_some_and(&must_fail)
        };
        self.deferred.extract_if(.., is_fenced).map(|(_, requester)| requester).collect()
    }

    /// Whether the gateway can stop without detaching the disk. Background jobs may be given up at any point,
    /// and an attachment that nobody waits for need not be logged.
    pub(crate) fn is_dispensable(&self) -> bool {
        self.demand == Demand::None && (self.is_background || self.stage.role().is_some())
    }

    /// Whether a piece of guest I/O may start now, if none is deferred before it.
    pub(crate) fn admits(&self, cx: &Context, disk: &Disk, piece: &Piece, requester: Requester) -> bool {
        let awaits_seal = may_seal(disk) && !self.is_quiesce_postponed;
        let is_writable = self.stage.may_write() && !cx.view.is_switching_over(disk) && !awaits_seal;
        if disk.ownership.is_owned_by(cx.me) {
            return is_writable || (!piece.purpose.writes() && cx.view.may_only_read(cx.me.gateway, disk));
        }
        // A migration's target reads under whatever generation the disk has, and writes nothing before the
        // switch-over.
        let awaits_drain = requester.guest_request().is_some_and(|request| !self.drain.allows(request));
        let may_read = is_writable || matches!(self.stage.role(), Some(Role::Destination(_)));
        !piece.purpose.writes() && may_read && !awaits_drain
    }

    /// Why [`Self::admits`] holds back the first of the deferred pieces, and with it the others.
    pub(crate) fn wait_reason(&self, cx: &Context, disk: &Disk) -> WaitReason {
        if disk.ownership.is_moving_to(cx.me.gateway) && !self.has_deferred_write() {
            WaitReason::Source
        } else if cx.view.is_switching_over(disk) || matches!(self.stage.role(), Some(Role::Destination(_))) {
            WaitReason::SwitchOver
        } else if matches!(self.stage, Stage::Quiescing(_) | Stage::Sealing(_) | Stage::Detaching(_)) {
            WaitReason::Quiesce
        } else {
            WaitReason::Attachment
        }
    }

    pub(crate) fn waiter_for_floor_check(&self, cx: &Context, disk: &Disk) -> Waiter {
        if !self.deferred.is_empty() || cx.view.is_switching_over(disk) {
            Waiter::Guest
        } else if may_seal(disk) || self.must_detach(cx, disk) {
            Waiter::Event
        } else {
            Waiter::Nobody
        }
    }

    /// Whether background work may start now.
    pub(crate) fn may_run_jobs(&self, cx: &Context, disk: &Disk) -> bool {
        self.stage.may_write()
            && !cx.view.is_switching_over(disk)
            && (self.is_background || self.demand != Demand::None)
    }

    /// Whether the view shows that the disk has been sealed once more, and how. Ask before
    /// [`observe`](Self::observe). It goes by the top layer, since the snapshot may have been copied and removed.
    pub(crate) fn new_seal(&self, cx: &Context, disk: &Disk) -> Option<Seal> {
        let known = self.io_target()?.fencing_token()?.generation;
        let seal = match self.stage {
            Stage::Sealing(_) if disk.attachment == Some(cx.me) => Seal::Ordinary,
            Stage::Detaching(_) => Seal::Ordinary,
            _ if disk.ownership.is_moving_to(cx.me.gateway) => Seal::Ordinary,
            _ => Seal::Missed,
        };
        (cx.view.oldest_writable_generation(disk) > known).then_some(seal)
    }

    /// Whether this is or was a migration's source, and has lost its attachment or has only just got it back. The
    /// destination does not wait for its writes meanwhile. Ask before [`observe`](Self::observe).
    pub(crate) fn is_bypassed(&self, me: GatewayProcess, disk: &Disk) -> bool {
        let was_source = disk.ownership.writer().is_some_and(|it| it.process() == Some(me) && it.was_shared);
        was_source && (disk.attachment != Some(me) || self.stage.role().is_some())
    }

    /// Whether this is a migration's destination, or has only just ceased to be. The source does not wait for its
    /// writes. Ask before [`observe`](Self::observe).
    pub(crate) fn is_destination(&self, me: GatewayProcess, disk: &Disk) -> bool {
        disk.ownership.is_standby(me) || matches!(self.stage.role(), Some(Role::Destination(_)))
    }

    /// Takes in what the view says of the disk. Returns whether the [`IoTarget`] has changed, in which case
    /// the running operations must start again.
    ///
    /// A disk that has another name by now must be passed as `None`.
    pub(crate) fn observe(&mut self, cx: &Context, disk: Option<&Disk>) -> bool {
        let (me, earlier) = (cx.me, self.io_target());
        if let Some(disk) = disk {
            // The disk may have had another name in between, and that name's worker may have served this generation.
            if mem::replace(&mut self.named, disk.named) != disk.named {
                self.stage = Stage::Detached(Role::Outsider);
            }
            self.stage = self.stage.observe(me, disk);
        } else {
            // The clients that asked for the disk by a name that it has given up will never say that they are done.
            (self.stage, self.demand) = (Stage::Detached(Role::Outsider), Demand::None);
        }
        self.backoff = self.backoff.zip(disk).and_then(|(backoff, disk)| backoff.observe(cx, disk));
        if matches!(self.stage, Stage::Detached(_)) {
            if self.is_background
                && let Some(disk) = disk
                && let Some(owner) = disk.attachment.filter(|&it| disk.ownership.is_owned_by(it))
            {
                self.backoff = Some(Backoff::new(cx, disk, owner));
            }
            self.is_background = false;
        }
        let has_changed = self.io_target() != earlier;
        if has_changed {
            tracing::debug!(disk = self.name, stage = ?self.stage, "the attachment has changed");
            (self.probed, self.last_writes) = (None, None);
            // An attachment that was logged before the client's key was refused. It can succeed now, and need
            // not wait for its timer.
            self.proposals.forget();
        }
        has_changed
    }

    /// Proposes what comes next. Returns when to call this again if nothing else happens.
    pub(crate) fn act(
        &mut self,
        cx: &mut Context,
        io: &mut QuorumIo,
        disk: &Disk,
        is_quiesced: bool,
    ) -> Option<Time> {
        let event = match self.stage {
            Stage::Detached(role) | Stage::Attaching(role, _) => self.acquire(cx, disk, role),
            Stage::Serving(token) | Stage::Quiescing(token) => {
                let event = self.serve(cx, io, disk, token, is_quiesced);
                self.owes_hints =
                    matches!(self.stage, Stage::Detaching(_)) && io.tracker.may_owe_hints(cx, &disk.slots());
                event
            }
            Stage::Renewing(_) | Stage::Sealing(_) | Stage::Detaching(_) => None,
        };
        let event = match self.stage {
            Stage::Renewing(FencingToken { disk, generation }) => {
                Some(Event::Attach { disk, to: cx.me, replaces: generation })
            }
            Stage::Sealing(FencingToken { disk, generation }) => Some(Event::Quiesced { disk, generation }),
            Stage::Detaching(FencingToken { disk, generation }) => {
                Some(Event::Detach { disk, generation, owes_hints: self.owes_hints })
            }
            _ => event,
        };
        let switch_over = self.switch_over(cx, disk);
        let drain = self.request_drain(cx, disk).or_else(|| self.drain.confirmation(disk));
        self.proposals.want(cx, event.into_iter().chain(switch_over).chain(drain));
        let answer_at = self.probed.map(|(_, at)| at).filter(|&at| at > cx.now);
        let backoff_at = self.backoff.map(|it| it.deadline(cx.now));
        let last_writes_at =
            self.last_writes.as_ref().filter(|_| self.is_quiescing()).and_then(|it| it.deadline(cx.now));
        [self.proposals.deadline(), last_writes_at, answer_at, backoff_at, self.drain.deadline(cx.now)]
            .into_iter()
            .flatten()
            .min()
    }

    fn acquire(&mut self, cx: &Context, disk: &Disk, role: Role) -> Option<Event> {
        let (to, replaces) = (cx.me, disk.generation);
        let is_for_clients = match role {
            // The client's key has just been proposed. The attachment follows it without waiting, which saves
            // a round trip to the voters.
            Role::Outsider => {
                self.demand == Demand::Opening
                    && !disk.ownership.is_moving_to(to.gateway)
                    && !cx.view.may_only_read(to.gateway, disk)
            }
            // Attaching would complete the migration, for a write that has been given up.
            Role::Destination(_) if cx.view.is_switching_over(disk) && !self.has_deferred_write() => false,
            Role::Owner(_) | Role::Destination(_) => self.has_guests() && cx.view.may_attach(disk, to),
        };
        // The worker of the disk's former name has left it attached, and has drawn stamps for this generation.
        let is_left_over = disk.attachment == Some(to);
        let event = if is_for_clients || is_left_over {
            Event::Attach { disk: disk.id, to, replaces }
        } else if !cx.view.whole().is_some_and(|it| it.is_to_attach_at(disk, to.gateway)) {
            return None;
        } else if let Some(backoff) = self.backoff {
            return backoff.probe(cx, disk);
        } else {
            self.is_background = true;
            Event::AttachInBackground { disk: disk.id, to, replaces }
        };
        self.stage = Stage::Attaching(role, replaces);
        Some(event)
    }

    /// The event by which a migration's target asks for the disk, or ceases to. Only a write that waits asks, so
    /// the disk stays with its source if the guest never runs here, or has ended.
    fn switch_over(&self, cx: &Context, disk: &Disk) -> Option<Event> {
        let request = disk.switch_over_request().filter(|request| request.by == cx.me)?;
        if self.has_deferred_write() {
            (!cx.view.is_switching_over(disk)).then_some(Event::SwitchOver(request))
        } else {
            let has_asked = disk.ownership.migration()?.switch_over == Some(cx.me.session);
            has_asked.then_some(Event::WithdrawSwitchOver(request))
        }
    }

    /// The event by which a migration's target asks whether it may start the reads that wait.
    fn request_drain(&mut self, cx: &Context, disk: &Disk) -> Option<Event> {
        disk.ownership.is_standby(cx.me).then_some(())?;
        let reads = self.deferred.iter().take_while(|(piece, _)| !piece.purpose.writes());
        let latest = reads.filter_map(|(_, requester)| requester.guest_request()).max()?;
        self.drain.request(cx.now, cx.me, disk, latest)
    }

    fn has_deferred_write(&self) -> bool {
        self.deferred.iter().any(|(piece, _)| piece.purpose.writes())
    }

    fn serve(
        &mut self,
        cx: &mut Context,
        io: &mut QuorumIo,
        disk: &Disk,
        token: FencingToken,
        is_quiesced: bool,
    ) -> Option<Event> {
        let must_detach = self.must_detach(cx, disk);
        let is_due = (is_quiesced || self.awaits_silent_drives()) && (must_detach || may_seal(disk));
        let mut last_writes = self.last_writes.take().unwrap_or_default();
        if is_due && last_writes.advance(cx, io, disk).is_pending() {
            self.last_writes = Some(last_writes);
        }
        self.stage = match (must_detach, may_seal(disk), is_quiesced && self.last_writes.is_none()) {
            (false, false, _) => Stage::Serving(token),
            (_, _, false) => Stage::Quiescing(token),
            (true, _, true) => Stage::Detaching(token),
            (false, true, true) => Stage::Sealing(token),
        };
        if !self.stage.may_write() {
            return None;
        }
        self.answer_probes(cx, disk).or_else(|| self.background_jobs.notice(cx, disk))
    }

    /// Whether nothing here needs the disk any more, or a migration's destination waits for it.
    pub(crate) fn must_detach(&self, cx: &Context, disk: &Disk) -> bool {
        let is_for_clients = self.has_guests() && !disk.ownership.is_standby(cx.me);
        let is_needed = is_for_clients
            || (self.is_background && cx.view.whole().is_some_and(|it| it.has_background_work(disk)));
        !is_needed || cx.view.is_switching_over(disk)
    }

    fn answer_probes(&mut self, cx: &Context, disk: &Disk) -> Option<Event> {
        // Another gateway probes to learn whether this owner keeps the disk. The answer waits a little,
        // because a client that moves there opens the disk at about the time that it closes it here.
        let has_clients = self.demand == Demand::Open;
        if self.probed.is_some_and(|(probes, _)| probes <= disk.probes_answered || !has_clients) {
            self.probed = None;
        }
        if disk.probes > disk.probes_answered && has_clients {
            self.probed.get_or_insert((disk.probes, cx.now + cx.tuning.open_timeout));
        }
        let (probes, _) = self.probed.filter(|&(_, at)| at <= cx.now)?;
        Some(Event::ConfirmOwner { disk: disk.id, generation: disk.generation, probes })
    }

    fn has_guests(&self) -> bool {
        self.demand != Demand::None || !self.deferred.is_empty()
    }

    pub(crate) fn check_invariants(&self, cx: &Context, id: DiskId) {
        if let Some(IoTarget::Disk(token)) = self.io_target() {
            let disk = cx.view.disk(id).expect("a disk that was removed is still attached");
            assert_eq!(disk.attachment, Some(cx.me), "the gateway would write a disk that it has lost");
            assert_eq!(token, FencingToken { disk: id, generation: disk.generation });
        }
        if matches!(self.stage, Stage::Renewing(_) | Stage::Sealing(_) | Stage::Detaching(_)) {
            assert!(!self.proposals.is_empty(), "the disk waits for an event that is not proposed");
        }
        if let Some(check) = &self.background_jobs.consistency_check {
            assert_eq!(
                self.io_target(),
                Some(IoTarget::Disk(check.token)),
                "a consistency check has outlived its generation"
            );
        }
    }
}

/// Whether to quiesce the disk for a snapshot now. An unclean disk must be checked first, and so must the others of
/// its group. That may take long, so the guest's I/O goes on meanwhile.
fn may_seal(disk: &Disk) -> bool {
    disk.history.needs_seal() && !disk.unclean && disk.history.group.is_none_or(|member| member.is_due)
}
