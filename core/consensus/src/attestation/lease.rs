//! What a voter owes one attester.

use std::time::Duration;

use paddock_types::Time;

use super::note::{Echo, Note};
use crate::order::LogWatermark;

pub(super) struct Pledge {
    until: Time,
    renewed_at: Time,
    /// Of the attester's latest note.
    echo: Option<Echo>,
    /// This voter's watermark, as the attester has heard it.
    confirmed: Option<LogWatermark>,
}

impl Pledge {
    pub(super) fn new(until: Time) -> Self {
        Self { until, renewed_at: Time::ZERO, echo: None, confirmed: None }
    }

    pub(super) fn until(&self) -> Time {
        self.until
    }

    pub(super) fn echo(&self) -> Option<Echo> {
        self.echo
    }

    pub(super) fn binds(&self, now: Time) -> bool {
        now < self.until
    }

    /// Whether the attester must hear of the watermark before this voter acts on it.
    pub(super) fn awaits(&self, now: Time, watermark: Option<LogWatermark>) -> bool {
        self.binds(now) && watermark.is_some() && self.confirmed != watermark
    }

    /// `echo` is the note's, if it is of this process. Returns false if the note was overtaken.
    pub(super) fn hear(&mut self, note: &Note, echo: Option<Echo>) -> bool {
        let last = self.echo.filter(|last| last.session == note.session);
        if last.is_some_and(|last| last.sent > note.sent) {
            return false;
        }
        let pledged = last.and_then(|last| last.pledged);
        self.echo = Some(Echo { session: note.session, sent: note.sent, watermark: note.watermark, pledged });
        self.confirmed = echo.and_then(|echo| echo.watermark);
        true
    }

    /// The attester counts from when it sent its note, which was earlier.
    pub(super) fn renew(&mut self, now: Time, lasts: Duration) {
        // Until it has heard this process vote, it may also count on the pledge with which a process begins.
        let owed = if self.confirmed.is_some() { now } else { self.until };
        (self.until, self.renewed_at) = (owed.max(now + lasts), now);
        self.echo.iter_mut().for_each(|echo| echo.pledged = Some(echo.sent));
    }

    /// The attester's process had ended by then, and all that it knew with it.
    pub(super) fn release(&mut self, ended_by: Time) {
        if ended_by >= self.renewed_at {
            (self.until, self.echo) = (Time::ZERO, None);
        }
    }
}
