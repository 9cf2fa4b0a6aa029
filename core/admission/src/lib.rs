//! Admits, refuses and fences this gateway's connections to one export, and tells the cluster what becomes of their
//! keys. [`paddock_membership::Owners`] has the rule, and [`KeyState::after`] every transition.
//!
//! The state records keys and not connections, because it must outlast both a broken connection and this process. What
//! only this process knows is whether a client has ever *lost* a connection. One that has not is done when it closes.
//! One that has may have another connection that reconnects only when it is next used, so its close proves nothing.
//! A key that the state knew before this process did has lost one.

mod arrival;
mod decision;
mod evidence;
mod replacement;
mod report;
mod succession;
mod unseen;

use std::collections::{BTreeMap, BTreeSet};

use paddock_membership::{
    Attachment, BitmapBase, Excerpt, ExportStatus, Key, KeyState, ONE_WRITER, Revocation, Role, SnapshotId,
    Step,
};
use paddock_types::{DiskId, Generation, Position, Time};

pub use self::arrival::Arrival;
use self::decision::Opening;
pub use self::decision::{Admission, ExportId};
use self::replacement::Replacements;
pub use self::succession::Admitted;
use paddock_gateway_types::Context;
use paddock_gateway_types::Proposals;
use paddock_gateway_types::{ClientId, Ending, Fate, OpenError};

/// Goes by the export's name, because that is what a client reconnects to.
#[derive(Debug)]
pub struct Admissions {
    name: String,
    /// The connections that wait for a view which covers the name, each with its key and the base that it has named.
    newcomers: Vec<(ClientId, Key, Option<String>, Arrival)>,
    /// In the order of their arrival.
    connections: Vec<Connection>,
    /// Every key with a connection, and those of which the state has yet to hear something.
    clients: BTreeMap<Key, Client>,
    /// The serial of the latest connection.
    serial: u64,
    /// The export, and its version, for which a report was last proposed. That may be logged at any time until the
    /// version changes. If this were dropped before then, it could leave an attachment that nobody ends.
    reported_under: Option<(DiskId, Option<SnapshotId>, Position)>,
    proposals: Proposals,
}

#[derive(Debug)]
struct Connection {
    id: ClientId,
    shown: Key,
    /// As the export's records have it.
    key: Key,
    arrival: Arrival,
    /// It has reconnected, or a loaded guest could have got the export with it.
    may_load: bool,
    serial: u64,
    /// It takes the place of a connection that the state knows of, and so needs no report of its own.
    is_reported: bool,
    /// It is a standby on its writer's host, and has a write waiting.
    wants_disk: bool,
    /// An operator has said that it is no second client with an unseen writer's key.
    is_vouched_for: bool,
    /// The predecessor of this process has admitted it.
    is_inherited: bool,
    /// It has ended, or an operator has vouched for a newer one.
    is_given_up: bool,
    /// See [`Admissions::note_closed_socket`].
    has_closed_socket: bool,
    /// See [`Admissions::note_orderly_end`].
    has_ended_in_order: bool,
    state: ConnectionState,
    arrived: Time,
    /// The snapshot since which it wants to know the changes, if it has asked for a dirty bitmap.
    base: Option<String>,
    /// What that name meant when the connection was admitted.
    admitted_base: Option<BitmapBase>,
}

#[derive(Clone, Copy, Debug)]
enum ConnectionState {
    Opening(Opening),
    /// Admitted during the attachment's use that began at this position.
    Open(Position),
    /// The client has closed it, and its last requests are still running. The next key on this host need not wait for
    /// those, since overlapping requests take effect in the order of their submission.
    Closing,
    /// That use has ended. Every request fails until the client closes.
    Fenced,
}

#[derive(Clone, Debug, Default)]
struct Client {
    has_lost: bool,
    /// It has closed its newest connection in good order.
    has_said_goodbye: bool,
    /// It has a token, and has [closed the socket](Admissions::note_closed_socket) of its newest connection.
    has_closed_socket: bool,
    /// The dirty bitmaps of the connections that it has lost, each of which may yet come back for its own.
    lost_bases: BTreeSet<BitmapBase>,
    /// It has written, or may have before this process knew of it.
    has_written: bool,
    /// Its newest connection has [ended in order](Admissions::note_orderly_end).
    has_left_in_order: bool,
    /// The step to report when it has no connection, if it has lost one and has not come back.
    absence: Option<Step>,
    /// The serial of the newest connection that it has lost. It may have given older ones up, so their closes say
    /// nothing.
    newest_lost: u64,
    fate: Fate,
    replacements: Replacements,
}

/// What the host's clients need of the disk's attachment to this process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Demand {
    #[default]
    None,
    /// A connection is about to be admitted.
    Opening,
    Open,
}

