//! `paddock-bench mirror`: how far a standby is behind, and what the source's guests notice.

use std::collections::BTreeMap;
use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::path::Path;
use std::process::Child;
use std::sync::mpsc;
use std::time::{Duration, Instant, UNIX_EPOCH};
use std::{fmt, thread};

use paddock_admin_types::{Disk, NewDisk};
use paddock_load::nbd::Address;
use paddock_load::{Area, Disks, Mix, Options, Pace, Report, Uri, Workload};
use paddock_units::parse_size;
use serde::Serialize;

use crate::plot::Panel;
use crate::system::{BLOCK_BYTES, Environment, LARGE_DISK_BYTES, Paddock, Shape, disk_name, gauge, process};
use crate::trace::{self, Trace, WARM_UP};
use crate::{Error, Findings, interrupt, table};

const SAMPLE_PAUSE: Duration = Duration::from_millis(500);

/// Start two clusters on this machine, mirror one's disks to the other under load, and then move over
#[derive(Debug, clap::Args)]
#[command(after_help = "\
Example:
  paddock-bench mirror --bucket s3://bench --server 127.0.0.1:8333")]
pub(crate) struct Args {
    /// Go through this s3://BUCKET/PREFIX, and not a folder. Its keys are taken as `paddock mirror enable` does
    #[arg(long, requires = "server")]
    bucket: Option<String>,
    /// That bucket's server, which speaks plain HTTP
    #[arg(long, requires = "bucket", value_name = "ADDRESS:PORT")]
    server: Option<SocketAddr>,
    /// Added between the source and that server
    #[arg(long, default_value = "40ms", value_name = "TIME", value_parser = humantime::parse_duration)]
    round_trip: Duration,
    #[command(flatten)]
    environment: Environment,
    #[command(flatten)]
    plan: Plan,
}

#[derive(Clone, Debug, Serialize, clap::Args)]
struct Plan {
    /// Storage nodes at each site
    #[arg(long, default_value_t = 6)]
    nodes: usize,
    /// Mirrored disks, each with a guest
    #[arg(long, default_value_t = 600, value_parser = clap::value_parser!(u32).range(1..))]
    disks: u32,
    /// Disks in each group
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u32).range(1..))]
    group: u32,
    /// What each guest writes in a second, as blocks of 4 KiB at random places
    #[arg(long, default_value = "100K", value_name = "SIZE", value_parser = parse_size)]
    change: u64,
    /// Guests write only to the first SIZE of each disk
    #[arg(long, default_value = "16M", value_name = "SIZE", value_parser = parse_size)]
    span: u64,
    /// The mirror's lag, in seconds
    #[arg(long, default_value_t = 60, value_name = "SECONDS")]
    lag: u64,
    /// How long the guests write
    #[arg(long, default_value_t = 150, value_name = "SECONDS")]
    seconds: u64,
}

#[derive(Debug, Serialize)]
pub(crate) struct Results {
    plan: Plan,
    cores: usize,
    /// How old the oldest group's newest whole point at the standby has been at the most.
    worst_lag_seconds: f64,
    /// From a point's snapshot until the standby was seen to have it: the median, and the longest.
    transit_seconds: [f64; 2],
    /// At the source and at the standby.
    log_entries_per_second: [f64; 2],
    runner_cores: [f64; 2],
    runner_memory_mib: [u64; 2],
    /// From the start of `demote` to the end of `promote`.
    move_seconds: f64,
    /// The same load before the runners start.
    calm: Trace,
    guests: Trace,
    /// At the other site, after the move.
    read_back: Report,
}

/// `paddock mirror run`
struct Runner(Child);

