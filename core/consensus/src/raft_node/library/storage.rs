//! The log as raft-rs sees it.

use paddock_learner::log::Log;
use paddock_membership::Entry;
use paddock_types::Position;
use raft::{GetEntriesContext, RaftState, Storage, StorageError, eraftpb};

pub(super) struct LogStorage {
    pub(super) log: Log,
    pub(super) initial: RaftState,
    /// How many bytes of entries one append may carry.
    pub(super) batch_bytes: usize,
}

/// Departure: empty-entries. The library gets only an entry's term and index. The contents stay in the
/// [`Log`], and are put back when a message leaves.
pub(super) fn empty_entry(entry: &Entry) -> eraftpb::Entry {
    eraftpb::Entry { term: entry.term, index: entry.position.0, ..Default::default() }
}

impl Storage for LogStorage {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(self.initial.clone())
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        _: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<eraftpb::Entry>> {
        if low <= self.log.base().0 {
            return Err(StorageError::Compacted.into());
        }
        let entries = self.log.slice(Position(low - 1), Position(high - 1), self.batch_bytes);
        Ok(entries.map(|entry| empty_entry(entry)).collect())
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        match self.log.term_at(Position(index)) {
            Some(term) => Ok(term),
            None if index < self.log.base().0 => Err(StorageError::Compacted.into()),
            None => Err(StorageError::Unavailable.into()),
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.log.base().0 + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.log.last_id().position.0)
    }

    /// Departure: no-snapshots. This error makes the library wait, while the voter fetches a snapshot by
    /// itself.
    fn snapshot(&self, _: u64, _: u64) -> raft::Result<eraftpb::Snapshot> {
        Err(StorageError::SnapshotTemporarilyUnavailable.into())
    }
}
