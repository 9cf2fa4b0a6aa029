//! What the connections of one process know in common of its guest. They may be on different workers and front ends.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, OnceLock};

use crate::marks::Mark;
use crate::{Inboxes, Process, keys};

static GUESTS: Mutex<BTreeMap<Process, Arc<Guest>>> = Mutex::new(BTreeMap::new());

/// It lasts while the process has a connection.
#[derive(Default)]
pub struct Guest {
    process: Option<Process>,
    /// Those of its devices that may yet show, as the guest arrives, that it must be denied.
    pub inboxes: Inboxes,
    has_written: AtomicBool,
    has_begun_to_leave: AtomicBool,
    /// It has been denied, and has not been seen to reset a device since. Its writes fail meanwhile.
    is_suspect: AtomicBool,
    recalled: OnceLock<()>,
    /// How many [`Denial`]s there are.
    denials: AtomicUsize,
}

/// While it lasts, no device serves its guest, because that may have wrong memory.
pub struct Denial(Arc<Guest>);

impl Guest {
    /// A client whose process the gateway cannot see shares its guest with no other.
    pub fn of(process: Option<Process>) -> Arc<Self> {
        let mut all = GUESTS.lock().expect("nothing panics with this lock");
        all.retain(|_, guest| Arc::strong_count(guest) > 1);
        let new = || Arc::new(Self { process, ..Self::default() });
        process.map_or_else(new, |it| Arc::clone(all.entry(it).or_insert_with(new)))
    }

    pub fn process(&self) -> Option<Process> {
        self.process
    }

    /// The process, if it may have yet to receive a running guest. QEMU keeps its arguments once that has arrived, so
    /// only a write tells a disk that is plugged in later from one that the guest has had.
    pub fn incoming(&self) -> Option<Process> {
        self.receiver().filter(|_| !self.has_written.load(Ordering::Relaxed))
    }

    /// The process, if it was started to receive a running guest.
    pub fn receiver(&self) -> Option<Process> {
        self.process.filter(|&it| keys::is_incoming(it))
    }

    /// Says that the guest runs in this process, and is being migrated from it. The host's next gateway will know that too.
    pub fn begin_to_leave(&self) {
        if !self.has_begun_to_leave.swap(true, Ordering::Relaxed)
            && let Some(process) = self.process
        {
            Mark::Leaving.set(process, true);
        }
    }

    pub(crate) fn has_written(&self) -> bool {
        self.has_written.load(Ordering::Relaxed)
    }

    /// Says that the guest has written through this process's predecessor, which was not denying it.
    pub(crate) fn note_earlier_write(&self) {
        if self.process.is_none_or(|it| !Mark::Denied.is_set(it)) {
            self.has_written.store(true, Ordering::Relaxed);
        }
    }

    pub fn has_begun_to_leave(&self) -> bool {
        self.has_begun_to_leave.load(Ordering::Relaxed)
    }

    /// Takes in what an earlier gateway process has known. Only a front end that can [acquit](Self::acquit) the guest may.
    pub fn recall(&self) {
        let Some(process) = self.process else { return };
        self.recalled.get_or_init(|| {
            self.has_begun_to_leave.store(Mark::Leaving.is_set(process), Ordering::Relaxed);
            self.is_suspect.store(Mark::Denied.is_set(process), Ordering::Release);
        });
    }

    /// Says that the guest has started or reset a device, and that none denies it.
    pub fn acquit(&self) {
        self.set_suspect(false);
    }

    fn is_suspect(&self) -> bool {
        self.is_suspect.load(Ordering::Acquire) || self.is_denied()
    }

    fn set_suspect(&self, is_suspect: bool) {
        if self.is_suspect.swap(is_suspect, Ordering::AcqRel) != is_suspect
            && let Some(process) = self.process
        {
            Mark::Denied.set(process, is_suspect);
        }
    }

    pub fn deny(self: &Arc<Self>) -> Denial {
        self.denials.fetch_add(1, Ordering::Release);
        self.set_suspect(true);
        Denial(Arc::clone(self))
    }

    pub fn is_denied(&self) -> bool {
        self.denials.load(Ordering::Acquire) > 0
    }

    /// Returns false if the write must fail. A gateway denies a guest as that arrives, and before it runs. So only a
    /// first write need look for another gateway's denial.
    pub(crate) fn begin_write(&self) -> bool {
        if self.is_suspect() {
            return false;
        }
        // A store for each write would have the workers contend for the cache line.
        if !self.has_written.load(Ordering::Relaxed) {
            if self.process.is_some_and(|it| Mark::Denied.is_set(it)) {
                return false;
            }
            self.has_written.store(true, Ordering::Relaxed);
            self.inboxes.clear();
        }
        true
    }
}

impl Drop for Denial {
    fn drop(&mut self) {
        self.0.denials.fetch_sub(1, Ordering::Release);
    }
}
