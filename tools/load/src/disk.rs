//! One disk under load: its connection, its history, and the operations that wait their turn.

use std::collections::VecDeque;
use std::io::ErrorKind;
use std::ops::Range;
use std::time::{Duration, Instant};

use mio::{Registry, Token};
use rand::rngs::SmallRng;

use crate::history::{Finding, History, Operation};
use crate::nbd::{self, Command, Connection, Errno, Request, Uri};
use crate::report::{Tally, Written};
use crate::start::{Options, StartError};
use crate::violation::{Anomaly, Violation};
use crate::workload::{Area, Mix};

const CONSISTENCY_CHECK_BYTES: u64 = 256 << 10;
/// A consistency check has no schedule to keep, and thousands of disks consistency check at once.
const CONSISTENCY_CHECK_DEPTH: usize = 4;
const MAX_BACKLOG: usize = 1 << 22;
const STALL: Duration = Duration::from_secs(1);

pub(crate) struct Disk {
    pub(crate) record: Record,
    options: Options,
    link: Link,
    /// When each operation not yet sent was due. What it does is drawn only when it is sent.
    backlog: VecDeque<Instant>,
    /// Operations that a lost connection left unanswered.
    replays: Vec<(Request, Ticket)>,
    /// Where a consistency check goes on, until it is through.
    cursor: Option<u64>,
}

/// What outlives a load.
pub(crate) struct Record {
    pub(crate) number: usize,
    pub(crate) uri: Uri,
    pub(crate) history: History,
    pub(crate) stalled: bool,
}

#[derive(Clone)]
pub(crate) enum Job {
    Fill,
    Mixed(Mix),
    ReadBack,
}

enum Link {
    Down { since: Instant },
    Opening { since: Instant, connection: Connection<Ticket> },
    Open { area: Area, connection: Connection<Ticket> },
    Lost(StartError),
}

struct Ticket {
    due: Instant,
    sent: Instant,
    operation: Operation,
}

impl Disk {
    pub(crate) fn new(record: Record, options: Options, job: &Job) -> Self {
        Self {
            record: Record { stalled: false, ..record },
            options,
            link: Link::Down { since: Instant::now() },
            backlog: VecDeque::new(),
            replays: Vec::new(),
            cursor: (!matches!(job, Job::Mixed(_))).then_some(0),
        }
    }

    pub(crate) fn is_opening(&self) -> bool {
        matches!(self.link, Link::Down { .. } | Link::Opening { .. })
    }

    pub(crate) fn take_failure(&mut self) -> Option<StartError> {
        match std::mem::replace(&mut self.link, Link::Down { since: Instant::now() }) {
            Link::Lost(error) => return Some(error),
            link => self.link = link,
        }
        None
    }

    pub(crate) fn is_idle(&self) -> bool {
        matches!(self.link, Link::Lost(_)) || (self.oldest_due().is_none() && self.cursor.is_none())
    }

    pub(crate) fn fall_due(&mut self, due: Instant, tally: &mut Tally) {
        if self.backlog.len() == MAX_BACKLOG {
            tally.report.fail(&self.record.uri, "too many operations are waiting");
        } else if !matches!(self.link, Link::Lost(_)) {
            self.backlog.push_back(due);
        }
    }

    /// Dials if there is no connection, gives up on a silent server, and accounts for a stall so far.
    pub(crate) fn tend(&mut self, registry: &Registry, token: Token, now: Instant, tally: &mut Tally) {
        if let Some(due) = self.oldest_due() {
            self.record.waited(now.saturating_duration_since(due), tally);
        }
        let timeout = self.options.timeout;
        let consistency_check_is_stuck =
            self.cursor.is_some() && self.oldest_due().is_some_and(|due| now > due + timeout);
        match self.link {
            Link::Down { since } | Link::Opening { since, .. } if now > since + timeout => {
                self.give_up(nbd::Error::TimedOut(timeout), tally);
            }
            Link::Open { .. } if consistency_check_is_stuck => {
                self.give_up(nbd::Error::TimedOut(timeout), tally)
            }
            Link::Down { since } => match Connection::dial(&self.record.uri, registry, token) {
                Ok(connection) => self.link = Link::Opening { since, connection },
                // The listener's queue is full.
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                Err(error) => self.disconnect(error.into(), tally),
            },
            _ => {}
        }
    }

