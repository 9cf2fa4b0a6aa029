//! One disk's attachment to this gateway process: begun for the host's clients or for background jobs,
//! drained for snapshots and migrations, and given back when nothing needs it.
//!
//! Every step is an ordered event, and takes effect only when the view shows it. So this module
//! looks at the view, at the clients' demand and at the clock, and says what follows.

pub(crate) mod proposals;
mod stage;

use std::mem;

use paddock_membership::{Attachment, Disk, Event};
use paddock_types::{DiskId, Time};
use paddock_wire::FencingToken;

use self::stage::{Role, Stage};
use crate::WaitReason;
use crate::attachment::proposals::Proposals;
use crate::claimant::Demand;
use crate::context::Context;
use crate::jobs::BackgroundJobs;
use crate::operation::piece::Piece;
use crate::operation::table::Requester;
use crate::operation::target::IoTarget;

/// How many leases a caretaker leaves a disk to the process that took it back.
const BACKOFF_LEASES: u32 = 4;

/// An owner may be reported gone and yet serve its guest, as the gateway of a node whose drive hangs does. If the
/// caretaker adopted the disk again at once, the two would replace each other for ever, and no I/O would end.
#[derive(Clone, Copy, Debug)]
struct Backoff {
    replaced_by: Attachment,
    until: Time,
}

#[derive(Debug)]
pub(crate) struct DiskAttachment {
    pub name: String,
    stage: Stage,
    pub demand: Demand,
    /// Clients that a new one replaces are not barred yet, and could reconnect to find its writes.
    pub awaits_bar: bool,
    /// The attachment was asked for to run background jobs, and is kept until they are done.
    is_background: bool,
    backoff: Option<Backoff>,
    /// A stalled operation keeps the drain from ending, so a snapshot holds back no I/O for now.
    is_quiesce_postponed: bool,
    /// I/O that waits for a drain to end, or for the disk to be attached.
    pub deferred: Vec<(Piece, Requester)>,
    /// Requests up to this number came from clients that have been fenced, and must never start again.
    fenced_through: u64,
    pub background_jobs: BackgroundJobs,
    proposals: Proposals,
    /// The probes to answer, and when.
    probed: Option<(u64, Time)>,
}

impl DiskAttachment {
    pub(crate) fn new(name: String) -> Self {
        let (demand, deferred, background_jobs, proposals) = Default::default();
        let stage = Stage::Detached(Role::Outsider);
        Self {
            name,
            stage,
            demand,
            awaits_bar: false,
            is_background: false,
            backoff: None,
            is_quiesce_postponed: false,
            deferred,
            fenced_through: 0,
            background_jobs,
            proposals,
            probed: None,
        }
    }

    pub(crate) fn io_target(&self) -> Option<IoTarget> {
        self.stage.io_target()
    }

    /// Whether nothing is to be done until the disk itself, or a client, brings news.
    pub(crate) fn is_steady(&self) -> bool {
        matches!(self.stage, Stage::Serving(_))
    }

    pub(crate) fn is_quiescing(&self) -> bool {
        matches!(self.stage, Stage::Quiescing(_))
    }

    /// Hears whether one of the disk's operations is stalled. Says whether that changes which I/O may start.
    pub(crate) fn postpone_quiesce(&mut self, has_stalled: bool) -> bool {
        let is_postponed = has_stalled && self.is_quiescing();
        mem::replace(&mut self.is_quiesce_postponed, is_postponed) != is_postponed
    }

    pub(crate) fn is_detaching(&self, disk: &Disk) -> bool {
        let is_ordered = disk.attachment.is_none();
        matches!(self.stage, Stage::Detaching(token) if token.generation == disk.generation && !is_ordered)
    }

    pub(crate) fn is_unused(&self) -> bool {
        matches!(self.stage, Stage::Detached(_)) && !self.has_guests() && self.backoff.is_none()
    }

    /// Whether no write of the host's clients can start any more, unless they submit another.
    pub(crate) fn is_quiesced_for_clients(&self) -> bool {
        self.deferred.is_empty() && (self.is_background || !self.stage.may_write())
    }

