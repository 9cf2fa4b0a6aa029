//! `paddock-bench restarts`: how long guests wait while their gateway is upgraded, or crashes.

use std::fmt;
use std::io::{self, BufRead, BufReader, Write};
use std::path::Path;
use std::process::{Child, ChildStdout, Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use clap::ValueEnum;
use serde::Serialize;

use crate::native::{self, Address, Load};
use crate::system::{Environment, Paddock, Shape};
use crate::transports::Interface;
use crate::{Error, Findings, interrupt, spread};

const GATEWAY: &str = "g1";
const DISK_BYTES: u64 = 8 << 20;
const RUN: Duration = Duration::from_secs(3);
/// Of each disk, but for one on each interface, which has 8 requests in flight at all times.
const REQUESTS_PER_SECOND: u32 = 50;
/// The package's `RestartSec`.
const RESTART_DELAY: Duration = Duration::from_millis(50);

/// Upgrade and kill a gateway under QEMU, and under native clients of each interface. This needs root
#[derive(Debug, clap::Args)]
#[command(after_help = "Example:\n  paddock-bench restarts --runs 9 --disks 50")]
pub(crate) struct Args {
    /// Storage nodes, in 5 zones
    #[arg(long, default_value_t = 15, value_parser = clap::value_parser!(u16).range(5..))]
    nodes: u16,
    /// Disks for each of the four kinds of client
    #[arg(long, default_value_t = 40, value_parser = clap::value_parser!(u16).range(2..))]
    disks: u16,
    /// How often each event happens
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u16).range(1..))]
    runs: u16,
    /// Only these events [default: all]
    #[arg(long, value_delimiter = ',', value_name = "LIST")]
    events: Vec<Event>,
    #[command(flatten)]
    environment: Environment,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ValueEnum, strum::Display)]
#[serde(rename_all = "kebab-case")]
#[strum(serialize_all = "kebab-case")]
enum Event {
    Calm,
    Upgrade,
    /// The native clients do not reconnect, and so sit this one out
    Crash,
}

#[derive(Debug, Serialize)]
pub(crate) struct Results(Vec<Run>);

/// The longest request of any disk.
#[derive(Debug, Serialize)]
struct Run {
    event: Event,
    qemu_ms: f64,
    /// On NBD, vhost-user-blk and NVMe/TCP.
    native_ms: Vec<f64>,
}

/// QEMU's own NBD client.
struct Qemu {
    child: Child,
    output: BufReader<ChildStdout>,
}

pub(crate) fn run(args: &Args) -> Result<Results, Error> {
    interrupt::catch()?;
    args.environment.with_scratch(|dir| args.measure(dir))
}

impl Args {
    fn measure(&self, dir: &Path) -> Result<Results, Error> {
        let shape =
            Shape { nodes: self.nodes.into(), zones: 5, gateways: 1, disks: 0, disk_bytes: DISK_BYTES };
        let paddock = Paddock::up(dir, &self.environment, shape)?;
        paddock.offer_vhost()?;
        let names = |kind: usize| (0..self.disks).map(move |number| format!("vm-{kind}-{number}"));
        for name in (0..4).flat_map(names) {
            paddock.run(&format!("disk create {name} {DISK_BYTES}"))?;
        }
        let mut natives = Vec::new();
        for (kind, interface) in [Interface::Nbd, Interface::Vhost, Interface::Nvme].into_iter().enumerate() {
            let disks =
                names(kind).map(|it| interface.address(&paddock, &it)).collect::<Result<Vec<_>, _>>()?;
            native::fill(&disks, DISK_BYTES).map_err(Error::Transport)?;
            natives.push(disks);
        }
        let socket = paddock.cluster().manifest()?.gateways.remove(0).socket;
        let qemus = names(3).map(|name| Qemu::open(&socket, &name)).collect::<Result<Vec<_>, _>>();
        let (mut qemus, mut runs) = (qemus.map_err(Error::Transport)?, Vec::new());
        let events = if self.events.is_empty() { Event::value_variants() } else { &self.events };
        for &event in events.iter().cycle().take(events.len() * usize::from(self.runs)) {
            let natives = if event == Event::Crash { &[] } else { &natives[..] };
            paddock.run("wait")?;
            runs.push(event.measure(&paddock, &mut qemus, natives)?);
        }
        Ok(Results(runs))
    }
}

