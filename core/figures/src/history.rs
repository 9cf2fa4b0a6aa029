//! The last day of each disk that a node collects for, and of each shard's disks together.
//!
//! It is kept in memory only. A node that becomes a collector copies it from the other one, so it outlasts a reboot wave.

use std::array;
use std::collections::{BTreeMap, VecDeque};

use paddock_types::DiskId;
use serde::{Deserialize, Serialize};

use crate::{Counts, Shard};

/// Each takes up to 5 KiB. A shard of the largest cluster has about 3,000 disks.
const MAX_SUBJECTS: usize = 16_384;
const SWEEP_SECONDS: u64 = 60;

/// Times are in seconds since 1970, so that two nodes mean the same steps.
#[derive(Debug, Default)]
pub struct History {
    subjects: BTreeMap<Subject, [Track; Span::ALL.len()]>,
    next_sweep: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Subject {
    Disk(DiskId),
    Shard(Shard),
}

/// How far back a series goes. The longer has the longer steps.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Span {
    #[default]
    Minutes,
    Day,
}

/// What was done within one step.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Sample {
    pub reads: u64,
    pub writes: u64,
    pub read_bytes: u64,
    pub written_bytes: u64,
    /// The sum of the requests' latencies.
    pub micros: u64,
    pub limited_micros: u64,
    /// The longest that a request took or had waited.
    pub longest_micros: u64,
}

/// Consecutive steps. Nothing is known of those before them, and those after them were idle.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Series {
    /// The number of the step that follows the last.
    end: u64,
    points: VecDeque<Point>,
}

/// A [`Sample`] whose fields keep only their eight leading bits, and their order.
type Point = [u16; 7];

#[derive(Debug, Default)]
struct Track {
    series: Series,
    /// A step's number, and its exact sums so far.
    open: (u64, Sample),
}

impl History {
    pub fn add(&mut self, now: u64, subject: Subject, sample: Sample) {
        for (span, track) in Span::ALL.into_iter().zip(self.tracks_of(now, subject).into_iter().flatten()) {
            let step = now / span.step_seconds();
            let sum = if track.open.0 == step { track.open.1.plus(sample) } else { sample };
            track.open = (step, sum);
            track.series.raise(span, step, sum.pack());
        }
    }

    pub fn series(&self, subject: Subject, span: Span) -> Option<&Series> {
        Some(&self.subjects.get(&subject)?[span as usize].series)
    }

    /// Takes in what another collector has.
    pub fn merge(&mut self, now: u64, subject: Subject, span: Span, other: &Series) {
        if let Some(tracks) = self.tracks_of(now, subject) {
            tracks[span as usize].series.merge(span, other);
        }
    }

    /// `None` if there is no room before the next sweep, which drops those that have been idle longest.
    fn tracks_of(&mut self, now: u64, subject: Subject) -> Option<&mut [Track; Span::ALL.len()]> {
        if now.abs_diff(self.next_sweep) > SWEEP_SECONDS || now >= self.next_sweep {
            self.next_sweep = now + SWEEP_SECONDS;
            let day = Span::Day;
            self.subjects
                .retain(|_, it| it[day as usize].series.end + day.steps() > now / day.step_seconds());
            let mut ages =
                Vec::from_iter(self.subjects.iter().map(|(&subject, it)| (it[0].series.end, subject)));
            ages.sort_unstable();
            for (_, subject) in &ages[..ages.len().saturating_sub(MAX_SUBJECTS / 8 * 7)] {
                self.subjects.remove(subject);
            }
        }
        let has_room = self.subjects.len() < MAX_SUBJECTS || self.subjects.contains_key(&subject);
        has_room.then(|| self.subjects.entry(subject).or_default())
    }
}

impl Span {
    pub const ALL: [Self; 2] = [Self::Minutes, Self::Day];

    pub fn step_seconds(self) -> u64 {
        match self {
            Self::Minutes => 10,
            Self::Day => 300,
        }
    }

    pub fn steps(self) -> u64 {
        match self {
            Self::Minutes => 90,
            Self::Day => 288,
        }
    }
}

impl Series {
    /// `None` for a step of which nothing is known.
    pub fn at(&self, step: u64) -> Option<Sample> {
        let index = step.checked_sub(self.start())?;
        let point = usize::try_from(index).ok().and_then(|index| self.points.get(index));
        Some(point.map(Sample::unpack).unwrap_or_default())
    }

    /// Both may have heard the same posts, so each field gets the greater of the two.
    pub fn merge(&mut self, span: Span, other: &Self) {
        for (step, &point) in (other.start()..).zip(&other.points) {
            self.raise(span, step, point);
        }
    }

    fn start(&self) -> u64 {
        self.end.saturating_sub(self.points.len() as u64)
    }

    fn raise(&mut self, span: Span, step: u64, point: Point) {
        // A clock that has been set back by so much would otherwise record nothing until it had caught up.
        if self.points.is_empty() || step + span.steps() < self.start() {
            *self = Self { end: step, points: VecDeque::new() };
        }
        self.end = self.end.max((step + 1).saturating_sub(span.steps()));
        while self.end <= step {
            if self.points.len() as u64 == span.steps() {
                self.points.pop_front();
            }
            self.make_room();
            self.points.push_back(Point::default());
            self.end += 1;
        }
        while step < self.start() && (self.points.len() as u64) < span.steps() {
            self.make_room();
            self.points.push_front(Point::default());
        }
        let index = step.checked_sub(self.start()).and_then(|index| usize::try_from(index).ok());
        if let Some(own) = index.map(|index| &mut self.points[index]) {
            *own = array::from_fn(|field| own[field].max(point[field]));
        }
    }

