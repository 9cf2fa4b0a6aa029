//! Saves the controllers for this process's successor, and goes on with those of its predecessor.

use std::io;
use std::sync::Arc;

use mio::Token;
use mio::net::TcpStream;
use paddock_client::{Disconnect, PendingClient};
use paddock_frontend_stream::Socket;
use paddock_nvme::{AdminQueue, SavedTransport};
use paddock_succession::{Descriptor, saved};

use super::{LISTENER, Server};
use crate::io_queue::{self, Association};
use crate::peer::{Controller, Peer, Role};

impl Server {
    /// Goes on with the I/O queue of an inherited controller.
    pub fn inherit(
        &self,
        stream: saved::Stream,
        controller: u16,
        queue: SavedTransport,
    ) -> io::Result<Box<dyn PendingClient>> {
        match self.peers.get(&controller) {
            Some(Peer { role: Role::Admin(Controller { association: Some(association), .. }), .. }) => {
                io_queue::inherit(stream, queue, Arc::downgrade(association))
            }
            _ => Err(io::Error::other("its NVMe controller has ended")),
        }
    }

    pub(super) fn inherit_controller(&mut self, saved: saved::NvmeController) -> Result<(), Disconnect> {
        let id = saved.queue.id;
        let mut socket = Socket::tcp(TcpStream::from_std(saved.socket.open()))?;
        socket.register(self.poll.registry(), Token(id.into()))?;
        let association = Association { controller: id, server: self.mailbox.clone() };
        let controller = Controller {
            queue: AdminQueue::restore(saved.queue).map_err(Disconnect::protocol)?,
            connect: saved.connect,
            association: saved.has_io_queue.then(|| Arc::new(association)),
            has_had_io_queue: saved.has_io_queue,
        };
        self.peers.insert(id, Peer { socket, role: Role::Admin(controller), lookup: None });
        self.runnable.insert(id);
        self.last_id = self.last_id.max(id);
        Ok(())
    }

    pub(super) fn stand_still_if_due(&mut self) {
        let has_handshakes = || self.peers.values().any(|it| matches!(it.role, Role::New(..)));
        if let Some(request) = self.suspension.take_if(|it| it.is_overdue() || !has_handshakes()) {
            request.stand_still(self.save());
            self.runnable.insert(LISTENER);
        }
    }

    fn save(&self) -> io::Result<saved::Server> {
        let mut controllers = Vec::new();
        for peer in self.peers.values() {
            if let Role::Admin(controller) = &peer.role
                && let Some(queue) = controller.queue.save()
            {
                controllers.push(saved::NvmeController {
                    socket: Descriptor::copy_of(&peer.socket)?,
                    queue,
                    connect: controller.connect.clone(),
                    has_io_queue: controller.association.is_some(),
                });
            }
        }
        Ok(saved::Server::Nvme(saved::NvmeServer {
            listener: Descriptor::copy_of(&self.listener)?,
            controllers,
        }))
    }
}
