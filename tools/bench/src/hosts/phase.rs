//! Where the time went in one phase of a run, over all its hosts.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;

use serde::Serialize;

use super::beyond_bare::BeyondBare;
use super::records::{Histogram, Micros};
use super::run::{HostRecords, Run};
use super::watch::{CORE_STATES, ProcessUse, Sample, ThreadTime};

#[derive(Debug, Serialize)]
pub(super) struct Phase {
    name: String,
    seconds: f64,
    operations_per_second: f64,
    requests: Delays,
    /// The longest stall of the median load host.
    median_stall_ms: f64,
    bare_round_trips: Delays,
    bare_quorums: Delays,
    beyond_bare: BeyondBare,
    /// In the order in which half had finished.
    steps: Vec<Step>,
    /// Of the storage hosts, until 90% had finished the last step.
    shares: Shares,
    /// The median node's and the largest.
    memory_mib: (u64, u64),
}

#[derive(Debug, Serialize)]
struct Delays {
    median_ms: f64,
    p99_ms: f64,
    longest_ms: f64,
}

/// When the nodes or load hosts finished something for the last time, in seconds since the phase began.
#[derive(Debug, Serialize)]
struct Step {
    what: &'static str,
    count: usize,
    half: f64,
    ninety_percent: f64,
    last: f64,
    last_host: String,
    /// Of that host's cores, until then.
    its_stolen_percent: f64,
}

/// Percentages are of all the hosts' cores.
#[derive(Debug, Default, Serialize)]
struct Shares {
    seconds: f64,
    /// By kind of thread. `elsewhere` is the kernel's own threads and other programs, such as a tunnel.
    running_percent: BTreeMap<String, f64>,
    iowait_percent: f64,
    stolen_percent: f64,
    idle_percent: f64,
    /// How long threads waited for a core, against their time on one.
    queued_per_run: f64,
    /// For each host and second.
    segments: f64,
    accepted: f64,
    retransmitted: f64,
    /// Of one core, in the node where that is most.
    busiest_control_percent: f64,
}

impl Phase {
    pub(super) fn of(run: &Run, name: &str, span: &Range<Micros>) -> Self {
        let [mut latencies, mut round_trips, mut quorums]: [Histogram; _] = Default::default();
        let (mut stalls, mut memory) = (Vec::new(), BTreeMap::new());
        for host in &run.hosts {
            let guests = host.guests.iter().filter(|it| span.contains(&it.at));
            stalls.extend(guests.clone().map(|it| it.longest_ms).reduce(f64::max));
            for sample in guests {
                latencies.add(&sample.latencies);
            }
            for sample in samples_in(host, span) {
                round_trips.add(&sample.delays.round_trips);
                quorums.add(&sample.delays.quorums);
                for (name, &ProcessUse(.., mib)) in nodes_in(sample) {
                    memory.entry(name).and_modify(|most| *most = mib.max(*most)).or_insert(mib);
                }
            }
        }
        stalls.sort_by(f64::total_cmp);
        let mut memory = Vec::from_iter(memory.into_values());
        memory.sort_unstable();

        let steps = steps(run, span);
        let ninety_percent =
            steps.iter().map(|it| it.ninety_percent).reduce(f64::max).filter(|&it| it >= 1.0);
        let is_early = |it: &&Sample| ninety_percent.is_none_or(|end| seconds(it.at - span.start) <= end);
        let storage = run.hosts.iter().filter(|host| host.stores());
        Self {
            name: name.to_owned(),
            seconds: seconds(span.end - span.start),
            operations_per_second: latencies.count() as f64 / seconds(span.end - span.start),
            requests: Delays { longest_ms: share_of(&stalls, 100), ..Delays::of(&latencies) },
            median_stall_ms: share_of(&stalls, 50),
            bare_round_trips: Delays::of(&round_trips),
            bare_quorums: Delays::of(&quorums),
            beyond_bare: BeyondBare::of(&run.hosts, span),
            shares: Shares::of(storage.map(|host| samples_in(host, span).filter(is_early).collect())),
            steps,
            memory_mib: (share_of(&memory, 50), share_of(&memory, 100)),
        }
    }
}

