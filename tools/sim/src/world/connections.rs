//! Stands in for a gateway's front end: it knows which connections are alive, and which client processes still run.

use std::collections::{BTreeMap, BTreeSet};

use paddock_gateway::{Arrival, ClientId, Ending, Fate, Standing};
use paddock_membership::{Key, Origin, OwnerEvent, Process, Program, Uptime, View};

use paddock_types::{DiskId, Position, Time};

use super::{Observation, World};
use crate::host::{HostId, Input, ToGateway};

#[derive(Debug, Default)]
pub(crate) struct Connections {
    by_id: BTreeMap<ClientId, Connection>,
    processes: Processes,
    /// The hypervisors that were started to receive or to restore a guest.
    loaders: BTreeSet<Process>,
    /// Where the clients without a process connect from. `Unknown` stands for the Unix socket.
    origin: Origin,
    /// When each host first saw each era.
    eras_seen: BTreeMap<(HostId, Position), Uptime>,
}

/// What the hosts can tell of their clients' processes at one moment.
#[derive(Clone, Debug, Default)]
pub(crate) struct Processes {
    /// Each counts as started at its first connection.
    running: BTreeMap<Process, Uptime>,
    /// The clients whose host's name has gone to another boot.
    of_other_boots: BTreeSet<(HostId, Key)>,
}

#[derive(Clone, Debug)]
struct Connection {
    host: HostId,
    export: String,
    key: Key,
    state: State,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum State {
    Opening,
    Open,
    /// Its client has given it up, and the gateway has not noticed.
    Dead,
}

/// A local program that is no hypervisor.
pub(crate) const PLAIN_PROGRAM: Key =
    Key::Process(Process { boot: 0, pid: u32::MAX, started: 0 }, Program::AtSocket(0));

/// The key of a hypervisor, made from the simulator's number for that client.
pub(crate) fn process_key(number: u64) -> Key {
    Key::vm(Process { boot: 0, pid: 1, started: number })
}

/// The key of a client that names itself with this number.
pub(crate) fn name_key(number: u64) -> Key {
    Key::named(u128::from(number).to_le_bytes())
}

impl Processes {
    pub(crate) fn fate_of(&self, host: HostId, key: Key) -> Fate {
        if self.of_other_boots.contains(&(host, key)) {
            Fate::OfAnotherBoot
        } else if key.process().is_some_and(|it| !self.running.contains_key(&it)) {
            Fate::Ended
        } else {
            Fate::Unknown
        }
    }
}

impl World {
    pub(crate) fn connect(&mut self, host: HostId, id: ClientId, export: &str, key: Key) {
        self.acknowledge_loss_for(host, export, key);
        self.connections
            .by_id
            .insert(id, Connection { host, export: export.into(), key, state: State::Opening });
        let now = self.uptime();
        let started = key.process().map(|it| *self.connections.processes.running.entry(it).or_insert(now));
        let is_loading = key.process().is_some_and(|it| self.connections.loaders.contains(&it));
        let (address, kernel_boot) = match self.connections.origin {
            Origin::Address(address) if started.is_none() => (Some(address), None),
            Origin::Kernel(boot) if started.is_none() => (None, Some(boot)),
            _ => (None, None),
        };
        self.tell_fates(host, export.into());
        self.enqueue(
            host,
            Input::Gateway(ToGateway::Open(
                id,
                export.into(),
                key,
                Arrival { is_loading, runs_guest: key.process().is_some(), started, address, kernel_boot },
            )),
        );
    }

    /// Gives the host's process its predecessor's connections to one disk, and returns their new ids.
    pub(crate) fn inherit(
        &mut self,
        host: HostId,
        (disk, export): (DiskId, &str),
        legacy: std::sync::Arc<paddock_gateway::Legacy>,
        standings: Vec<Standing>,
    ) -> Vec<ClientId> {
        let mut connections = Vec::new();
        for standing in standings {
            let (key, state) = (standing.key, State::Opening);
            let id = self.guests.open(host, disk, Some(key));
            self.connections.by_id.insert(id, Connection { host, export: export.into(), key, state });
            connections.push((id, standing));
        }
        let ids = connections.iter().map(|&(id, _)| id).collect();
        self.enqueue(host, Input::Gateway(ToGateway::Inherit(export.into(), legacy, connections)));
        ids
    }

    pub(crate) fn connect_from(&mut self, origin: Origin) {
        self.connections.origin = origin;
    }

    /// Says that the key's process is started to load a guest that has run before.
    pub(crate) fn start_loader(&mut self, key: Key) {
        self.connections.loaders.extend(key.process());
    }

    fn uptime(&self) -> Uptime {
        Uptime {
            boot: 0,
            ticks: (self.now() - Time::ZERO).as_nanos().try_into().expect("no run lasts for centuries"),
        }
    }

    /// The client closes its connection, and its process ends.
    pub(crate) fn close_connection(&mut self, id: ClientId) {
        let Some(&Connection { key, state, .. }) = self.connections.by_id.get(&id) else { return };
        self.end_client(key);
        // As in the daemon, an open that is withdrawn counts as a lost connection.
        self.end_connection(id, if state == State::Open { Ending::Closed } else { Ending::Lost });
    }