impl Connection {
    fn is_opening(&self) -> bool {
        matches!(self.state, ConnectionState::Opening(_))
    }

    fn is_open(&self) -> bool {
        matches!(self.state, ConnectionState::Open(_))
    }
}

impl Client {
    /// Takes in the record of a key whose connections this process has not watched.
    fn adopt(&mut self, record: &Attachment) {
        self.has_lost |=
            record.state != KeyState::Idle || !record.bases.is_empty() || record.key.process().is_some();
        self.has_written |= record.state == KeyState::Connected;
        self.lost_bases.extend(&record.bases);
        self.absence = match record.state {
            KeyState::Connected | KeyState::Awaited => Some(Step::Await),
            KeyState::Unreachable => Some(Step::Break),
            _ => None,
        };
    }
}

impl Admissions {
    pub fn new(name: String) -> Self {
        let (newcomers, connections, clients, proposals) = Default::default();
        Self { name, newcomers, connections, clients, serial: 0, reported_under: None, proposals }
    }

    pub fn connect(&mut self, id: ClientId, key: Key, base: Option<&str>, arrival: Arrival) {
        self.newcomers.push((id, key, base.map(str::to_owned), arrival));
    }

    /// The view must cover the name. It says whether a key has lost a connection, and a key that wrongly seemed not to
    /// would have its revocation ended.
    pub fn take_in_newcomers(&mut self, cx: &Context, latest_serial: &mut u64) {
        for (id, shown, base, arrival) in std::mem::take(&mut self.newcomers) {
            *latest_serial += 1;
            self.serial = *latest_serial;
            let status = self.status(cx);
            let key = status.map_or(shown.used_by(None), |it| it.key_on_record(shown));
            let may_load = status.is_some_and(|it| {
                arrival::reconnects(it, key)
                    || arrival::objection_to_loaded_guest(&cx.view, it, key).is_none()
            });
            self.review_replacements(cx);
            let is_reported = self.client(cx, key).replacements.take_one();
            self.connections.push(Connection {
                is_reported,
                id,
                shown,
                key,
                arrival,
                may_load,
                serial: self.serial,
                wants_disk: false,
                is_vouched_for: false,
                is_inherited: false,
                is_given_up: false,
                has_closed_socket: false,
                has_ended_in_order: false,
                state: ConnectionState::Opening(Opening::new(cx.now)),
                arrived: cx.now,
                base,
                admitted_base: None,
            });
        }
    }

    /// The client has closed the connection, which still has requests.
    pub fn begin_closing(&mut self, id: ClientId) {
        self.note_ending(id, Ending::Closed);
        if let Some(connection) = self.connections.iter_mut().find(|it| it.id == id && it.is_open()) {
            connection.state = ConnectionState::Closing;
        }
    }

    pub fn disconnect(&mut self, id: ClientId, ending: Ending) {
        self.note_ending(id, ending);
        self.connections.retain(|connection| connection.id != id);
        self.newcomers.retain(|&(newcomer, ..)| newcomer != id);
    }

    fn note_ending(&mut self, id: ClientId, ending: Ending) {
        let Some(&Connection {
            key,
            serial,
            state,
            admitted_base,
            has_closed_socket,
            has_ended_in_order,
            ..
        }) = self.connection(id)
        else {
            return;
        };
        let client = self.clients.get_mut(&key).expect("a connection has a client");
        let is_closed = ending == Ending::Closed || matches!(state, ConnectionState::Closing);
        if is_closed {
            client.replacements.stop_waiting();
        }
        if !is_closed || serial <= client.newest_lost {
            client.lost_bases.extend(admitted_base);
        }
        if matches!(state, ConnectionState::Open(_) | ConnectionState::Fenced) {
            if ending != Ending::Closed {
                client.newest_lost = client.newest_lost.max(serial);
            }
            client.has_said_goodbye = ending == Ending::Closed && serial > client.newest_lost;
            client.has_closed_socket = has_closed_socket && serial >= client.newest_lost;
            client.has_left_in_order = has_ended_in_order && serial >= client.newest_lost;
        }
        match (state, ending) {
            (ConnectionState::Open(_), Ending::Closed) if client.newest_lost < serial => {
                client.absence = None
            }
            (ConnectionState::Opening(_) | ConnectionState::Closing, _) | (_, Ending::Closed) => {}
            (ConnectionState::Fenced, _) => client.has_lost = true,
            (ConnectionState::Open(_), _) => {
                // The end of a process that is no relay shows, and a token waits for its admin.
                let needs_hold = ending == Ending::Broken && key.is_name();
                let step = if needs_hold { Step::Break } else { Step::Await };
                (client.has_lost, client.absence) = (true, Some(step));
            }
        }
    }

