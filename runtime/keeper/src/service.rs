//! The keeper's one thread: it accepts links, notices gateways that let go, and closes their sockets when that is safe.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixListener;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use paddock_socket_file::SocketFile;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use rustix::net::sockopt::socket_acceptconn;
use rustix::net::{Shutdown, SocketFlags, accept_with, shutdown};
use signal_hook::consts::{SIGINT, SIGTERM};

use crate::link::{self, Closed, Files, LogId, Purpose};
use crate::listeners::{Kept, is_closed};
use crate::systemd;

/// How often the logs of orphans are read. A disk waits for this long at most, once its marks have been collected.
const LOG_INTERVAL: Duration = Duration::from_millis(20);
const IDLE_INTERVAL: Duration = Duration::from_secs(1);
/// A keeper that systemd has started ends after this long without a link. So the next runs the installed program.
const IDLE_EXIT: Duration = Duration::from_secs(10);

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error("cannot listen on {}: {source}\n  next:  stop the other keeper, or choose another path", .path.display())]
    Listen { path: PathBuf, source: io::Error },
    #[error("cannot start the keeper: {0}")]
    Other(#[from] io::Error),
}

enum Listener {
    /// systemd owns its file.
    Passed(UnixListener),
    Own(Box<SocketFile>),
}

struct Held {
    link: OwnedFd,
    stage: Stage,
}

enum Stage {
    AwaitingFiles,
    /// The gateway serves the socket.
    Served(Files),
    Orphaned(Files),
    Listener(Kept),
    Claim(Vec<u8>),
    Finished,
}

/// Listens at `path`, unless systemd has passed a socket. After SIGTERM or SIGINT it returns once no VM is migrating.
///
/// Without systemd, a kill of both keeper and gateway would close a socket. So the keeper then confirms no link, and
/// migrating disks pause, unless it `may_be_alone`.
pub fn run(path: &Path, may_be_alone: bool) -> Result<(), StartError> {
    let confirms = may_be_alone || systemd::is_present();
    if !confirms {
        tracing::warn!(
            "systemd does not hold this keeper's files, so disks on vhost-user-blk pause while their VMs migrate; \
             run it as a unit with NotifyAccess=main and FileDescriptorStoreMax"
        );
    }
    let is_stopping = Arc::new(AtomicBool::new(false));
    for signal in [SIGTERM, SIGINT] {
        signal_hook::flag::register(signal, is_stopping.clone())?;
    }
    let mut links = systemd::inherited()?;
    let passed = links.extract_if(.., |file| socket_acceptconn(file) == Ok(true)).next();
    let is_started_on_demand = passed.is_some();
    let mut listener = match passed.map(UnixListener::from) {
        Some(listener) => listener.set_nonblocking(true).map(|()| Listener::Passed(listener))?,
        None => SocketFile::bind(path, 0o600)
            .map(|socket| Listener::Own(socket.into()))
            .map_err(|source| StartError::Listen { path: path.to_owned(), source })?,
    };
    let mut held = Vec::from_iter(links.into_iter().map(Held::new));
    let mut last_busy = Instant::now();
    loop {
        let has_events = wait(&listener, &held)?;
        for (held, _) in held.iter_mut().zip(has_events).filter(|&(_, has_event)| has_event) {
            held.advance(confirms);
        }
        close_orphans_with_empty_logs(&mut held);
        answer_claims(&mut held);
        for finished in held.extract_if(.., |it| it.is_finished()) {
            if let Err(error) = systemd::remove(&finished.link) {
                tracing::warn!("cannot reach the service manager: {error}");
            }
        }
        held.extend(accept(&listener));
        if let Listener::Own(socket) = &mut listener
            && let Err(error) = socket.restore()
        {
            tracing::warn!("cannot listen on {}: {error}", path.display());
        }
        if !held.is_empty() {
            last_busy = Instant::now();
        }
        let has_idled = is_started_on_demand && last_busy.elapsed() >= IDLE_EXIT;
        // A gateway deposits its listeners again with the next keeper.
        let may_stop = held.iter().all(|it| matches!(it.stage, Stage::Listener(_)));
        if has_idled || (may_stop && is_stopping.load(Ordering::Relaxed)) {
            return Ok(());
        }
    }
}

impl AsFd for Listener {
    fn as_fd(&self) -> BorrowedFd<'_> {
        match self {
            Self::Passed(listener) => listener.as_fd(),
            Self::Own(socket) => socket.as_fd(),
        }
    }
}

/// Returns whether each of `held` has an event.
fn wait(listener: &Listener, held: &[Held]) -> io::Result<Vec<bool>> {
    let mut sources = Vec::from_iter(held.iter().map(|held| match &held.stage {
        Stage::AwaitingFiles | Stage::Claim(_) | Stage::Finished => PollFd::new(&held.link, PollFlags::IN),
        // Its closed link would end every wait at once.
        Stage::Listener(Kept { left_at: Some(_), listener, .. }) => PollFd::new(listener, PollFlags::empty()),
        Stage::Served(_) | Stage::Listener(_) => PollFd::new(&held.link, PollFlags::RDHUP),
        Stage::Orphaned(files) => PollFd::new(&files.socket, PollFlags::IN),
    }));
    sources.push(PollFd::new(listener, PollFlags::IN));
    let has_orphans = held.iter().any(|it| matches!(it.stage, Stage::Orphaned(_)));
    let timeout = Timespec::try_from(if has_orphans { LOG_INTERVAL } else { IDLE_INTERVAL }).ok();
    match poll(&mut sources, timeout.as_ref()) {
        Ok(_) | Err(Errno::INTR) => Ok(sources.iter().map(|source| !source.revents().is_empty()).collect()),
        Err(error) => Err(error.into()),
    }
}

