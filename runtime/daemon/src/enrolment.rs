//! Issues credentials to hosts that present a join token, and renews those of hosts that have one.
//!
//! Both go through the log. So a node that is behind cannot admit a token that has been withdrawn, or whose maker
//! has been revoked.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use paddock_credentials::{Authority, Identity, Invitation, Role, Scope};
use paddock_event_loop::unix_time;
use paddock_membership::{
    self as membership, Caller, Command, EnrolledAs, Enrolment, Event, Outcome, ProposalId, Provenance,
    Service, TokenRefusal, View,
};
use paddock_net::Directory;
use paddock_net::enrolment::{Enrolled, PoolFacts, Proof, Refusal, Request};
use paddock_process::contacts_for_new_host;
use paddock_types::{NodeId, Peer};
use tokio::time::timeout;
use tracing::info;

use crate::DaemonError;
use crate::shared::Shared;

/// Less than the listener allows for a whole enrolment.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(3);
/// A host joins without the speed of its pool, if the voters take longer to tell that.
const REPORTS_TIMEOUT: Duration = Duration::from_millis(500);

pub(crate) async fn issue(
    shared: &Shared,
    Request { proof, public_key }: Request,
) -> Result<Enrolled, Refusal> {
    let authority = shared.authority.get().ok_or(Refusal::NotAnIssuer)?;
    let view = shared.plane.views.latest().ok_or(Refusal::NotReady)?;
    let (role, name, serial, basis, scope) = match &proof {
        Proof::Token { token, name, .. } => {
            let invitation = authority.verify_token(token, SystemTime::now())?;
            (invitation.role, name, invitation.serial, invitation.serial, &invitation.scope)
        }
        Proof::Credential(identity) => {
            (identity.role, &identity.name, identity.serial, identity.basis, &identity.scope)
        }
    };
    let mut grant =
        authority.grant(role, name, serial, basis, scope, &public_key).map_err(|_| Refusal::Invalid)?;
    match &proof {
        Proof::Token { token, name, replaces } => {
            admit(shared, &view, &token.invitation, name, *replaces).await?
        }
        Proof::Credential(identity) => check_unrevoked(shared, identity).await?,
    }
    // The node would encrypt its new drives, which an earlier release cannot open. Only now is the view sure to be current.
    if !shared.plane.views.latest().is_some_and(|view| view.has(membership::ENCRYPTED_DRIVES)) {
        grant.node_key = None;
    }
    info!(serial = serial.0, "issued a credential to {role} {name}");
    let contacts = contacts_for_new_host(NodeId::of(&shared.plane.name), &view);
    let contacts: Vec<SocketAddr> =
        contacts.into_iter().filter_map(|node| shared.plane.views.address(node)).collect();
    let members =
        view.members().filter(|(_, it)| role == Role::Node && it.state != membership::MemberState::Out);
    let zones = members
        .filter_map(|(node, it)| Some((shared.plane.views.address(node)?.ip(), it.zone.clone())))
        .collect();
    let view = shared.plane.views.latest().ok_or(Refusal::NotReady)?;
    let pools = if role == Role::Node { describe_pools(shared, &view, name).await } else { Vec::new() };
    Ok(Enrolled { grant, contacts, zones, pools })
}

async fn describe_pools(shared: &Shared, view: &View, joining: &str) -> Vec<PoolFacts> {
    let status = timeout(REPORTS_TIMEOUT, shared.plane.quorum_status()).await.ok().and_then(Result::ok);
    let median_in = |pool| {
        let is_of_pool =
            |peer| matches!(peer, Peer::Node(node) if view.member(node).is_some_and(|it| it.pool == pool));
        let heard = status.iter().flat_map(|it| &it.heard).filter(|it| is_of_pool(it.peer));
        let paces = heard.flat_map(|it| it.report.stores.values()).filter_map(|store| store.pace);
        let mut micros = Vec::from_iter(paces.map(|pace| pace.latency_micros));
        micros.sort_unstable();
        micros.get(micros.len() / 2).copied()
    };
    let member = view.member_named(joining).filter(|&(node, _)| !view.has_left_for_good(node));
    let describe = |(pool, name): (_, &str)| PoolFacts {
        name: name.to_owned(),
        has_the_node: member.is_some_and(|(_, it)| it.pool == pool),
        has_disks: view.slots_in(pool).next().is_some(),
        request_micros: median_in(pool),
    };
    view.pools().map(describe).collect()
}

