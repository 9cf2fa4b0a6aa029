//! Getting a credential from a node that keeps the cluster's authority, with a join token or by renewing a credential.
//!
//! The exchange is one request and one response. The private key is made on the host that asks, and never leaves it.

use std::collections::BTreeSet;
use std::io::{self, Read, Write};
use std::net::{IpAddr, SocketAddr, TcpStream};
use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use paddock_credentials::{
    CertificateRequest, Credential, CredentialError, Identity, IssuedCertificate, NODE_HOST_NAME, Token,
    TokenError, pinned_client_config,
};
use rustls::{ClientConfig, ClientConnection, StreamOwned};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::listener::TlsStream;
use crate::session::identity_of;
use crate::{Dispatcher, LinkError};

pub(crate) const ENROL: &[u8] = b"paddock/enrol/2";
pub(crate) const RENEW: &[u8] = b"paddock/renew/1";
const MAX_REQUEST_BYTES: u64 = 4 << 10;
const MAX_RESPONSE_BYTES: u64 = 1 << 20;
const TIMEOUT: Duration = Duration::from_secs(10);

/// A request for a credential, as the issuing node gets it.
#[derive(Debug)]
pub struct Request {
    pub proof: Proof,
    pub public_key: Vec<u8>,
}

/// What entitles the sender to a credential.
#[derive(Debug)]
pub enum Proof {
    /// The receiver must still check the token. `replaces` is the serial of an earlier credential, and is not proved.
    Token { token: Token, name: String, replaces: Option<u64> },
    /// TLS has checked that the credential is genuine, current and not revoked.
    Credential(Identity),
}

/// The answer to a request, which may have to wait for an event to be ordered.
pub type Enrolling<'a> = Pin<Box<dyn Future<Output = Result<Enrolled, Refusal>> + Send + 'a>>;

#[derive(Debug, Serialize, Deserialize)]
pub struct Enrolled {
    pub grant: IssuedCertificate,
    /// Some nodes through which to join.
    pub contacts: Vec<SocketAddr>,
    /// Only a node is told. These travel after the answer.
    #[serde(skip)]
    pub zones: Zones,
    #[serde(skip)]
    pub pools: Vec<PoolFacts>,
}

/// The address and the zone of each node.
pub type Zones = BTreeSet<(IpAddr, String)>;

/// What a node that joins needs to know of a pool.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PoolFacts {
    pub name: String,
    /// A node of the new one's name is in it, and has not been removed.
    pub has_the_node: bool,
    /// It has disks, which a slow node would slow down.
    pub has_disks: bool,
    /// The median of how long its drives take for a guest's request. `None` while it serves none.
    pub request_micros: Option<u32>,
}

/// What a host has once it has enrolled. See [`Enrolled`].
#[derive(Debug)]
pub struct Admission {
    pub credential: Credential,
    pub contacts: Vec<SocketAddr>,
    pub zones: Zones,
    /// Empty if they are not known.
    pub pools: Vec<PoolFacts>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum Refusal {
    #[error(
        "this node does not keep the cluster's authority\n  next:  ask the node on which `paddock init` ran"
    )]
    NotAnIssuer,
    #[error("this node has not learned the cluster's state yet\n  next:  try again shortly")]
    NotReady,
    #[error(transparent)]
    Token(#[from] TokenError),
    #[error("the name was revoked after the token was made\n  next:  paddock token create")]
    Revoked,
    #[error("the token is for {0} only")]
    OtherName(String),
    #[error(
        "the name {0} is taken\n  next:  pick another, or replace its credential with `paddock token create --name {0}`"
    )]
    NameTaken(String),
    #[error(
        "the name or the key is not valid\n  \
         next:  use 1 to 63 letters, digits, '.', '_' or '-', starting with a letter or digit"
    )]
    Invalid,
    #[error("the token was withdrawn\n  next:  paddock token create")]
    Withdrawn,
    #[error("{0} is the name of a node, which is a gateway already\n  next:  pick another")]
    NameOfNode(String),
    #[error(
        "the cluster has no quorum, and admits nobody without one\n  \
         next:  paddock status; to replace lost voters, follow NO_QUORUM in the operator's guide"
    )]
    NoQuorum,
    #[error(
        "this token or a later one has admitted a node named {0} already\n  \
         next:  paddock token create --name {0}"
    )]
    Used(String),
    #[error("the admin who made the token has been revoked\n  next:  paddock token create")]
    MakerRevoked,
}

