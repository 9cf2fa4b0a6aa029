//! What an operation wants to know of a replica when it chooses whom to ask, and whom to wait for.

use std::collections::BTreeSet;
use std::time::Duration;

use paddock_gateway_types::Context;
use paddock_types::{BLOCK_BYTES, DriveId, Sample, Time};
use paddock_wire::{Class, Reply, ReplyBody, RequestId, read_work};

use super::{OperationId, REQUEST_BYTES, ReplicaTracker, RequestPurpose, Space};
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

/// What a read goes by when it chooses a replica.
pub(crate) struct Outlook {
    pub promptness: Promptness,
    /// A request would leave together with an earlier one.
    pub has_batch: bool,
    pub unanswered_bytes: usize,
}

impl ReplicaTracker {
    pub(crate) fn outlook(&self, now: Time, drive: DriveId) -> Outlook {
        let Some(replica) = self.replicas.get(&drive) else {
            return Outlook { promptness: Promptness::Prompt, has_batch: false, unanswered_bytes: 0 };
        };
        let promptness = match replica.health {
            Health::Down | Health::Failed => Promptness::Down,
            Health::Overdue | Health::PingOverdue => Promptness::Overdue,
            Health::Responsive if now < replica.avoid_until => Promptness::Avoided,
            Health::Responsive => Promptness::Prompt,
        };
        Outlook { promptness, has_batch: replica.asked_at == now, unanswered_bytes: replica.unanswered_bytes }
    }

    pub(crate) fn promptness(&self, now: Time, drive: DriveId) -> Promptness {
        self.outlook(now, drive).promptness
    }

    /// How long a busy disk's request and this reply to it have been on the way. Ask before the reply is received.
    pub fn time_on_the_way(&self, now: Time, drive: DriveId, reply: &Reply) -> Option<Sample<DriveId>> {
        let sent = self.sent.get(reply.id.0).filter(|sent| sent.class == Class::Bulk)?;
        let at_drive = Duration::from_micros(reply.spent_micros.into()).min(MAX_TIME_AT_DRIVE);
        Some(Sample { kind: drive, work: sent.work, took: (now - sent.at).saturating_sub(at_drive) })
    }

    /// The work of a guest's data, and how long that has been on the links. Ask before the reply is received.
    ///
    /// It counts only if its operation still `is_under_way`, or a replica that limps would slow down the guests that do without it.
    pub fn time_on_the_links(
        &self,
        now: Time,
        reply: &Reply,
        is_under_way: impl Fn(OperationId) -> bool,
    ) -> Option<(u64, Duration)> {
        let sent = self
            .sent
            .get(reply.id.0)
            .filter(|sent| sent.class != Class::Background && sent.bytes > REQUEST_BYTES)?;
        let RequestPurpose::Operation(operation) = sent.purpose else { return None };
        let work = match &reply.body {
            ReplyBody::Blocks(blocks) if !blocks.data.is_empty() => {
                read_work((blocks.data.len() / BLOCK_BYTES) as u64)
            }
            body if body.is_done() => sent.work,
            _ => return None,
        };
        let took = (now - sent.at).saturating_sub(Duration::from_micros(reply.spent_micros.into()));
        is_under_way(operation).then_some((work, took))
    }

    /// Whether data is unanswered, and nothing that was sent with it or since has come back quickly. Replicas that seem
    /// silent may then only be behind this gateway's own queue.
    pub fn are_links_backed_up(&self) -> bool {
        let oldest = self.sent.iter().find(|(_, sent)| sent.bytes > REQUEST_BYTES);
        oldest.is_some_and(|(_, sent)| self.links_clear_before <= sent.at)
    }

    pub(crate) fn unanswered_bytes(&self, drive: DriveId) -> usize {
        self.replicas.get(&drive).map_or(0, |replica| replica.unanswered_bytes)
    }

    /// The replicas that have not answered since a request became overdue.
    pub fn late_replicas(&self) -> impl Iterator<Item = DriveId> {
        let late = self.replicas.iter().filter(|(_, replica)| replica.health != Health::Responsive);
        BTreeSet::from_iter(late.map(|(&drive, _)| drive)).into_iter()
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

    /// Whether the drive is present, and has answered since any request became overdue.
    pub(crate) fn is_prompt(&self, cx: &Context, drive: DriveId) -> bool {
        cx.view.is_present(drive)
            && self.replicas.get(&drive).is_none_or(|it| it.health == Health::Responsive)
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
}
