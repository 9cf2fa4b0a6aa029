//! Finds a host that was reverted together with its memory: its watermark falls within one process. The gateway
//! counts none of that process's answers again (rejoin rule).

use std::collections::BTreeMap;

use paddock_membership::View;
use paddock_types::{DriveId, Position, Watermark};
use paddock_wire::{Reply, RequestId};

#[derive(Debug, Default)]
pub struct Rollbacks(BTreeMap<DriveId, Seen>);

/// The highest watermark in a node's replies.
#[derive(Clone, Copy, Debug)]
struct Seen {
    watermark: Watermark,
    /// The furthest that the drive had followed the log in its replies of that boot.
    position: Position,
    /// Requests from this one on were sent after the watermark was seen, so their replies cannot have a lower one.
    next_request: RequestId,
    is_reverted: bool,
}

impl Rollbacks {
    /// Notes the reply's watermark, and returns whether its process is known to have been reverted.
    pub fn hear(&mut self, drive: DriveId, reply: &Reply, next_request: RequestId) -> bool {
        let latest =
            Seen { watermark: reply.watermark, position: reply.position, next_request, is_reverted: false };
        let seen = self.0.entry(drive).or_insert(latest);
        if reply.body.is_refusal() || reply.watermark.boot < seen.watermark.boot {
            return false;
        }
        if reply.watermark.boot > seen.watermark.boot
            || (reply.watermark > seen.watermark && !seen.is_reverted)
        {
            *seen = latest;
        }
        seen.position = seen.position.max(reply.position);
        seen.is_reverted |= reply.watermark < seen.watermark && reply.id >= seen.next_request;
        seen.is_reverted
    }

    /// The drive's highest watermark, and how far it had followed the log. A reverted drive may have passed that
    /// watermark again, so it gets one that it cannot have reached.
    pub fn last_seen(&self, drive: DriveId) -> Option<(Watermark, Position)> {
        let seen = self.0.get(&drive)?;
        let commits = if seen.is_reverted { u64::MAX } else { seen.watermark.commits };
        Some((Watermark { commits, ..seen.watermark }, seen.position))
    }

    /// A node whose present process is known to have been reverted.
    pub fn rolled_back(&self, view: &View) -> Option<DriveId> {
        let is_current =
            |drive, seen: &Seen| view.drive(drive).is_some_and(|it| it.rejoin_epoch == seen.watermark.boot);
        self.0
            .iter()
            .find(|&(&drive, seen)| seen.is_reverted && is_current(drive, seen))
            .map(|(&drive, _)| drive)
    }
}
