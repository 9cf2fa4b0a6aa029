//! The record of nodes that have not finished voter recovery since a fault took their log.
//!
//! Such a voter cannot vouch for another that loses power, so the voters may then wait for `force-quorum`. That must
//! not excuse a recovery that is stuck. So the record ends once the voter has had its chance.

use std::collections::BTreeMap;

use paddock_types::Time;

use super::World;
use crate::host::HostId;
use crate::network::Lane;

/// For how many leases a voter may stay unrecovered beside a majority, while no fault is aimed at them. The slowest
/// of a thousand recoveries took three, with messages being lost.
const RECOVERY_LEASES: u32 = 4;

/// Each such node, and since when it has been able to recover.
pub(super) type Recoveries = BTreeMap<HostId, Option<Time>>;

impl World {
    /// Whether no majority of the voters may vote, and one of the others has had no chance to since a fault took its
    /// log. Its store may long have been refilled, and the loss be closed.
    pub(crate) fn lacks_majority_after_a_lost_log(&self) -> bool {
        let (voting, waiting): (Vec<_>, Vec<_>) =
            self.voters().partition(|&host| self.host(host).has_recovered());
        voting.len() <= waiting.len() && waiting.iter().any(|host| self.recoveries.contains_key(host))
    }

    /// Call this after each turn of a control thread.
    pub(super) fn follow_recoveries(&mut self) {
        let (now, limit) = (self.now(), self.lease() * RECOVERY_LEASES);
        for (host, since) in self.recoveries.clone() {
            let since = self.can_recover(host).then(|| since.unwrap_or(now));
            if self.host(host).has_recovered() || since.is_some_and(|since| now - since > limit) {
                self.recoveries.remove(&host);
            } else {
                self.recoveries.insert(host, since);
            }
        }
    }

    /// Whether the host is a running voter, and it and a majority that may vote can all reach each other.
    fn can_recover(&self, host: HostId) -> bool {
        let voters = Vec::from_iter(self.voters());
        let is_awake = |host| {
            let process = self.host(host).process.as_ref();
            process.is_some_and(|it| it.schedules.control.suspended_until <= self.now())
        };
        let awake = Vec::from_iter(voters.iter().copied().filter(|&it| is_awake(it)));
        let is_cut = |from, to| {
            self.network.link_faults.iter().any(|it| it.affects(from, to, Lane::Control))
                || self.interceptors.values().any(|it| it.holds_events(from, to))
        };
        let others = awake.iter().filter(|&&it| it != host && self.host(it).has_recovered());
        awake.contains(&host)
            && others.count() > voters.len() / 2
            && !awake.iter().any(|&from| awake.iter().any(|&to| is_cut(from, to)))
    }
}
