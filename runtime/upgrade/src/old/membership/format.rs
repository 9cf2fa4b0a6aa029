//! The format gate: which kinds of event the cluster may use, so that its programs can be replaced one at a
//! time.
//!
//! A program that meets an event that it cannot decode can neither skip it (in-order-log rule) nor go on. So
//! every kind of event names the format that it needs, the state holds the cluster's format, and no voter
//! lets an event of a later format into the log. The format only rises, and only once every process that
//! follows the log has said that it understands the new one.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::old::membership::State;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Format(pub(crate) u16);

impl Format {
    /// Format 1 without [`Command::Snapshot`]. No release uses it. It stands in for "the previous release",
    /// so that the gate and a rolling upgrade can be tested while only one real format exists.
    pub(crate) const REHEARSAL: Self = Self(0);
    /// The format of the first release.
    pub(crate) const FIRST: Self = Self(1);
    /// The latest format that this program understands.
    pub(crate) const NEWEST: Self = Self::FIRST;
    /// The format of the events that every cluster admits.
    const ANY: Self = Self::REHEARSAL;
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

impl State {
    pub(crate) fn format(&self) -> Format {
        self.settings.format
    }
}
