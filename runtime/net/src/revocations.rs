//! Asking nodes which nodes are revoked, before a process that has just started believes any of them.
//!
//! The process may have been down when a node was revoked. That node would not tell the truth, so several are asked.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io::{self, Read};
use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use paddock_credentials::{Credential, Identity, NODE_HOST_NAME, RevokedNode, RevokedNodes, Testimony};
use rustls::{AlertDescription, CertificateError, ClientConfig, ClientConnection, StreamOwned};
use serde::{Deserialize, Serialize};
use tokio::io::AsyncWriteExt;
use tracing::{debug, warn};

use crate::listener::TlsStream;
use crate::session::identity_of;
use crate::{Directory, LinkError, socket};

pub(crate) const PROTOCOL: &[u8] = b"paddock/revoked/1";
const ROUND_TIMEOUT: Duration = Duration::from_secs(1);
/// Longer than a round, since a late answer counts in the next.
const SOCKET_TIMEOUT: Duration = Duration::from_secs(5);
/// The most contacts that a round asks, and the most voters that an answer may add to those.
const MAX_ASKED: usize = 16;
const MAX_ANSWER_BYTES: u64 = 1 << 20;
/// Failures are logged only once the inquiry has lasted this long. Before that, some nodes may just be starting.
const FIRST_WARNING_AFTER: Duration = Duration::from_secs(5);
/// For each address.
const WARNING_INTERVAL: Duration = Duration::from_secs(60);

/// A search for two nodes that agree on who is revoked.
pub struct Inquiry {
    tls: Arc<ClientConfig>,
    source: Option<IpAddr>,
    revoked: Arc<RevokedNodes>,
    /// Those that are to be asked next come first.
    contacts: VecDeque<SocketAddr>,
    /// The voters that each witness has named, for a gateway of whose contacts only one is left.
    named: BTreeMap<String, Vec<SocketAddr>>,
    /// The addresses whose answers are awaited.
    pending: BTreeSet<SocketAddr>,
    sender: mpsc::Sender<Reply>,
    replies: mpsc::Receiver<Reply>,
    testimony: Testimony,
    began: Instant,
    /// When each address's failure was last logged.
    warned: BTreeMap<SocketAddr, Instant>,
}

type Reply = (SocketAddr, io::Result<(Identity, Answer)>);

#[derive(Serialize, Deserialize)]
struct Answer {
    revoked: Vec<RevokedNode>,
    voters: Vec<SocketAddr>,
}

impl Inquiry {
    /// Connections leave from `source`, if one is given.
    pub fn new(
        credential: &Credential,
        source: Option<IpAddr>,
        contacts: &[SocketAddr],
        revoked: Arc<RevokedNodes>,
    ) -> Self {
        let list = Arc::clone(&revoked);
        let mut tls = credential.client_config_without(move |node| list.is_confirmed(node));
        tls.alpn_protocols = vec![PROTOCOL.to_vec()];
        let (sender, replies) = mpsc::channel();
        Self {
            tls: Arc::new(tls),
            source,
            revoked,
            contacts: contacts.iter().copied().collect(),
            named: BTreeMap::new(),
            pending: BTreeSet::new(),
            sender,
            replies,
            testimony: Testimony::default(),
            began: Instant::now(),
            warned: BTreeMap::new(),
        }
    }

    /// Asks some nodes, and adds what they know to the list. It blocks until two agree, for a second at most, and
    /// returns whether they do.
    pub fn run_round(&mut self) -> bool {
        let deadline = Instant::now() + ROUND_TIMEOUT;
        self.ask_next_contacts();
        while !self.testimony.is_conclusive()
            && !self.pending.is_empty()
            && let Ok((address, reply)) =
                self.replies.recv_timeout(deadline.saturating_duration_since(Instant::now()))
        {
            self.pending.remove(&address);
            match reply {
                Ok((witness, Answer { revoked, mut voters })) => {
                    voters.truncate(MAX_ASKED);
                    self.named.insert(witness.name.clone(), voters);
                    self.testimony.add(witness, revoked);
                }
                Err(error) => self.log_failure(address, &error),
            }
        }
        warn_unless_saved(self.revoked.learn_from(&self.testimony));
        self.testimony.is_conclusive()
    }

