//! What the workers count, for metrics and for `paddock status`.
//!
//! Each number is written by one worker only, so counting takes neither a lock nor an atomic read-modify-write.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use paddock_event_loop::Exposition;
use paddock_gateway::Io;
use paddock_membership::Latencies;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::DescriptorEncoder;

const BUCKETS: usize = Latencies::BUCKETS;

#[derive(Debug)]
pub(crate) struct Stats {
    workers: Vec<Arc<WorkerStats>>,
}

#[derive(Debug, Default)]
pub(crate) struct WorkerStats {
    kinds: [KindStats; IoKind::ALL.len()],
    pub(crate) turns: Count,
    /// Requests of busy disks that were throttled in favour of quiet disks.
    pub(crate) throttled_requests: Count,
    pub(crate) open_disks: Count,
    clients: Count,
    held_bytes: Count,
}

#[derive(Debug, Default)]
struct KindStats {
    buckets: [Count; BUCKETS],
    micros: Count,
    bytes: Count,
    errors: Count,
}

/// One reading of a worker's counts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Totals {
    /// Includes block status.
    pub(crate) reads: Total,
    /// Includes zeroing.
    pub(crate) writes: Total,
    pub(crate) latencies: [u64; BUCKETS],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Total {
    pub(crate) operations: u64,
    pub(crate) bytes: u64,
}

/// A number with one writer and any number of readers.
#[derive(Debug, Default)]
pub(crate) struct Count(AtomicU64);

#[derive(Clone, Copy, Debug)]
pub(crate) enum IoKind {
    Read,
    Write,
    Zero,
    Status,
}

impl IoKind {
    const ALL: [(Self, &str); 4] =
        [(Self::Read, "read"), (Self::Write, "write"), (Self::Zero, "zero"), (Self::Status, "status")];

    pub(crate) fn of(io: &Io) -> Self {
        match io {
            Io::Read { .. } => Self::Read,
            Io::Write { .. } => Self::Write,
            Io::Zero { .. } => Self::Zero,
            Io::Status { .. } | Io::Changes { .. } => Self::Status,
        }
    }
}

impl Count {
    pub(crate) fn get(&self) -> u64 {
        self.0.load(Relaxed)
    }

    pub(crate) fn add(&self, amount: u64) {
        self.0.store(self.get() + amount, Relaxed);
    }

    pub(crate) fn set(&self, value: u64) {
        self.0.store(value, Relaxed);
    }
}

impl WorkerStats {
    pub(crate) fn record(&self, kind: IoKind, bytes: u32, latency: Duration, succeeded: bool) {
        let stats = &self.kinds[kind as usize];
        let micros = u64::try_from(latency.as_micros()).expect("a clock reading fits");
        stats.buckets[Latencies::bucket_of(micros)].add(1);
        stats.micros.add(micros);
        if succeeded { stats.bytes.add(bytes.into()) } else { stats.errors.add(1) }
    }

    pub(crate) fn set_gauges(&self, clients: usize, open_disks: usize, held_bytes: usize) {
        self.clients.set(clients as u64);
        self.open_disks.set(open_disks as u64);
        self.held_bytes.set(held_bytes as u64);
    }

    pub(crate) fn totals(&self) -> Totals {
        let sum = |kinds: [IoKind; 2]| {
            let kinds = kinds.map(|kind| &self.kinds[kind as usize]);
            let operations = kinds.iter().flat_map(|kind| &kind.buckets).map(Count::get).sum();
            Total { operations, bytes: kinds.iter().map(|kind| kind.bytes.get()).sum() }
        };
        Totals {
            reads: sum([IoKind::Read, IoKind::Status]),
            writes: sum([IoKind::Write, IoKind::Zero]),
            latencies: std::array::from_fn(|it| self.kinds.iter().map(|kind| kind.buckets[it].get()).sum()),
        }
    }

    fn operations(&self) -> u64 {
        self.kinds.iter().flat_map(|kind| &kind.buckets).map(Count::get).sum()
    }
}

impl Stats {
    pub(crate) fn new(workers: usize) -> Self {
        Self { workers: (0..workers).map(|_| Arc::default()).collect() }
    }

    pub(crate) fn worker(&self, index: usize) -> &Arc<WorkerStats> {
        &self.workers[index]
    }

    fn sum(&self, kind: IoKind, count: impl Fn(&KindStats) -> &Count) -> u64 {
        self.workers.iter().map(|worker| count(&worker.kinds[kind as usize]).get()).sum()
    }

    fn encode_latency(&self, out: &mut Exposition) -> fmt::Result {
        let end = |bucket| {
            if bucket + 1 < BUCKETS { Latencies::end_of(bucket).as_secs_f64() } else { f64::INFINITY }
        };
        let latencies = IoKind::ALL.map(|(kind, name)| {
            let buckets = (0..BUCKETS).map(|it| (end(it), self.sum(kind, |stats| &stats.buckets[it])));
            (name, Duration::from_micros(self.sum(kind, |stats| &stats.micros)), buckets.collect())
        });
        out.histograms(
            "gateway_request_seconds",
            "Time from taking a guest's request to its answer",
            "kind",
            latencies,
        )
    }

    fn by_kind(&self, count: fn(&KindStats) -> &Count) -> [(&'static str, u64); IoKind::ALL.len()] {
        IoKind::ALL.map(|(kind, name)| (name, self.sum(kind, count)))
    }

    /// Leaves out the workers that never started.
    fn by_worker(&self, count: fn(&WorkerStats) -> u64) -> impl Iterator<Item = (usize, u64)> {
        let started = self.workers.iter().enumerate().filter(|(_, worker)| worker.turns.get() > 0);
        started.map(move |(index, worker)| (index, count(worker)))
    }
}

impl Collector for Stats {
    fn encode(&self, encoder: DescriptorEncoder) -> fmt::Result {
        let (mut out, each) = (Exposition(encoder), |count| self.by_worker(count));
        self.encode_latency(&mut out)?;
        out.counters(
            "gateway_bytes",
            "Data that guests read and wrote",
            "kind",
            self.by_kind(|it| &it.bytes),
        )?;
        out.counters("gateway_errors", "Requests that failed", "kind", self.by_kind(|it| &it.errors))?;
        out.counters("gateway_requests", "Requests answered", "worker", each(WorkerStats::operations))?;
        let help = "Requests of busy disks that were throttled in favour of quiet ones";
        out.counters("gateway_throttled_requests", help, "worker", each(|it| it.throttled_requests.get()))?;
        out.counters("gateway_turns", "Turns of the event loop", "worker", each(|it| it.turns.get()))?;
        out.gauges("gateway_disks", "Disks with a client", "worker", each(|it| it.open_disks.get()))?;
        out.gauges("gateway_clients", "Connections to disks", "worker", each(|it| it.clients.get()))?;
        out.gauges("gateway_held_bytes", "Memory held by requests", "worker", each(|it| it.held_bytes.get()))
    }
}
