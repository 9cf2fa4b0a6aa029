//! The folder of vhost-user sockets, one for each disk that a guest is to have.
//!
//! The protocol cannot name a disk, so the socket's name does. The folder is its own configuration: an
//! empty file put there becomes a socket, and the sockets outlast the process, so that a restarted
//! gateway finds out from them where its guests will call.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File, Metadata, Permissions};
use std::io::{self, ErrorKind};
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::{FileTypeExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use mio::net::UnixListener;
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token};
use paddock_event_loop::Mailbox;
use rustix::fs::inotify::{self, CreateFlags, WatchFlags};

use super::connection::Caller;
use crate::gateway::GatewayError;
use crate::gateway::crew::Crew;

const STOP: Token = Token(0);
const CHANGES: Token = Token(1);
/// No disk's name starts with a dot.
const SCRATCH_NAME: &str = ".next";
/// After a failure to accept, most likely for want of files.
const RETRY: Duration = Duration::from_millis(100);

pub(in crate::gateway) struct Folder {
    path: PathBuf,
    poll: Poll,
    stop: Arc<Mailbox<()>>,
    changes: OwnedFd,
    doors: BTreeMap<Token, Door>,
    last_token: Token,
    crew: Arc<Crew>,
    _lock: File,
}

struct Door {
    name: String,
    listener: UnixListener,
    inode: u64,
}

impl Folder {
    pub(in crate::gateway) fn open(path: &Path, crew: Arc<Crew>) -> Result<Self, GatewayError> {
        let cannot = |source| GatewayError::Listen { address: path.display().to_string(), source };
        let lock = fs::create_dir_all(path).and_then(|()| File::open(path)).map_err(cannot)?;
        lock.try_lock().map_err(|_| GatewayError::SocketInUse(path.to_owned()))?;
        let poll = Poll::new()?;
        let changes = watch(path).map_err(cannot)?;
        poll.registry().register(&mut SourceFd(&changes.as_raw_fd()), CHANGES, Interest::READABLE)?;
        let stop = Arc::new(Mailbox::new(poll.registry(), STOP)?);
        let (path, doors) = (path.to_owned(), BTreeMap::new());
        let mut folder = Self { path, poll, stop, changes, doors, last_token: CHANGES, crew, _lock: lock };
        folder.review().map_err(cannot)?;
        Ok(folder)
    }

    pub(in crate::gateway) fn closer(&self) -> Box<dyn FnOnce() + Send> {
        let stop = self.stop.clone();
        Box::new(move || stop.wake())
    }

    pub(in crate::gateway) fn run(mut self) {
        let mut events = Events::with_capacity(64);
        let mut calling = BTreeSet::new();
        loop {
            crate::gateway::wait(&mut self.poll, &mut events, (!calling.is_empty()).then_some(RETRY));
            calling.extend(events.iter().map(|event| event.token()));
            if calling.contains(&STOP) {
                return;
            }
            if calling.remove(&CHANGES)
                && let Err(error) = self.review()
            {
                tracing::warn!(%error, "cannot read {}", self.path.display());
            }
            calling
                .retain(|token| self.doors.get(token).is_some_and(|door| door.accept(&self.crew).is_err()));
        }
    }

    /// Makes the doors match the folder.
    fn review(&mut self) -> io::Result<()> {
        while rustix::io::read(&self.changes, &mut [0; 4096]).is_ok() {}
        let mut found: BTreeMap<String, Metadata> = fs::read_dir(&self.path)?
            .filter_map(|entry| {
                let entry = entry.ok()?;
                Some((entry.file_name().into_string().ok()?, entry.metadata().ok()?))
            })
            .collect();
        self.doors.retain(|_, door| {
            found.get(&door.name).is_some_and(|file| file.ino() == door.inode)
                && found.remove(&door.name).is_some()
        });
        for (name, file) in found {
            let asks_for_socket = file.file_type().is_socket() || (file.is_file() && file.len() == 0);
            if asks_for_socket
                && !name.starts_with('.')
                && let Err(error) = self.open_door(&name)
            {
                tracing::warn!(%error, "cannot listen on {}", self.path.join(name).display());
            }
        }
        Ok(())
    }

    /// The name never stops existing, so a crash at any point leaves the disk on offer.
    fn open_door(&mut self, name: &str) -> io::Result<()> {
        let scratch = self.path.join(SCRATCH_NAME);
        // A crash may have left one.
        let _ = fs::remove_file(&scratch);
        let mut listener = UnixListener::bind(&scratch)?;
        fs::set_permissions(&scratch, Permissions::from_mode(0o660))?;
        let inode = scratch.metadata()?.ino();
        self.last_token.0 += 1;
        self.poll.registry().register(&mut listener, self.last_token, Interest::READABLE)?;
        fs::rename(&scratch, self.path.join(name))?;
        self.doors.insert(self.last_token, Door { name: name.to_owned(), listener, inode });
        Ok(())
    }
}

impl Door {
    fn accept(&self, crew: &Crew) -> io::Result<()> {
        loop {
            match self.listener.accept() {
                Ok((stream, _)) => crew.hand_over(self.name.clone(), Box::new(Caller::new(stream.into()))),
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
                Err(error) => return Err(error),
            }
        }
    }
}

fn watch(path: &Path) -> io::Result<OwnedFd> {
    let changes = inotify::init(CreateFlags::NONBLOCK | CreateFlags::CLOEXEC)?;
    inotify::add_watch(&changes, path, WatchFlags::CLOSE_WRITE | WatchFlags::DELETE)?;
    Ok(changes)
}
