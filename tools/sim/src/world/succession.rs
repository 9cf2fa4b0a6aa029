//! Replaces a standalone gateway's process as the daemon does, under clients that do not notice (succession rule).
//!
//! What a client sends meanwhile waits as it would in its socket. The successor reads it once it has admitted the connection.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use paddock_gateway::{ClientId, Gateway, Legacy, Standing};
use paddock_membership::Session;
use paddock_types::Time;

use super::{Ending, Observation, SNAPSHOT_LOAD_TAGS, Scheduled, VM_TAGS, World};
use crate::check::Violation;
use crate::clock::Clock;
use crate::host::{HostId, Input, ToGateway};
use crate::totals::{Fault, Work};
use crate::trace::trace;

pub(super) struct Succession {
    stage: Stage,
    /// When a drain is called off, or the old process ends, or its successor gives up waiting for a view.
    deadline: Time,
    /// The connections that are on their way, by export.
    saved: BTreeMap<String, Vec<(ClientId, Standing)>>,
    /// Those that the successor has yet to admit.
    unanswered: BTreeSet<ClientId>,
    unread: Vec<ToGateway>,
    predecessor: Option<Predecessor>,
}

/// What a successor gets beside the connections.
#[derive(Clone, Debug)]
pub(crate) struct Predecessor {
    pub(crate) identity: (Session, Clock),
    pub(crate) legacy: Arc<Legacy>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    Draining,
    Saved,
    Starting,
    Inheriting,
}

fn sender(input: &ToGateway) -> Option<ClientId> {
    match *input {
        ToGateway::Open(id, ..)
        | ToGateway::Submit(id, ..)
        | ToGateway::HangUp(id)
        | ToGateway::BeginClosing(id)
        | ToGateway::Close(id, _) => Some(id),
        _ => None,
    }
}

impl World {
    /// Whether the host runs a standalone gateway with clients, which is neither stopping nor being replaced.
    pub(crate) fn may_succeed(&self, host: HostId) -> bool {
        let stays = self.host(host).process.as_ref().is_some_and(|it| !it.is_leaving);
        stays
            && self.host(host).node().is_none()
            && self.takes_guests(host)
            && !self.successions.contains_key(&host)
            && self.connections_at(host).next().is_some()
    }

    pub(crate) fn has_successions(&self) -> bool {
        !self.successions.is_empty()
    }

    pub(crate) fn begin_succession(&mut self, host: HostId) {
        trace!(self, Events, "{} drains for a successor", self.host(host).name);
        let succession = Succession {
            stage: Stage::Draining,
            deadline: self.now() + self.lease(),
            saved: BTreeMap::new(),
            unanswered: BTreeSet::new(),
            unread: Vec::new(),
            predecessor: None,
        };
        self.enqueue(host, Input::Gateway(ToGateway::PrepareToSave));
        self.enqueue(host, Input::Gateway(ToGateway::BeginSettling));
        self.successions.insert(host, succession);
        self.look_again(host);
    }

    /// Returns the input, unless it stays in a socket that no process reads now.
    pub(super) fn read_socket(&mut self, host: HostId, input: Input) -> Option<Input> {
        match (self.successions.get_mut(&host), input) {
            (Some(succession), Input::Gateway(input))
                if sender(&input).is_some_and(|id| {
                    succession.stage != Stage::Inheriting || succession.unanswered.contains(&id)
                }) =>
            {
                succession.unread.push(input);
                None
            }
            (_, input) => Some(input),
        }
    }

    pub(super) fn advance_succession(&mut self, host: HostId, life: usize) -> Result<(), Violation> {
        let successor_fails = self.rng.one_in(5);
        let (Some(succession), Some(process)) = (self.successions.get(&host), &self.host(host).process)
        else {
            return Ok(());
        };
        let is_overdue = self.now() >= succession.deadline;
        let is_read = process.has_read_gateway_inbox();
        match succession.stage {
            _ if process.life != life => return Ok(()),
            Stage::Draining if is_overdue => self.call_off(host),
            Stage::Draining if is_read && process.requests.is_empty() && self.can_pass_all(host) => {
                self.try_to_save(host)
            }
            Stage::Saved if is_overdue && successor_fails => self.call_off(host),
            Stage::Saved if is_overdue => {
                let identity = succession.predecessor.as_ref().map(|it| it.identity);
                self.end_process(host, Ending::Kill);
                self.start_as(host, identity)?;
                let deadline = self.now() + self.lease() / 5;
                let succession = self.succession(host);
                (succession.stage, succession.deadline) = (Stage::Starting, deadline);
            }
            Stage::Starting if process.takes_guests() && (is_overdue || self.has_caught_up(host)) => {
                self.pass_on(host)
            }
            _ => {}
        }
        if self.successions.get(&host).is_some_and(|it| it.stage != Stage::Inheriting) {
            self.look_again(host);
        }
        Ok(())
    }

    /// Takes the successor's answer to an inherited connection. Returns false for any other connection.
    pub(super) fn answer_inherited(&mut self, host: HostId, id: ClientId, is_admitted: bool) -> bool {
        let Some(succession) = self.successions.get_mut(&host) else { return false };
        if succession.stage != Stage::Inheriting || !succession.unanswered.remove(&id) {
            return false;
        }
        trace!(self, Events, "connection {} is {}", id.0, if is_admitted { "inherited" } else { "refused" });
        if is_admitted {
            self.totals.add_work(Work::ConnectionsInherited, 1);
        } else {
            self.leave_out(host, id);
        }
        self.read_on(host);
        true
    }

