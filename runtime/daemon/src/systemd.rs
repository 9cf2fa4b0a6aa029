//! Tells the service manager how the process is doing. Without one, all this does nothing.

use std::time::Duration;

use sd_notify::NotifyState;
use tokio::time::sleep;

/// Recovering a store, or waiting for the cluster after a cold start, is no reason to be killed.
const PATIENCE_MICROS: u32 = 600_000_000;

pub(crate) fn starting(status: &str) {
    notify(&[NotifyState::Status(status), NotifyState::ExtendTimeoutUsec(PATIENCE_MICROS)]);
}

pub(crate) fn ready() {
    notify(&[NotifyState::Ready, NotifyState::Status("serving")]);
}

pub(crate) fn stopping() {
    notify(&[NotifyState::Stopping, NotifyState::Status("saying goodbye")]);
}

/// Feeds the watchdog for as long as no thread has spent its whole period in one turn.
pub(crate) async fn feed_watchdog(longest_turn: impl Fn() -> Duration) {
    let Some(period) = sd_notify::watchdog_enabled() else { return };
    loop {
        if longest_turn() < period {
            notify(&[NotifyState::Watchdog]);
        }
        sleep(period / 3).await;
    }
}

fn notify(states: &[NotifyState<'_>]) {
    if let Err(error) = sd_notify::notify(states) {
        tracing::warn!("cannot reach the service manager: {error}");
    }
}
