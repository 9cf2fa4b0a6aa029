//! Asking nodes which nodes are revoked, before a gateway that has just started believes any of them.
//!
//! The gateway may have been down when a node was revoked. That node would not tell the truth, so several are asked.

use std::io::{self, Read};
use std::net::{SocketAddr, TcpStream};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use paddock_credentials::{Credential, NODE_HOST_NAME, RevokedNode, RevokedNodes, Testimony};
use rustls::{ClientConfig, ClientConnection, StreamOwned};
use tokio::io::AsyncWriteExt;
use tracing::warn;

use crate::listener::TlsStream;
use crate::{Directory, LinkError};

pub(crate) const PROTOCOL: &[u8] = b"paddock/revoked/1";
const TIMEOUT: Duration = Duration::from_secs(1);
const MAX_ASKED: usize = 16;
const MAX_ANSWER_BYTES: u64 = 1 << 20;

/// Adds to the list what the contacts know. It blocks until two agree, for a second at most.
pub fn ask_contacts(credential: &Credential, contacts: &[SocketAddr], revoked: &Arc<RevokedNodes>) {
    let mut config = credential.client_config_without(Arc::clone(revoked));
    config.alpn_protocols = vec![PROTOCOL.to_vec()];
    let (config, deadline, (sender, answers)) = (Arc::new(config), Instant::now() + TIMEOUT, mpsc::channel());
    for &contact in contacts.iter().take(MAX_ASKED) {
        let (config, sender) = (Arc::clone(&config), sender.clone());
        // A contact for which there is no thread counts as silent.
        _ = thread::Builder::new().spawn(move || ask(contact, config).map(|nodes| _ = sender.send(nodes)));
    }
    drop(sender);
    let mut testimony = Testimony::default();
    while !testimony.is_conclusive()
        && let Ok(nodes) = answers.recv_timeout(deadline.saturating_duration_since(Instant::now()))
    {
        testimony.add(nodes);
    }
    warn_unless_saved(revoked.learn_from(&testimony));
}

/// Adds the nodes to the list. It blocks while the list's file is written.
pub fn remember(revoked: &RevokedNodes, nodes: &[RevokedNode]) {
    warn_unless_saved(revoked.learn(nodes));
}

fn warn_unless_saved(learned: io::Result<bool>) {
    if let Err(error) = learned {
        warn!("cannot save the list of revoked nodes, so the next start must hear of them again: {error}");
    }
}

fn ask(contact: SocketAddr, config: Arc<ClientConfig>) -> io::Result<Vec<RevokedNode>> {
    let socket = TcpStream::connect_timeout(&contact, TIMEOUT)?;
    socket.set_read_timeout(Some(TIMEOUT))?;
    let name = NODE_HOST_NAME.try_into().expect("a valid host name");
    let stream = StreamOwned::new(ClientConnection::new(config, name).map_err(io::Error::other)?, socket);
    let mut answer = Vec::new();
    stream.take(MAX_ANSWER_BYTES).read_to_end(&mut answer)?;
    postcard::from_bytes(&answer).map_err(io::Error::other)
}

/// The node's side of the exchange. One that knows nothing yet hangs up, so that it does not count as an answer.
pub(crate) async fn answer(mut stream: TlsStream, directory: &dyn Directory) -> Result<(), LinkError> {
    if let Some(nodes) = directory.revoked_nodes() {
        stream.write_all(&postcard::to_stdvec(&nodes).expect("names can be encoded")).await?;
    }
    Ok(stream.shutdown().await?)
}
