//! A listening socket. Each has a server of its own, so that one which cannot listen keeps no client from another.

use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, AsRawFd};
use std::path::Path;
use std::sync::Arc;

use mio::net::{TcpListener, UnixStream};
use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use paddock_frontend_stream::Socket;
use paddock_socket_file::SocketFile;
use rustls::ServerConfig;

use crate::{StartError, Tls};

/// The socket's permissions are all that guards the disks: its owner and its group may connect.
const SOCKET_MODE: u32 = 0o660;

#[derive(Debug)]
pub struct Listener(Kind);

#[derive(Debug)]
enum Kind {
    Unix(SocketFile),
    Tcp(TcpListener, Option<Arc<ServerConfig>>),
}

impl Listener {
    pub fn unix(path: &Path) -> Result<Self, StartError> {
        Ok(Self(Kind::Unix(SocketFile::bind(path, SOCKET_MODE).map_err(cannot_listen(path.display()))?)))
    }

    pub fn tcp(address: SocketAddr, tls: Option<&Tls>) -> Result<Self, StartError> {
        if tls.is_none() && !address.ip().is_loopback() {
            return Err(StartError::Exposed(address));
        }
        let tls = tls.map(Tls::load).transpose()?;
        Ok(Self(Kind::Tcp(TcpListener::bind(address).map_err(cannot_listen(address))?, tls)))
    }

    pub(crate) fn register(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        match &mut self.0 {
            Kind::Unix(file) => {
                registry.register(&mut SourceFd(&file.as_fd().as_raw_fd()), token, Interest::READABLE)
            }
            Kind::Tcp(listener, _) => registry.register(listener, token, Interest::READABLE),
        }
    }

    /// The client, and the TLS that it must start.
    pub(crate) fn accept(&self) -> io::Result<(Socket, Option<Arc<ServerConfig>>)> {
        match &self.0 {
            Kind::Unix(file) => {
                let stream = file.accept()?;
                stream.set_nonblocking(true)?;
                Ok((Socket::unix(UnixStream::from_std(stream))?, None))
            }
            Kind::Tcp(listener, tls) => Ok((Socket::tcp(listener.accept()?.0)?, tls.clone())),
        }
    }

    /// Listens anew if the socket's file is gone.
    pub(crate) fn restore(&mut self, registry: &Registry, token: Token) -> Result<(), StartError> {
        let Kind::Unix(file) = &mut self.0 else { return Ok(()) };
        file.restore().map_err(|source| cannot_listen(file.path().display())(source))?;
        // A new socket whose registration has failed must get another try.
        match self.register(registry, token) {
            Err(error) if error.kind() != io::ErrorKind::AlreadyExists => Err(error.into()),
            _ => Ok(()),
        }
    }
}

fn cannot_listen(address: impl ToString) -> impl FnOnce(io::Error) -> StartError {
    move |source| StartError::Listen { address: address.to_string(), source }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn disks_are_never_offered_to_the_network_without_tls() {
        assert!(matches!(Listener::tcp("0.0.0.0:0".parse().unwrap(), None), Err(StartError::Exposed(_))));
    }
}
