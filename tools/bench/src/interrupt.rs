//! Waits that Ctrl-C turns into an error. Returning that error drops the cluster, which ends its processes and
//! removes its files.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock};
use std::thread;
use std::time::{Duration, Instant};

use signal_hook::consts::{SIGINT, SIGTERM};

use crate::Error;

/// How long a cluster may take over anything.
pub(crate) const CLUSTER_TIMEOUT: Duration = Duration::from_secs(600);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

static INTERRUPTED: LazyLock<Arc<AtomicBool>> = LazyLock::new(Arc::default);

/// From now on, SIGINT and SIGTERM only make the next wait fail. A second Ctrl-C ends the program at once.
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
        thread::sleep(left.min(POLL_INTERVAL));
    }
    Err(Error::Interrupted)
}

pub(crate) fn until(what: &'static str, holds: impl FnMut() -> Result<bool, Error>) -> Result<(), Error> {
    if within(CLUSTER_TIMEOUT, holds)? { Ok(()) } else { Err(Error::TimedOut(what)) }
}

/// Waits until the condition holds. Returns false if it still does not after `limit`.
pub(crate) fn within(limit: Duration, mut holds: impl FnMut() -> Result<bool, Error>) -> Result<bool, Error> {
    let deadline = Instant::now() + limit;
    while !holds()? {
        if Instant::now() > deadline {
            return Ok(false);
        }
        sleep(POLL_INTERVAL)?;
    }
    Ok(true)
}
