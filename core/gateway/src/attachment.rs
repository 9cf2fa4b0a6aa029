//! One disk's life at this gateway: attached at the first open, given back after the last close.
//!
//! Every step is an ordered event, and takes effect only when the view shows it. So this module
//! looks at the view, at its clients and at the clock, and says what follows.

use std::mem;

use paddock_membership::{Attachment, Disk, Event};
use paddock_types::{Generation, Time};

use crate::context::Context;
use crate::sweep::Sweep;
use crate::{ClientId, Export, OpenError, Output};

#[derive(Debug, Default)]
pub(crate) struct Attached {
    pub name: String,
    stage: Stage,
    /// Clients that wait for their open to be answered.
    pub openers: Vec<Opener>,
    pub clients: Vec<ClientId>,
    /// Operations under way. With none, the attachment has drained.
    pub operations: usize,
    /// A write must fail, which takes a new generation (R5).
    pub must_renew: bool,
    pub sweep: Option<Sweep>,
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
    Detaching(Generation),
}

/// What the operations under way must be told.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Change {
    /// The disk is still ours, under a new generation.
    Renewed(Generation),
    /// The disk is lost. A fenced gateway fails its clients, and never takes the disk back by itself.
    Fenced,
}

impl Attached {
    pub(crate) fn new(name: String) -> Self {
        Self { name, ..Self::default() }
    }

    pub(crate) fn generation(&self) -> Option<Generation> {
        match self.stage {
            Stage::Serving(generation) => Some(generation),
            _ => None,
        }
    }

    pub(crate) fn is_unused(&self) -> bool {
        self.stage == Stage::Detached && self.openers.is_empty() && self.operations == 0
    }

    /// Takes in what the view says of the disk.
    pub(crate) fn observe(&mut self, me: Attachment, disk: Option<&Disk>) -> Option<Change> {
        let latest = disk.map(|disk| disk.generation);
        let mine = latest.filter(|_| disk.is_some_and(|disk| disk.attachment == Some(me)));
        let stage = match self.stage {
            Stage::Detached => return None,
            Stage::Attaching(replaces) if latest == Some(replaces) => return None,
            Stage::Serving(generation) | Stage::Detaching(generation) if mine == Some(generation) => {
                return None;
            }
            _ => mine.map_or(Stage::Detached, Stage::Serving),
        };
        (self.must_renew, self.knocked) = (false, None);
        let was_serving = matches!(mem::replace(&mut self.stage, stage), Stage::Serving(_));
        was_serving.then(|| mine.map_or(Change::Fenced, Change::Renewed))
    }

    /// Answers openers and proposes what comes next. Returns when to act again, short of any other news.
    pub(crate) fn act(&mut self, cx: &mut Context, me: Attachment, disk: &Disk) -> Option<Time> {
        let event = match self.stage {
            Stage::Serving(generation) => self.serve(cx, me, disk, generation),
            Stage::Detaching(generation) => Some(Event::Detach { disk: disk.id, generation }),
            Stage::Detached | Stage::Attaching(_) => self.acquire(cx, me, disk),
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

    fn acquire(&mut self, cx: &mut Context, me: Attachment, disk: &Disk) -> Option<Event> {
        if cx.view.may_attach(disk, me) {
            let wanted = !self.openers.is_empty() || self.stage != Stage::Detached;
            self.stage = if wanted { Stage::Attaching(disk.generation) } else { Stage::Detached };
            return wanted.then_some(Event::Attach { disk: disk.id, to: me, replaces: disk.generation });
        }
        // A dead holder answers no knock, and is reported gone within about a lease. One that answers
        // heartbeats but no knock is hung, and only an operator may take its disk.
        let patience = cx.view.settings().lease * 3 + cx.tuning.patience;
        let mut new_knock = false;
        for opener in mem::take(&mut self.openers) {
            let knocked = opener.knocked.filter(|&(generation, _)| generation == disk.generation);
            if knocked.is_some_and(|(_, before)| disk.kept > before) || cx.now - opener.since > patience {
                let holder = disk.attachment.and_then(|holder| cx.view.gateway(holder.gateway));
                let holder = holder.map(|holder| holder.name.clone()).unwrap_or_default();
                let result = Err(OpenError::InUse { name: disk.name.clone(), holder });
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
        me: Attachment,
        disk: &Disk,
        generation: Generation,
    ) -> Option<Event> {
        for Opener { client, .. } in self.openers.drain(..) {
            self.clients.push(client);
            cx.out.push_back(Output::Opened {
                client,
                result: Ok(Export { size: disk.size, read_only: false }),
            });
        }
        if self.must_renew {
            return Some(Event::Attach { disk: disk.id, to: me, replaces: generation });
        }
        if self.clients.is_empty() {
            if self.operations == 0 {
                self.stage = Stage::Detaching(generation);
            }
            return (self.operations == 0).then_some(Event::Detach { disk: disk.id, generation });
        }
        // The answer waits a little: a client that moves to another gateway opens there as it closes here.
        self.knocked.take_if(|&mut (knocks, _)| knocks <= disk.kept);
        if disk.knocks > disk.kept {
            self.knocked.get_or_insert((disk.knocks, cx.now + cx.tuning.patience));
        }
        match self.knocked {
            Some((knocks, at)) if at <= cx.now => Some(Event::Keep { disk: disk.id, generation, knocks }),
            _ => (disk.unswept && self.sweep.as_ref().is_some_and(Sweep::is_done))
                .then_some(Event::Swept { disk: disk.id, generation }),
        }
    }
}