impl Drop for Runner {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

pub(crate) fn run(args: &Args) -> Result<Results, Error> {
    interrupt::catch()?;
    let shape = |gateways| Shape {
        nodes: args.plan.nodes,
        zones: 3,
        gateways,
        disks: 0,
        disk_bytes: LARGE_DISK_BYTES,
    };
    args.environment.with_scratch(|dir| {
        let up = |name: &str, gateways| Paddock::up(&dir.join(name), &args.environment, shape(gateways));
        // The runner has the source's first gateway to itself, as it has on a node.
        args.play(dir, [&up("source", 5)?, &up("standby", 1)?])
    })
}

impl Args {
    fn play(&self, dir: &Path, sites: [&Paddock; 2]) -> Result<Results, Error> {
        let (plan, [source, standby]) = (&self.plan, sites);
        let mut disks = plan.create(source)?;
        self.link(dir, sites)?;
        let (calm, ()) = Trace::record("calm", disks.start(&plan.workload())?, |recorder| {
            interrupt::sleep(2 * WARM_UP)?;
            recorder.load.take_latencies();
            interrupt::sleep(Duration::from_secs(plan.seconds) / 15)
        })?;
        source.run("mirror run --once")?;
        standby.run("mirror run --once")?;

        let load = disks.start(&plan.workload())?;
        let start = |site: &Paddock| {
            process::spawn_logged(&mut site.command("mirror run"), &site.cluster().dir().join("mirror.log"))
                .map(Runner)
        };
        let runners = [start(source)?, start(standby)?];
        let position =
            |site: &Paddock| gauge(&site.cluster().manifest()?.nodes[0].process.metrics, "paddock_position");
        let positions = || Ok::<_, Error>([position(source)?, position(standby)?]);
        let (before, began) = (positions()?, Instant::now());
        let (guests, (worst_lag_seconds, transit_seconds)) =
            Trace::record("mirrored", load, |_| plan.watch(standby))?;
        let (after, seconds) = (positions()?, began.elapsed().as_secs_f64());
        let pids = runners.each_ref().map(|it| it.0.id().cast_signed());
        let runner_cores = pids.map(|pid| process::cpu_time(pid).as_secs_f64() / seconds);

        let began = Instant::now();
        source.run("mirror demote dr")?;
        standby.run("mirror promote dr")?;
        let move_seconds = began.elapsed().as_secs_f64();
        disks.move_to(&Address::Unix(standby.cluster().manifest()?.gateways.remove(0).socket));
        Ok(Results {
            plan: plan.clone(),
            cores: crate::cores(),
            worst_lag_seconds,
            transit_seconds,
            log_entries_per_second: [0, 1].map(|site| (after[site] - before[site]) as f64 / seconds),
            runner_cores,
            runner_memory_mib: pids.map(|pid| process::peak_memory_bytes(pid) >> 20),
            move_seconds,
            calm,
            guests,
            read_back: trace::follow("reading back", disks.start_read_back()?)?.report,
        })
    }

    fn link(&self, dir: &Path, [source, standby]: [&Paddock; 2]) -> Result<(), Error> {
        let [far, near] = match (&self.bucket, self.server) {
            (Some(bucket), Some(server)) => {
                let (relay, prefix) =
                    (relay(server, self.round_trip / 2).map_err(Error::Transport)?, rand::random::<u64>());
                [relay, server].map(|address| format!("{bucket}/{prefix:x} --endpoint http://{address}"))
            }
            _ => [0, 1].map(|_| dir.join("store").display().to_string()),
        };
        source.run(&format!(
            "mirror enable dr --label vm --group-by vm --lag {}s --store {far}",
            self.plan.lag
        ))?;
        standby.run(&format!(
            "mirror follow dr --store {near} --key {}",
            source.cluster().dir().join("mirror.key").display()
        ))
    }
}

impl Plan {
    fn create(&self, source: &Paddock) -> Result<Disks, Error> {
        let new = Vec::from_iter((0..self.disks).map(|number| NewDisk {
            labels: [("vm".to_owned(), (number / self.group).to_string())].into(),
            ..NewDisk::new(disk_name(number as usize), LARGE_DISK_BYTES)
        }));
        source.admin()?.create_disks(&new)?;
        let gateways = source.cluster().manifest()?.gateways;
        let mut disks = Disks::blank(
            gateways[1..].iter().cycle().zip(new).map(|(host, disk)| Uri::unix(&host.socket, disk.name)),
        );
        let threads = crate::cores().div_ceil(8);
        disks.options =
            Options { area: Area::first(self.span), threads, overlap: false, ..Options::default() };
        Ok(disks)
    }

    fn workload(&self) -> Workload {
        let sizes = BLOCK_BYTES.to_string().parse().expect("it is a size");
        Workload {
            pace: Pace::PerSecond(f64::from(self.disks) * self.change as f64 / BLOCK_BYTES as f64),
            mix: Mix { writes: 100, zeroes: 0, sizes, skew: 0.0 },
            duration: Duration::from_secs(self.seconds) + interrupt::CLUSTER_TIMEOUT,
            seed: rand::random(),
        }
    }

