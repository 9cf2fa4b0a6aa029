//! A worker's part in a succession: it brings its clients to rest and saves them, or takes those of a predecessor.

use std::io;
use std::sync::mpsc::Sender;

use mio::Token;
use paddock_gateway::{Arrival, Gateway, Standing};
use paddock_succession::saved;

use super::{Clients, Stage, key_of};
use crate::{Disconnect, Export, Guest, PendingClient, Time};

/// What the pool asks of a worker, in this order. Each step is done when its sender gets an answer or is dropped.
pub(crate) enum Step {
    /// Goes on serving, until the requests so far and the opens have ended, or the time has come. Answers with a disk on
    /// which such a request still waits.
    Prepare { since: Time, until: Time, stalled: Sender<String> },
    /// Admits no more requests, and stands still once those in flight have ended. Answers with each connection.
    Drain(Sender<io::Result<Option<saved::Client>>>),
    /// The successor has the connections, so their disks are detached.
    LetGo(Sender<()>),
    /// The succession is called off.
    GoOn,
    /// In the successor, before all those: opens the links for these exports.
    Dial(Vec<String>, Sender<()>),
}

/// A connection of the predecessor, with the front end that will go on with it.
pub(crate) struct InheritedClient {
    pub(crate) standing: Standing,
    pub(crate) pending: Box<dyn PendingClient>,
    pub(crate) has_guest_written: bool,
    pub(crate) has_missed_growth: bool,
    pub(crate) size: u64,
    /// Gets a message if the connection goes on, and is dropped once that is decided.
    pub(crate) outcome: Sender<()>,
}

impl Clients {
    pub(crate) fn begin_step(&mut self, now: Time, core: &mut Gateway, step: Step) {
        for key in Vec::from_iter(self.clients.iter().map(|(key, _)| key)) {
            let client = &self.clients[key];
            match step {
                Step::Prepare { .. } | Step::Drain(_) => core.hurry(now, client.usage.id),
                Step::LetGo(_) if !client.is_saved => self.disconnect(now, core, key, &Disconnect::Left),
                Step::LetGo(_) | Step::Dial(..) => {}
                Step::GoOn => self.schedule_receive(key),
            }
        }
        match &step {
            Step::Prepare { .. } => {}
            Step::Dial(exports, _) => core.dial_replicas(now, exports),
            Step::Drain(_) => self.resources.is_draining = true,
            Step::LetGo(_) => core.let_go(now),
            Step::GoOn => (self.resources.is_draining, self.stands_still) = (false, false),
        }
        self.step = Some(step);
    }

    /// Call this at the end of each turn.
    pub(crate) fn advance_step(&mut self, now: Time, core: &Gateway) {
        let is_done = match &self.step {
            None => return,
            Some(Step::Prepare { since, until, stalled }) => {
                let waiting = self.resources.requests().find(|(_, started)| started <= since);
                if let Some((client, _)) = waiting.filter(|_| now >= *until) {
                    _ = stalled.send(self.disks.by_key[self.clients[key_of(client)].usage.disk].name.clone());
                }
                let is_opening = self.clients.iter().any(|(_, it)| matches!(it.stage, Stage::Opening(_)));
                now >= *until || (waiting.is_none() && !is_opening)
            }
            Some(Step::Drain(answers)) if self.is_at_rest() => {
                self.save_all(core, &answers.clone());
                self.stands_still = true;
                true
            }
            Some(Step::Drain(_)) => false,
            Some(Step::LetGo(done)) => core.has_let_go() && done.send(()).is_ok(),
            Some(Step::GoOn) => true,
            Some(Step::Dial(_, done)) => core.has_dialled() && done.send(()).is_ok(),
        };
        self.step.take_if(|_| is_done);
    }

    pub(crate) fn step_deadline(&self) -> Time {
        if let Some(Step::Prepare { until, .. }) = self.step { until } else { Time::NEVER }
    }

    fn is_at_rest(&self) -> bool {
        let holds_request = |stage: &Stage| matches!(stage, Stage::Open(it) if it.holds_request());
        self.requests() == 0
            && self.to_send.is_empty()
            && !self.clients.iter().any(|(_, it)| holds_request(&it.stage))
    }

    fn save_all(&mut self, core: &Gateway, answers: &Sender<io::Result<Option<saved::Client>>>) {
        for (_, client) in &mut self.clients {
            let saved = match (&client.stage, core.standing(client.usage.id)) {
                (Stage::Open(frontend), Some(standing)) if !client.is_dismissed => {
                    frontend.save().map(|transport| {
                        Some(saved::Client {
                            export: self.disks.by_key[client.usage.disk].name.clone(),
                            standing,
                            size: client.size,
                            has_missed_growth: client.has_missed_growth,
                            has_guest_written: client.usage.guest.has_written(),
                            transport: transport?,
                        })
                    })
                }
                _ => Ok(None),
            };
            client.is_saved = matches!(saved, Ok(Some(_)));
            _ = answers.send(saved);
        }
    }

    /// Like [`open`](Self::open), for all of an export's inherited connections.
    pub(crate) fn inherit(&mut self, now: Time, core: &mut Gateway, name: &str, all: Vec<InheritedClient>) {
        self.step = None;
        let mut standings = Vec::new();
        for mut inherited in all {
            let key = self.clients.vacant_key();
            let registered = inherited.pending.peer().map(Guest::of).and_then(|guest| {
                if inherited.has_guest_written {
                    guest.note_earlier_write();
                }
                inherited.pending.register(&self.resources.registry, Token(key)).map(|()| guest)
            });
            let Ok(guest) =
                registered.inspect_err(|error| tracing::warn!(disk = name, "hung up on a client: {error}"))
            else {
                continue;
            };
            // Only a second attempt would need the arrival, and an inherited connection gets none.
            let id = self.add(
                name.to_owned(),
                inherited.standing.key,
                Arrival::default(),
                guest,
                inherited.pending,
            );
            let client = &mut self.clients[key];
            (client.size, client.has_missed_growth) = (inherited.size, inherited.has_missed_growth);
            client.inherited = Some(inherited.outcome);
            standings.push((id, inherited.standing));
        }
        core.inherit(now, name, standings);
    }

    /// Tells a client that has just been admitted what it has missed, if it is inherited. Returns whether it is.
    pub(super) fn finish_inheriting(
        &mut self,
        now: Time,
        core: &mut Gateway,
        key: usize,
        export: Export,
    ) -> bool {
        let client = &mut self.clients[key];
        let (Some(outcome), Stage::Open(frontend)) = (client.inherited.take(), &mut client.stage) else {
            return false;
        };
        if client.shown.may_be_remote() && core.was_drained(client.usage.id) {
            frontend.announce_outside_read(false);
        }
        self.tell_size(now, core, key, export);
        _ = outcome.send(());
        true
    }
}
