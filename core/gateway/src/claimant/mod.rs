//! This host's side of one disk's [`Ownership`](paddock_membership::Ownership). A claimant keeps the host's
//! claim in step with the gateway's connections, admits and refuses those, and fences them when the claim is
//! lost. `docs/ownership.md` has the rules. A snapshot that is being read has a claimant too.
//!
//! The claim lists clients, and not connections, because it must outlast both a broken connection and this
//! process. A listed client that has no connection is *awaited*: the host keeps the disk for it. One client
//! is the claim's *writer*, and the others may only read, so that two guests never write one disk.
//!
//! A hypervisor may have several connections to one disk, each of which reconnects only when it is next used. So one
//! that has lost a connection stays awaited until its process ends, whatever it opens or closes meanwhile.
//!
//! A proxy can be restarted under its guest. So a connection through one counts for two clients: the proxy's process,
//! and [whoever is behind it](ClientIdentity::Proxied).
//!
//! A claimant goes by the export's name, because that is what a client reconnects to, and because a removed
//! disk's clients stay barred from the next disk of that name.

mod admission;
mod exclusion;
mod writer;

use std::collections::BTreeSet;
use std::iter;

use paddock_membership::{
    Bar, Claim, ClientIdentity, ClientList, Event, ExportStatus, Hold, Presence, SnapshotId, View,
};
use paddock_types::{DiskId, GatewayId, Generation, Position, Time};

use self::admission::Opening;
pub(crate) use self::admission::{Admission, ExportId};
use crate::attachment::proposals::Proposals;
use crate::context::Context;
use crate::{ClientId, ClientKind, Ending};

#[derive(Debug)]
pub(crate) struct Claimant {
    name: String,
    connections: Vec<Connection>,
    /// Clients in the host's claim or bar that have lost a connection, and may come back.
    awaited: BTreeSet<ClientIdentity>,
    /// Clients whose process is known to have ended.
    exited: BTreeSet<ClientIdentity>,
    /// The awaited clients whose last connection the network broke, in the order in which it did.
    unreachable: Vec<ClientIdentity>,
    /// The serial of the latest connection.
    serial: u64,
    /// The export, and its version, for which a list of clients was last proposed. That proposal may be
    /// logged at any time until the version changes. If the claimant were dropped before then, it could leave
    /// a claim that nobody releases.
    listed_under: Option<(DiskId, Option<SnapshotId>, Position)>,
    proposals: Proposals,
}

#[derive(Debug)]
struct Connection {
    id: ClientId,
    identity: ClientIdentity,
    state: ConnectionState,
    arrived: Time,
    kind: ClientKind,
    /// The snapshot since which it wants to know the changes, if it has asked for a dirty bitmap.
    base: Option<String>,
    /// That snapshot's generation, once the connection has been admitted.
    changes_since: Option<Generation>,
    /// It came or wrote while its client was awaited. That client may have lost another, which is not back yet.
    is_comeback: bool,
    /// False once the connection has been admitted only to read, or its client has closed it.
    may_write: bool,
    has_written: bool,
}

impl Connection {
    /// Whether it may write for a client that is behind a proxy, and that has no identity of its own.
    fn is_proxied(&self) -> bool {
        self.kind == ClientKind::Proxy && self.identity.is_process() && self.may_write
    }

    /// The clients that it counts for.
    fn clients(&self) -> impl Iterator<Item = ClientIdentity> + use<> {
        iter::once(self.identity).chain(self.is_proxied().then_some(ClientIdentity::Proxied))
    }

    fn is_of_any(&self, clients: &[ClientIdentity]) -> bool {
        self.clients().any(|client| clients.contains(&client))
    }
}

#[derive(Debug)]
enum ConnectionState {
    Opening(Opening),
    /// Admitted under the claim that began at this position.
    Open(Position),
    /// That claim has ended. Every request fails until the client closes.
    Fenced,
}

/// What the host's clients need of the disk's attachment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Demand {
    #[default]
    None,
    /// A connection is about to be admitted.
    Opening,
    Open,
}

