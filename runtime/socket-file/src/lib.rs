//! A listening unix socket that stays at its path.
//!
//! A socket outlives its file, and nobody can connect to it then. So its owner has it [restored](SocketFile::restore). The
//! file of a dead process is replaced, and that of a live one never is.

use std::fs::{self, Metadata, Permissions};
use std::io::{self, ErrorKind};
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::fs::{FileTypeExt, MetadataExt, PermissionsExt};
use std::os::unix::net::{UnixDatagram, UnixListener, UnixStream};
use std::path::{Path, PathBuf};
use std::time::Duration;

use rustix::io::Errno;
use rustix::net::sockopt::socket_peercred;
use rustix::net::{AddressFamily, SocketAddrUnix, SocketFlags, SocketType, connect, socket_with};
use rustix::process::test_kill_process;

/// How often a socket's owner looks for its file.
pub const CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// It does not block, and its file is removed when it is dropped.
#[derive(Debug)]
pub struct SocketFile {
    listener: UnixListener,
    path: PathBuf,
    mode: u32,
    file: Metadata,
    /// Another process has the socket too, so its file must outlast this one.
    pub is_shared: bool,
}

impl SocketFile {
    /// `mode` says who may connect.
    pub fn bind(path: &Path, mode: u32) -> io::Result<Self> {
        // The usual folder is under /run, which is empty after a boot.
        if let Some(folder) = path.parent() {
            fs::create_dir_all(folder)?;
        }
        match path.symlink_metadata() {
            Ok(found) if !found.file_type().is_socket() => {
                return Err(io::Error::new(ErrorKind::AlreadyExists, "another kind of file is there"));
            }
            Ok(_) if is_live(path)? => {
                return Err(io::Error::new(ErrorKind::AddrInUse, "another process does"));
            }
            Ok(_) => fs::remove_file(path)?,
            Err(_) => {}
        }
        let listener = UnixListener::bind(path)?;
        fs::set_permissions(path, Permissions::from_mode(mode))?;
        Self::adopt(listener, path, mode)
    }

    /// Takes a socket whose file is at `path` already.
    pub fn adopt(listener: UnixListener, path: &Path, mode: u32) -> io::Result<Self> {
        listener.set_nonblocking(true)?;
        // That makes this process the one which `remove_if_abandoned` finds.
        rustix::net::listen(&listener, -1)?;
        Ok(Self { listener, path: path.to_owned(), mode, file: path.symlink_metadata()?, is_shared: false })
    }

    pub fn file(&self) -> &Metadata {
        &self.file
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn accept(&self) -> io::Result<UnixStream> {
        Ok(self.listener.accept()?.0)
    }

    /// Binds again if the path no longer leads to this socket, and returns whether it did. The descriptor is then another.
    pub fn restore(&mut self) -> io::Result<bool> {
        if self.is_in_place() {
            return Ok(false);
        }
        *self = Self::bind(&self.path, self.mode)?;
        tracing::warn!("{} was removed or replaced, and has been made again", self.path.display());
        Ok(true)
    }

    fn is_in_place(&self) -> bool {
        self.path.symlink_metadata().is_ok_and(|found| is_same_file(&found, &self.file))
    }
}

impl AsFd for SocketFile {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.listener.as_fd()
    }
}

impl Drop for SocketFile {
    fn drop(&mut self) {
        if !self.is_shared && self.is_in_place() {
            _ = fs::remove_file(&self.path);
        }
    }
}

/// Whether a process has the socket whose file this is. That process notices nothing, since a datagram socket asks.
pub fn is_live(path: &Path) -> io::Result<bool> {
    let asker = UnixDatagram::unbound()?;
    // A socket of another type answers with an error of its own, and one that this user may not reach may be live too.
    Ok(!asker
        .connect(path)
        .is_err_and(|it| matches!(it.kind(), ErrorKind::ConnectionRefused | ErrorKind::NotFound)))
}

/// Removes a socket's file if the process that has listened on it has ended, although another still holds it open.
pub fn remove_if_abandoned(path: &Path) -> io::Result<()> {
    let flags = SocketFlags::NONBLOCK | SocketFlags::CLOEXEC;
    let asker = socket_with(AddressFamily::UNIX, SocketType::STREAM, flags, None)?;
    connect(&asker, &SocketAddrUnix::new(path)?)?;
    if test_kill_process(socket_peercred(&asker)?.pid) == Err(Errno::SRCH) {
        fs::remove_file(path)?;
    }
    Ok(())
}

pub fn is_same_file(one: &Metadata, other: &Metadata) -> bool {
    (one.dev(), one.ino()) == (other.dev(), other.ino())
}

#[cfg(test)]
mod tests {
    use rustix::fs::{CWD, FileType, Mode, mknodat};

    use super::*;

    #[test]
    fn a_dead_gateways_socket_is_replaced_but_not_a_live_ones_nor_a_file() {
        let folder = tempfile::tempdir().unwrap();
        let (socket, file) = (folder.path().join("nbd.sock"), folder.path().join("notes"));
        SocketFile::bind(&folder.path().join("not/yet/made.sock"), 0o600).unwrap();
        // A listener that is dropped would live on in a child that another test is just starting.
        mknodat(CWD, &socket, FileType::Socket, Mode::RWXU, 0).unwrap();
        let live = SocketFile::bind(&socket, 0o600).unwrap();
        assert_eq!(SocketFile::bind(&socket, 0o600).unwrap_err().kind(), ErrorKind::AddrInUse);
        assert_eq!(live.accept().unwrap_err().kind(), ErrorKind::WouldBlock);

        fs::write(&file, "precious").unwrap();
        assert!(SocketFile::bind(&file, 0o600).is_err());
        assert_eq!(fs::read(&file).unwrap(), b"precious");
    }

    #[test]
    fn a_socket_whose_path_another_process_has_taken_leaves_it_to_that_one() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("nbd.sock");
        let mut first = SocketFile::bind(&path, 0o600).unwrap();
        fs::remove_file(&path).unwrap();
        let second = SocketFile::bind(&path, 0o600).unwrap();

        assert!(first.restore().is_err());
        drop(first);

        UnixStream::connect(&path).unwrap();
        second.accept().unwrap();
    }
}
