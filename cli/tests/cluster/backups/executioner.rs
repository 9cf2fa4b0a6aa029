//! Passes a process's calls on to a store or a gateway, and kills or pauses that process at the call that it was told to.

use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::sync::{Arc, Mutex};
use std::thread;

use rustix::process::{Pid, Signal, kill_process};

use super::s3::Server;
use crate::rig::{Background, Rig, send_signal, until};

pub(super) struct Executioner {
    pub(super) address: SocketAddr,
    shared: Arc<Shared>,
}

#[derive(Default)]
struct Shared {
    sentence: Mutex<Option<Sentence>>,
    /// Requests that begin like this do not reach the server.
    cut: Mutex<Option<&'static str>>,
    /// Those that begin like this get no answer, and their connections stay open.
    held: Mutex<Option<&'static str>>,
}

struct Sentence {
    process: Background,
    signal: Signal,
    /// How many more of its calls may pass. `None` once it has got the signal.
    allowed: Option<usize>,
}

impl Shared {
    /// Returns whether the call is to be passed on.
    fn admit_call(&self) -> bool {
        let mut sentence = self.sentence.lock().unwrap();
        let Some(Sentence { process, signal, allowed }) = &mut *sentence else { return true };
        let is_due = *allowed == Some(0) && process.is_running();
        *allowed = allowed.and_then(|calls| calls.checked_sub(1));
        let pid = Pid::from_raw(process.id().try_into().unwrap()).unwrap();
        if is_due && *signal == Signal::STOP {
            send_signal(pid, *signal);
        } else if is_due {
            kill_process(pid, *signal).unwrap();
        }
        allowed.is_some() || *signal == Signal::STOP
    }
}

impl Executioner {
    /// Each request to the server is a call.
    pub(super) fn before(server: &Server) -> Self {
        let target = server.socket_address();
        let listener = TcpListener::bind((target.ip(), 0)).unwrap();
        let this = Self { address: listener.local_addr().unwrap(), shared: Arc::default() };
        let shared = Arc::clone(&this.shared);
        thread::spawn(move || {
            for client in listener.incoming().flatten() {
                let (server, shared) = (TcpStream::connect(target).unwrap(), Arc::clone(&shared));
                for stream in [&client, &server] {
                    stream.set_nodelay(true).unwrap();
                }
                let (mut answers, mut back) = (server.try_clone().unwrap(), client.try_clone().unwrap());
                thread::spawn(move || io::copy(&mut answers, &mut back));
                thread::spawn(move || pass_on(client, server, &shared));
            }
        });
        this
    }

    /// A socket that leads to the cluster's gateway. Each connection to it is a call.
    pub(super) fn before_gateway_of(&self, rig: &Rig) -> PathBuf {
        let (path, target) = (rig.dir().join("watched.sock"), rig.admin().socket().to_owned());
        if path.exists() {
            return path;
        }
        let (listener, shared) = (UnixListener::bind(&path).unwrap(), Arc::clone(&self.shared));
        thread::spawn(move || {
            for client in listener.incoming().flatten().filter(|_| shared.admit_call()) {
                let gateway = UnixStream::connect(&target).unwrap();
                for (mut from, mut to) in
                    [(client.try_clone().unwrap(), gateway.try_clone().unwrap()), (gateway, client)]
                {
                    thread::spawn(move || (io::copy(&mut from, &mut to), to.shutdown(Shutdown::Both)));
                }
            }
        });
        path
    }

    /// Cuts off the requests that begin like this, or with `None` passes all again.
    pub(super) fn cut(&self, beginning: Option<&'static str>) {
        *self.shared.cut.lock().unwrap() = beginning;
    }

    /// From now on, the requests that begin like this wait for ever.
    pub(super) fn hold(&self, beginning: &'static str) {
        *self.shared.held.lock().unwrap() = Some(beginning);
    }

    /// Returns whether the command was killed. Otherwise it has succeeded with no more calls than that.
    pub(super) fn kills(&self, command: &mut Command, allowed: usize) -> bool {
        self.signals(command, allowed, Signal::KILL).is_some()
    }

    /// Returns the command if it was paused. That call has been made, and the command has yet to see its answer.
    pub(super) fn pauses(&self, command: &mut Command, allowed: usize) -> Option<Background> {
        self.signals(command, allowed, Signal::STOP)
    }

    fn signals(&self, command: &mut Command, allowed: usize, signal: Signal) -> Option<Background> {
        let sentence = || self.shared.sentence.lock().unwrap();
        let mut first = sentence();
        let process = Background::spawn(command.stdout(Stdio::null()));
        *first = Some(Sentence { process, signal, allowed: Some(allowed) });
        drop(first);
        until("the command ends, or is paused", || {
            sentence().as_mut().is_some_and(|it| {
                !it.process.is_running() || (it.allowed.is_none() && signal == Signal::STOP)
            })
        });
        let Sentence { process, allowed, .. } = sentence().take().unwrap();
        if allowed.is_none() {
            return Some(process);
        }
        let status = process.finish();
        assert!(status.success(), "{status}");
        None
    }
}

fn pass_on(mut client: TcpStream, mut server: TcpStream, shared: &Shared) -> io::Result<()> {
    let mut buffer = vec![0; 1 << 16];
    while let Ok(length @ 1..) = client.read(&mut buffer) {
        let begins_request = ["GET /", "PUT /", "POST /", "HEAD /", "DELETE /"]
            .iter()
            .any(|it| buffer.starts_with(it.as_bytes()));
        if shared.held.lock().unwrap().is_some_and(|it| buffer.starts_with(it.as_bytes())) {
            io::copy(&mut client, &mut io::sink())?;
            break;
        }
        let is_cut = shared.cut.lock().unwrap().is_some_and(|it| buffer.starts_with(it.as_bytes()));
        if is_cut || (begins_request && !shared.admit_call()) {
            break;
        }
        server.write_all(&buffer[..length])?;
    }
    server.shutdown(Shutdown::Both)
}
