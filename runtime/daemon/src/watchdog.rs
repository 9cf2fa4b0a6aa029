//! Has a standalone gateway replaced if one of its threads hangs. Its guests have no other, and a restart costs them less
//! than a second.
//!
//! This is a thread of its own, because the main thread writes files, and a slow system drive must not end a gateway.

use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use std::{env, io, thread};

use crate::gateway::succession;
use crate::shared::Shared;
use crate::{descriptors, flush_log, systemd};

const INTERVAL: Duration = Duration::from_millis(250);
/// A turn counts as hung after this many looks. Those are counted, and not the time, because a process that was stopped
/// as a whole has not hung.
const LOOKS: u32 = 14;

/// Gets the threads to watch once they run.
pub(crate) type Watched = Arc<OnceLock<Arc<Shared>>>;

pub(crate) fn start() -> io::Result<Watched> {
    let watched = Watched::default();
    let threads = watched.clone();
    thread::Builder::new().name("watchdog".into()).spawn(move || watch(&threads))?;
    Ok(watched)
}

fn watch(threads: &Watched) {
    let mut looks = 0;
    while looks < LOOKS {
        systemd::reset_watchdog();
        thread::sleep(INTERVAL);
        let turn = threads.get().map_or(Duration::ZERO, |it| it.longest_turn());
        looks = if turn > INTERVAL * looks { looks + 1 } else { 0 };
    }
    tracing::error!("one of this gateway's threads has hung, so the gateway starts again");
    if !systemd::trigger_watchdog() {
        flush_log();
        descriptors::close_all_on_exec();
        let mut arguments = env::args_os();
        let error = Command::new(arguments.next().unwrap_or_default())
            .args(arguments)
            .env_remove(succession::VARIABLE)
            .exec();
        tracing::error!("cannot start the gateway again: {error}");
    }
}
