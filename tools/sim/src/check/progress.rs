//! Tells work that is slow from work that is stuck, by the requests that pass between processes.
//!
//! A seed may draw bounds under which a resync or a guest's request goes one block at a time. The checks of the
//! healing phase allow extra time for that, but only while requests keep asking for something new. A request that
//! is merely sent again is no progress.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use paddock_types::{DiskId, OBJECT_BLOCKS, ObjectId, Time};
use paddock_wire::{Query, RequestBody, Target};

use crate::host::HostId;

#[derive(Debug, Default)]
pub(crate) struct Progress {
    /// The pages of data that each node has asked other replicas for, by their first block.
    pages: BTreeSet<(HostId, ObjectId, u16)>,
    /// When a gateway first sent each piece of a guest's request, keyed by disk, first block, and whether it is a
    /// write.
    pieces: BTreeMap<(DiskId, u64, bool), Time>,
}

impl Progress {
    pub(crate) fn observe(&mut self, now: Time, from: HostId, ask: &RequestBody) {
        let (fence, index, first, writes) = match *ask {
            RequestBody::Resync(Query::Blocks { object, range, with_data: true }) => {
                self.pages.insert((from, object, range.start));
                return;
            }
            RequestBody::Read { target: Target::Disk(fence), index, range, .. } => {
                (fence, index, range.start, false)
            }
            RequestBody::Write { token: fence, index, ref blocks, .. } => {
                (fence, index, blocks.range().start, true)
            }
            _ => return,
        };
        let block = u64::from(index.0) * u64::from(OBJECT_BLOCKS) + u64::from(first);
        self.pieces.entry((fence.disk, block, writes)).or_insert(now);
    }

    pub(crate) fn pages_copied(&self) -> u64 {
        self.pages.len() as u64
    }

    /// When a new piece of a request for these blocks was last sent.
    pub(crate) fn last_piece(&self, disk: DiskId, blocks: Range<u64>) -> Option<Time> {
        self.pieces.range((disk, blocks.start, false)..(disk, blocks.end, false)).map(|(_, &at)| at).max()
    }
}
