//! Carries out a transfer: the copying by which a layer is folded into another, or a clone is flattened.
//!
//! Blocks keep their stamps, so a copy never changes what any read returns. It needs no lock, and
//! may be given up at any point. A block with no good copy is copied as that: a stamp, marked as damaged.

use paddock_membership::{Disk, Origin, State, Transfer};
use paddock_types::{BlockRange, ObjectIndex, Time, Version};

use crate::IoError;
use crate::context::Context;
use crate::piece::{Piece, Purpose, Yield};

/// Few and small, because the guest's own I/O shares the links.
const AT_ONCE: usize = 4;
const PAGE_BLOCKS: u16 = 64;

#[derive(Debug)]
pub(crate) struct Copier {
    pub transfer: Transfer,
    /// The next object to look into.
    next: ObjectIndex,
    pages: Vec<Page>,
    running: usize,
    resume_at: Time,
}

/// Blocks to copy, or with `None` an object in which to look for some.
pub(crate) type Page = (ObjectIndex, Option<BlockRange>);

impl Copier {
    pub(crate) fn new(transfer: Transfer) -> Self {
        Self { transfer, next: ObjectIndex(0), pages: Vec::new(), running: 0, resume_at: Time::ZERO }
    }

    pub(crate) fn is_done(&self, state: &State, disk: &Disk) -> bool {
        self.running == 0 && self.pages.is_empty() && self.next.offset() >= self.end(state, disk)
    }

    pub(crate) fn wake_at(&self, now: Time) -> Option<Time> {
        (now < self.resume_at).then_some(self.resume_at)
    }

    /// Something to run, whose result goes to [`Copier::ended`].
    pub(crate) fn next(&mut self, cx: &Context, disk: &Disk) -> Option<(Page, Piece)> {
        if self.running == AT_ONCE || cx.now < self.resume_at {
            return None;
        }
        if self.pages.is_empty() && self.next.offset() < self.end(&cx.view, disk) {
            self.pages.push((self.next, None));
            self.next.0 += 1;
        }
        let page @ (index, range) = self.pages.pop()?;
        self.running += 1;
        let purpose = Purpose::Transfer { transfer: self.transfer, copy: range.is_some() };
        Some((page, Piece { index, range: range.unwrap_or(BlockRange::OBJECT), purpose }))
    }

    pub(crate) fn ended(&mut self, cx: &Context, page: Page, result: &Result<Yield, IoError>) {
        self.running -= 1;
        match result {
            Ok(Yield::Blocks(versions)) => {
                let written = versions.iter().filter(|&(_, version, _)| version != Version::UNWRITTEN);
                let ranges = BlockRange::covering(written.map(|(block, ..)| block), PAGE_BLOCKS);
                self.pages.extend(ranges.map(|range| (page.0, Some(range))));
            }
            Ok(_) => {}
            Err(error) => {
                self.pages.push(page);
                // A new generation ends every page under way, and is no reason to wait long.
                self.resume_at =
                    cx.now + if *error == IoError::Fenced { cx.tuning.retry } else { cx.tuning.repropose };
            }
        }
    }

    /// A clone that has grown reaches beyond its base, where there is nothing to copy and no slot to ask.
    fn end(&self, state: &State, disk: &Disk) -> u64 {
        let (Origin::Layer(layer) | Origin::Base(layer)) = self.transfer.from;
        let origin = state.layer(layer).and_then(|layer| state.disk_of(layer.lineage));
        origin.map_or(disk.size, |origin| origin.size.min(disk.size))
    }
}
