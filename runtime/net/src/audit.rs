//! Asking another node for one segment of its audit log. The request is the segment's number.

use std::io::{self, Read, Write};
use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use paddock_credentials::NODE_HOST_NAME;
use paddock_types::{NodeId, Peer};
use rustls::{ClientConnection, StreamOwned};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::listener::TlsStream;
use crate::session::identity_of;
use crate::{Dispatcher, Endpoint, LinkError, socket};

pub(crate) const PROTOCOL: &[u8] = b"paddock/audit/1";
const TIMEOUT: Duration = Duration::from_secs(2);
const MAX_ANSWER_BYTES: u64 = 128 << 20;

/// A segment's records, which this crate does not decode.
pub type Reading<'a> = Pin<Box<dyn Future<Output = Vec<u8>> + Send + 'a>>;

/// Blocks until the node has answered, or has been silent for two seconds.
pub fn ask(endpoint: &Endpoint, node: NodeId, segment: u64) -> io::Result<Vec<u8>> {
    let address = endpoint.directory().address(node).ok_or(io::ErrorKind::NotFound)?;
    let socket = socket::connect(endpoint.source(), address, TIMEOUT)?;
    let name = NODE_HOST_NAME.try_into().expect("a valid host name");
    let tls = ClientConnection::new(Arc::clone(&endpoint.tls().asking_for_audit), name);
    let mut stream = StreamOwned::new(tls.map_err(io::Error::other)?, socket);
    stream.write_all(&segment.to_be_bytes())?;
    let mut answer = Vec::new();
    (&mut stream).take(MAX_ANSWER_BYTES).read_to_end(&mut answer)?;
    let sender = identity_of(&stream.conn).map_err(io::Error::other)?;
    if sender.peer() != Some(Peer::Node(node)) || endpoint.directory().is_revoked(&sender) {
        return Err(io::ErrorKind::PermissionDenied.into());
    }
    Ok(answer)
}

/// The side of the node that is asked. TLS admits only nodes.
pub(crate) async fn answer(mut stream: TlsStream, dispatcher: &dyn Dispatcher) -> Result<(), LinkError> {
    let segment = stream.read_u64().await?;
    stream.write_all(&dispatcher.read_audit_log(segment).await).await?;
    Ok(stream.shutdown().await?)
}
