//! Keeps a VM loadable that is saved after its gateway has restarted during its pause.
//!
//! QEMU starts a paused VM's rings when it reconnects, and never stops them. It learns a ring's index only at a stop or
//! a hang-up, so it would save an index from before the new gateway's answers, and then refuse to load that.
//!
//! A paused guest looks just like a running one that waits for its answers. So after a reconnection the gateway *doubts*
//! that the guest runs, until that queues a request or its device is stopped. Meanwhile:
//!
//! | QEMU's log is | and | The gateway |
//! | --- | --- | --- |
//! | off | requests wait | answers them, and hangs up if no more follow. The next connection has nothing to answer. |
//! | being turned on | it has answered | hangs up at once. |
//! | on | requests wait | answers nothing, since a save or a migration could end before QEMU has reconnected. |

use std::time::{Duration, Instant};

use crate::device::Device;

/// How long a guest has to queue a request after its last answer, and so spare itself a reconnection.
const PATIENCE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Doubt {
    /// Since when every request has had its answer.
    idle_since: Option<Instant>,
}

impl Doubt {
    pub(crate) fn is_dispelled(device: &Device) -> bool {
        device.queues.iter().any(|queue| queue.has_shown_a_running_guest(&device.memory))
    }

    /// Whether requests waited at the reconnection. Otherwise nothing is answered while the doubt lasts.
    pub(crate) fn matters(device: &Device) -> bool {
        device.queues.iter().any(|queue| queue.had_requests_at_start())
    }

    /// Whether QEMU would save an index that is out of date, and the log has no marks that a hang-up would lose.
    pub(crate) fn calls_for_hang_up(device: &Device) -> bool {
        !device.is_log_wanted && device.queues.iter().any(|queue| queue.has_answered())
    }

    pub(crate) fn has_run_out(&mut self, device: &Device) -> bool {
        if !Self::calls_for_hang_up(device) || device.queues.iter().any(|queue| !queue.ring.is_idle()) {
            self.idle_since = None;
            return false;
        }
        self.idle_since.get_or_insert_with(Instant::now).elapsed() >= PATIENCE
    }
}