/// Has the log decide whether the token admits this name.
async fn admit(
    shared: &Shared,
    view: &View,
    invitation: &Invitation,
    name: &str,
    replaces: Option<u64>,
) -> Result<(), Refusal> {
    if let Some(invited) = invitation.name.as_ref().filter(|&invited| invited != name) {
        return Err(Refusal::OtherName(invited.clone()));
    }
    let enrolment = Enrolment {
        role: match invitation.role {
            Role::Node => EnrolledAs::Node,
            Role::Gateway => EnrolledAs::Gateway,
            Role::Admin => EnrolledAs::Admin,
        },
        name: name.to_owned(),
        subject: invitation.role.subject(name),
        serial: invitation.serial.0,
        is_invited_by_name: invitation.name.is_some(),
        replaces,
    };
    let (maker, serial) = &invitation.maker;
    // The log recorded the maker's serial when it made the token, so a revocation covers that serial.
    let caller =
        Some(Caller { subject: maker.clone(), serial: serial.0, basis: serial.0, scope: Scope::default() });
    // A token that is known to be dead must not let its bearer add to the log.
    view.check_enrolment(&enrolment)
        .map_err(membership::Refusal::Join)
        .and_then(|()| view.check_caller(caller.as_ref()))
        .map_err(|refusal| explain(&refusal, name))?;
    let event = Event::Command(
        Command::Enrol(enrolment),
        Provenance { seen: view.position(), era: Some(view.era()), caller, time: unix_time() },
    );
    commit(shared, event).await?.map_err(|refusal| explain(&refusal, name))
}

async fn check_unrevoked(shared: &Shared, identity: &Identity) -> Result<(), Refusal> {
    _ = commit(shared, Event::Barrier).await?;
    if shared.plane.views.is_revoked(identity) { Err(Refusal::Revoked) } else { Ok(()) }
}

async fn commit(shared: &Shared, event: Event) -> Result<Outcome, Refusal> {
    let committed = shared.plane.submit_while_awaited(ProposalId(rand::random()), event);
    match timeout(COMMIT_TIMEOUT, committed).await {
        Ok(Ok((_, outcome))) => Ok(outcome),
        Ok(Err(_)) | Err(_) => Err(Refusal::NoQuorum),
    }
}

fn explain(refusal: &membership::Refusal, name: &str) -> Refusal {
    match refusal {
        membership::Refusal::Join(TokenRefusal::Withdrawn) => Refusal::Withdrawn,
        membership::Refusal::Join(TokenRefusal::NameTaken) => Refusal::NameTaken(name.to_owned()),
        membership::Refusal::Join(TokenRefusal::NameOfNode) => Refusal::NameOfNode(name.to_owned()),
        membership::Refusal::Join(TokenRefusal::Revoked) => Refusal::Revoked,
        membership::Refusal::Join(TokenRefusal::Used) => Refusal::Used(name.to_owned()),
        membership::Refusal::Revoked { .. } => Refusal::MakerRevoked,
        membership::Refusal::Forgotten => Refusal::NotReady,
        _ => Refusal::Invalid,
    }
}

/// A node stores and votes without the authority. Until that has been read, hosts cannot join through this node.
pub(crate) async fn load_authority(path: PathBuf, shared: Arc<Shared>) {
    let load = || async {
        let authority = Authority::load(&path)?;
        let is_ours = authority.fingerprint() == shared.credential.authority();
        if is_ours { Ok(authority) } else { Err(DaemonError::OtherAuthority(path.clone())) }
    };
    _ = shared.authority.set(shared.obtain(Service::Authority, load).await);
}
