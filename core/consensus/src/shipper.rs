//! Serves committed entries to whoever asks, and pushes new entries to its followers.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use paddock_membership::Entry;
use paddock_types::{Peer, Position, Time};

use crate::message::Statement;
use crate::order::Log;
use crate::output::Outbox;

/// A follower is forgotten unless it asks again within this time, and an unused snapshot likewise.
pub(crate) const FOLLOW_FOR: Duration = Duration::from_secs(5);
/// After a push, entries that make no epoch wait this long for each follower. Otherwise creating disks
/// one by one would wake every process in the cluster for each.
const REST_PER_FOLLOWER: Duration = Duration::from_micros(300);
/// The most that is sent to one who only asks what is new. It covers the epoch of a zone that stops.
const BRIEF_BYTES: usize = 8 << 10;
const EAGER_FOR: Duration = Duration::from_secs(1);

pub(crate) struct Feed {
    batch_bytes: usize,
    followers: BTreeMap<Peer, Following>,
    rest_until: Time,
    /// Some follower lacks installed entries.
    owes: bool,
}

struct Following {
    sent: Position,
    until: Time,
    /// It waits for a proposal, so it is sent each entry at once.
    eager_until: Time,
}

/// The committed part of the log.
#[derive(Clone, Copy)]
pub(crate) struct Shelf<'a> {
    pub(crate) log: &'a Log,
    pub(crate) head: Position,
}

/// How many bytes to send at most.
#[derive(Clone, Copy)]
enum Portion {
    Brief(usize),
    /// And at least one entry.
    Batch(usize),
}

impl Shelf<'_> {
    /// Returns how far the receiver will have come.
    fn send(self, to: Peer, after: Position, portion: Portion, outbox: &mut Outbox) -> Position {
        let Self { log, head } = self;
        if after < log.base() {
            outbox.send(to, Statement::Compacted { head });
            return head;
        }
        let (Portion::Brief(bytes) | Portion::Batch(bytes)) = portion;
        // A slice has its first entry however large that is.
        let fits = |entry: &&Arc<Entry>| matches!(portion, Portion::Batch(_)) || entry.bytes() <= bytes;
        let entries = log.slice(after.min(head), head, bytes).take_while(fits).cloned().collect();
        outbox.send(to, Statement::Entries { entries, head });
        // If that was not all, the receiver sees it and asks for the rest at its own pace.
        head.max(after)
    }
}

impl Feed {
    pub(crate) fn new(batch_bytes: usize) -> Self {
        Self { batch_bytes, followers: BTreeMap::new(), rest_until: Time::ZERO, owes: false }
    }

    pub(crate) fn fetch(
        &mut self,
        now: Time,
        from: Peer,
        after: Position,
        follow: bool,
        shelf: Shelf,
        outbox: &mut Outbox,
    ) {
        let sent = shelf.send(from, after, Portion::Brief(BRIEF_BYTES.min(self.batch_bytes)), outbox);
        if follow {
            let eager_until = self.followers.get(&from).map_or(Time::ZERO, |known| known.eager_until);
            self.followers.insert(from, Following { sent, until: now + FOLLOW_FOR, eager_until });
        }
    }

    pub(crate) fn pull(&self, from: Peer, after: Position, shelf: Shelf, outbox: &mut Outbox) {
        shelf.send(from, after, Portion::Batch(self.batch_bytes), outbox);
    }

    pub(crate) fn proposed(&mut self, now: Time, proposer: Peer) {
        if let Some(following) = self.followers.get_mut(&proposer) {
            following.eager_until = now + EAGER_FOR;
        }
    }

    /// I/O stalls while some nodes have an epoch and others do not, so an `urgent` push never waits.
    pub(crate) fn push(&mut self, now: Time, shelf: Shelf, urgent: bool, outbox: &mut Outbox) {
        self.followers.retain(|_, following| now < following.until);
        let to_all = urgent || now >= self.rest_until;
        self.owes = false;
        for (&peer, following) in
            self.followers.iter_mut().filter(|(_, following)| following.sent < shelf.head)
        {
            if to_all || now < following.eager_until {
                following.sent = shelf.send(peer, following.sent, Portion::Batch(self.batch_bytes), outbox);
            } else {
                self.owes = true;
            }
        }
        if to_all {
            self.rest_until =
                now + REST_PER_FOLLOWER * u32::try_from(self.followers.len()).unwrap_or(u32::MAX);
        }
    }

    pub(crate) fn poll(&mut self, now: Time, shelf: Shelf, outbox: &mut Outbox) {
        if self.owes && now >= self.rest_until {
            self.push(now, shelf, false, outbox);
        }
    }

    pub(crate) fn deadline(&self) -> Time {
        if self.owes { self.rest_until } else { Time::NEVER }
    }
}
