//! One disk's life at this gateway: attached at the first open, given back after the last close.
//!
//! Every step is an ordered event, and takes effect only when the view shows it. So this module
//! looks at the view, at its clients and at the clock, and says what follows.

use std::mem;

use paddock_membership::{Attachment, Disk, Event, State};
use paddock_types::{Generation, Time};
use paddock_wire::Fence;

use crate::context::Context;
use crate::operations::Owner;
use crate::piece::Piece;
use crate::subject::Subject;
use crate::upkeep::Upkeep;
use crate::{ClientId, Export, OpenError, Output};

#[derive(Debug, Default)]
pub(crate) struct Attached {
    pub name: String,
    stage: Stage,
    /// What the clients' I/O is about. Without one, there are no clients.
    pub subject: Option<Subject>,
    /// Clients that wait for their open to be answered.
    pub openers: Vec<Opener>,
    pub clients: Vec<ClientId>,
    /// I/O that waits for a drain to end, or for the disk to arrive.
    pub deferred: Vec<(Piece, Owner)>,
    /// This is the disk's caretaker, and it has not adopted the disk yet.
    pub adopting: bool,
    /// A new generation is needed: a write must fail (R5), or a guest has come to a caretaker.
    pub must_renew: bool,
    /// Something is to be proposed as soon as the last operation has ended.
    pub awaits_drain: bool,
    /// A caretaker has the disk. The clients wait until it has been taken back.
    is_displaced: bool,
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
    /// The generation knocked on, and the number of knocks before this client's.
    pub knocked: Option<(Generation, u64)>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Stage {
    #[default]
    Detached,
    /// Proposed to replace this generation. Until the view is past it, the event may still be ordered.
    Attaching(Generation),
    Serving(Generation),
    /// Said that this generation has drained, and so must write nothing more in it.
    Sealing(Generation),
    Detaching(Generation),
}

impl Attached {
    pub(crate) fn new(name: String) -> Self {
        Self { name, ..Self::default() }
    }

    pub(crate) fn is_serving(&self) -> bool {
        matches!(self.stage, Stage::Serving(_))
    }

    pub(crate) fn is_unused(&self) -> bool {
        self.stage == Stage::Detached
            && self.openers.is_empty()
            && self.clients.is_empty()
            && self.deferred.is_empty()
    }

    /// Whether the gateway can stop without a word: upkeep may be given up at any point, and an attempt
    /// that nobody waits for may never be ordered.
    pub(crate) fn is_dispensable(&self, state: &State) -> bool {
        let caretaken = state.disk_named(&self.name).is_some_and(|disk| disk.caretaken);
        self.openers.is_empty() && self.clients.is_empty() && (caretaken || self.subject.is_none())
    }

    /// Whether a piece of guest I/O may start now, if none is deferred before it.
    pub(crate) fn admits(&self, cx: &Context, disk: &Disk, piece: &Piece) -> bool {
        match self.subject {
            Some(Subject::Visit(_)) => !piece.purpose.writes() && !self.is_displaced,
            _ => self.is_serving() && !cx.view.is_claimed(disk) && !may_seal(disk),
        }
    }

    /// Whether background work may start now.
    pub(crate) fn has_leisure(&self, cx: &Context, disk: &Disk) -> bool {
        self.is_serving()
            && !cx.view.is_claimed(disk)
            && (disk.caretaken || !self.clients.is_empty() || !self.openers.is_empty())
    }

    /// Takes in what the view says of the disk. Says whether the subject has changed, which operations
    /// under way must be told. If there is none now, the gateway is fenced: it fails its clients, and
    /// never takes the disk back by itself (R5).
    pub(crate) fn observe(&mut self, me: Attachment, disk: Option<&Disk>) -> bool {
        let latest = disk.map(|disk| disk.generation);
        let mine = latest.filter(|_| disk.is_some_and(|disk| disk.attachment == Some(me)));
        let unchanged = match self.stage {
            Stage::Detached => true,
            Stage::Attaching(replaces) => latest == Some(replaces),
            Stage::Serving(generation) | Stage::Sealing(generation) | Stage::Detaching(generation) => {
                mine == Some(generation)
            }
        };
        if !unchanged {
            self.stage = mine.map_or(Stage::Detached, Stage::Serving);
            (self.adopting, self.must_renew, self.knocked) = (false, false, None);
        }
        self.is_displaced = self.subject.is_some() && disk.is_some_and(|disk| disk.displaced == Some(me));
        let subject = disk.and_then(|disk| {
            let fence = Fence { disk: disk.id, generation: disk.generation };
            let was_holder = matches!(self.subject, Some(Subject::Disk(_)));
            let expected = disk.migration.is_some_and(|migration| migration.to == me.gateway);
            match self.stage {
                Stage::Detached | Stage::Attaching(_) => {
                    (expected && !was_holder || self.is_displaced).then_some(Subject::Visit(fence))
                }
                _ => Some(Subject::Disk(fence)),
            }
        });
        mem::replace(&mut self.subject, subject) != subject
    }

