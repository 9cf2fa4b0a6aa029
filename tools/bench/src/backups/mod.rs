//! `paddock-bench backups`: whether the cost of a backup, a discard or a clone's read follows the data, and not the disk's
//! size or ancestry. Every backup is restored, and every read is checked.

mod contents;
mod store;
mod trials;

use std::fmt;

use paddock_units::parse_size;
use serde::Serialize;

use self::trials::Trials;
use crate::system::Environment;
use crate::{Error, Findings, interrupt, spread};

/// Time imports, exports and diffs, a huge empty disk, and clones of clones
#[derive(Debug, clap::Args)]
#[command(after_help = "Example:\n  paddock-bench backups --only clones --blocks-per-clone 2000")]
pub(crate) struct Args {
    /// The parts to run
    #[arg(long, value_delimiter = ',', default_value = "copies,pipes,store,fresh,huge,clones")]
    only: Vec<Part>,
    /// The size of the disks that are filled
    #[arg(long, default_value = "1G", value_parser = parse_size)]
    disk_size: u64,
    /// The size of the disk that stays nearly empty
    #[arg(long, default_value = "4T", value_parser = parse_size)]
    huge_size: u64,
    /// How many clones lie on each other
    #[arg(long, default_value_t = 32, value_parser = clap::value_parser!(u16).range(2..))]
    clones: u16,
    /// How many scattered blocks each clone writes before the next is made of it
    #[arg(long, default_value_t = 64)]
    blocks_per_clone: usize,
    /// How many diffs follow the full backup in the store
    #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(u8).range(1..=30))]
    diffs: u8,
    /// Back up to this s3://BUCKET/PREFIX, and not to a folder. Its keys are taken as `paddock backup init` does
    #[arg(long, requires = "endpoint")]
    bucket: Option<String>,
    /// That bucket's server
    #[arg(long, requires = "bucket", value_name = "URL")]
    endpoint: Option<String>,
    /// How often each part runs, each time on a new cluster of six nodes
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..))]
    runs: u16,
    #[command(flatten)]
    environment: Environment,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum Part {
    /// Raw images and diffs, as files
    Copies,
    /// A full backup, through pipes
    Pipes,
    /// `paddock backup`, on four cores: a full backup, a long chain, and their restores
    Store,
    /// An export of a snapshot that has just been taken, and of an older one
    Fresh,
    /// A huge disk with one block
    Huge,
    /// Reads in the last of many clones, and in the first
    Clones,
}

#[derive(Debug, Default, Serialize)]
pub(crate) struct Results {
    figures: Vec<Figure>,
}

#[derive(Debug, Serialize)]
struct Figure {
    name: String,
    /// One for each run.
    values: Vec<f64>,
    target: Option<Target>,
}

#[derive(Clone, Copy, Debug, Serialize)]
#[serde(rename_all = "snake_case")]
enum Target {
    AtMost(f64),
    AtLeast(f64),
}

pub(crate) fn run(args: &Args) -> Result<Results, Error> {
    interrupt::catch()?;
    let mut results = Results::default();
    for part in (0..args.runs).flat_map(|_| &args.only) {
        args.environment.with_scratch(|dir| {
            let mut trials = Trials::new(dir, args, &mut results)?;
            match part {
                Part::Copies => trials.copies(),
                Part::Pipes => trials.pipes(),
                Part::Store => trials.store(),
                Part::Fresh => trials.fresh(),
                Part::Huge => trials.huge(),
                Part::Clones => trials.clones(),
            }
        })?;
    }
    Ok(results)
}

impl Results {
    fn add(&mut self, name: &str, value: f64, target: Option<Target>) {
        match self.figures.iter_mut().find(|figure| figure.name == name) {
            Some(figure) => figure.values.push(value),
            None => self.figures.push(Figure { name: name.to_owned(), values: vec![value], target }),
        }
    }
}

impl Findings for Results {}

impl fmt::Display for Results {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let row = |Figure { name, values, target }: &Figure| {
            let target = match target {
                Some(Target::AtMost(most)) => format!("at most {most}"),
                Some(Target::AtLeast(least)) => format!("at least {least}"),
                None => String::new(),
            };
            vec![name.clone(), spread(values.iter().copied(), if values[0] < 10.0 { 2 } else { 0 }), target]
        };
        write!(
            f,
            "{}",
            crate::table(1, &["", "median (range)", "target"], self.figures.iter().map(row)).trim_fmt()
        )
    }
}
