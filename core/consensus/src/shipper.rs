//! Log shipping: sends committed entries to any node that asks, and pushes new entries to subscribers. A gateway
//! subscribes here too, but its pushes are left to the [feeder](crate::feeder).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use paddock_membership::{Entry, Event};
use paddock_types::{GatewayId, Peer, Position, Time};

use paddock_learner::Outbox;
use paddock_learner::log::Log;
use paddock_learner::message::Statement;

/// A subscriber is forgotten unless it subscribes again within this time.
pub(crate) const SUBSCRIPTION_TIMEOUT: Duration = Duration::from_secs(5);
/// After a push, entries that make no epoch wait this long for each subscriber. Otherwise creating disks one
/// by one would wake every process in the cluster for each disk.
const PUSH_DELAY_PER_SUBSCRIBER: Duration = Duration::from_micros(300);
/// The most that is sent to a learner that only asks what is new. It is enough for the epoch in which a zone
/// stops.
const MAX_BRIEF_BYTES: usize = 8 << 10;
/// For this long after it has proposed something, a subscriber gets each entry at once.
const EAGER_PERIOD: Duration = Duration::from_secs(1);

pub(crate) struct LogShipper {
    batch_bytes: usize,
    subscribers: BTreeMap<Peer, Subscriber>,
    next_push_at: Time,
    /// Some subscriber has not been sent all installed entries.
    has_backlog: bool,
    /// The gateways whose push has come due, and whether I/O waits for it.
    pub(crate) due_gateways: Vec<(GatewayId, bool)>,
}

struct Subscriber {
    sent: Position,
    until: Time,
    /// Until then the subscriber is probably waiting for a proposal's outcome.
    eager_until: Time,
}

/// The log, and how far it is committed and installed.
#[derive(Clone, Copy)]
pub(crate) struct CommittedLog<'a> {
    pub(crate) log: &'a Log,
    pub(crate) head: Position,
}

/// How many bytes to send at most.
#[derive(Clone, Copy)]
enum SizeLimit {
    /// Sends no entry at all if the first is larger.
    Brief(usize),
    /// Sends the first entry even if it is larger.
    Batch(usize),
}

impl CommittedLog<'_> {
    /// Returns the position up to which the receiver need not be sent anything more unasked.
    fn send(self, to: Peer, after: Position, limit: SizeLimit, outbox: &mut Outbox) -> Position {
        let Self { log, head } = self;
        if after < log.base() {
            outbox.send(to, Statement::Compacted { head });
            return head;
        }
        outbox.send(to, Statement::Entries { entries: self.entries(after, limit), head });
        // If not everything fitted, the receiver sees that from `head`, and pulls the rest at its own pace.
        head.max(after)
    }

    fn entries(self, after: Position, limit: SizeLimit) -> Vec<Arc<Entry>> {
        let Self { log, head } = self;
        let (SizeLimit::Brief(bytes) | SizeLimit::Batch(bytes)) = limit;
        // `Log::slice` yields its first entry however large that is.
        let fits = |entry: &&Arc<Entry>| {
            matches!(limit, SizeLimit::Batch(_)) || log.bytes_at(entry.position) <= Some(bytes)
        };
        let mut entries = Vec::from_iter(log.slice(after.min(head), head, bytes).take_while(fits).cloned());
        // An older program stops at the format's rise, and could not decode a message that goes on beyond that.
        let raises =
            |entry: &Arc<Entry>| entry.proposals.iter().any(|it| matches!(it.event, Event::RaiseFormat(_)));
        if let Some(rise) = entries.iter().position(raises) {
            entries.truncate(rise + 1);
        }
        entries
    }
}

impl LogShipper {
    pub(crate) fn new(batch_bytes: usize) -> Self {
        Self {
            batch_bytes,
            subscribers: BTreeMap::new(),
            next_push_at: Time::ZERO,
            has_backlog: false,
            due_gateways: Vec::new(),
        }
    }

    pub(crate) fn fetch(
        &mut self,
        now: Time,
        from: Peer,
        after: Position,
        subscribe: bool,
        log: CommittedLog,
        outbox: &mut Outbox,
    ) {
        let sent = log.send(from, after, SizeLimit::Brief(MAX_BRIEF_BYTES.min(self.batch_bytes)), outbox);
        if subscribe {
            self.subscribe(now, from, sent);
        }
    }

    pub(crate) fn subscribe(&mut self, now: Time, from: Peer, sent: Position) {
        let eager_until = self.subscribers.get(&from).map_or(Time::ZERO, |known| known.eager_until);
        self.subscribers.insert(from, Subscriber { sent, until: now + SUBSCRIPTION_TIMEOUT, eager_until });
    }

    pub(crate) fn pull(&self, from: Peer, after: Position, log: CommittedLog, outbox: &mut Outbox) {
        log.send(from, after, SizeLimit::Batch(self.batch_bytes), outbox);
    }

    pub(crate) fn proposed(&mut self, now: Time, proposer: Peer) {
        if let Some(subscriber) = self.subscribers.get_mut(&proposer) {
            subscriber.eager_until = now + EAGER_PERIOD;
        }
    }

    /// I/O stalls while some nodes have an epoch and others do not, so an `urgent` push never waits.
    pub(crate) fn push(&mut self, now: Time, log: CommittedLog, urgent: bool, outbox: &mut Outbox) {
        self.subscribers.retain(|_, subscriber| now < subscriber.until);
        let to_all = urgent || now >= self.next_push_at;
        self.has_backlog = false;
        for (&peer, subscriber) in
            self.subscribers.iter_mut().filter(|(_, subscriber)| subscriber.sent < log.head)
        {
            if to_all || now < subscriber.eager_until {
                subscriber.sent = match peer {
                    Peer::Node(_) => {
                        log.send(peer, subscriber.sent, SizeLimit::Batch(self.batch_bytes), outbox)
                    }
                    Peer::Gateway(gateway) => {
                        self.due_gateways.push((gateway, urgent));
                        log.head
                    }
                };
            } else {
                self.has_backlog = true;
            }
        }
        if to_all {
            self.next_push_at =
                now + PUSH_DELAY_PER_SUBSCRIBER * u32::try_from(self.subscribers.len()).unwrap_or(u32::MAX);
        }
    }

    pub(crate) fn poll(&mut self, now: Time, log: CommittedLog, outbox: &mut Outbox) {
        if self.has_backlog && now >= self.next_push_at {
            self.push(now, log, false, outbox);
        }
    }

    pub(crate) fn deadline(&self) -> Time {
        if self.has_backlog { self.next_push_at } else { Time::NEVER }
    }
}

#[cfg(test)]
mod tests {
    use paddock_learner::log::LogId;
    use paddock_membership::{Format, Proposal, ProposalId};

    use super::*;

    #[test]
    fn no_message_has_entries_from_both_sides_of_the_format_s_rise() {
        let mut log = Log::new(LogId::default());
        for (position, event) in
            (1..).zip([Event::Barrier, Event::RaiseFormat(Format::THIRD), Event::Barrier])
        {
            let proposals = vec![Proposal { id: ProposalId(position.into()), event }];
            log.put(Arc::new(Entry { position: Position(position), term: 1, proposals }));
        }
        let log = CommittedLog { log: &log, head: Position(3) };

        for (after, count) in [(0, 2), (2, 1)] {
            assert_eq!(log.entries(Position(after), SizeLimit::Batch(1 << 20)).len(), count);
        }
    }
}
