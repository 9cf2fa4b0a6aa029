//! The attestation lease that this voter has granted to one attester.

use std::time::Duration;

use paddock_learner::log::LogWatermark;
use paddock_learner::message::{Announcement, Echo};
use paddock_types::Time;

pub(super) struct AttestationLease {
    /// By this voter's clock.
    until: Time,
    renewed_at: Time,
    /// What this voter echoes of the attester's latest announcement.
    echo: Option<Echo>,
    /// This voter's watermark, as the attester last echoed it.
    confirmed: Option<LogWatermark>,
}

impl AttestationLease {
    pub(super) fn new(until: Time) -> Self {
        Self { until, renewed_at: Time::ZERO, echo: None, confirmed: None }
    }

    pub(super) fn until(&self) -> Time {
        self.until
    }

    pub(super) fn echo(&self) -> Option<Echo> {
        self.echo
    }

    pub(super) fn is_running(&self, now: Time) -> bool {
        now < self.until
    }

    /// Whether the attester must echo `watermark` before this voter acts on it.
    pub(super) fn awaits_confirmation(&self, now: Time, watermark: Option<LogWatermark>) -> bool {
        self.is_running(now) && watermark.is_some() && self.confirmed != watermark
    }

    /// `echo` is the announcement's echo, if that is of this process. Returns false if a later announcement
    /// has overtaken this one.
    pub(super) fn receive(&mut self, announcement: &Announcement, echo: Option<Echo>) -> bool {
        let last = self.echo.filter(|last| last.session == announcement.session);
        if last.is_some_and(|last| last.sent > announcement.sent) {
            return false;
        }
        let lease_from = last.and_then(|last| last.lease_from);
        self.echo = Some(Echo {
            session: announcement.session,
            sent: announcement.sent,
            watermark: announcement.watermark,
            lease_from,
        });
        self.confirmed = echo.and_then(|echo| echo.watermark);
        true
    }

    /// The attester counts the lease from when it *sent* its announcement. That was before `now`, so the
    /// lease ends for the attester first.
    pub(super) fn renew(&mut self, now: Time, duration: Duration) {
        // Until the attester has heard this process vote, it may also rely on the lease with which every
        // process begins. That lease must not be cut short.
        let owed = if self.confirmed.is_some() { now } else { self.until };
        (self.until, self.renewed_at) = (owed.max(now + duration), now);
        if let Some(echo) = &mut self.echo {
            echo.lease_from = Some(echo.sent);
        }
    }

    /// The attester's process had ended by `ended_by`, and all that it knew is gone with it. If the lease was
    /// renewed later, it belongs to the attester's next process, and stays.
    pub(super) fn release(&mut self, ended_by: Time) {
        if ended_by >= self.renewed_at {
            (self.until, self.echo) = (Time::ZERO, None);
        }
    }
}
