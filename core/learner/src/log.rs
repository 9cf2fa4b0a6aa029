//! The recent entries that a process keeps in memory, and the names for points in the log.

use std::collections::VecDeque;
use std::sync::Arc;

use paddock_membership::Entry;
use paddock_types::Position;
use serde::{Deserialize, Serialize};

use crate::codec::budget;

/// Identifies an entry, and so also the log that ends in that entry (Raft's Log Matching property). Ids
/// compare as in Raft's election restriction: the log that ends in the greater id is the more up to date.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogId {
    pub term: u64,
    pub position: Position,
}

impl LogId {
    pub fn of(entry: &Entry) -> Self {
        Self { term: entry.term, position: entry.position }
    }
}

/// How far a voter's log file has come. Neither part ever decreases, so a file that does not cover an earlier
/// watermark of the same voter is on a drive that was rolled back (voter-recovery rule).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogWatermark {
    /// The voter's current term. The voter has voted in no later one.
    pub term: u64,
    /// The voter's last entry. The voter has acknowledged no later one.
    pub last: LogId,
}

impl LogWatermark {
    pub fn covers(self, earlier: Self) -> bool {
        self.term >= earlier.term && self.last >= earlier.last
    }

    /// The least watermark that covers both.
    pub fn join(self, other: Self) -> Self {
        Self { term: self.term.max(other.term), last: self.last.max(other.last) }
    }
}

/// Consecutive entries that follow a *base*: the last entry that was trimmed, or that a snapshot stands for.
/// Only a voter's log can end in entries that are not committed.
#[derive(Debug)]
pub struct Log {
    base: LogId,
    /// Each entry, with its size.
    entries: VecDeque<(Arc<Entry>, usize)>,
    /// The sum of the sizes.
    bytes: usize,
    /// The first entry that was put since the last call of [`Self::take_unwritten`].
    unwritten_from: Option<Position>,
}

impl Log {
    pub fn new(base: LogId) -> Self {
        Self { base, entries: VecDeque::new(), bytes: 0, unwritten_from: None }
    }

    pub fn base(&self) -> Position {
        self.base.position
    }

    pub fn last_id(&self) -> LogId {
        self.entries.back().map_or(self.base, |(entry, _)| LogId::of(entry))
    }

    pub fn get(&self, position: Position) -> Option<&Arc<Entry>> {
        self.entries.get(self.offset(position)?).map(|(entry, _)| entry)
    }

    /// The [size](Entry::bytes) of the entry at this position.
    pub fn bytes_at(&self, position: Position) -> Option<usize> {
        self.entries.get(self.offset(position)?).map(|&(_, size)| size)
    }

    /// `None` for a position before the base or after the last entry.
    pub fn term_at(&self, position: Position) -> Option<u64> {
        if position == self.base() {
            Some(self.base.term)
        } else {
            self.get(position).map(|entry| entry.term)
        }
    }

    /// The entries after `after` up to and including `last`: as many as fit in `bytes`, but at least one.
    pub fn slice(&self, after: Position, last: Position, bytes: usize) -> impl Iterator<Item = &Arc<Entry>> {
        let first = self.offset(after.next()).expect("the slice begins after the base");
        let mut fits = budget(bytes);
        let rest = self.entries.range(first.min(self.entries.len())..);
        rest.take_while(move |(entry, size)| entry.position <= last && fits(*size)).map(|(entry, _)| entry)
    }

    /// Makes `entry` the last entry, and discards any that the log had at its position or later.
    pub fn put(&mut self, entry: Arc<Entry>) {
        let offset = self.offset(entry.position).expect("a compacted entry is committed, and never replaced");
        assert!(offset <= self.entries.len(), "a log has no gaps");
        self.bytes -= self.entries.drain(offset..).map(|(_, size)| size).sum::<usize>();
        self.unwritten_from =
            Some(self.unwritten_from.map_or(entry.position, |from| from.min(entry.position)));
        let size = entry.bytes();
        self.bytes += size;
        self.entries.push_back((entry, size));
    }

    pub fn has_unwritten(&self) -> bool {
        self.unwritten_from.is_some()
    }

    /// The entries that were put since the last call. A node appends them to its file.
    pub fn take_unwritten(&mut self) -> Vec<Arc<Entry>> {
        let Some(from) = self.unwritten_from.take() else { return Vec::new() };
        self.slice(Position(from.0 - 1), self.last_id().position, usize::MAX).cloned().collect()
    }

    /// Forgets the oldest entries, but none after `last`, until the log is within both bounds.
    pub fn trim(&mut self, last: Position, max_entries: usize, max_bytes: usize) {
        while self.base.position < last && (self.entries.len() > max_entries || self.bytes > max_bytes) {
            let (entry, size) = self.entries.pop_front().expect("the log reaches `last`");
            self.base = LogId::of(&entry);
            self.bytes -= size;
        }
    }

    /// `installed` is the last entry that the process has applied.
    pub fn check_invariants(&self, installed: LogId) {
        let length = self.last_id().position.0 - self.base().0;
        assert_eq!(length, self.entries.len() as u64, "the log has a gap");
        assert_eq!(self.entries.is_empty(), self.bytes == 0, "the log has miscounted its size");
        assert_eq!(self.term_at(installed.position), Some(installed.term), "the state is not from this log");
    }

    fn offset(&self, position: Position) -> Option<usize> {
        position.0.checked_sub(self.base.position.0 + 1)?.try_into().ok()
    }
}
