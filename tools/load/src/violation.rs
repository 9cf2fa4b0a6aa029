//! Answers that no correct disk could have given.

use std::fmt;

use serde::Serialize;

/// The first wrong sector of one read.
#[derive(Clone, Debug, Serialize)]
pub struct Violation {
    pub anomaly: Anomaly,
    pub uri: String,
    pub offset: u64,
    pub found: String,
    pub expected: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Anomaly {
    /// A read returned something older than an acknowledged write (promise 2).
    Stale,
    /// An acknowledged write is missing from the final read-back (promise 1).
    Lost,
    /// Only a part of a write is there.
    Torn,
    /// A read disagreed with an earlier one, with no write in between (promise 6).
    Unstable,
    /// The data was written to another offset or disk.
    Misplaced,
    /// Nobody wrote these bytes (promise 7).
    Corrupt,
}

impl fmt::Display for Anomaly {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Stale => "stale read",
            Self::Lost => "lost write",
            Self::Torn => "torn write",
            Self::Unstable => "unstable read",
            Self::Misplaced => "misplaced write",
            Self::Corrupt => "corrupt data",
        })
    }
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { anomaly, uri, offset, found, expected } = self;
        write!(f, "{anomaly} at byte {offset} of {uri}: found {found}, expected {expected}")
    }
}
