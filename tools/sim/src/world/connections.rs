//! Stands in for a gateway's front end: it knows which connections are alive, and which client processes still run.

use std::collections::{BTreeMap, BTreeSet};

use paddock_gateway::{ClientId, Ending};
use paddock_membership::{Claim, ClientIdentity, Disk, MachineBoot, View};
use paddock_types::DiskId;

use super::{Observation, World};
use crate::host::{HostId, Input, ToGateway};

#[derive(Debug, Default)]
pub(crate) struct Connections {
    by_id: BTreeMap<ClientId, Connection>,
    running: BTreeSet<ClientIdentity>,
    /// The client processes that closed an open disk and ended, each with the gateway process that saw the close.
    closed: BTreeMap<ClientIdentity, (HostId, usize)>,
    /// Clients that have given a connection up. If a gateway notices that only after they have reconnected, it must
    /// assume that they have lost one of several connections, and wait for them even after they close another.
    abandoners: BTreeSet<ClientIdentity>,
    /// The client whose write to each disk was last acknowledged.
    last_writers: BTreeMap<DiskId, ClientIdentity>,
    /// The client that each host last admitted to each disk for writing, whether or not it wrote.
    admitted_writers: BTreeMap<(HostId, DiskId), ClientIdentity>,
}

#[derive(Clone, Copy, Debug)]
struct Connection {
    host: HostId,
    identity: ClientIdentity,
    state: State,
    /// Whether the claim of a migration's destination protected the disk when this connection was admitted.
    met_protected_destination: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum State {
    Opening,
    Open,
    /// Its client has given it up, and the gateway has not noticed.
    Dead,
}

/// A proxy's process whose open files the gateway cannot see.
pub(crate) const UNSEEN_PROXY: ClientIdentity =
    ClientIdentity::Process { boot: MachineBoot(0), pid: u32::MAX };

/// A local program that is neither a hypervisor nor a proxy.
pub(crate) const PLAIN_PROGRAM: ClientIdentity =
    ClientIdentity::Process { boot: MachineBoot(0), pid: u32::MAX - 1 };

/// The identity of a client that is a process of its own, made from the simulator's number for that client.
pub(crate) fn process_identity(number: u64) -> ClientIdentity {
    ClientIdentity::Process { boot: MachineBoot(0), pid: number.try_into().expect("runs are short") }
}

impl World {
    pub(crate) fn connect(&mut self, host: HostId, id: ClientId, export: &str, identity: ClientIdentity) {
        self.connections.by_id.insert(
            id,
            Connection { host, identity, state: State::Opening, met_protected_destination: false },
        );
        self.connections.running.insert(identity);
        self.enqueue(host, Input::Gateway(ToGateway::Open(id, export.into(), identity)));
        self.forget_exited(host, id);
    }

    /// The client closes its connection, and its process ends.
    pub(crate) fn close_connection(&mut self, id: ClientId) {
        let Some(&Connection { host, identity, state, .. }) = self.connections.by_id.get(&id) else { return };
        if state == State::Open
            && !self.connections.abandoners.contains(&identity)
            && self.host(host).process.as_ref().is_some_and(|it| !it.is_leaving)
        {
            self.connections.closed.insert(identity, (host, self.host(host).life()));
        }
        self.end_client(identity);
        // As in the daemon, an open that is withdrawn counts as a lost connection.
        self.end_connection(id, if state == State::Open { Ending::Closed } else { Ending::Lost });
    }

    /// The gateway learns that a connection is over.
    pub(crate) fn end_connection(&mut self, id: ClientId, ending: Ending) {
        if let Some(Connection { host, .. }) = self.connections.by_id.remove(&id) {
            self.forget_exited(host, id);
            self.enqueue(host, Input::Gateway(ToGateway::Close(id, ending)));
        }
    }

