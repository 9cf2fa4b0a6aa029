//! Turns Ctrl-C into an error, so that a copy can remove the file or disk that it has half made.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock};

use paddock_admin_types::{Kind, Problem};
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::flag;

use crate::context::{Outcome, failed};

static INTERRUPTED: LazyLock<Arc<AtomicBool>> = LazyLock::new(Arc::default);

/// A copy that is waiting for the cluster does not call [`check`], so a second signal ends the program at
/// once.
pub(super) fn catch() -> Outcome {
    for signal in [SIGINT, SIGTERM] {
        flag::register_conditional_default(signal, INTERRUPTED.clone()).map_err(failed("signal"))?;
        flag::register(signal, INTERRUPTED.clone()).map_err(failed("signal"))?;
    }
    Ok(())
}

pub(super) fn check() -> Outcome {
    if INTERRUPTED.load(Ordering::Relaxed) {
        return Err(Problem::new(Kind::Failed, "interrupted", "interrupted, and nothing was kept"));
    }
    Ok(())
}
