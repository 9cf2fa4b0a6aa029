//! The interface through which the metrics port serves the web page, which lives in a crate above this one.

use std::net::SocketAddr;
use std::pin::Pin;

use bytes::Bytes;
use hyper::Response;
use hyper::http::request::Parts;
use tokio::net::TcpStream;

pub(crate) type PageHandler = Box<dyn Fn(Parts, Origin) -> PageFuture + Send + Sync>;
pub type PageFuture = Pin<Box<dyn Future<Output = Response<Bytes>> + Send>>;

/// Where a connection to the metrics port comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    /// A program on this host, which may be the end of an SSH tunnel or a proxy that speaks TLS.
    ThisHost,
    Network,
}

impl Origin {
    pub(crate) fn of(stream: &TcpStream, peer: SocketAddr) -> Self {
        let is_own = stream.local_addr().is_ok_and(|own| own.ip() == peer.ip());
        if is_own || peer.ip().to_canonical().is_loopback() { Self::ThisHost } else { Self::Network }
    }
}
