//! Replaces a standalone gateway's process while its guests stay connected (succession rule).
//!
//! | Step | The old process | Its successor | If the successor fails | If the old process dies |
//! | --- | --- | --- | --- | --- |
//! | 1 | starts it, and serves | reads its files and the state, and dials the drives | The old one goes on. | It ends: a crash. |
//! | 2 | stops accepting, and serves | waits | the same | the same |
//! | 3 | pauses its clients, settles, and sends them | decodes them | the same | the same |
//! | 4 | ends | waits | a crash | It goes on. |
//! | 5 | | catches up with its view, and serves | a crash | |
//!
//! The two have one session, and only one of them ever acts in it or uses a connection. The old process does not from step 3 on, unless it has first seen its
//! successor's end. The successor does not until the old process has said that it is done, or has ended.

use std::env;
use std::ffi::OsStr;
use std::io::{self, ErrorKind};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::process::{self, Child, Command};
use std::sync::atomic::Ordering;
use std::sync::{Arc, OnceLock, mpsc};
use std::time::{Duration, Instant};

use paddock_client::{DIAL_TIMEOUT, Environment, Hindrance, Lookup, SavedPool, Subject, WorkerPool};
use paddock_membership::Session;
use paddock_process::ControlRequest;
use paddock_succession::{Channel, Descriptor, saved};
use paddock_types::Time;
use rustix::event::{PollFd, PollFlags, poll};
use tokio::sync::oneshot;
use tracing::info;

use super::Gateways;
use crate::{Config, Handle, descriptors, flush_log, systemd};

/// Tells a new process that its standard input leads to its predecessor, and has the session and the clock to go on with.
pub(crate) const VARIABLE: &str = "PADDOCK_SUCCESSION";
const START_TIMEOUT: Duration = Duration::from_secs(15);
/// Guests wait meanwhile.
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(1);

/// Opens when a successor's predecessor is done.
pub(crate) type Gate = Arc<OnceLock<()>>;

/// What a successor starts with.
pub(crate) struct Inherited {
    pub(crate) saved: saved::Gateway,
    pub(super) pool: Arc<WorkerPool>,
    pub(super) lookups: Vec<Lookup>,
}

/// Why the old process goes on.
#[derive(Debug, thiserror::Error)]
pub(super) enum Failure {
    #[error(
        "a node's gateway cannot outlive the node\n  next:  restart the node, or give its guests a gateway of their own"
    )]
    InNode,
    #[error(
        "the gateway is its container's first process, whose end would end the new one too\n  next:  restart the container"
    )]
    FirstProcess,
    #[error("the gateway is stopping")]
    Stopping,
    #[error("cannot start the new program: {0}")]
    Spawn(io::Error),
    #[error("the new program {0}\n  next:  read the gateway's log, correct the cause, and try again")]
    Successor(String),
    #[error(
        "{0}\n  next:  see `paddock status`, and try again; or restart the service, so that its guests reconnect"
    )]
    Hindered(#[from] Hindrance),
}

/// It is killed when this is dropped, before its channel closes.
struct Successor {
    child: Child,
    channel: Channel,
}

impl Gateways {
    /// Ends the process, unless the successor cannot take over.
    pub(super) fn pass_to(
        &self,
        program: &OsStr,
        requester: &Channel,
    ) -> Result<std::convert::Infallible, Failure> {
        if self.handle.0.drives.is_some() {
            return Err(Failure::InNode);
        }
        if process::id() == 1 {
            return Err(Failure::FirstProcess);
        }
        // A successor would wait for the voters too, and could not say so.
        self.pool.check_voters()?;
        let front_ends = self.front_ends.lock().expect("a panic ends the process");
        // The voters take a heartbeat that seems older than its session's last for a revert, so the new clock must not be behind.
        let (clock, session) = (self.handle.clock(), self.handle.0.plane.session);
        let first_reading = clock.now() + START_TIMEOUT;
        let mut successor = Successor::start(program, session, first_reading).map_err(Failure::Spawn)?;
        let name =
            successor.channel.receive::<String>(Some(START_TIMEOUT)).map_err(|it| successor.failure(&it))?;
        if clock.now() > first_reading {
            return Err(successor.failure(&ErrorKind::WouldBlock.into()));
        }
        self.handle.0.plane.request(ControlRequest::Resubscribe);
        if name != self.handle.name() {
            return Err(Failure::Successor(format!("has the credential of another gateway, {name}")));
        }
        successor
            .channel
            .receive::<()>(Some(DIAL_TIMEOUT + TRANSFER_TIMEOUT))
            .map_err(|it| successor.failure(&it))?;

        let suspensions = Vec::from_iter(front_ends.iter().filter_map(|it| it.suspend()));
        let servers =
            suspensions.iter().map(|it| it.saved()).collect::<io::Result<_>>().map_err(Hindrance::Files)?;
        self.pool.prepare_to_pause()?;
        let metrics = self
            .handle
            .0
            .metrics_listener
            .get()
            .map(Descriptor::copy_of)
            .transpose()
            .map_err(Hindrance::Files)?;
        let requester = Descriptor::copy_of(requester).map_err(Hindrance::Files)?;
        if self.is_stopping.load(Ordering::Relaxed) {
            return Err(Failure::Stopping);
        }

        let paused = Instant::now();
        let (_pause, SavedPool { clients, left_out, legacy }) = self.pool.pause()?;
        let settled = paused.elapsed();
        let saved = saved::Gateway { servers, clients, left_out, metrics, requester, legacy };
        let sent = successor.channel.send(&saved, TRANSFER_TIMEOUT);
        if let Err(error) = sent.and_then(|()| successor.channel.receive::<()>(Some(TRANSFER_TIMEOUT))) {
            // This ends the successor, before the pause ends.
            let failure = successor.failure(&error);
            self.handle.0.plane.request(ControlRequest::Resubscribe);
            return Err(failure);
        }

        let passed = paused.elapsed();
        systemd::name_main_process(successor.child.id());
        self.operator.close();
        _ = successor.channel.send(&(), TRANSFER_TIMEOUT);
        let connections = saved.clients.len();
        info!(connections, left_out, ?settled, ?passed, "process {} takes over", successor.child.id());
        flush_log();
        systemd::flush();
        // No destructor may run, since those close what is now the successor's.
        process::exit(0)
    }
}

