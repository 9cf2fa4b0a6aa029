//! Ends the system calls in which a client has trapped a thread of the pool.
//!
//! No call of a turn is meant to block. But a client shares the files that it passes, and can change them at any time: it
//! can make an event file block, or a socket linger when it is closed. A signal ends either wait.

use std::ffi::c_int;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;
use std::{io, mem, ptr, thread};

use paddock_event_loop::{Clock, Stopwatch};

/// A turn that is merely long loses nothing by the signal.
const LONGEST_TURN: Duration = Duration::from_millis(100);

type Watched = Vec<(libc::pthread_t, Arc<Stopwatch>)>;

#[derive(Default)]
pub(crate) struct Interrupter(Mutex<Watched>);

/// Takes a thread off the list before it ends, even by a panic.
struct Watch<'a>(&'a Interrupter, libc::pthread_t);

impl Interrupter {
    /// Its thread ends once it is dropped.
    pub(crate) fn start(clock: Clock) -> io::Result<Arc<Self>> {
        install_handler();
        let interrupter = Arc::<Self>::default();
        let weak = Arc::downgrade(&interrupter);
        thread::Builder::new().name("interrupter".into()).spawn(move || {
            while let Some(interrupter) = weak.upgrade() {
                interrupter.interrupt_long_turns(clock);
                thread::sleep(LONGEST_TURN);
            }
        })?;
        Ok(interrupter)
    }

    /// Does the work, during which this thread is interrupted whenever the stopwatch shows too long a turn.
    #[expect(unsafe_code, reason = "neither the standard library nor `rustix` signals a thread")]
    pub(crate) fn watch(&self, stopwatch: &Arc<Stopwatch>, work: impl FnOnce()) {
        // SAFETY: it has no preconditions.
        let watch = Watch(self, unsafe { libc::pthread_self() });
        self.watched().push((watch.1, stopwatch.clone()));
        work();
    }

    #[expect(unsafe_code, reason = "neither the standard library nor `rustix` signals a thread")]
    fn interrupt_long_turns(&self, clock: Clock) {
        for (thread, stopwatch) in self.watched().iter() {
            if stopwatch.busy_for(clock.now()) >= LONGEST_TURN {
                // SAFETY: a thread cannot end while it is on the list, which is locked.
                unsafe { libc::pthread_kill(*thread, libc::SIGURG) };
            }
        }
    }

    fn watched(&self) -> MutexGuard<'_, Watched> {
        self.0.lock().expect("nothing panics under this lock")
    }
}

impl Drop for Watch<'_> {
    fn drop(&mut self) {
        self.0.watched().retain(|&(thread, _)| thread != self.1);
    }
}

#[expect(unsafe_code, reason = "libraries install handlers with `SA_RESTART`, which would resume the call")]
fn install_handler() {
    extern "C" fn do_nothing(_: c_int) {}
    // SAFETY: zeroes are a valid `sigaction`, and the handler has the signature that those ask for.
    let result = unsafe {
        let mut action: libc::sigaction = mem::zeroed();
        action.sa_sigaction = do_nothing as *const () as usize;
        libc::sigaction(libc::SIGURG, &action, ptr::null_mut())
    };
    assert_eq!(result, 0, "SIGURG can be handled");
}