    /// The gateway learns that a connection is over.
    pub(crate) fn end_connection(&mut self, id: ClientId, ending: Ending) {
        if let Some(Connection { host, export, .. }) = self.connections.by_id.remove(&id) {
            self.enqueue(host, Input::Gateway(ToGateway::Close(id, ending)));
            self.tell_fates(host, export);
        }
    }

    /// The client has closed its connection, and the gateway keeps that for its last requests.
    pub(crate) fn begin_closing_connection(&mut self, id: ClientId) {
        self.hang_up_on_gateway(id);
        if let Some(&Connection { host, .. }) = self.connections.by_id.get(&id) {
            self.enqueue(host, Input::Gateway(ToGateway::BeginClosing(id)));
        }
    }

    /// The client gives a connection up without the gateway noticing.
    pub(crate) fn abandon_connection(&mut self, id: ClientId) {
        if let Some(connection) = self.connections.by_id.get_mut(&id) {
            connection.state = State::Dead;
        }
    }

    /// The client gives a connection up, and the gateway sees that ahead of the requests that it has yet to read.
    pub(crate) fn hang_up_on_gateway(&mut self, id: ClientId) {
        self.abandon_connection(id);
        if let Some(&Connection { host, .. }) = self.connections.by_id.get(&id) {
            self.enqueue(host, Input::Gateway(ToGateway::HangUp(id)));
        }
    }

    pub(crate) fn has_connection(&self, id: ClientId) -> bool {
        self.connections.by_id.contains_key(&id)
    }

    pub(crate) fn is_connected(&self, key: Key) -> bool {
        self.connections.by_id.values().any(|connection| connection.key == key)
    }

    pub(crate) fn end_client(&mut self, key: Key) {
        if let Some(process) = key.process() {
            self.connections.processes.running.remove(&process);
        }
        for host in Vec::from_iter(self.running()) {
            self.report_fates(host, &self.head().clone());
        }
    }

    /// From now on the host's gateway is of another boot than this client, which may well run on.
    pub(crate) fn leave_in_other_boot(&mut self, host: HostId, key: Key) {
        self.connections.processes.of_other_boots.insert((host, key));
    }

    /// A gateway watches the processes that the state names, and so learns of their ends.
    pub(super) fn report_fates(&mut self, host: HostId, view: &View) {
        let Some(process) = &self.host(host).process else { return };
        for watched in view.watched_keys(process.attachment) {
            if self.connections.processes.fate_of(host, watched.key) != Fate::Unknown {
                self.tell_fates(host, watched.export);
            }
        }
    }

    /// A gateway logs when it first sees an era.
    pub(super) fn report_era(&mut self, host: HostId, view: &View) {
        let gateway = self.host(host).gateway();
        if let Some(era) = view.unseen_era(gateway) {
            let now = self.uptime();
            let at = *self.connections.eras_seen.entry((host, era)).or_insert(now);
            self.enqueue(host, Input::propose(OwnerEvent::EraSeen { host: gateway, era, at }.into()));
        }
    }

    pub(super) fn note_opened(&mut self, id: ClientId, is_admitted: bool) {
        let Some(connection) = self.connections.by_id.get_mut(&id) else { return };
        if !is_admitted {
            self.end_connection(id, Ending::Lost);
        } else if connection.state == State::Opening {
            connection.state = State::Open;
        }
    }

    /// The gateway hangs up on a connection.
    pub(super) fn hang_up_on_client(&mut self, id: ClientId) {
        self.end_connection(id, Ending::Lost);
        self.observations.push_back(Observation::HungUp(id));
    }

    /// Whether the client still uses the connection.
    pub(super) fn is_in_use(&self, id: ClientId) -> bool {
        self.connections.by_id.get(&id).is_some_and(|connection| connection.state != State::Dead)
    }

    /// The host's connections, and whether each still awaits the answer to its open.
    pub(super) fn connections_at(&self, host: HostId) -> impl Iterator<Item = (ClientId, bool)> {
        let own = self.connections.by_id.iter().filter(move |(_, it)| it.host == host);
        own.map(|(&id, it)| (id, it.state == State::Opening))
    }

    pub(super) fn forget_connection(&mut self, id: ClientId) {
        self.connections.by_id.remove(&id);
    }

    pub(super) fn lose_connections(&mut self, host: HostId) {
        self.connections.by_id.retain(|_, connection| connection.host != host);
    }

    /// Describes a process that has ended, and that the state still names although its host's gateway runs.
    pub(crate) fn unreleased(&self) -> Option<String> {
        self.running().find_map(|host| {
            let mut watched =
                self.head().watched_keys(self.host(host).process.as_ref()?.attachment).into_iter();
            let ended = watched.find(|it| self.connections.processes.fate_of(host, it.key) == Fate::Ended)?;
            Some(format!("{} still lists {:?}, which has ended", ended.export, ended.key))
        })
    }

    fn tell_fates(&mut self, host: HostId, export: String) {
        self.enqueue(host, Input::Gateway(ToGateway::Fates(export, self.connections.processes.clone())));
    }
}
