//! Measures one step of a phase: what the guests saw, how the work progressed, and where the time went.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use paddock_load::units::milliseconds;
use serde::Serialize;

use super::cores::Cores;
use crate::slow_drives::Usage;
use crate::system::{MIB, Paddock, Role, System, gauge, process};
use crate::threads::{Kind, ThreadTimes};
use crate::waits::{Watch, while_repeating};
use crate::{Error, median_and_max};

const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);
const MILESTONES: [f64; 3] = [0.5, 0.9, 1.0];

#[derive(Clone, Copy)]
pub(super) struct Meter<'a> {
    pub(super) paddock: &'a Paddock,
    pub(super) cores: &'a Cores,
    pub(super) watch: &'a Watch<'a>,
}

/// What share of a step's work is done, or `None` if the cluster does not say.
pub(super) type Progress<'a> = &'a (dyn Fn() -> Option<f64> + Sync);

#[derive(Debug, Serialize)]
pub(super) struct Step {
    pub(super) name: &'static str,
    pub(super) seconds: f64,
    pub(super) epochs: u64,
    pub(super) stall_ms: f64,
    /// Leaves out what a request had waited before the step began.
    pub(super) stall_within_ms: f64,
    pub(super) p50_ms: f64,
    pub(super) p99_ms: f64,
    /// The most by which the load's generator was late itself.
    pub(super) lag_ms: f64,
    /// When half of the work, 90% and all of it was done.
    pub(super) milestone_seconds: [Option<f64>; 3],
    pub(super) cpu_seconds: BTreeMap<Kind, f64>,
    pub(super) busiest_control_seconds: f64,
    /// Shares of the time of the nodes' cores.
    pub(super) kernel: f64,
    pub(super) idle: f64,
    /// Empty unless the drives are slow.
    pub(super) drives: BTreeMap<String, Usage>,
    /// The median and the largest of the running processes' peaks.
    pub(super) nodes_mib: (f64, f64),
    pub(super) gateways_mib: (f64, f64),
}

impl Meter<'_> {
    pub(super) fn measure<T>(
        self,
        name: &'static str,
        progress: Progress<'_>,
        action: impl FnOnce() -> Result<T, Error>,
    ) -> Result<(Step, T), Error> {
        let Self { paddock, cores, watch } = self;
        let metrics = paddock.cluster().manifest()?.first_gateway().metrics.clone();
        let epoch = || gauge(&metrics, "paddock_epoch");
        let threads = || Ok::<_, Error>(ThreadTimes::of(&paddock.cluster().manifest()?));
        let drives = || paddock.slow_drives.as_ref().map(|drives| drives.read());
        let (epoch_before, threads_before) = (epoch()?, threads()?);
        let (drives_before, ticks_before, began) = (drives(), cores.ticks_of_nodes(), Instant::now());

        let mut milestone_seconds = [None; 3];
        let look = || {
            let Some(done) = milestone_seconds[2].is_none().then(progress).flatten() else { return };
            for (reached, _) in milestone_seconds.iter_mut().zip(MILESTONES).filter(|(_, it)| done >= *it) {
                reached.get_or_insert(began.elapsed().as_secs_f64());
            }
        };
        let outcome = while_repeating(PROGRESS_INTERVAL, look, action)?;

        let (seconds, ticks, waits) = (began.elapsed().as_secs_f64(), cores.ticks_of_nodes(), watch.take());
        let drives = drives().zip(drives_before).map(|(now, then)| now.since(&then)).unwrap_or_default();
        let (threads, members) = (threads()?, paddock.members()?);
        let share = |ticks_of_kind: u64| ticks_of_kind as f64 / (ticks.all - ticks_before.all).max(1) as f64;
        let control = threads.each_since(&threads_before).filter(|&(kind, _)| kind == Kind::Control);
        let memory = |of_gateways: bool| {
            let members = members.iter().filter(|it| (it.role == Role::Gateway) == of_gateways);
            median_and_max(members.map(|it| process::peak_memory_bytes(it.pid) as f64 / MIB).collect())
        };
        let cpu_times = threads.sums_since(&threads_before).into_iter();
        let step = Step {
            name,
            seconds,
            epochs: epoch()? - epoch_before,
            stall_ms: milliseconds(waits.latencies.longest),
            stall_within_ms: milliseconds(waits.longest_since(began)),
            p50_ms: milliseconds(waits.latencies.latency(0.5)),
            p99_ms: milliseconds(waits.latencies.latency(0.99)),
            lag_ms: milliseconds(waits.latencies.generator_lag(1.0)),
            milestone_seconds,
            cpu_seconds: cpu_times.map(|(kind, time)| (kind, time.as_secs_f64())).collect(),
            busiest_control_seconds: control.map(|(_, time)| time.as_secs_f64()).fold(0.0, f64::max),
            kernel: share(ticks.kernel.saturating_sub(ticks_before.kernel)),
            idle: share(ticks.idle.saturating_sub(ticks_before.idle)),
            drives,
            nodes_mib: memory(false),
            gateways_mib: memory(true),
        };
        Ok((step, outcome))
    }
}