    /// The client gives a connection up without the gateway noticing.
    pub(crate) fn abandon_connection(&mut self, id: ClientId) {
        if let Some(connection) = self.connections.by_id.get_mut(&id) {
            connection.state = State::Dead;
            self.connections.abandoners.insert(connection.identity);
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

    pub(crate) fn is_connected(&self, identity: ClientIdentity) -> bool {
        self.connections.by_id.values().any(|connection| connection.identity == identity)
    }

    /// Whether the disk's writer on this host is a client that still runs, and not this connection's.
    pub(super) fn has_other_writer(&self, host: HostId, disk: Option<&Disk>, id: ClientId) -> bool {
        let claim = disk.and_then(|disk| disk.ownership.claim_of(self.host(host).gateway()));
        let Connections { by_id, running, .. } = &self.connections;
        claim.and_then(|claim| claim.writer).is_some_and(|writer| {
            running.contains(&writer) && by_id.get(&id).is_some_and(|it| it.identity != writer)
        })
    }

    pub(super) fn note_writer(&mut self, disk: DiskId, id: ClientId) {
        let Connections { by_id, last_writers, .. } = &mut self.connections;
        last_writers.extend(by_id.get(&id).map(|connection| (disk, connection.identity)));
    }

    pub(super) fn note_admission(&mut self, disk: DiskId, id: ClientId, may_write: bool) {
        let Some(&Connection { host, identity, .. }) = self.connections.by_id.get(&id) else { return };
        let view = self.host(host).process.as_ref().and_then(|process| process.gateway_view.as_ref());
        let is_protected =
            view.and_then(|view| view.disk(disk)?.ownership.destination()).is_some_and(Claim::protects);
        self.connections.by_id.entry(id).and_modify(|it| it.met_protected_destination = is_protected);
        if may_write {
            self.connections.admitted_writers.insert((host, disk), identity);
        }
    }

    /// Whether this host is a migration's source that its writer has left, perhaps for the destination. That must be
    /// another client than this connection's, and the destination's hold must have lasted until this one was admitted.
    pub(super) fn has_writer_left(&self, host: HostId, disk: Option<&Disk>, id: ClientId) -> bool {
        let Connections { by_id, last_writers, admitted_writers, .. } = &self.connections;
        let Some(connection) = by_id.get(&id).filter(|it| it.met_protected_destination) else { return false };
        let disk = disk.filter(|disk| {
            let writers = [last_writers.get(&disk.id), admitted_writers.get(&(host, disk.id))];
            !writers.contains(&Some(&connection.identity))
        });
        let ownership = disk.map(|disk| &disk.ownership).filter(|it| it.destination().is_some());
        let source = ownership.and_then(|it| it.owner());
        source.is_some_and(|it| it.host() == self.host(host).gateway() && it.writer.is_none())
    }

    pub(crate) fn has_dead_connection(&self, host: HostId) -> bool {
        self.connections
            .by_id
            .values()
            .any(|connection| (connection.host, connection.state) == (host, State::Dead))
    }

    pub(crate) fn end_client(&mut self, identity: ClientIdentity) {
        self.connections.running.remove(&identity);
        for host in Vec::from_iter(self.running()) {
            self.report_exits(host, &self.head().clone());
        }
    }

    /// A gateway watches the processes that it awaits or that are barred, and so learns of their ends.
    pub(super) fn report_exits(&mut self, host: HostId, view: &View) {
        let Some(process) = &self.host(host).process else { return };
        for absent in view.perhaps_absent_clients(process.attachment) {
            if absent.client.is_process() && !self.connections.running.contains(&absent.client) {
                self.enqueue(host, Input::Gateway(ToGateway::ClientExited(absent.export, absent.client)));
            }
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

    pub(super) fn lose_connections(&mut self, host: HostId) {
        self.connections.by_id.retain(|_, connection| connection.host != host);
    }

    /// Describes a client that has closed and is still listed in a claim or a bar, although the gateway that saw it
    /// close still runs.
    pub(crate) fn unreleased(&self) -> Option<String> {
        let head = self.head();
        let has_closed = |client: &&ClientIdentity| {
            let closed = self
                .connections
                .closed
                .get(client)
                .filter(|_| matches!(client, ClientIdentity::Process { .. }));
            closed.is_some_and(|&(host, life)| self.host(host).is_running() && self.host(host).life() == life)
        };
        for disk in head.disks() {
            let mut listed = Vec::from_iter(disk.ownership.claims().flat_map(|claim| &claim.clients));
            for host in &self.hosts {
                if let Some(bar) = head.bar(&disk.name, host.gateway()) {
                    listed.extend(&bar.clients);
                }
            }
            if let Some(client) = listed.into_iter().find(has_closed) {
                return Some(format!("{} still lists {client:?}, which has closed it", disk.name));
            }
        }
        None
    }

    fn forget_exited(&mut self, host: HostId, client: ClientId) {
        let running = self.connections.running.clone();
        self.enqueue(host, Input::Gateway(ToGateway::ForgetExited { client, running }));
    }
}
