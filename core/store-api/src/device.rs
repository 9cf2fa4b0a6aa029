//! The operations that a store asks of its device, and everything that it may assume about them.
//!
//! Operations in flight may finish in any order. A sync makes durable the writes that had finished when the
//! sync was handed out, and a durable write needs no sync. When the power fails, each sector of any other write
//! may or may not have been stored.

use std::io;
use std::ops::Range;

use bytes::Bytes;
use smallvec::SmallVec;

/// The unit in which a device is read, written and allocated.
pub const PAGE_BYTES: usize = 4096;
/// The largest write that a loss of power cannot tear.
pub const SECTOR_BYTES: usize = 512;

/// One operation for the device. Offsets and lengths are multiples of 4 KiB.
#[derive(Clone, Debug)]
pub struct Io {
    pub id: IoId,
    pub action: Action,
}

/// Chosen by the store. Unique among the operations in flight.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct IoId(pub usize);

#[derive(Clone, Debug)]
pub enum Action {
    /// What lies beyond the end of a file reads as zeroes.
    Read {
        offset: u64,
        length: usize,
    },
    /// The parts are written one after another, without gaps.
    Write {
        offset: u64,
        parts: SmallVec<[Bytes; 1]>,
        /// The write finishes only once it is durable. That says nothing of other writes. If the process dies
        /// first, the write may be readable and yet not durable.
        is_durable: bool,
    },
    /// Has a file's file system allocate the range, so that no write there finds it full. What the range holds
    /// stays. The next sync makes the allocation durable.
    Grow {
        offset: u64,
        length: u64,
    },
    /// The range is not needed any more, and may read as anything afterwards. In a file, this undoes a
    /// [`Grow`](Self::Grow).
    Discard {
        offset: u64,
        length: u64,
    },
    Sync,
}

impl Action {
    /// A read of this range of bytes.
    pub fn read(range: &Range<u64>) -> Self {
        Self::Read {
            offset: range.start,
            length: (range.end - range.start).try_into().expect("it fits memory"),
        }
    }

    /// A write that only a later sync makes durable.
    pub fn write(offset: u64, bytes: Bytes) -> Self {
        Self::Write { offset, parts: [bytes].into(), is_durable: false }
    }

    pub fn durable_write(offset: u64, bytes: Bytes) -> Self {
        Self::Write { offset, parts: [bytes].into(), is_durable: true }
    }
}

/// How an operation ended. A failed sync has no outcome, and neither has a failed write.
/// Nobody can know what the device holds after such a failure, so the driver must drop the store.
#[derive(Clone, Debug)]
pub enum Outcome {
    Done,
    Read(Bytes),
    /// The read failed. That may pass, and may concern only one of its pages.
    Unreadable,
    /// The file system had no space for this growth, and may have granted a part of it.
    NoSpace,
}

/// A device with blocking operations, as used while a store is opened or inspected.
pub trait Device {
    /// A growth that finds no space is an error here, and not an outcome.
    fn perform(&mut self, action: &Action) -> io::Result<Outcome>;

    /// Reads these ranges of bytes, side by side if the device can. The outcomes are in the same order.
    fn read_all(&mut self, ranges: &[Range<u64>]) -> io::Result<Vec<Outcome>> {
        ranges.iter().map(|range| self.perform(&Action::read(range))).collect()
    }

    /// The size of a block device. A sparse file has none: it grows, and its holes cost nothing.
    fn fixed_bytes(&self) -> Option<u64>;

    /// The length beyond which its file system lets no file grow.
    fn max_file_bytes(&self) -> u64 {
        u64::MAX
    }

    /// Whether a device that is blank where a store begins holds nothing of anybody else's further on.
    fn may_be_formatted(&self) -> io::Result<bool> {
        Ok(true)
    }
}
