//! What an operation wants to know of a replica when it chooses whom to ask, and whom to wait for.

use std::time::Duration;

use paddock_gateway_types::Context;
use paddock_types::{DriveId, Sample, Time};
use paddock_wire::{Reply, RequestId};

use super::{ReplicaTracker, Space};
use crate::quorum::health::Health;

/// Further time at a drive counts as time on the way. A long queue there harms no quiet disk, but makes requests overdue.
const MAX_TIME_AT_DRIVE: Duration = Duration::from_millis(4);

/// How soon a replica is likely to answer, best first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promptness {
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

    /// How long a busy disk's request and this reply to it have been on the way. Ask before the reply is received.
    pub fn time_on_the_way(&self, now: Time, drive: DriveId, reply: &Reply) -> Option<Sample<DriveId>> {
        let sent = self.sent.get(reply.id.0)?;
        let work = sent.bulk_work?;
        let at_drive = Duration::from_micros(reply.spent_micros.into()).min(MAX_TIME_AT_DRIVE);
        Some(Sample { kind: drive, work, took: (now - sent.at).saturating_sub(at_drive) })
    }

    pub(crate) fn unanswered_bytes(&self, drive: DriveId) -> usize {
        self.replicas.get(&drive).map_or(0, |replica| replica.unanswered_bytes)
    }

    /// The replicas that have not answered since a request became overdue.
    pub fn late_replicas(&self) -> impl Iterator<Item = DriveId> {
        self.replicas
            .iter()
            .filter(|(_, replica)| replica.health != Health::Responsive)
            .map(|(&drive, _)| drive)
    }

    /// No earlier request is still on the link to the drive.
    pub fn delivered_before(&self, drive: DriveId) -> RequestId {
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
    pub fn has_failed(&self, cx: &Context, drive: DriveId) -> bool {
        !cx.view.is_present(drive)
            || self.replicas.get(&drive).is_some_and(|replica| replica.health == Health::Failed)
    }

    pub(crate) fn has_ample_space(&self, drive: DriveId) -> bool {
        self.replicas.get(&drive).is_some_and(|replica| replica.space.0 == Space::Ample)
    }

    pub(crate) fn was_full(&self, drive: DriveId) -> bool {
        self.replicas.get(&drive).is_some_and(|replica| replica.space.0 == Space::Full)
    }

    /// Whether a request for `node` would leave together with an earlier one.
    pub(crate) fn has_batch(&self, now: Time, drive: DriveId) -> bool {
        self.replicas.get(&drive).is_some_and(|replica| replica.asked_at == now)
    }
}
