//! A log-structured store, built to be measured against the one with extents. The cargo feature
//! `log-structured` puts it in that one's place.
//!
//! A block is written once, at the [`head`] of the log, and the [`index`] remembers where. The
//! [`cleaner`] copies what still lives out of the emptiest [`segments`], so that they can be used again.
//!
//! It survives a loss of power and notices rotten data. It lacks: any defence against rotten
//! metadata, an index that need not fit in memory, a second head for cold data, short records for
//! long runs of zeroes, block devices, giving space back, and inspection.

mod cleaner;
mod head;
mod index;
mod io;
mod ops;
mod recovery;
mod segments;

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;

use paddock_types::{Digest, Epoch, Mark, ObjectId, SlotId, StoreId};
use rustc_hash::FxHashSet;
use slab::Slab;

use self::cleaner::Cleaner;
use self::head::Head;
use self::index::Index;
use self::io::Purpose;
use self::ops::Delivery;
use self::segments::Segments;
use crate::index::slot_objects;
use crate::layout::PAGE;
use crate::op::Reply;
use crate::unsettled::Unsettled;
use crate::{Done, Io, Losses, Op, OpError};

/// Has the methods of the store with extents, and they mean the same.
#[derive(Debug)]
pub struct LogStore {
    id: StoreId,
    capacity_bytes: u64,
    index: Index,
    segments: Segments,
    head: Head,
    cleaner: Cleaner,
    unsettled: Unsettled,
    /// As of the operations submitted, which may still wait.
    tenures: BTreeMap<SlotId, Epoch>,
    waiting: VecDeque<(u64, Op)>,
    waiting_slots: FxHashSet<SlotId>,
    /// Something has happened that an operation may have waited for.
    stirred: bool,
    deliveries: Slab<Delivery>,
    purposes: Slab<Purpose>,
    urgent: VecDeque<Io>,
    done: VecDeque<Reply>,
}

impl LogStore {
    pub fn poll_done(&mut self) -> Option<(u64, Result<Done, OpError>)> {
        self.done.pop_front()
    }

    pub fn has_done(&self) -> bool {
        !self.done.is_empty()
    }

    pub fn tenure(&self, slot: SlotId) -> Option<Epoch> {
        self.tenures.get(&slot).copied()
    }

    pub fn slots(&self) -> impl Iterator<Item = (SlotId, Epoch)> {
        self.tenures.iter().map(|(&slot, &tenure)| (slot, tenure))
    }

    pub fn objects(&self, range: RangeInclusive<ObjectId>) -> impl Iterator<Item = (ObjectId, Digest)> {
        self.index
            .digests(range)
            .map(|(object, digest)| (object, digest - self.unsettled.difference(object..=object)))
            .filter(|&(_, digest)| digest != Digest::EMPTY)
    }

    pub fn slot_digest(&self, slot: SlotId) -> Digest {
        self.objects(slot_objects(slot)).map(|(_, digest)| digest).sum()
    }

    pub fn mark(&self) -> Mark {
        let (boot, commits) = self.head.durable_mark;
        Mark { boot, commits, store: self.id }
    }

    pub fn lost(&self) -> Losses {
        Losses::None
    }

    pub fn used_bytes(&self) -> u64 {
        self.index.data_blocks * PAGE
    }

    pub fn capacity_bytes(&self) -> u64 {
        self.capacity_bytes
    }
}
