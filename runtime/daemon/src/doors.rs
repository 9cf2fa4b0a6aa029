//! Hands each connection that has proved itself to the thread that serves it, and answers enrolments.

use std::collections::BTreeMap;
use std::iter;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use paddock_credentials::{Authority, Identity, Invitation, Role, Token};
use paddock_membership::{Command, Event, ProposalId, View};
use paddock_net::enrolment::{Enrolled, Enrolling, Proof, Refusal, Request};
use paddock_net::{Accepted, AdminStream, Directory, Doors, Lane};
use paddock_types::{GatewayId, NodeId};
use tokio::sync::mpsc;
use tokio::time::timeout;
use tracing::info;

use crate::Handle;
use crate::shared::{ControlMail, DataMail, DataPath, LivenessMail, Shared};

const ADMIN_BACKLOG: usize = 256;
/// Less than the listener allows a whole enrolment.
const ORDER_LIMIT: Duration = Duration::from_secs(3);
const CONTACTS: usize = 7;

pub(crate) struct NodeDoors {
    shared: Arc<Shared>,
    data: Arc<DataPath>,
    admin: mpsc::Sender<(AdminStream, Identity)>,
}

/// Connections whose credential is an admin's.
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

impl NodeDoors {
    pub(crate) fn new(shared: Arc<Shared>, data: Arc<DataPath>) -> (Self, AdminListener) {
        let (admin, connections) = mpsc::channel(ADMIN_BACKLOG);
        (Self { shared, data, admin }, AdminListener(connections))
    }
}

impl Doors for NodeDoors {
    fn link(&self, lane: Lane, accepted: Accepted) {
        let accepted = Box::new(accepted);
        match lane {
            Lane::Control => self.shared.control.mailbox.offer(ControlMail::Link(accepted)),
            Lane::Liveness => self.shared.liveness.mailbox.offer(LivenessMail::Link(accepted)),
            Lane::Data => self.data.mailbox().offer(DataMail::Link(accepted)),
        }
    }

    fn admin(&self, stream: AdminStream, admin: Identity) {
        // A node with no view has nothing to tell. Hanging up sends the client to the next node.
        if self.shared.views.latest().is_some() {
            _ = self.admin.try_send((stream, admin));
        }
    }

    fn enrol(&self, request: Request) -> Enrolling<'_> {
        Box::pin(self.issue(request))
    }
}

impl NodeDoors {
    async fn issue(&self, Request { proof, public_key }: Request) -> Result<Enrolled, Refusal> {
        let authority = self.shared.authority.as_ref().ok_or(Refusal::NotAnIssuer)?;
        let view = self.shared.views.latest().ok_or(Refusal::NotReady)?;
        let (role, name, serial) = match &proof {
            Proof::Token { token, name } => {
                let invitation = check_token(authority, &view, token, name)?;
                (invitation.role, name, invitation.serial)
            }
            Proof::Credential(identity) => (identity.role, &identity.name, identity.serial),
        };
        let grant = authority.grant(role, name, serial, &public_key).map_err(|_| Refusal::Invalid)?;
        if let (Proof::Token { token, .. }, Role::Gateway) = (&proof, role) {
            self.record_gateway(name, &token.invitation).await?;
        }
        info!(serial = serial.0, "issued a credential to {role} {name}");
        Ok(Enrolled { grant, contacts: self.contacts(&view) })
    }

    /// Makes the name known to the cluster, so that no token without a name admits a second host under it.
    async fn record_gateway(&self, name: &str, invitation: &Invitation) -> Result<(), Refusal> {
        let handle = Handle(self.shared.clone());
        let event = Event::Command(Command::EnrolGateway { name: name.to_owned() });
        match timeout(ORDER_LIMIT, handle.order(ProposalId(rand::random()), event)).await {
            // An admin who made a token for this very name has allowed it to be in use.
            _ if invitation.name.is_some() => Ok(()),
            Ok(Ok((_, outcome))) => outcome.map_err(|_| Refusal::NameTaken(name.to_owned())),
            Ok(Err(_)) | Err(_) => Err(Refusal::NoQuorum(name.to_owned())),
        }
    }

    /// This node, then other running ones from as many zones as there are.
    fn contacts(&self, view: &View) -> Vec<SocketAddr> {
        let mut seen_in_zone = BTreeMap::<&str, usize>::new();
        let mut present: Vec<_> = view.members().filter(|(_, member)| member.state.is_present()).collect();
        present.sort_by_cached_key(|(_, member)| {
            *seen_in_zone.entry(&member.zone).and_modify(|seen| *seen += 1).or_default()
        });
        let me = NodeId::of(&self.shared.name);
        let others = present.iter().map(|&(node, _)| node).filter(|&node| node != me);
        iter::once(me)
            .chain(others)
            .filter_map(|node| self.shared.views.address(node))
            .take(CONTACTS)
            .collect()
    }
}

/// A token that names nobody must not let its bearer pose as a process that the cluster already knows.
fn check_token<'a>(
    authority: &Authority,
    view: &View,
    token: &'a Token,
    name: &str,
) -> Result<&'a Invitation, Refusal> {
    let invitation = authority.honour(token, SystemTime::now())?;
    let taken = view.member(NodeId::of(name)).is_some() || view.gateway(GatewayId::of(name)).is_some();
    match &invitation.name {
        _ if view.is_token_withdrawn(invitation.serial.0) => Err(Refusal::Withdrawn),
        Some(invited) if invited != name => Err(Refusal::OtherName(invited.clone())),
        None if taken => Err(Refusal::NameTaken(name.to_owned())),
        _ if invitation.role == Role::Gateway && view.member_named(name).is_some() => {
            Err(Refusal::NameOfNode(name.to_owned()))
        }
        _ if view.is_revoked(&invitation.role.subject(name), invitation.serial.0) => Err(Refusal::Revoked),
        _ => Ok(invitation),
    }
}