impl Successor {
    fn start(program: &OsStr, session: Session, first_reading: Time) -> io::Result<Self> {
        let identity = format!("{} {}", session.0, first_reading.as_micros());
        let (mine, its) = UnixStream::pair()?;
        let mut command = Command::new(program);
        command.args(env::args_os().skip(1)).env(VARIABLE, identity).stdin(OwnedFd::from(its));
        descriptors::close_all_on_exec();
        Ok(Self { child: command.spawn()?, channel: Channel::new(mine) })
    }

    /// Ends the successor.
    fn failure(&mut self, error: &io::Error) -> Failure {
        _ = self.child.kill();
        let status = self.child.wait().map_or_else(|it| it.to_string(), |it| it.to_string());
        Failure::Successor(match error.kind() {
            ErrorKind::WouldBlock => "has not answered in time".to_owned(),
            ErrorKind::InvalidData => format!("cannot be understood: {error}"),
            _ => format!("has ended ({status})"),
        })
    }
}

impl Drop for Successor {
    fn drop(&mut self) {
        _ = self.child.kill();
        _ = self.child.wait();
    }
}

/// The session that this process goes on with and its clock's first reading, if it has a predecessor.
pub(crate) fn predecessor() -> Option<(Session, Time)> {
    let identity = env::var(VARIABLE).ok()?;
    let (session, micros) = identity.split_once(' ')?;
    Some((Session(session.parse().ok()?), Time::from_micros(micros.parse().ok()?)))
}

/// The successor's side. Call it once this process has done all else that could make it fail to start. Returns when the
/// predecessor is done with the connections.
///
/// This process has had a view, but has sent no heartbeat and no hello: its liveness thread waits at the `gate`.
pub(crate) async fn succeed(config: &Config, handle: &Handle, gate: &Gate) -> io::Result<Inherited> {
    let pool = Gateways::pool(config, handle);
    let mut lookups = pool.look_up_own_exports();
    let plane = &handle.0.plane;
    plane.views.until(|view| lookups.iter().all(|it| view.covers(it.subject()))).await;
    // A voter feeds only that process of a gateway which has asked last, and the predecessor needs its views.
    let ((has_stopped, stopped), (pause, is_paused)) = (oneshot::channel(), mpsc::channel::<()>());
    plane.call(move |_, _| {
        _ = has_stopped.send(());
        _ = is_paused.recv();
    });
    plane.request(ControlRequest::Resubscribe);
    _ = stopped.await;

    let (name, its_pool) = (handle.name().to_owned(), pool.clone());
    let received = tokio::task::spawn_blocking(move || receive(&name, &its_pool, pause));
    let saved = received.await.expect("a panic ends the process")?;

    gate.get_or_init(|| ());
    let view = pool.view();
    let subjects = saved.clients.iter().filter_map(|it| Subject::of_export(&it.export));
    lookups.extend(subjects.filter(|it| !view.covers(it)).map(|it| pool.look_up(it)));
    let has_caught_up = plane.views.until(|view| {
        view.position() >= saved.legacy.position() && lookups.iter().all(|it| view.covers(it.subject()))
    });
    // The connections must not wait here for a node: a hypervisor on vhost-user-blk stands still until it is answered.
    _ = tokio::time::timeout(TRANSFER_TIMEOUT, has_caught_up).await;
    Ok(Inherited { saved, pool, lookups })
}

/// Drops `pause` once the predecessor needs no more views, so that this process catches up while it decodes.
fn receive(name: &str, pool: &WorkerPool, pause: mpsc::Sender<()>) -> io::Result<saved::Gateway> {
    let channel = Channel::from(io::stdin().as_fd().try_clone_to_owned()?);
    channel.send(&name, TRANSFER_TIMEOUT)?;
    pool.dial_replicas()?;
    channel.send(&(), TRANSFER_TIMEOUT)?;
    _ = poll(&mut [PollFd::new(&channel, PollFlags::IN)], None);
    drop(pause);
    let saved = channel.receive(None)?;
    channel.send(&(), TRANSFER_TIMEOUT)?;
    match channel.receive::<()>(None) {
        Err(error) if !matches!(error.kind(), ErrorKind::UnexpectedEof | ErrorKind::ConnectionReset) => {
            Err(error)
        }
        _ => Ok(saved),
    }
}
