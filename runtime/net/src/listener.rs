//! A node's one listening port. Every connection stays on this thread until TLS has proved who made it.
//!
//! So an unauthenticated client can cost this thread time, but no other thread, and only a bounded amount of memory.
//! While too many handshakes are open, further connections wait in the kernel's backlog, so overload discards no work.
//! Only a handshake that has stalled, or whose address has more than its share, makes way for them. The protocol that
//! the client offers through ALPN decides whether the connection is a link, an enrolment or an admin's.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::mem::MaybeUninit;
use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use bytes::Bytes;
use paddock_credentials::Identity;
use paddock_types::{Generation, Origin, Peer};
use rustls::ServerConfig;
use rustls::server::{Accepted as Hello, Acceptor};
use socket2::SockRef;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::AbortHandle;
use tokio::time::{sleep, timeout};
use tokio_rustls::StartHandshake;
use tracing::{debug, warn};

use crate::enrolment::{self, Enrolling, Request};
use crate::frames::Inbox;
use crate::link::Link;
use crate::questions::{self, Answering};
use crate::revocations;
use crate::session::{MAX_UNFINISHED_BYTES, Session, drive_named, identity_of};
use crate::{Endpoint, Lane, LinkError, Residence, origin, socket};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_HANDSHAKES: usize = 1024;
/// Before this, a handshake is aborted only if its address has more than the second number. Strangers who stall theirs thus
/// leave this thread 2,000 connections a second, which is about what it can shake hands with anyway.
const STALLED_AFTER: Duration = Duration::from_millis(500);
const MAX_HANDSHAKES_OF_ONE_ADDRESS: usize = MAX_HANDSHAKES / 4;
/// How often a full listener looks whether a handshake has ended.
const FULL_PAUSE: Duration = Duration::from_millis(2);
const MAX_HELLO_BYTES: usize = 8 << 10;
const MAX_IGNORED_BYTES: u64 = 1 << 20;
const READ_BYTES: usize = 2 << 10;

pub struct Listener {
    socket: std::net::TcpListener,
}

/// Takes each connection whose TLS handshake has succeeded. No method may block.
pub trait Dispatcher: Send + Sync + 'static {
    /// Whether the drive with this number takes links now.
    fn has_drive(&self, number: u16) -> bool;
    /// Passes a node's or a gateway's connection to the [`Links`](crate::Links) of its lane.
    fn link(&self, lane: Lane, accepted: Accepted);
    /// Passes an admin's connection to the HTTP API.
    fn admin(&self, connection: AdminConnection);
    /// Issues or refuses a credential.
    fn enrol(&self, request: Request) -> Enrolling<'_>;
    /// Answers a node's or a gateway's question.
    fn answer(&self, _from: paddock_types::Peer, _question: Vec<u8>) -> Answering<'_> {
        Box::pin(async { Vec::new() })
    }
}

pub(crate) type TlsStream = tokio_rustls::server::TlsStream<TcpStream>;

/// An admin's connection, ready for HTTP/1.1.
pub struct AdminConnection {
    pub stream: TlsStream,
    pub admin: Identity,
    /// How far this node had the log just before it answered the client's hello, if it had any. A client has no keys
    /// without that answer, so all its requests were sent later, however long they took to arrive.
    pub opened_at: Option<Generation>,
}

/// A node's or a gateway's connection, on its way to the thread that serves its lane.
pub struct Accepted {
    pub(crate) link: Link,
    pub(crate) identity: Identity,
    pub(crate) peer: Peer,
    /// `None` for a gateway.
    pub(crate) origin: Option<Origin>,
    drive: u16,
    /// Frames that came with the end of the handshake.
    pub(crate) early: Vec<Bytes>,
}

/// Lets another thread end a link whose own thread hangs. It does not keep the link open.
pub struct LinkHandle(Weak<mio::net::TcpStream>);

impl LinkHandle {
    pub fn is_open(&self) -> bool {
        self.0.strong_count() > 0
    }

    pub fn hang_up(self) {
        if let Some(socket) = self.0.upgrade() {
            // This fails only if the connection has ended already.
            _ = socket.shutdown(std::net::Shutdown::Both);
        }
    }
}