    /// Returns the worst lag and the times in transit. Nothing was written between the first points and the start.
    fn watch(&self, standby: &Paddock) -> Result<(f64, [f64; 2]), Error> {
        let (admin, now) = (standby.admin()?, || UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64());
        let (began, mut newest, mut worst, mut transits) = (now(), BTreeMap::new(), 0.0_f64, Vec::new());
        while now() < began + self.seconds as f64 {
            interrupt::sleep(SAMPLE_PAUSE)?;
            for disk in admin.disks()? {
                let taken = time_of_point(&disk).max(began);
                // The earlier point may have been the newest until just now.
                let earlier = newest.insert(disk.id, taken).unwrap_or(began);
                worst = worst.max(now() - earlier);
                transits.extend((taken > earlier).then(|| now() - taken));
            }
        }
        transits.sort_by(f64::total_cmp);
        Ok((
            worst,
            [transits.get(transits.len() / 2), transits.last()].map(|it| it.copied().unwrap_or(worst)),
        ))
    }
}

/// In seconds since 1970. A point's name ends with the runner's time before it asked for the snapshot.
fn time_of_point(disk: &Disk) -> f64 {
    let milliseconds = || disk.mirror.as_ref()?.snapshot.as_ref()?.rsplit('.').next()?.parse::<f64>().ok();
    milliseconds().unwrap_or_default() / 1e3
}

/// Listens beside the server, and delays what passes in either direction. It has no limit on bandwidth, and loses nothing.
fn relay(server: SocketAddr, delay: Duration) -> io::Result<SocketAddr> {
    let listener = TcpListener::bind((std::net::Ipv4Addr::LOCALHOST, 0))?;
    let address = listener.local_addr()?;
    thread::spawn(move || {
        for client in listener.incoming().flatten() {
            _ = TcpStream::connect(server).and_then(|server| {
                pass_on(client.try_clone()?, server.try_clone()?, delay)?;
                pass_on(server, client, delay)
            });
        }
    });
    Ok(address)
}

fn pass_on(mut from: TcpStream, mut to: TcpStream, delay: Duration) -> io::Result<()> {
    to.set_nodelay(true)?;
    let (sender, on_the_way) = mpsc::channel();
    thread::spawn(move || {
        let mut buffer = vec![0; 256 << 10];
        while let Ok(length @ 1..) = from.read(&mut buffer) {
            _ = sender.send((Instant::now() + delay, buffer[..length].to_vec()));
        }
    });
    thread::spawn(move || {
        for (due, bytes) in on_the_way {
            thread::sleep(due.saturating_duration_since(Instant::now()));
            to.write_all(&bytes)?;
        }
        to.shutdown(Shutdown::Both)
    });
    Ok(())
}

impl Findings for Results {
    fn passed(&self) -> bool {
        self.calm.report.is_clean() && self.guests.report.is_clean() && self.read_back.is_clean()
    }

    fn panels(&self) -> Vec<Panel<'_>> {
        vec![Panel { title: "the source's guests", traces: vec![("mirrored".to_owned(), &self.guests)] }]
    }
}

impl fmt::Display for Results {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let pair = |[first, second]: [f64; 2], digits: usize| format!("{first:.digits$}; {second:.digits$}");
        let of_guests = |figure: fn(&Trace) -> f64| pair([&self.calm, &self.guests].map(figure), 1);
        let rows = [
            ("worst lag, s", format!("{:.1}", self.worst_lag_seconds), format!("at most {}", self.plan.lag)),
            (
                "a point's way to the standby, s: median; longest",
                pair(self.transit_seconds, 1),
                String::new(),
            ),
            ("writes a second: calm; mirrored", of_guests(|it| it.operations_per_second), String::new()),
            ("their p99.9, ms", of_guests(|it| it.p999_ms), String::new()),
            ("their longest wait, ms", of_guests(longest_wait_ms), "under 100".to_owned()),
            ("the generator's longest delay, ms", of_guests(|it| it.generator_lag_max_ms), String::new()),
            (
                "entries of the log a second: source; standby",
                pair(self.log_entries_per_second, 0),
                String::new(),
            ),
            ("the runners' cores", pair(self.runner_cores, 1), String::new()),
            ("their MiB of memory", pair(self.runner_memory_mib.map(|it| it as f64), 0), String::new()),
            ("demote and promote, s", format!("{:.1}", self.move_seconds), String::new()),
        ];
        let rows = rows.into_iter().map(|(name, value, goal)| vec![name.to_owned(), value, goal]);
        writeln!(f, "{}", table(1, &["", "measured", "goal"], rows).trim_fmt())?;
        write!(f, "read back at the other site: {}", self.read_back)
    }
}

fn longest_wait_ms(trace: &Trace) -> f64 {
    trace.samples.iter().map(|it| it.max_ms).fold(0.0, f64::max)
}
