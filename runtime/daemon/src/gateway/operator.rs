//! The operator's socket, on which `paddock gateway restart` and `reconnect` reach this host's gateway.

use std::io;
use std::os::fd::AsFd;
use std::os::unix::net::UnixListener;
use std::path::PathBuf;
use std::process;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use paddock_client::{Inheritance, Lookup};
use paddock_socket_file::{CHECK_INTERVAL, SocketFile};
use paddock_succession::Channel;
use paddock_succession::operator::{Answer, Request, Restarted};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tracing::{info, warn};

use super::Gateways;

/// A request names a program for the gateway's user to run, so no other user but root may connect.
const MODE: u32 = 0o600;
const MESSAGE_TIMEOUT: Duration = Duration::from_secs(5);
/// How long the answer to a restart waits for the inherited connections.
const INHERITANCE_TIMEOUT: Duration = Duration::from_secs(30);

pub(super) struct OperatorSocket {
    path: PathBuf,
    state: Mutex<State>,
}

enum State {
    Unbound,
    Listening(Box<SocketFile>),
    Closed,
}

/// The restart that has begun this process, until it is answered.
pub(super) struct Restart {
    pub(super) requester: Channel,
    pub(super) inheritance: Inheritance,
    /// How many connections the predecessor had.
    pub(super) connections: usize,
    /// They keep the exports in the views until the workers hold those themselves.
    pub(super) _lookups: Vec<Lookup>,
}

impl OperatorSocket {
    /// A node that serves no disks has no path.
    pub(super) fn new(path: Option<PathBuf>) -> Self {
        let Some(path) = path else { return Self { path: PathBuf::new(), state: Mutex::new(State::Closed) } };
        let socket = Self { path, state: Mutex::new(State::Unbound) };
        if let Err(error) = socket.listen(&mut socket.lock()) {
            warn!("cannot listen on {} for `paddock gateway restart`: {error}", socket.path.display());
        }
        socket
    }

    /// Removes its file.
    pub(super) fn close(&self) {
        *self.lock() = State::Closed;
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("a panic ends the process")
    }

    fn listen(&self, state: &mut State) -> io::Result<()> {
        match state {
            State::Unbound => *state = State::Listening(SocketFile::bind(&self.path, MODE)?.into()),
            State::Listening(file) => _ = file.restore()?,
            State::Closed => {}
        }
        Ok(())
    }

    /// Waits for a second at most.
    fn accept(&self) -> io::Result<Channel> {
        let listener = {
            let mut state = self.lock();
            self.listen(&mut state)?;
            let State::Listening(file) = &*state else { return Err(io::ErrorKind::NotConnected.into()) };
            file.as_fd().try_clone_to_owned()?
        };
        poll(&mut [PollFd::new(&listener, PollFlags::IN)], Timespec::try_from(CHECK_INTERVAL).ok().as_ref())?;
        let (stream, _) = UnixListener::from(listener).accept()?;
        // The file has other permissions for a moment after it is made.
        let user = rustix::net::sockopt::socket_peercred(&stream)?.uid;
        if user.is_root() || user == rustix::process::geteuid() {
            Ok(Channel::new(stream))
        } else {
            Err(io::ErrorKind::PermissionDenied.into())
        }
    }
}

impl Gateways {
    pub(super) fn serve_operator(&self, restart: Option<Restart>) -> ! {
        if let Some(restart) = restart {
            restart.answer();
        }
        loop {
            match self.operator.accept() {
                Ok(channel) => _ = self.answer(&channel),
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                Err(_) => std::thread::sleep(CHECK_INTERVAL),
            }
        }
    }

    fn answer(&self, channel: &Channel) -> io::Result<()> {
        match channel.receive(Some(MESSAGE_TIMEOUT))? {
            Request::Reconnect(export) => {
                channel.send(&Answer::Ok(self.pool.reconnect_grown(export)), MESSAGE_TIMEOUT)
            }
            Request::Restart(program) => {
                let Err(failure) = self.pass_to(&program, channel);
                let reason =
                    format!("the gateway was not restarted, and its old process goes on\n  cause: {failure}");
                warn!("{reason}");
                channel.send(&Answer::<Restarted>::Err(reason), MESSAGE_TIMEOUT)
            }
        }
    }
}

impl Restart {
    fn answer(self) {
        let kept = self.inheritance.wait(INHERITANCE_TIMEOUT);
        let not_kept = self.connections - kept;
        info!(kept, not_kept, "has taken over its predecessor's connections");
        _ = self
            .requester
            .send(&Answer::Ok(Restarted { pid: process::id(), kept, not_kept }), MESSAGE_TIMEOUT);
    }
}
