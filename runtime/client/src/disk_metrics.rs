//! Each disk's figures as Prometheus metrics. A gateway serves its own, and the admin API those of all gateways.

use std::fmt;
use std::sync::{Arc, Mutex};

use paddock_event_loop::{Clock, escape_label};
use paddock_figures::{Figures, Ledger};
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;

/// A name, its help, what a unit of the figure is in the metric's, and the figure.
type Counter = (&'static str, &'static str, f64, fn(&Figures) -> u64);

const COUNTERS: [Counter; 8] = [
    ("disk_reads", "Answered reads", 1.0, |it| it.totals.reads.operations),
    ("disk_writes", "Answered writes and discards", 1.0, |it| it.totals.writes.operations),
    ("disk_read_bytes", "Data that was read", 1.0, |it| it.totals.reads.bytes),
    ("disk_written_bytes", "Data that was written", 1.0, |it| it.totals.writes.bytes),
    ("disk_read_seconds", "The sum of the reads' latencies", 1e-6, |it| it.totals.reads.micros),
    ("disk_write_seconds", "The sum of the writes' latencies", 1e-6, |it| it.totals.writes.micros),
    ("disk_limited_seconds", "Time in which its limits held it back", 1e-6, |it| it.totals.limited_micros),
    ("disk_errors", "Requests that failed", 1.0, |it| it.totals.errors),
];

/// The values of the labels `disk`, `project` and `host`, with that disk's figures at that host.
pub type DiskSeries<'a> = ([&'a str; 3], Figures);

#[expect(clippy::cast_precision_loss, reason = "Prometheus keeps every value as a float")]
pub fn encode_disk_metrics(out: &mut DescriptorEncoder<'_>, disks: &[DiskSeries<'_>]) -> fmt::Result {
    let labelled = Vec::from_iter(disks.iter().map(|&([disk, project, host], ref figures)| {
        ([("disk", disk.to_owned()), ("project", escape_label(project)), ("host", host.to_owned())], figures)
    }));
    for (name, help, unit, value) in COUNTERS {
        let mut family = out.encode_descriptor(name, help, None, MetricType::Counter)?;
        for (labels, figures) in &labelled {
            family
                .encode_family(labels)?
                .encode_counter::<NoLabelSet, _, u64>(&(value(figures) as f64 * unit), None)?;
        }
    }
    let help = "The longest that a request has taken or waited in the last minute or two";
    let mut family = out.encode_descriptor("disk_longest_stall_seconds", help, None, MetricType::Gauge)?;
    labelled.iter().try_for_each(|(labels, figures)| {
        family.encode_family(labels)?.encode_gauge(&(figures.recent_stall_micros as f64 * 1e-6))
    })
}

#[derive(Debug)]
pub(crate) struct OwnDisks {
    pub(crate) host: String,
    pub(crate) clock: Clock,
    pub(crate) ledger: Arc<Mutex<Ledger>>,
}

impl Collector for OwnDisks {
    fn encode(&self, mut out: DescriptorEncoder<'_>) -> fmt::Result {
        // The workers need the lock, so it is not held while the text is made.
        let ledger = self.ledger.lock().expect("a panic ends the process");
        let disks = Vec::from_iter(ledger.figures(self.clock.now()).map(|(disk, it)| (disk.clone(), it)));
        drop(ledger);
        let series = disks.iter().map(|(disk, it)| ([&*disk.name, &disk.project, &self.host], *it));
        encode_disk_metrics(&mut out, &Vec::from_iter(series))
    }
}
