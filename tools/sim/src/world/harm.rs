//! The record of faults that have destroyed what a node had stored.
//!
//! A harm stays *open* until the cluster says that the node has all its data again, or the node has gone for good. The
//! audit then checks that claim. [`super::fault_model`] says what open harms excuse.

use bytes::Bytes;
use paddock_membership::{BlockId, Drive, State};
use paddock_page_store::InspectedBlock;
use paddock_store_api::{BlockStore, MemoryDevice};
use paddock_types::{Content, DriveId, Losses, NodeId, Peer, Time, Watermark};
use std::collections::BTreeMap;

use super::World;
use crate::host::{HostId, blocks_on};
use crate::totals::Fault;

/// One fault that took data from a drive.
#[derive(Clone, Debug)]
pub(crate) struct Harm {
    pub(crate) drive: DriveId,
    pub(crate) kind: HarmKind,
    /// How often the drive had been opened before the fault.
    pub(crate) life: usize,
    /// Whether the consensus log is affected too.
    takes_log: bool,
    /// The harm can affect only writes with a lower tag than this.
    pub(super) next_tag: u64,
    /// Whether a later opening has rejoined.
    pub(crate) has_rejoined: bool,
    /// It has, with the old drive, and has kept seats.
    pub(crate) is_unnoticed: bool,
    pub(crate) is_repaired: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum HarmKind {
    /// The store is empty or old. The cluster must notice that, unless a voter has stopped since this time. It is
    /// `NEVER` if the log has a watermark that shows it, and `ZERO` if no majority of the voters has heard one.
    Erasure {
        known_since: Time,
    },
    /// The whole host has gone back, with the running process.
    Reversion,
    /// A page's offset, and what the page held afterwards.
    Rot(u64, [Bytes; 2]),
    /// Only the consensus log is old or corrupt.
    OldLog,
    Destruction,
}

impl Harm {
    pub(crate) fn is_rot(&self) -> bool {
        matches!(self.kind, HarmKind::Rot(..))
    }

    /// Whether this is bit rot whose corrupt bytes are still on the device.
    pub(super) fn is_on(&self, device: &MemoryDevice) -> bool {
        matches!(&self.kind, HarmKind::Rot(page, corrupt) if device.page(*page).iter().any(|now| corrupt.contains(now)))
    }
}

impl World {
    pub(crate) fn is_harmed(&self, drive: DriveId) -> bool {
        self.open_harms().any(|harm| harm.drive == drive)
    }

    pub(crate) fn has_open_harm(&self) -> bool {
        self.open_harms().next().is_some()
    }

    /// How many open harms have taken a consensus log.
    pub(crate) fn lost_logs(&self) -> usize {
        self.open_harms().filter(|harm| harm.takes_log).count()
    }

    pub(crate) fn has_lost_log(&self, node: NodeId) -> bool {
        self.open_harms().any(|harm| harm.takes_log && harm.drive.host() == node)
    }

    /// Whether some voter has lost its log, or may never have had one.
    pub(crate) fn may_lack_a_log(&self) -> bool {
        self.lost_logs() > 0 || !self.absent_voters.is_empty() || self.lacks_majority_after_a_lost_log()
    }

    pub(super) fn was_reverted(&self, host: HostId) -> bool {
        self.open_harms().any(|harm| self.host_with(harm.drive) == host && harm.kind == HarmKind::Reversion)
    }

    pub(super) fn open_harms(&self) -> impl Iterator<Item = &Harm> {
        self.harms.iter().filter(|harm| !harm.is_repaired)
    }

    /// Records a harm of each of the host's drives that has joined and has not been removed. The host has only one log.
    pub(super) fn record_for_host(
        &mut self,
        host: HostId,
        kind: impl Fn(DriveId) -> Option<HarmKind>,
        mut takes_log: bool,
    ) {
        let mut drives = Vec::from_iter(
            self.host(host).drives().filter(|&it| self.head().drive(it).is_none_or(|it| !it.is_removed())),
        );
        drives.sort_by_key(|&it| self.head().drive(it).is_none_or(|it| it.removal.is_some()));
        for drive in drives {
            if let Some(kind) = kind(drive) {
                self.record(drive, kind, std::mem::take(&mut takes_log));
            }
        }
    }

    pub(super) fn record(&mut self, drive: DriveId, kind: HarmKind, takes_log: bool) {
        let host = self.host_with(drive);
        if self.open_harms().any(|harm| harm.drive.host() != drive.host()) {
            self.totals.add_fault(Fault::SecondLoss);
        }
        if takes_log && self.host(host).node().is_some_and(|node| self.head().is_voter(node)) {
            self.totals.add_fault(Fault::OldVoterDrive);
        }
        if takes_log {
            self.recoveries.insert(host, None);
        }
        let (life, next_tag) = (self.bay(drive).openings.len(), self.guests.next_tag);
        let (has_rejoined, is_unnoticed, is_repaired) = Default::default();
        self.harms.push(Harm {
            drive,
            kind,
            life,
            takes_log,
            next_tag,
            has_rejoined,
            is_unnoticed,
            is_repaired,
        });
        self.follow_fault_model();
    }

