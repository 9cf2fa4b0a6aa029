//! One disk under load: its connection, its history, and the operations that wait their turn.

use std::collections::VecDeque;
use std::io::ErrorKind;
use std::ops::Range;
use std::time::{Duration, Instant};

use mio::{Registry, Token};
use rand::rngs::SmallRng;

use crate::history::{Finding, History, Operation};
use crate::nbd::{self, Command, Connection, Errno, Request, Uri};
use crate::report::{WorkerStats, Written};
use crate::start::{Options, StartError};
use crate::violation::{Anomaly, Violation};
use crate::workload::{Area, Mix};

const SCAN_BYTES: u64 = 256 << 10;
/// A scan has no schedule to keep, and thousands of disks may be scanned at once, so each keeps few requests
/// in flight.
const SCAN_DEPTH: usize = 4;
const MAX_BACKLOG: usize = 1 << 22;
const STALL_THRESHOLD: Duration = Duration::from_secs(1);

pub(crate) struct Disk {
    pub(crate) record: DiskRecord,
    options: Options,
    link: Link,
    /// The time at which each unsent operation was due. Its kind and offset are drawn only when it is sent.
    backlog: VecDeque<Instant>,
    /// Operations that a lost connection left unanswered.
    replays: Vec<(Request, InFlight)>,
    /// The offset at which a scan continues. `None` once it has finished, or if the job is not a scan.
    cursor: Option<u64>,
    is_scan: bool,
}

/// What is kept of a disk from one load to the next.
pub(crate) struct DiskRecord {
    pub(crate) number: usize,
    pub(crate) uri: Uri,
    pub(crate) history: History,
    pub(crate) stalled: bool,
}

/// `Fill` and `ReadBack` are *scans*: they go through each disk once, from front to back.
#[derive(Clone)]
pub(crate) enum Job {
    Fill,
    Mixed(Mix),
    ReadBack,
}

enum Link {
    Down { since: Instant },
    Opening { since: Instant, connection: Connection<InFlight> },
    Open { area: Area, connection: Connection<InFlight> },
    Lost(StartError),
}

struct InFlight {
    due: Instant,
    sent: Instant,
    operation: Operation,
}

