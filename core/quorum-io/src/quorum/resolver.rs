//! Resolves the answers to a read: which version of each block wins, and what must be written before it is
//! returned.
//!
//! The highest version wins. But once a guest has seen a version, no later read may return another unless
//! somebody has written. So a winner that a later read could miss, or could find outranked, needs a
//! [`ReadRepair`] first. With replicas A, B and C, where `-` is one that has not answered:
//!
//! | A | B | C | Disk | Returns | First writes |
//! | --- | --- | --- | --- | --- | --- |
//! | v1 | v1 | - | clean | v1 | nothing |
//! | v2 | v1 | - | clean | v2 | v2 with its own stamp, or a read of B and C might return v1 |
//! | v1 | v1 | - | unclean | v1 | v1 under a new stamp, in case C has an orphan v2 |
//! | v1 | v1 | v1 | unclean | v1 | nothing |
//! | v2 | v1 | v1 | unclean | v2 | v2 with its own stamp |
//! | v2, damaged | v1 | v1 | unclean | v1 | v1 under a new stamp, which undoes the orphan |
//! | v2, damaged | v2, damaged | v1 | any | nothing, since v2 may have been acknowledged | nothing |
//!
//! In the rows for an unclean disk, v1 and v2 are of earlier generations (quorum-read, unclean-disk
//! and damage rules).

use std::collections::BTreeSet;

use paddock_membership::{Slot, Standing};
use paddock_types::{Blocks, BlocksBuilder, DriveId, Generation, Shown, Stamp, Version, pick};
use smallvec::SmallVec;

/// Each replica's answer for one range of blocks. All are from one epoch.
#[derive(Debug, Default)]
pub(crate) struct ReadResolver {
    answers: SmallVec<[(DriveId, Blocks); 3]>,
}

/// What a read found.
#[derive(Debug)]
pub struct ReadResult {
    /// The winning version of each block, with its data if that was wanted. It is damaged if no replica
    /// that has answered has a good copy. A checksum covers it until it reaches the guest.
    pub blocks: Blocks,
    /// One for each block, or none at all if no block needs a repair.
    pub repairs: Vec<ReadRepair>,
    /// The stamps of the winners that only one replica has, although every replica has caught up and
    /// answered.
    pub orphans: Vec<Stamp>,
}

/// What must be written for one block, so that no later read contradicts this one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadRepair {
    None,
    /// Too few replicas have reported the winner, so it is written to the others with its own stamp
    /// (quorum-read rule).
    WriteBack,
    /// A replica that was not heard may have an orphan write with a higher stamp. The winner is written again
    /// under a new stamp, which outranks that (unclean-disk rule).
    Restamp,
    /// A replica has an orphan write that cannot be kept. The version before it is written under a new stamp.
    UndoOrphan,
}

/// What the resolver needs to know besides the answers.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ReadPolicy<'a> {
    pub slot: Slot,
    /// The replicas that have answered without being sure to have caught up on this object.
    pub unresynced: &'a [DriveId],
    pub with_data: bool,
    /// A winner of an earlier generation than this must be restamped.
    pub restamp_before: Option<Generation>,
    /// A winner of an earlier generation than this was sealed, and so is on a write quorum already. Replicas
    /// refuse such a stamp from a gateway, and one that lacks it gets it by a resync.
    pub sealed_before: Generation,
    /// Another host may have hidden a sealed version on one replica, and no node has reconciled that layer yet.
    pub doubts_sealed_layers: bool,
    /// Every replica has caught up and answered.
    pub all_are_current: bool,
    pub damage: DamagePolicy<'a>,
}

/// When a damaged version gives way to a lower one that has a good copy.
#[derive(Clone, Copy, Debug)]
pub(crate) enum DamagePolicy<'a> {
    /// Every version counts as acknowledged, as it does in a sealed layer or on a clean disk.
    Counts,
    /// It is passed over if it cannot have been acknowledged, and is of a generation before this one. So is a write that
    /// this gateway has `abandoned` for lack of space. The read must be able to restamp.
    UndoOrphans { before: Generation, abandoned: &'a BTreeSet<Stamp> },
    /// Any good copy will do, since an operator has asked for older data.
    Ignored,
}

#[derive(Debug)]
pub(crate) enum Resolution {
    Decided(ReadResult),
    /// These replicas have a winning version whose data nobody has sent.
    NeedsData(SmallVec<[DriveId; 4]>),
}

impl ReadResolver {
    pub(crate) fn record(&mut self, drive: DriveId, blocks: Blocks) {
        if self.has_heard(drive) {
            self.forget(drive);
        }
        self.answers.push((drive, blocks));
    }

    pub(crate) fn forget(&mut self, drive: DriveId) {
        self.answers.retain(|(earlier, _)| *earlier != drive);
    }

    pub(crate) fn answers(&self) -> usize {
        self.answers.len()
    }

    pub(crate) fn has_heard(&self, drive: DriveId) -> bool {
        self.answers.iter().any(|(heard, _)| *heard == drive)
    }

    /// Whether a drive has failed to read one of the blocks.
    pub(crate) fn has_unreadable(&self) -> bool {
        self.answers.iter().any(|(_, blocks)| blocks.has_unreadable)
    }

    /// A replica whose data has changed since it was read. Ask this last, so that it covers the wait for the others.
    pub(crate) fn find_corrupt(&self) -> Option<DriveId> {
        self.answers.iter().find(|(_, blocks)| !blocks.matches_checksum()).map(|&(drive, _)| drive)
    }

