//! The thread that listens on a folder of vhost-user sockets, one for each disk that a guest is to use.
//!
//! vhost-user has no way to name a disk, so the socket's file name does. The folder is its own configuration: an
//! empty file that is put there becomes a socket. The socket files outlast the process, so that a restarted
//! gateway learns from them where its guests will reconnect. A token of this host gets its socket, `DISK~TOKEN`, unasked.
//! If that path is too long to connect to, it also gets `~TOKEN`.
//!
//! Removing a socket withdraws it, unless a hypervisor is connected through it: that one would need it to reconnect.

mod succession;

use std::collections::{BTreeMap, BTreeSet};
use std::error::Error;
use std::fs::{self, Permissions};
use std::io::{self, ErrorKind};
use std::mem;
use std::os::fd::AsFd;
use std::os::unix::fs::{FileTypeExt, MetadataExt, PermissionsExt};
use std::os::unix::net::{SocketAddr, UnixStream};
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use mio::net::UnixListener;
use mio::{Events, Interest, Poll, Token};
use paddock_client::{Excerpt, Key, TokenId, WorkerPool, keys};
use paddock_event_loop::{Mailbox, Subscription};
use paddock_socket_file::CHECK_INTERVAL;
use paddock_succession::{SuspensionRequest, saved};

use crate::connection::PendingConnection;
use crate::folder::Folder;

const MAILBOX: Token = Token(0);
const CHANGES: Token = Token(1);
/// Where a new socket is made before it is renamed into place. No disk's name starts with a dot.
const SCRATCH_NAME: &str = ".next";
/// How soon to try again after accepting has failed, most likely for lack of file descriptors.
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// Listens for hypervisors. The caller gives it a thread, on which to [`run`](Self::run).
pub struct Server {
    folder: Folder,
    poll: Poll,
    /// A mere wake-up means a new view.
    mailbox: Arc<Mailbox<ToServer>>,
    views: Subscription,
    sockets: BTreeMap<Token, DiskSocket>,
    last_token: Token,
    pool: Arc<WorkerPool>,
    keeper: Arc<Path>,
    /// The files that the last scan has left to other programs.
    left_alone: BTreeSet<String>,
}

/// Stops a [`Server`] from another thread.
pub struct Stopper(Arc<Mailbox<ToServer>>);

enum ToServer {
    Suspend(SuspensionRequest),
    Stop,
}

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error("cannot listen on {}: another process does\n  next:  stop it, or choose another path", .0.display())]
    FolderInUse(PathBuf),
    #[error("cannot listen on {}: {source}", .path.display())]
    Listen { path: PathBuf, source: io::Error },
    #[error("cannot set up the vhost-user server's event loop: {0}")]
    EventLoop(#[from] io::Error),
}

struct DiskSocket {
    name: String,
    listener: UnixListener,
    /// Tells this socket's file from another file that has since been given its name.
    inode: u64,
    /// The key that came last, and whether it was refused.
    last_client: Option<(Key, Arc<AtomicBool>)>,
    clients: Vec<Weak<UnixStream>>,
    /// The inodes of the connections that a predecessor has accepted here.
    inherited: Vec<u64>,
}

impl Stopper {
    /// Has the server stand still.
    pub fn suspend(&self, request: SuspensionRequest) {
        self.0.post(ToServer::Suspend(request));
    }

    /// Makes [`Server::run`] return. Guests that are connected are not affected.
    pub fn stop(&self) {
        self.0.post(ToServer::Stop);
    }
}

impl Server {
    /// `keeper` is the socket of the keeper, which need not run yet. `inherited` are the servers of this process's predecessor.
    pub fn bind(
        path: &Path,
        keeper: &Path,
        inherited: &mut Vec<saved::Server>,
        pool: Arc<WorkerPool>,
    ) -> Result<Self, StartError> {
        let poll = Poll::new()?;
        let (lock, inherited) = succession::take_server_of(path, inherited).unzip();
        let folder = Folder::open(path, lock, poll.registry(), CHANGES)?;
        let mailbox = Arc::new(Mailbox::new(poll.registry(), MAILBOX)?);
        let waker = mailbox.clone();
        let views = pool.environment().views().subscribe(move || waker.wake());
        let (keeper, (sockets, left_alone)) = (keeper.into(), Default::default());
        let mut server =
            Self { folder, poll, mailbox, views, sockets, last_token: CHANGES, pool, keeper, left_alone };
        server.inherit_sockets(inherited.unwrap_or_default())?;
        // One socket that cannot be made is no reason to serve none. `run` tries again, and reports it.
        _ = server.rescan();
        Ok(server)
    }

