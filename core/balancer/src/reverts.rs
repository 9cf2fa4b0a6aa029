//! Logs the reverts that gateways report, so that a restart of the node cannot pass its drive for complete (rejoin rule).

use std::collections::BTreeSet;
use std::time::Duration;

use paddock_membership::{Event, LOGGED_REVERTS, Reports, State};
use paddock_types::Time;

#[derive(Clone, Debug, Default)]
pub(crate) struct Reverts {
    not_before: Time,
}

impl Reverts {
    /// This needs no deadline: a gateway repeats its report in every heartbeat, and those cause a poll.
    pub(crate) fn poll(&mut self, now: Time, tick: Duration, state: &State, reports: &Reports) -> Vec<Event> {
        if now < self.not_before || !state.has(LOGGED_REVERTS) {
            return Vec::new();
        }
        let gateways = reports.values().map(|received| &received.report.gateway);
        let mut seen =
            BTreeSet::from_iter(gateways.filter_map(|it| Some((it.rolled_back?, it.rolled_back_since))));
        seen.retain(|&(drive, since)| {
            !state.seen_reverted.contains(&drive)
                && state.drive(drive).is_some_and(|it| it.rejoin_epoch == since)
        });
        if !seen.is_empty() {
            self.not_before = now + tick;
        }
        seen.into_iter().map(|(drive, rejoin_epoch)| Event::RevertSeen { drive, rejoin_epoch }).collect()
    }
}