    /// Doubling would leave a full day half empty.
    fn make_room(&mut self) {
        if self.points.len() == self.points.capacity() {
            self.points.reserve_exact(18);
        }
    }
}

impl Sample {
    pub(crate) fn of(counts: Counts, longest_micros: u64) -> Self {
        Self {
            reads: counts.reads.operations,
            writes: counts.writes.operations,
            read_bytes: counts.reads.bytes,
            written_bytes: counts.writes.bytes,
            micros: counts.both().micros,
            limited_micros: counts.limited_micros,
            longest_micros,
        }
    }

    #[must_use]
    pub fn plus(self, other: Self) -> Self {
        let [own, others] = [self, other].map(Self::fields);
        let sums = Self::from_fields(array::from_fn(|field| own[field].saturating_add(others[field])));
        Self { longest_micros: self.longest_micros.max(other.longest_micros), ..sums }
    }

    fn pack(self) -> Point {
        self.fields().map(|value| {
            let shift = (u64::BITS - value.leading_zeros()).saturating_sub(8);
            u16::try_from(u64::from(shift) << 8 | value >> shift).expect("each has at most eight bits")
        })
    }

    fn unpack(point: &Point) -> Self {
        Self::from_fields(point.map(|it| u64::from(it & 0xff).unbounded_shl((it >> 8).into())))
    }

    fn fields(self) -> [u64; 7] {
        let Self { reads, writes, read_bytes, written_bytes, micros, limited_micros, longest_micros } = self;
        [reads, writes, read_bytes, written_bytes, micros, limited_micros, longest_micros]
    }

    fn from_fields(fields: [u64; 7]) -> Self {
        let [reads, writes, read_bytes, written_bytes, micros, limited_micros, longest_micros] = fields;
        Self { reads, writes, read_bytes, written_bytes, micros, limited_micros, longest_micros }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOON: u64 = 20_000 * 86_400 + 43_200;
    const DISK: Subject = Subject::Disk(DiskId(1));

    fn reading(reads: u64, longest_micros: u64) -> Sample {
        Sample { reads, longest_micros, ..Sample::default() }
    }

    fn at(history: &History, span: Span, time: u64) -> Option<Sample> {
        history.series(DISK, span)?.at(time / span.step_seconds())
    }

    #[test]
    fn a_stall_and_the_rates_around_it_are_kept_for_a_day_to_within_a_hundredth() {
        let mut history = History::default();
        for second in (0..86_400).step_by(2) {
            history.add(NOON + second, DISK, reading(1001, if second == 400 { 2_345_678 } else { 90 }));
        }

        let Sample { reads, longest_micros, .. } = at(&history, Span::Day, NOON + 400).unwrap();
        assert!(reads.abs_diff(150_150) < 1501 && longest_micros.abs_diff(2_345_678) < 23_456);
        assert_eq!(at(&history, Span::Day, NOON + 600).unwrap().longest_micros, 90);
        assert_eq!(at(&history, Span::Minutes, NOON + 400), None);
        history.add(NOON + 86_400, DISK, reading(1, 1));
        assert_eq!(at(&history, Span::Day, NOON), None);
        assert_eq!(history.subjects[&DISK].each_ref().map(|it| it.series.points.capacity()), [90, 288]);
    }

    #[test]
    fn a_collector_that_was_away_gets_what_it_missed_and_counts_nothing_twice() {
        let [mut stayed, mut returned] = [(); 2].map(|()| History::default());
        stayed.add(NOON, DISK, reading(5, 7));
        for history in [&mut stayed, &mut returned] {
            history.add(NOON + 30, DISK, reading(6, 8));
        }
        assert_eq!(at(&returned, Span::Minutes, NOON), None);

        returned.merge(NOON + 30, DISK, Span::Minutes, stayed.series(DISK, Span::Minutes).unwrap());

        let seen = [0, 10, 30, 40].map(|it| at(&returned, Span::Minutes, NOON + it));
        assert_eq!(seen, [reading(5, 7), reading(0, 0), reading(6, 8), reading(0, 0)].map(Some));
    }

    #[test]
    fn a_clock_that_jumps_either_way_leaves_no_old_step_at_a_new_time() {
        for jump in [NOON + 1000, NOON + 1_000_000_000, NOON - 1_000_000_000] {
            let mut history = History::default();
            history.add(NOON, DISK, reading(5, 7));
            history.add(jump, DISK, reading(6, 8));
            let steps = (0..90).filter_map(|back| at(&history, Span::Minutes, jump - back * 10));
            assert_eq!(steps.map(|it| it.reads).sum::<u64>(), 6, "{jump}");
        }
    }

    #[test]
    fn disks_that_come_and_go_do_not_push_a_running_guest_out() {
        let mut history = History::default();
        for (number, second) in (2..100_000).zip((0..).map(|it| NOON + it / 100)) {
            history.add(second, Subject::Disk(DiskId(number)), reading(1, 1));
            history.add(second, DISK, reading(0, 1));
        }
        assert!(history.subjects.len() <= MAX_SUBJECTS && at(&history, Span::Day, NOON).is_some());
    }
}
