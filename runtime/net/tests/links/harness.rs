//! A tiny cluster: nodes that echo every frame, and clients that the test drives by hand.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::{IpAddr, SocketAddr, TcpStream};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use bytes::Bytes;
use mio::{Events, Poll};
use paddock_credentials::{Authority, Credential, Identity, NODE_HOST_NAME, Role};
use paddock_net::enrolment::{Enrolling, Refusal, Request};
use paddock_net::{
    Accepted, AdminConnection, Directory, Dispatcher, Endpoint, Lane, LinkEvent, Links, Listener, Residence,
};
use paddock_types::{NodeId, Origin, Whereabouts};
use rustls::{ClientConnection, StreamOwned};
use tokio::sync::oneshot;

pub(crate) const WAIT_TIMEOUT: Duration = Duration::from_secs(20);

/// The id of every node that listens.
pub(crate) const PROCESS: u64 = 7;

pub(crate) struct Cluster {
    authority: Authority,
    directory: Arc<TestDirectory>,
}

#[derive(Default)]
struct TestDirectory {
    addresses: Mutex<BTreeMap<NodeId, SocketAddr>>,
    revoked: Mutex<BTreeSet<String>>,
}

impl Directory for TestDirectory {
    fn address(&self, node: NodeId) -> Option<SocketAddr> {
        self.addresses.lock().unwrap().get(&node).copied()
    }

    fn whereabouts(&self, identity: &Identity, origin: &Origin) -> Whereabouts {
        let recorded = self.address(NodeId::of(&identity.name)).map(|it| it.to_string());
        match origin {
            Origin::Host(_) => Whereabouts::Unrecorded,
            Origin::Listening { address, .. } if Some(address) == recorded.as_ref() => Whereabouts::InPlace,
            _ => Whereabouts::Elsewhere,
        }
    }

    fn is_revoked(&self, identity: &Identity) -> bool {
        self.revoked.lock().unwrap().contains(&identity.name)
    }
}

impl Cluster {
    pub(crate) fn new() -> Self {
        Self { authority: Authority::generate().unwrap(), directory: Arc::default() }
    }

    pub(crate) fn issue(&self, role: Role, name: &str) -> Credential {
        self.authority.issue(role, name).unwrap()
    }

    pub(crate) fn node(&self, name: &str) -> Echo {
        self.node_showing(name, &self.issue(Role::Node, name))
    }

    /// Listens where the others expect `name`: at its old address, if it has run before.
    pub(crate) fn node_showing(&self, name: &str, credential: &Credential) -> Echo {
        let id = NodeId::of(name);
        // An address of its own keeps other tests' connections from taking the port between two runs.
        let fresh = SocketAddr::from(([127, 77, 0, 1], 0));
        let listener = Listener::bind(self.directory.address(id).unwrap_or(fresh)).unwrap();
        self.directory.addresses.lock().unwrap().insert(id, listener.address().unwrap());
        let residence =
            Residence { address: listener.address().unwrap(), process: PROCESS, contacts: Vec::new() };
        Echo::start(
            id,
            listener,
            Endpoint::with_residence(credential, None, Some(residence), self.directory.clone()),
        )
    }

    /// A thread of a node that says that it is `process` at `address`.
    pub(crate) fn dialer(&self, name: &str, source: IpAddr, address: SocketAddr, process: u64) -> Client {
        let (credential, directory) = (self.issue(Role::Node, name), self.directory.clone());
        let residence = Residence { address, process, contacts: Vec::new() };
        Client::new(Endpoint::with_residence(&credential, Some(source), Some(residence), directory))
    }

    pub(crate) fn record(&self, name: &str, address: SocketAddr) {
        self.directory.addresses.lock().unwrap().insert(NodeId::of(name), address);
    }

    pub(crate) fn gateway(&self, name: &str) -> Client {
        self.client(&self.issue(Role::Gateway, name), None)
    }

    pub(crate) fn client(&self, credential: &Credential, source: Option<IpAddr>) -> Client {
        Client::new(Endpoint::new(credential, source, self.directory.clone()))
    }

    pub(crate) fn revoke(&self, name: &str) {
        self.directory.revoked.lock().unwrap().insert(name.to_owned());
    }
}

pub(crate) struct Client {
    pub(crate) endpoint: Arc<Endpoint>,
    pub(crate) links: Links,
    poll: Poll,
}

impl Client {
    fn new(endpoint: Arc<Endpoint>) -> Self {
        let poll = Poll::new().unwrap();
        Self { links: Links::new(endpoint.clone(), Lane::Data, poll.registry()).unwrap(), endpoint, poll }
    }

    pub(crate) fn turn(&mut self) -> Vec<LinkEvent> {
        self.links.flush();
        let (mut events, nap) = (Events::with_capacity(64), Duration::from_millis(2));
        self.poll.poll(&mut events, Some(self.links.timeout().map_or(nap, |due| due.min(nap)))).unwrap();
        events.iter().for_each(|event| assert!(self.links.ready(event)));
        std::iter::from_fn(|| self.links.poll()).collect()
    }

    fn echo(&mut self, seen: &Seen) {
        let events = self.turn();
        seen.longest_turn.fetch_max(events.len(), Ordering::SeqCst);
        for event in events {
            if let LinkEvent::Request { link, frame, .. } = event {
                seen.frames.fetch_add(1, Ordering::SeqCst);
                self.links.reply(link, |_| frame);
            }
        }
    }

