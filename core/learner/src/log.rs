//! The entries that a process remembers, committed or not.

use std::collections::VecDeque;
use std::sync::Arc;

use paddock_membership::Entry;
use paddock_types::Position;
use raft::{GetEntriesContext, RaftState, Storage, StorageError, eraftpb};
use serde::{Deserialize, Serialize};

use crate::codec::{budget, size_of};

/// Consecutive entries, after a base that a snapshot stands for.
#[derive(Debug)]
pub(crate) struct Log {
    base: Tip,
    entries: VecDeque<(Arc<Entry>, usize)>,
    bytes: usize,
    unwritten_from: Option<Position>,
}

/// Where a log ends. The greater tip is the newer log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Tip {
    pub(crate) term: u64,
    pub(crate) position: Position,
}

impl Log {
    pub(crate) fn new(base: Tip) -> Self {
        Self { base, entries: VecDeque::new(), bytes: 0, unwritten_from: None }
    }

    pub(crate) fn base(&self) -> Position {
        self.base.position
    }

    pub(crate) fn tip(&self) -> Tip {
        self.entries.back().map_or(self.base, |(entry, _)| Tip { term: entry.term, position: entry.position })
    }

    pub(crate) fn get(&self, position: Position) -> Option<&Arc<Entry>> {
        self.entries.get(self.offset(position)?).map(|(entry, _)| entry)
    }

    pub(crate) fn term_at(&self, position: Position) -> Option<u64> {
        self.get(position).map(|entry| entry.term).or((position == self.base()).then_some(self.base.term))
    }

    /// The entries after `after` up to `last`, as many as fit in `bytes`.
    pub(crate) fn slice(
        &self,
        after: Position,
        last: Position,
        bytes: usize,
    ) -> impl Iterator<Item = &Arc<Entry>> {
        let first = self.offset(after.next()).expect("the slice begins after the base");
        let mut fits = budget(bytes);
        let rest = self.entries.range(first.min(self.entries.len())..);
        rest.take_while(move |(entry, size)| entry.position <= last && fits(*size)).map(|(entry, _)| entry)
    }

    /// Makes the entry the last one.
    pub(crate) fn put(&mut self, entry: Arc<Entry>) {
        let offset = self.offset(entry.position).expect("a compacted entry is committed, and never replaced");
        assert!(offset <= self.entries.len(), "a log has no gaps");
        self.bytes -= self.entries.drain(offset..).map(|(_, size)| size).sum::<usize>();
        self.unwritten_from =
            Some(self.unwritten_from.map_or(entry.position, |from| from.min(entry.position)));
        // The estimate is near what the entry takes in memory, which for small events is far more than on the wire.
        let size = size_of(&entry).max(entry.bytes());
        self.bytes += size;
        self.entries.push_back((entry, size));
    }

    pub(crate) fn has_unwritten(&self) -> bool {
        self.unwritten_from.is_some()
    }

    /// The entries put since the last call.
    pub(crate) fn take_unwritten(&mut self) -> Vec<Arc<Entry>> {
        let Some(from) = self.unwritten_from.take() else { return Vec::new() };
        self.slice(Position(from.0 - 1), self.tip().position, usize::MAX).cloned().collect()
    }

    /// Forgets the oldest entries, none later than `last`, until the log is within both bounds.
    pub(super) fn trim(&mut self, last: Position, entries: usize, bytes: usize) {
        while self.base.position < last && (self.entries.len() > entries || self.bytes > bytes) {
            let (entry, size) = self.entries.pop_front().expect("the log reaches `last`");
            self.base = Tip { term: entry.term, position: entry.position };
            self.bytes -= size;
        }
    }

    fn offset(&self, position: Position) -> Option<usize> {
        position.0.checked_sub(self.base.position.0 + 1)?.try_into().ok()
    }
}

/// The log as the Raft library sees it: entries are only a term and an index, and have no contents.
pub(super) struct RaftStore {
    pub(super) log: Log,
    pub(super) initial: RaftState,
    pub(super) batch_bytes: usize,
}

pub(super) fn outline(entry: &Entry) -> eraftpb::Entry {
    eraftpb::Entry { term: entry.term, index: entry.position.0, ..Default::default() }
}

impl Storage for RaftStore {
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
        Ok(entries.map(|entry| outline(entry)).collect())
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
        Ok(self.log.tip().position.0)
    }

    /// A voter that is too far behind fetches a snapshot by itself, like any other node.
    fn snapshot(&self, _: u64, _: u64) -> raft::Result<eraftpb::Snapshot> {
        Err(StorageError::SnapshotTemporarilyUnavailable.into())
    }
}
