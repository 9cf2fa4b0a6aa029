//! One disk's life at this gateway: attached at the first open, given back after the last close.
//!
//! Every step is an ordered event, and takes effect only when the view shows it. So this module
//! looks at the view, at its clients and at the clock, and says what follows.

mod stage;

use std::mem;

use paddock_membership::{Attachment, Disk, Event, Migration};
use paddock_types::{Generation, Position, Time};
use paddock_wire::Fence;

use self::stage::{Role, Stage};
use crate::context::Context;
use crate::operations::Owner;
use crate::piece::Piece;
use crate::subject::Subject;
use crate::upkeep::Upkeep;
use crate::{ClientId, Export, OpenError, Output};

#[derive(Debug)]
pub(crate) struct Attached {
    pub name: String,
    stage: Stage,
    /// Clients that wait for their open to be answered.
    pub openers: Vec<Opener>,
    pub clients: Vec<ClientId>,
    /// I/O that waits for a drain to end, or for the disk to arrive.
    pub deferred: Vec<(Piece, Owner)>,
    pub upkeep: Upkeep,
    /// The last event proposed, and when to propose it again if it has had no effect.
    proposed: Option<(Event, Time)>,
    /// The knocks to answer, and when.
    knocked: Option<(u64, Time)>,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Opener {
    pub client: ClientId,
    pub since: Time,
    /// How far the view had come by then.
    pub position: Position,
    /// The generation knocked on, and the number of knocks before this client's.
    pub knocked: Option<(Generation, u64)>,
}

impl Attached {
    pub(crate) fn new(name: String) -> Self {
        let (openers, clients, deferred, upkeep) = Default::default();
        let stage = Stage::Detached(Role::Outsider);
        Self { name, stage, openers, clients, deferred, upkeep, proposed: None, knocked: None }
    }

    pub(crate) fn subject(&self) -> Option<Subject> {
        self.stage.subject()
    }

    /// Whether nothing is to be done until the disk itself, or a client, brings news.
    pub(crate) fn is_steady(&self) -> bool {
        matches!(self.stage, Stage::Serving(_))
    }

    pub(crate) fn is_draining(&self) -> bool {
        matches!(self.stage, Stage::Draining(_))
    }

    pub(crate) fn is_unused(&self) -> bool {
        matches!(self.stage, Stage::Detached(_)) && !self.has_guests()
    }

    /// Asks for a new generation, unless this one is over.
    pub(crate) fn renew(&mut self, fence: Fence) {
        if self.stage.may_write() && self.subject() == Some(Subject::Disk(fence)) {
            self.stage = Stage::Renewing(fence);
        }
    }

    /// Whether the gateway can stop without a word: upkeep may be given up at any point, and an attempt
    /// that nobody waits for may never be ordered.
    pub(crate) fn is_dispensable(&self, cx: &Context) -> bool {
        let is_kept = |disk: &Disk| disk.caretaken || self.is_steady() && is_kept_for_return(cx, disk);
        let is_kept = cx.view.disk_named(&self.name).is_some_and(is_kept);
        self.openers.is_empty() && self.clients.is_empty() && (is_kept || self.subject().is_none())
    }

    /// Whether a piece of guest I/O may start now, if none is deferred before it.
    pub(crate) fn admits(&self, cx: &Context, disk: &Disk, piece: &Piece) -> bool {
        match self.stage.role() {
            // With no holder to make its reads stable, a visitor must have the disk itself.
            Some(Role::Visitor(_)) => !piece.purpose.writes() && !cx.view.may_attach(disk, cx.me),
            _ => self.stage.may_write() && !cx.view.is_claimed(disk) && !may_seal(disk),
        }
    }

    /// Whether background work may start now.
    pub(crate) fn has_leisure(&self, cx: &Context, disk: &Disk) -> bool {
        self.stage.may_write()
            && !cx.view.is_claimed(disk)
            && (disk.caretaken || !self.clients.is_empty() || !self.openers.is_empty())
    }

