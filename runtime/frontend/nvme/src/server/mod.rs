//! The thread that accepts connections, answers their Connect commands, and serves the admin queues.

mod succession;

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::mem;
use std::net::SocketAddrV4;
use std::os::fd::OwnedFd;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use mio::net::{TcpListener, TcpStream};
use mio::{Events, Interest, Poll, Token};
use paddock_client::{Disconnect, Key, Lookup, ReadBarrier, WorkerPool};
use paddock_event_loop::Mailbox;
use paddock_frontend_stream::Socket;
use paddock_nvme::{Connect, MAX_CONTROLLER_ID, Namespace, Refusal};
use paddock_succession::{SuspensionRequest, saved};

use crate::io_queue::{Association, Opening};
use crate::peer::{Controller, Peer, Role};
use crate::subsystem::Subsystem;
use crate::{StartError, listener};

const LISTENER: u16 = MAX_CONTROLLER_ID + 1;
const MAILBOX: u16 = MAX_CONTROLLER_ID + 2;
const MAX_PEERS: usize = 16384;
const MAX_ACCEPTS_PER_TURN: usize = 64;
/// How often to try again while a Connect waits for the view, or while accepting fails.
const RETRY_INTERVAL: Duration = Duration::from_millis(10);
/// How long a Connect waits for the view to reach its token, before the host is told to try again.
const VIEW_TIMEOUT: Duration = Duration::from_secs(10);

/// Listens for the host's kernel. The caller gives it a thread, on which to [`run`](Self::run).
pub struct Server {
    poll: Poll,
    listener: TcpListener,
    pool: Arc<WorkerPool>,
    barrier: ReadBarrier,
    mailbox: Arc<Mailbox<ToServer>>,
    /// A peer's id is its token in the event loop, and for an admin queue also the id of its controller.
    peers: BTreeMap<u16, Peer>,
    last_id: u16,
    /// What gets a step in the next turn. The listener and the mailbox may be among them.
    runnable: BTreeSet<u16>,
    /// What gets a step within [`RETRY_INTERVAL`].
    to_retry: BTreeSet<u16>,
    /// While it is set, new peers are left in the listener's backlog.
    suspension: Option<SuspensionRequest>,
}

/// Stops a [`Server`] from another thread.
pub struct Stopper(Arc<Mailbox<ToServer>>);

pub(crate) enum ToServer {
    /// What a worker knows of the disk of this controller's I/O queue.
    Namespace(Weak<Association>, Namespace),
    Suspend(SuspensionRequest),
    Stop,
}

impl Stopper {
    /// Has the server finish its handshakes, and then stand still.
    pub fn suspend(&self, request: SuspensionRequest) {
        self.0.post(ToServer::Suspend(request));
    }

    /// Makes [`Server::run`] return, which ends every controller. Hosts then reconnect.
    pub fn stop(&self) {
        self.0.post(ToServer::Stop);
    }
}

impl Server {
    /// `held` are the sockets that the service manager holds for this process, and `inherited` its predecessor's servers.
    pub fn bind(
        address: SocketAddrV4,
        mut held: Vec<OwnedFd>,
        inherited: &mut Vec<saved::Server>,
        pool: Arc<WorkerPool>,
    ) -> Result<Self, StartError> {
        let mut controllers = Vec::new();
        if let Some(saved::Server::Nvme(server)) =
            inherited.extract_if(.., |it| matches!(it, saved::Server::Nvme(_))).next()
        {
            held.push(server.listener.open());
            controllers = server.controllers;
        }
        let (mut listener, poll) = (listener::bind(address, held)?, Poll::new()?);
        poll.registry().register(&mut listener, Token(LISTENER.into()), Interest::READABLE)?;
        let mailbox = Arc::new(Mailbox::new(poll.registry(), Token(MAILBOX.into()))?);
        let (peers, last_id, runnable, to_retry) = Default::default();
        let mut server = Self {
            poll,
            listener,
            barrier: pool.read_barrier(),
            pool,
            mailbox,
            peers,
            last_id,
            runnable,
            to_retry,
            suspension: None,
        };
        for controller in controllers {
            if let Err(reason) = server.inherit_controller(controller) {
                reason.log("an NVMe controller");
            }
        }
        Ok(server)
    }

