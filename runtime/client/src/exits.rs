//! Notices when a client's process ends, which no socket may show.
//!
//! After a gateway's restart, QEMU reconnects only at its guest's next request. So a VM can be shut down without ever
//! having reconnected to an idle disk, and the host would keep the disk for a client that will never come back. A
//! socket can also outlive its process, whose key then stands for nobody.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use paddock_gateway::Fate;
use paddock_membership::{GatewayProcess, NodeJob, WatchedKey};
use paddock_types::Position;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::task::{AbortHandle, JoinSet};

use crate::{Process, WorkerPool, keys};

/// How soon a new client's process is watched, and a fate that the state does not show yet is reported again.
const REVIEW_INTERVAL: Duration = Duration::from_millis(200);
/// Each repeat of a process's end waits twice as long as the last, up to this. When thousands end at once the log takes
/// seconds to show them all, and repeats at every review would keep the workers and the log busy meanwhile.
const MAX_REPEAT_GAP: Duration = Duration::from_secs(4);

/// Also sees to it that each disk which is attached without a client has a worker, and that a forced quorum is dated. Never returns.
pub(crate) async fn watch(pool: &WorkerPool, me: GatewayProcess) {
    let (mut watched, mut watched_as_of) = (Vec::new(), Position(0));
    let (mut waits, mut awaited) = (JoinSet::new(), BTreeMap::<Process, AbortHandle>::new());
    let mut delays = BTreeMap::<Process, Duration>::new();
    loop {
        let view = pool.view();
        if view.position() != watched_as_of {
            (watched, watched_as_of) = (view.watched_keys(me), view.position());
            for name in view.attached_without_clients(me) {
                pool.start_job(NodeJob::Attach(name.to_owned()));
            }
        }
        pool.report_era(&view);
        drop(view);
        let processes = watched.iter().filter_map(|it| it.key.process());
        let processes = BTreeSet::from_iter(processes.filter(|&it| keys::is_of_this_boot(it)));
        for (_, wait) in awaited.extract_if(.., |it, wait| wait.is_finished() || !processes.contains(it)) {
            wait.abort();
        }
        report(pool, watched.iter().filter(|it| it.key.process().is_none_or(|it| !processes.contains(&it))));
        delays.retain(|process, _| processes.contains(process));
        for process in processes {
            let delay = delays.get(&process).copied().unwrap_or_default();
            awaited.entry(process).or_insert_with(|| waits.spawn(await_end(process, delay)));
        }
        let review_at = tokio::time::Instant::now() + REVIEW_INTERVAL;
        while let Ok(Some(ended)) = tokio::time::timeout_at(review_at, waits.join_next()).await {
            let Ok(ended) = ended else { continue };
            if report(pool, watched.iter().filter(|it| it.key.process() == Some(ended))) {
                let delay = delays.entry(ended).or_default();
                *delay = (*delay * 2).clamp(REVIEW_INTERVAL, MAX_REPEAT_GAP);
            }
        }
        tokio::time::sleep_until(review_at).await;
    }
}

/// Looks only after the `delay`, and then returns at once if the process cannot be watched.
async fn await_end(process: Process, delay: Duration) -> Process {
    if !delay.is_zero() {
        tokio::time::sleep(delay).await;
    }
    let Ok(Some(descriptor)) = keys::open(process) else { return process };
    // SAFETY: an owned descriptor stays open, and the same, until the registration drops it.
    #[expect(unsafe_code, reason = "Tokio has no safe way to wait for a process that is no child")]
    let registered = unsafe { AsyncFd::register_with_interest(descriptor, Interest::READABLE) };
    if let Ok(descriptor) = registered {
        _ = descriptor.readable().await;
    }
    process
}

/// Tells the workers of those keys whose fate the state has yet to show. Returns whether one of them has ended.
pub(crate) fn report<'a>(pool: &WorkerPool, watched: impl IntoIterator<Item = &'a WatchedKey>) -> bool {
    let mut fates = BTreeMap::new();
    for WatchedKey { export, key, is_attached } in watched {
        let fate = *fates.entry(key.process()).or_insert_with(|| keys::fate_of(*key));
        if !key.may_reconnect() || fate == Fate::Ended || (fate == Fate::OfAnotherBoot && *is_attached) {
            pool.review_fates(export.clone());
        }
    }
    fates.values().any(|&fate| fate == Fate::Ended)
}