    /// Every process inquires while it waits to start, so this is where an operator learns why it waits.
    fn log_failure(&mut self, address: SocketAddr, error: &io::Error) {
        let is_due = self.warned.get(&address).is_none_or(|last| last.elapsed() >= WARNING_INTERVAL);
        if self.began.elapsed() < FIRST_WARNING_AFTER || !is_due {
            return debug!("{address} has not said who is revoked: {error}");
        }
        self.warned.insert(address, Instant::now());
        let advice = if is_about_dates(error) { "; check the clocks of both hosts" } else { "" };
        let from = self.source.map(tracing::field::display);
        warn!(from, "cannot talk to the node at {address}: {error}{advice}");
    }

    fn ask_next_contacts(&mut self) {
        let count = self.contacts.len().min(MAX_ASKED);
        for &address in self.contacts.iter().take(count).chain(self.named.values().flatten()) {
            let (tls, source, sender) = (Arc::clone(&self.tls), self.source, self.sender.clone());
            let ask = move || _ = sender.send((address, ask(source, address, tls)));
            // A contact for which there is no thread counts as silent.
            if !self.pending.contains(&address) && thread::Builder::new().spawn(ask).is_ok() {
                self.pending.insert(address);
            }
        }
        self.contacts.rotate_left(count);
    }
}

/// Adds the nodes to the list. It blocks while the list's file is written.
pub fn remember(revoked: &RevokedNodes, nodes: &[RevokedNode]) {
    warn_unless_saved(revoked.learn(nodes));
}

fn warn_unless_saved(saved: io::Result<()>) {
    if let Err(error) = saved {
        warn!("cannot save the list of revoked nodes, so the next start must hear of them again: {error}");
    }
}

/// Whether either side has found the other's certificate too old or too new.
fn is_about_dates(error: &io::Error) -> bool {
    use CertificateError::{Expired, ExpiredContext, NotValidYet, NotValidYetContext};
    match error.get_ref().and_then(|inner| inner.downcast_ref()) {
        Some(rustls::Error::InvalidCertificate(fault)) => {
            matches!(fault, Expired | ExpiredContext { .. } | NotValidYet | NotValidYetContext { .. })
        }
        Some(rustls::Error::AlertReceived(alert)) => *alert == AlertDescription::CertificateExpired,
        _ => false,
    }
}

fn ask(
    source: Option<IpAddr>,
    address: SocketAddr,
    tls: Arc<ClientConfig>,
) -> io::Result<(Identity, Answer)> {
    let socket = socket::connect(source, address, SOCKET_TIMEOUT)?;
    let name = NODE_HOST_NAME.try_into().expect("a valid host name");
    let mut stream = StreamOwned::new(ClientConnection::new(tls, name).map_err(io::Error::other)?, socket);
    let mut answer = Vec::new();
    (&mut stream).take(MAX_ANSWER_BYTES).read_to_end(&mut answer)?;
    let witness = identity_of(&stream.conn).map_err(io::Error::other)?;
    Ok((witness, postcard::from_bytes(&answer).map_err(io::Error::other)?))
}

/// The node's side of the exchange. One that knows nothing yet hangs up, so that it does not count as an answer.
pub(crate) async fn answer(mut stream: TlsStream, directory: &dyn Directory) -> Result<(), LinkError> {
    if let Some(revoked) = directory.revoked_nodes() {
        let answer = Answer { revoked, voters: directory.voter_addresses() };
        stream.write_all(&postcard::to_stdvec(&answer).expect("an answer can be encoded")).await?;
    }
    Ok(stream.shutdown().await?)
}
