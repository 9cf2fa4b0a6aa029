//! The object map of one lineage, and the listing that adds to it.

use std::collections::BTreeMap;
use std::task::{Poll, ready};

use paddock_gateway_types::Context;
use paddock_membership::{Disk, Excerpt};
use paddock_types::{BlockRange, Blocks, LayerId, OBJECT_BLOCKS, ObjectIndex, SlotId, Time, Version};

use crate::quorum::listing::Listing;
use crate::quorum::tracker::ReplicaTracker;

/// Roughly the memory that a listed slot or object takes.
const ENTRY_BYTES: usize = 32;

#[derive(Debug)]
pub struct LineageMap {
    /// The highest of the layers that the map is of.
    pub layer: LayerId,
    /// As it was when the map began.
    disk: Disk,
    slots: BTreeMap<SlotId, Listed>,
    /// The objects that some replica has listed, with their written blocks once those are known.
    objects: BTreeMap<ObjectIndex, Option<Box<Bitmap>>>,
}

type Bitmap = [u8; OBJECT_BLOCKS as usize / 8];

/// How far a slot has been listed.
#[derive(Clone, Copy, Debug)]
enum Listed {
    /// Up to this object. After a listing that was given up, the next may begin only at `retry_at`.
    Before {
        next: ObjectIndex,
        retry_at: Time,
    },
    Wholly,
}

/// What a map says of some blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Presence {
    Unwritten,
    /// The listing of the slot from this object on may tell.
    Unlisted(ObjectIndex),
    /// The versions of the whole object would tell.
    Unmapped,
    Possible,
}

impl Listed {
    const NOTHING: Self = Self::Before { next: ObjectIndex(0), retry_at: Time::ZERO };
}

impl LineageMap {
    pub(super) fn new(state: &Excerpt, layer: LayerId) -> Self {
        let disk = state.disk_of_layer(layer).expect("the layer is of this state").clone();
        Self { layer, disk, slots: BTreeMap::new(), objects: BTreeMap::new() }
    }

    /// After a revision, the layer's id may stand for a later snapshot.
    pub(super) fn is_current(&self, state: &Excerpt) -> bool {
        let terms = |disk: &Disk| (disk.history.revision, disk.size, disk.history.flattening);
        state.disk(self.disk.id).is_some_and(|disk| terms(disk) == terms(&self.disk))
    }

    /// Whether the whole object is unwritten. A clone that has grown has objects beyond the end of its base.
    pub fn lacks(&self, index: ObjectIndex) -> bool {
        let is_listed = || match self.listed(index) {
            Listed::Before { next, .. } => index < next,
            Listed::Wholly => true,
        };
        index.offset() >= self.disk.size || (is_listed() && !self.objects.contains_key(&index))
    }

    pub(crate) fn presence(&self, now: Time, index: ObjectIndex, range: BlockRange) -> Presence {
        let has_any = |written: &Bitmap| {
            range.iter().any(|block| written[usize::from(block / 8)] >> (block % 8) & 1 == 1)
        };
        match self.objects.get(&index) {
            Some(Some(written)) if has_any(written) => Presence::Possible,
            Some(Some(_)) => Presence::Unwritten,
            Some(None) => Presence::Unmapped,
            None if self.lacks(index) => Presence::Unwritten,
            None => self.unlisted(now, index).map_or(Presence::Possible, Presence::Unlisted),
        }
    }

    /// Where the listing of this object's slot goes on, if it may now.
    ///
    /// A clone that is being flattened is not listed. It gains blocks, and one of those may be the last good copy.
    pub(super) fn unlisted(&self, now: Time, index: ObjectIndex) -> Option<ObjectIndex> {
        let Listed::Before { next, retry_at } = self.listed(index) else { return None };
        (retry_at <= now && index.offset() < self.disk.size && !self.disk.history.flattening).then_some(next)
    }

    /// Lets a listing go on, and takes in its page. The memory for that is added to `bytes`.
    pub fn list(
        &mut self,
        cx: &mut Context,
        tracker: &mut ReplicaTracker,
        listing: &mut Listing,
        bytes: &mut usize,
    ) -> Poll<()> {
        let page = ready!(listing.attempt(cx, tracker));
        listing.call.end(tracker);
        let listed = self.slots.entry(listing.call.slot_id()).or_insert(Listed::NOTHING);
        // Another operation may have come further meanwhile.
        let Listed::Before { next, retry_at } = listed else { return Poll::Ready(()) };
        let Some(page) = page else {
            *retry_at = cx.now + cx.tuning.repropose;
            return Poll::Ready(());
        };
        *bytes += (1 + page.objects.len()) * ENTRY_BYTES;
        self.objects
            .extend(page.objects.into_iter().filter(|index| index >= next).map(|index| (index, None)));
        match page.next {
            Some(reached) => *next = reached.max(*next),
            None => *listed = Listed::Wholly,
        }
        Poll::Ready(())
    }

    /// Takes in what a quorum read has found, if that is of a whole object which is listed.
    pub fn learn(&mut self, index: ObjectIndex, found: &Blocks, bytes: &mut usize) {
        if found.range() == BlockRange::OBJECT
            && let Some(unmapped @ None) = self.objects.get_mut(&index)
        {
            let written = unmapped.insert(Box::new([0; _]));
            for (block, _) in
                found.versions().enumerate().filter(|&(_, version)| version != Version::UNWRITTEN)
            {
                written[block / 8] |= 1 << (block % 8);
            }
            *bytes += size_of::<Bitmap>();
        }
    }

    fn listed(&self, index: ObjectIndex) -> Listed {
        self.slots.get(&self.disk.slot_of(index)).copied().unwrap_or(Listed::NOTHING)
    }
}
