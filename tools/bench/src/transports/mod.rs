//! `paddock-bench transports`: the rates of NVMe/TCP against those of NBD on the unix socket, on one disk.

mod clients;

use std::path::Path;
use std::time::{Duration, Instant};
use std::{fmt, io};

use paddock_admin_types::NewAttachment;
use paddock_dev::{Cluster, Lifetime, Options};
use paddock_nvme_client::Controller;
use serde::Serialize;

use self::clients::{Client, Nbd};
use crate::system::Environment;
use crate::{Error, Findings, interrupt, spread};

const DISK_BYTES: u64 = 256 << 20;
const LARGE_BYTES: u32 = 1 << 20;
/// The size of the requests, and how many are in flight.
const SHAPES: [(u32, u16); 4] = [(4096, 1), (4096, 128), (64 << 10, 32), (LARGE_BYTES, 8)];

/// Compare NVMe/TCP with NBD, under native clients. This needs root
#[derive(Debug, clap::Args)]
#[command(after_help = "Example:\n  paddock-bench transports --runs 9")]
pub(crate) struct Args {
    /// Storage nodes, in 3 zones
    #[arg(long, default_value_t = 6)]
    nodes: usize,
    /// How often each load is measured
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u16).range(1..))]
    runs: u16,
    /// How long each measurement lasts
    #[arg(long, default_value = "1s", value_parser = humantime::parse_duration)]
    duration: Duration,
    #[command(flatten)]
    environment: Environment,
}

/// Requests at random places.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
struct Load {
    writes: bool,
    bytes: u32,
    depth: u16,
}

#[derive(Debug, Serialize)]
pub(crate) struct Results(Vec<Run>);

/// Operations a second.
#[derive(Debug, Serialize)]
struct Run {
    load: Load,
    nbd: f64,
    nvme: f64,
}

pub(crate) fn run(args: &Args) -> Result<Results, Error> {
    interrupt::catch()?;
    args.environment.with_scratch(|dir| args.measure(dir))
}

impl Args {
    fn measure(&self, dir: &Path) -> Result<Results, Error> {
        let options = Options { nodes: self.nodes, ..Options::default() };
        let cluster = Cluster::up(dir, self.environment.program()?, &options, Lifetime::Handle)?;
        let admin = cluster.client()?;
        admin.create_disk("vm", DISK_BYTES)?;
        let issued = admin.create_attachment(&NewAttachment::writer("vm", "g1", ""))?;
        let measure = |load: Load, is_nvme_first: bool| {
            let nbd = || load.rate(&mut Nbd::open(admin.socket(), &issued.export)?, self.duration);
            let nvme = || {
                load.rate(
                    &mut Controller::connect(&issued.portal, &issued.nqn).map_err(io::Error::other)?,
                    self.duration,
                )
            };
            Ok(if is_nvme_first {
                Run { load, nvme: nvme()?, nbd: nbd()? }
            } else {
                Run { load, nbd: nbd()?, nvme: nvme()? }
            })
        };
        Nbd::open(admin.socket(), &issued.export)
            .and_then(|mut nbd| fill(&mut nbd))
            .map_err(Error::Transport)?;
        let mut runs = Vec::new();
        for run in 0..self.runs {
            for load in Load::all() {
                interrupt::sleep(Duration::from_millis(100))?;
                runs.push(measure(load, run % 2 == 0).map_err(Error::Transport)?);
            }
        }
        Ok(Results(runs))
    }
}

impl Load {
    fn all() -> impl Iterator<Item = Self> {
        SHAPES
            .into_iter()
            .flat_map(|(bytes, depth)| [true, false].map(|writes| Self { writes, bytes, depth }))
    }

    fn rate(self, client: &mut impl Client, duration: Duration) -> io::Result<f64> {
        let (mut data, mut offsets) = (vec![1; self.bytes as usize], vec![0; self.depth.into()]);
        let (mut idle, mut done, started) = (Vec::from_iter(0..self.depth), 0, Instant::now());
        loop {
            while started.elapsed() < duration
                && let Some(id) = idle.pop()
            {
                let offset =
                    rand::random_range(0..DISK_BYTES / u64::from(self.bytes)) * u64::from(self.bytes);
                offsets[usize::from(id)] = offset;
                if self.writes {
                    client.write(id, offset, marked(&mut data, offset))?;
                } else {
                    client.read(id, offset, self.bytes)?;
                }
            }
            if idle.len() == offsets.len() {
                return Ok(f64::from(done) / started.elapsed().as_secs_f64());
            }
            let (id, read) = client.complete(if self.writes { 0 } else { data.len() })?;
            if !self.writes && read != marked(&mut data, offsets[usize::from(id)]) {
                return Err(io::Error::other("a read has returned the wrong data"));
            }
            idle.push(id);
            done += 1;
        }
    }
}

fn fill(client: &mut impl Client) -> io::Result<()> {
    let mut data = vec![1; LARGE_BYTES as usize];
    for offset in (0..DISK_BYTES).step_by(data.len()) {
        client.write(0, offset, marked(&mut data, offset))?;
        client.complete(0)?;
    }
    Ok(())
}

/// Starts each block with its own offset on the disk.
fn marked(data: &mut [u8], offset: u64) -> &[u8] {
    for (block, offset) in data.chunks_mut(4096).zip((offset..).step_by(4096)) {
        block[..8].copy_from_slice(&offset.to_le_bytes());
    }
    data
}

impl Findings for Results {}

impl fmt::Display for Results {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let row = |load: Load| {
            let runs = || self.0.iter().filter(move |run| run.load == load);
            let kind = if load.writes { "writes" } else { "reads" };
            vec![
                format!("{} KiB {kind}, depth {}", load.bytes >> 10, load.depth),
                spread(runs().map(|run| run.nbd), 0),
                spread(runs().map(|run| run.nvme), 0),
                spread(runs().map(|run| 100.0 * run.nvme / run.nbd), 0),
            ]
        };
        let header = ["median (range)", "NBD, ops/s", "NVMe/TCP", "% of NBD"];
        write!(f, "{}", crate::table(1, &header, Load::all().map(row)).trim_fmt())
    }
}
