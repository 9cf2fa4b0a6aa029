//! Keeps a host that was reverted together with its memory from serving before it can have found that out (rejoin
//! rule).
//!
//! Such a process notices nothing by itself, and still has its lease. But the revert has broken every link that
//! carried anything since the snapshot, so its requests come over new links. Those are served only once a majority
//! of the voters has answered a heartbeat that was sent after the link's first request. A voter that has heard more
//! from this process than the process remembers says so in that answer, and the process stops instead.

use std::collections::BTreeMap;

use paddock_types::Time;

/// The replica is not told when a link closes, so it forgets all links when it knows this many. Each open one then
/// waits for one more heartbeat.
const MAX_LINKS: usize = 1 << 16;

#[derive(Debug, Default)]
pub(super) struct NewLinks {
    /// When each link's first request came.
    first_requests: BTreeMap<u64, Time>,
    /// When the latest heartbeat was sent that a majority of the voters has answered.
    pub answered: Time,
}

impl NewLinks {
    /// If the link's requests may not be served yet, returns the time from which they need a heartbeat.
    pub(super) fn needs_heartbeat(&mut self, now: Time, link: u64) -> Option<Time> {
        if self.first_requests.len() > MAX_LINKS {
            self.first_requests.clear();
        }
        let first_request = *self.first_requests.entry(link).or_insert(now);
        if first_request <= self.answered { None } else { Some(first_request) }
    }

    pub(super) fn heartbeat_answered(&mut self, sent: Time) {
        self.answered = self.answered.max(sent);
    }
}