    /// A process that is asked to stop can do so cleanly only before it has saved its connections.
    pub(super) fn interrupt_succession(&mut self, host: HostId, ending: Ending) -> Ending {
        match self.successions.get(&host).map(|it| it.stage) {
            Some(Stage::Draining) => self.call_off(host),
            Some(_) => {
                self.successions.remove(&host);
                return if ending == Ending::Goodbye { Ending::Kill } else { ending };
            }
            None => {}
        }
        ending
    }

    /// The daemon waits for the opens too. The loads of snapshots and copies cannot take a hang-up.
    fn can_pass_all(&self, host: HostId) -> bool {
        let is_unread = |id| {
            self.successions[&host].unread.iter().any(|it| matches!(*it, ToGateway::Open(it, ..) if it == id))
        };
        let clients = &self.host(host).process.as_ref().expect("it runs").clients;
        !clients.keys().any(|id| (SNAPSHOT_LOAD_TAGS..VM_TAGS).contains(&id.0))
            && self.connections_at(host).all(|(id, is_opening)| !is_opening || is_unread(id))
    }

    fn try_to_save(&mut self, host: HostId) {
        let process = self.host(host).process.as_ref().expect("it runs");
        let standing = |id| process.gateways.iter().find_map(|it| it.standing(id));
        let all =
            Vec::from_iter(process.clients.iter().map(|(&id, export)| (id, export.clone(), standing(id))));
        let left_out = Vec::from_iter(all.iter().filter(|it| it.2.is_none()).map(|it| it.0));
        if !left_out.is_empty() || !self.is_settled(host) {
            return left_out.into_iter().for_each(|id| self.leave_out(host, id));
        }
        trace!(self, Events, "{} saves {all:?}", self.host(host).name);
        let (predecessor, deadline) =
            (self.save_gateway(host), self.now() + self.rng.any_scale(self.lease() / 4));
        let succession = self.succession(host);
        for (id, export, standing) in all {
            succession.saved.entry(export).or_default().extend(standing.map(|it| (id, it)));
        }
        (succession.stage, succession.deadline, succession.predecessor) =
            (Stage::Saved, deadline, Some(predecessor));
        self.totals.add_fault(Fault::Succession);
    }

    pub(crate) fn is_settled(&self, host: HostId) -> bool {
        let process = self.host(host).process.as_ref().expect("it runs");
        process.has_read_gateway_inbox() && process.gateways.iter().all(Gateway::is_settled)
    }

    /// The process must be settled.
    pub(crate) fn save_gateway(&mut self, host: HostId) -> Predecessor {
        let (now, session) = (self.now(), *self.host(host).sessions.last().expect("it runs"));
        let process = self.hosts[host.0].process.as_mut().expect("it runs");
        let mut legacy = Legacy::default();
        for gateway in &mut process.gateways {
            legacy.merge(gateway.save(process.clock.read(now)));
        }
        Predecessor { identity: (session, process.clock), legacy: Arc::new(legacy) }
    }

    /// As the daemon does, a successor waits for a view with its exports.
    fn has_caught_up(&self, host: HostId) -> bool {
        let Succession { predecessor, saved, .. } = &self.successions[&host];
        predecessor.as_ref().is_some_and(|it| self.may_inherit(host, &it.legacy, saved.keys()))
    }

    pub(crate) fn may_inherit<'a>(
        &self,
        host: HostId,
        legacy: &Legacy,
        mut exports: impl Iterator<Item = &'a String>,
    ) -> bool {
        let view = self.host(host).process.as_ref().and_then(|it| it.gateway_view.as_ref());
        view.is_some_and(|view| {
            view.position() >= legacy.position() && exports.all(|it| view.covers_export(it))
        })
    }

    fn pass_on(&mut self, host: HostId) {
        let succession = self.succession(host);
        succession.stage = Stage::Inheriting;
        let saved = std::mem::take(&mut succession.saved);
        succession.unanswered.extend(saved.values().flatten().map(|&(id, _)| id));
        let legacy = succession.predecessor.take().expect("it has saved").legacy;
        self.enqueue(host, Input::Gateway(ToGateway::Continue(legacy.clone())));
        for (export, connections) in saved {
            self.enqueue(host, Input::Gateway(ToGateway::Inherit(export, legacy.clone(), connections)));
        }
        self.read_on(host);
    }

    fn call_off(&mut self, host: HostId) {
        trace!(self, Events, "{} goes on without a successor", self.host(host).name);
        self.enqueue(host, Input::Gateway(ToGateway::GoOn));
        self.succession(host).stage = Stage::Inheriting;
        self.read_on(host);
    }

    /// Delivers what need wait no longer, and ends the succession after its last answer.
    fn read_on(&mut self, host: HostId) {
        for input in std::mem::take(&mut self.succession(host).unread) {
            self.enqueue(host, Input::Gateway(input));
        }
        if self.succession(host).unanswered.is_empty() {
            self.successions.remove(&host);
        }
    }

    /// Hangs up on a connection, whose unread requests are lost.
    fn leave_out(&mut self, host: HostId, id: ClientId) {
        self.forget_connection(id);
        self.succession(host).unread.retain(|it| sender(it) != Some(id));
        let close = Input::Gateway(ToGateway::Close(id, paddock_gateway::Ending::Lost));
        self.deliver(host, close);
        self.guests.pending.retain(|_, it| it.client != id);
        let dropped = self.guests.clients.remove(&id);
        self.observations.push_back(dropped.map_or(Observation::HungUp(id), Observation::Dropped));
    }

    fn look_again(&mut self, host: HostId) {
        let (life, delay) = (self.host(host).life(), self.rng.up_to(self.lease() / 64));
        self.queue.after(delay, Scheduled::Succession { host, life });
    }

    fn succession(&mut self, host: HostId) -> &mut Succession {
        self.successions.get_mut(&host).expect("one is under way")
    }
}