    pub fn stopper(&self) -> Stopper {
        Stopper(self.mailbox.clone())
    }

    /// Returns once it has been [stopped](Stopper::stop). It tells `report` whether every socket could be made.
    pub fn run(mut self, mut report: impl FnMut(Result<(), StartError>)) {
        let mut events = Events::with_capacity(64);
        let (mut ready, mut checked, mut has_failed) = (BTreeSet::from([CHANGES]), Instant::now(), false);
        loop {
            // The next view wakes this loop only if this one was taken.
            let misses_tokens = self.views.changed().is_some_and(|view| self.misses_tokens(&view.into()));
            let mut is_due = ready.remove(&CHANGES) || misses_tokens;
            if checked.elapsed() >= CHECK_INTERVAL {
                checked = Instant::now();
                // No event tells of these.
                is_due |= has_failed || !self.left_alone.is_empty() || !self.folder.is_in_place();
            }
            if is_due {
                let outcome = self.rescan();
                has_failed = outcome.is_err();
                report(outcome);
            }
            for token in mem::take(&mut ready) {
                if let Some(socket) = self.sockets.get_mut(&token)
                    && socket.accept(&self.pool, &self.keeper).is_err()
                {
                    ready.insert(token);
                }
            }
            let timeout = if ready.is_empty() { CHECK_INTERVAL } else { RETRY_INTERVAL };
            paddock_event_loop::wait(&mut self.poll, &mut events, Some(timeout))
                .expect("cannot wait for events");
            ready.extend(events.iter().map(|event| event.token()));
            if ready.remove(&MAILBOX) {
                for message in self.mailbox.take() {
                    match message {
                        ToServer::Suspend(request) => request.stand_still(self.save()),
                        ToServer::Stop => return,
                    }
                }
            }
        }
    }

    /// Whether a token of this host has no socket, or one that has ended still has.
    fn misses_tokens(&self, view: &Excerpt) -> bool {
        !self.tokens_without_sockets(view).is_empty()
            || self.sockets.values().any(|it| has_dead_token(view, &self.pool, &it.name))
    }

    fn tokens_without_sockets(&self, view: &Excerpt) -> BTreeSet<String> {
        let mut names = BTreeSet::new();
        for (export, token) in view.tokens_at(self.pool.environment().attachment().gateway) {
            let name = token.export_name(export);
            if SocketAddr::from_pathname(self.folder.path.join(&name)).is_err() {
                names.insert(token.export_name(""));
            }
            names.insert(name);
        }
        for socket in self.sockets.values() {
            names.remove(&socket.name);
        }
        names
    }

    /// Closes the sockets whose files are gone, and listens on every new socket file or empty file, and for every
    /// token.
    fn rescan(&mut self) -> Result<(), StartError> {
        if !self.folder.is_in_place() {
            self.folder = Folder::open(&self.folder.path, None, self.poll.registry(), CHANGES)?;
        }
        let path = self.folder.path.clone();
        let mut found =
            self.folder.list().map_err(|source| StartError::Listen { path: path.clone(), source })?;
        let (view, mut missed) = (self.pool.view(), BTreeSet::new());
        self.sockets.retain(|_, socket| match found.get(&socket.name) {
            Some(file) if file.ino() == socket.inode => {
                found.remove(&socket.name);
                true
            }
            None if socket.has_clients() && !has_dead_token(&view, &self.pool, &socket.name) => {
                missed.insert(socket.name.clone())
            }
            _ => false,
        });
        found.retain(|name, file| {
            !name.starts_with('.') && (file.file_type().is_socket() || (file.is_file() && file.len() == 0))
        });
        for name in self.sockets.values().map(|socket| &socket.name).chain(found.keys()) {
            if has_dead_token(&view, &self.pool, name) {
                // The scan that this brings about closes the socket.
                _ = fs::remove_file(path.join(name));
            }
        }
        let mut wanted = &self.tokens_without_sockets(&view) | &missed;
        wanted.extend(found.keys().filter(|name| !has_dead_token(&view, &self.pool, name)).cloned());
        let (known, mut outcome) = (mem::take(&mut self.left_alone), Ok(()));
        for name in wanted {
            let is_foreign =
                found.get(&name).map_or(Ok(false), |it| self.folder.is_another_program_s(&name, it));
            let path = path.join(&name);
            if matches!(is_foreign, Ok(true)) {
                if !known.contains(&name) {
                    tracing::warn!("left {} alone, because another program uses it", path.display());
                }
                self.left_alone.insert(name);
            } else if let Err(source) = is_foreign.and_then(|_| self.listen(&name)) {
                outcome = outcome.and(Err(StartError::Listen { path, source }));
            } else if missed.contains(&name) {
                tracing::warn!("{} was removed while in use, and has been made again", path.display());
            }
        }
        outcome
    }