fn accept(listener: &Listener) -> Option<Held> {
    let accepted = accept_with(listener, SocketFlags::CLOEXEC).map_err(io::Error::from);
    let stored = accepted.and_then(|link| systemd::store(&link).map(|()| link));
    match stored {
        Ok(link) => return Some(Held::new(link)),
        Err(error) if error.kind() == ErrorKind::WouldBlock => {}
        Err(error) => {
            tracing::warn!("cannot take a gateway's link: {error}");
            // The listener is still ready, so the next wait would end at once.
            thread::sleep(LOG_INTERVAL);
        }
    }
    None
}

/// A VM's devices share one log, and QEMU may drop it with any of their sockets. So all of those are closed together,
/// and none while a gateway may still mark the log.
fn close_orphans_with_empty_logs(held: &mut [Held]) {
    let mut by_log = BTreeMap::<_, Vec<&mut Held>>::new();
    for it in held {
        if let Stage::Served(files) | Stage::Orphaned(files) = &it.stage {
            by_log.entry(LogId::of(&files.log).ok()).or_default().push(it);
        }
    }
    for devices in by_log.into_values() {
        let Some(orphans) = Option::<Vec<_>>::from_iter(devices.iter().map(|it| it.orphan())) else {
            continue;
        };
        if orphans[0].is_log_empty().is_ok_and(|is_empty| is_empty) {
            devices.into_iter().for_each(Held::finish);
        }
    }
}

/// A listener goes only to a gateway whose predecessor has ended. Two that ran would each get some of its clients.
fn answer_claims(held: &mut [Held]) {
    for index in 0..held.len() {
        let Stage::Claim(name) = &held[index].stage else { continue };
        let deposits = Vec::from_iter(held.iter().filter_map(|it| match &it.stage {
            Stage::Listener(kept) if kept.name == *name => Some((&it.link, &kept.listener)),
            _ => None,
        }));
        if let Some((_, listener)) = deposits.first()
            && deposits.iter().all(|(link, _)| is_closed(link))
        {
            // This fails only if the gateway is gone. The deposit stays until it expires, for the next one.
            _ = link::send_files(&held[index].link, &[0], &[listener.as_fd()]);
        }
        _ = shutdown(&held[index].link, Shutdown::Both);
        held[index].stage = Stage::Finished;
    }
}

impl Held {
    fn new(link: OwnedFd) -> Self {
        Self { link, stage: Stage::AwaitingFiles }
    }

    fn is_finished(&self) -> bool {
        matches!(&self.stage, Stage::Listener(kept) if kept.has_expired())
            || matches!(self.stage, Stage::Finished)
    }

    fn orphan(&self) -> Option<&Files> {
        if let Stage::Orphaned(files) = &self.stage { Some(files) } else { None }
    }

    /// Acts on the event that this stage has waited for.
    fn advance(&mut self, confirms: bool) {
        let hang_up = |files: &Files| {
            files.hang_up();
            Stage::Finished
        };
        self.stage = match std::mem::replace(&mut self.stage, Stage::Finished) {
            Stage::AwaitingFiles => match link::peek(&self.link) {
                Ok(Some(Purpose::Deposit(kept))) => Stage::Listener(kept),
                Ok(Some(Purpose::Claim(name))) => Stage::Claim(name),
                Ok(Some(Purpose::Migration(files))) => {
                    if confirms {
                        link::confirm(&self.link);
                    }
                    Stage::Served(files)
                }
                Ok(None) => Stage::AwaitingFiles,
                Err(error) if error.kind() == ErrorKind::UnexpectedEof => Stage::Finished,
                Err(error) => {
                    tracing::warn!("refused a link: {error}");
                    Stage::Finished
                }
            },
            Stage::Served(files) => match link::how_closed(&self.link) {
                Closed::Released => Stage::Finished,
                Closed::InUse if files.serve() => {
                    tracing::info!(
                        "a gateway has let go of a migrating VM, whose disk waits until its log is collected"
                    );
                    files.answer_for_gateway();
                    Stage::Orphaned(files)
                }
                Closed::InUse | Closed::BeforeUse => hang_up(&files),
            },
            Stage::Orphaned(files) if files.serve() => Stage::Orphaned(files),
            Stage::Orphaned(files) => hang_up(&files),
            Stage::Listener(kept) => {
                Stage::Listener(Kept { left_at: kept.left_at.or(Some(Instant::now())), ..kept })
            }
            stage @ (Stage::Claim(_) | Stage::Finished) => stage,
        };
    }

    fn finish(&mut self) {
        if let Some(files) = self.orphan() {
            files.hang_up();
        }
        self.stage = Stage::Finished;
    }
}
