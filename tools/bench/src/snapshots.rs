//! `paddock-bench snapshots`: what a long chain costs a reader, and how many clones of one image load the nodes.

use std::fmt;
use std::path::Path;
use std::sync::Barrier;
use std::thread;
use std::time::Duration;

use paddock_load::{Client, Disks, Uri};
use paddock_units::parse_size;
use rand::{Rng, RngCore};
use serde::Serialize;

use crate::fio::Job;
use crate::system::{BLOCK_BYTES, Environment, OBJECT_BYTES, Paddock, Shape, System, disk_name, in_parallel};
use crate::{Error, Findings, interrupt, spread, trace};

const JOBS: [Job; 3] = [Job::ReadLatency, Job::ReadOneDisk, Job::ReadStream];
/// Between two snapshots, every object gets this many writes of this size. So every layer has every object.
const WRITES_PER_OBJECT: usize = 8;
const WRITE_BYTES: usize = 32 << 10;
/// A clone reads every object in this many places, and this much in each.
const READS_PER_OBJECT: u64 = 16;
const READ_BYTES: u32 = 32 << 10;

/// Read a chain of snapshots beside a plain disk, and one image through many clones at once
#[derive(Debug, clap::Args)]
#[command(after_help = "Example:\n  paddock-bench snapshots --snapshots 100 --clones 500")]
pub(crate) struct Args {
    /// How long the chain is
    #[arg(long, default_value_t = 32)]
    snapshots: u32,
    /// How many clones read their image at once
    #[arg(long, default_value_t = 200, value_parser = clap::value_parser!(u16).range(1..))]
    clones: u16,
    /// Storage nodes for the clones, in 3 zones
    #[arg(long, default_value_t = 30)]
    nodes: usize,
    /// How many images are read, one after the other
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..))]
    images: u16,
    /// How often each fio job runs on each disk; many short runs even out a busy machine
    #[arg(long, default_value_t = 11, value_parser = clap::value_parser!(u16).range(1..))]
    runs: u16,
    /// How long each fio job runs
    #[arg(long, default_value = "500ms", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// The size of each disk and image, which is filled beforehand
    #[arg(long, default_value = "64M", value_parser = parse_size)]
    disk_size: u64,
    #[command(flatten)]
    environment: Environment,
}

#[derive(Debug, Serialize)]
pub(crate) struct Results {
    chain: Vec<Pair>,
    /// For each image, how many reads of it each node served. Reads of the clones' own slots carry no data,
    /// and are left out.
    image_reads: Vec<Vec<u64>>,
}

/// Operations a second of one job on both disks, back to back.
#[derive(Debug, Serialize)]
struct Pair {
    job: Job,
    plain: f64,
    chain: f64,
}

pub(crate) fn run(args: &Args) -> Result<Results, Error> {
    interrupt::catch()?;
    Ok(Results {
        chain: args.environment.with_scratch(|dir| args.read_chain(dir))?,
        image_reads: args.environment.with_scratch(|dir| args.read_clones(dir))?,
    })
}

impl Args {
    fn read_chain(&self, dir: &Path) -> Result<Vec<Pair>, Error> {
        // On three nodes, both disks have the same replicas.
        let (paddock, disks) = self.filled(dir, 3, 2)?;
        let mut writer = Client::open(&disks[1], interrupt::CLUSTER_TIMEOUT)?;
        for number in 0..self.snapshots {
            paddock.run(&format!("disk snapshot {} s{number}", disk_name(1)))?;
            scatter_writes(&mut writer)?;
        }
        drop(writer);

        let mut pairs = Vec::new();
        for job in JOBS.into_iter().flat_map(|job| (0..self.runs).map(move |_| job)) {
            interrupt::sleep(Duration::from_millis(100))?;
            let speed =
                |disk| job.run(&paddock, disk, dir, self.duration).map(|run| run.operations_per_second);
            pairs.push(Pair { job, plain: speed(&disks[..1])?, chain: speed(&disks[1..])? });
        }
        Ok(pairs)
    }

