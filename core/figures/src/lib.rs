//! Every disk's own figures. None of them enters the event log or a heartbeat, and nothing is decided by them.
//!
//! A gateway adds them up in its [`Ledger`], and posts that to the two [collectors](collectors_of) of its shard every
//! few seconds. Each of those nodes keeps the latest posts in a [`Collection`], and the last day in a [`History`]. So a
//! question about the whole cluster goes to a bounded number of nodes, however many gateways there are.

mod collection;
mod collectors;
mod history;
mod ledger;

use std::time::Duration;

use paddock_types::DiskId;
use serde::{Deserialize, Serialize};

pub use self::collection::{Collection, News, Page, Query};
pub use self::collectors::{DISK_FIGURES, Shard, collectors_of};
pub use self::history::{History, Sample, Series, Span, Subject};
pub use self::ledger::{Activity, Ledger, Named};

/// How long a gateway's worker counts before it adds to the ledger. The ledger is posted as often.
pub const WINDOW: Duration = Duration::from_secs(2);
/// A gateway whose disks are all idle posts only this often.
pub const IDLE_INTERVAL: Duration = Duration::from_secs(20);
/// A ledger forgets the disks that have been idle longest beyond this many.
pub const MAX_DISKS: usize = 4096;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counts {
    /// Includes block status.
    pub reads: Flow,
    /// Includes zeroing.
    pub writes: Flow,
    pub errors: u64,
    /// How long requests have been held back by the disk's limits. Those that wait together count once.
    pub limited_micros: u64,
}

/// Answered requests of one direction.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Flow {
    pub operations: u64,
    pub bytes: u64,
    /// The sum of their latencies.
    pub micros: u64,
}

/// What one disk and its snapshots have done at one gateway.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Figures {
    pub disk: DiskId,
    /// Since the ledger has had the disk.
    pub totals: Counts,
    /// The pace of the last window. A second would round a quiet disk's too much.
    pub per_minute: Counts,
    /// The age of the oldest unanswered request.
    pub waiting_micros: u64,
    /// The longest that a request has taken or waited in the last two windows.
    pub latest_stall_micros: u64,
    /// The same in this minute and the last.
    pub recent_stall_micros: u64,
    /// The same within the last hour, and how many minutes ago that was.
    pub longest_stall: (u64, u8),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Order {
    /// Operations and bytes together, so that neither a stream nor many small requests can hide the other.
    Load,
    Operations,
    Bytes,
    Latency,
    Stall,
    Limited,
}

impl Counts {
    pub fn both(&self) -> Flow {
        self.reads.combine(self.writes, u64::saturating_add)
    }

    fn plus(self, other: Self) -> Self {
        self.combine(other, u64::saturating_add)
    }

    /// Totals that have fallen have begun anew.
    fn since(self, earlier: Self) -> Self {
        if self.both().operations < earlier.both().operations {
            self
        } else {
            self.combine(earlier, u64::saturating_sub)
        }
    }

    fn combine(self, other: Self, with: impl Fn(u64, u64) -> u64) -> Self {
        Self {
            reads: self.reads.combine(other.reads, &with),
            writes: self.writes.combine(other.writes, &with),
            errors: with(self.errors, other.errors),
            limited_micros: with(self.limited_micros, other.limited_micros),
        }
    }
}

impl Flow {
    pub fn mean_micros(&self) -> Option<u64> {
        self.micros.checked_div(self.operations)
    }

    fn combine(self, other: Self, with: impl Fn(u64, u64) -> u64) -> Self {
        Self {
            operations: with(self.operations, other.operations),
            bytes: with(self.bytes, other.bytes),
            micros: with(self.micros, other.micros),
        }
    }
}

impl Figures {
    pub fn is_active(&self) -> bool {
        self.per_minute != Counts::default() || self.waiting_micros > 0
    }

    /// The mean of the answered requests, or the age of the oldest unanswered one if that is greater.
    pub fn latency_micros(&self) -> u64 {
        self.per_minute.both().mean_micros().unwrap_or_default().max(self.waiting_micros)
    }
}

impl Order {
    /// This many bytes count as much as one operation.
    const BYTES_PER_OPERATION: u64 = 32 << 10;

    /// `None` for a disk that has no place in this order. A stall counts although its disk is idle by now.
    pub fn score(self, disk: &Figures) -> Option<u64> {
        let Flow { operations, bytes, .. } = disk.per_minute.both();
        let score = match self {
            Self::Load => operations.saturating_add(bytes / Self::BYTES_PER_OPERATION),
            Self::Operations => operations,
            Self::Bytes => bytes,
            Self::Latency => disk.latency_micros(),
            Self::Limited => disk.per_minute.limited_micros,
            Self::Stall => return Some(disk.longest_stall.0),
        };
        disk.is_active().then_some(score)
    }
}