    /// The key's client has said goodbye after its last connection had ended.
    pub fn note_goodbye(&mut self, cx: &Context, key: Key) {
        if !self.connections_of(key).any(|it| it.is_open() || it.is_opening()) {
            let client = self.client(cx, key);
            (client.has_said_goodbye, client.absence) = (true, None);
        }
    }

    /// The connection's client is leaving as a hypervisor does that has saved its guest, and not as one that is killed.
    /// Call this before the connection is closed.
    pub fn note_orderly_end(&mut self, id: ClientId) {
        for connection in self.connections.iter_mut().filter(|it| it.id == id) {
            connection.has_ended_in_order = true;
        }
    }

    pub fn note_write(&mut self, id: ClientId) {
        if let Some(&Connection { key, .. }) = self.connection(id) {
            self.clients.get_mut(&key).expect("a connection has a client").has_written = true;
        }
    }

    pub fn set_wants_disk(&mut self, id: ClientId, wants_disk: bool) {
        for connection in self.connections.iter_mut().filter(|it| it.id == id) {
            connection.wants_disk = wants_disk;
        }
    }

    /// Whether the connection is a standby on its writer's host, whose writes must wait until the disk has moved.
    pub fn is_local_standby(&self, cx: &Context, id: ClientId) -> bool {
        let (Some(connection), Some(status)) = (self.connection(id), self.status(cx)) else { return false };
        let record = status.record(connection.key).filter(|_| connection.is_open());
        record.is_some_and(|it| it.role == Role::Standby && !status.disk.ownership.is_remote(it))
    }

    /// Why an open connection must not be served, now that its hypervisor has loaded a guest: its `is_first`, or one in
    /// place of another.
    pub fn objection_to_loaded_guest(&self, cx: &Context, id: ClientId, is_first: bool) -> Option<OpenError> {
        let (connection, status) =
            (self.connection(id).filter(|it| !(it.may_load && is_first))?, self.status(cx)?);
        // The token counts as used by now, if only by this connection.
        if is_first && cx.view.has(ONE_WRITER) && !status.is_vouched_for() {
            return Some(OpenError::LoadedGuest { name: self.name.clone() });
        }
        let record = status.record(connection.key).filter(|_| !self.clients[&connection.key].has_written);
        let fits = record.is_some_and(Attachment::fits_saved_guests_without_a_write);
        arrival::objection_to_loaded_guest(&cx.view, status, connection.key).filter(|_| !fits)
    }

    /// Asks what has become of each of this host's keys that has no open connection.
    pub fn note_fates(&mut self, cx: &Context, fate_of: impl Fn(Key) -> Fate) {
        let records = self.status(cx).into_iter().flat_map(|status| status.own_records()).map(|it| it.key);
        for key in Vec::from_iter(records.chain(self.revocations(cx).map(|it| it.key))) {
            if !self.connections_of(key).any(Connection::is_open) {
                self.client(cx, key).fate = fate_of(key);
            }
        }
    }

    pub fn changes_since(&self, id: ClientId) -> Option<Generation> {
        Some(self.connection(id)?.admitted_base?.sealed)
    }

    pub fn connections(&self) -> impl Iterator<Item = ClientId> {
        self.connections.iter().map(|it| it.id)
    }

    pub fn open_connections(&self) -> impl Iterator<Item = ClientId> {
        self.connections.iter().filter(|it| it.is_open()).map(|it| it.id)
    }

    /// Whether nothing is to be done until the export, its revocations or a connection changes.
    pub fn is_steady(&self) -> bool {
        self.proposals.is_empty()
            && !self.connections.iter().any(Connection::is_opening)
            && !self.clients.values().any(|it| it.replacements.is_waiting())
    }

    /// Whether the cluster's state records all that this knows, so that it can be dropped.
    pub fn is_unused(&self) -> bool {
        self.newcomers.is_empty() && self.clients.is_empty() && self.proposals.is_empty()
    }

    /// Whether there is no connection, and nothing was ever reported.
    pub fn is_blank(&self) -> bool {
        self.newcomers.is_empty() && self.connections.is_empty() && self.reported_under.is_none()
    }

    /// Whether the export's attachments or revocations have changed since the `earlier` view.
    pub fn has_changed_since(&self, cx: &Context, earlier: &Excerpt) -> bool {
        let (name, host) = (&self.name, cx.me.gateway);
        let version =
            |view: &Excerpt| view.export_status(name, host).map(|it| (it.disk.id, it.snapshot, it.version));
        !earlier.covers_export(name)
            || version(earlier) != version(&cx.view)
            || earlier.format() != cx.view.format()
            || earlier.owners().revocations(name) != cx.view.owners().revocations(name)
    }

