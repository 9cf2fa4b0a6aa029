//! Decides whose turn it is among a node's transfers of one urgency.
//!
//! Only a few have a turn at once, so that the pacer has little booked and a newcomer waits briefly. The others cost an
//! entry in a queue. Projects take turns, and while any transfer waits, a turn ends after a fixed time. So neither a large
//! disk, nor one that waits for a failed drive, nor one project's thousands hold up the rest.

use std::collections::BTreeSet;
use std::ops::Bound;

use paddock_gateway_types::Context;
use paddock_membership::Disk;
use paddock_types::Time;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::pacer::Pacer;
use crate::routing::TransferKey;

/// A turn begins only while the pacer has booked less than this part of a turn ahead. Otherwise turns could end before
/// their steps began, and let in ever more transfers.
const BOOKED_SHARE_OF_A_TURN: u32 = 8;
/// A transfer keeps its turn until the log has its end. All nodes together have about so many turns in a lane, so that
/// an end for which a reader waits finds few others at the leader.
const TURNS_IN_THE_CLUSTER: usize = 4096;

/// Why a transfer asks for a turn. The causes of one project take turns as projects do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Cause {
    Reconciliation,
    Flattening,
    /// The reconciliation falls to another node, which has been slow to end it.
    Help,
    /// Its last turn was too short. Most transfers need only one, and should not wait behind those that need many.
    MoreTime,
}

/// A transfer's place in the queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Ticket {
    /// A hash of the project's name, and the cause.
    flow: (u64, Cause),
    rank: u64,
    key: TransferKey,
}

#[derive(Debug)]
pub(crate) struct Lane {
    pub(crate) pacer: Pacer,
    queue: BTreeSet<Ticket>,
    tickets_drawn: u64,
    last_served: Option<Ticket>,
    /// Each with the time from which it may be ended.
    turns: BTreeSet<(Time, TransferKey)>,
}

impl Lane {
    pub(crate) fn new(bytes_per_second: u64) -> Self {
        Self {
            pacer: Pacer::new(bytes_per_second),
            queue: BTreeSet::new(),
            tickets_drawn: 0,
            last_served: None,
            turns: BTreeSet::new(),
        }
    }

    pub(crate) fn enqueue(&mut self, cx: &Context, key: TransferKey, cause: Cause) -> Ticket {
        self.tickets_drawn += 1;
        let rank = if cause == Cause::Help {
            // In an order of its own, a helper seldom meets a disk on which another node is at work.
            xxh3_64_with_seed(&key.disk.0.to_le_bytes(), cx.me.gateway.0)
        } else {
            self.tickets_drawn
        };
        let project = cx.view.disk(key.disk).and_then(Disk::project).unwrap_or_default();
        let ticket = Ticket { flow: (xxh3_64(project.as_bytes()), cause), rank, key };
        self.queue.insert(ticket);
        ticket
    }

    pub(crate) fn withdraw(&mut self, ticket: Ticket) {
        self.queue.remove(&ticket);
    }

    /// Gives the next transfer its turn, if there is room. Returns it, with the time from which the turn may be ended.
    pub(crate) fn begin_turn(&mut self, cx: &Context) -> Option<(Time, TransferKey)> {
        if self.next_turn_at(cx) > cx.now {
            return None;
        }
        let end_of_flow = self.last_served.map(|it| Ticket { rank: u64::MAX, ..it });
        let later = (end_of_flow.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded);
        let ticket = *self.queue.range(later).next().or(self.queue.first())?;
        self.queue.remove(&ticket);
        self.last_served = Some(ticket);
        let turn = (cx.now + cx.tuning.transfer_turn, ticket.key);
        self.turns.insert(turn);
        Some(turn)
    }

    pub(crate) fn end_turn(&mut self, turn: (Time, TransferKey)) {
        self.turns.remove(&turn);
    }

    /// A transfer that has had its time, if another waits.
    pub(crate) fn overdue(&self, now: Time) -> Option<TransferKey> {
        self.turns.first().filter(|&&(until, _)| until <= now && !self.queue.is_empty()).map(|&(_, key)| key)
    }

    /// When a turn is to begin or to end.
    pub(crate) fn deadline(&self, cx: &Context) -> Time {
        let first_end = self.turns.first().filter(|_| !self.queue.is_empty());
        first_end.map_or(Time::NEVER, |&(until, _)| until).min(self.next_turn_at(cx))
    }

    /// How many transfers wait or have a turn.
    pub(crate) fn len(&self) -> usize {
        self.queue.len() + self.turns.len()
    }

    fn next_turn_at(&self, cx: &Context) -> Time {
        let share = TURNS_IN_THE_CLUSTER.div_ceil(cx.view.members().len().max(1));
        if self.queue.is_empty() || self.turns.len() >= cx.tuning.transfers_at_once.min(share) {
            return Time::NEVER;
        }
        let booked = self.pacer.latest_turn().max(cx.now) - cx.now;
        cx.now + booked.saturating_sub(cx.tuning.transfer_turn / BOOKED_SHARE_OF_A_TURN)
    }
}
