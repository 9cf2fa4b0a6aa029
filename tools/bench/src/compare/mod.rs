//! `paddock-bench compare`: the same fio jobs on Paddock, its other builds and its peers, in turn.

mod results;

use std::fs;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::time::Duration;

use clap::ValueEnum;
use paddock_units::parse_size;

use self::results::{Results, Series};
use crate::error::cannot;
use crate::fio::{Disks, Job, Subject};
use crate::system::{
    Ceph, Environment, Floor, Paddock, Role, Shape, System, Vitastor, WriteThrough, in_parallel, process,
};
use crate::{Error, cores, interrupt};

/// Run the same fio jobs on Paddock, on other builds of it and on its peers, and count their CPU
#[derive(Debug, clap::Args)]
#[command(after_help = "\
Examples:
  paddock-bench compare
  paddock-bench compare --quick --jobs write-peak,read-peak
  paddock-bench compare --loop --drive-size 4G --system paddock,vitastor --against old/paddock-0.1")]
pub(crate) struct Args {
    // Off by default, because one short run gives no range and no comparison. It gains a first figure sooner; how
    // much was not measured. Use it to try a change, and not for a figure to publish. journal/baseline.md has runs of
    // it.
    /// Change the defaults to Paddock alone, six nodes, small disks and one short run
    #[arg(long)]
    quick: bool,
    /// What to measure. They all run at once, and take turns under load
    #[arg(long, value_delimiter = ',', value_name = "LIST")]
    #[arg(default_value = "paddock,ceph,floor", default_value_if("quick", "true", "paddock"))]
    system: Vec<Kind>,
    /// Also measure this other build of Paddock, through vhost-user-blk if that is listed first; may be repeated
    #[arg(long, value_name = "PATH")]
    against: Vec<PathBuf>,
    /// Where Vitastor is installed. It needs etcd and node on the PATH
    #[arg(long, default_value = "/usr", value_name = "PREFIX")]
    vitastor: PathBuf,
    // Off by default, because drives for servers have power-loss protection. It shows what flushes cost each system.
    // Use it to stand for drives that have none. See journal/node-data-path.md.
    /// Leave the loop devices a write cache, which each durable write must flush
    #[arg(long, requires = "on_loop_devices")]
    flushes: bool,
    /// Which jobs to run [default: all]
    #[arg(long, value_delimiter = ',', value_name = "LIST")]
    jobs: Vec<Job>,
    /// How often each job runs
    #[arg(long, default_value_t = 3, default_value_if("quick", "true", "1"), value_parser = clap::value_parser!(u32).range(1..))]
    runs: u32,
    /// How long each job runs
    #[arg(long, default_value = "10s", default_value_if("quick", "true", "2s"), value_parser = humantime::parse_duration)]
    duration: Duration,
    /// Storage nodes, in 3 zones. A few nodes get fuller batches than a real cluster's, which flatters every system
    #[arg(long, default_value_t = 48, default_value_if("quick", "true", "6"))]
    nodes: usize,
    // Off by default, because it needs cores enough for every node to have its own. It shows what more cores gain a
    // node: from one to four, 63% for large reads, 33% for large writes and nothing for small operations. Use it to
    // measure that. See journal/data-threads.md.
    /// Confine each storage node to so many cores of its own
    #[arg(long, value_name = "N")]
    node_cores: Option<NonZeroUsize>,
    /// Paddock's gateways, which share the disks. Ceph has a qemu-nbd for each disk
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
    gateways: u16,
    /// Disks, each with a fio job
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u16).range(1..))]
    disks: u16,
    /// The size of each disk, which is filled beforehand
    #[arg(long, default_value = "512M", default_value_if("quick", "true", "128M"), value_parser = parse_size)]
    disk_size: u64,
    #[command(flatten)]
    environment: Environment,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, strum::Display)]
enum Kind {
    /// Paddock through NBD
    Paddock,
    /// Paddock through vhost-user-blk. This program makes the load, with less CPU than fio would take
    #[strum(to_string = "Paddock-vhost")]
    Vhost,
    /// Ceph RBD through qemu-nbd
    Ceph,
    /// Vitastor through its own engine for fio, without encryption
    Vitastor,
    /// nbdkit on plain files: one copy, no checksums, every write durable
    Floor,
}

/// A system that is running, with its disks filled.
struct Contender {
    name: String,
    subject: Subject,
    /// Dropped before the system, which detaches the devices.
    _caches: Vec<WriteThrough>,
    _system: Box<dyn Send>,
}

pub(crate) fn run(args: &Args) -> Result<Results, Error> {
    interrupt::catch()?;
    let series = args.environment.with_scratch(|dir| args.measure(&args.start_all(dir)?))?;
    Ok(Results { shape: args.shape(), cores: cores(), seconds_per_run: args.duration.as_secs_f64(), series })
}

