//! A temporary folder for a test's cluster, and a permit to run it.
//!
//! A machine runs one such test for every two cores. With more, the clusters would starve each other and miss
//! their leases.

use std::cell::RefCell;
use std::path::Path;
use std::sync::{Arc, Condvar, Mutex, Once, PoisonError, Weak};
use std::{env, fs, thread};

use tempfile::TempDir;

use crate::cleanup;

/// The tests' process uses the benchmarks' client, and goes by their name, so that every gateway lists it.
pub(crate) const OWN_NAME: &str = "paddock-bench";

pub(crate) struct Scratch {
    folder: TempDir,
    _permit: Arc<Permit>,
}

impl Scratch {
    pub(crate) fn new() -> Self {
        // A folder in memory spares the machine's drive thousands of syncs. Set `TMPDIR` to use another.
        let memory_has_space =
            rustix::fs::statvfs("/dev/shm").is_ok_and(|fs| fs.f_bavail * fs.f_frsize > 8 << 30);
        let parent = if memory_has_space && env::var_os("TMPDIR").is_none() {
            "/dev/shm".into()
        } else {
            env::temp_dir()
        };
        Self::under(&parent)
    }

    pub(crate) fn under(parent: &Path) -> Self {
        static NAMED: Once = Once::new();
        NAMED.call_once(|| fs::write("/proc/self/comm", OWN_NAME).unwrap());
        let permit = Permit::of_this_test();
        let folder = TempDir::with_prefix_in("paddock-test-", parent).unwrap();
        cleanup::watch(folder.path());
        Self { folder, _permit: permit }
    }

    pub(crate) fn path(&self) -> &Path {
        self.folder.path()
    }
}

struct Permit;

static PERMITS: (Mutex<usize>, Condvar) = (Mutex::new(0), Condvar::new());

impl Permit {
    /// A test has one permit however many folders it takes, or on a small machine it would wait for itself.
    fn of_this_test() -> Arc<Self> {
        thread_local!(static HELD: RefCell<Weak<Permit>> = const { RefCell::new(Weak::new()) });
        HELD.with_borrow_mut(|held| {
            let permit = held.upgrade().unwrap_or_else(|| Arc::new(Self::wait()));
            *held = Arc::downgrade(&permit);
            permit
        })
    }

    fn wait() -> Self {
        let limit = thread::available_parallelism().map_or(1, |cores| cores.get().div_ceil(2));
        let taken = PERMITS.0.lock().unwrap_or_else(PoisonError::into_inner);
        *PERMITS.1.wait_while(taken, |taken| *taken >= limit).unwrap() += 1;
        Self
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        *PERMITS.0.lock().unwrap_or_else(PoisonError::into_inner) -= 1;
        // Wake every waiter, because a test that has confined itself to fewer cores waits for a lower count.
        PERMITS.1.notify_all();
    }
}