impl Claimant {
    /// This process has no connection to the disk yet, so every client that the state names is awaited.
    pub(crate) fn new(cx: &Context, name: String) -> Self {
        let mut awaited = BTreeSet::from_iter(barred_clients(cx, &name).iter().copied());
        let mut unreachable = Vec::new();
        if let Some(claim) = cx.view.export_status(&name, cx.me.gateway).and_then(|status| status.claim) {
            awaited.extend(&claim.clients);
            unreachable.extend(claim.unreachable_clients());
        }
        let (connections, exited, proposals) = Default::default();
        Self { name, connections, awaited, exited, unreachable, serial: 0, listed_under: None, proposals }
    }

    pub(crate) fn connect(
        &mut self,
        now: Time,
        serial: u64,
        id: ClientId,
        identity: ClientIdentity,
        kind: ClientKind,
        base: Option<&str>,
    ) {
        self.serial = serial;
        let state = ConnectionState::Opening(Opening::new(now, serial));
        self.connections.push(Connection {
            id,
            identity,
            state,
            arrived: now,
            kind,
            base: base.map(str::to_owned),
            changes_since: None,
            is_comeback: false,
            may_write: true,
            has_written: false,
        });
    }

    pub(crate) fn disconnect(&mut self, id: ClientId, ending: Ending) {
        for connection @ Connection { identity, .. } in self.connections.extract_if(.., |it| it.id == id) {
            if ending != Ending::Closed && !matches!(connection.state, ConnectionState::Opening(_)) {
                self.awaited.extend(connection.clients());
                self.unreachable.retain(|&client| client != identity);
                if ending == Ending::Broken && !identity.is_process() {
                    self.unreachable.push(identity);
                }
            }
        }
    }

    pub(crate) fn note_closing(&mut self, id: ClientId) {
        if let Some(connection) = self.connections.iter_mut().find(|connection| connection.id == id) {
            connection.may_write = false;
        }
    }

    /// Only a write counts as an awaited client's comeback. Several clients may share an address or a proxy, so a tool
    /// that merely reads from there must not pass for the guest.
    pub(crate) fn note_write(&mut self, cx: &Context, id: ClientId) {
        if let Some(connection) = self.connections.iter_mut().find(|connection| connection.id == id) {
            connection.has_written = true;
            connection.is_comeback |= connection.clients().any(|client| self.awaited.contains(&client));
            if !connection.kind.is_local_hypervisor(connection.identity) {
                self.awaited.remove(&connection.identity);
            }
            self.note_proxied_comeback(cx);
        }
    }

    /// Call this when the writer has come back. While a proxied client is awaited, only a proxy can be the writer.
    fn note_proxied_comeback(&mut self, cx: &Context) {
        if !barred_clients(cx, &self.name).contains(&ClientIdentity::Proxied) {
            self.awaited.remove(&ClientIdentity::Proxied);
        }
    }

    pub(crate) fn awaited(&self) -> impl Iterator<Item = ClientIdentity> {
        self.awaited.iter().copied()
    }

    pub(crate) fn note_exit(&mut self, identity: ClientIdentity) {
        if self.awaited.remove(&identity) {
            self.exited.insert(identity);
        }
    }

    pub(crate) fn changes_since(&self, id: ClientId) -> Option<Generation> {
        self.connections.iter().find(|connection| connection.id == id)?.changes_since
    }

    pub(crate) fn open_connections(&self) -> impl Iterator<Item = ClientId> {
        self.connections.iter().filter(|it| matches!(it.state, ConnectionState::Open(..))).map(|it| it.id)
    }

    /// Whether nothing is to be done until the disk, its bar or a connection changes.
    pub(crate) fn is_steady(&self) -> bool {
        self.proposals.is_empty()
            && !self.connections.iter().any(|it| matches!(it.state, ConnectionState::Opening(_)))
    }

    /// Whether the cluster's state records all that this claimant knows, so that the claimant can be dropped.
    pub(crate) fn is_unused(&self, cx: &Context) -> bool {
        self.connections.is_empty() && self.client_list(cx).is_none() && self.proposals.is_empty()
    }

