//! One load host's guests, which run through all the events of a benchmark and check every answer.

use std::time::Duration;

use paddock_load::units::milliseconds;
use paddock_load::{Disks, Pace, Report, Workload};
use serde::{Deserialize, Serialize};

use super::records::{Histogram, Micros, Records, now};
use crate::error::Error;
use crate::load::Guests;
use crate::{interrupt, trace};

pub(super) const INTERVAL: Duration = Duration::from_millis(250);
/// Sixteen objects give a disk data in all of its slots.
const SPAN_BYTES: u64 = 64 << 20;

#[derive(Debug, clap::Args)]
pub(super) struct Args {
    /// How many disks
    pub(super) count: u32,
    /// Operations a second over all of them [default: as many as they answer]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    rate: Option<u32>,
    /// How long the load runs, unless `end-load` comes first
    #[arg(long, default_value = "1h", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// Write the disks once beforehand, and read all back afterwards
    #[arg(long)]
    fill: bool,
    #[command(flatten)]
    guests: Guests,
}

/// The operations answered in the interval that ends `at`. Latencies count from when each was due.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Sample {
    pub(super) at: Micros,
    pub(super) latencies: Histogram,
    /// Counts the operations that are still waiting too.
    pub(super) longest_ms: f64,
    /// The most by which the generator itself was late.
    pub(super) lag_ms: f64,
    /// The disks on which an operation has waited for a second or more.
    pub(super) stalled_disks: usize,
}

pub(super) fn run(args: &Args, mut disks: Disks, mut records: Records) -> Result<Report, Error> {
    interrupt::catch()?;
    disks.options = args.guests.options(SPAN_BYTES);
    if args.fill {
        trace::prepare("filling", disks.start_fill()?)?;
    }
    let pace = args.rate.map_or(Pace::Peak, |rate| Pace::PerSecond(rate.into()));
    let mix = args.guests.mix.clone();
    let load = disks.start(&Workload { pace, mix, duration: args.duration, seed: rand::random() })?;
    while !load.is_finished() && interrupt::sleep(INTERVAL).is_ok() {
        let (taken, mut latencies) = (load.take_latencies(), Histogram::default());
        for (micros, count) in taken.counts_by_micros() {
            latencies.record(micros, count);
        }
        records.add(&Sample {
            at: now(),
            latencies,
            longest_ms: milliseconds(taken.longest),
            lag_ms: milliseconds(taken.generator_lag(1.0)),
            stalled_disks: taken.stalled_disks.len(),
        })?;
    }
    let mut report = load.stop();
    if args.fill {
        report.add(&disks.read_back()?);
    }
    Ok(report)
}