impl Disk {
    pub(crate) fn new(record: DiskRecord, options: Options, job: &Job) -> Self {
        Self {
            record: DiskRecord { stalled: false, ..record },
            options,
            link: Link::Down { since: Instant::now() },
            backlog: VecDeque::new(),
            replays: Vec::new(),
            cursor: match job {
                Job::Fill | Job::ReadBack => Some(0),
                Job::Mixed(_) => None,
            },
            is_scan: !matches!(job, Job::Mixed(_)),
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

    pub(crate) fn enqueue(&mut self, due: Instant, stats: &mut WorkerStats) {
        if self.backlog.len() == MAX_BACKLOG {
            stats.report.fail(&self.record.uri, "too many operations are waiting");
        } else if !matches!(self.link, Link::Lost(_)) {
            self.backlog.push_back(due);
        }
    }

    /// Dials if there is no connection, gives up on a silent server, and accounts for a stall so far.
    pub(crate) fn run_timers(
        &mut self,
        registry: &Registry,
        token: Token,
        now: Instant,
        stats: &mut WorkerStats,
    ) {
        if let Some(due) = self.oldest_due() {
            self.record.waited(now.saturating_duration_since(due), stats);
        }
        let timeout = self.options.timeout;
        let scan_is_stuck = self.is_scan && self.oldest_due().is_some_and(|due| now > due + timeout);
        match self.link {
            Link::Down { since } | Link::Opening { since, .. } if now > since + timeout => {
                self.give_up(nbd::Error::TimedOut(timeout), stats);
            }
            Link::Open { .. } if scan_is_stuck => self.give_up(nbd::Error::TimedOut(timeout), stats),
            Link::Down { since } => match Connection::dial(&self.record.uri, registry, token) {
                Ok(connection) => self.link = Link::Opening { since, connection },
                // The listener's queue is full.
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                Err(error) => self.disconnect(error.into(), stats),
            },
            _ => {}
        }
    }

    /// Takes in what the server sent, and returns how many operations it answered.
    pub(crate) fn receive(&mut self, closed: bool, job: &Job, stats: &mut WorkerStats) -> usize {
        let (Link::Opening { connection, .. } | Link::Open { connection, .. }) = &mut self.link else {
            return 0;
        };
        let mut answers = 0;
        let progress = connection.receive(closed, |request, pending, answer| {
            answers += 1;
            self.record.answered(request, &pending, answer, job, stats);
        });
        match progress {
            Ok(()) => self.finish_opening(stats),
            Err(error) => self.disconnect(error, stats),
        }
        answers
    }

    /// Sends what is due, as far as the queue depth allows.
    pub(crate) fn send(&mut self, job: &Job, rng: &mut SmallRng, stats: &mut WorkerStats) {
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
            let pending = InFlight { due, sent: Instant::now(), operation: operation.clone() };
            connection.send(request, pending, |payload| history.encode(&operation, payload));
        }
        self.flush(stats);
    }

    pub(crate) fn flush(&mut self, stats: &mut WorkerStats) {
        if let Link::Opening { connection, .. } | Link::Open { connection, .. } = &mut self.link
            && let Err(error) = connection.flush()
        {
            self.disconnect(error, stats);
        }
    }

    /// Hangs up. What is still unanswered counts as failed, with no known outcome.
    pub(crate) fn close(mut self, stats: &mut WorkerStats) -> DiskRecord {
        if !self.is_idle() {
            self.give_up(nbd::Error::TimedOut(self.options.timeout), stats);
        }
        self.record
    }

    fn next_operation(&mut self, job: &Job, rng: &mut SmallRng) -> Option<(Instant, Command, Range<u64>)> {
        let Link::Open { area, connection } = &self.link else { return None };
        let depth = if self.cursor.is_some() { SCAN_DEPTH } else { self.options.depth };
        if connection.in_flight().len() >= depth {
            return None;
        }
        let (command, bytes) = match job {
            Job::Fill => (Command::Write, area.next(self.cursor?, SCAN_BYTES)),
            Job::ReadBack => (Command::Read, self.record.history.next_written(self.cursor?, SCAN_BYTES)),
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
                // If every draw collides, some request is in flight, and this is called again when it is
                // answered.
                let draws = std::iter::repeat_with(|| mix.draw_bytes(*area, self.record.number as u64, rng));
                let bytes = draws.take(32).find(is_free)?;
                return Some((self.backlog.pop_front()?, command, bytes));
            }
        };
        self.cursor = bytes.as_ref().map(|bytes| bytes.end);
        Some((Instant::now(), command, bytes?))
    }

    fn finish_opening(&mut self, stats: &mut WorkerStats) {
        let Link::Opening { connection, .. } = &self.link else { return };
        let Some(export) = connection.export() else { return };
        let uri = self.record.uri.clone();
        let Some(area) = self.options.area.within(export.size) else {
            stats.report.fail(&uri, "the export is smaller than one block");
            self.link = Link::Lost(StartError::TooSmall(uri));
            return;
        };
        let placeholder = Link::Down { since: Instant::now() };
        let Link::Opening { mut connection, .. } = std::mem::replace(&mut self.link, placeholder) else {
            return;
        };
        let history = &mut self.record.history;
        for (request, pending) in self.replays.drain(..) {
            let operation = pending.operation.clone();
            if request.command != Command::Read {
                history.replay_write(&operation, request.command == Command::Zero);
            }
            connection.send(request, pending, |payload| history.encode(&operation, payload));
        }
        self.link = Link::Open { area, connection };
    }

