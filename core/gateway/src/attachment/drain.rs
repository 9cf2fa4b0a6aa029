//! Both sides of a [`WriteDrain`](paddock_membership::WriteDrain), by which a migration's destination learns
//! that no earlier write of the source can still land.

use std::time::Duration;

use paddock_membership::{Disk, Event, GatewayProcess};
use paddock_types::{Position, Time};

/// The least time between two drains of a disk. Each is an event from either gateway, and the voters accept
/// only so many from each.
const MIN_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Debug, Default)]
pub(crate) struct Drain {
    /// At the destination: the requests up to this number need not wait for the source any more.
    drained_through: u64,
    /// At the destination: the last request that the latest drain is for.
    requested_through: u64,
    /// At the destination: when the next drain may be asked for.
    next_at: Time,
    /// At the source: the pending drain, and the last request that this gateway had when it learnt of that.
    pending: Option<(Position, u64)>,
    /// At the source: the writes among those requests have all ended.
    has_ended: bool,
}

impl Drain {
    /// Takes in what the view says. `submitted` is the number of this gateway's latest request, and
    /// `has_writes_through` says whether any write to the disk up to a given number is unanswered.
    pub(crate) fn observe(
        &mut self,
        me: GatewayProcess,
        disk: &Disk,
        submitted: u64,
        has_writes_through: impl FnOnce(u64) -> bool,
    ) {
        self.drained_through = self.drained_through.max(disk.drained_through(me).unwrap_or(0));
        let since = disk.pending_drain().filter(|_| disk.attachment == Some(me)).map(|drain| drain.since);
        if since != self.pending.map(|(since, _)| since) {
            self.pending = since.map(|since| (since, submitted));
        }
        self.has_ended = self.pending.is_some_and(|(_, last)| !has_writes_through(last));
    }

    /// Whether the destination may start a read of this request.
    pub(crate) fn allows(&self, request: u64) -> bool {
        request <= self.drained_through
    }

    /// The destination's event, if its request `latest` has to wait. One drain ends before the next is asked
    /// for, or a stream of reads would keep any from ending.
    pub(crate) fn request(
        &mut self,
        now: Time,
        me: GatewayProcess,
        disk: &Disk,
        latest: u64,
    ) -> Option<Event> {
        if self.allows(latest) {
            return None;
        }
        if self.requested_through <= self.drained_through {
            if now < self.next_at {
                return None;
            }
            (self.requested_through, self.next_at) = (latest, now + MIN_INTERVAL);
        }
        let through = self.requested_through;
        let is_logged = disk.drain.as_ref().is_some_and(|drain| drain.by == me && drain.through >= through);
        (!is_logged).then_some(Event::RequestDrain { disk: disk.id, by: me, through })
    }

    /// When a [`request`](Self::request) that has been put off can be made.
    pub(crate) fn deadline(&self, now: Time) -> Option<Time> {
        Some(self.next_at).filter(|&at| at > now)
    }

    /// The source's event, if it is due.
    pub(crate) fn confirmation(&self, disk: &Disk) -> Option<Event> {
        let (since, _) = self.pending.filter(|_| self.has_ended)?;
        Some(Event::Drained { disk: disk.id, generation: disk.generation, since })
    }

    /// Whether the source waits for one of its writes to end.
    pub(crate) fn awaits_writes(&self) -> bool {
        self.pending.is_some() && !self.has_ended
    }
}
