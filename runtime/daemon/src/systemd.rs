//! Tells systemd how the process is doing, through `sd_notify`. Without systemd these functions do nothing.

use std::time::Duration;

use sd_notify::NotifyState;
use tokio::time::sleep;

/// Each step of the start asks for this much more time. Recovering a large store can outlast the default timeout,
/// and killing the process would not help.
const START_TIMEOUT_MICROS: u32 = 600_000_000;

pub(crate) fn starting(status: &str) {
    notify(&[NotifyState::Status(status), NotifyState::ExtendTimeoutUsec(START_TIMEOUT_MICROS)]);
}

pub(crate) fn ready(status: &str) {
    notify(&[NotifyState::Ready, NotifyState::Status(status)]);
}

pub(crate) fn stopping() {
    notify(&[NotifyState::Stopping, NotifyState::Status("saying goodbye")]);
}

/// Resets systemd's watchdog, and triggers it once a thread has been stuck in one turn for the watchdog's whole period.
/// Merely starving it would take a second period.
pub(crate) async fn feed_watchdog(longest_turn: impl Fn() -> Duration) {
    let Some(period) = sd_notify::watchdog_enabled() else { return };
    let mut has_triggered = false;
    loop {
        let left = period.checked_sub(longest_turn());
        match left {
            Some(_) => notify(&[NotifyState::Watchdog]),
            None if !has_triggered => notify(&[NotifyState::WatchdogTrigger]),
            None => {}
        }
        has_triggered = left.is_none();
        sleep(left.unwrap_or(period).min(period / 3)).await;
    }
}

fn notify(states: &[NotifyState<'_>]) {
    if let Err(error) = sd_notify::notify(states) {
        tracing::warn!("cannot reach the service manager: {error}");
    }
}
