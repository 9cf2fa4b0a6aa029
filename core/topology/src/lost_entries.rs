//! The signs that the log has lost entries which were committed (no-silent-loss rule).
//!
//! A forced quorum can give entries up, and two old voters or a reverted one can undo them. The log itself then shows
//! nothing, but drives and processes may remember those entries. Such a drive may hold the only blocks of a disk that the
//! log has never heard of, and a rejoin would delete them. So it is *set aside*: it stays out, unchanged, until an
//! operator accepts the loss.

use imbl::{OrdMap, OrdSet};
use paddock_types::{DriveId, HistoryMark, Peer, Position};
use serde::{Deserialize, Serialize};

use crate::{Era, LOST_CHANGES, Topology};

/// A drive that has been absent for more elections than this is judged by the position of its mark alone.
const MAX_TERMS: usize = 256;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostEntries {
    /// The first entry of each of the latest terms. Two histories within one era differ in their terms.
    term_starts: OrdMap<Position, u64>,
    pub(crate) set_aside: OrdMap<DriveId, SetAside>,
    pub(crate) forked: OrdSet<Peer>,
    /// The entry that last added to either of those.
    pub(crate) last_sign: Position,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SetAside {
    /// The node's own join may be among the lost entries.
    pub(crate) node_name: String,
    pub(crate) relies_on: HistoryMark,
    pub(crate) since: Position,
    pub(crate) is_accepted: bool,
}

impl LostEntries {
    pub(crate) fn record_term(&mut self, position: Position, new_term: u64) {
        if self.term_starts.get_max().is_none_or(|&(_, term)| term != new_term) {
            self.term_starts.insert(position, new_term);
            self.term_starts = self.term_starts.skip(self.term_starts.len().saturating_sub(MAX_TERMS));
        }
    }
}

impl Topology {
    /// Whether this history is known to have an entry of another term at the position.
    pub fn has_other_term_at(&self, position: Position, term: u64) -> bool {
        self.term_at(position).is_some_and(|it| it != term)
    }

    /// The term of this history's entry at the position, unless that is too long ago.
    pub fn term_at(&self, position: Position) -> Option<u64> {
        self.lost_entries.term_starts.get_prev(&position).map(|(_, &term)| term)
    }

    /// Whether the drive may rejoin with a store that relies on this entry.
    pub fn admits_store(&self, drive: DriveId, relies_on: HistoryMark) -> bool {
        let is_accepted = self.set_aside(drive, relies_on).is_some_and(|it| it.is_accepted);
        !self.records_lost_entries() || self.has_had(relies_on) || (is_accepted && !self.needs_new_era())
    }

    /// Whether the cluster's format has the events that report lost entries.
    pub fn records_lost_entries(&self) -> bool {
        self.has(paddock_state_base::DISK_SERVICE)
    }

    /// Whether the log has been told that the drive's store relies on this lost entry.
    pub fn is_set_aside(&self, drive: DriveId, relies_on: HistoryMark) -> bool {
        self.set_aside(drive, relies_on).is_some()
    }

    /// The drives that wait for the operator, each with its node's name.
    pub fn drives_set_aside(&self) -> impl Iterator<Item = (DriveId, &str)> {
        let waiting = self.lost_entries.set_aside.iter().filter(|(_, it)| !it.is_accepted);
        waiting.map(|(&drive, it)| (drive, it.node_name.as_str()))
    }

    /// Whether a running node has a drive whose loss was accepted, and that has yet to rejoin.
    pub fn awaits_accepted_drives(&self) -> bool {
        let mut drives = self.lost_entries.set_aside.iter();
        drives.any(|(drive, it)| it.is_accepted && self.is_host_present(drive.host()))
    }

    /// Whether the drive was set aside, and has not rejoined since.
    pub fn is_still_aside(&self, drive: DriveId) -> bool {
        self.lost_entries.set_aside.contains_key(&drive)
    }

    /// The processes that have shown another history since the operator last accepted that.
    pub fn forked_peers(&self) -> impl Iterator<Item = Peer> {
        self.lost_entries.forked.iter().copied()
    }

    /// Whether entries of this very era are lost. Their generations and ids would be used again, so that a lost write
    /// could outrank a later one. The leader therefore begins an era, as a forced quorum does.
    pub fn needs_new_era(&self) -> bool {
        self.lost_entries.set_aside.values().any(|it| it.relies_on.era_term == self.mark.era_term)
    }

    /// Whether accepting the signs up to this position gives up changes for which the attachments have not ended. A
    /// process of another history is no such sign: it may be part of a copy of the cluster, or lie.
    pub fn would_accept_unknown_losses(&self, through: Position) -> bool {
        let mut accepted =
            self.lost_entries.set_aside.values().filter(|it| !it.is_accepted && it.since <= through);
        self.has(LOST_CHANGES)
            && accepted.any(|it| Era::of_term(it.relies_on.era_term) >= self.losses_known_before)
    }

    pub fn last_sign_of_lost_entries(&self) -> Position {
        self.lost_entries.last_sign
    }

    fn set_aside(&self, drive: DriveId, relies_on: HistoryMark) -> Option<&SetAside> {
        self.lost_entries.set_aside.get(&drive).filter(|it| it.relies_on == relies_on)
    }
}
