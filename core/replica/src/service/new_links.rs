//! Keeps a host that was reverted together with its memory from serving before it can have found that out (rejoin
//! rule).
//!
//! Such a process notices nothing by itself, and still has its lease. But the revert has broken every link that
//! carried anything since the snapshot, so its requests come over new links. Those are served only once a majority
//! of the grantors has answered a revert check or a heartbeat that was sent after the link's first request. A grantor that
//! has heard more from this process than the process remembers says so in that answer, and the process stops instead.

use std::collections::BTreeMap;

use paddock_types::Time;

#[derive(Debug, Default)]
pub(super) struct NewLinks {
    /// When each link's first request came.
    first_requests: BTreeMap<u64, Time>,
}

impl NewLinks {
    /// If the link's requests may not be served yet, returns the time from which they need a revert check. The latest
    /// that has been answered was sent at `checked`.
    pub(super) fn needs_heartbeat(&mut self, now: Time, link: u64, checked: Time) -> Option<Time> {
        let first_request = *self.first_requests.entry(link).or_insert(now);
        if first_request <= checked { None } else { Some(first_request) }
    }

    pub(super) fn retain(&mut self, is_open: impl Fn(u64) -> bool) {
        self.first_requests.retain(|&link, _| is_open(link));
    }
}