impl Event {
    fn measure(self, paddock: &Paddock, qemus: &mut [Qemu], natives: &[Vec<Address>]) -> Result<Run, Error> {
        let is_over = &AtomicBool::new(false);
        let paced = Load { depth: 1, per_second: Some(REQUESTS_PER_SECOND), ..Load::SKEWED };
        thread::scope(|scope| {
            let qemus =
                Vec::from_iter(qemus.iter_mut().map(|it| scope.spawn(move || it.work_until(is_over))));
            let natives = Vec::from_iter(natives.iter().map(|disks| {
                [(Load { depth: 8, ..Load::SKEWED }, &disks[..1]), (paced, &disks[1..])].map(
                    |(load, disks)| {
                        let goes_on = move |_, _| !is_over.load(Ordering::Relaxed);
                        scope.spawn(move || Ok(load.run_while(disks, DISK_BYTES, goes_on)?.longest_ms))
                    },
                )
            }));
            let outcome = interrupt::sleep(RUN / 2)
                .and_then(|()| self.cause(paddock))
                .and_then(|()| interrupt::sleep(RUN / 2));
            is_over.store(true, Ordering::Relaxed);
            outcome?;
            Ok(Run {
                event: self,
                qemu_ms: longest(qemus)?,
                native_ms: natives.into_iter().map(longest).collect::<Result<_, _>>()?,
            })
        })
    }

    fn cause(self, paddock: &Paddock) -> Result<(), Error> {
        match self {
            Self::Calm => {}
            Self::Upgrade => paddock.cluster().restart(&[GATEWAY])?,
            Self::Crash => {
                paddock.cluster().kill(&[GATEWAY])?;
                thread::sleep(RESTART_DELAY);
                paddock.cluster().start(&[GATEWAY])?;
            }
        }
        Ok(())
    }
}

fn longest<'a>(
    threads: impl IntoIterator<Item = thread::ScopedJoinHandle<'a, io::Result<f64>>>,
) -> Result<f64, Error> {
    let mut all = threads.into_iter().map(|it| it.join().expect("a generator does not panic"));
    all.try_fold(0.0, |most: f64, it| it.map(|it| most.max(it))).map_err(Error::Transport)
}

impl Qemu {
    fn open(socket: &Path, disk: &str) -> io::Result<Self> {
        let options = format!(
            "driver=nbd,server.type=unix,server.path={},export={disk},reconnect-delay=60",
            socket.display()
        );
        let mut command = Command::new("qemu-io");
        let mut child =
            command.args(["--image-opts", &options]).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        let mut qemu = Self { output: BufReader::new(child.stdout.take().expect("it is piped")), child };
        qemu.await_prompt().map(|()| qemu)
    }

    /// Writes blocks, and checks each at once. Returns the longest request, in milliseconds.
    fn work_until(&mut self, is_over: &AtomicBool) -> io::Result<f64> {
        let mut longest = Duration::ZERO;
        while !is_over.load(Ordering::Relaxed) {
            let (pattern, offset) = (rand::random::<u8>(), rand::random_range(0..DISK_BYTES / 4096) * 4096);
            for verb in ["write", "read"] {
                thread::sleep(Duration::from_secs(1) / REQUESTS_PER_SECOND);
                let (began, line) = (Instant::now(), format!("{verb} -q -P {pattern} {offset} 4k\n"));
                self.child.stdin.as_ref().expect("it is piped").write_all(line.as_bytes())?;
                self.await_prompt()?;
                longest = longest.max(began.elapsed());
            }
        }
        Ok(longest.as_secs_f64() * 1e3)
    }

    /// A quiet command prints something only if it fails.
    fn await_prompt(&mut self) -> io::Result<()> {
        let mut printed = Vec::new();
        self.output.read_until(b'>', &mut printed)?;
        match String::from_utf8_lossy(&printed).trim() {
            "qemu-io>" => Ok(()),
            other => Err(io::Error::other(format!("qemu-io has failed: {other}"))),
        }
    }
}

impl Drop for Qemu {
    fn drop(&mut self) {
        _ = self.child.kill();
        _ = self.child.wait();
    }
}

impl Findings for Results {}

impl fmt::Display for Results {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let row = |&event: &Event| {
            let runs = || self.0.iter().filter(move |run| run.event == event);
            let native = (0..runs().next()?.native_ms.len())
                .map(|kind| spread(runs().map(|run| run.native_ms[kind]), 0));
            Some(
                [event.to_string(), spread(runs().map(|run| run.qemu_ms), 0)]
                    .into_iter()
                    .chain(native)
                    .collect(),
            )
        };
        let header =
            ["longest request, ms: median (range)", "QEMU on NBD", "NBD", "vhost-user-blk", "NVMe/TCP"];
        write!(f, "{}", crate::table(1, &header, Event::value_variants().iter().filter_map(row)).trim_fmt())
    }
}
