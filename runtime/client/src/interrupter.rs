//! Ends the system calls in which a client has trapped a thread of the pool.
//!
//! No call of a turn is meant to block. But a client shares the files that it passes, and can change them at any time: it
//! can make an event file block, or a socket linger when it is closed. A signal ends either wait.

use std::ffi::c_int;
use std::sync::Once;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;
use std::{mem, ptr, thread};

use paddock_event_loop::{Clock, Stopwatch};

/// A turn that is merely long loses nothing by the signal.
const LONGEST_TURN: Duration = Duration::from_millis(100);

/// Does the work, and interrupts this thread whenever the stopwatch shows too long a turn.
#[expect(unsafe_code, reason = "neither the standard library nor `rustix` signals a thread")]
pub(crate) fn interrupt_long_turns(stopwatch: &Stopwatch, clock: Clock, work: impl FnOnce()) {
    static HANDLER: Once = Once::new();
    HANDLER.call_once(install_handler);
    // SAFETY: it has no preconditions.
    let worker = unsafe { libc::pthread_self() };
    thread::scope(|scope| {
        let (_running, end) = mpsc::channel::<()>();
        let watch = move || {
            while end.recv_timeout(LONGEST_TURN) == Err(RecvTimeoutError::Timeout) {
                if stopwatch.busy_for(clock.now()) >= LONGEST_TURN {
                    // SAFETY: that thread outlives the scope, and so this one.
                    unsafe { libc::pthread_kill(worker, libc::SIGURG) };
                }
            }
        };
        if let Err(error) = thread::Builder::new().name("interrupter".into()).spawn_scoped(scope, watch) {
            tracing::warn!(
                "a client can block a thread of this gateway, since its interrupter cannot start: {error}"
            );
        }
        work();
    });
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