    /// Takes in what the server sent, and returns how many operations it answered.
    pub(crate) fn receive(&mut self, closed: bool, job: &Job, tally: &mut Tally) -> usize {
        let (Link::Opening { connection, .. } | Link::Open { connection, .. }) = &mut self.link else {
            return 0;
        };
        let mut answers = 0;
        let health = connection.receive(closed, |request, ticket, answer| {
            answers += 1;
            self.record.answered(request, &ticket, answer, job, tally);
        });
        match health {
            Ok(()) => self.finish_opening(tally),
            Err(error) => self.disconnect(error, tally),
        }
        answers
    }

    /// Sends what is due, as far as the queue depth allows.
    pub(crate) fn send(&mut self, job: &Job, rng: &mut SmallRng, tally: &mut Tally) {
        while let Some((due, command, bytes)) = self.next_operation(job, rng) {
            let Link::Open { connection, .. } = &mut self.link else {
                unreachable!("only an open disk draws")
            };
            let (offset, length) =
                (bytes.start, u32::try_from(bytes.end - bytes.start).expect("at most 32 MiB"));
            let history = &mut self.record.history;
            let operation = match command {
                Command::Read => history.begin_read(offset, length),
                _ => history.begin_write(offset, length, command == Command::Zero),
            };
            let force_unit_access = self.options.force_unit_access && command != Command::Read;
            let request = Request { command, offset, length, force_unit_access };
            let ticket = Ticket { due, sent: Instant::now(), operation: operation.clone() };
            connection.send(request, ticket, |payload| history.print(&operation, payload));
        }
        self.flush(tally);
    }

    pub(crate) fn flush(&mut self, tally: &mut Tally) {
        if let Link::Opening { connection, .. } | Link::Open { connection, .. } = &mut self.link
            && let Err(error) = connection.flush()
        {
            self.disconnect(error, tally);
        }
    }

    /// Hangs up. What is still unanswered counts as failed, with no known outcome.
    pub(crate) fn close(mut self, tally: &mut Tally) -> Record {
        if !self.is_idle() {
            self.give_up(nbd::Error::TimedOut(self.options.timeout), tally);
        }
        self.record
    }

    fn next_operation(&mut self, job: &Job, rng: &mut SmallRng) -> Option<(Instant, Command, Range<u64>)> {
        let Link::Open { area, connection } = &self.link else { return None };
        let depth = if self.cursor.is_some() { CONSISTENCY_CHECK_DEPTH } else { self.options.depth };
        if connection.in_flight().len() >= depth {
            return None;
        }
        let (command, bytes) = match job {
            Job::Fill => (Command::Write, area.next(self.cursor?, CONSISTENCY_CHECK_BYTES)),
            Job::ReadBack => {
                (Command::Read, self.record.history.next_written(self.cursor?, CONSISTENCY_CHECK_BYTES))
            }
            Job::Mixed(mix) => {
                self.backlog.front()?;
                let can_zero = connection.export().is_some_and(|export| export.can_zero);
                let command = match mix.draw_command(rng) {
                    Command::Zero if !can_zero => Command::Write,
                    command => command,
                };
                let is_free = |bytes: &Range<u64>| {
                    self.options.overlap
                        || !connection.in_flight().any(|(other, _)| conflicts(other, command, bytes))
                };
                // If every draw collides, something is in flight, and its answer brings us back here.
                let draws = std::iter::repeat_with(|| mix.draw_bytes(*area, self.record.number as u64, rng));
                let bytes = draws.take(32).find(is_free)?;
                return Some((self.backlog.pop_front()?, command, bytes));
            }
        };
        self.cursor = bytes.as_ref().map(|bytes| bytes.end);
        Some((Instant::now(), command, bytes?))
    }

    fn finish_opening(&mut self, tally: &mut Tally) {
        let Link::Opening { connection, .. } = &self.link else { return };
        let Some(export) = connection.export() else { return };
        let uri = self.record.uri.clone();
        let Some(area) = self.options.area.within(export.size) else {
            tally.report.fail(&uri, "the export is smaller than one block");
            return self.link = Link::Lost(StartError::TooSmall(uri));
        };
        let placeholder = Link::Down { since: Instant::now() };
        let Link::Opening { mut connection, .. } = std::mem::replace(&mut self.link, placeholder) else {
            return;
        };
        let history = &mut self.record.history;
        for (request, ticket) in self.replays.drain(..) {
            let operation = ticket.operation.clone();
            if request.command != Command::Read {
                history.replay_write(&operation, request.command == Command::Zero);
            }
            connection.send(request, ticket, |payload| history.print(&operation, payload));
        }
        self.link = Link::Open { area, connection };
    }

