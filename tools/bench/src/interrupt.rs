//! Waiting that Ctrl-C turns into an error, so that the way out ends every process and removes every file.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock};
use std::thread;
use std::time::{Duration, Instant};

use signal_hook::consts::{SIGINT, SIGTERM};

use crate::Error;

/// How long a cluster may take over anything.
pub(crate) const PATIENCE: Duration = Duration::from_secs(600);
const GLANCE: Duration = Duration::from_millis(50);

static INTERRUPTED: LazyLock<Arc<AtomicBool>> = LazyLock::new(Arc::default);

/// From now on these signals are only noted. A second Ctrl-C ends the program at once.
pub(crate) fn catch() -> Result<(), Error> {
    signal_hook::flag::register_conditional_default(SIGINT, INTERRUPTED.clone()).map_err(Error::Signal)?;
    for signal in [SIGINT, SIGTERM] {
        signal_hook::flag::register(signal, INTERRUPTED.clone()).map_err(Error::Signal)?;
    }
    Ok(())
}

pub(crate) fn sleep(span: Duration) -> Result<(), Error> {
    let end = Instant::now() + span;
    while !INTERRUPTED.load(Ordering::Relaxed) {
        let Some(left) = end.checked_duration_since(Instant::now()) else { return Ok(()) };
        thread::sleep(left.min(GLANCE));
    }
    Err(Error::Interrupted)
}

pub(crate) fn until(what: &'static str, mut holds: impl FnMut() -> Result<bool, Error>) -> Result<(), Error> {
    let deadline = Instant::now() + PATIENCE;
    while !holds()? {
        if Instant::now() > deadline {
            return Err(Error::TimedOut(what));
        }
        sleep(GLANCE)?;
    }
    Ok(())
}