    /// Whether the export's claim or this host's bar has changed since the `earlier` view. Nothing else
    /// concerns a claimant that is steady.
    pub(crate) fn has_changed_since(&self, cx: &Context, earlier: &View) -> bool {
        let (name, host) = (&self.name, cx.me.gateway);
        let version =
            |view: &View| view.export_status(name, host).map(|it| (it.disk.id, it.snapshot, it.version));
        version(earlier) != version(&cx.view) || earlier.bar(name, host) != cx.view.bar(name, host)
    }

    /// Takes in what the view says of the host's claim. Returns the connections that are fenced by it.
    pub(crate) fn observe(&mut self, cx: &Context) -> Vec<ClientId> {
        let claim = self.status(cx).and_then(|status| status.claim);
        let current = claim.filter(|claim| claim.by == cx.me).map(|claim| claim.since);
        let mut fenced = Vec::new();
        for connection in &mut self.connections {
            if let ConnectionState::Open(since) = connection.state
                && current != Some(since)
            {
                connection.state = ConnectionState::Fenced;
                fenced.push(connection.id);
            }
        }
        // If an earlier process of this host listed these clients, this process has not seen them close, and
        // so awaits them.
        let claimed = claim.map_or(&[][..], |claim| &claim.clients);
        if current.is_none() {
            self.awaited.extend(claimed.iter().filter(|client| !self.exited.contains(client)));
        }
        if let Some(bar) = cx.view.bar(&self.name, cx.me.gateway).filter(|bar| bar.session != cx.me.session) {
            self.awaited.extend(bar.clients.iter().filter(|client| !self.exited.contains(client)));
        }
        let barred = barred_clients(cx, &self.name);
        self.awaited.retain(|client| claimed.contains(client) || barred.contains(client));
        self.awaited.retain(|client| !client.is_copy());
        self.exited.retain(|client| claimed.contains(client) || barred.contains(client));
        // Once its proxy has ended too, nothing can show whether that client still runs.
        if !self.unreachable.contains(&ClientIdentity::Proxied) {
            self.unreachable.push(ClientIdentity::Proxied);
        }
        self.unreachable.retain(|client| self.awaited.contains(client));
        fenced
    }

    pub(crate) fn demand(&self, cx: &Context) -> Demand {
        let may_claim = self.status(cx).is_some_and(|status| status.obstacle.is_none());
        let demands = self.listed_connections(cx).map(|connection| match connection.state {
            ConnectionState::Open(..) => Demand::Open,
            _ if may_claim => Demand::Opening,
            _ => Demand::None,
        });
        demands.max().unwrap_or_default()
    }

    /// Proposes whatever brings the cluster's state into line with the connections. Returns when to do so
    /// again.
    ///
    /// The disk is released only once it `is_quiesced`. Otherwise its next owner would find it unclean
    /// (unclean-disk rule).
    pub(crate) fn propose(&mut self, cx: &mut Context, is_quiesced: bool) -> Option<Time> {
        let list = self.client_list(cx).filter(|list| is_quiesced || !list.clients.is_empty());
        if let Some(list) = &list {
            self.listed_under = Some((list.disk, list.snapshot, list.replaces));
        }
        let mut events = Vec::from_iter(list.map(|list| Event::Clients(Box::new(list))));
        events.extend(self.closed_barred_clients(cx));
        events.extend(self.probe(cx));
        self.proposals.want(cx, events);
        self.proposals.deadline()
    }

