//! Saves the folder's sockets for this process's successor, and goes on with those of its predecessor.

use std::fs::File;
use std::io;
use std::path::Path;
use std::sync::Weak;

use mio::Interest;
use mio::net::UnixListener;
use paddock_client::PendingClient;
use paddock_succession::{Descriptor, saved};
use rustix::fs::{fstat, stat};

use super::{DiskSocket, Server};
use crate::connection::PendingConnection;

/// The locked folder and its sockets, if the predecessor has served this folder.
pub(super) fn take_server_of(
    path: &Path,
    inherited: &mut Vec<saved::Server>,
) -> Option<(File, Vec<saved::VhostSocket>)> {
    let folder = stat(path).ok()?;
    let is_same =
        |it: &Descriptor| fstat(it).is_ok_and(|it| (it.st_dev, it.st_ino) == (folder.st_dev, folder.st_ino));
    match inherited
        .extract_if(.., |it| matches!(it, saved::Server::Vhost(it) if is_same(&it.folder)))
        .next()?
    {
        saved::Server::Vhost(server) => Some((server.folder.open(), server.sockets)),
        _ => None,
    }
}

impl Server {
    /// Goes on with an inherited connection to this export.
    pub fn inherit(
        &mut self,
        export: &str,
        saved: Box<saved::VhostDevice>,
    ) -> io::Result<Box<dyn PendingClient>> {
        let inode = fstat(&saved.socket)?.st_ino;
        let pending = PendingConnection::inherit(saved, export, self.keeper.clone())?;
        if let Some(socket) = self.sockets.values_mut().find(|it| it.inherited.contains(&inode)) {
            socket.clients.push(pending.stream());
        }
        Ok(Box::new(pending))
    }

    pub(super) fn inherit_sockets(&mut self, sockets: Vec<saved::VhostSocket>) -> io::Result<()> {
        for saved::VhostSocket { name, listener, inode, clients: inherited } in sockets {
            let mut listener = UnixListener::from_std(listener.open());
            self.last_token.0 += 1;
            self.poll.registry().register(&mut listener, self.last_token, Interest::READABLE)?;
            let socket =
                DiskSocket { name, listener, inode, last_client: None, clients: Vec::new(), inherited };
            self.sockets.insert(self.last_token, socket);
        }
        Ok(())
    }

    pub(super) fn save(&self) -> io::Result<saved::Server> {
        let save = |socket: &DiskSocket| {
            let clients = socket.clients.iter().filter_map(Weak::upgrade).map(|it| Ok(fstat(it)?.st_ino));
            Ok(saved::VhostSocket {
                name: socket.name.clone(),
                listener: Descriptor::copy_of(&socket.listener)?,
                inode: socket.inode,
                clients: clients.collect::<io::Result<_>>()?,
            })
        };
        let sockets = self.sockets.values().map(save).collect::<io::Result<_>>()?;
        Ok(saved::Server::Vhost(saved::VhostServer {
            folder: Descriptor::copy_of(&self.folder.lock)?,
            sockets,
        }))
    }
}
