//! What an operation wants to know of a replica when it chooses whom to ask, and whom to wait for.

use paddock_types::{DriveId, Time};
use paddock_wire::RequestId;

use super::ReplicaTracker;
use crate::context::Context;
use crate::quorum::health::Health;

/// How soon a replica is likely to answer, best first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Promptness {
    Prompt,
    Avoided,
    Overdue,
    Down,
}

impl ReplicaTracker {
    pub(crate) fn promptness(&self, now: Time, drive: DriveId) -> Promptness {
        let Some(replica) = self.replicas.get(&drive) else { return Promptness::Prompt };
        match replica.health {
            Health::Down | Health::Failed => Promptness::Down,
            Health::Overdue | Health::PingOverdue => Promptness::Overdue,
            Health::Responsive if now < replica.avoid_until => Promptness::Avoided,
            Health::Responsive => Promptness::Prompt,
        }
    }

    pub(crate) fn unanswered_bytes(&self, drive: DriveId) -> usize {
        self.replicas.get(&drive).map_or(0, |replica| replica.unanswered_bytes)
    }

    /// The replicas that have not answered since a request became overdue.
    pub(crate) fn late_replicas(&self) -> impl Iterator<Item = DriveId> {
        self.replicas
            .iter()
            .filter(|(_, replica)| replica.health != Health::Responsive)
            .map(|(&drive, _)| drive)
    }

    /// No earlier request is still on the link to the drive.
    pub(crate) fn delivered_before(&self, drive: DriveId) -> RequestId {
        self.replicas.get(&drive).map(|replica| replica.transit.delivered_before).unwrap_or_default()
    }

    pub(crate) fn was_late_lately(&self, now: Time, drive: DriveId) -> bool {
        self.replicas.get(&drive).is_some_and(|replica| now < replica.recently_late_until)
    }

    /// Whether `node` is worth waiting for: it is present, and has not been silent for long.
    pub(crate) fn may_answer(&self, cx: &Context, drive: DriveId) -> bool {
        cx.view.is_present(drive) && self.replicas.get(&drive).is_none_or(|replica| !replica.health.is_down())
    }

    /// Whether `node` is absent, or silent even to pings.
    pub(crate) fn has_failed(&self, cx: &Context, drive: DriveId) -> bool {
        !cx.view.is_present(drive)
            || self.replicas.get(&drive).is_some_and(|replica| replica.health == Health::Failed)
    }

    pub(crate) fn has_ample_space(&self, drive: DriveId) -> bool {
        self.replicas.get(&drive).is_some_and(|replica| replica.ample_space_under.is_some())
    }

    /// Whether a request for `node` would leave together with an earlier one.
    pub(crate) fn has_batch(&self, now: Time, drive: DriveId) -> bool {
        self.replicas.get(&drive).is_some_and(|replica| replica.asked_at == now)
    }
}
