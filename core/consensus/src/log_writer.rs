//! Decides when the file is written, and holds back every message that speaks for the disk until it is,
//! and until the voter's attesters know (voter-recovery rule).
//!
//! Entries are installed before they are written. A voter writes at once whatever it must acknowledge;
//! everything else can be fetched again, so it waits a little and shares a sync.

use std::mem;
use std::sync::Arc;
use std::time::Duration;

use paddock_types::{NodeId, Position, Time};

use crate::codec::size_of;
use crate::file::{Change, FRAME_HEAD_BYTES};
use crate::ledger::Ledger;
use crate::message::Statement;
use crate::order::{Ballot, LogWatermark, Order};
use crate::output::Outbox;
use crate::{Config, Output, Write};

const LAZINESS: Duration = Duration::from_millis(100);
const MOST_HELD: usize = 1024;

pub(crate) struct Keeper {
    has_file: bool,
    /// As of the last write that was begun.
    written: Written,
    durable: LogWatermark,
    /// Whether a restart would find the file whole.
    is_whole: bool,
    /// `None` if the next write must replace the file.
    appended_bytes: Option<usize>,
    compact_at_bytes: usize,
    /// Lasts until what it promises has been released.
    in_flight: Option<InFlight>,
    /// For a write that has not begun.
    held: Vec<(NodeId, Statement)>,
    due: Time,
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct Written {
    ballot: Ballot,
    whole: bool,
    committed: Position,
}

struct InFlight {
    watermark: LogWatermark,
    is_durable: bool,
    held: Vec<(NodeId, Statement)>,
}

impl Keeper {
    pub(crate) fn new(config: &Config, order: &Order, whole: bool, appended_bytes: Option<usize>) -> Self {
        // All nodes write the same entries, and should not all compact at the same moment.
        let log_bytes = config.tuning.log_bytes;
        let compact_at_bytes = fastrand::Rng::with_seed(config.session.0).usize(log_bytes..=log_bytes * 2);
        Self {
            has_file: config.node().is_some(),
            written: Written { ballot: order.ballot(), whole, committed: order.committed() },
            durable: order.watermark(),
            is_whole: whole,
            appended_bytes,
            compact_at_bytes,
            in_flight: None,
            held: Vec::new(),
            due: Time::NEVER,
        }
    }

    pub(crate) fn durable(&self) -> LogWatermark {
        self.durable
    }

    pub(crate) fn is_whole(&self) -> bool {
        self.is_whole
    }

    pub(crate) fn is_idle(&self) -> bool {
        self.in_flight.is_none() && self.due == Time::NEVER
    }

    /// Sends this once the ballot and the log, as they are now, are durable.
    pub(crate) fn hold(&mut self, to: NodeId, statement: Statement) {
        if self.held.len() < MOST_HELD {
            self.held.push((to, statement));
        }
    }

    /// The log no longer continues what the file has.
    pub(crate) fn start_over(&mut self) {
        self.appended_bytes = None;
        self.due = Time::ZERO;
    }

    pub(crate) fn poll(
        &mut self,
        now: Time,
        order: &mut Order,
        ledger: &Ledger,
        wish: Wish,
        outbox: &mut Outbox,
    ) {
        let current = Written { ballot: order.ballot(), whole: wish.whole, committed: order.committed() };
        let promises =
            order.log().has_unwritten() || current.ballot != self.written.ballot || self.due == Time::ZERO;
        if !promises {
            self.pass_held(wish.is_witnessed, outbox);
        }
        if ledger.is_blank() || !(promises || current != self.written) {
            return;
        }
        self.due = self.due.min(now + LAZINESS);
        let urgent = wish.at_once
            || current.whole != self.written.whole
            || (promises && (order.is_voter() || !self.held.is_empty()));
        if self.in_flight.is_some() || !(urgent || now >= self.due) {
            return;
        }
        (self.written, self.due) = (current, Time::NEVER);
        self.in_flight = Some(InFlight {
            watermark: order.watermark(),
            is_durable: false,
            held: mem::take(&mut self.held),
        });
        if self.has_file {
            outbox.push(Output::Persist(self.write(order, ledger)));
        } else {
            order.log_mut().take_unwritten();
            self.persisted();
            self.release(order, outbox);
        }
    }

    pub(crate) fn persisted(&mut self) {
        let write = self.in_flight.as_mut().expect("a write is outstanding");
        (write.is_durable, self.durable, self.is_whole) = (true, write.watermark, self.written.whole);
    }

    /// The attesters know of the durable watermark, so the voter may act on it.
    pub(crate) fn release(&mut self, order: &mut Order, outbox: &mut Outbox) {
        if let Some(InFlight { watermark, held, .. }) = self.in_flight.take_if(|write| write.is_durable) {
            order.persisted(watermark.tip);
            held.into_iter().for_each(|(to, statement)| outbox.tell(to, statement));
        }
    }

    pub(crate) fn deadline(&self) -> Time {
        if self.in_flight.is_some() { Time::NEVER } else { self.due }
    }

    /// The held messages need no write beyond the one in flight, if there is one.
    fn pass_held(&mut self, is_witnessed: bool, outbox: &mut Outbox) {
        match &mut self.in_flight {
            Some(write) => {
                write.held.extend(self.held.drain(..).take(MOST_HELD.saturating_sub(write.held.len())))
            }
            None if is_witnessed => {
                self.held.drain(..).for_each(|(to, statement)| outbox.tell(to, statement))
            }
            None => {}
        }
    }

    fn write(&mut self, order: &mut Order, ledger: &Ledger) -> Write {
        let Written { ballot, whole, committed } = self.written;
        assert_eq!(committed, ledger.state().position(), "entries are installed before they are written");
        let mut change = Change { ballot, whole, entries: order.log_mut().take_unwritten(), committed };
        let grown = self.appended_bytes.map(|bytes| bytes + FRAME_HEAD_BYTES + size_of(&change));
        if let Some(bytes) = grown.filter(|&bytes| bytes < self.compact_at_bytes) {
            self.appended_bytes = Some(bytes);
            return Write { snapshot: None, change };
        }
        self.appended_bytes = Some(0);
        change.entries =
            order.log().slice(committed, order.log().tip().position, usize::MAX).cloned().collect();
        Write { snapshot: Some(Arc::new(ledger.snapshot())), change }
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Wish {
    /// See [`Change::whole`].
    pub(crate) whole: bool,
    /// The process is about to exit.
    pub(crate) at_once: bool,
    /// The attesters know of the durable watermark.
    pub(crate) is_witnessed: bool,
}
