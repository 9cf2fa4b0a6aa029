//! The sweep goes round the index and the bitmap, and records an image of one piece at a time.
//!
//! The journal is needed only from the oldest image that no later one has replaced. The sweep does no I/O, since
//! an image has the deltas too.

use std::collections::VecDeque;

use paddock_types::{ObjectId, SlotId};
use serde::{Deserialize, Serialize};

use super::Index;
use super::change::{Change, Image};
use super::group::{Key, MAX_PAGES};
use crate::allocator::{Allocator, WORD_PAGES};

/// How far the sweep has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Progress {
    lap: u64,
    next: Cursor,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Cursor {
    #[default]
    Status,
    Assignments(SlotId),
    Objects(ObjectId),
    Leaves(Key),
    Deltas(Key),
    Bitmap(usize),
}

impl Progress {
    pub(crate) fn a_lap_later(self) -> Self {
        Self { lap: self.lap + 1, ..self }
    }

    /// The progress before the image that has led to this one, if the change is an image.
    pub(super) fn before(self, image: &Change) -> Option<Self> {
        let next = match *image {
            Change::Status(_) => Cursor::Status,
            Change::Assignments(ref image) => Cursor::Assignments(image.from),
            Change::Objects(ref image) => Cursor::Objects(image.from),
            Change::Leaves(ref image) => Cursor::Leaves(image.from),
            Change::Deltas(ref image) => Cursor::Deltas(image.from),
            Change::Bitmap { first_word, .. } => Cursor::Bitmap(first_word),
            _ => return None,
        };
        Some(Self { lap: self.lap.checked_sub(u64::from(self.next == Cursor::Status))?, next })
    }

    /// Whether the sweep passes all from `first` to `last` on its way from here to `end`.
    pub(super) fn passes(self, [first, last]: [Cursor; 2], end: Self) -> bool {
        Self { lap: self.lap + u64::from(first < self.next), next: last } < end
    }

    pub(super) fn is_valid(self) -> bool {
        self.lap < u64::MAX / 2 && !matches!(self.next, Cursor::Bitmap(word) if word as u64 >= MAX_PAGES)
    }
}

#[derive(Debug, Default)]
pub(crate) struct Sweep {
    /// The images in use, oldest first: the position of each in the log, and the progress after it.
    images: VecDeque<(u64, Progress)>,
}

impl Sweep {
    pub(crate) fn progress(&self) -> Progress {
        self.images.back().map(|&(_, progress)| progress).unwrap_or_default()
    }

    /// The position from which the journal is needed. The sweep must have made a whole lap.
    pub(crate) fn oldest_image(&self) -> u64 {
        self.images.front().expect("a store begins with a lap").0
    }

    /// Takes note of a [`Change::Swept`].
    pub(crate) fn advance(&mut self, position: u64, progress: Progress) {
        while self.images.pop_front_if(|(_, old)| old.a_lap_later() <= progress).is_some() {}
        self.images.push_back((position, progress));
    }

    /// The next image, of about this many bytes at most, and the progress that it makes.
    pub(crate) fn next_image(&self, index: &Index, allocator: &Allocator, bytes: u16) -> (Change, Progress) {
        let Progress { lap, next } = self.progress();
        let budget = usize::from(bytes);
        let (change, next) = match next {
            Cursor::Status => (Change::Status(index.status.clone()), Cursor::Assignments(SlotId(0))),
            Cursor::Assignments(from) => {
                let items = index.assignments.range(from..).map(|(&slot, &epoch)| (slot, epoch));
                let image = cut(from, items, budget, |_| 8);
                let next = image.to.map_or(Cursor::Objects(ObjectId::default()), Cursor::Assignments);
                (Change::Assignments(image), next)
            }
            Cursor::Objects(from) => {
                let image = index.objects.image(from, budget.div_ceil(32));
                let next = image.to.map_or(Cursor::Leaves(Key::default()), Cursor::Objects);
                (Change::Objects(image), next)
            }
            Cursor::Leaves(from) => {
                let image = index.leaves.image(from, budget.div_ceil(32));
                let next = image.to.map_or(Cursor::Deltas(Key::default()), Cursor::Leaves);
                (Change::Leaves(image), next)
            }
            Cursor::Deltas(from) => {
                let items = index.deltas.range(from..).map(|(&key, delta)| (key, delta.clone()));
                let image = cut(from, items, budget, |delta| 8 + delta.bytes().len());
                let next = image.to.map_or(Cursor::Bitmap(0), Cursor::Deltas);
                (Change::Deltas(image), next)
            }
            Cursor::Bitmap(first_word) => {
                let words = bytes / 8;
                let end = first_word + usize::from(words);
                let mut bytes =
                    Vec::from_iter((first_word..end).flat_map(|it| allocator.taken_word(it).to_le_bytes()));
                bytes.truncate(bytes.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1));
                let is_last = end as u64 * WORD_PAGES >= allocator.pages();
                let next = if is_last { Cursor::Status } else { Cursor::Bitmap(end) };
                (Change::Bitmap { first_word, words, bytes: bytes.into() }, next)
            }
        };
        (change, Progress { lap: lap + u64::from(next == Cursor::Status), next })
    }
}

fn cut<K: Copy, V>(
    from: K,
    items: impl Iterator<Item = (K, V)>,
    mut budget: usize,
    bytes: impl Fn(&V) -> usize,
) -> Image<K, V> {
    let mut image = Image { from, to: None, items: Vec::new() };
    for (key, value) in items {
        if budget == 0 {
            image.to = Some(key);
            break;
        }
        budget = budget.saturating_sub(bytes(&value));
        image.items.push((key, value));
    }
    image
}