    /// The first `count` replies, or `None` if the link goes down first.
    pub(crate) fn replies(&mut self, count: usize) -> Option<Vec<Bytes>> {
        let (mut replies, mut down) = (Vec::new(), false);
        wait_until("the replies have come", || {
            for event in self.turn() {
                match event {
                    LinkEvent::DriveReply { frame, .. } | LinkEvent::Reply { frame, .. } => {
                        replies.push(frame)
                    }
                    LinkEvent::Down(_) => down = true,
                    LinkEvent::Lost { .. } | LinkEvent::Request { .. } | LinkEvent::Reached(_) => {}
                }
            }
            down || replies.len() >= count
        });
        (!down).then_some(replies)
    }

    pub(crate) fn reaches(&mut self, node: NodeId) -> bool {
        self.links.send(node.drive(1), |_| Bytes::from("hello"));
        self.replies(1).inspect(|replies| assert_eq!(replies, &["hello"])).is_some()
    }
}

/// A node that sends every frame back. It stops when it is dropped.
pub(crate) struct Echo {
    pub(crate) id: NodeId,
    pub(crate) address: SocketAddr,
    pub(crate) endpoint: Arc<Endpoint>,
    pub(crate) seen: Arc<Seen>,
    threads: Vec<JoinHandle<()>>,
    stop_listening: Option<oneshot::Sender<()>>,
}

#[derive(Default)]
pub(crate) struct Seen {
    pub(crate) links: AtomicUsize,
    pub(crate) most_queued_bytes: AtomicUsize,
    pub(crate) admins: AtomicUsize,
    pub(crate) frames: AtomicUsize,
    /// The most events that one turn has brought.
    pub(crate) longest_turn: AtomicUsize,
    accepted: Mutex<Vec<Accepted>>,
    stopped: AtomicBool,
}

impl Dispatcher for Seen {
    fn has_drive(&self, number: u16) -> bool {
        number <= 2
    }

    fn link(&self, _: Lane, accepted: Accepted) {
        self.links.fetch_add(1, Ordering::SeqCst);
        self.accepted.lock().unwrap().push(accepted);
    }

    fn admin(&self, _: AdminConnection) {
        self.admins.fetch_add(1, Ordering::SeqCst);
    }

    fn enrol(&self, _: Request) -> Enrolling<'_> {
        Box::pin(async { Err(Refusal::NotAnIssuer) })
    }
}

impl Echo {
    fn start(id: NodeId, listener: Listener, endpoint: Arc<Endpoint>) -> Self {
        let (address, seen) = (listener.address().unwrap(), Arc::new(Seen::default()));
        let (stop_listening, stopped) = oneshot::channel::<()>();
        let serving = listener.serve(endpoint.clone(), seen.clone());
        let listening = thread::spawn(|| {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
            runtime.spawn(serving);
            runtime.block_on(stopped).unwrap_err();
        });
        let (client, shared) = (Client::new(endpoint.clone()), seen.clone());
        let threads = vec![listening, thread::spawn(move || echo(client, &shared))];
        Self { id, address, endpoint, seen, threads, stop_listening: Some(stop_listening) }
    }

    /// A plain TLS connection, for saying what [`Links`] never would.
    pub(crate) fn connect(
        &self,
        credential: &Credential,
        protocol: &[u8],
    ) -> StreamOwned<ClientConnection, TcpStream> {
        let mut config = credential.client_config();
        config.alpn_protocols = vec![protocol.to_vec()];
        let session = ClientConnection::new(Arc::new(config), NODE_HOST_NAME.try_into().unwrap()).unwrap();
        let socket = TcpStream::connect(self.address).unwrap();
        socket.set_read_timeout(Some(WAIT_TIMEOUT)).unwrap();
        StreamOwned::new(session, socket)
    }
}

fn echo(mut node: Client, seen: &Seen) {
    while !seen.stopped.load(Ordering::SeqCst) {
        seen.accepted.lock().unwrap().drain(..).for_each(|accepted| node.links.add_accepted(accepted));
        node.echo(seen);
        seen.most_queued_bytes.fetch_max(node.links.queued_bytes(), Ordering::SeqCst);
    }
}

impl Drop for Echo {
    fn drop(&mut self) {
        self.seen.stopped.store(true, Ordering::SeqCst);
        self.stop_listening.take();
        self.threads.drain(..).for_each(|thread| thread.join().unwrap());
    }
}

pub(crate) fn wait_until(what: &str, mut done: impl FnMut() -> bool) {
    let deadline = Instant::now() + WAIT_TIMEOUT;
    while !done() {
        assert!(Instant::now() < deadline, "gave up waiting until {what}");
        thread::yield_now();
    }
}

/// Reads until the other side hangs up, and returns how it did.
pub(crate) fn hang_up(mut stream: impl io::Read) -> String {
    match io::copy(&mut stream, &mut io::sink()) {
        Ok(_) => "closed".to_owned(),
        Err(error) if error.kind() == io::ErrorKind::WouldBlock => panic!("the node never hung up"),
        Err(error) => error.to_string(),
    }
}
