//! Notices when a client's process ends while the client has no connection.
//!
//! After a gateway's restart, QEMU reconnects only at its guest's next request. So a VM can be shut down without
//! ever having reconnected to an idle disk. No socket then reports the close, and the host would keep the disk
//! for a client that will never come back. The same goes for one that ended while no gateway was running.

use std::time::Duration;

use paddock_membership::{AbsentClient, GatewayProcess};
use paddock_types::Position;

use crate::WorkerPool;
use crate::identity::has_exited;

/// Shorter than another host waits before it refuses an open, so that a VM can be stopped here and started
/// there at once.
const CHECK_INTERVAL: Duration = Duration::from_millis(200);

/// Never returns.
pub(crate) async fn watch(pool: &WorkerPool, me: GatewayProcess) {
    let (mut watched, mut watched_as_of) = (Vec::new(), Position(0));
    loop {
        let view = pool.view();
        if view.position() != watched_as_of {
            (watched, watched_as_of) = (view.perhaps_absent_clients(me), view.position());
        }
        drop(view);
        report(pool, &watched);
        tokio::time::sleep(CHECK_INTERVAL).await;
    }
}

/// Tells the workers of those clients that have ended.
pub(crate) fn report(pool: &WorkerPool, watched: &[AbsentClient]) {
    for absent in watched.iter().filter(|absent| has_exited(absent.client)) {
        pool.report_exit(absent.export.clone(), absent.client);
    }
}