    /// The harm that it would do to give the drive a store with the watermark `found`. `None` unless it has joined.
    pub(super) fn erasure(&self, drive: DriveId, found: Watermark) -> Option<HarmKind> {
        let &Drive { watermark: logged, rejoin_epoch, .. } = self.head().drive(drive)?;
        let heard = self.thread_of(drive).and_then(|thread| thread.watermark_heard);
        let shows_it = |heard: Watermark| {
            heard.store == logged.store && heard.boot == rejoin_epoch && !found.covers(heard)
        };
        let heard_at = heard.filter(|&(_, watermark)| shows_it(watermark)).map_or(Time::ZERO, |(at, _)| at);
        Some(HarmKind::Erasure { known_since: if found.covers(logged) { heard_at } else { Time::NEVER } })
    }

    /// Closes the harms that the cluster says that it has repaired. Returns whether there were any.
    pub(super) fn close_harms(&mut self, head: &State) -> bool {
        let open = self.open_harms().count();
        for harm in self.harms.iter_mut().filter(|harm| !harm.is_repaired) {
            let (drive, node) = (harm.drive, harm.drive.host());
            let is_gone = head.slot_count(drive) == 0 && !head.is_voter(node);
            let is_whole = harm.has_rejoined
                && !head.has_lost_data_on(drive)
                && (!harm.is_unnoticed || head.doubted_at(drive).is_none());
            let has_failed = |slot| {
                head.slot(slot).is_some_and(|it| it.seats.iter().any(|&it| head.has_failed_stand_in(it)))
            };
            harm.is_repaired = match harm.kind {
                // Only a levelling makes up for what a stand-in has lost.
                _ if head.stand_in_slots(drive).any(has_failed) => false,
                HarmKind::Rot(..) | HarmKind::Erasure { .. } | HarmKind::OldLog
                    if head.drive(drive).is_some_and(Drive::is_removed) =>
                {
                    true
                }
                HarmKind::Rot(..) => false,
                HarmKind::Reversion if harm.is_unnoticed => false,
                HarmKind::Destruction => {
                    is_gone && head.member(node).is_some_and(|member| !member.is_target())
                }
                _ => is_whole || (is_gone && self.retired.contains(&self.by_peer[&Peer::Node(node)])),
            };
        }
        self.open_harms().count() < open
    }

    /// Closes the bit rot that has been repaired since. This reads whole stores, so it is done only on demand.
    pub(crate) fn review_rot(&mut self) {
        for at in 0..self.harms.len() {
            let harm = &self.harms[at];
            // Corruption of a redundant page does no harm until its twin is torn, so the harm stays open for as
            // long as the bytes are there.
            if harm.is_rot() && !harm.is_repaired && !harm.is_on(self.device(harm.drive)) {
                self.harms[at].is_repaired = self.is_sound(harm.drive);
            }
        }
    }

    /// The drive's blocks that cannot be read back, in any layer that still exists. `None` if even some of its
    /// stamps cannot be read.
    pub(crate) fn bad_blocks(&self, drive: DriveId) -> Option<Vec<BlockId>> {
        let blocks = self.layered_blocks(drive)?.into_iter();
        let bad = blocks.filter(|(_, block)| !block.intact || block.version.content == Content::Damaged);
        Some(bad.map(|(id, _)| id).collect())
    }

    /// What the drive would have of each layer that still exists, if it had merged every alias.
    pub(crate) fn layered_blocks(&self, drive: DriveId) -> Option<BTreeMap<BlockId, InspectedBlock>> {
        let mut blocks = blocks_on(self.device(drive))?;
        blocks.sort_by_key(|(_, block)| block.version);
        let resolved = |(object, it): (_, InspectedBlock)| {
            Some((BlockId { object: self.head().resolve_object(object)?, block: it.block }, it))
        };
        Some(blocks.into_iter().filter_map(resolved).collect())
    }

    /// Whether the drive has lost no seat, and everything in its store reads back.
    fn is_sound(&self, drive: DriveId) -> bool {
        let (Some(replica), Ok(copy)) = (self.replica(drive), self.inspect(drive)) else { return false };
        self.head().drive(drive).is_some_and(|record| replica.report().watermark.boot == record.rejoin_epoch)
            && !self.head().has_lost_data_on(drive)
            && self.bad_blocks(drive).is_some_and(|bad| bad.is_empty())
            && copy.store.lost() == Losses::None
            && copy.store.watermark().covers(replica.report().watermark)
    }
}