impl Accepted {
    pub fn handle(&self) -> LinkHandle {
        LinkHandle(Arc::downgrade(&self.link.socket))
    }

    pub fn identity(&self) -> &Identity {
        &self.identity
    }

    /// The number of the drive that a data link is for.
    pub fn drive(&self) -> u16 {
        self.drive
    }
}

impl Listener {
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        Ok(Self { socket: socket::listen(address)? })
    }

    pub fn address(&self) -> io::Result<SocketAddr> {
        self.socket.local_addr()
    }

    /// Serves until it is dropped. It returns only if the socket cannot join the runtime.
    pub async fn serve(self, endpoint: Arc<Endpoint>, dispatcher: Arc<dyn Dispatcher>) -> io::Error {
        let listener = match TcpListener::from_std(self.socket) {
            Ok(listener) => listener,
            Err(error) => return error,
        };
        let mut handshakes = Handshakes::default();
        loop {
            while !handshakes.has_room(Instant::now()) {
                sleep(FULL_PAUSE).await;
            }
            match listener.accept().await {
                Ok((stream, from)) => {
                    let handshake = timeout(
                        HANDSHAKE_TIMEOUT,
                        authenticate(stream, endpoint.clone(), dispatcher.clone()),
                    );
                    let task = tokio::spawn(async move {
                        if let Err(error) = handshake.await.unwrap_or(Err(LinkError::TimedOut)) {
                            debug!(%from, "rejected a connection: {error}");
                        }
                    });
                    handshakes.add(from.ip(), task.abort_handle());
                    // Let the handshakes under way run before accepting more. Otherwise a burst of connections
                    // would evict them before they had had a turn.
                    tokio::task::yield_now().await;
                }
                Err(error) => {
                    warn!("cannot accept a connection: {error}");
                    sleep(Duration::from_millis(100)).await;
                }
            }
        }
    }
}

/// The handshakes under way, oldest first.
#[derive(Default)]
struct Handshakes(VecDeque<(IpAddr, AbortHandle, Instant)>);

impl Handshakes {
    /// Whether one more can be added without discarding an honest client's work.
    fn has_room(&mut self, now: Instant) -> bool {
        self.0.retain(|(_, task, _)| !task.is_finished());
        self.0.len() < MAX_HANDSHAKES || self.dispensable(now).is_some()
    }

    fn add(&mut self, from: IpAddr, task: AbortHandle) {
        let now = Instant::now();
        self.0.retain(|(_, task, _)| !task.is_finished());
        if self.0.len() >= MAX_HANDSHAKES
            && let Some((_, task, _)) = self.0.remove(self.dispensable(now).unwrap_or(0))
        {
            task.abort();
        }
        self.0.push_back((from, task, now));
    }

    /// The oldest handshake of the address that has the most, if those are too many. Otherwise the same among those that have stalled.
    fn dispensable(&self, now: Instant) -> Option<usize> {
        let mut counts = BTreeMap::<IpAddr, usize>::new();
        for (address, ..) in &self.0 {
            *counts.entry(*address).or_default() += 1;
        }
        let may_go = |(address, _, began): &(IpAddr, _, Instant)| {
            counts[address] > MAX_HANDSHAKES_OF_ONE_ADDRESS || *began + STALLED_AFTER <= now
        };
        let candidates = self.0.iter().enumerate().filter(|(_, handshake)| may_go(handshake));
        candidates.rev().max_by_key(|(_, (address, ..))| counts[address]).map(|(index, _)| index)
    }
}