    /// The list that the host's claim should have, unless it has that already.
    fn client_list(&self, cx: &Context) -> Option<ClientList> {
        let ExportStatus { disk, snapshot, version, claim, obstacle: None } = self.status(cx)? else {
            return None;
        };
        let claimed = claim.map_or(&[][..], |claim| &claim.clients);
        let mut clients = BTreeSet::from_iter(self.listed_connections(cx).flat_map(Connection::clients));
        clients.retain(|&client| client != ClientIdentity::Proxied || snapshot.is_none());
        let has_connections = !clients.is_empty();
        let replaced =
            if snapshot.is_some() { self.readers_to_replace(&clients, claimed) } else { self.to_replace(cx) };
        let mut unreachable = self.unreachable.clone();
        unreachable.retain(|it| !clients.contains(it));
        clients.extend(
            claimed.iter().filter(|client| self.awaited.contains(client) && !replaced.contains(client)),
        );
        unreachable.retain(|it| clients.contains(it));
        let presence = if has_connections {
            Presence::Connected
        } else if clients.len() == unreachable.len() {
            Presence::Unreachable
        } else {
            Presence::Awaited
        };
        let writer = self.writer(cx);
        let is_current = claim.is_none_or(|claim| {
            let is_as_listed = (claim.presence, claim.writer) == (presence, writer)
                && claim.unreachable_clients().eq(&unreachable);
            if has_connections {
                is_as_listed && claim.by == cx.me && claim.serial >= self.serial
            } else {
                // A gateway that is stopping need not report its connections as gone, because its goodbye
                // starts the hold.
                is_as_listed || claim.by != cx.me || cx.is_stopping
            }
        });
        let is_settled = self.listed_under != Some((disk.id, snapshot, version));
        if is_current && is_settled && clients.iter().eq(BTreeSet::from_iter(claimed)) {
            return None;
        }
        clients.retain(|client| !unreachable.contains(client));
        Some(ClientList {
            disk: disk.id,
            snapshot,
            by: cx.me,
            replaces: version,
            serial: self.serial,
            unreachable: unreachable.len(),
            clients: unreachable.into_iter().chain(clients).collect(),
            writer,
            presence,
            replaced: replaced.into(),
        })
    }

    /// The unreachable clients that a new client takes the disk from, as one on another host would once the
    /// hold has expired. The list that names the new client bars them.
    fn to_replace(&self, cx: &Context) -> Vec<ClientIdentity> {
        let claim = self.status(cx).and_then(|status| status.claim);
        let Some(claim) = claim.filter(|claim| claim.hold == Hold::Expired) else { return Vec::new() };
        let present = BTreeSet::from_iter(self.listed_connections(cx).flat_map(Connection::clients));
        if present.iter().all(|client| claim.clients.contains(client)) {
            return Vec::new();
        }
        let absent = self.unreachable.iter().copied().filter(|client| !present.contains(client));
        absent.filter(|client| claim.clients.contains(client)).collect()
    }

    /// The awaited readers of a snapshot for which its claim has no more room. A reader that has named itself and is
    /// then killed is awaited for good, and no command takes a snapshot from it. Those that have been gone longest
    /// go first, and those that may merely be idle last.
    fn readers_to_replace(
        &self,
        present: &BTreeSet<ClientIdentity>,
        claimed: &[ClientIdentity],
    ) -> Vec<ClientIdentity> {
        let mut absent =
            Vec::from_iter(self.awaited.difference(present).copied().filter(|it| claimed.contains(it)));
        let excess = (present.len() + absent.len()).saturating_sub(Claim::MAX_CLIENTS);
        absent.sort_by_cached_key(|client| self.unreachable.iter().take_while(|&it| it != client).count());
        absent.into_iter().filter(|client| client.is_named()).take(excess).collect()
    }