    /// Replaces the file `name` with a listening socket. The rename is atomic, so a crash at any point leaves a file
    /// of that name, and the next gateway still offers the disk.
    fn listen(&mut self, name: &str) -> io::Result<()> {
        let scratch = self.folder.path.join(SCRATCH_NAME);
        // A crash may have left the scratch file behind.
        let _ = fs::remove_file(&scratch);
        let mut listener = UnixListener::bind(&scratch)?;
        fs::set_permissions(&scratch, Permissions::from_mode(0o660))?;
        let inode = scratch.metadata()?.ino();
        self.last_token.0 += 1;
        self.poll.registry().register(&mut listener, self.last_token, Interest::READABLE)?;
        fs::rename(&scratch, self.folder.path.join(name))?;
        let earlier = self.sockets.extract_if(.., |_, it| it.name == name).next();
        let clients = earlier.map(|(_, it)| it.clients).unwrap_or_default();
        let socket = DiskSocket {
            name: name.to_owned(),
            listener,
            inode,
            last_client: None,
            clients,
            inherited: Vec::new(),
        };
        self.sockets.insert(self.last_token, socket);
        Ok(())
    }
}

impl DiskSocket {
    fn has_clients(&self) -> bool {
        self.clients.iter().any(|it| it.strong_count() > 0)
    }

    /// The export, and the key that a hypervisor shows by coming to this socket.
    fn key_of(&self, stream: &impl AsFd, pool: &WorkerPool) -> Result<(String, Key), Box<dyn Error>> {
        const UNSEEN: &str = "the gateway cannot see its process; use a token from `paddock attachment create`, \
                              or run the gateway in the hypervisor's PID namespace";
        let (peer, view) = (keys::peer_of(stream)?, pool.view());
        match keys::split(&self.name)? {
            ("", Some(key @ Key::Token(TokenId::Issued(token), _))) => {
                let issued = view.owners().token(token).and_then(|it| view.export_name(it.disk, it.snapshot));
                let export = issued.or_else(|| export_of_token_at(&view, pool, token));
                Ok((export.ok_or("its token has ended")?, key.used_by(peer)))
            }
            (export, Some(key)) if key.is_token() => Ok((export.into(), key.used_by(peer))),
            _ => Ok((self.name.clone(), Key::vm(peer.ok_or(UNSEEN)?))),
        }
    }

    fn accept(&mut self, pool: &WorkerPool, keeper: &Arc<Path>) -> io::Result<()> {
        loop {
            match self.listener.accept() {
                Ok((stream, _)) => match self.key_of(&stream, pool) {
                    Ok((export, key)) => {
                        self.last_client.take_if(|(last, _)| *last != key);
                        let (_, was_refused) = self.last_client.get_or_insert_with(|| (key, Arc::default()));
                        let pending = PendingConnection::new(
                            stream.into(),
                            &export,
                            key.is_token(),
                            keeper.clone(),
                            was_refused.clone(),
                        );
                        self.clients.retain(|it| it.strong_count() > 0);
                        self.clients.push(pending.stream());
                        pool.open(export, key, Box::new(pending));
                    }
                    Err(reason) => tracing::warn!(disk = self.name, "refused a client: {reason}"),
                },
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
                Err(error) => return Err(error),
            }
        }
    }
}

/// A view has only its own host's tokens, and so lacks one that is moving there.
fn export_of_token_at(view: &Excerpt, pool: &WorkerPool, token: paddock_client::Token) -> Option<String> {
    view.tokens_at(pool.environment().attachment().gateway)
        .find(|&(_, it)| it == token)
        .map(|(export, _)| export.to_owned())
}

/// Whether a socket's name has a token that has ended. One that was issued after the view has not.
fn has_dead_token(view: &Excerpt, pool: &WorkerPool, name: &str) -> bool {
    let Some(token) = keys::split(name).ok().and_then(|(_, key)| key?.token()) else { return false };
    token.issued <= view.position()
        && view.owners().token(token).is_none()
        && export_of_token_at(view, pool, token).is_none()
}