fn steps(run: &Run, span: &Range<Micros>) -> Vec<Step> {
    let mut ends = BTreeMap::<_, Vec<_>>::new();
    for host in &run.hosts {
        let stalled = host.guests.iter().filter(|it| it.stalled_disks > 0);
        let stalled = Vec::from_iter(stalled.map(|it| (it.at, "load hosts last had a stalled disk")));
        for milestones in host.nodes.iter().chain([&stalled]) {
            let inside = milestones.iter().filter(|(at, _)| span.contains(at));
            for (what, at) in BTreeMap::from_iter(inside.map(|&(at, what)| (what, at))) {
                ends.entry(what).or_default().push((at, host));
            }
        }
    }
    let step = |(what, mut ends): (_, Vec<(Micros, &HostRecords)>)| {
        ends.sort_by_key(|&(at, _)| at);
        let times = Vec::from_iter(ends.iter().map(|(at, _)| seconds(at - span.start)));
        let (last_at, last_host) = ends[ends.len() - 1];
        let its_shares = Shares::of([samples_in(last_host, &(span.start..last_at)).collect()].into_iter());
        Step {
            what,
            count: ends.len(),
            half: share_of(&times, 50),
            ninety_percent: share_of(&times, 90),
            last: share_of(&times, 100),
            last_host: last_host.name.clone(),
            its_stolen_percent: its_shares.stolen_percent,
        }
    };
    let mut steps = Vec::from_iter(ends.into_iter().map(step));
    steps.sort_by(|a, b| a.half.total_cmp(&b.half));
    steps
}

impl Delays {
    fn of(histogram: &Histogram) -> Self {
        let [median_ms, p99_ms, longest_ms] = [50, 99, 100].map(|it| histogram.micros_at(it) as f64 / 1e3);
        Self { median_ms, p99_ms, longest_ms }
    }
}

impl Shares {
    /// Takes each host's samples.
    fn of<'a>(hosts: impl Iterator<Item = Vec<&'a Sample>>) -> Self {
        let (mut kernel, mut running) = (BTreeMap::<&str, f64>::new(), BTreeMap::<String, f64>::new());
        let (mut queued, mut control, mut seconds, mut host_seconds) = (0.0, BTreeMap::new(), 0.0_f64, 0.0);
        for samples in hosts {
            let own_seconds = samples.len() as f64 * super::watch::INTERVAL.as_secs_f64();
            (seconds, host_seconds) = (seconds.max(own_seconds), host_seconds + own_seconds);
            for sample in samples {
                for (name, &count) in &sample.kernel {
                    *kernel.entry(name).or_default() += count as f64;
                }
                for (kind, &ThreadTime(run, wait)) in &sample.threads {
                    *running.entry(kind.clone()).or_default() += run as f64 / 1e3;
                    queued += wait as f64 / 1e3;
                }
                for (name, &ProcessUse(millis, ..)) in nodes_in(sample) {
                    *control.entry(name).or_insert(0) += millis;
                }
            }
        }
        let count = |name| kernel.get(name).copied().unwrap_or(0.0);
        let (all, own): (f64, f64) = (CORE_STATES.map(count).iter().sum(), running.values().sum());
        if all == 0.0 {
            return Self::default();
        }
        let elsewhere = all - count("idle") - count("iowait") - count("steal") - own;
        running.insert("elsewhere".to_owned(), elsewhere.max(0.0));
        Self {
            seconds,
            running_percent: running.into_iter().map(|(kind, ms)| (kind, 100.0 * ms / all)).collect(),
            iowait_percent: 100.0 * count("iowait") / all,
            stolen_percent: 100.0 * count("steal") / all,
            idle_percent: 100.0 * count("idle") / all,
            queued_per_run: queued / own,
            segments: count("OutSegs") / host_seconds,
            accepted: count("PassiveOpens") / host_seconds,
            retransmitted: count("RetransSegs") / host_seconds,
            busiest_control_percent: control.into_values().max().unwrap_or(0) as f64 / 10.0 / seconds,
        }
    }
}

fn samples_in<'a>(host: &'a HostRecords, span: &Range<Micros>) -> impl Iterator<Item = &'a Sample> + use<'a> {
    let span = span.clone();
    host.samples.iter().filter(move |it| span.contains(&it.at))
}

fn nodes_in(sample: &Sample) -> impl Iterator<Item = (&String, &ProcessUse)> {
    sample.processes.iter().filter(|(name, _)| name.starts_with(super::NODE_PREFIX))
}

