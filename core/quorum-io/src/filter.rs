//! Says which versions a read may return. A *floor* is the oldest stamp that a block may have (floor rule). A *bound*
//! excludes the writes that followed an entry which a forced quorum has given up (bound rule).
//!
//! | The version that the replicas have | The read takes it for |
//! | --- | --- |
//! | is below the block's floor | a damaged copy of the floor's write |
//! | is late in a sealed layer, where it has replaced the right data | damaged |
//! | is late beyond the end of its disk or sealed layer, where it has replaced nothing | unwritten |

use std::iter;

use paddock_membership::{Bound, Excerpt};
use paddock_types::{BLOCK_BYTES, Blocks, BlocksBuilder, Content, DiskId, Generation, Stamp, Tag, Version};
use smallvec::SmallVec;

use crate::floors::{Floors, Place};
use crate::quorum::resolver::{ReadRepair, ReadResult};

/// What a clone finds in place of a version that is too late for its base.
///
/// The late stamp itself would outrank the clone's own writes, and fail them too. This one is below every write, also
/// once it has become the block's floor or a flattening's mark. Yet it [hides](crate::quorum::overlay) the lower bases.
pub(crate) const LATE_IN_BASE: Version = Version {
    stamp: Stamp { generation: Generation(0), sequence: 1 },
    tag: Tag::NONE,
    content: Content::Damaged,
};

/// What a read finds in place of a version that is below this floor.
pub(crate) fn missing(floor: Stamp) -> Version {
    Version::untagged(floor).damaged()
}

/// The floors and bounds of one place. Nearly always there are none.
#[derive(Debug, Default)]
pub(crate) struct Filter {
    /// The number of the first block on its disk.
    first: u64,
    /// One for each block, or none at all.
    floors: SmallVec<[Stamp; 16]>,
    bounds: Vec<Bound>,
    /// The place is in a base of the reader.
    is_base: bool,
}

impl Filter {
    /// It leaves out the floors that none of the versions which were `found` is below.
    pub(crate) fn of(view: &Excerpt, floors: &Floors, place: Place, reader: DiskId, found: &Blocks) -> Self {
        let lowest = found.spans.iter().map(|span| span.version.stamp).min().unwrap_or_default();
        let (mut filter, numbers) = (Self::of_bounds(view, place, reader), place.numbers());
        let offset = |number: u64| {
            usize::try_from(number.clamp(numbers.start, numbers.end) - numbers.start)
                .expect("it is within an object")
        };
        for (run, stamp) in floors.above(view, place, lowest) {
            filter.floors.resize(place.range.count().into(), Stamp::default());
            for floor in &mut filter.floors[offset(run.start)..offset(run.end)] {
                *floor = stamp.max(*floor);
            }
        }
        filter
    }

    /// For a recovery, in which the operator asks for whatever data is left. It takes no write that is known to be late,
    /// and one that may be late only if the operator has said so.
    pub(crate) fn for_recovery(view: &Excerpt, place: Place, reader: DiskId) -> Self {
        let mut filter = Self::of_bounds(view, place, reader);
        if view.disk(reader).and_then(|it| it.history.recovery).is_some_and(|it| it.takes_doubtful) {
            filter.bounds.retain(|it| !it.is_guess());
        }
        filter
    }

    fn of_bounds(view: &Excerpt, place: Place, reader: DiskId) -> Self {
        let bounds = view.bounds_of(place.layer, reader);
        let is_base = !bounds.is_empty() && view.disk_of_layer(place.layer).is_some_and(|it| it.id != reader);
        Self { first: place.numbers().start, floors: SmallVec::new(), bounds, is_base }
    }

    /// Replaces the versions that must not show.
    pub(crate) fn apply(&self, found: &mut ReadResult) {
        let stored =
            || iter::zip(0.., found.blocks.iter()).map(|(nth, (_, version, data))| (nth, version, data));
        if (self.floors.is_empty() && self.bounds.is_empty())
            || stored().all(|(nth, version, data)| self.shown(nth, version, data) == version)
        {
            return;
        }
        let mut blocks = BlocksBuilder::new(found.blocks.start);
        for (nth, version, data) in stored() {
            let shown = self.shown(nth, version, data);
            blocks.push(shown, data.filter(|_| shown == version));
            if let Some(repair @ ReadRepair::WriteBack) = found.repairs.get_mut(nth)
                && shown != version
            {
                *repair = ReadRepair::None;
            }
        }
        if found.repairs.iter().all(|&it| it == ReadRepair::None) {
            found.repairs.clear();
        }
        found.blocks = blocks.finish().with_checksum();
    }

