//! What a gateway's successor must know of a connection, to judge it as if the process had gone on.

use paddock_membership::{BitmapBase, Step};
use paddock_types::Position;
use serde::{Deserialize, Serialize};

use super::{Admissions, Arrival, ClientId, ConnectionState};

/// A later release reads this, so a new field goes last, with a default.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Admitted {
    /// Orders the connections to one export by their arrival.
    pub serial: u64,
    pub arrival: Arrival,
    pub base: Option<String>,
    admitted_base: Option<BitmapBase>,
    /// When the attachment's use began.
    since: Position,
    may_load: bool,
    /// How many connections its key has, of any kind.
    connections: usize,
    has_lost: bool,
    has_lost_newer: bool,
    has_written: bool,
    absence: Option<Step>,
    lost_bases: Vec<BitmapBase>,
}

impl Admissions {
    /// `None` unless the connection is served.
    pub fn admitted(&self, id: ClientId) -> Option<Admitted> {
        let connection = self.connection(id)?;
        let ConnectionState::Open(since) = connection.state else { return None };
        let client = &self.clients[&connection.key];
        Some(Admitted {
            serial: connection.serial,
            arrival: connection.arrival,
            base: connection.base.clone(),
            admitted_base: connection.admitted_base,
            since,
            may_load: connection.may_load,
            connections: self.connections_of(connection.key).count(),
            has_lost: client.has_lost,
            has_lost_newer: connection.serial <= client.newest_lost,
            has_written: client.has_written,
            absence: client.absence,
            lost_bases: Vec::from_iter(client.lost_bases.iter().copied()),
        })
    }

    /// Lets the predecessor's report of an inherited connection count, so that the connection waits for no event. The view
    /// must be as new as the predecessor's last.
    pub fn keep_report(&mut self, id: ClientId, before: &Admitted) {
        for connection in self.connections.iter_mut().filter(|it| it.id == id) {
            (connection.serial, connection.is_reported, connection.is_inherited) =
                (before.serial, true, true);
        }
    }

    /// Call this when an inherited connection has just been admitted. Returns false if its use of the export has ended
    /// meanwhile: a key that never reconnects leaves no record then, and would pass for a new client.
    pub fn continue_use(
        &mut self,
        id: ClientId,
        before: &Admitted,
        is_inherited: impl Fn(ClientId) -> bool,
    ) -> bool {
        let connection = self.connections.iter_mut().find(|it| it.id == id).expect("it has been admitted");
        if !matches!(connection.state, ConnectionState::Open(since) if since == before.since)
            || connection.admitted_base != before.admitted_base
        {
            return false;
        }
        connection.may_load = before.may_load;
        let (key, serial) = (connection.key, connection.serial);
        let has_all = self.connections_of(key).filter(|it| is_inherited(it.id)).count() == before.connections;
        let client = self.clients.get_mut(&key).expect("a connection has a client");
        client.has_written |= before.has_written;
        if has_all {
            (client.has_lost, client.absence, client.has_written) =
                (before.has_lost, before.absence, before.has_written);
            client.lost_bases = before.lost_bases.iter().copied().collect();
        } else {
            // The connection that did not come along may be the only one which the client still uses.
            client.absence = Some(Step::Await);
        }
        if before.has_lost_newer || !has_all {
            client.newest_lost = client.newest_lost.max(serial);
        }
        true
    }
}
