//! Turns Ctrl-C, or the loss of the terminal, into an error, so that a copy can remove the file or disk
//! that it has half made.

use std::ffi::c_int;
use std::fs;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock};

use paddock_admin_types::{Kind, Problem};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use signal_hook::flag;

use crate::context::{Outcome, failed};

static INTERRUPTED: LazyLock<Arc<AtomicBool>> = LazyLock::new(Arc::default);

/// A copy that is waiting for the cluster does not call [`check`], so a second signal ends the program at
/// once. SIGHUP never does, since the loss of a terminal sends it twice.
pub(super) fn catch() -> Outcome {
    for signal in [SIGINT, SIGTERM] {
        flag::register_conditional_default(signal, INTERRUPTED.clone()).map_err(failed("signal"))?;
        flag::register(signal, INTERRUPTED.clone()).map_err(failed("signal"))?;
    }
    if !is_ignored(SIGHUP) {
        flag::register(SIGHUP, INTERRUPTED.clone()).map_err(failed("signal"))?;
    }
    Ok(())
}

/// Whether the program was started with the signal ignored, as `nohup` does in order that it runs on.
fn is_ignored(signal: c_int) -> bool {
    let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
    let mask =
        status.lines().find_map(|line| u64::from_str_radix(line.strip_prefix("SigIgn:")?.trim(), 16).ok());
    mask.is_some_and(|mask| mask & (1 << (signal - 1)) != 0)
}

pub(super) fn check() -> Outcome {
    if INTERRUPTED.load(Ordering::Relaxed) {
        return Err(Problem::new(Kind::Failed, "interrupted", "interrupted"));
    }
    Ok(())
}
