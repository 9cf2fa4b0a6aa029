//! A client has ended only on evidence. A missing connection is none: QEMU reconnects only for its next request.
//!
//! The cluster forgets a client that has ended, and with it every guard against its guest. So the two messages that say
//! so can be made only here. The third kind of evidence, an operator's word, comes as a command.

use paddock_gateway_types::Fate;
use paddock_membership::{Event, Key, Origin, OwnerEvent, Revocation, Step};

use super::Client;

/// Shows that a client will never come back.
#[derive(Clone, Copy, Debug)]
pub(super) struct Evidence(());

impl Evidence {
    pub(super) fn of_process(client: &Client) -> Option<Self> {
        (client.fate == Fate::Ended).then_some(Self(()))
    }

    /// The client has said goodbye on each connection that it was served on. It must have none left.
    pub(super) fn of_every_goodbye(client: &Client) -> Option<Self> {
        (!client.has_lost).then_some(Self(()))
    }

    /// The client has said goodbye on its newest connection, and must have none left. It may still dial again for one
    /// that it has lost before, so this is enough only for a key that is refused anyway.
    pub(super) fn of_last_goodbye(client: &Client) -> Option<Self> {
        client.has_said_goodbye.then_some(Self(()))
    }

    /// The client has [closed its socket](crate::Admissions::note_closed_socket), and must have none left. A proxy may have
    /// done that, so this too is enough only for a key that is refused anyway.
    pub(super) fn of_closed_socket(client: &Client, loss: &Revocation) -> Option<Self> {
        (client.has_closed_socket || loss.origin == Origin::HasClosed).then_some(Self(()))
    }

    /// A copy or a job ends with its connection.
    pub(super) fn of_kind(key: Key) -> Option<Self> {
        (!key.may_reconnect()).then_some(Self(()))
    }

    pub(super) fn step(self) -> Step {
        Step::End
    }

    pub(super) fn event(self, export: &str, &Revocation { host, key, since, .. }: &Revocation) -> Event {
        OwnerEvent::RevokedEnded { export: export.to_owned(), host, key, since }.into()
    }
}