    pub fn stopper(&self) -> Stopper {
        Stopper(self.mailbox.clone())
    }

    /// Returns once it has been [stopped](Stopper::stop).
    pub fn run(mut self) {
        let mut events = Events::with_capacity(256);
        loop {
            let retry = (!self.to_retry.is_empty() || self.suspension.is_some()).then_some(RETRY_INTERVAL);
            let timeout = if self.runnable.is_empty() { retry } else { Some(Duration::ZERO) };
            paddock_event_loop::wait(&mut self.poll, &mut events, timeout).expect("cannot wait for events");
            for event in &events {
                let id = event.token().0.try_into().expect("a token is an id");
                self.runnable.insert(id);
                if let Some(peer) = self.peers.get_mut(&id) {
                    peer.socket.on_event(event);
                }
            }
            // The mailbox comes first, so that a host whose I/O queue is open finds the disk as the worker has.
            for message in self.mailbox.take() {
                match message {
                    ToServer::Namespace(association, namespace) => {
                        self.set_namespace(&association, namespace)
                    }
                    ToServer::Suspend(request) => self.suspension = Some(request),
                    ToServer::Stop => return,
                }
            }
            self.runnable.append(&mut self.to_retry);
            for id in mem::take(&mut self.runnable) {
                if id == LISTENER {
                    self.accept();
                } else if let Some(peer) = self.peers.remove(&id)
                    && let Err(reason) = self.step(id, peer)
                {
                    reason.log("an NVMe controller");
                }
            }
            self.stand_still_if_due();
        }
    }

    fn set_namespace(&mut self, association: &Weak<Association>, namespace: Namespace) {
        if let Some(id) = association.upgrade().map(|it| it.controller)
            && let Some(Peer { role: Role::Admin(controller), .. }) = self.peers.get_mut(&id)
        {
            controller.queue.set_namespace(namespace);
            self.runnable.insert(id);
        }
    }

