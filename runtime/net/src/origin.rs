//! Finds out where a node that has dialed listens (address rule).
//!
//! A node names its address, its contacts and a random id of its process in its TLS hello, as protocols that nobody
//! picks. It dials from the IP address at which it listens, so the connection itself shows that it is there, with no
//! further round trip. Only if the connection comes from another IP address, as through address translation, does the
//! receiver dial the named address and compare the ids. It does that once for each process.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use paddock_credentials::NODE_HOST_NAME;
use paddock_types::{NodeId, Origin};
use rustls::server::ClientHello;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::OnceCell;
use tokio::time::timeout;
use tokio_rustls::TlsConnector;

use crate::listener::TlsStream;
use crate::{Endpoint, Lane, LinkError, socket};

/// Asks a node for the id of its process.
pub(crate) const PROTOCOL: &[u8] = b"paddock/process/1";
const PREFIX: &[u8] = b"paddock/origin/1/";
/// A protocol's name has at most 255 bytes, and an IPv6 address takes 20.
const MAX_CONTACTS: usize = 9;
const CALL_BACK_TIMEOUT: Duration = Duration::from_secs(2);

/// What a node says of itself whenever it dials.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Residence {
    pub address: SocketAddr,
    /// Differs from one start to the next, and between a host and its copy.
    pub process: u64,
    pub contacts: Vec<SocketAddr>,
}

/// The latest for each node and source address.
#[derive(Default)]
pub(crate) struct CallBacks(Mutex<BTreeMap<(NodeId, IpAddr), CallBack>>);

#[derive(Default)]
struct CallBack {
    process: u64,
    is_same_process: Arc<OnceCell<bool>>,
}

impl Residence {
    pub(crate) fn as_protocol(&self) -> Vec<u8> {
        let contacts = self.contacts.iter().copied().take(MAX_CONTACTS).collect();
        postcard::to_extend(&Self { contacts, ..*self }, PREFIX.to_vec()).expect("it can be encoded")
    }

    pub(crate) fn named_in(hello: &ClientHello<'_>) -> Option<Self> {
        hello.alpn()?.find_map(|protocol| postcard::from_bytes(protocol.strip_prefix(PREFIX)?).ok())
    }
}

/// Fails if the named address has to be called back and nobody answers there. The dialer then tries again.
pub(crate) async fn find(
    endpoint: &Endpoint,
    node: NodeId,
    source: IpAddr,
    named: Option<Residence>,
) -> Result<Origin, LinkError> {
    let Some(Residence { address, process, contacts }) = named else {
        return Ok(Origin::Host(if source.is_ipv6() { format!("[{source}]") } else { source.to_string() }));
    };
    if address.ip().to_canonical() != source {
        let verdict = endpoint.call_backs.of(node, source, process);
        let call = || async {
            let answer = timeout(CALL_BACK_TIMEOUT, call_back(endpoint, address)).await;
            Ok::<_, LinkError>(answer.map_err(|_| LinkError::TimedOut)?? == process)
        };
        if !*verdict.get_or_try_init(call).await? {
            return Ok(Origin::Shadowed);
        }
    }
    let contacts = contacts.iter().map(ToString::to_string).collect();
    Ok(Origin::Listening { address: address.to_string(), contacts })
}

impl CallBacks {
    fn of(&self, node: NodeId, source: IpAddr, process: u64) -> Arc<OnceCell<bool>> {
        let mut all = self.0.lock().expect("nothing panics under this lock");
        let last = all.entry((node, source)).or_default();
        if last.process != process {
            *last = CallBack { process, is_same_process: Arc::default() };
        }
        Arc::clone(&last.is_same_process)
    }
}

async fn call_back(endpoint: &Endpoint, address: SocketAddr) -> Result<u64, LinkError> {
    let socket = TcpStream::from_std(socket::dial(endpoint.source(), address, Lane::Control)?.into())?;
    let name = NODE_HOST_NAME.try_into().expect("a valid host name");
    let connector = TlsConnector::from(Arc::clone(&endpoint.tls().calling_back));
    Ok(connector.connect(name, socket).await?.read_u64().await?)
}

/// The side of the node that is called back.
pub(crate) async fn answer(mut stream: TlsStream, endpoint: &Endpoint) -> Result<(), LinkError> {
    if let Some(residence) = &endpoint.residence {
        stream.write_u64(residence.process).await?;
    }
    Ok(stream.shutdown().await?)
}
