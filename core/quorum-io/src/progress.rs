//! What this gateway has seen of each drive's progress. Every answer carries its drive's watermark.
//!
//! | Who asks | What for |
//! | --- | --- |
//! | every reply | A watermark that falls within one boot shows a host that was reverted with its memory. None of that process's answers counts again (rejoin rule). |
//! | vouching | The highest watermark covers every write that the drive has acknowledged to this gateway (rejoin rule). |
//! | floors | A write needs no floor once the voters have heard its drives (floor rule). |
//! | the log | The highest signed watermark shows the voters what they have not heard (rejoin rule). |

use std::mem;

use paddock_membership::Excerpt;
use paddock_types::{DriveId, Epoch, Position, SignedWatermark, Watermark};
use paddock_wire::{Reply, RequestId};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

/// A drive between two rejoins, named by the epoch of the first.
pub type Boot = (DriveId, Epoch);

/// How many boots of a drive are remembered. A boot that is forgotten counts as unheard.
const MAX_BOOTS: usize = 4;

/// Each drive's boots, in order.
#[derive(Debug, Default)]
pub struct Progress(FxHashMap<DriveId, SmallVec<[Record; 1]>>);

#[derive(Debug, Default)]
struct Record {
    boot: Epoch,
    seen: Option<Seen>,
    /// The voters have had a heartbeat that the drive sent after this round of requests for one.
    heard_in: u64,
    /// The highest watermark that the drive has signed.
    signed: Option<SignedWatermark>,
    is_signed_logged: bool,
}

/// The highest watermark in the answers of one boot.
#[derive(Clone, Copy, Debug)]
struct Seen {
    watermark: Watermark,
    /// The furthest that the drive had followed the log in those answers.
    position: Position,
    /// Requests from this one on were sent after the watermark was seen, so their replies cannot have a lower one.
    next_request: RequestId,
    is_reverted: bool,
}

impl Progress {
    /// Notes the reply's watermark, and returns whether its process is known to have been reverted.
    ///
    /// A refusal says nothing. It may be from a process that has yet to rejoin, on a drive that has gone back.
    pub fn note_reply(&mut self, drive: DriveId, reply: &Reply, next_request: RequestId) -> bool {
        if reply.body.is_refusal() {
            return false;
        }
        let (record, is_latest) = self.record((drive, reply.watermark.boot));
        if let Some(signature) = reply.signature
            && record.signed.is_none_or(|it| it.watermark < reply.watermark)
        {
            record.signed = Some(SignedWatermark { drive, watermark: reply.watermark, signature });
            record.is_signed_logged = false;
        }
        let latest =
            Seen { watermark: reply.watermark, position: reply.position, next_request, is_reverted: false };
        let seen = record.seen.get_or_insert(latest);
        if reply.watermark > seen.watermark && !seen.is_reverted {
            *seen = latest;
        }
        seen.position = seen.position.max(reply.position);
        // A forced quorum uses the numbers of earlier boots again.
        seen.is_reverted |= is_latest && reply.watermark < seen.watermark && reply.id >= seen.next_request;
        is_latest && seen.is_reverted
    }

    /// Notes that the voters have heard the drive since it was asked in that round.
    pub fn note_heard(&mut self, boot: Boot, round: u64) {
        let (record, _) = self.record(boot);
        record.heard_in = record.heard_in.max(round);
    }

    /// Whether the voters have heard the drive in a later round than this.
    pub(crate) fn is_heard_after(&self, (drive, boot): Boot, round: u64) -> bool {
        self.0.get(&drive).into_iter().flatten().any(|it| it.boot == boot && it.heard_in > round)
    }

    pub(crate) fn signed(&self, (drive, boot): Boot) -> Option<SignedWatermark> {
        self.0.get(&drive)?.iter().find(|it| it.boot == boot)?.signed
    }

    /// Takes in a watermark that the process's predecessor has seen.
    pub(crate) fn inherit(&mut self, signed: SignedWatermark) {
        let (record, _) = self.record((signed.drive, signed.watermark.boot));
        if record.signed.is_none_or(|it| it.watermark < signed.watermark) {
            (record.signed, record.is_signed_logged) = (Some(signed), false);
        }
    }

    /// The boot's highest signed watermark, for the log. `None` if that has been taken before.
    pub(crate) fn take_signed(&mut self, (drive, boot): Boot) -> Option<SignedWatermark> {
        let record = self.0.get_mut(&drive)?.iter_mut().find(|it| it.boot == boot)?;
        record.signed.filter(|_| !mem::replace(&mut record.is_signed_logged, true))
    }

    /// The drive's highest watermark, and how far it had followed the log. A reverted drive may have passed that
    /// watermark again, so it gets one that it cannot have reached.
    pub fn last_seen(&self, drive: DriveId) -> Option<(Watermark, Position)> {
        let seen = latest(self.0.get(&drive)?)?;
        let commits = if seen.is_reverted { u64::MAX } else { seen.watermark.commits };
        Some((Watermark { commits, ..seen.watermark }, seen.position))
    }

    /// A drive whose present process is known to have been reverted.
    pub fn reverted(&self, view: &Excerpt) -> Option<DriveId> {
        let is_reverted = |&(&drive, records): &(&DriveId, &SmallVec<_>)| {
            latest(records).filter(|seen| seen.is_reverted).is_some_and(|seen| {
                view.drive(drive).is_some_and(|it| it.rejoin_epoch == seen.watermark.boot)
            })
        };
        self.0.iter().filter(is_reverted).map(|(&drive, _)| drive).min()
    }

    /// Also returns whether no later boot is known.
    fn record(&mut self, (drive, boot): Boot) -> (&mut Record, bool) {
        let records = self.0.entry(drive).or_default();
        if records.iter().all(|it| it.boot != boot) {
            if records.len() == MAX_BOOTS {
                records.remove(0);
            }
            records
                .insert(records.partition_point(|it| it.boot < boot), Record { boot, ..Record::default() });
        }
        let nth = records.partition_point(|it| it.boot < boot);
        let is_latest = nth + 1 == records.len();
        (&mut records[nth], is_latest)
    }
}

fn latest(records: &[Record]) -> Option<Seen> {
    records.iter().rev().find_map(|it| it.seen)
}