    fn accept(&mut self) {
        if self.suspension.is_some() {
            return;
        }
        for _ in 0..MAX_ACCEPTS_PER_TURN {
            match self.listener.accept() {
                // Any user can cause this, and must not be able to fill the log.
                Ok((stream, _)) => {
                    if let Err(error) = self.add(stream) {
                        tracing::debug!("refused an NVMe/TCP connection: {error}");
                    }
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => return,
                // The process is most likely out of file descriptors, and no event will come for those that are queued.
                Err(_) => {
                    self.to_retry.insert(LISTENER);
                    return;
                }
            }
        }
        self.runnable.insert(LISTENER);
    }

    fn add(&mut self, stream: TcpStream) -> io::Result<()> {
        if !listener::is_from_root(&stream)? {
            return Err(io::Error::other("it is not from root on this host, or has been closed"));
        }
        if self.peers.len() >= MAX_PEERS {
            return Err(io::Error::other("there are too many"));
        }
        let mut ids = (self.last_id + 1..=MAX_CONTROLLER_ID).chain(1..);
        self.last_id = ids.find(|id| !self.peers.contains_key(id)).expect("there are more ids than peers");
        // A host's default may be BBR, which paces large replies even on loopback. A refusal costs only speed.
        _ = rustix::net::sockopt::set_tcp_congestion(&stream, "reno");
        let mut socket = Socket::tcp(stream)?;
        socket.register(self.poll.registry(), Token(self.last_id.into()))?;
        self.peers
            .insert(self.last_id, Peer { socket, role: Role::New(Default::default(), None), lookup: None });
        self.runnable.insert(self.last_id);
        Ok(())
    }

    /// Puts the peer back, unless it has failed or has gone to a worker.
    fn step(&mut self, id: u16, mut peer: Peer) -> Result<(), Disconnect> {
        let had_shut_down = peer.shut_down_controller().is_some();
        let stepped = peer.step();
        if let Some(controller) = peer.shut_down_controller().filter(|_| !had_shut_down)
            && let Ok(token) = Subsystem::token_in(&controller.connect.subsystem)
        {
            self.pool.note_goodbye(token);
        }
        if stepped? {
            self.runnable.insert(id);
        }
        peer.socket.update_interest(self.poll.registry())?;
        let Role::New(mut handshake, Some((connect, arrived))) = peer.role else {
            self.peers.insert(id, peer);
            return Ok(());
        };
        let found = self.find(&connect, arrived, &mut peer.lookup);
        peer.role = match found.and_then(|subsystem| Ok((subsystem, self.associate(&connect)?))) {
            Ok((Subsystem { token, export }, None)) => {
                let queue = handshake.open_admin_queue(&connect, id, token.to_string(), export.unzip().1);
                Role::Admin(Controller { queue, connect, association: None, has_had_io_queue: false })
            }
            Ok((Subsystem { export: None, .. }, Some(_))) => {
                Role::Denied(handshake.open_io_queue(&connect, None))
            }
            Ok((Subsystem { token, export: Some((name, _)) }, Some(association))) => {
                peer.socket.deregister(self.poll.registry())?;
                let opening = Opening { socket: peer.socket, handshake, connect, association };
                self.pool.open(name, Key::issued(token), Box::new(opening));
                return Ok(());
            }
            Err(Refusal::Busy) if arrived.elapsed() < VIEW_TIMEOUT => {
                Role::New(handshake, Some((connect, arrived)))
            }
            Err(refusal) => {
                tracing::info!(nqn = ?connect.subsystem, "refused an NVMe host: {refusal}");
                handshake.refuse(&connect, refusal);
                Role::New(handshake, None)
            }
        };
        let is_waiting = matches!(peer.role, Role::New(_, Some(_)));
        peer.lookup.take_if(|_| !is_waiting);
        if is_waiting { &mut self.to_retry } else { &mut self.runnable }.insert(id);
        self.peers.insert(id, peer);
        Ok(())
    }

    /// A token that even a current view has not reached was never issued.
    fn find(
        &mut self,
        connect: &Connect,
        arrived: Instant,
        lookup: &mut Option<Lookup>,
    ) -> Result<Subsystem, Refusal> {
        let token = Subsystem::token_in(&connect.subsystem)?;
        let is_ahead = || token.issued > self.pool.view().position();
        if is_ahead() && !self.barrier.has_passed(arrived) {
            Err(Refusal::Busy)
        } else if is_ahead() {
            Err(Refusal::Subsystem)
        } else {
            let look = |lookup: &mut _| {
                let subsystem = Subsystem::find(token, &self.pool, lookup)?;
                connect.check_inquiry(subsystem.export.as_ref().map(|(name, _)| name.as_str()))?;
                Ok(subsystem)
            };
            match look(lookup) {
                // The host may know that the token has just ended.
                Err(Refusal::OtherExport) if self.barrier.has_passed(arrived) => look(lookup),
                Err(Refusal::OtherExport) => Err(Refusal::Busy),
                found => found,
            }
        }
    }

    /// Gives a controller its I/O queue. `None` if the Connect is for an admin queue.
    fn associate(&mut self, connect: &Connect) -> Result<Option<Weak<Association>>, Refusal> {
        let Some(id) = connect.controller else { return Ok(None) };
        match self.peers.get_mut(&id) {
            Some(Peer { role: Role::Admin(controller), .. }) if controller.awaits(connect) => {
                controller.has_had_io_queue = true;
                let association = Arc::new(Association { controller: id, server: self.mailbox.clone() });
                Ok(Some(Arc::downgrade(controller.association.insert(association))))
            }
            _ => Err(Refusal::Controller),
        }
    }
}
