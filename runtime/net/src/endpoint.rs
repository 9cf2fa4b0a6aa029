//! What all the links of one process share: its TLS configurations, its source address, and its peers' addresses.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use arc_swap::ArcSwap;
use paddock_credentials::{Credential, Denied, Identity, RevokedNode, Role};
use paddock_types::{Generation, NodeId, Origin, Whereabouts};
use rustls::{ClientConfig, ServerConfig};

use crate::origin::{self, CallBacks};
use crate::{Lane, Residence, enrolment, questions, revocations};

/// A process's identity, its own address, and its directory of the other processes.
pub struct Endpoint {
    tls: ArcSwap<Tls>,
    source: Option<IpAddr>,
    /// `None` unless the process is a node.
    pub(crate) residence: Option<Residence>,
    pub(crate) call_backs: CallBacks,
    directory: Arc<dyn Directory>,
    /// Counts the changes to the revoked credentials and the nodes' addresses, so that each thread can cheaply notice one.
    directory_changes: AtomicU64,
    was_called_replaced: AtomicBool,
}

/// What links need from the cluster's state. It is consulted when a connection is made and when the revocations
/// or addresses change, never for a frame.
pub trait Directory: Send + Sync {
    fn address(&self, node: NodeId) -> Option<SocketAddr>;
    fn is_revoked(&self, identity: &Identity) -> bool;
    /// Whether the credential was revoked because another host has taken the node's name.
    fn is_replaced(&self, _identity: &Identity) -> bool {
        false
    }

    /// Whether a node's link comes from where that node is known to be.
    fn whereabouts(&self, _identity: &Identity, _origin: &Origin) -> Whereabouts {
        Whereabouts::Unrecorded
    }

    /// How far this process has the log, in the form of the API's positions. `None` if it has none of it yet.
    fn position(&self) -> Option<Generation> {
        None
    }

    fn voter_addresses(&self) -> Vec<SocketAddr> {
        Vec::new()
    }

    /// The revoked nodes. `None` if they are not known yet.
    fn revoked_nodes(&self) -> Option<Vec<RevokedNode>> {
        None
    }
}

/// One credential's TLS configurations, for each kind of connection that it may dial or accept.
pub(crate) struct Tls {
    pub(crate) identity: Identity,
    dialing: [Arc<ClientConfig>; Lane::ALL.len()],
    accepting: [Arc<ServerConfig>; Lane::ALL.len()],
    pub(crate) admin: Arc<ServerConfig>,
    pub(crate) enrolling: Arc<ServerConfig>,
    pub(crate) renewing: Arc<ServerConfig>,
    pub(crate) revocations: Arc<ServerConfig>,
    pub(crate) asking: Arc<ClientConfig>,
    pub(crate) answering: Arc<ServerConfig>,
    pub(crate) calling_back: Arc<ClientConfig>,
    pub(crate) called_back: Arc<ServerConfig>,
}

impl Endpoint {
    /// Connections leave from `source`, if one is given, so that a packet filter can tell processes apart.
    pub fn new(credential: &Credential, source: Option<IpAddr>, directory: Arc<dyn Directory>) -> Arc<Self> {
        Self::with_residence(credential, source, None, directory)
    }

    /// A node needs its `residence`, or other nodes may not believe its links.
    pub fn with_residence(
        credential: &Credential,
        source: Option<IpAddr>,
        residence: Option<Residence>,
        directory: Arc<dyn Directory>,
    ) -> Arc<Self> {
        let tls = ArcSwap::from_pointee(Tls::new(credential, residence.as_ref(), &directory));
        Arc::new(Self {
            tls,
            source,
            residence,
            call_backs: CallBacks::default(),
            directory,
            directory_changes: AtomicU64::new(0),
            was_called_replaced: AtomicBool::new(false),
        })
    }

    pub fn identity(&self) -> Identity {
        self.tls.load().identity.clone()
    }

    /// New connections present this credential. Connections that are already open are not affected.
    pub fn renew(&self, credential: &Credential) {
        self.tls.store(Arc::new(Tls::new(credential, self.residence.as_ref(), &self.directory)));
    }

    /// Makes every thread check its links for revoked or moved peers, before it reads from any of them again.
    pub fn directory_changed(&self) {
        self.directory_changes.fetch_add(1, Ordering::Release);
    }

    /// Whether a node has refused this process's credential as that of a replaced host, since the last call.
    pub fn take_called_replaced(&self) -> bool {
        self.was_called_replaced.swap(false, Ordering::Relaxed)
    }

    pub(crate) fn called_replaced(&self) {
        self.was_called_replaced.store(true, Ordering::Relaxed);
    }

    pub(crate) fn directory_changes(&self) -> u64 {
        self.directory_changes.load(Ordering::Acquire)
    }

    pub(crate) fn tls(&self) -> Arc<Tls> {
        self.tls.load_full()
    }

    pub(crate) fn source(&self) -> Option<IpAddr> {
        self.source
    }

    pub(crate) fn directory(&self) -> &dyn Directory {
        self.directory.as_ref()
    }
}

impl Tls {
    fn new(credential: &Credential, residence: Option<&Residence>, directory: &Arc<dyn Directory>) -> Self {
        let dialing = |protocol: &[u8]| {
            let mut config = credential.client_config();
            config.alpn_protocols = vec![protocol.to_vec()];
            config.alpn_protocols.extend(residence.map(Residence::as_protocol));
            // A link's session hands its keys to `Records`.
            config.enable_secret_extraction = true;
            Arc::new(config)
        };
        let with_protocol = |protocol: &[u8], mut config: ServerConfig| {
            config.alpn_protocols = vec![protocol.to_vec()];
            config.enable_secret_extraction = true;
            Arc::new(config)
        };
        let admitting = |roles: &'static [Role]| {
            let directory = Arc::clone(directory);
            credential.server_config(move |identity| match identity {
                _ if directory.is_replaced(identity) => Err(Denied::Replaced),
                _ if directory.is_revoked(identity) => Err(Denied::Revoked),
                _ if !roles.contains(&identity.role) => Err(Denied::WrongRole),
                _ => Ok(()),
            })
        };
        Self {
            identity: credential.identity().clone(),
            dialing: Lane::ALL.map(|lane| dialing(lane.protocol())),
            accepting: Lane::ALL
                .map(|lane| with_protocol(lane.protocol(), admitting(&[Role::Node, Role::Gateway]))),
            admin: with_protocol(b"http/1.1", admitting(&[Role::Admin])),
            revocations: with_protocol(revocations::PROTOCOL, admitting(&[Role::Node, Role::Gateway])),
            asking: dialing(questions::PROTOCOL),
            answering: with_protocol(questions::PROTOCOL, admitting(&[Role::Node, Role::Gateway])),
            calling_back: dialing(origin::PROTOCOL),
            called_back: with_protocol(origin::PROTOCOL, admitting(&[Role::Node])),
            enrolling: with_protocol(enrolment::ENROL, credential.open_server_config()),
            renewing: with_protocol(enrolment::RENEW, admitting(&[Role::Node, Role::Gateway, Role::Admin])),
        }
    }

    pub(crate) fn dialing(&self, lane: Lane) -> Arc<ClientConfig> {
        Arc::clone(&self.dialing[lane as usize])
    }

    pub(crate) fn accepting(&self, lane: Lane) -> Arc<ServerConfig> {
        Arc::clone(&self.accepting[lane as usize])
    }
}
