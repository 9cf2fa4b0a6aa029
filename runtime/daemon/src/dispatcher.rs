//! Hands each authenticated connection on a node's port to the thread that serves it.

use std::sync::Arc;

use paddock_credentials::Identity;
use paddock_net::enrolment::{Enrolling, Request};
use paddock_net::{Accepted, AdminStream, Dispatcher, Lane};
use tokio::sync::mpsc;

use crate::enrolment;
use crate::shared::{DataInput, DataPath, Shared};

const MAX_WAITING_ADMINS: usize = 256;

pub(crate) struct NodeDispatcher {
    shared: Arc<Shared>,
    data: Arc<DataPath>,
    admin: mpsc::Sender<(AdminStream, Identity)>,
}

/// Yields the connections that presented an admin's credential.
pub struct AdminListener(mpsc::Receiver<(AdminStream, Identity)>);

impl AdminListener {
    /// A connection can outlive its credential, so check [`Handle::is_revoked`](crate::Handle::is_revoked) at each request.
    pub async fn accept(&mut self) -> (AdminStream, Identity) {
        match self.0.recv().await {
            Some(connection) => connection,
            None => std::future::pending().await,
        }
    }
}

impl NodeDispatcher {
    pub(crate) fn new(shared: Arc<Shared>, data: Arc<DataPath>) -> (Self, AdminListener) {
        let (admin, connections) = mpsc::channel(MAX_WAITING_ADMINS);
        (Self { shared, data, admin }, AdminListener(connections))
    }
}

impl Dispatcher for NodeDispatcher {
    fn link(&self, lane: Lane, accepted: Accepted) {
        match lane {
            Lane::Control => self.shared.plane.add_control_link(accepted),
            Lane::Liveness => self.shared.plane.add_liveness_link(accepted),
            Lane::Data => self.data.mailbox().offer(DataInput::Link(Box::new(accepted))),
        }
    }

    fn admin(&self, stream: AdminStream, admin: Identity) {
        // A node with no view has nothing to tell. Hanging up sends the client to the next node.
        if self.shared.plane.views.latest().is_some() {
            _ = self.admin.try_send((stream, admin));
        }
    }

    fn enrol(&self, request: Request) -> Enrolling<'_> {
        Box::pin(enrolment::issue(&self.shared, request))
    }
}
