//! Tells systemd how the process is doing, through `sd_notify`. Without systemd these functions do nothing.
//!
//! A notification waits while systemd does not read. So it goes through a [`Spool`]: the main thread also accepts the
//! links of guests' gateways.

use std::sync::{Arc, OnceLock};
use std::time::Duration;
use std::{env, io};

use sd_notify::NotifyState;
use tokio::time::sleep;

use crate::spool::{Sink, Spool};

static NOTIFICATIONS: OnceLock<Arc<Spool>> = OnceLock::new();

/// Each step of the start asks for this much more time. Recovering a large store can outlast the default timeout,
/// and killing the process would not help.
const START_TIMEOUT_MICROS: u32 = 600_000_000;

pub(crate) fn connect() -> io::Result<()> {
    if env::var_os("NOTIFY_SOCKET").is_some() {
        _ = NOTIFICATIONS.set(Spool::start("systemd", ServiceManager)?);
    }
    Ok(())
}

/// Waits until systemd has taken the notifications so far, or for a second at most.
pub(crate) fn flush() {
    if let Some(spool) = NOTIFICATIONS.get() {
        spool.flush();
    }
}

pub(crate) fn starting(status: &str) {
    notify(&[NotifyState::Status(status), NotifyState::ExtendTimeoutUsec(START_TIMEOUT_MICROS)]);
}

pub(crate) fn ready(status: &str) {
    notify(&[NotifyState::Ready, NotifyState::Status(status)]);
}

/// systemd then takes this process's end for no end of the service.
pub(crate) fn name_main_process(pid: u32) {
    notify(&[NotifyState::MainPid(pid)]);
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

pub(crate) fn reset_watchdog() {
    if has_watchdog() {
        notify(&[NotifyState::Watchdog]);
    }
}

/// Returns whether systemd will end the process.
pub(crate) fn trigger_watchdog() -> bool {
    notify(&[NotifyState::WatchdogTrigger]);
    has_watchdog()
}

/// `WATCHDOG_PID` does not count, since it names a service's first process for good.
fn has_watchdog() -> bool {
    NOTIFICATIONS.get().is_some() && env::var_os("WATCHDOG_USEC").is_some()
}

fn notify(states: &[NotifyState<'_>]) {
    if let Some(spool) = NOTIFICATIONS.get() {
        spool.push(Vec::from_iter(states.iter().map(ToString::to_string)).join("\n").into());
    }
}

struct ServiceManager;

impl Sink for ServiceManager {
    fn write(&mut self, states: &[u8]) -> io::Result<()> {
        sd_notify::notify(&[NotifyState::Custom(&String::from_utf8_lossy(states))])
            .inspect_err(|error| tracing::warn!("cannot reach the service manager: {error}"))
    }
}