    /// Asks for a new generation, unless this one is over.
    pub(crate) fn renew(&mut self, token: FencingToken) {
        if self.stage.may_write() && self.io_target() == Some(IoTarget::Disk(token)) {
            self.stage = Stage::Renewing(token);
        }
    }

    pub(crate) fn fence_requests_through(&mut self, request: u64) {
        self.fenced_through = request;
    }

    /// Takes out the deferred I/O that may never start: its client was fenced, or the host has lost the disk.
    pub(crate) fn take_fenced(&mut self, me: Attachment, disk: Option<&Disk>) -> Vec<Requester> {
        let has_claim = disk.is_some_and(|disk| disk.ownership.claims().any(|claim| claim.by == me));
        let is_fenced = |(_, requester): &mut (Piece, Requester)| {
            !has_claim
                || matches!(*requester, Requester::Guest { request, .. } if request <= self.fenced_through)
        };
        self.deferred.extract_if(.., is_fenced).map(|(_, requester)| requester).collect()
    }

    /// Whether the gateway can stop without a word: background jobs may be given up at any point, and an
    /// attempt that nobody waits for may never be ordered.
    pub(crate) fn is_dispensable(&self) -> bool {
        self.demand == Demand::None && (self.is_background || self.stage.role().is_some())
    }

    /// Whether a piece of guest I/O may start now, if none is deferred before it.
    pub(crate) fn admits(&self, cx: &Context, disk: &Disk, piece: &Piece) -> bool {
        if self.awaits_bar && piece.purpose.writes() {
            return false;
        }
        let awaits_seal = may_seal(disk) && !self.is_quiesce_postponed;
        let is_writable = self.stage.may_write() && !cx.view.is_switching_over(disk) && !awaits_seal;
        if disk.ownership.is_owned_by(cx.me) {
            return is_writable;
        }
        // A migration's destination reads under whatever generation the disk has.
        !piece.purpose.writes() && (is_writable || matches!(self.stage.role(), Some(Role::Destination(_))))
    }

    /// Why [`Self::admits`] holds back the first of the deferred pieces, and with it the others.
    pub(crate) fn wait_reason(&self, cx: &Context, disk: &Disk) -> WaitReason {
        if self.awaits_bar {
            WaitReason::Bar
        } else if cx.view.is_switching_over(disk) || matches!(self.stage.role(), Some(Role::Destination(_))) {
            WaitReason::SwitchOver
        } else if matches!(self.stage, Stage::Quiescing(_) | Stage::Sealing(_) | Stage::Detaching(_)) {
            WaitReason::Quiesce
        } else {
            WaitReason::Attachment
        }
    }

    /// Whether background work may start now.
    pub(crate) fn may_run_jobs(&self, cx: &Context, disk: &Disk) -> bool {
        self.stage.may_write()
            && !cx.view.is_switching_over(disk)
            && (self.is_background || self.demand != Demand::None)
    }

    /// Takes in what the view says of the disk. Says whether the subject has changed, which operations
    /// under way must be told.
    pub(crate) fn observe(&mut self, cx: &Context, disk: Option<&Disk>) -> bool {
        let (me, earlier) = (cx.me, self.io_target());
        self.stage = disk.map_or(Stage::Detached(Role::Outsider), |disk| self.stage.observe(me, disk));
        if disk.is_none() {
            self.demand = Demand::None;
        }
        let attached_to = disk.and_then(|disk| disk.attachment);
        if self.backoff.is_some_and(|it| attached_to != Some(it.replaced_by) || it.until <= cx.now) {
            self.backoff = None;
        }
        if matches!(self.stage, Stage::Detached(_)) {
            if self.is_background
                && let Some(replaced_by) = attached_to
                && disk.is_some_and(|disk| disk.ownership.is_owned_by(replaced_by))
            {
                let until = cx.now + cx.view.settings().lease * BACKOFF_LEASES;
                self.backoff = Some(Backoff { replaced_by, until });
            }
            self.is_background = false;
        }
        let has_changed = self.io_target() != earlier;
        if has_changed {
            tracing::debug!(disk = self.name, stage = ?self.stage, "the disk's generation or attachment has changed");
            self.probed = None;
            // An attachment that was ordered before the host's claim was refused, and can now succeed.
            self.proposals.forget();
        }
        has_changed
    }