/// Runs the handshake that the client's ALPN protocol asks for, and dispatches the connection.
async fn authenticate(
    mut stream: TcpStream,
    endpoint: Arc<Endpoint>,
    dispatcher: Arc<dyn Dispatcher>,
) -> Result<(), LinkError> {
    stream.set_nodelay(true)?;
    let (hello, bytes) = read_hello(&mut stream).await?;
    // A client that gives up leaves its hello in the backlog, and dials again. If those were answered too, a backlog
    // that had once outgrown the clients' patience would stay full.
    if matches!(SockRef::from(&stream).peek(&mut [MaybeUninit::uninit()]), Ok(0)) {
        return Err(LinkError::Closed);
    }
    let offers = |protocol| hello.client_hello().alpn().is_some_and(|mut all| all.any(|one| one == protocol));
    let tls = endpoint.tls();
    if let Some(lane) = Lane::ALL.into_iter().find(|lane| offers(lane.protocol())) {
        let drive = drive_named(hello.client_hello().server_name());
        // Every gateway dials a drive again when it fails, and each handshake would cost this thread a signature.
        if lane == Lane::Data && !dispatcher.has_drive(drive) {
            return Ok(());
        }
        let session = Session::accepted(tls.accepting(lane))?;
        let (source, named) = (stream.peer_addr()?.ip(), Residence::named_in(&hello.client_hello()));
        let mut accepted = handshake_link(stream, session, bytes, lane, drive).await?;
        if let Peer::Node(node) = accepted.peer {
            accepted.origin = Some(origin::find(&endpoint, node, source.to_canonical(), named).await?);
        }
        dispatcher.link(lane, accepted);
    } else if offers(origin::PROTOCOL) {
        origin::answer(handshake_here(stream, hello, tls.called_back.clone()).await?, &endpoint).await?;
    } else if offers(enrolment::ENROL) || offers(enrolment::RENEW) {
        let config = if offers(enrolment::RENEW) { &tls.renewing } else { &tls.enrolling };
        enrolment::answer(handshake_here(stream, hello, config.clone()).await?, dispatcher.as_ref()).await?;
    } else if offers(revocations::PROTOCOL) {
        let stream = handshake_here(stream, hello, tls.revocations.clone()).await?;
        revocations::answer(stream, endpoint.directory()).await?;
    } else if offers(questions::PROTOCOL) {
        questions::answer(
            handshake_here(stream, hello, tls.answering.clone()).await?,
            &endpoint,
            dispatcher.as_ref(),
        )
        .await?;
    } else {
        // A peer that offers a lane of another version ends up here too. TLS then tells it that there is no
        // protocol in common.
        let opened_at = endpoint.directory().position();
        let stream = handshake_here(stream, hello, tls.admin.clone()).await?;
        let admin = identity_of(stream.get_ref().1)?;
        dispatcher.admin(AdminConnection { stream, admin, opened_at });
    }
    Ok(())
}

/// Reads the ClientHello, and returns it both parsed and as it came.
async fn read_hello(stream: &mut TcpStream) -> Result<(Hello, Vec<u8>), LinkError> {
    let (mut acceptor, mut bytes) = (Acceptor::default(), Vec::new());
    while bytes.len() < MAX_HELLO_BYTES {
        let part = read_some(stream).await?;
        acceptor.read_tls(&mut part.as_slice())?;
        bytes.extend(part);
        if let Some(hello) = acceptor.accept().map_err(|(error, _)| error)? {
            return Ok((hello, bytes));
        }
    }
    Err(LinkError::Malformed)
}

/// The handshake of a connection that stays on this thread.
async fn handshake_here(
    stream: TcpStream,
    hello: Hello,
    config: Arc<ServerConfig>,
) -> Result<TlsStream, LinkError> {
    match StartHandshake::from_parts(hello, stream).into_stream(config).into_fallible().await {
        Ok(stream) => Ok(stream),
        Err((error, stream)) => Err(close_refused(stream, error.into()).await),
    }
}

/// Closes a refused connection gracefully (a lingering close), and returns `error`.
///
/// In TLS 1.3 a client sends data before it learns that its certificate was refused. Closing with those bytes
/// unread would reset the connection, and the client would report a broken pipe instead of the alert that says why.
async fn close_refused(mut stream: TcpStream, error: LinkError) -> LinkError {
    if stream.shutdown().await.is_ok() {
        _ = tokio::io::copy(&mut stream.take(MAX_IGNORED_BYTES), &mut tokio::io::sink()).await;
    }
    error
}

