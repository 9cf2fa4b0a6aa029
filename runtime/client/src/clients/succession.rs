//! A worker's part in a succession: it brings its clients to rest and saves them, or takes those of a predecessor.

use std::io;
use std::sync::Arc;
use std::sync::mpsc::Sender;
use std::time::Duration;

use mio::Token;
use paddock_gateway::{Arrival, Gateway, Legacy, Standing};
use paddock_succession::saved;

use super::{Clients, Stage, key_of};
use crate::{Disconnect, Export, Guest, PendingClient, Time};

/// A successor waits for its links until none has come up for this long. One drive that hangs costs all of it, but guests are
/// served meanwhile.
const DIAL_PATIENCE: Duration = Duration::from_secs(4);

/// What the pool asks of a worker, in this order. Each step is done when its sender gets an answer or is dropped.
pub(crate) enum Step {
    /// Goes on serving, until the requests so far and the opens have ended, or the time has come. Answers with a disk on
    /// which such a request still waits.
    Prepare { since: Time, until: Time, stalled: Sender<String> },
    /// Admits no more requests, and stands still once those in flight have ended and the core has settled.
    Drain(Sender<io::Result<Saved>>),
    /// The succession is called off.
    GoOn,
    /// In the successor, before all those: opens the links for these exports.
    Dial { exports: Vec<String>, undialled: usize, until: Time, done: Sender<()> },
    /// In the successor, before it gets any client.
    Continue(Arc<Legacy>),
}

/// One of the answers to [`Step::Drain`].
pub(crate) enum Saved {
    Client(Box<saved::Client>),
    /// A successor could not go on with a connection, so it was hung up on.
    LeftOut,
    Legacy(Legacy),
}

/// A connection of the predecessor, with the front end that will go on with it.
pub(crate) struct InheritedClient {
    pub(crate) standing: Standing,
    pub(crate) pending: Box<dyn PendingClient>,
    pub(crate) guest: Arc<Guest>,
    pub(crate) has_missed_growth: bool,
    pub(crate) size: u64,
    /// Gets a message if the connection goes on, and is dropped once that is decided.
    pub(crate) outcome: Sender<()>,
}

impl Clients {
    pub(crate) fn begin_step(&mut self, now: Time, core: &mut Gateway, step: Step) {
        for key in Vec::from_iter(self.clients.iter().map(|(key, _)| key)) {
            match step {
                Step::Prepare { .. } | Step::Drain(_) => core.hurry(now, self.clients[key].usage.id),
                Step::Dial { .. } | Step::Continue(_) => {}
                Step::GoOn => self.schedule_receive(key),
            }
        }
        match &step {
            Step::Prepare { .. } => core.prepare_to_save(now),
            Step::Dial { exports, .. } => core.dial_replicas(now, exports),
            Step::Continue(legacy) => core.continue_numbers(legacy),
            Step::Drain(_) => {
                self.resources.is_draining = true;
                core.begin_settling();
            }
            Step::GoOn => {
                (self.resources.is_draining, self.stands_still) = (false, false);
                core.go_on(now);
            }
        }
        self.step = Some(step);
    }

    /// Call this at the end of each turn.
    pub(crate) fn advance_step(&mut self, now: Time, core: &mut Gateway) {
        self.is_step_due = false;
        let is_done = match &mut self.step {
            None => return,
            Some(Step::Prepare { since, until, stalled }) => {
                let waiting = self.resources.requests().find(|(_, started)| *started <= *since);
                if let Some((client, _)) = waiting.filter(|_| now >= *until) {
                    _ = stalled.send(self.disks.by_key[self.clients[key_of(client)].usage.disk].name.clone());
                }
                let is_opening = self.clients.iter().any(|(_, it)| matches!(it.stage, Stage::Opening(_)));
                now >= *until || (waiting.is_none() && !is_opening)
            }
            Some(Step::Drain(answers)) => {
                let answers = answers.clone();
                self.is_at_rest() && self.try_to_save(now, core, &answers)
            }
            Some(Step::GoOn | Step::Continue(_)) => true,
            Some(Step::Dial { undialled, until, done, .. }) => {
                if core.undialled() < *undialled {
                    (*undialled, *until) = (core.undialled(), now + DIAL_PATIENCE);
                }
                let is_over = *undialled == 0 || *until <= now;
                if is_over {
                    _ = done.send(());
                }
                is_over
            }
        };
        self.step.take_if(|_| is_done);
    }

