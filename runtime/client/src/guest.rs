//! What the connections of one process know in common of its guest. They may be on different workers and front ends.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};

use tokio::sync::watch;

use crate::{Notes, Process, keys};

static GUESTS: Mutex<BTreeMap<Process, Arc<Guest>>> = Mutex::new(BTreeMap::new());

/// It lasts while the process has a connection.
#[derive(Default)]
pub struct Guest {
    process: Option<Process>,
    has_written: AtomicBool,
    has_begun_to_leave: AtomicBool,
    /// The host's notes have yet to say that.
    is_note_due: AtomicBool,
    /// How many [`Denial`]s there are.
    denials: AtomicUsize,
}

/// While it lasts, every request of its guest fails, because that may have wrong memory.
pub struct Denial(Arc<Guest>);

impl Guest {
    /// A client whose process the gateway cannot see shares its guest with no other.
    pub fn of(process: Option<Process>) -> Arc<Self> {
        let mut all = GUESTS.lock().expect("nothing panics with this lock");
        all.retain(|_, guest| Arc::strong_count(guest) > 1);
        let new = || Arc::new(Self { process, ..Self::default() });
        process.map_or_else(new, |it| Arc::clone(all.entry(it).or_insert_with(new)))
    }

    /// The process, if it may have yet to receive a running guest. QEMU keeps its arguments once that has arrived, so
    /// only a write tells a disk that is plugged in later from one that the guest has had.
    pub fn incoming(&self) -> Option<Process> {
        self.process.filter(|&it| !self.has_written.load(Ordering::Relaxed) && keys::is_incoming(it))
    }

    /// Says that the guest runs in this process, and is being migrated from it. The host's next gateway will know that too.
    pub fn begin_to_leave(&self) {
        self.has_begun_to_leave.store(true, Ordering::Relaxed);
        self.is_note_due.store(true, Ordering::Relaxed);
    }

    pub fn has_begun_to_leave(&self) -> bool {
        self.has_begun_to_leave.load(Ordering::Relaxed)
    }

    pub(crate) fn recall(&self, notes: &Notes) {
        self.has_begun_to_leave
            .fetch_or(self.process.is_some_and(|it| notes.has_run_in(it)), Ordering::Relaxed);
    }

    pub(crate) fn update(&self, notes: &watch::Sender<Notes>) {
        if let Some(process) = self.process.filter(|_| self.is_note_due.load(Ordering::Relaxed)) {
            self.is_note_due.store(false, Ordering::Relaxed);
            notes.send_modify(|notes| notes.note_run(process));
        }
    }

    pub fn deny(self: &Arc<Self>) -> Denial {
        self.denials.fetch_add(1, Ordering::Release);
        Denial(Arc::clone(self))
    }

    pub fn is_denied(&self) -> bool {
        self.denials.load(Ordering::Acquire) > 0
    }

    pub(crate) fn note_write(&self) {
        // A store for each write would have the workers contend for the cache line.
        if !self.has_written.load(Ordering::Relaxed) {
            self.has_written.store(true, Ordering::Relaxed);
        }
    }
}

impl Drop for Denial {
    fn drop(&mut self) {
        self.0.denials.fetch_sub(1, Ordering::Release);
    }
}
