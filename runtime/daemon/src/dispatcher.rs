//! Hands each authenticated connection on a node's port to the thread that serves it.

use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;

use paddock_credentials::{Identity, Role};
use paddock_event_loop::{caller_of, unix_time};
use paddock_membership::{Command, Event, ProposalId, Provenance};
use paddock_net::enrolment::{Enrolling, Request};
use paddock_net::questions::Answering;
use paddock_net::{Accepted, AdminConnection, Dispatcher, Lane};
use tokio::sync::mpsc;

use crate::drives::Drives;
use crate::shared::Shared;
use crate::{enrolment, questions};

const MAX_WAITING_ADMINS: usize = 256;

pub(crate) struct NodeDispatcher {
    shared: Arc<Shared>,
    drives: Arc<Drives>,
    admin: mpsc::Sender<AdminConnection>,
    /// Gives all introductions of one credential one id, which its bearer cannot guess.
    introductions: RandomState,
}

/// Yields the connections that presented an admin's credential.
pub struct AdminListener(mpsc::Receiver<AdminConnection>);

impl AdminListener {
    /// A connection can outlive its credential, so check [`Handle::is_revoked`](crate::Handle::is_revoked) at its request.
    pub async fn accept(&mut self) -> AdminConnection {
        match self.0.recv().await {
            Some(connection) => connection,
            None => std::future::pending().await,
        }
    }
}

impl NodeDispatcher {
    pub(crate) fn new(shared: Arc<Shared>, drives: Arc<Drives>) -> (Self, AdminListener) {
        let (admin, connections) = mpsc::channel(MAX_WAITING_ADMINS);
        (Self { shared, drives, admin, introductions: RandomState::new() }, AdminListener(connections))
    }

    /// Tells the log of a serial above all that it knows, which a revocation might otherwise miss. Only a credential
    /// that was made from the authority's file can have one. It is told of every serial of a gateway, so that it can
    /// refuse to revoke a mistyped one.
    fn introduce(&self, identity: &Identity) {
        let (plane, serial) = (&self.shared.plane, identity.serial.0);
        let Some(view) = plane.views.latest() else { return };
        let is_new_gateway =
            identity.role == Role::Gateway && !view.has_had_serial(&identity.subject(), serial);
        if serial <= view.highest_serial() && !is_new_gateway {
            return;
        }
        let id = ProposalId(self.introductions.hash_one((identity.subject(), serial)).into());
        let caller = Some(caller_of(identity));
        let provenance = Provenance { seen: view.position(), era: None, caller, time: unix_time() };
        drop(plane.submit(id, Event::Command(Command::Introduce, provenance)));
    }
}

impl Dispatcher for NodeDispatcher {
    fn has_drive(&self, number: u16) -> bool {
        self.drives.get_open(number).is_some()
    }

    fn link(&self, lane: Lane, accepted: Accepted) {
        self.introduce(accepted.identity());
        match lane {
            Lane::Control => self.shared.plane.add_control_link(accepted),
            Lane::Liveness => self.shared.plane.add_liveness_link(accepted),
            Lane::Data => {
                if let Some(drive) = self.drives.get_open(accepted.drive()) {
                    drive.add_link(accepted);
                }
            }
        }
    }

    fn admin(&self, connection: AdminConnection) {
        // A frozen node hangs up, so that the client asks another.
        if !self.drives.is_frozen() {
            _ = self.admin.try_send(connection);
        }
    }

    fn enrol(&self, request: Request) -> Enrolling<'_> {
        Box::pin(enrolment::issue(&self.shared, request))
    }

    fn answer(&self, from: paddock_types::Peer, question: Vec<u8>) -> Answering<'_> {
        Box::pin(questions::answer(self.shared.clone(), from, question))
    }
}