/// The handshake of a connection that goes to another thread.
async fn handshake_link(
    mut stream: TcpStream,
    mut session: Session,
    mut incoming: Vec<u8>,
    lane: Lane,
    drive: u16,
) -> Result<Accepted, LinkError> {
    let mut plain = Vec::new();
    loop {
        let mut buffer = vec![0; MAX_UNFINISHED_BYTES + incoming.len()];
        let outcome = session.receive(incoming.as_slice(), &mut buffer, |bytes| {
            plain.extend_from_slice(bytes);
            Ok(())
        });
        drop(buffer);
        stream.write_all(&std::mem::take(&mut session.unsent)).await?;
        if let Err(error) = outcome {
            return Err(close_refused(stream, error).await);
        }
        if !session.is_handshaking() {
            break;
        }
        incoming = read_some(&mut stream).await?;
    }
    let identity = session.peer();
    let peer = identity.peer().ok_or(LinkError::Anonymous)?;
    let (mut inbox, mut early) = (Inbox::default(), Vec::new());
    inbox.push(&plain, |frame| {
        early.push(frame);
        Ok(())
    })?;
    socket::tune(&(&stream).into(), lane)?;
    let link = Link::new(mio::net::TcpStream::from_std(stream.into_std()?), session, inbox);
    Ok(Accepted { link, identity, peer, origin: None, drive, early })
}

async fn read_some(stream: &mut TcpStream) -> Result<Vec<u8>, LinkError> {
    let mut bytes = Vec::with_capacity(READ_BYTES);
    match stream.read_buf(&mut bytes).await? {
        0 => Err(LinkError::Closed),
        _ => Ok(bytes),
    }
}

#[cfg(test)]
mod tests {
    use paddock_known_issue::expect_failure;

    use super::*;

    #[tokio::test]
    async fn a_flood_from_one_address_pushes_out_only_its_own_handshakes() {
        let mut handshakes = Handshakes::default();
        let stalled = || tokio::spawn(std::future::pending::<()>());
        let (honest, first_of_flood) = (stalled(), stalled());
        handshakes.add([10, 0, 0, 1].into(), honest.abort_handle());
        handshakes.add([10, 0, 0, 2].into(), first_of_flood.abort_handle());

        (0..2 * MAX_HANDSHAKES).for_each(|_| handshakes.add([10, 0, 0, 2].into(), stalled().abort_handle()));

        assert_eq!(handshakes.0.len(), MAX_HANDSHAKES);
        assert!(first_of_flood.await.unwrap_err().is_cancelled());
        assert!(!honest.is_finished());
    }

    #[tokio::test]
    async fn a_crowd_of_clients_waits_until_a_handshake_ends_or_stalls() {
        let (mut handshakes, began) = (Handshakes::default(), Instant::now());
        let mut tasks = Vec::new();
        for [high, low] in (0_u16..).take(MAX_HANDSHAKES).map(u16::to_be_bytes) {
            let task = tokio::spawn(std::future::pending::<()>());
            handshakes.add([10, 1, high, low].into(), task.abort_handle());
            tasks.push(task);
        }
        assert!(!handshakes.has_room(began));
        assert!(handshakes.has_room(Instant::now() + STALLED_AFTER));

        let last = tasks.pop().unwrap();
        last.abort();
        last.await.unwrap_err();
        assert!(handshakes.has_room(began));
    }

    #[tokio::test]
    async fn a_flood_from_many_addresses_pushes_out_no_honest_handshake() {
        let mut handshakes = Handshakes::default();
        let stalled = || tokio::spawn(std::future::pending::<()>()).abort_handle();
        let honest = IpAddr::from([10, 0, 0, 1]);
        handshakes.add(honest, stalled());

        for [high, low] in (0_u16..).take(MAX_HANDSHAKES).map(u16::to_be_bytes) {
            handshakes.add([10, 1, high, low].into(), stalled());
        }

        let is_kept = handshakes.0.iter().any(|&(from, ..)| from == honest);
        expect_failure("it is pushed out", || assert!(is_kept, "it is pushed out"));
    }
}