    /// The outcome depends on where an image is placed, so there are several.
    fn read_clones(&self, dir: &Path) -> Result<Vec<Vec<u64>>, Error> {
        let (paddock, images) = self.filled(dir, self.nodes, self.images.into())?;
        let per_image = |(number, uri): (usize, &Uri)| {
            let image = disk_name(number);
            paddock.run(&format!("disk snapshot {image} clean"))?;
            let clients = in_parallel(&Vec::from_iter(0..self.clones), |clone| {
                let export = format!("{image}-{clone}");
                paddock.run(&format!("disk clone {image}@clean {export}"))?;
                Ok(Client::open(&Uri { export, ..uri.clone() }, interrupt::CLUSTER_TIMEOUT)?)
            })?;
            let before = paddock.snapshot_reads_served()?;
            read_at_once(clients)?;
            Ok(paddock
                .snapshot_reads_served()?
                .iter()
                .zip(before)
                .map(|(after, before)| after - before)
                .collect())
        };
        images.iter().enumerate().map(per_image).collect()
    }

    fn filled(&self, dir: &Path, nodes: usize, disks: usize) -> Result<(Paddock, Vec<Uri>), Error> {
        let shape = Shape { nodes, zones: 3, gateways: 1, disks, disk_bytes: self.disk_size };
        let mut paddock = Paddock::up(dir, &self.environment, shape)?;
        let uris = paddock.create_disks()?;
        trace::prepare("filling", Disks::blank(uris.clone()).start_fill()?)?;
        Ok((paddock, uris))
    }
}

fn scatter_writes(client: &mut Client) -> Result<(), Error> {
    let (mut random, mut data) = (rand::rng(), vec![0; WRITE_BYTES]);
    for object in 0..client.export().size / OBJECT_BYTES {
        for _ in 0..WRITES_PER_OBJECT {
            let block = random.random_range(0..(OBJECT_BYTES - WRITE_BYTES as u64) / BLOCK_BYTES);
            random.fill_bytes(&mut data);
            client.write(object * OBJECT_BYTES + block * BLOCK_BYTES, &data)?;
        }
    }
    Ok(())
}

/// Every client goes through its disk from front to back, and all begin together.
fn read_at_once(clients: Vec<Client>) -> Result<(), Error> {
    let start = &Barrier::new(clients.len());
    let read = |mut client: Client| {
        start.wait();
        let step = OBJECT_BYTES / READS_PER_OBJECT;
        (0..client.export().size / step).try_for_each(|piece| client.read(piece * step, READ_BYTES).map(drop))
    };
    thread::scope(|scope| {
        let readers: Vec<_> = clients.into_iter().map(|client| scope.spawn(move || read(client))).collect();
        readers.into_iter().try_for_each(|reader| Ok(reader.join().expect("no reader panics")?))
    })
}

impl Findings for Results {}

impl fmt::Display for Results {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let row = |&job: &Job| {
            let pairs = || self.chain.iter().filter(|pair| pair.job == job);
            let shares = spread(pairs().map(|pair| 100.0 * pair.chain / pair.plain), 0);
            let [plain, chain] =
                [spread(pairs().map(|pair| pair.plain), 0), spread(pairs().map(|pair| pair.chain), 0)];
            vec![job.to_string(), plain, chain, shares]
        };
        let header = ["job: median (range)", "plain, ops/s", "chain, ops/s", "chain of plain, %"];
        writeln!(f, "{}\n", crate::table(1, &header, JOBS.iter().map(row)).trim_fmt())?;

        let per_image = |(number, reads): (usize, &Vec<u64>)| {
            let mean = reads.iter().sum::<u64>() as f64 / reads.len() as f64;
            let most = reads.iter().max().copied().unwrap_or_default();
            let times = format!("{:.2}", most as f64 / mean);
            vec![disk_name(number), format!("{mean:.0}"), most.to_string(), times]
        };
        let header = ["image", "reads of a node, mean", "most", "times the mean"];
        write!(
            f,
            "{}",
            crate::table(1, &header, self.image_reads.iter().enumerate().map(per_image)).trim_fmt()
        )
    }
}