#[derive(Debug, thiserror::Error)]
pub enum EnrolError {
    #[error("cannot ask {issuer} for a credential: {source}")]
    Unreachable { issuer: SocketAddr, source: io::Error },
    #[error("{issuer} refused: {refusal}")]
    Refused { issuer: SocketAddr, refusal: Refusal },
    #[error(transparent)]
    Credential(#[from] CredentialError),
}

/// A request on the wire. Without a token it asks for a renewal.
#[derive(Serialize, Deserialize)]
struct WireRequest {
    token: Option<(Token, String, Option<u64>)>,
    public_key: Vec<u8>,
}

/// `replaces` is the serial of the subject's earlier credential.
pub fn enrol(token: &Token, name: &str, replaces: Option<u64>) -> Result<Admission, EnrolError> {
    let config = pinned_client_config(token.authority);
    ask(token.invitation.issuer, config, ENROL, Some((token.clone(), name.to_owned(), replaces)))
}

/// Returns a credential for the same identity, with a new key and a new expiry.
pub fn renew(credential: &Credential, issuer: SocketAddr) -> Result<Credential, EnrolError> {
    ask(issuer, credential.client_config(), RENEW, None).map(|admission| admission.credential)
}

fn ask(
    issuer: SocketAddr,
    mut config: ClientConfig,
    protocol: &[u8],
    token: Option<(Token, String, Option<u64>)>,
) -> Result<Admission, EnrolError> {
    config.alpn_protocols = vec![protocol.to_vec()];
    let certificate_request = CertificateRequest::new()?;
    let request = WireRequest { token, public_key: certificate_request.public_key() };
    let answer =
        exchange(issuer, config, &request).map_err(|source| EnrolError::Unreachable { issuer, source })?;
    let Enrolled { grant, contacts, zones, pools } =
        answer.map_err(|refusal| EnrolError::Refused { issuer, refusal })?;
    Ok(Admission { credential: certificate_request.complete(grant)?, contacts, zones, pools })
}

/// Each side ends its message by closing its half of the connection.
fn exchange(
    issuer: SocketAddr,
    config: ClientConfig,
    request: &WireRequest,
) -> io::Result<Result<Enrolled, Refusal>> {
    let socket = TcpStream::connect_timeout(&issuer, TIMEOUT)?;
    socket.set_read_timeout(Some(TIMEOUT))?;
    let name = NODE_HOST_NAME.try_into().expect("a valid host name");
    let mut stream =
        StreamOwned::new(ClientConnection::new(Arc::new(config), name).map_err(io::Error::other)?, socket);
    stream.write_all(&postcard::to_stdvec(request).map_err(io::Error::other)?)?;
    stream.conn.send_close_notify();
    stream.flush()?;
    let mut answer = Vec::new();
    stream.take(MAX_RESPONSE_BYTES).read_to_end(&mut answer)?;
    let ((answer, zones), rest): ((Result<Enrolled, _>, Zones), _) = postcard::take_from_bytes(&answer)
        .map_err(|error| match error {
            postcard::Error::DeserializeUnexpectedEnd => {
                io::Error::other("its answer is cut short, as one of release 0.2.0 is; upgrade that node")
            }
            error => io::Error::other(error),
        })?;
    // An answer of release 0.3.0 ends here.
    let (node_key, pools) = if rest.is_empty() {
        Default::default()
    } else {
        postcard::from_bytes(rest).map_err(io::Error::other)?
    };
    Ok(answer.map(|mut enrolled| {
        (enrolled.zones, enrolled.grant.node_key, enrolled.pools) = (zones, node_key, pools);
        enrolled
    }))
}

/// The issuing node's side of the exchange.
pub(crate) async fn answer(mut stream: TlsStream, dispatcher: &dyn Dispatcher) -> Result<(), LinkError> {
    let mut request = Vec::new();
    (&mut stream).take(MAX_REQUEST_BYTES).read_to_end(&mut request).await?;
    let WireRequest { token, public_key } =
        postcard::from_bytes(&request).map_err(|_| LinkError::Malformed)?;
    let proof = match token {
        Some((token, name, replaces)) => Proof::Token { token, name, replaces },
        None => Proof::Credential(identity_of(stream.get_ref().1)?),
    };
    let answer = dispatcher.enrol(Request { proof, public_key }).await;
    let zones = answer.as_ref().map(|enrolled| enrolled.zones.clone()).unwrap_or_default();
    let pools = answer.as_ref().map(|enrolled| enrolled.pools.clone()).unwrap_or_default();
    let node_key = answer.as_ref().ok().and_then(|enrolled| enrolled.grant.node_key);
    stream
        .write_all(&postcard::to_stdvec(&(answer, zones, node_key, pools)).expect("an answer can be encoded"))
        .await?;
    Ok(stream.shutdown().await?)
}