    /// Takes in what the view says of the disk. Says whether the subject has changed, which operations
    /// under way must be told. If there is none now, the gateway is fenced: it fails its clients, and
    /// never takes the disk back by itself (R5).
    pub(crate) fn observe(&mut self, me: Attachment, disk: Option<&Disk>) -> bool {
        let earlier = self.subject();
        self.stage = disk.map_or(Stage::Detached(Role::Outsider), |disk| self.stage.observe(me, disk));
        let has_changed = self.subject() != earlier;
        self.knocked.take_if(|_| has_changed);
        has_changed
    }

    /// Answers openers and proposes what comes next. Returns when to act again, short of any other news.
    pub(crate) fn act(&mut self, cx: &mut Context, disk: &Disk, drained: bool) -> Option<Time> {
        let event = match self.stage {
            Stage::Detached(role) | Stage::Attaching(role, _) => self.acquire(cx, disk, role, drained),
            Stage::Serving(fence) | Stage::Draining(fence) => self.serve(cx, disk, fence, drained),
            Stage::Renewing(_) | Stage::Sealing(_) | Stage::Detaching(_) => None,
        };
        let event = match self.stage {
            Stage::Renewing(Fence { disk, generation }) => {
                Some(Event::Attach { disk, to: cx.me, replaces: generation })
            }
            Stage::Sealing(Fence { disk, generation }) => Some(Event::Drained { disk, generation }),
            Stage::Detaching(Fence { disk, generation }) => Some(Event::Detach { disk, generation }),
            _ => event,
        };
        self.proposed = match (self.proposed.take(), event) {
            (Some((earlier, again_at)), Some(event)) if earlier == event && cx.now < again_at => {
                Some((event, again_at))
            }
            (_, event) => event
                .inspect(|event| cx.propose(event.clone()))
                .map(|event| (event, cx.now + cx.tuning.repropose)),
        };
        let answer_at = self.knocked.map(|(_, at)| at).filter(|&at| at > cx.now);
        self.proposed.iter().map(|&(_, again_at)| again_at).chain(answer_at).min()
    }

    fn acquire(&mut self, cx: &mut Context, disk: &Disk, role: Role, drained: bool) -> Option<Event> {
        let (to, replaces) = (cx.me, disk.generation);
        let for_guest = self.has_guests();
        let event = if !for_guest && cx.view.is_ward_of(disk, to.gateway) {
            Event::Adopt { disk: disk.id, to, replaces }
        } else if for_guest && cx.view.may_attach(disk, to) && !self.awaits_source(cx, disk, role, drained) {
            Event::Attach { disk: disk.id, to, replaces }
        } else if let Role::Visitor(_) = role {
            let knock = self.let_in(cx, disk);
            let must_claim = !self.deferred.is_empty() && !cx.view.is_claimed(disk);
            let claim =
                |migration: Migration| Event::Claim { disk: disk.id, by: cx.me, since: migration.since };
            return disk.migration.filter(|_| must_claim).map(claim).or(knock);
        } else {
            return self.knock(cx, disk);
        };
        self.stage = Stage::Attaching(role, replaces);
        Some(event)
    }

    /// A source that has gone without letting go may be back in a moment, with its guest still running there.
    /// Until the destination's own guest asks for something, nothing says that it has moved.
    fn awaits_source(&self, cx: &Context, disk: &Disk, role: Role, drained: bool) -> bool {
        let has_source = disk.guest_attachment().is_some();
        let is_idle = drained && self.openers.is_empty() && self.deferred.is_empty();
        matches!(role, Role::Visitor(_)) && has_source && is_idle && !cx.view.is_ward_of(disk, cx.me.gateway)
    }

    fn knock(&mut self, cx: &mut Context, disk: &Disk) -> Option<Event> {
        // A dead holder answers no knock, and is reported gone within about a lease. One that answers
        // heartbeats but no knock is hung, and only an operator may take its disk.
        let patience = cx.view.settings().lease * 3 + cx.tuning.patience;
        let mut new_knock = false;
        for opener in mem::take(&mut self.openers) {
            let knocked = opener.knocked.filter(|&(generation, _)| generation == disk.generation);
            if knocked.is_some_and(|(_, before)| disk.kept > before) || cx.now - opener.since > patience {
                let holder = disk
                    .attachment
                    .map(|holder| holder.gateway)
                    .or(disk.migration.map(|migration| migration.to));
                let holder =
                    holder.and_then(|holder| cx.view.gateway(holder)).map(|holder| holder.name.clone());
                let result =
                    Err(OpenError::InUse { name: disk.name.clone(), holder: holder.unwrap_or_default() });
                cx.out.push_back(Output::Opened { client: opener.client, result });
            } else {
                new_knock |= knocked.is_none();
                self.openers
                    .push(Opener { knocked: knocked.or(Some((disk.generation, disk.knocks))), ..opener });
            }
        }
        self.proposed.take_if(|_| new_knock);
        (!self.openers.is_empty()).then_some(Event::Knock { disk: disk.id, generation: disk.generation })
    }

