//! Decides which of a host's clients may write a disk.
//!
//! The first client that opens the disk is its writer, whether or not it has written yet, and stays so until
//! it has closed or ended. The claim records that, so an idle guest keeps its place when its gateway restarts.
//! Any other client gets the disk read-only. An inspection then works, and a second VM fails to start.
//!
//! A writer that leaves a migration's source has no successor there while the destination's claim protects the disk,
//! because its guest may have moved.

use paddock_membership::ClientIdentity::{self, Proxied};
use paddock_membership::ExportStatus;
use paddock_types::Time;

use super::{Claimant, Connection, ConnectionState};
use crate::ClientKind;
use crate::context::Context;

impl Claimant {
    /// The writer that the host's claim should have.
    pub(super) fn writer(&self, cx: &Context) -> Option<ClientIdentity> {
        let ExportStatus { disk, claim, .. } = self.status(cx).filter(|status| status.snapshot.is_none())?;
        let candidates = || self.listed_connections(cx).filter(|it| it.may_write);
        let stays = |writer: &ClientIdentity| {
            candidates().any(|it| it.identity == *writer)
                || (self.awaited.contains(writer) && !self.to_replace(cx).contains(writer))
        };
        claim.and_then(|claim| claim.writer).filter(|it| *it != Proxied && stays(it)).or_else(|| {
            // The place of a client whose proxy has ended is kept for the next proxy.
            let is_kept = claim.is_some_and(|claim| claim.clients.contains(&Proxied)) && stays(&Proxied);
            let may_have_moved = claim.is_some()
                && disk.ownership.destination().is_some_and(|it| it.host() != cx.me.gateway && it.protects());
            let successors = || candidates().filter(|it| !may_have_moved && (!is_kept || it.is_proxied()));
            let admitted = successors().find(|it| matches!(it.state, ConnectionState::Open(_)));
            admitted.or_else(|| successors().next()).map(|it| it.identity).or(is_kept.then_some(Proxied))
        })
    }

    /// Whether a connection may write a disk that has this writer. Clients that share write only beside
    /// each other.
    pub(super) fn may_write_beside(&self, writer: ClientIdentity, connection: &Connection) -> bool {
        let is_shared = |it: &Connection| it.kind == ClientKind::SharedWriter;
        connection.identity == writer || (is_shared(connection) && self.connections_of(writer).any(is_shared))
    }

    /// Until when the writer may be a mere inspection that happened to come first, and that is about to close.
    pub(super) fn may_be_inspecting_until(&self, cx: &Context, writer: ClientIdentity) -> Option<Time> {
        let first_came = self.connections_of(writer).map(|it| it.arrived).min()?;
        let has_written = self.connections_of(writer).any(|it| it.has_written);
        (!has_written).then(|| first_came + cx.view.settings().lease)
    }
}
