//! What a store asks of its device, and all that it assumes about it.
//!
//! Operations in flight may finish in any order. A sync makes durable the writes that had finished
//! when it was handed out. When the power fails, each 512-byte sector of every other write may or
//! may not have been stored.

use std::io;
use std::ops::Range;

use bytes::Bytes;
use smallvec::{SmallVec, smallvec};

use crate::layout::{PAGE, PAGE_BYTES};

/// One operation for the device. Offsets and lengths are multiples of 4 KiB.
#[derive(Clone, Debug)]
pub struct Io {
    pub id: IoId,
    pub action: Action,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct IoId(pub(crate) usize);

#[derive(Clone, Debug)]
pub enum Action {
    /// What lies beyond the end of a file reads as zeroes.
    Read {
        offset: u64,
        length: usize,
    },
    /// The parts go end to end.
    Write {
        offset: u64,
        parts: SmallVec<[Bytes; 1]>,
    },
    /// The range is not needed any more, and may read as anything afterwards.
    Discard {
        offset: u64,
        length: u64,
    },
    Sync,
}

/// How an operation ended. A failed sync has no outcome, nor has a write that failed for any reason but
/// space: nobody can know what the device holds after one, so the driver must give up the store.
#[derive(Clone, Debug)]
pub enum Outcome {
    Done,
    Read(Bytes),
    /// The medium is bad. The store treats this as it does a failed checksum.
    Unreadable,
    /// The file system had no room for this write, and may have stored a part of it. The store hands it out
    /// again after the next [`set_room`](crate::Store::set_room).
    NoSpace(Action),
}

/// A device that is waited for, as it is while a store is opened or inspected.
pub trait Device {
    /// A write that finds no space is an error here, and not an outcome.
    fn perform(&mut self, action: &Action) -> io::Result<Outcome>;

    /// The size of a block device. A sparse file has none: it grows, and its holes cost nothing.
    fn fixed_bytes(&self) -> Option<u64>;
}

impl Action {
    pub(crate) fn read(page: u64, count: usize) -> Self {
        Self::Read { offset: page * PAGE, length: count * PAGE_BYTES }
    }

    pub(crate) fn write(page: u64, bytes: Bytes) -> Self {
        Self::Write { offset: page * PAGE, parts: smallvec![bytes] }
    }

    pub(crate) fn discard(pages: Range<u64>) -> Self {
        Self::Discard { offset: pages.start * PAGE, length: (pages.end - pages.start) * PAGE }
    }
}

impl Outcome {
    /// What was read. Unreadable pages become noise, which checksums then refuse.
    pub(crate) fn into_pages(self, count: usize) -> Bytes {
        match self {
            Self::Read(bytes) => {
                assert_eq!(bytes.len(), count * PAGE_BYTES, "the driver read another length");
                bytes
            }
            Self::Unreadable => vec![0xA5; count * PAGE_BYTES].into(),
            Self::Done | Self::NoSpace(_) => panic!("the driver finished a read without bytes"),
        }
    }
}

/// Reads and waits. One bad page does not cost its neighbours.
pub(crate) fn read_pages(device: &mut dyn Device, page: u64, count: usize) -> io::Result<Bytes> {
    match device.perform(&Action::read(page, count))? {
        Outcome::Unreadable if count > 1 => {
            let pages = (page..).take(count).map(|page| read_pages(device, page, 1));
            Ok(pages.collect::<io::Result<Vec<_>>>()?.concat().into())
        }
        outcome => Ok(outcome.into_pages(count)),
    }
}