    fn serve(&mut self, cx: &mut Context, disk: &Disk, fence: Fence, drained: bool) -> Option<Event> {
        // A caretaker's attachment gives way to any gateway, so a guest needs one of its own. Once asked
        // for, that may be ordered at any time, so it is awaited even if the guest goes away.
        if disk.caretaken && !self.openers.is_empty() {
            self.stage = Stage::Renewing(fence);
            return None;
        }
        let knock = self.let_in(cx, disk);
        let is_needed =
            self.has_guests() || is_kept_for_return(cx, disk) || disk.caretaken && disk.history.needs_seal();
        let must_go = !is_needed || cx.view.is_claimed(disk);
        self.stage = match (must_go, may_seal(disk), drained) {
            (false, false, _) => Stage::Serving(fence),
            (_, _, false) => Stage::Draining(fence),
            (true, _, true) => Stage::Detaching(fence),
            (false, true, true) => Stage::Sealing(fence),
        };
        self.stage
            .may_write()
            .then(|| knock.or_else(|| self.answer_knocks(cx, disk)).or_else(|| self.upkeep.notice(disk)))?
    }

    fn answer_knocks(&mut self, cx: &Context, disk: &Disk) -> Option<Event> {
        // The answer waits a little: a client that moves to another gateway opens there as it closes here.
        self.knocked.take_if(|&mut (knocks, _)| knocks <= disk.kept || self.clients.is_empty());
        if disk.knocks > disk.kept && !self.clients.is_empty() {
            self.knocked.get_or_insert((disk.knocks, cx.now + cx.tuning.patience));
        }
        let (knocks, _) = self.knocked.filter(|&(_, at)| at <= cx.now)?;
        Some(Event::Keep { disk: disk.id, generation: disk.generation, knocks })
    }

    fn has_guests(&self) -> bool {
        !self.openers.is_empty() || !self.clients.is_empty() || !self.deferred.is_empty()
    }

    /// A gateway that is behind may have lost the disk without knowing, and a new client would be fenced with the
    /// old ones. So each waits for an event that was proposed after it came, and this says which to propose.
    ///
    /// A holder may have missed the knocks of others, but only it can answer one.
    fn let_in(&mut self, cx: &mut Context, disk: &Disk) -> Option<Event> {
        let (generation, knocks, is_holder) = (disk.generation, disk.knocks, self.stage.role().is_none());
        let is_fresh = |opener: &mut Opener| {
            let &mut (_, before) = opener.knocked.get_or_insert((generation, knocks));
            match is_holder {
                true => generation.position() > opener.position || disk.kept > before,
                false => knocks > before,
            }
        };
        for Opener { client, .. } in self.openers.extract_if(.., is_fresh) {
            self.clients.push(client);
            cx.out.push_back(Output::Opened {
                client,
                result: Ok(Export { size: disk.size, read_only: false }),
            });
        }
        let (_, before) = self.openers.first()?.knocked?;
        Some(match knocks > before {
            true => Event::Keep { disk: disk.id, generation, knocks },
            false => Event::Knock { disk: disk.id, generation },
        })
    }
}

/// A gateway that stops hangs up on guests that will be back. A migration's destination would take a detach to mean
/// that they have left.
fn is_kept_for_return(cx: &Context, disk: &Disk) -> bool {
    cx.is_stopping && disk.migration.is_some()
}

/// The guest is paused for the drain only, and not for the sweep, which may take long.
fn may_seal(disk: &Disk) -> bool {
    disk.history.needs_seal() && !disk.unswept
}
