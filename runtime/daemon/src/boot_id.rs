//! Tells the cluster under which kernel this node runs, so that status can name a host that spans zones.
//!
//! Addresses miss a host that has several, or runs containers. A machine's id would take cloned VMs for one host.

use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use paddock_client::Environment;
use paddock_membership::{Event, ProposalId};
use paddock_types::NodeId;
use rustix::fs::{PROC_SUPER_MAGIC, statfs};
use rustix::time::{ClockId, clock_gettime};
use tokio::time::sleep;
use tracing::warn;

use crate::shared::Shared;

const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// The kernel draws this at random at each boot.
pub fn boot_id() -> io::Result<String> {
    Ok(fs::read_to_string(BOOT_ID)?.trim().to_owned())
}

/// A system container mounts an id of its own over the kernel's. The moment of the boot then stands in, to 0.1 ms.
fn kernel_id() -> io::Result<String> {
    if statfs(BOOT_ID)?.f_type == PROC_SUPER_MAGIC {
        return boot_id();
    }
    // A pause between the two readings makes their difference too small.
    let readings = (0..8).map(|_| clock_gettime(ClockId::Realtime) - clock_gettime(ClockId::Boottime));
    let booted = readings.max().expect("there are readings");
    Ok(format!("{}.{:04}", booted.tv_sec, booted.tv_nsec / 100_000))
}

/// Proposes the id whenever the state lacks it, as it may again after a forced quorum.
pub(crate) async fn announce(shared: Arc<Shared>) {
    let boot_id = match kernel_id() {
        Ok(boot_id) => boot_id,
        Err(error) => {
            return warn!(%error, "cannot read the boot id, so status may miss other nodes of this host");
        }
    };
    let plane = &shared.plane;
    let (node, session) = (NodeId::of(&plane.name), plane.attachment().session);
    loop {
        plane
            .views
            .until(|view| view.has_arrived(node, session) && view.boot_id_of(node, session).is_none())
            .await;
        let event = Event::RunsIn { node, session, boot_id: boot_id.clone() };
        _ = plane.submit(ProposalId(rand::random()), event).await;
        sleep(RETRY_DELAY).await;
    }
}
