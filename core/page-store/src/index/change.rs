//! What the log's records say. A record is a list of changes, which take effect together.
//!
//! Each change states its result, and depends on no other part of the index than the one it changes. So a replay
//! may begin with an empty index: whatever it gets wrong, a later image of that part puts right.

use std::ops::Range;

use bytes::Bytes;
use paddock_types::{Epoch, OBJECT_BLOCKS, ObjectId, SlotId};
use serde::{Deserialize, Serialize};

use super::group::{self, Group, Key, MAX_PAGES, PARTS};
use super::leaf::Leaf;
use super::shards::PackedImage;
use super::sweep::Progress;
use super::{Object, Status};
use crate::format::Page;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Change {
    Status(Status),
    Commits(u64),
    Assignment(SlotId, Option<Epoch>),
    /// An object without parts no longer exists.
    Object(ObjectId, Object),
    /// Drops the objects from the first to the last.
    Drop(ObjectId, ObjectId),
    /// New entries for some blocks of a group.
    Delta(Key, Group),
    /// A leaf now has all that the group's delta had.
    Flushed(Key),
    /// A run of pages, by its first page and its length.
    Take(Page, u16),
    Free(Page, u16),
    Assignments(Image<SlotId, Epoch>),
    Objects(PackedImage<ObjectId, Object>),
    Leaves(PackedImage<Key, Leaf>),
    Deltas(Image<Key, Group>),
    /// An image of some words of the bitmap of taken pages. Zeroes at their end are left out.
    Bitmap {
        first_word: usize,
        words: u16,
        bytes: Bytes,
    },
    /// The next change is an image of the sweep, which brings it this far.
    Swept(Progress),
}

/// All that one of the index's sorted maps has from one key up to another, or to its end.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Image<K, V> {
    pub(crate) from: K,
    pub(crate) to: Option<K>,
    pub(crate) items: Vec<(K, V)>,
}

pub(crate) fn encode(changes: &[Change]) -> Vec<u8> {
    postcard::to_extend(changes, Vec::with_capacity(128)).expect("changes can be encoded")
}

/// Shows each change of a record, with its bytes. It stops with `None` at one that cannot be applied safely.
pub(crate) fn decode(record: &[u8], mut each: impl FnMut(Change, &[u8])) -> Option<()> {
    let (count, mut rest) = postcard::take_from_bytes::<usize>(record).ok()?;
    for _ in 0..count {
        let (change, after) = postcard::take_from_bytes::<Change>(rest).ok()?;
        change.is_valid().then(|| each(change, &rest[..rest.len() - after.len()]))?;
        rest = after;
    }
    Some(())
}

pub(crate) fn run(first: Page, count: u16) -> Range<Page> {
    first..first + u64::from(count)
}

/// The fewest runs that cover these ascending pages.
pub(crate) fn runs(pages: &[Page]) -> impl Iterator<Item = (Page, u16)> {
    let runs = pages.chunk_by(|a, b| a + 1 == *b).flat_map(|run| run.chunks(u16::MAX.into()));
    runs.map(|run| (run[0], run.len().try_into().expect("long runs are cut")))
}

impl Change {
    fn is_valid(&self) -> bool {
        let is_group =
            |key: Key, group: &Group| key.part < PARTS && group::is_valid(group.bytes(), MAX_PAGES);
        match self {
            Self::Status(status) => status.pages <= MAX_PAGES && status.commits < u64::MAX / 2,
            Self::Commits(commits) => *commits < u64::MAX / 2,
            Self::Assignment(..) | Self::Drop(..) | Self::Flushed(_) => true,
            Self::Object(_, object) => object.pages <= OBJECT_BLOCKS,
            Self::Delta(key, group) => is_group(*key, group),
            Self::Take(first, _) | Self::Free(first, _) => *first < MAX_PAGES,
            Self::Assignments(image) => image.is_valid(|_, _| true),
            Self::Objects(image) => image.is_valid(|_, it| it.parts != 0 && it.pages <= OBJECT_BLOCKS),
            Self::Leaves(image) => image.is_valid(|key, _| key.part < PARTS),
            Self::Deltas(image) => image.is_valid(is_group),
            Self::Bitmap { first_word, words, bytes } => {
                (*first_word as u64) < MAX_PAGES && bytes.len() <= usize::from(*words) * 8
            }
            Self::Swept(progress) => progress.is_valid(),
        }
    }
}

impl<K: Copy + Ord, V> Image<K, V> {
    fn is_valid(&self, is_item: impl Fn(K, &V) -> bool) -> bool {
        let is_inside = |key| self.from <= key && self.to.is_none_or(|to| key < to);
        is_inside(self.from)
            && self.items.is_sorted_by(|a, b| a.0 < b.0)
            && self.items.iter().all(|(key, value)| is_inside(*key) && is_item(*key, value))
    }
}
