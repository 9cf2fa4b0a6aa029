//! Room for a test's cluster: a folder, and a turn. A machine runs one such test for every four cores.

use std::cell::RefCell;
use std::path::Path;
use std::sync::{Arc, Condvar, Mutex, PoisonError, Weak};
use std::{env, thread};

use tempfile::TempDir;

use crate::janitor;

pub(crate) struct Scratch {
    folder: TempDir,
    _turn: Arc<Turn>,
}

impl Scratch {
    pub(crate) fn new() -> Self {
        // Memory spares the machine's disk thousands of syncs. TMPDIR says otherwise.
        let memory_has_room =
            rustix::fs::statvfs("/dev/shm").is_ok_and(|fs| fs.f_bavail * fs.f_frsize > 8 << 30);
        let parent = if memory_has_room && env::var_os("TMPDIR").is_none() {
            "/dev/shm".into()
        } else {
            env::temp_dir()
        };
        Self::under(&parent)
    }

    pub(crate) fn under(parent: &Path) -> Self {
        let turn = Turn::of_this_test();
        let folder = TempDir::with_prefix_in("paddock-test-", parent).unwrap();
        janitor::watch(folder.path());
        Self { folder, _turn: turn }
    }

    pub(crate) fn path(&self) -> &Path {
        self.folder.path()
    }
}

struct Turn;

static TURNS: (Mutex<usize>, Condvar) = (Mutex::new(0), Condvar::new());

impl Turn {
    /// A test has one turn however many folders it takes, or on a small machine it would wait for itself.
    fn of_this_test() -> Arc<Self> {
        thread_local!(static HELD: RefCell<Weak<Turn>> = const { RefCell::new(Weak::new()) });
        HELD.with_borrow_mut(|held| {
            let turn = held.upgrade().unwrap_or_else(|| Arc::new(Self::wait()));
            *held = Arc::downgrade(&turn);
            turn
        })
    }

    fn wait() -> Self {
        let limit = thread::available_parallelism().map_or(1, |cores| cores.get().div_ceil(4));
        let taken = TURNS.0.lock().unwrap_or_else(PoisonError::into_inner);
        *TURNS.1.wait_while(taken, |taken| *taken >= limit).unwrap() += 1;
        Self
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        *TURNS.0.lock().unwrap_or_else(PoisonError::into_inner) -= 1;
        // Not just one: a test that has confined itself to fewer cores waits for a lower count.
        TURNS.1.notify_all();
    }
}
