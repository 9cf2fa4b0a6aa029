//! `paddock bench`: what a guest sees of a storage system, at rest and while its nodes fail.
//!
//! Everything is measured from outside, over NBD and through each system's own commands, so the same
//! benchmark runs on any build of Paddock and on its peers.

mod compare;
mod device;
mod error;
mod fio;
mod interrupt;
mod month;
mod neighbours;
mod plot;
mod snapshots;
mod steady;
mod system;
mod trace;
mod wave;

use std::fmt;
use std::path::PathBuf;

use serde::Serialize;

pub use error::Error;

/// Measure latency and throughput, in calm and through faults
#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(subcommand)]
    benchmark: Benchmark,
    /// Also write results.json, and latency.svg if there is a plot, into this folder
    #[arg(long, global = true, value_name = "FOLDER")]
    out: Option<PathBuf>,
}

#[derive(Debug, clap::Subcommand)]
enum Benchmark {
    Load(steady::Args),
    Wave(wave::Args),
    Compare(compare::Args),
    Snapshots(snapshots::Args),
    Neighbours(neighbours::Args),
    Month(month::Args),
    Objects(month::objects::Args),
}

/// Prints as a summary, and serialises in full.
#[derive(Debug, Serialize)]
#[serde(transparent)]
pub struct Results(Findings);

#[derive(Debug, Serialize)]
#[serde(untagged)]
enum Findings {
    Load(Box<steady::Results>),
    Wave(Box<wave::Results>),
    Compare(compare::Results),
    Snapshots(snapshots::Results),
    Neighbours(neighbours::Results),
    Month(Box<month::Results>),
}

pub fn run(args: &Args) -> Result<Results, Error> {
    if let Some(folder) = &args.out {
        std::fs::create_dir_all(folder).map_err(error::cannot("create", folder))?;
    }
    let results = Results(match &args.benchmark {
        Benchmark::Load(args) => Findings::Load(steady::run(args)?.into()),
        Benchmark::Wave(args) => Findings::Wave(wave::run(args)?.into()),
        Benchmark::Compare(args) => Findings::Compare(compare::run(args)?),
        Benchmark::Snapshots(args) => Findings::Snapshots(snapshots::run(args)?),
        Benchmark::Neighbours(args) => Findings::Neighbours(neighbours::run(args)?),
        Benchmark::Month(args) => Findings::Month(month::run(args)?.into()),
        Benchmark::Objects(args) => Findings::Month(month::objects::run(args)?.into()),
    });
    if let Some(folder) = &args.out {
        let write = |name, text: String| {
            let path = folder.join(name);
            std::fs::write(&path, text).map_err(error::cannot("write", &path))
        };
        write("results.json", serde_json::to_string(&results).expect("results are plain data"))?;
        match &results.0 {
            Findings::Load(results) => write("latency.svg", plot::draw(&[results.panel()]))?,
            Findings::Wave(results) => write("latency.svg", plot::draw(&results.panels()))?,
            Findings::Compare(_) | Findings::Snapshots(_) | Findings::Neighbours(_) | Findings::Month(_) => {}
        }
    }
    Ok(results)
}

impl Results {
    /// Whether every operation succeeded and every answer was right. If not, the figures mean little.
    pub fn is_clean(&self) -> bool {
        match &self.0 {
            Findings::Load(results) => results.is_clean(),
            Findings::Wave(results) => results.is_clean(),
            Findings::Month(results) => results.is_clean(),
            Findings::Compare(_) | Findings::Snapshots(_) | Findings::Neighbours(_) => true,
        }
    }
}

impl fmt::Display for Results {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.0 {
            Findings::Load(results) => results.fmt(f),
            Findings::Wave(results) => results.fmt(f),
            Findings::Compare(results) => results.fmt(f),
            Findings::Snapshots(results) => results.fmt(f),
            Findings::Neighbours(results) => results.fmt(f),
            Findings::Month(results) => results.fmt(f),
        }
    }
}

/// A table whose first `labels` columns are words, and the rest numbers.
fn table(labels: usize, header: &[&str], rows: impl Iterator<Item = Vec<String>>) -> comfy_table::Table {
    let mut table = comfy_table::Table::new();
    table.load_preset(comfy_table::presets::NOTHING).set_header(header).add_rows(rows);
    for (index, column) in table.column_iter_mut().enumerate() {
        column.set_padding((0, 2));
        if index >= labels {
            column.set_cell_alignment(comfy_table::CellAlignment::Right);
        }
    }
    table
}

/// The median, and the range in brackets.
fn spread(values: impl Iterator<Item = f64>, decimals: usize) -> String {
    let mut values: Vec<_> = values.collect();
    values.sort_by(f64::total_cmp);
    let (median, least, most) = (values[values.len() / 2], values[0], values[values.len() - 1]);
    format!("{median:.decimals$} ({least:.decimals$}-{most:.decimals$})")
}

fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}
