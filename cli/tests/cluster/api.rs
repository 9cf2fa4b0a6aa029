//! Requests to the admin API as any program might send them: to one node, and in as many parts as it likes.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::path::Path;
use std::sync::Arc;

use paddock_credentials::{Credential, NODE_HOST_NAME};
use rustls::{ClientConnection, StreamOwned};
use serde_json::Value;

use crate::rig::WAIT_TIMEOUT;

/// One admin's way to one node.
pub(crate) struct Api {
    credential: Credential,
    node: SocketAddr,
}

/// A request of which only a part has been sent.
pub(crate) struct Begun {
    stream: StreamOwned<ClientConnection, TcpStream>,
    rest: String,
}

impl Api {
    pub(crate) fn new(credential: &Path, node: SocketAddr) -> Self {
        Self { credential: Credential::load(credential).unwrap(), node }
    }

    /// The headers with which a request that is made now can be repeated, as one element of a call's `headers`.
    pub(crate) fn key(&self, key: &str) -> String {
        format!("idempotency-key: {key}\r\npaddock-seen: {}", self.call("GET /position", &[], "").1)
    }

    /// Sends a request such as `GET /disks`. Returns the status and the body, or 0 if the node hangs up.
    pub(crate) fn call(&self, request: &str, headers: &[&str], body: &str) -> (u16, Value) {
        self.begin(request, headers, body).finish()
    }

    pub(crate) fn begin(&self, request: &str, headers: &[&str], body: &str) -> Begun {
        let mut stream = self.connect();
        _ = stream.write_all(head(request, headers, body).as_bytes()).and_then(|()| stream.flush());
        Begun { stream, rest: body.to_owned() }
    }

    /// Gets through the handshake, as if a proxy then held up all of the request.
    pub(crate) fn hold_up(&self, request: &str, headers: &[&str]) -> Begun {
        let mut stream = self.connect();
        stream.conn.complete_io(&mut stream.sock).unwrap();
        Begun { stream, rest: head(request, headers, "") }
    }

    fn connect(&self) -> StreamOwned<ClientConnection, TcpStream> {
        let socket = TcpStream::connect(self.node).unwrap();
        socket.set_read_timeout(Some(WAIT_TIMEOUT)).unwrap();
        let tls = ClientConnection::new(
            Arc::new(self.credential.client_config()),
            NODE_HOST_NAME.try_into().unwrap(),
        );
        StreamOwned::new(tls.unwrap(), socket)
    }
}

/// It does not ask the node to close the connection, which a node must do by itself.
fn head(request: &str, headers: &[&str], body: &str) -> String {
    let headers: String = headers.iter().map(|header| format!("{header}\r\n")).collect();
    format!(
        "{} HTTP/1.1\r\nhost: node\r\ncontent-type: application/json\r\ncontent-length: {}\r\n{headers}\r\n",
        request.replacen(' ', " /v1", 1),
        body.len()
    )
}

impl Begun {
    pub(crate) fn finish(mut self) -> (u16, Value) {
        let mut answer = Vec::new();
        _ = self.stream.write_all(self.rest.as_bytes()).and_then(|()| self.stream.read_to_end(&mut answer));
        let answer = String::from_utf8(answer).unwrap();
        let Some((head, body)) = answer.split_once("\r\n\r\n") else { return (0, Value::Null) };
        (
            head[9..12].parse().unwrap(),
            serde_json::from_str(body)
                .unwrap_or_else(|_| if body.is_empty() { Value::Null } else { body.into() }),
        )
    }
}