    fn disconnect(&mut self, error: nbd::Error, tally: &mut Tally) {
        let since = match self.link {
            Link::Down { since } | Link::Opening { since, .. } => since,
            _ => Instant::now(),
        };
        // The last attempt's own error says more than that time ran out.
        let hopeless = since.elapsed() > self.options.timeout.saturating_sub(STALL);
        if !self.options.reconnect || hopeless || matches!(error, nbd::Error::Protocol(_)) {
            return self.give_up(error, tally);
        }
        if let Link::Open { connection, .. } = std::mem::replace(&mut self.link, Link::Down { since }) {
            tally.report.reconnects += 1;
            self.replays.extend(connection.close());
        }
    }

    fn give_up(&mut self, error: nbd::Error, tally: &mut Tally) {
        let uri = self.record.uri.clone();
        tally.report.fail(&uri, &error);
        let lost = Link::Lost(StartError::Open { uri, source: error });
        if let Link::Open { connection, .. } = std::mem::replace(&mut self.link, lost) {
            self.replays.extend(connection.close());
        }
        tally.report.errors += (self.replays.len() + self.backlog.len()) as u64;
        self.backlog.clear();
        for (request, ticket) in self.replays.drain(..) {
            self.record.abandon(request, &ticket);
        }
    }

    fn oldest_due(&self) -> Option<Instant> {
        let in_flight = match &self.link {
            Link::Open { connection, .. } => connection.in_flight().map(|(_, ticket)| ticket.due).min(),
            _ => self.replays.iter().map(|(_, ticket)| ticket.due).min(),
        };
        in_flight.or(self.backlog.front().copied())
    }
}

fn conflicts(other: &Request, command: Command, bytes: &Range<u64>) -> bool {
    let overlaps = other.offset < bytes.end && bytes.start < other.offset + u64::from(other.length);
    overlaps && (other.command, command) != (Command::Read, Command::Read)
}

impl Record {
    fn answered(
        &mut self,
        request: Request,
        ticket: &Ticket,
        answer: Result<&[u8], Errno>,
        job: &Job,
        tally: &mut Tally,
    ) {
        let now = Instant::now();
        let latency = now - ticket.due;
        tally.report.longest_answer = tally.report.longest_answer.max(now - ticket.sent);
        tally.latencies.record(latency);
        self.waited(latency, tally);
        let Request { command, offset, length, .. } = request;
        match answer {
            Err(errno) => {
                tally
                    .report
                    .fail(&self.uri, format_args!("{command:?} of {length} bytes at {offset}: {errno}"));
                self.abandon(request, ticket);
            }
            Ok(data) if command == Command::Read => {
                tally.report.reads += 1;
                tally.report.read_bytes += u64::from(length);
                if let Err(finding) = self.history.end_read(&ticket.operation, data) {
                    tally.report.violate(self.describe(finding, job));
                }
            }
            Ok(_) => {
                tally.report.writes += 1;
                tally.report.written_bytes += u64::from(length);
                self.history.end_write(&ticket.operation, true);
                if let Some(written) = &mut tally.written {
                    written.push(Written { disk: self.number, bytes: offset..offset + u64::from(length) });
                }
            }
        }
    }

    fn abandon(&mut self, request: Request, ticket: &Ticket) {
        match request.command {
            Command::Read => self.history.abandon_read(&ticket.operation),
            Command::Write | Command::Zero => self.history.end_write(&ticket.operation, false),
        }
    }

    fn waited(&mut self, wait: Duration, tally: &mut Tally) {
        tally.report.longest_stall = tally.report.longest_stall.max(wait);
        tally.latencies.longest = tally.latencies.longest.max(wait);
        if wait >= STALL {
            tally.latencies.stalled_disks.insert(self.number);
            tally.report.stalled_disks += u64::from(!std::mem::replace(&mut self.stalled, true));
        }
    }

    fn describe(&self, Finding { anomaly, offset, found, expected }: Finding, job: &Job) -> Violation {
        let anomaly =
            if anomaly == Anomaly::Stale && matches!(job, Job::ReadBack) { Anomaly::Lost } else { anomaly };
        Violation { anomaly, uri: self.uri.to_string(), offset, found, expected }
    }
}
