//! What a drive asks of its node's liveness thread for a held request, and what it is told.

use crate::Time;

/// What the grantors must answer before a held request is served.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Hastened {
    /// A revert check or a heartbeat, for which a guest waits (rejoin rule).
    Check,
    /// The same for a resync.
    BackgroundCheck,
    /// A heartbeat, since the grantors are to hear the drive's watermark (floor rule).
    Heartbeat,
}

/// When the latest messages were sent that a majority of the grantors has answered.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Answered {
    pub heartbeat: Time,
    /// A heartbeat counts as a revert check too.
    pub check: Time,
}

impl Answered {
    /// For a driver without grantors.
    pub const ALWAYS: Self = Self { heartbeat: Time::NEVER, check: Time::NEVER };

    pub fn of(self, kind: Hastened) -> Time {
        match kind {
            Hastened::Check | Hastened::BackgroundCheck => self.check,
            Hastened::Heartbeat => self.heartbeat,
        }
    }
}
