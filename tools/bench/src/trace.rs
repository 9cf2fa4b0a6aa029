//! Watches a load: its latency over time, and what was done to the cluster meanwhile.

use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

use indicatif::ProgressBar;
use paddock_load::units::milliseconds;
use paddock_load::{Disks, Latencies, Load, Mix, Pace, Report, Workload};
use serde::Serialize;

use crate::{Error, interrupt};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(200);
pub(crate) const WARM_UP: Duration = Duration::from_secs(1);

/// Latencies count from when each operation was due.
#[derive(Debug, Serialize)]
pub(crate) struct Trace {
    pub(crate) seconds: f64,
    pub(crate) operations_per_second: f64,
    pub(crate) p50_ms: f64,
    pub(crate) p99_ms: f64,
    pub(crate) p999_ms: f64,
    /// How late the generator itself was. Latencies near this say more about the machine than the system.
    pub(crate) generator_lag_p999_ms: f64,
    pub(crate) generator_lag_max_ms: f64,
    #[serde(flatten)]
    pub(crate) report: Report,
    pub(crate) annotations: Vec<Annotation>,
    pub(crate) samples: Vec<Sample>,
}

/// The operations answered in the interval that ends at `seconds`.
#[derive(Debug, Serialize)]
pub(crate) struct Sample {
    pub(crate) seconds: f64,
    pub(crate) operations: u64,
    pub(crate) p50_ms: f64,
    /// Counts the operations that are still waiting too.
    pub(crate) max_ms: f64,
}

#[derive(Debug, Serialize)]
pub(crate) struct Annotation {
    pub(crate) seconds: f64,
    pub(crate) label: &'static str,
}

/// Lets a scenario reach its running load, and label moments for the plot.
pub(crate) struct Recorder<'a> {
    pub(crate) load: &'a Load<'a>,
    start: Instant,
    annotations: Vec<Annotation>,
}

impl Recorder<'_> {
    pub(crate) fn annotate(&mut self, label: &'static str) {
        self.annotations.push(Annotation { seconds: seconds_since(self.start), label });
    }
}

impl Trace {
    /// Runs the workload for as long as `script` takes, and then until all that fell due is answered.
    pub(crate) fn record<T>(
        title: &str,
        load: Load<'_>,
        script: impl FnOnce(&mut Recorder<'_>) -> Result<T, Error>,
    ) -> Result<(Self, T), Error> {
        let start = Instant::now();
        let mut recorder = Recorder { load: &load, start, annotations: Vec::new() };
        let (outcome, (samples, latencies)) = thread::scope(|scope| {
            let (running, ended) = mpsc::channel();
            let sampler = scope.spawn(|| sample(title, &load, start, ended));
            let outcome = script(&mut recorder).and_then(|outcome| {
                load.wind_down();
                interrupt::until("the load has ended", || Ok(load.is_finished())).map(|()| outcome)
            });
            drop(running);
            (outcome, sampler.join().expect("sampling does not panic"))
        });
        let (outcome, annotations, seconds) = (outcome?, recorder.annotations, seconds_since(start));
        let trace = Self {
            seconds,
            operations_per_second: (latencies.count() as f64 / seconds).round(),
            p50_ms: milliseconds(latencies.latency(0.5)),
            p99_ms: milliseconds(latencies.latency(0.99)),
            p999_ms: milliseconds(latencies.latency(0.999)),
            generator_lag_p999_ms: milliseconds(latencies.generator_lag(0.999)),
            generator_lag_max_ms: milliseconds(latencies.generator_lag(1.0)),
            report: load.finish(),
            annotations,
            samples,
        };
        Ok((trace, outcome))
    }

    /// The last thing that was done before the longest wait began.
    pub(crate) fn before_longest_stall(&self) -> Option<&'static str> {
        let worst = self.samples.iter().max_by(|a, b| a.max_ms.total_cmp(&b.max_ms))?;
        let began = worst.seconds - worst.max_ms / 1e3;
        self.annotations.iter().rfind(|it| it.seconds <= began).map(|it| it.label)
    }

    pub(crate) fn longest_stall_ms(&self) -> f64 {
        milliseconds(self.report.longest_stall)
    }
}

fn sample(title: &str, load: &Load<'_>, start: Instant, ended: Receiver<()>) -> (Vec<Sample>, Latencies) {
    let (mut samples, mut all) = (Vec::new(), Latencies::default());
    let spinner = ProgressBar::new_spinner();
    loop {
        let is_last = ended.recv_timeout(SAMPLE_INTERVAL) != Err(RecvTimeoutError::Timeout);
        let latencies = load.take_latencies();
        all.add(&latencies);
        let sample = Sample {
            seconds: seconds_since(start),
            operations: latencies.count(),
            p50_ms: milliseconds(latencies.latency(0.5)),
            max_ms: milliseconds(latencies.longest),
        };
        let (report, rate) = (load.report(), sample.operations as f64 / SAMPLE_INTERVAL.as_secs_f64());
        spinner.set_message(format!(
            "{title}: {:.0} s, {rate:.0} ops/s, p99.9 {:.1?}, longest stall {:.1?}, {} errors, {} wrong",
            sample.seconds,
            all.latency(0.999),
            report.longest_stall,
            report.errors,
            report.violation_count(),
        ));
        spinner.tick();
        samples.push(sample);
        if is_last {
            spinner.finish_and_clear();
            return (samples, all);
        }
    }
}

fn seconds_since(start: Instant) -> f64 {
    start.elapsed().as_millis() as f64 / 1e3
}

/// Shows a load's progress until it ends by itself.
pub(crate) fn follow(title: &str, load: Load<'_>) -> Result<Trace, Error> {
    let wait = |recorder: &mut Recorder<'_>| {
        while !recorder.load.is_finished() {
            interrupt::sleep(Duration::from_millis(20))?;
        }
        Ok(())
    };
    Trace::record(title, load, wait).map(|(trace, ())| trace)
}

/// Runs a step that prepares a benchmark, which is pointless unless that step is clean.
pub(crate) fn prepare(phase: &'static str, load: Load<'_>) -> Result<Trace, Error> {
    let trace = follow(phase, load)?;
    if trace.report.is_clean() { Ok(trace) } else { Err(Error::Load { phase, report: trace.report.into() }) }
}

/// The most operations a second that the disks answer, in a closed loop.
pub(crate) fn peak(disks: &mut Disks, mix: &Mix, duration: Duration) -> Result<f64, Error> {
    let workload = Workload { pace: Pace::Peak, mix: mix.clone(), duration, seed: 0 };
    Ok(prepare("finding the peak", disks.start(&workload)?)?.operations_per_second)
}