impl Args {
    fn shape(&self) -> Shape {
        let Self { nodes, gateways, disks, disk_size, .. } = *self;
        Shape { nodes, zones: 3, gateways: gateways.into(), disks: disks.into(), disk_bytes: disk_size }
    }

    fn start_all(&self, dir: &Path) -> Result<Vec<Contender>, Error> {
        let systems = self.system.iter().map(|&kind| (kind.to_string(), kind, self.environment.clone()));
        let kind = if self.system.first() == Some(&Kind::Vhost) { Kind::Vhost } else { Kind::Paddock };
        let builds = self.against.iter().map(|program| {
            let name = program.file_name().unwrap_or_default().to_string_lossy().into_owned();
            (name, kind, self.environment.with_program(program))
        });
        let all = Vec::from_iter(systems.chain(builds).enumerate());
        in_parallel(&all, |(number, (name, kind, environment))| {
            let dir = dir.join(number.to_string());
            fs::create_dir(&dir).map_err(cannot("create", &dir))?;
            self.start(name.clone(), *kind, environment, &dir)
        })
    }

    fn start(
        &self,
        name: String,
        kind: Kind,
        environment: &Environment,
        dir: &Path,
    ) -> Result<Contender, Error> {
        eprintln!("starting {name}");
        let (mut subject, devices, system): (_, _, Box<dyn Send>) = match kind {
            Kind::Paddock => {
                let mut paddock = Paddock::up(dir, environment, self.shape())?;
                (self.over_nbd(&mut paddock, dir)?, paddock.loop_devices()?, Box::new(paddock))
            }
            Kind::Vhost => {
                let mut paddock = Paddock::up(dir, environment, self.shape())?;
                self.confine_nodes(&paddock)?;
                let subject = Subject::over_vhost(&mut paddock, dir)?;
                (subject, paddock.loop_devices()?, Box::new(paddock))
            }
            Kind::Ceph => {
                let mut ceph = Ceph::up(dir, self.shape())?;
                (self.over_nbd(&mut ceph, dir)?, Vec::new(), Box::new(ceph))
            }
            Kind::Floor => {
                let mut floor = Floor::up(dir, self.shape())?;
                (self.over_nbd(&mut floor, dir)?, Vec::new(), Box::new(floor))
            }
            Kind::Vitastor => {
                let needs_flushes = self.flushes || !environment.on_loop_devices;
                let vitastor = Vitastor::up(&self.vitastor, dir, environment, self.shape(), needs_flushes)?;
                let (disks, pids) = (Disks::Fio(vitastor.create_disks()?), vitastor.pids());
                let subject = Subject { disks, pids, storage: vec![dir.to_owned()] };
                (subject, vitastor.loop_devices(), Box::new(vitastor))
            }
        };
        let caches = if self.flushes { Vec::new() } else { WriteThrough::set_all(&devices)? };
        if !devices.is_empty() {
            subject.storage = devices;
        }
        subject.fill()?;
        Ok(Contender { name, subject, _caches: caches, _system: system })
    }

    fn over_nbd(&self, system: &mut dyn System, dir: &Path) -> Result<Subject, Error> {
        let uris = system.create_disks()?;
        self.confine_nodes(system)?;
        Subject::over_nbd(system, &uris, dir)
    }

    fn confine_nodes(&self, system: &dyn System) -> Result<(), Error> {
        if let Some(each) = self.node_cores.map(usize::from) {
            let nodes = system.members()?.into_iter().filter(|it| matches!(it.role, Role::Node { .. }));
            for (first, node) in (0..).step_by(each).zip(nodes) {
                process::confine(node.pid, first..=first + each - 1)?;
            }
        }
        Ok(())
    }

    /// The systems take turns at each job, so that a machine whose speed drifts favours none of them.
    fn measure(&self, contenders: &[Contender]) -> Result<Vec<Series>, Error> {
        let jobs = if self.jobs.is_empty() { Job::value_variants() } else { &self.jobs };
        let series =
            |&job| contenders.iter().map(move |it| Series { job, system: it.name.clone(), runs: Vec::new() });
        let mut all = Vec::from_iter(jobs.iter().flat_map(series));
        for number in 1..=self.runs {
            for (Series { job, system, runs }, contender) in all.iter_mut().zip(contenders.iter().cycle()) {
                interrupt::sleep(Duration::from_millis(100))?;
                let figures = job.measure(&contender.subject, self.duration)?;
                eprintln!("{system}, run {number}: {job}: {:.0} ops/s", figures.operations_per_second);
                runs.push(figures);
            }
        }
        Ok(all)
    }
}
