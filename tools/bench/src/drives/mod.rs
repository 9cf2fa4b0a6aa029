//! `paddock-bench drives`: what a host gains from many drives, and what guests see when some of them die.

mod failures;
mod peak;

use std::fmt;
use std::path::Path;
use std::time::Duration;

use paddock_load::{Disks, Uri};
use paddock_units::parse_size;
use serde::Serialize;

use self::failures::{Case, Failure};
use self::peak::Peak;
use crate::load::Guests;
use crate::plot::Panel;
use crate::system::{Environment, Paddock, Replicated, Shape, System};
use crate::{Error, Findings, interrupt, trace};

/// Measure a host's peak with many drives against one, and then let drives die under load
#[derive(Debug, clap::Args)]
#[command(mut_arg("drives", |drives| drives.default_value("8")))]
#[command(after_help = "\
Examples:
  paddock-bench drives --loop --drive-size 768M            About 20 minutes; needs 32 cores, 32 GiB and root
  paddock-bench drives --loop --drive-size 768M --cases    Only the peak
  paddock-bench drives --peak-time 0s --cases hang --runs 1")]
pub(crate) struct Args {
    /// How drives die, on 5 hosts in 5 zones
    #[arg(
        long, num_args = 0.., value_delimiter = ',', value_name = "LIST",
        default_value = "errors,hang,errors-in-reboot,hang-in-reboot"
    )]
    cases: Vec<Case>,
    /// How long each peak is measured, on 3 hosts and on 2 of them; 0s leaves that out
    #[arg(long, default_value = "5s", value_parser = humantime::parse_duration)]
    peak_time: Duration,
    /// The most threads of each of the two gateways at a peak [default: theirs]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    workers: Option<u16>,
    /// Repeat everything this often, each time on a new cluster
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..))]
    runs: u16,
    /// Disks, each with a guest
    #[arg(long, default_value_t = 32, value_parser = clap::value_parser!(u16).range(1..))]
    disks: u16,
    /// The size of each disk, which is filled beforehand
    #[arg(long, default_value = "64M", value_parser = parse_size)]
    disk_size: u64,
    /// Operations a second while drives die [default: half of the cluster's peak]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    rate: Option<u32>,
    /// How long a rebooting host stays away after the drives have died
    #[arg(long, default_value = "15s", value_parser = humantime::parse_duration)]
    away: Duration,
    #[command(flatten)]
    environment: Environment,
    #[command(flatten)]
    guests: Guests,
}

#[derive(Debug, Default, Serialize)]
pub(crate) struct Results {
    peaks: Vec<Peak>,
    failures: Vec<Failure>,
}

pub(crate) fn run(args: &Args) -> Result<Results, Error> {
    interrupt::catch()?;
    let (mut results, many) = (Results::default(), &args.environment);
    let one = &many.with_one_drive();
    for _ in 0..args.runs {
        for environment in [one, many].into_iter().filter(|_| !args.peak_time.is_zero()) {
            results.peaks.extend(environment.with_scratch(|dir| peak::measure(args, environment, dir))?);
        }
        for case in &args.cases {
            results.failures.push(many.with_scratch(|dir| case.play(args, dir))?);
        }
    }
    Ok(results)
}

impl Args {
    /// Each host has a zone.
    fn shape(&self, nodes: usize) -> Shape {
        Shape { nodes, zones: nodes, gateways: 2, disks: self.disks.into(), disk_bytes: self.disk_size }
    }

    /// A cluster whose disks have been written once.
    fn filled(
        &self,
        dir: &Path,
        environment: &Environment,
        nodes: usize,
    ) -> Result<(Paddock, Vec<Uri>, Disks), Error> {
        let mut paddock = Paddock::up(dir, environment, self.shape(nodes))?;
        let uris = paddock.create_disks()?;
        let mut disks = Disks::blank(uris.clone());
        disks.options = self.guests.options(self.disk_size);
        disks.options.timeout = interrupt::CLUSTER_TIMEOUT;
        trace::prepare("filling", disks.start_fill()?)?;
        paddock.settle()?;
        Ok((paddock, uris, disks))
    }
}

impl Findings for Results {
    fn passed(&self) -> bool {
        self.failures.iter().all(Failure::is_clean)
    }

    fn panels(&self) -> Vec<Panel<'_>> {
        self.failures.iter().map(Failure::panel).collect()
    }
}

impl fmt::Display for Results {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if !self.peaks.is_empty() {
            writeln!(f, "{}\n", peak::table(&self.peaks).trim_fmt())?;
        }
        if !self.failures.is_empty() {
            writeln!(f, "{}", failures::table(&self.failures).trim_fmt())?;
        }
        Ok(())
    }
}