    fn status<'a>(&self, cx: &'a Context) -> Option<ExportStatus<'a>> {
        cx.view.export_status(&self.name, cx.me.gateway)
    }

    /// The claim of a migration's target, if that keeps this client from joining the source's claim.
    fn conflicting_claim<'a>(&self, cx: &'a Context, client: ClientIdentity) -> Option<&'a Claim> {
        let disk = cx.view.disk_named(&self.name)?;
        let rival = disk.ownership.conflicting_claim(cx.me.gateway, client)?;
        // The state may still count a connection that has just closed.
        let is_open = |it: &Connection| it.may_write && matches!(it.state, ConnectionState::Open(_));
        let has_guest = cx.view.connected_owner(disk).is_some()
            && disk.ownership.owner()?.writer.is_some_and(|writer| self.connections_of(writer).any(is_open));
        (rival.protects() && !has_guest).then_some(rival)
    }

    /// The connections that belong in the host's claim.
    fn listed_connections<'a>(&'a self, cx: &'a Context) -> impl Iterator<Item = &'a Connection> {
        let barred = barred_clients(cx, &self.name);
        self.connections.iter().filter(|connection| match connection.state {
            ConnectionState::Opening(_) => {
                !connection.is_of_any(barred)
                    && self.barred_elsewhere(cx, connection).is_none()
                    && self.conflicting_claim(cx, connection.identity).is_none()
                    && self.exclusion(cx, connection.id, connection.identity).is_none()
            }
            ConnectionState::Open(..) => true,
            ConnectionState::Fenced => false,
        })
    }

    /// Another host whose bar keeps this connection out. A client that has named itself is the same at every gateway,
    /// and its proxy may lead it to any. A hypervisor may find a gateway of another name at its socket.
    fn barred_elsewhere(&self, cx: &Context, connection: &Connection) -> Option<GatewayId> {
        let is_one_guest = connection.identity.is_named() || connection.kind == ClientKind::Hypervisor;
        cx.view.barred_elsewhere(&self.name, cx.me.gateway, connection.identity).filter(|_| is_one_guest)
    }

    fn closed_barred_clients(&self, cx: &Context) -> Vec<Event> {
        let host = cx.me.gateway;
        let Some(&Bar { since, ref clients, .. }) = cx.view.bar(&self.name, host) else { return Vec::new() };
        let closed = clients.iter().filter(|&&client| !self.stays_barred(cx, client));
        closed
            .map(|&client| Event::BarredClientClosed { name: self.name.clone(), host, since, client })
            .collect()
    }

    /// A barred client stays so for as long as it could reconnect, which a client with several connections
    /// can do while one of them is still open. There are two exceptions, for programs that serve one guest
    /// after another:
    ///
    /// - If an admin is migrating the disk back here, a process that opens it beside its fenced connection is
    ///   the intended target. That does not go for whoever is behind a proxy, who may come back through another.
    /// - If an admin has said that the old guests have stopped, a process that is neither a hypervisor nor a
    ///   relay is not waited for once it opens the disk again. Its old guest may have ended while it had no
    ///   connection to close.
    fn stays_barred(&self, cx: &Context, client: ClientIdentity) -> bool {
        let is_destination =
            cx.view.disk_named(&self.name).is_some_and(|it| it.ownership.is_destination(cx.me.gateway));
        let is_readmitted = cx.view.bar(&self.name, cx.me.gateway).is_some_and(|bar| bar.is_readmitted);
        let is_fenced = self.connections_of(client).any(|it| matches!(it.state, ConnectionState::Fenced));
        let opening = self.connections_of(client).find(|it| matches!(it.state, ConnectionState::Opening(_)));
        let opens_anew = is_destination && client.is_process() && opening.is_some();
        let has_new_guest = is_readmitted
            && opening.is_some_and(|it| matches!(it.kind, ClientKind::Other | ClientKind::SharedWriter));
        (self.awaited.contains(&client) && !has_new_guest) || (is_fenced && !opens_anew)
    }

    /// Whether the connection could stand for one that its client has lost.
    fn may_be_reconnection(&self, connection: &Connection) -> bool {
        connection.clients().any(|client| {
            self.awaited.contains(&client) || self.connections_of(client).any(|it| it.is_comeback)
        })
    }

    fn connections_of(&self, client: ClientIdentity) -> impl Iterator<Item = &Connection> {
        self.connections.iter().filter(move |it| it.is_of_any(&[client]))
    }

    /// `may_submit` says whether the gateway takes a connection's requests.
    pub(crate) fn check_invariants(&self, cx: &Context, may_submit: impl Fn(ClientId) -> bool) {
        for connection in &self.connections {
            let is_open = matches!(connection.state, ConnectionState::Open(_));
            assert_eq!(
                may_submit(connection.id),
                is_open,
                "exactly the open connections may submit requests"
            );
        }
        let mut open = self.connections.iter().filter_map(|connection| match connection.state {
            ConnectionState::Open(since) => Some(since),
            ConnectionState::Opening(_) | ConnectionState::Fenced => None,
        });
        let claim = self.status(cx).and_then(|status| status.claim).filter(|claim| claim.by == cx.me);
        assert!(
            open.all(|since| claim.is_some_and(|claim| claim.since == since)),
            "a connection has outlived its claim"
        );
    }
}

fn barred_clients<'a>(cx: &'a Context, name: &str) -> &'a [ClientIdentity] {
    cx.view.bar(name, cx.me.gateway).map_or(&[], |bar| &bar.clients)
}
