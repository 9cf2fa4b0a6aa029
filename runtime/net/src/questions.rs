//! A node's or a gateway's question to a node, for what is too large or too rare for heartbeats. Each has a connection of
//! its own, and this crate decodes neither question nor answer.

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

pub(crate) const PROTOCOL: &[u8] = b"paddock/question/1";
const MAX_QUESTION_BYTES: u64 = 4 << 20;
/// A gateway is not trusted.
const MAX_GATEWAY_S_BYTES: u64 = 512 << 10;
const MAX_GATEWAY_S_TIME: Duration = Duration::from_secs(5);
const MAX_ANSWER_BYTES: u64 = 128 << 20;

pub type Answering<'a> = Pin<Box<dyn Future<Output = Vec<u8>> + Send + 'a>>;

/// Blocks until the node has answered, or has been silent for `patience`.
pub fn ask(endpoint: &Endpoint, node: NodeId, question: &[u8], patience: Duration) -> io::Result<Vec<u8>> {
    let address = endpoint.directory().address(node).ok_or(io::ErrorKind::NotFound)?;
    let socket = socket::connect(endpoint.source(), address, patience)?;
    socket.set_nodelay(true)?;
    socket.set_write_timeout(Some(patience))?;
    let name = NODE_HOST_NAME.try_into().expect("a valid host name");
    let tls = ClientConnection::new(Arc::clone(&endpoint.tls().asking), name);
    let mut stream = StreamOwned::new(tls.map_err(io::Error::other)?, socket);
    stream.write_all(question)?;
    stream.conn.send_close_notify();
    stream.flush()?;
    let mut answer = Vec::new();
    (&mut stream).take(MAX_ANSWER_BYTES).read_to_end(&mut answer)?;
    let sender = identity_of(&stream.conn).map_err(io::Error::other)?;
    if sender.peer() != Some(Peer::Node(node)) || endpoint.directory().is_revoked(&sender) {
        return Err(io::ErrorKind::PermissionDenied.into());
    }
    Ok(answer)
}

/// The side of the node that is asked.
pub(crate) async fn answer(
    mut stream: TlsStream,
    endpoint: &Endpoint,
    dispatcher: &dyn Dispatcher,
) -> Result<(), LinkError> {
    let (asker, mut question) = (identity_of(stream.get_ref().1)?, Vec::new());
    let from = asker.peer().filter(|_| !endpoint.directory().is_revoked(&asker));
    let from = from.ok_or(io::Error::from(io::ErrorKind::PermissionDenied))?;
    if let Peer::Gateway(_) = from {
        let mut bounded = (&mut stream).take(MAX_GATEWAY_S_BYTES);
        tokio::time::timeout(MAX_GATEWAY_S_TIME, bounded.read_to_end(&mut question))
            .await
            .map_err(io::Error::from)??;
    } else {
        (&mut stream).take(MAX_QUESTION_BYTES).read_to_end(&mut question).await?;
    }
    stream.write_all(&dispatcher.answer(from, question).await).await?;
    Ok(stream.shutdown().await?)
}
