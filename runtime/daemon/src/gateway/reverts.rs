//! What a gateway does if its host is reverted to a snapshot together with its memory (version rule).
//!
//! The gateway then draws its stamps again, and the host's guests trust caches that are older than their disks. The voters
//! notice that at the next heartbeat. So [`Guard`] keeps the workers from sending anything between a jump of the host's
//! clocks and that heartbeat's answer, and a gateway that has stopped as reverted leaves a [`Record`] for the next.

use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::Duration;
use std::{fs, thread};

use paddock_client::Environment;
use paddock_types::Time;
use tracing::{error, warn};

use crate::host_clocks::{self, Clocks, Reading};
use crate::shared::Shared;
use crate::{Config, boot_id};

const READING_INTERVAL: Duration = Duration::from_secs(1);
const WAITING_STEP: Duration = Duration::from_millis(1);

pub(super) struct Guard {
    clocks: Clocks,
    /// The last reading, and when one last showed a jump.
    last: Mutex<(Reading, Time)>,
}

impl Guard {
    pub(super) fn new() -> Self {
        let clocks = host_clocks::of_host(Path::new("/"));
        Self { last: Mutex::new((clocks(), Time::ZERO)), clocks }
    }

    /// Returns once the voters have answered a heartbeat from after the last jump. If that was a revert, they end the process.
    pub(super) fn await_answer_to_jump(&self, shared: &Shared) {
        let jumped = self.read(shared);
        while shared.plane.answered_heartbeat() < jumped {
            thread::sleep(WAITING_STEP);
        }
    }

    /// The clocks' drift during a long time without requests would pass for a jump.
    pub(super) async fn keep_reading(&self, shared: &Shared) {
        loop {
            tokio::time::sleep(READING_INTERVAL).await;
            self.read(shared);
        }
    }

    /// Returns when the clocks last jumped.
    fn read(&self, shared: &Shared) -> Time {
        let (last, jumped) = &mut *self.last.lock().expect("a panic ends the process");
        let now = (self.clocks)();
        if now.has_jumped_since(*last) {
            *jumped = shared.plane.clock().now();
            shared.plane.hasten_heartbeat();
            warn!("this host's clock has jumped, so requests wait until the voters have ruled out a revert");
        }
        *last = now;
        *jumped
    }
}

/// A file that names the boot in which the host was reverted. Every process of that boot may have been reverted too.
#[derive(Clone)]
pub(crate) struct Record(PathBuf);

#[derive(Debug, thiserror::Error)]
#[error(
    "this host was reverted to a snapshot together with its memory, so its gateway admits no client\n  \
     cause: its guests would go on with disks that are newer than their caches\n  \
     next:  reboot the host; or stop its VMs, unmap its devices, and delete {}",
    .0.display()
)]
pub struct HostReverted(PathBuf);

impl Record {
    pub(crate) fn of(config: &Config) -> Self {
        Self(config.state_folder().join("reverted"))
    }

    pub(crate) fn write(&self) {
        if let Err(error) = boot_id().and_then(|boot| paddock_durable::replace(&self.0, boot)) {
            error!("cannot write {}: {error}; stop this host's VMs before they reconnect", self.0.display());
        }
    }

    pub(super) fn check(&self) -> Result<(), HostReverted> {
        match fs::read_to_string(&self.0) {
            Ok(noted) if boot_id().ok().is_none_or(|it| it == noted) => Err(HostReverted(self.0.clone())),
            _ => Ok(()),
        }
    }
}
