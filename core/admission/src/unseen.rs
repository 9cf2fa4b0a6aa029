//! Keeps a second client from the token or name of a writer whose process the gateway cannot see.
//!
//! Two such clients look just like one with two connections, or like one that reconnects. So **an unseen writer has one
//! connection, and reconnects from where it came.** Hypervisors and Linux close a connection before they dial again, and
//! no writer is offered `CAN_MULTI_CONN`. If a proxy keeps a dead connection open, or a client has moved, an operator
//! vouches for the next connection.
//!
//! A name over TCP may have several connections from one address, since fio's jobs have no other way to a disk there.

use paddock_gateway_types::{ClientId, OpenError};
use paddock_membership::ExportStatus;

use super::{Admissions, Connection};

impl Admissions {
    /// Says that an open connection has ended, although it may still have requests. Returns whether another waits.
    pub fn note_hang_up(&mut self, id: ClientId) -> bool {
        for connection in self.connections.iter_mut().filter(|it| it.id == id) {
            connection.is_given_up = true;
        }
        self.connections.iter().any(Connection::is_opening)
    }

    /// Says that the connection's peer has closed its socket between requests, without a goodbye.
    ///
    /// A token then stays attached, in case a proxy has done that. But fio ends in no other way, so the token works from
    /// anywhere, and holds up no migration once it is removed.
    pub fn note_closed_socket(&mut self, id: ClientId) {
        for connection in self.connections.iter_mut().filter(|it| it.id == id) {
            connection.has_closed_socket = connection.key.is_token() && connection.key.is_unseen();
        }
    }

    /// Why a new connection may be another client than the unseen writer that has its key.
    pub(super) fn unseen_rival(&self, status: ExportStatus, new: &Connection) -> Option<OpenError> {
        let record = status.unseen_writer(new.key).filter(|_| !new.is_vouched_for && !new.is_inherited)?;
        let may_share = |it: &Connection| {
            new.key.is_name() && new.arrival.address.is_some() && it.arrival.address == new.arrival.address
        };
        let is_rival =
            |it: &Connection| it.is_open() && !it.is_given_up && it.key == record.key && !may_share(it);
        // The end of a client that has said goodbye is not reported while another connection waits.
        let is_done =
            self.clients.get(&record.key).is_some_and(|it| it.has_said_goodbye || it.has_closed_socket);
        let name = self.name.clone();
        if self.connections.iter().any(is_rival) {
            Some(OpenError::AlreadyConnected { name })
        } else if !is_done && !record.origin.may_return_from(new.arrival.origin()) {
            Some(OpenError::UsedFromElsewhere { name })
        } else {
            None
        }
    }
}