    /// Answers openers and proposes what comes next. Returns when to act again, short of any other news.
    pub(crate) fn act(&mut self, cx: &mut Context, disk: &Disk, drained: bool) -> Option<Time> {
        let event = match self.stage {
            Stage::Serving(generation) => self.serve(cx, disk, generation, drained),
            Stage::Sealing(generation) => Some(Event::Drained { disk: disk.id, generation }),
            Stage::Detaching(generation) => Some(Event::Detach { disk: disk.id, generation }),
            Stage::Detached | Stage::Attaching(_) => self.acquire(cx, disk),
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

    fn acquire(&mut self, cx: &mut Context, disk: &Disk) -> Option<Event> {
        let (to, replaces) = (cx.me, disk.generation);
        let for_guest = !self.openers.is_empty() || !self.clients.is_empty() || !self.deferred.is_empty();
        let event = if self.adopting && !for_guest && cx.view.may_adopt(disk) {
            Event::Adopt { disk: disk.id, to, replaces }
        } else if for_guest && cx.view.may_attach(disk, to) {
            Event::Attach { disk: disk.id, to, replaces }
        } else if self.subject.is_some() && !self.is_displaced {
            self.let_in(cx, disk);
            let must_claim = !self.deferred.is_empty() && !cx.view.is_claimed(disk);
            let migration = disk.migration.filter(|_| must_claim)?;
            return Some(Event::Claim { disk: disk.id, by: cx.me, since: migration.since });
        } else {
            return self.knock(cx, disk);
        };
        self.stage = Stage::Attaching(replaces);
        Some(event)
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

    fn serve(
        &mut self,
        cx: &mut Context,
        disk: &Disk,
        generation: Generation,
        drained: bool,
    ) -> Option<Event> {
        // A caretaker's attachment gives way to any gateway, so a guest needs one of its own. Once asked
        // for, that may be ordered at any time, so it is awaited even if the guest goes away.
        self.must_renew |= disk.caretaken && !self.openers.is_empty();
        if self.must_renew {
            return Some(Event::Attach { disk: disk.id, to: cx.me, replaces: generation });
        }
        self.let_in(cx, disk);
        let needed = !self.clients.is_empty()
            || !self.deferred.is_empty()
            || disk.caretaken && disk.history.needs_upkeep();
        self.awaits_drain = !needed || cx.view.is_claimed(disk) || may_seal(disk);
        if drained && (!needed || cx.view.is_claimed(disk)) {
            self.stage = Stage::Detaching(generation);
            return Some(Event::Detach { disk: disk.id, generation });
        }
        if drained && may_seal(disk) {
            self.stage = Stage::Sealing(generation);
            return Some(Event::Drained { disk: disk.id, generation });
        }
        // The answer waits a little: a client that moves to another gateway opens there as it closes here.
        self.knocked.take_if(|&mut (knocks, _)| knocks <= disk.kept || self.clients.is_empty());
        if disk.knocks > disk.kept && !self.clients.is_empty() {
            self.knocked.get_or_insert((disk.knocks, cx.now + cx.tuning.patience));
        }
        match self.knocked {
            Some((knocks, at)) if at <= cx.now => Some(Event::Keep { disk: disk.id, generation, knocks }),
            _ => self.upkeep.notice(cx, disk),
        }
    }

    fn let_in(&mut self, cx: &mut Context, disk: &Disk) {
        for Opener { client, .. } in self.openers.drain(..) {
            self.clients.push(client);
            cx.out.push_back(Output::Opened {
                client,
                result: Ok(Export { size: disk.size, read_only: false }),
            });
        }
    }
}

/// The guest is paused for the drain only, and not for the sweep, which may take long.
fn may_seal(disk: &Disk) -> bool {
    disk.history.needs_seal() && !disk.unswept
}
