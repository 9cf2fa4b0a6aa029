//! The files in which a host records what it sees: one line of JSON for each interval, by the host's clock.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Write;
use std::path::PathBuf;
use std::time::SystemTime;

use serde::{Deserialize, Serialize};

use crate::error::{Error, cannot};

/// Microseconds since 1970, by one host's clock.
pub(super) type Micros = i64;

pub(super) fn now() -> Micros {
    micros_of(SystemTime::now()).expect("the clock is past 1970")
}

pub(super) fn micros_of(time: SystemTime) -> Option<Micros> {
    time.duration_since(SystemTime::UNIX_EPOCH).ok()?.as_micros().try_into().ok()
}

/// Each record is written at once, so that a run which is cut short leaves all that it saw.
pub(super) struct Records {
    file: File,
    path: PathBuf,
}

impl Records {
    pub(super) fn open(path: PathBuf) -> Result<Self, Error> {
        let file = File::options().create(true).append(true).open(&path).map_err(cannot("open", &path))?;
        Ok(Self { file, path })
    }

    pub(super) fn add(&mut self, record: &impl Serialize) -> Result<(), Error> {
        let line = serde_json::to_string(record).expect("records are plain data") + "\n";
        self.file.write_all(line.as_bytes()).map_err(cannot("write", &self.path))
    }
}

/// Counts of times, by their microseconds rounded down to four binary digits. It is small enough to record several
/// times a second, and those of all hosts add up.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Histogram(BTreeMap<u64, u64>);

impl Histogram {
    pub(super) fn record(&mut self, micros: u64, count: u64) {
        let dropped_bits = micros.max(1).ilog2().saturating_sub(3);
        *self.0.entry(micros >> dropped_bits << dropped_bits).or_default() += count;
    }

    pub(super) fn add(&mut self, other: &Self) {
        for (&micros, &count) in &other.0 {
            self.record(micros, count);
        }
    }

    pub(super) fn count(&self) -> u64 {
        self.0.values().sum()
    }

    /// The time that this share of the counts did not pass, or up to an eighth less. Zero if there are none.
    pub(super) fn micros_at(&self, percent: u64) -> u64 {
        let (wanted, mut seen) = ((self.count() * percent).div_ceil(100), 0);
        for (&micros, count) in &self.0 {
            seen += count;
            if seen >= wanted {
                return micros;
            }
        }
        0
    }
}
