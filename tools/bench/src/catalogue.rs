//! `paddock-bench catalogue`: how long the commands of a driver or a script take in a cluster with many disks.

use std::path::Path;
use std::time::Instant;
use std::{fmt, thread};

use paddock_admin_types::{IssuedAttachment, NewDisk};
use paddock_load::Client;
use serde::Serialize;
use serde::de::IgnoredAny;

use crate::system::{Environment, Paddock, Shape};
use crate::{Error, Findings, interrupt};

const PROJECTS: usize = 100;

/// Time lists, nightly snapshots, and creating and attaching volumes, among many disks
#[derive(Debug, clap::Args)]
#[command(after_help = "Example:\n  paddock-bench catalogue --disks 200000")]
pub(crate) struct Args {
    /// Empty disks that exist beforehand
    #[arg(long, default_value_t = 40_000)]
    disks: usize,
    /// How many volumes are created and attached at once
    #[arg(long, default_value_t = 100)]
    volumes: usize,
    /// How often all disks are snapshotted, keeping one
    #[arg(long, default_value_t = 2)]
    nights: usize,
    #[command(flatten)]
    environment: Environment,
}

#[derive(Debug, Default, Serialize)]
pub(crate) struct Results {
    steps: Vec<Step>,
}

#[derive(Debug, Serialize)]
struct Step {
    what: String,
    seconds: f64,
    /// The disks or snapshots in the answers.
    items: usize,
    expected_items: usize,
}

pub(crate) fn run(args: &Args) -> Result<Results, Error> {
    interrupt::catch()?;
    args.environment.with_scratch(|dir| args.measure(dir))
}

impl Args {
    fn measure(&self, dir: &Path) -> Result<Results, Error> {
        let shape = Shape { nodes: 3, zones: 3, gateways: 1, disks: 0, disk_bytes: 0 };
        let paddock = &Paddock::up(dir, &self.environment, shape)?;
        let disk = |number| NewDisk {
            labels: [("project".into(), format!("p{}", number % PROJECTS))].into(),
            ..NewDisk::new(format!("disk-{number:036}"), 50 << 30)
        };
        let (mut results, disks) = (Results::default(), self.disks);
        results.time("create them in batches", disks, || {
            paddock.admin()?.create_disks(&Vec::from_iter((0..disks).map(disk)))?;
            Ok(disks)
        })?;
        let list = |results: &mut Results, line: &str, expected| {
            results.time(line, expected, || Ok(paddock.json::<Vec<IgnoredAny>>(line)?.len()))
        };
        results.time("disk list", disks, || Ok(paddock.output("disk list")?.lines().count() - 1))?;
        list(&mut results, "disk list --json", disks)?;
        list(&mut results, "disk list --json --label project=p0", disks.div_ceil(PROJECTS))?;
        list(&mut results, "disk list --json --limit 100", disks.min(100))?;
        for (prefix, volumes) in [("alone", 1), ("together", self.volumes)] {
            results.time("create, attach, write and read", volumes, || {
                thread::scope(|scope| {
                    let spawn = |number| scope.spawn(move || provide(paddock, &format!("{prefix}-{number}")));
                    let threads = Vec::from_iter((0..volumes).map(spawn));
                    threads.into_iter().map(|it| it.join().expect("no command panics").map(usize::from)).sum()
                })
            })?;
        }
        for night in 1..=self.nights {
            let line = format!("disk snapshot --label project night-{night} --keep 1");
            results.time(&line, disks, || paddock.run(&line).map(|()| disks))?;
            list(&mut results, "disk snapshots --json", disks)?;
        }
        paddock.run("disk snapshot alone-0 needle")?;
        list(&mut results, "disk snapshots --json --name needle", 1)?;
        Ok(results)
    }
}

/// Returns whether the new volume reads back what was written.
fn provide(paddock: &Paddock, name: &str) -> Result<bool, Error> {
    paddock.run(&format!("disk create {name} 50G --label owner=driver"))?;
    let issued: IssuedAttachment = paddock.json(&format!("attachment create {name} --host g1 --json"))?;
    let mut client =
        Client::open(&issued.uri.parse().expect("the cluster makes valid URIs"), interrupt::CLUSTER_TIMEOUT)?;
    client.write(0, &[7; 4096])?;
    Ok(client.read(0, 4096)? == [7; 4096])
}

impl Results {
    fn time(
        &mut self,
        what: &str,
        expected_items: usize,
        work: impl FnOnce() -> Result<usize, Error>,
    ) -> Result<(), Error> {
        let began = Instant::now();
        let items = work()?;
        self.steps.push(Step {
            what: what.into(),
            seconds: began.elapsed().as_secs_f64(),
            items,
            expected_items,
        });
        Ok(())
    }
}

impl Findings for Results {
    fn passed(&self) -> bool {
        self.steps.iter().all(|step| step.items == step.expected_items)
    }
}

impl fmt::Display for Results {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let row = |it: &Step| {
            vec![
                it.what.clone(),
                format!("{} of {}", it.items, it.expected_items),
                format!("{:.3}", it.seconds),
            ]
        };
        write!(f, "{}", crate::table(1, &["step", "items", "seconds"], self.steps.iter().map(row)).trim_fmt())
    }
}