    fn disconnect(&mut self, error: nbd::Error, stats: &mut WorkerStats) {
        let since = match self.link {
            Link::Down { since } | Link::Opening { since, .. } => since,
            _ => Instant::now(),
        };
        // Give up a little before the timeout, so that the report has the last attempt's own error, which
        // says more than that time ran out.
        let is_out_of_time = since.elapsed() > self.options.timeout.saturating_sub(STALL_THRESHOLD);
        if !self.options.reconnect || is_out_of_time || matches!(error, nbd::Error::Protocol(_)) {
            return self.give_up(error, stats);
        }
        if let Link::Open { connection, .. } = std::mem::replace(&mut self.link, Link::Down { since }) {
            stats.report.reconnects += 1;
            self.replays.extend(connection.close());
        }
    }

    fn give_up(&mut self, error: nbd::Error, stats: &mut WorkerStats) {
        let uri = self.record.uri.clone();
        stats.report.fail(&uri, &error);
        let lost = Link::Lost(StartError::Open { uri, source: error });
        if let Link::Open { connection, .. } = std::mem::replace(&mut self.link, lost) {
            self.replays.extend(connection.close());
        }
        stats.report.errors += (self.replays.len() + self.backlog.len()) as u64;
        self.backlog.clear();
        for (request, pending) in self.replays.drain(..) {
            self.record.abandon(request, &pending);
        }
    }

    fn oldest_due(&self) -> Option<Instant> {
        let in_flight = match &self.link {
            Link::Open { connection, .. } => connection.in_flight().map(|(_, pending)| pending.due).min(),
            _ => self.replays.iter().map(|(_, pending)| pending.due).min(),
        };
        in_flight.or(self.backlog.front().copied())
    }
}

fn conflicts(other: &Request, command: Command, bytes: &Range<u64>) -> bool {
    let overlaps = other.offset < bytes.end && bytes.start < other.offset + u64::from(other.length);
    overlaps && (other.command, command) != (Command::Read, Command::Read)
}

impl DiskRecord {
    fn answered(
        &mut self,
        request: Request,
        pending: &InFlight,
        answer: Result<&[u8], Errno>,
        job: &Job,
        stats: &mut WorkerStats,
    ) {
        let now = Instant::now();
        let latency = now - pending.due;
        stats.report.longest_answer = stats.report.longest_answer.max(now - pending.sent);
        stats.latencies.record(latency);
        self.waited(latency, stats);
        let Request { command, offset, length, .. } = request;
        match answer {
            Err(errno) => {
                stats
                    .report
                    .fail(&self.uri, format_args!("{command:?} of {length} bytes at {offset}: {errno}"));
                self.abandon(request, pending);
            }
            Ok(data) if command == Command::Read => {
                stats.report.reads += 1;
                stats.report.read_bytes += u64::from(length);
                if let Err(finding) = self.history.end_read(&pending.operation, data) {
                    stats.report.record_violation(self.describe(finding, job));
                }
            }
            Ok(_) => {
                stats.report.writes += 1;
                stats.report.written_bytes += u64::from(length);
                self.history.end_write(&pending.operation, true);
                if let Some(written) = &mut stats.written {
                    written.push(Written { disk: self.number, bytes: offset..offset + u64::from(length) });
                }
            }
        }
    }

    fn abandon(&mut self, request: Request, pending: &InFlight) {
        match request.command {
            Command::Read => self.history.abandon_read(&pending.operation),
            Command::Write | Command::Zero => self.history.end_write(&pending.operation, false),
        }
    }

    fn waited(&mut self, wait: Duration, stats: &mut WorkerStats) {
        stats.report.longest_stall = stats.report.longest_stall.max(wait);
        stats.latencies.longest = stats.latencies.longest.max(wait);
        if wait >= STALL_THRESHOLD {
            stats.latencies.stalled_disks.insert(self.number);
            if !self.stalled {
                self.stalled = true;
                stats.report.stalled_disks += 1;
            }
        }
    }

    fn describe(&self, Finding { anomaly, offset, found, expected }: Finding, job: &Job) -> Violation {
        let anomaly =
            if anomaly == Anomaly::Stale && matches!(job, Job::ReadBack) { Anomaly::Lost } else { anomaly };
        Violation { anomaly, uri: self.uri.to_string(), offset, found, expected }
    }
}
