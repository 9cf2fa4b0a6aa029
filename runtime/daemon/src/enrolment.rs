//! Issues credentials to hosts that present a join token, and renews those of hosts that have one.

use std::net::SocketAddr;
use std::time::{Duration, SystemTime};

use paddock_credentials::{Authority, Invitation, Role, Token};
use paddock_membership::{Command, Event, ProposalId, View};
use paddock_net::Directory;
use paddock_net::enrolment::{Enrolled, Proof, Refusal, Request};
use paddock_process::{TokenRefusal, TokenTerms, contacts_for_new_host};
use paddock_types::NodeId;
use tokio::time::timeout;
use tracing::info;

use crate::shared::Shared;

/// Less than the listener allows for a whole enrolment.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(3);

pub(crate) async fn issue(
    shared: &Shared,
    Request { proof, public_key }: Request,
) -> Result<Enrolled, Refusal> {
    let authority = shared.authority.as_ref().ok_or(Refusal::NotAnIssuer)?;
    let view = shared.plane.views.latest().ok_or(Refusal::NotReady)?;
    let (role, name, serial) = match &proof {
        Proof::Token { token, name } => {
            let invitation = check_token(authority, &view, token, name)?;
            (invitation.role, name, invitation.serial)
        }
        Proof::Credential(identity) => (identity.role, &identity.name, identity.serial),
    };
    let grant = authority.grant(role, name, serial, &public_key).map_err(|_| Refusal::Invalid)?;
    if let (Proof::Token { token, .. }, Role::Gateway) = (&proof, role) {
        record_gateway(shared, name, &token.invitation).await?;
    }
    info!(serial = serial.0, "issued a credential to {role} {name}");
    let contacts = contacts_for_new_host(NodeId::of(&shared.plane.name), &view);
    let contacts: Vec<SocketAddr> =
        contacts.into_iter().filter_map(|node| shared.plane.views.address(node)).collect();
    Ok(Enrolled { grant, contacts })
}

/// Checks the token's signature and expiry, and then its terms against the cluster's state.
fn check_token<'a>(
    authority: &Authority,
    view: &View,
    token: &'a Token,
    name: &str,
) -> Result<&'a Invitation, Refusal> {
    let invitation = authority.verify_token(token, SystemTime::now())?;
    let terms = TokenTerms {
        serial: invitation.serial.0,
        only_for: invitation.name.as_deref(),
        is_for_gateway: invitation.role == Role::Gateway,
    };
    match terms.admit(name, &invitation.role.subject(name), view) {
        Ok(()) => Ok(invitation),
        Err(TokenRefusal::Withdrawn) => Err(Refusal::Withdrawn),
        Err(TokenRefusal::OtherName(invited)) => Err(Refusal::OtherName(invited)),
        Err(TokenRefusal::NameTaken) => Err(Refusal::NameTaken(name.to_owned())),
        Err(TokenRefusal::NameOfNode) => Err(Refusal::NameOfNode(name.to_owned())),
        Err(TokenRefusal::Revoked) => Err(Refusal::Revoked),
    }
}

/// Records the gateway's name in the log, so that a token without a name cannot admit a second host under it.
async fn record_gateway(shared: &Shared, name: &str, invitation: &Invitation) -> Result<(), Refusal> {
    let seen = shared.plane.views.latest().ok_or(Refusal::NotReady)?.position();
    let event = Event::command(Command::EnrolGateway { name: name.to_owned() }, seen);
    match timeout(COMMIT_TIMEOUT, shared.plane.submit(ProposalId(rand::random()), event)).await {
        // An admin who made a token for this very name has accepted that the name may be in use.
        _ if invitation.name.is_some() => Ok(()),
        Ok(Ok((_, outcome))) => outcome.map_err(|_| Refusal::NameTaken(name.to_owned())),
        Ok(Err(_)) | Err(_) => Err(Refusal::NoQuorum(name.to_owned())),
    }
}
