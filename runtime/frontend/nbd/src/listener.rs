//! A listening socket. Each has a server of its own, so that one which cannot listen keeps no client from another.
//!
//! The keeper has a copy of it, in which clients wait while the gateway restarts.

use std::fs::Metadata;
use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use mio::net::{TcpListener, UnixStream};
use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use paddock_frontend_stream::Socket;
use paddock_keeper::{Deposit, claim};
use paddock_socket_file::{SocketFile, remove_if_abandoned};
use paddock_succession::{Descriptor, saved};
use rustls::ServerConfig;

use crate::{StartError, Tls};

/// The socket's permissions are all that guards the disks: its owner and its group may connect.
const SOCKET_MODE: u32 = 0o660;

#[derive(Debug)]
pub struct Listener {
    kind: Kind,
    keeper: PathBuf,
    deposit: Option<Deposit>,
}

#[derive(Debug)]
enum Kind {
    Unix(Box<SocketFile>),
    Tcp(TcpListener, Option<Arc<ServerConfig>>),
}

impl Listener {
    /// `keeper` is the socket of the keeper, which need not run. `inherited` are the servers of this process's predecessor.
    pub fn unix(path: &Path, keeper: &Path, inherited: &mut Vec<saved::Server>) -> Result<Self, StartError> {
        let kept =
            path.symlink_metadata().map_or(Ok(None), |file| find(&name_of_file(&file), keeper, inherited));
        if kept.is_err() {
            // A keeper that hangs must not keep this gateway from its path. Binding reports what still stands in the way.
            _ = remove_if_abandoned(path);
        }
        let file = match kept {
            Ok(Some(listener)) => SocketFile::adopt(listener.into(), path, SOCKET_MODE),
            _ => SocketFile::bind(path, SOCKET_MODE),
        };
        Ok(Self::new(Kind::Unix(file.map_err(cannot_listen(path.display()))?.into()), keeper))
    }

    pub fn tcp(
        address: SocketAddr,
        tls: Option<&Tls>,
        keeper: &Path,
        inherited: &mut Vec<saved::Server>,
    ) -> Result<Self, StartError> {
        let tls = Self::secure(address, tls)?;
        let listener = match find(&address.to_string(), keeper, inherited) {
            Ok(Some(listener)) => TcpListener::from_std(listener.into()),
            _ => TcpListener::bind(address).map_err(cannot_listen(address))?,
        };
        Ok(Self::new(Kind::Tcp(listener, tls), keeper))
    }

    /// The TLS that the clients of this address must start.
    pub fn secure(address: SocketAddr, tls: Option<&Tls>) -> Result<Option<Arc<ServerConfig>>, StartError> {
        if tls.is_none() && !address.ip().is_loopback() {
            return Err(StartError::Exposed(address));
        }
        tls.map(Tls::load).transpose()
    }

    fn new(kind: Kind, keeper: &Path) -> Self {
        let mut listener = Self { kind, keeper: keeper.to_owned(), deposit: None };
        listener.renew_deposit();
        listener
    }

    /// Without a keeper, a restart only takes its clients longer.
    fn renew_deposit(&mut self) {
        if self.deposit.as_ref().is_none_or(Deposit::is_lost) {
            self.deposit = self.name().and_then(|name| Deposit::new(&self.keeper, &name, self.as_fd())).ok();
        }
        if let Kind::Unix(file) = &mut self.kind {
            file.is_shared = self.deposit.is_some();
        }
    }

    /// What the next gateway asks for it by.
    fn name(&self) -> io::Result<String> {
        match &self.kind {
            Kind::Unix(file) => Ok(name_of_file(file.file())),
            Kind::Tcp(listener, _) => Ok(listener.local_addr()?.to_string()),
        }
    }

    pub(crate) fn save(&self) -> io::Result<saved::Server> {
        Ok(saved::Server::Nbd(self.name()?, Descriptor::copy_of(self)?))
    }

    pub(crate) fn register(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        registry.register(&mut SourceFd(&self.as_fd().as_raw_fd()), token, Interest::READABLE)
    }

    /// The client, and the TLS that it must start.
    pub(crate) fn accept(&self) -> io::Result<(Socket, Option<Arc<ServerConfig>>)> {
        match &self.kind {
            Kind::Unix(file) => {
                let stream = file.accept()?;
                stream.set_nonblocking(true)?;
                Ok((Socket::unix(UnixStream::from_std(stream))?, None))
            }
            Kind::Tcp(listener, tls) => Ok((Socket::tcp(listener.accept()?.0)?, tls.clone())),
        }
    }

    /// Listens anew if the socket's file is gone, and gives the socket to a keeper that lacks it.
    pub(crate) fn restore(&mut self, registry: &Registry, token: Token) -> Result<(), StartError> {
        if let Kind::Unix(file) = &mut self.kind
            && file.restore().map_err(|source| cannot_listen(file.path().display())(source))?
        {
            self.deposit = None;
        }
        self.renew_deposit();
        // A new socket whose registration has failed must get another try.
        match self.register(registry, token) {
            Err(error) if error.kind() != io::ErrorKind::AlreadyExists => Err(error.into()),
            _ => Ok(()),
        }
    }
}

impl AsFd for Listener {
    fn as_fd(&self) -> BorrowedFd<'_> {
        match &self.kind {
            Kind::Unix(file) => file.as_fd(),
            Kind::Tcp(listener, _) => listener.as_fd(),
        }
    }
}

/// The listener that an earlier process has left under this name.
fn find(name: &str, keeper: &Path, inherited: &mut Vec<saved::Server>) -> io::Result<Option<OwnedFd>> {
    match inherited.extract_if(.., |it| matches!(it, saved::Server::Nbd(its, _) if its == name)).next() {
        Some(saved::Server::Nbd(_, listener)) => Ok(Some(listener.open())),
        _ => claim(keeper, name),
    }
}

/// The path would not show that the file has been replaced.
fn name_of_file(file: &Metadata) -> String {
    format!("file {} of device {}", file.ino(), file.dev())
}

fn cannot_listen(address: impl ToString) -> impl FnOnce(io::Error) -> StartError {
    move |source| StartError::Listen { address: address.to_string(), source }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn disks_are_never_offered_to_the_network_without_tls() {
        assert!(matches!(
            Listener::tcp("0.0.0.0:0".parse().unwrap(), None, "".as_ref(), &mut Vec::new()),
            Err(StartError::Exposed(_))
        ));
    }
}