    /// Proposes what comes next. Returns when to act again, short of any other news.
    pub(crate) fn act(&mut self, cx: &mut Context, disk: &Disk, is_quiesced: bool) -> Option<Time> {
        let event = match self.stage {
            Stage::Detached(role) | Stage::Attaching(role, _) => self.acquire(cx, disk, role),
            Stage::Serving(token) | Stage::Quiescing(token) => self.serve(cx, disk, token, is_quiesced),
            Stage::Renewing(_) | Stage::Sealing(_) | Stage::Detaching(_) => None,
        };
        let event = match self.stage {
            Stage::Renewing(FencingToken { disk, generation }) => {
                Some(Event::Attach { disk, to: cx.me, replaces: generation })
            }
            Stage::Sealing(FencingToken { disk, generation }) => Some(Event::Quiesced { disk, generation }),
            Stage::Detaching(FencingToken { disk, generation }) => Some(Event::Detach { disk, generation }),
            _ => event,
        };
        let switch_over = self.switch_over(cx, disk);
        self.proposals.want(cx, event.into_iter().chain(switch_over));
        let answer_at = self.probed.map(|(_, at)| at).filter(|&at| at > cx.now);
        self.proposals.deadline().into_iter().chain(answer_at).chain(self.backoff.map(|it| it.until)).min()
    }

    fn acquire(&mut self, cx: &Context, disk: &Disk, role: Role) -> Option<Event> {
        let (to, replaces) = (cx.me, disk.generation);
        let is_for_clients = match role {
            // The host's claim has just been proposed, and is not waited for.
            Role::Outsider => self.demand == Demand::Opening && !disk.ownership.is_destination(to.gateway),
            Role::Owner(_) | Role::Destination(_) => self.has_guests() && cx.view.may_attach(disk, to),
        };
        let event = if is_for_clients {
            Event::Attach { disk: disk.id, to, replaces }
        } else if self.backoff.is_none() && cx.view.is_to_attach_at(disk, to.gateway) {
            self.is_background = true;
            Event::AttachInBackground { disk: disk.id, to, replaces }
        } else {
            return None;
        };
        self.stage = Stage::Attaching(role, replaces);
        Some(event)
    }

    /// At a migration's destination, only a write asks for the disk.
    fn switch_over(&self, cx: &Context, disk: &Disk) -> Option<Event> {
        let claim = disk.ownership.destination().filter(|claim| claim.by == cx.me)?;
        let has_write = self.deferred.iter().any(|(piece, _)| piece.purpose.writes());
        let is_wanted = has_write && !cx.view.is_switching_over(disk);
        is_wanted.then_some(Event::SwitchOver { disk: disk.id, by: cx.me, since: claim.since })
    }

    fn serve(
        &mut self,
        cx: &mut Context,
        disk: &Disk,
        token: FencingToken,
        is_quiesced: bool,
    ) -> Option<Event> {
        let is_for_clients = self.has_guests() && !disk.ownership.is_destination(cx.me.gateway);
        let is_needed = is_for_clients || (self.is_background && cx.view.has_background_work(disk));
        let must_go = !is_needed || cx.view.is_switching_over(disk);
        self.stage = match (must_go, may_seal(disk), is_quiesced) {
            (false, false, _) => Stage::Serving(token),
            (_, _, false) => Stage::Quiescing(token),
            (true, _, true) => Stage::Detaching(token),
            (false, true, true) => Stage::Sealing(token),
        };
        if !self.stage.may_write() {
            return None;
        }
        self.answer_probes(cx, disk).or_else(|| self.background_jobs.notice(disk))
    }

    fn answer_probes(&mut self, cx: &Context, disk: &Disk) -> Option<Event> {
        // The answer waits a little: a client that moves to another gateway opens there as it closes here.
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

/// The guest is paused for the drain only, and not for the consistency check, which may take long.
fn may_seal(disk: &Disk) -> bool {
    disk.history.needs_seal() && !disk.unclean
}