    /// Must not be called before a read quorum has answered.
    pub(crate) fn resolve(&self, policy: ReadPolicy) -> Resolution {
        assert!(
            policy.slot.replica_set().is_read_quorum(|drive| self.has_heard(drive)),
            "resolved a read without a quorum"
        );
        match self.unanimous(policy) {
            Some(blocks) => Resolution::Decided(ReadResult::plain(blocks.clone())),
            None => self.resolve_each_block(policy),
        }
    }

    /// The common case, which copies no data: all answers agree, and nothing is damaged or needs a new stamp.
    fn unanimous(&self, policy: ReadPolicy) -> Option<&Blocks> {
        let mut answers = self.answers.iter().map(|(_, blocks)| blocks);
        let chosen = answers.clone().find(|blocks| !policy.with_data || blocks.is_complete())?;
        let settled = |version: Version| !version.is_damaged() && !policy.must_restamp(version);
        let agreed = answers.all(|blocks| blocks.spans == chosen.spans);
        (agreed && chosen.spans.iter().all(|span| settled(span.version))).then_some(chosen)
    }

    #[cold]
    fn resolve_each_block(&self, policy: ReadPolicy) -> Resolution {
        let (range, replicas) = (self.answers[0].1.range(), policy.slot.replica_set());
        let mut copies: Vec<_> = self.answers.iter().map(|(drive, blocks)| (*drive, blocks.iter())).collect();
        let (mut found, mut repairs, mut orphans) = (BlocksBuilder::new(range.start), Vec::new(), Vec::new());
        for _ in range.iter() {
            let said: SmallVec<[Said; 4]> = copies
                .iter_mut()
                .filter_map(|(drive, blocks)| blocks.next().map(|(_, version, data)| (*drive, version, data)))
                .collect();
            let highest = said.iter().map(|&(_, version, _)| version).max().expect("answers cover the range");
            let winner = policy.beneath_damage(&said).unwrap_or(highest);
            let agreeing = || said.iter().filter(|&&(_, version, _)| version == winner);
            let data = agreeing().find_map(|&(_, _, data)| data).filter(|_| policy.with_data);
            if policy.with_data && winner.has_data() && data.is_none() {
                return Resolution::NeedsData(agreeing().map(|&(drive, ..)| drive).collect());
            }
            found.push(winner, data);
            if policy.all_are_current && replicas.was_never_acknowledged(agreeing().count()) {
                orphans.push(winner.stamp);
            }
            let is_sealed = winner.stamp.generation < policy.sealed_before;
            let is_on_too_few =
                replicas.needs_read_repair(|drive| agreeing().any(|&(agrees, ..)| agrees == drive));
            repairs.push(
                if policy.must_restamp(winner) || (is_sealed && is_on_too_few && policy.doubts_sealed_layers)
                {
                    ReadRepair::Restamp
                } else if winner != highest {
                    ReadRepair::UndoOrphan
                } else if is_sealed || !is_on_too_few {
                    ReadRepair::None
                } else {
                    ReadRepair::WriteBack
                },
            );
        }
        if repairs.iter().all(|&repair| repair == ReadRepair::None) {
            repairs.clear();
        }
        Resolution::Decided(ReadResult { blocks: found.finish().with_checksum(), repairs, orphans })
    }
}

/// One replica's answer for one block.
type Said<'a> = (DriveId, Version, Option<&'a [u8]>);

impl ReadResult {
    /// A result that needs no repair.
    pub(crate) fn plain(blocks: Blocks) -> Self {
        Self { blocks, repairs: Vec::new(), orphans: Vec::new() }
    }
}

impl ReadPolicy<'_> {
    fn must_restamp(self, winner: Version) -> bool {
        self.restamp_before.is_some_and(|generation| winner.stamp.generation < generation)
    }

    /// The version that wins in place of the highest, if there is one.
    fn beneath_damage(self, said: &[Said]) -> Option<Version> {
        let (before, abandoned) = match self.damage {
            DamagePolicy::Counts => return None,
            DamagePolicy::Ignored => {
                return said.iter().map(|&(_, it, _)| it).filter(|it| !it.is_damaged()).max();
            }
            DamagePolicy::UndoOrphans { before, abandoned } => (before, abandoned),
        };
        let copy_of = |drive| {
            let &(_, version, _) = said.iter().find(|&&(it, ..)| it == drive)?;
            Some(if abandoned.contains(&version.stamp) { version.damaged() } else { version })
        };
        let seats = self.slot.seats.map(|seat| match (seat.standing, seat.holder().and_then(copy_of)) {
            (Standing::Vacant, _) => Shown::Vacant,
            (_, None) => Shown::Unknown,
            // An unverified holder that has resynced the object has every write that it may have acknowledged.
            (Standing::Unverified, Some(it)) if self.unresynced.contains(&seat.occupant()) => {
                Shown::Unverified(it)
            }
            (_, Some(it)) => Shown::Verified(it),
        });
        let may_be_orphan = |it: Version| (self.sealed_before..before).contains(&it.stamp.generation);
        let picked = pick(seats, self.slot.successor().and_then(copy_of).as_slice(), |it| !may_be_orphan(it));
        picked.has_passed_over.then_some(picked.version)
    }
}