    /// What shows of the place's `nth` block.
    fn shown(&self, nth: usize, stored: Version, data: Option<&[u8]>) -> Version {
        let (version, data) = match self.floors.get(nth) {
            Some(&floor) if stored.stamp < floor => (missing(floor), None),
            _ => (stored, data),
        };
        let (offset, generation) = ((self.first + nth as u64) * BLOCK_BYTES as u64, version.stamp.generation);
        let has_data_from =
            |end| data.is_some_and(|data| (offset..).zip(data).any(|(at, &byte)| at >= end && byte != 0));
        let is_late = |bound: &Bound| match *bound {
            Bound::KnownSeal(..) => false,
            Bound::Seal(_, sealed) | Bound::GuessedSeal(_, sealed) => generation >= sealed,
            Bound::RollBack(_, ref left) | Bound::GuessedRollBack(_, ref left) => left.contains(&generation),
            // A disk may end within a block, which no drive can cut.
            Bound::Size(end, before) => {
                generation < before && end < offset + BLOCK_BYTES as u64 && has_data_from(end)
            }
        };
        let is_beyond = |bound: &Bound| match *bound {
            Bound::Size(end, before) => generation < before && offset >= end,
            Bound::KnownSeal(sealed, end) => {
                offset >= end && self.bounds.iter().any(|it| it.sealed() == Some(sealed) && is_late(it))
            }
            _ => false,
        };
        if version == Version::UNWRITTEN || self.bounds.iter().any(is_beyond) {
            Version::UNWRITTEN
        } else if !self.bounds.iter().any(is_late) {
            version
        } else if self.is_base {
            LATE_IN_BASE
        } else {
            version.damaged()
        }
    }
}

#[cfg(test)]
mod tests {
    use paddock_types::LayerId;

    use super::*;

    const LAYER: LayerId = LayerId(1);
    /// The block under test is the disk's second.
    const OFFSET: u64 = BLOCK_BYTES as u64;

    fn written_in(generation: u64) -> Version {
        Version::untagged(Stamp { generation: Generation(generation), sequence: 1 })
    }

    #[test]
    fn a_version_shows_only_between_its_floor_and_its_bounds() {
        let stored = written_in(5);
        let (sound, damaged, unwritten) =
            ([stored; 2], [stored.damaged(), LATE_IN_BASE], [Version::UNWRITTEN; 2]);
        let seal = |sealed| Bound::Seal(LAYER, Generation(sealed));
        let roll_back = |from, to| Bound::RollBack(LAYER, Generation(from)..Generation(to));
        let known = |sealed, end| Bound::KnownSeal(Generation(sealed), end);
        let cases = [
            // The generation of the floor, the bounds, and what shows in the reader's own layer and in a base.
            (5, vec![], sound),
            (6, vec![], [written_in(6).damaged(); 2]),
            (0, vec![seal(6)], sound),
            (0, vec![seal(5)], damaged),
            (0, vec![roll_back(3, 5), roll_back(6, 8)], sound),
            (0, vec![roll_back(5, 6)], damaged),
            (0, vec![Bound::Size(OFFSET, Generation(5))], sound),
            (0, vec![Bound::Size(OFFSET, Generation(6)), seal(5)], unwritten),
            (0, vec![Bound::Size(OFFSET + 1, Generation(6))], damaged),
            (0, vec![seal(5), known(5, OFFSET)], unwritten),
            (0, vec![seal(5), known(5, OFFSET + 1)], damaged),
            (0, vec![seal(5), known(3, OFFSET)], damaged),
            (0, vec![seal(6), known(3, OFFSET), roll_back(3, 4)], sound),
            (0, vec![roll_back(3, 6), known(3, OFFSET)], unwritten),
            (0, vec![Bound::GuessedSeal(LAYER, Generation(5))], damaged),
            (0, vec![Bound::GuessedRollBack(LAYER, Generation(3)..Generation(6)), known(3, OFFSET)], damaged),
        ];
        for (floor, bounds, expected) in cases {
            let found = [false, true].map(|is_base| {
                let floors = [written_in(floor).stamp].into_iter().collect();
                Filter { first: 1, floors, bounds: bounds.clone(), is_base }.shown(
                    0,
                    stored,
                    Some(&[7; BLOCK_BYTES]),
                )
            });
            assert_eq!(found, expected, "floor {floor}, {bounds:?}");
        }
    }
}
