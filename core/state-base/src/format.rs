//! The number of a format: the events, state and messages that a cluster may use.

use std::fmt;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Format(pub u16);

impl Format {
    /// The format that releases 0.1.0 and 0.2.0 report. Format 2 came by a conversion, and not through this gate.
    pub const FIRST: Self = Self(1);
    /// The format of release 0.3.0.
    pub const THIRD: Self = Self(3);
    /// The format of release 0.4.0.
    pub const FOURTH: Self = Self(4);
    /// The format of release 0.5.0.
    pub const FIFTH: Self = Self(5);
    /// The latest format that this program understands.
    pub const NEWEST: Self = Self::FIFTH;
    /// The format of the events that every cluster admits.
    pub const ANY: Self = Self(0);
}

/// A process that has not reported a format is assumed to understand only the lowest.
impl Default for Format {
    fn default() -> Self {
        Self::ANY
    }
}

impl fmt::Display for Format {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "format {}", self.0)
    }
}

/// Something that a cluster can do only from some format on. Each is a constant beside the code that needs it, and
/// that code asks `Topology::has`, so that it says what it waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Feature(Format);

impl Feature {
    pub const fn since(format: Format) -> Self {
        Self(format)
    }

    /// The format that the feature's events and commands need.
    pub const fn format(self) -> Format {
        self.0
    }
}

/// Disks are served. The rules of earlier formats can lose data, so their logs are only replayed: no node rejoins, and
/// no gateway admits a client, until the format has risen.
pub const DISK_SERVICE: Feature = Feature::since(Format::THIRD);