/// The least of the sorted values that is reached by that share of them.
pub(super) fn share_of<T: Copy + Default>(sorted: &[T], percent: usize) -> T {
    sorted.get((sorted.len() * percent).div_ceil(100).saturating_sub(1)).copied().unwrap_or_default()
}

fn seconds(micros: Micros) -> f64 {
    micros as f64 / 1e6
}

impl fmt::Display for Delays {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "median {:.1} ms, p99 {:.0} ms, longest {:.0} ms",
            self.median_ms, self.p99_ms, self.longest_ms
        )
    }
}

impl fmt::Display for Phase {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { name, seconds, operations_per_second, requests, median_stall_ms, shares, .. } = self;
        writeln!(f, "{name}: {seconds:.1} s, {operations_per_second:.0} operations a second")?;
        writeln!(f, "  requests: {requests}; longest on the median load host {median_stall_ms:.0} ms")?;
        writeln!(f, "  bare round trips: {}", self.bare_round_trips)?;
        writeln!(f, "  bare quorums: {}", self.bare_quorums)?;
        writeln!(f, "  {}", self.beyond_bare)?;
        for Step { what, count, half, ninety_percent, last, last_host, its_stolen_percent } in &self.steps {
            write!(f, "  {count} {what}: half {half:.1} s, 90% {ninety_percent:.1} s, last {last:.1} s")?;
            writeln!(f, ", on {last_host}, of whose cores {its_stolen_percent:.0}% were stolen")?;
        }
        write!(f, "  % of cores in the first {:.1} s:", shares.seconds)?;
        for (kind, percent) in shares.running_percent.iter().filter(|(_, percent)| **percent >= 0.05) {
            write!(f, " {kind} {percent:.1},")?;
        }
        let Shares { iowait_percent, stolen_percent, idle_percent, queued_per_run, .. } = shares;
        writeln!(f, " disk {iowait_percent:.1}, stolen {stolen_percent:.1}, idle {idle_percent:.1}")?;
        write!(f, "  threads waited {queued_per_run:.1} times as long for a core as they ran; ")?;
        writeln!(f, "the busiest control thread took {:.0}% of one", shares.busiest_control_percent)?;
        let Shares { segments, retransmitted, accepted, .. } = shares;
        write!(f, "  each second a host sent {segments:.0} segments, {retransmitted:.0} of them again, ")?;
        writeln!(f, "and accepted {accepted:.0} connections")?;
        writeln!(f, "  memory: the median node {} MiB, the largest {}", self.memory_mib.0, self.memory_mib.1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Micros = 1_000_000;

    /// A host of two cores. Its drives fill one for the first two seconds, and its only node is up at `up_at`.
    fn host(number: i64, up_at: Micros, stolen_millis: u64) -> HostRecords {
        let sample = |nth: Micros| {
            let busy = if nth <= 4 { 500 } else { 0 };
            let kernel = [("user", busy), ("steal", stolen_millis), ("idle", 1000 - busy - stolen_millis)];
            Sample {
                at: nth * SECOND / 2,
                threads: [("drive".to_owned(), ThreadTime(busy * 1000, 0))].into(),
                kernel: kernel.map(|(name, millis)| (name.to_owned(), millis)).into(),
                ..Sample::default()
            }
        };
        let nodes = vec![vec![(-SECOND, "were up"), (up_at, "were up")]];
        HostRecords {
            name: format!("h{number}"),
            samples: (1..20).map(sample).collect(),
            guests: vec![],
            nodes,
        }
    }

    #[test]
    fn the_long_tail_names_its_host_and_does_not_thin_the_shares() {
        let hosts = (1..10).map(|it| host(it, 2 * SECOND, 0)).chain([host(10, 9 * SECOND, 400)]);
        let phase = Phase::of(&Run { hosts: hosts.collect(), ..Run::default() }, "return", &(0..10 * SECOND));

        let text = phase.to_string();
        let tail = "10 were up: half 2.0 s, 90% 2.0 s, last 9.0 s, on h10, of whose cores 40% were stolen";
        assert!(text.contains(tail), "{text}");
        assert!(text.contains("first 2.0 s: drive 50.0, disk 0.0, stolen 4.0, idle 46.0"), "{text}");
    }
}
