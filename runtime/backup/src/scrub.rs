//! Reads a part of a chain before each diff, so that rot is mended within a period, or ends the chain.
//!
//! Each object has its own second in the period. A diff reads those whose seconds have passed since its base, so the
//! runner needs to remember nothing.

use crate::layout::{Manifest, Mark, Point, Source};
use crate::store::is_of_store;
use crate::{Backups, Result};

/// The time between a diff's base and the diff, in seconds.
#[derive(Clone, Copy)]
pub(crate) struct Turn {
    pub(crate) period: u64,
    pub(crate) after: u64,
    pub(crate) until: u64,
}

impl Turn {
    /// A point's objects are spread evenly over the period, beginning at `offset`.
    fn objects(self, offset: u64, count: u64) -> impl Iterator<Item = u64> {
        let [period, after, offset] = [self.period, self.after, offset].map(u128::from);
        let passed = u128::from(self.until.saturating_sub(self.after));
        (0..count).filter(move |&object| {
            let second = offset + u128::from(object) * period / u128::from(count);
            (second + period - after % period) % period < passed
        })
    }
}

impl Backups<'_> {
    /// Fails unless the objects whose turn it is are whole or can be mended, and marks a point that is beyond that.
    pub(crate) fn scrub(
        &self,
        source: &Source,
        point: &Point,
        manifest: &Manifest,
        turn: Turn,
    ) -> Result<()> {
        let stream = source.stream_of(point, manifest);
        let due = Vec::from_iter(turn.objects(point.id.nonce, stream.objects));
        if due.first() == Some(&0) {
            self.mend_manifest(source, point, manifest)?;
        }
        match self.mend(&stream, &due) {
            Err(problem) if !is_of_store(&problem) => {
                self.mark(source, Mark::Damaged, point.id).and(Err(problem))
            }
            outcome => outcome,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_nights_of_any_week_read_each_object_once_and_share_the_work() {
        const DAY: u64 = 86_400;
        for (first, offset, count) in [(0, 0, 1), (1_800_000_123, u64::MAX, 700), (5, 77, 3)] {
            let night = |night| Turn {
                period: 7 * DAY,
                after: first + night * DAY,
                until: first + (night + 1) * DAY,
            };
            let nights = Vec::from_iter((0..7).map(|it| Vec::from_iter(night(it).objects(offset, count))));

            let mut read = nights.concat();
            read.sort_unstable();
            assert_eq!(read, Vec::from_iter(0..count));
            assert!(nights.iter().all(|it| it.len() as u64 <= count.div_ceil(7)));
        }
    }
}