    /// Takes in what the view says of the keys. Returns the connections that are fenced by it.
    pub fn observe(&mut self, cx: &Context) -> Vec<ClientId> {
        let (status, me) = (cx.view.export_status(&self.name, cx.me.gateway), Some(cx.me.session));
        let mut fenced = Vec::new();
        for connection in &mut self.connections {
            if !connection.is_in_force(cx, status) {
                connection.state = ConnectionState::Fenced;
                fenced.push(connection.id);
            }
            if connection.is_opening() && status.is_some_and(|it| it.is_vouched_for()) {
                connection.is_vouched_for = true;
            }
            // The format may have risen, or the view may only now have the token.
            let key = status.map_or(connection.key, |it| it.key_on_record(connection.shown));
            if key != connection.key && (connection.is_open() || connection.is_opening()) {
                let mut client = self.clients[&connection.key].clone();
                let mut revocations = cx.view.owners().revocations(&self.name).iter();
                client.has_lost |= revocations.any(|it| (it.host, it.key) == (cx.me.gateway, key));
                self.clients.entry(key).or_insert(client);
                connection.key = key;
            }
        }
        for (&key, client) in &mut self.clients {
            let mut revocations = cx.view.owners().revocations(&self.name).iter();
            let revocation = revocations.find(|it| (it.host, it.key) == (cx.me.gateway, key));
            match (status.and_then(|status| status.record(key)), revocation) {
                (Some(record), _) if record.session != me => client.adopt(record),
                (Some(_), _) => {}
                (None, Some(revocation)) => client.has_lost |= revocation.session != me,
                (None, None) => *client = Client { fate: client.fate, ..Client::default() },
            }
        }
        self.review_replacements(cx);
        fenced
    }

    pub fn demand(&self, cx: &Context) -> Demand {
        let is_served = |it: &Connection| it.is_open() || matches!(it.state, ConnectionState::Closing);
        if self.connections.iter().any(is_served) || self.awaits_replacement_until(cx).is_some() {
            Demand::Open
        } else if self.entrants(cx).is_empty() {
            Demand::None
        } else {
            Demand::Opening
        }
    }

    fn client(&mut self, cx: &Context, key: Key) -> &mut Client {
        let mut new = Client { has_lost: self.revocations(cx).any(|it| it.key == key), ..Client::default() };
        if let Some(record) = self.status(cx).and_then(|status| status.record(key)) {
            new.adopt(record);
        }
        self.clients.entry(key).or_insert(new)
    }

    fn status<'a>(&'a self, cx: &'a Context) -> Option<ExportStatus<'a>> {
        cx.view.export_status(&self.name, cx.me.gateway)
    }

    /// The keys that this host has lost the export with.
    fn revocations<'a>(&self, cx: &'a Context) -> impl Iterator<Item = &'a Revocation> + use<'a> {
        cx.view.owners().revocations(&self.name).iter().filter(|it| it.host == cx.me.gateway)
    }

    fn connection(&self, id: ClientId) -> Option<&Connection> {
        self.connections.iter().find(|connection| connection.id == id)
    }

    fn connections_of(&self, key: Key) -> impl Iterator<Item = &Connection> {
        self.connections.iter().filter(move |connection| key.stands_for(connection.key))
    }

    /// `may_submit` says whether the gateway takes a connection's requests.
    pub fn check_invariants(&self, cx: &Context, may_submit: impl Fn(ClientId) -> bool) {
        for connection in &self.connections {
            let is_admitted = matches!(connection.state, ConnectionState::Open(_) | ConnectionState::Closing);
            assert_eq!(
                may_submit(connection.id),
                is_admitted,
                "exactly the open connections may submit requests"
            );
            assert!(connection.is_in_force(cx, self.status(cx)), "a connection has outlived its attachment");
            assert!(self.clients.contains_key(&connection.key), "a connection has no client");
        }
    }
}

impl Connection {
    /// False if the connection is served, and must not be any more.
    fn is_in_force(&self, cx: &Context, status: Option<ExportStatus>) -> bool {
        match self.state {
            ConnectionState::Open(since) => {
                let record = status.and_then(|status| status.record(self.key));
                record.is_some_and(|it| it.process() == Some(cx.me) && it.since == since)
            }
            // Its key may have made way for the host's next. But a token goes only when it is taken from its client.
            ConnectionState::Closing => status
                .filter(|it| !self.key.is_token() || it.own_records().any(|it| it.key.is_alike(self.key)))
                .is_some_and(|it| it.snapshot.is_some() || it.disk.ownership.is_used_by(cx.me)),
            ConnectionState::Opening(_) | ConnectionState::Fenced => true,
        }
    }
}