    pub(crate) fn step_deadline(&self) -> Time {
        match self.step {
            Some(Step::Prepare { until, .. } | Step::Dial { until, .. }) => until,
            Some(Step::Drain(_)) if self.is_step_due => Time::ZERO,
            _ => Time::NEVER,
        }
    }

    fn is_at_rest(&self) -> bool {
        let holds_request = |stage: &Stage| matches!(stage, Stage::Open(it) if it.holds_request());
        self.requests() == 0
            && self.to_send.is_empty()
            && !self.clients.iter().any(|(_, it)| holds_request(&it.stage))
    }

    /// Returns whether the step is over. The cluster must hear of each connection that is left out, so that delays it.
    fn try_to_save(&mut self, now: Time, core: &mut Gateway, answers: &Sender<io::Result<Saved>>) -> bool {
        let (is_settled, mut all, mut left_out) = (core.is_settled(), Vec::new(), Vec::new());
        for (key, client) in &mut self.clients {
            let (frontend, standing) = match (&client.stage, core.standing(client.usage.id)) {
                (Stage::Open(frontend), Some(standing)) if !client.is_dismissed => (frontend, standing),
                _ => {
                    left_out.push(key);
                    continue;
                }
            };
            match is_settled.then(|| frontend.save()) {
                None => {}
                Some(Ok(None)) => left_out.push(key),
                Some(Ok(Some(transport))) => all.push(saved::Client {
                    export: self.disks.by_key[client.usage.disk].name.clone(),
                    standing,
                    size: client.size,
                    has_missed_growth: client.has_missed_growth,
                    has_guest_written: client.usage.guest.has_written(),
                    transport,
                    peer: client.usage.guest.process(),
                }),
                Some(Err(error)) => {
                    _ = answers.send(Err(error));
                    return true;
                }
            }
        }
        if is_settled && left_out.is_empty() {
            let all = all.into_iter().map(|it| Saved::Client(it.into()));
            for saved in all.chain([Saved::Legacy(core.save(now))]) {
                _ = answers.send(Ok(saved));
            }
            self.stands_still = true;
            return true;
        }
        // The core's reports of these need another turn.
        self.is_step_due = !left_out.is_empty();
        for key in left_out {
            self.disconnect(now, core, key, &Disconnect::Left);
            _ = answers.send(Ok(Saved::LeftOut));
        }
        false
    }

    /// Like [`open`](Self::open), for all of an export's inherited connections.
    pub(crate) fn inherit(
        &mut self,
        now: Time,
        core: &mut Gateway,
        name: &str,
        legacy: &Legacy,
        all: Vec<InheritedClient>,
    ) {
        self.step = None;
        let mut standings = Vec::new();
        for mut inherited in all {
            let key = self.clients.vacant_key();
            if let Err(error) = inherited.pending.register(&self.resources.registry, Token(key)) {
                tracing::warn!(disk = name, "hung up on a client: {error}");
                continue;
            }
            // Only a second attempt would need the arrival, and an inherited connection gets none.
            let id = self.add(
                core,
                name.to_owned(),
                inherited.standing.key,
                Arrival::default(),
                inherited.guest,
                inherited.pending,
            );
            let client = &mut self.clients[key];
            (client.size, client.has_missed_growth) = (inherited.size, inherited.has_missed_growth);
            client.inherited = Some(inherited.outcome);
            standings.push((id, inherited.standing));
        }
        core.inherit(now, name, legacy, standings);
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
        if client.shown.may_be_remote() && core.was_read_outside(client.usage.id) {
            frontend.announce_outside_read(false);
        }
        self.tell_size(now, core, key, export);
        _ = outcome.send(());
        true
    }
}
