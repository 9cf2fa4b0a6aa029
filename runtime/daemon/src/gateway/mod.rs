//! The gateway's threads, alone or inside a node.
//!
//! A lobby thread runs handshakes. Each disk then belongs to one worker, which does everything for it in
//! one event loop: its clients' sockets, the gateway core and the links to the nodes. No operation
//! crosses a thread.

mod admission;
mod clients;
mod config;
mod crew;
mod desk;
mod exits;
mod front;
mod identity;
mod line;
mod listener;
mod nbd;
mod neighbours;
mod open_disks;
mod polling;
mod stats;
mod vhost;
mod window;
mod worker;

use std::io;
use std::panic::{self, AssertUnwindSafe};
use std::process;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use mio::{Events, Poll};
use paddock_process::BackgroundJob;
use paddock_types::NodeId;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

pub use self::config::{GatewayConfig, GatewayError, NbdTls};
use self::crew::Crew;
use self::nbd::{Listeners, Lobby};
use self::vhost::Folder;
use crate::Handle;

/// The running gateway. It has no thread unless it listens, and no worker until a disk is opened.
pub(crate) struct Gateways {
    crew: Arc<Crew>,
    entrances: Vec<Entrance>,
}

/// A thread that lets clients in.
struct Entrance {
    close: Box<dyn FnOnce() + Send>,
    thread: JoinHandle<()>,
}

impl Gateways {
    pub(crate) fn start(config: &GatewayConfig, handle: &Handle) -> Result<Self, GatewayError> {
        raise_file_limit();
        let crew = Arc::new(Crew::new(handle.clone(), config));
        let mut entrances = Vec::new();
        if let Some(listeners) = Listeners::bind(config)? {
            let lobby = Lobby::new(listeners, handle.clone(), crew.clone())?;
            entrances
                .push(Entrance { close: lobby.closer(), thread: spawn("nbd-lobby".into(), || lobby.run())? });
        }
        if let Some(path) = &config.vhost_folder {
            let folder = Folder::open(path, crew.clone())?;
            entrances.push(Entrance {
                close: folder.closer(),
                thread: spawn("vhost-folder".into(), || folder.run())?,
            });
        }
        Ok(Self { crew, entrances })
    }

    /// Hands the workers each disk that needs background jobs, has no guest, and falls to this node, and each
    /// coalesce, flattening or reconciliation that falls to it. Never returns.
    pub(crate) async fn start_background_jobs(&self, handle: &Handle) {
        let node = NodeId::of(&handle.0.name);
        let mut view = handle.view();
        loop {
            for job in BackgroundJob::due_at(node, &view) {
                self.crew.start_job(job);
            }
            view = handle.0.views.reach(view.position().next()).await;
        }
    }

    /// Never returns.
    pub(crate) async fn watch_exits(&self, handle: &Handle) {
        exits::watch(&self.crew, handle).await;
    }

    /// Finishes the I/O in flight, hangs up and detaches every disk. What is not done by the deadline
    /// is left as a crash would leave it, which costs a consistency check (unclean-disk rule) and nothing else.
    pub(crate) fn stop(self, deadline: Instant) {
        for Entrance { close, thread } in self.entrances {
            close();
            thread.join().expect("a panic stops the process");
        }
        if !self.crew.stop(deadline) {
            tracing::warn!(
                "stopping with disks still attached: they will be clean when they are next opened"
            );
        }
    }
}

/// Each client takes a file, and the usual soft limit is 1,024.
fn raise_file_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
}

/// A thread whose panic ends the process: its clients are better off reconnecting than waiting for good.
fn spawn(name: String, run: impl FnOnce() + Send + 'static) -> io::Result<JoinHandle<()>> {
    let run = || panic::catch_unwind(AssertUnwindSafe(run)).unwrap_or_else(|_| process::abort());
    thread::Builder::new().name(name).spawn(run)
}

fn wait(poll: &mut Poll, events: &mut Events, timeout: Option<Duration>) {
    paddock_event_loop::wait(poll, events, timeout).expect("cannot wait for events");
}
