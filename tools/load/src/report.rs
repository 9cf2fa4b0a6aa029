//! What a load has seen.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::Range;
use std::time::Duration;

use hdrhistogram::Histogram;
use paddock_units::size;
use serde::Serialize;

use crate::units::as_milliseconds;
use crate::violation::{Anomaly, Violation};

/// How many failures, and how many violations of each kind, are kept in full.
const MAX_EXAMPLES: usize = 4;

#[derive(Clone, Debug, Default, Serialize)]
pub struct Report {
    /// Reads answered without an error. Every one was checked.
    pub reads: u64,
    /// Writes and zeroings acknowledged.
    pub writes: u64,
    pub read_bytes: u64,
    pub written_bytes: u64,
    /// The longest that any operation waited from when it was due, those still waiting included.
    #[serde(rename = "longest_stall_ms", serialize_with = "as_milliseconds")]
    pub longest_stall: Duration,
    /// The longest time from sending a request to its answer. If this is much shorter than `longest_stall`,
    /// the stall was spent in the queue of a disk that had fallen behind its schedule.
    #[serde(rename = "longest_answer_ms", serialize_with = "as_milliseconds")]
    pub longest_answer: Duration,
    /// Disks on which an operation has waited for a second or more.
    pub stalled_disks: u64,
    pub reconnects: u64,
    /// Operations that got an error or no answer, and connections that were lost for good.
    pub errors: u64,
    pub first_errors: Vec<Failure>,
    /// Reads that returned something wrong, by kind.
    pub violations: BTreeMap<Anomaly, u64>,
    pub first_violations: Vec<Violation>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Failure {
    pub uri: String,
    pub cause: String,
}

/// An acknowledged write.
#[derive(Clone, Debug)]
pub struct Written {
    /// The disk's place among the URIs.
    pub disk: usize,
    pub bytes: Range<u64>,
}

impl Report {
    pub fn operations(&self) -> u64 {
        self.reads + self.writes
    }

    pub fn violation_count(&self) -> u64 {
        self.violations.values().sum()
    }

    /// No error and no wrong answer.
    pub fn is_clean(&self) -> bool {
        self.errors == 0 && self.violations.is_empty()
    }

    /// For tests. Panics, with the details, at an error, a wrong answer or a load that did nothing.
    #[track_caller]
    pub fn assert_clean(&self) {
        assert!(self.is_clean() && self.operations() > 0, "{self}");
    }

    pub fn add(&mut self, other: &Self) {
        self.reads += other.reads;
        self.writes += other.writes;
        self.read_bytes += other.read_bytes;
        self.written_bytes += other.written_bytes;
        self.longest_stall = self.longest_stall.max(other.longest_stall);
        self.longest_answer = self.longest_answer.max(other.longest_answer);
        self.stalled_disks += other.stalled_disks;
        self.reconnects += other.reconnects;
        self.errors += other.errors;
        self.first_errors.extend_from_slice(&other.first_errors);
        self.first_errors.truncate(MAX_EXAMPLES);
        for (&anomaly, count) in &other.violations {
            *self.violations.entry(anomaly).or_default() += count;
        }
        for violation in &other.first_violations {
            self.keep_example(violation.clone());
        }
    }

    pub(crate) fn fail(&mut self, uri: &impl fmt::Display, cause: impl fmt::Display) {
        self.errors += 1;
        if self.first_errors.len() < MAX_EXAMPLES {
            self.first_errors.push(Failure { uri: uri.to_string(), cause: cause.to_string() });
        }
    }

    pub(crate) fn record_violation(&mut self, violation: Violation) {
        *self.violations.entry(violation.anomaly).or_default() += 1;
        self.keep_example(violation);
    }

    fn keep_example(&mut self, violation: Violation) {
        if self.first_violations.iter().filter(|kept| kept.anomaly == violation.anomaly).count()
            < MAX_EXAMPLES
        {
            self.first_violations.push(violation);
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} reads ({}), ", self.reads, size(self.read_bytes))?;
        write!(f, "{} writes ({}), ", self.writes, size(self.written_bytes))?;
        write!(f, "longest stall {:.1?}, ", self.longest_stall)?;
        write!(f, "{} errors, {} wrong answers", self.errors, self.violation_count())?;
        for Failure { uri, cause } in &self.first_errors {
            write!(f, "\n  error on {uri}: {cause}")?;
        }
        for violation in &self.first_violations {
            write!(f, "\n  {violation}")?;
        }
        Ok(())
    }
}

/// Times from when operations were due, to within 1%.
#[derive(Clone, Debug)]
pub struct Latencies {
    /// From the due time until the answer came.
    answer: Histogram<u64>,
    /// From the due time until the generator handled the operation. This is the generator's own share of the
    /// latency.
    lag: Histogram<u64>,
    /// The longest latency. It is exact, and includes the operations that are still waiting.
    pub longest: Duration,
    /// The disks on which an operation has waited for a second or more, by their place among the URIs.
    pub stalled_disks: BTreeSet<usize>,
}

impl Default for Latencies {
    fn default() -> Self {
        const HOUR_MICROS: u64 = 3_600_000_000;
        let histogram = || Histogram::new_with_max(HOUR_MICROS, 2).expect("valid bounds");
        Self {
            answer: histogram(),
            lag: histogram(),
            longest: Duration::ZERO,
            stalled_disks: BTreeSet::new(),
        }
    }
}

impl Latencies {
    pub fn count(&self) -> u64 {
        self.answer.len()
    }

    /// `quantile` is from 0 to 1.
    pub fn latency(&self, quantile: f64) -> Duration {
        Duration::from_micros(self.answer.value_at_quantile(quantile))
    }

    /// Each latency that occurred, with how often.
    pub fn counts_by_micros(&self) -> impl Iterator<Item = (u64, u64)> {
        self.answer.iter_recorded().map(|step| (step.value_iterated_to(), step.count_at_value()))
    }

    pub fn generator_lag(&self, quantile: f64) -> Duration {
        Duration::from_micros(self.lag.value_at_quantile(quantile))
    }

    pub fn add(&mut self, other: &Self) {
        self.answer += &other.answer;
        self.lag += &other.lag;
        self.longest = self.longest.max(other.longest);
        self.stalled_disks.extend(&other.stalled_disks);
    }

    pub(crate) fn record(&mut self, latency: Duration) {
        self.answer.saturating_record(latency.as_micros().try_into().unwrap_or(u64::MAX));
    }

    pub(crate) fn record_lag(&mut self, lag: Duration) {
        self.lag.saturating_record(lag.as_micros().try_into().unwrap_or(u64::MAX));
    }
}

/// What one worker has seen. Other threads read it while the load runs.
#[derive(Default)]
pub(crate) struct WorkerStats {
    pub(crate) report: Report,
    pub(crate) latencies: Latencies,
    /// `Some` while somebody wants to know what is written.
    pub(crate) written: Option<Vec<Written>>,
}
