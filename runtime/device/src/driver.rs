//! Moves device operations from a store to the kernel, and their outcomes back.

use std::io;
use std::os::fd::RawFd;
use std::path::Path;
use std::sync::Arc;

use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use paddock_store::{Action, Io, IoId, Outcome, Settings, Store};

use crate::pool::Pool;
use crate::ring::Ring;
use crate::room::Room;
use crate::{FileError, Progress, StoreFile};

/// Background work of this size takes about a quarter of a millisecond in memory.
const SLICE_BYTES: u64 = 256 << 10;
const LONGEST_SLICE_BYTES: u64 = 4 << 20;

/// Connects a store to its file. After any error, both must be given up.
pub struct Driver {
    file: Arc<StoreFile>,
    engine: Engine,
    /// None if operations are done inline.
    queue: Option<Box<dyn Queue>>,
    pending: usize,
    /// What inline commits have written since the last slice of background work.
    written_bytes: u64,
    progress: Progress,
    room: Room,
}

/// How operations are carried out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Engine {
    /// On the loop's own thread: right for a file in memory, where waking another thread costs more.
    Inline,
    /// By io_uring, with direct I/O.
    Ring,
    /// By a few threads, through the page cache: for where io_uring is forbidden.
    Threads,
}

/// Carries out operations while the loop does other things.
pub(crate) trait Queue: Send {
    fn push(&mut self, io: Io);
    /// Starts what has been pushed.
    fn flush(&mut self) -> io::Result<()>;
    /// The next operation that has finished.
    fn pop(&mut self) -> io::Result<Option<(IoId, Outcome)>>;
    /// Becomes readable anew whenever an operation finishes.
    fn signal(&self) -> RawFd;
}

impl Driver {
    /// Locks the file and recovers the store in it. A missing or blank file is formatted.
    pub fn open(path: &Path, settings: Settings) -> Result<(Self, Store), FileError> {
        Self::open_with(path, settings, None)
    }

    /// Like [`Self::open`], with a choice of engine. If the ring is refused, threads take its place.
    pub fn open_with(
        path: &Path,
        settings: Settings,
        engine: Option<Engine>,
    ) -> Result<(Self, Store), FileError> {
        let mut file = StoreFile::open(path)?;
        let mut store = Store::open(&mut file, settings)
            .map_err(|cause| FileError::Refused { path: path.into(), cause })?;
        let file = Arc::new(file);
        let wanted = engine.unwrap_or(if file.is_in_memory() { Engine::Inline } else { Engine::Ring });
        let failed = |cause| FileError::Io { path: path.into(), cause };
        let (engine, queue) = start(wanted, &file).map_err(failed)?;
        let mut room = Room::new().map_err(failed)?;
        room.look(&file, &mut store).map_err(failed)?;
        Ok((
            Self { file, engine, queue, pending: 0, written_bytes: 0, progress: Progress::new(), room },
            store,
        ))
    }

    pub fn engine(&self) -> Engine {
        self.engine
    }

    /// For the thread that sends heartbeats.
    pub fn progress(&self) -> Progress {
        self.progress.clone()
    }

    /// Has an idle loop woken now and then, so that the store hears when its file system fills or empties.
    pub fn register_alarm(&self, registry: &Registry, token: Token) -> io::Result<()> {
        registry.register(&mut SourceFd(&self.room.alarm()), token, Interest::READABLE)
    }

    /// Has the loop woken with this token when operations finish. The event itself needs no handling,
    /// but the loop must take an interrupted poll for a wake-up too.
    pub fn register(&self, registry: &Registry, token: Token) -> io::Result<()> {
        let Some(queue) = &self.queue else { return Ok(()) };
        registry.register(&mut SourceFd(&queue.signal()), token, Interest::READABLE)
    }

    /// Starts what submitted operations wait for, and hands the store what has finished.
    /// If it returns true, the store has results: take them, and drive again if that submits more.
    pub fn drive(&mut self, store: &mut Store) -> io::Result<bool> {
        self.room.look(&self.file, store)?;
        if self.queue.is_some() {
            self.exchange(store, Store::poll_io)?;
        } else {
            while let Some(io) = store.poll_io() {
                self.written_bytes +=
                    if let Action::Write { .. } = io.action { cost_bytes(&io.action) } else { 0 };
                self.perform(store, &io)?;
            }
        }
        Ok(store.has_done())
    }

    /// Does a short slice of background work. If it returns true, take another turn without sleeping.
    pub fn tend(&mut self, store: &mut Store) -> io::Result<bool> {
        let poll = |store: &mut Store| store.poll_io().or_else(|| store.poll_background_io());
        if self.queue.is_some() {
            self.exchange(store, poll)?;
            return Ok(store.has_done());
        }
        // A checkpoint writes a table page for each page of data at worst. If it fell behind the
        // commits, writes would have to wait for all the rest of it at once.
        let mut budget = (SLICE_BYTES + 3 * std::mem::take(&mut self.written_bytes)).min(LONGEST_SLICE_BYTES);
        while budget > 0 {
            let Some(io) = poll(store) else { return Ok(store.has_done()) };
            budget = budget.saturating_sub(cost_bytes(&io.action));
            self.perform(store, &io)?;
        }
        Ok(true)
    }

    fn perform(&self, store: &mut Store, io: &Io) -> io::Result<()> {
        self.progress.wait_from_now();
        store.complete(io.id, self.file.execute(&io.action)?);
        self.progress.rest();
        Ok(())
    }

    fn exchange(&mut self, store: &mut Store, poll: impl Fn(&mut Store) -> Option<Io>) -> io::Result<()> {
        let Some(queue) = &mut self.queue else { return Ok(()) };
        let mut wait_begins = self.pending == 0;
        while let Some((id, outcome)) = queue.pop()? {
            store.complete(id, outcome);
            self.pending -= 1;
            wait_begins = true;
        }
        while let Some(io) = poll(store) {
            queue.push(io);
            self.pending += 1;
        }
        if self.pending == 0 {
            self.progress.rest();
        } else if wait_begins {
            self.progress.wait_from_now();
        }
        queue.flush()
    }
}

fn start(wanted: Engine, file: &Arc<StoreFile>) -> io::Result<(Engine, Option<Box<dyn Queue>>)> {
    Ok(match wanted {
        Engine::Inline => (wanted, None),
        Engine::Ring => match Ring::new(Arc::clone(file)) {
            Ok(ring) => (wanted, Some(Box::new(ring))),
            Err(_) => return start(Engine::Threads, file),
        },
        Engine::Threads => (wanted, Some(Box::new(Pool::new(file)?))),
    })
}

/// How many bytes could be written to memory in the time that the action takes there.
fn cost_bytes(action: &Action) -> u64 {
    match action {
        Action::Read { length, .. } => *length as u64,
        Action::Write { parts, .. } => parts.iter().map(|part| part.len() as u64).sum(),
        Action::Discard { length, .. } => length / 4,
        Action::Sync => 0,
    }
}
