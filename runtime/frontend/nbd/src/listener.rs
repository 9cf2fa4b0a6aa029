//! Listening sockets. A socket file that a dead gateway left behind is replaced; that of a live gateway never is.

use std::fs::{self, Permissions};
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::os::unix::fs::{FileTypeExt, PermissionsExt};
use std::path::{Path, PathBuf};

use mio::net::{TcpListener, UnixListener, UnixStream};
use mio::{Interest, Registry, Token};

use crate::StartError;

/// A listening unix socket, whose file is removed when it is dropped.
#[derive(Debug)]
pub(crate) struct PathListener {
    listener: UnixListener,
    path: PathBuf,
}

impl PathListener {
    pub(crate) fn bind(path: &Path) -> Result<Self, StartError> {
        let cannot = |source| StartError::Listen { address: path.display().to_string(), source };
        // The usual folder is under /run, which is empty after a boot.
        if let Some(folder) = path.parent() {
            fs::create_dir_all(folder).map_err(cannot)?;
        }
        if fs::symlink_metadata(path).is_ok_and(|found| found.file_type().is_socket()) {
            match UnixStream::connect(path) {
                Err(error) if error.kind() == ErrorKind::ConnectionRefused => {
                    fs::remove_file(path).map_err(cannot)?
                }
                Err(error) if error.kind() != ErrorKind::WouldBlock => return Err(cannot(error)),
                _ => return Err(StartError::SocketInUse(path.to_owned())),
            }
        }
        let listener = Self { listener: UnixListener::bind(path).map_err(cannot)?, path: path.to_owned() };
        // The socket's permissions are all that guards the disks: its owner and its group may connect.
        fs::set_permissions(path, Permissions::from_mode(0o660)).map_err(cannot)?;
        Ok(listener)
    }

    pub(crate) fn register(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        registry.register(&mut self.listener, token, Interest::READABLE)
    }

    pub(crate) fn accept(&self) -> io::Result<UnixStream> {
        Ok(self.listener.accept()?.0)
    }
}

impl Drop for PathListener {
    /// Runs while the socket still listens, so no newer gateway can have put its own socket at the path.
    fn drop(&mut self) {
        let _ = fs::remove_file(&self.path);
    }
}

pub(crate) fn bind_tcp(address: SocketAddr, has_tls: bool) -> Result<TcpListener, StartError> {
    if !has_tls && !address.ip().is_loopback() {
        return Err(StartError::Exposed(address));
    }
    TcpListener::bind(address).map_err(|source| StartError::Listen { address: address.to_string(), source })
}

#[cfg(test)]
mod tests {
    use rustix::fs::{CWD, FileType, Mode, mknodat};

    use super::*;

    #[test]
    fn a_dead_gateways_socket_is_replaced_but_not_a_live_ones_nor_a_file() {
        let folder = tempfile::tempdir().unwrap();
        let (socket, file) = (folder.path().join("nbd.sock"), folder.path().join("notes"));
        PathListener::bind(&folder.path().join("not/yet/made.sock")).unwrap();
        // A listener that is dropped would live on in a child that another test is just starting.
        mknodat(CWD, &socket, FileType::Socket, Mode::RWXU, 0).unwrap();
        let _live = PathListener::bind(&socket).unwrap();
        assert!(matches!(PathListener::bind(&socket), Err(StartError::SocketInUse(_))));

        fs::write(&file, "precious").unwrap();
        assert!(PathListener::bind(&file).is_err());
        assert_eq!(fs::read(&file).unwrap(), b"precious");
    }

    #[test]
    fn disks_are_never_offered_to_the_network_without_tls() {
        assert!(matches!(bind_tcp("0.0.0.0:0".parse().unwrap(), false), Err(StartError::Exposed(_))));
    }
}
