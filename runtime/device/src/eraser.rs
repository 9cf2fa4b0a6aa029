//! Overwrites all of a store's file or device, and leaves it blank.

use std::io;
use std::ops::Range;

use bytes::Bytes;
use paddock_store_api::{Action, Device, PAGE_BYTES};

use crate::candidate::{END_BYTES, MARK, MARK_OFFSET};
use crate::direct::AlignedBuffer;
use crate::{StoreFile, block_device};

const PAGE: u64 = PAGE_BYTES as u64;
/// A hard disk writes this much in a fraction of a second.
const STEP_BYTES: usize = 16 << 20;

/// Works in short steps. After a crash, the labels say that the erasing must begin again, or else it is complete.
pub struct Eraser<'a> {
    file: StoreFile,
    /// The offsets of the pages that go last, in order. Each has all its contents in its first sector.
    labels: &'a [u64],
    left: Range<u64>,
    zeroes: Bytes,
}

impl<'a> Eraser<'a> {
    pub fn new(file: StoreFile, labels: &'a [u64]) -> io::Result<Self> {
        let left = 0..block_device::size(file.as_file())? / PAGE * PAGE;
        Ok(Self { file, labels, left, zeroes: AlignedBuffer::zeroed(STEP_BYTES).into() })
    }

    /// Returns whether to call it again.
    pub fn step(&mut self) -> io::Result<bool> {
        let Range { start, end } = self.left;
        if start >= end {
            return self.finish().map(|()| false);
        }
        if self.labels.contains(&start) {
            self.left.start += PAGE;
            return Ok(true);
        }
        let later_labels = self.labels.iter().copied().filter(|&label| label > start);
        let stop = later_labels.fold(end.min(start + STEP_BYTES as u64), u64::min);
        self.zero(start..stop)?;
        // A flash drive can then erase the cells that had the old bytes, and a thin device gets its space back. But what is
        // discarded may read as anything, and a device's ends must be blank.
        let (from, to) = (start.max(END_BYTES as u64), stop.min(end.saturating_sub(2 * END_BYTES as u64)));
        if self.file.fixed_bytes().is_some() && from < to {
            self.file.perform(&Action::Discard { offset: from, length: to - from })?;
        }
        self.left.start = stop;
        Ok(true)
    }

    fn finish(&mut self) -> io::Result<()> {
        if self.file.fixed_bytes().is_none() {
            return self.file.as_file().set_len(0).and_then(|()| self.file.as_file().sync_all());
        }
        let mut mark = MARK.to_vec();
        mark.resize(PAGE_BYTES, 0);
        self.file.perform(&Action::durable_write(MARK_OFFSET as u64, mark.into()))?;
        self.labels.iter().try_for_each(|&label| self.zero(label..label + PAGE))
    }

    fn zero(&mut self, range: Range<u64>) -> io::Result<()> {
        let length = usize::try_from(range.end - range.start).expect("a step is short");
        self.file.perform(&Action::durable_write(range.start, self.zeroes.slice(..length))).map(drop)
    }
}
