//! `paddock-bench`: what a guest sees of a storage system, at rest and while its nodes fail.
//!
//! Everything is measured from outside, over NBD and through each system's own commands, so the same
//! benchmark runs on different builds of Paddock and on Ceph. This program is not part of the package.

mod backups;
mod catalogue;
mod compare;
mod device;
mod drives;
mod error;
mod failures;
mod figures;
mod fio;
mod holders;
mod hosts;
mod interrupt;
mod limits;
mod load;
mod maintenance;
mod mirror;
mod month;
mod native;
mod neighbours;
mod night;
mod open_disks;
mod plot;
mod recovery;
mod restarts;
mod slow_drives;
mod snapshots;
mod suite;
mod system;
mod threads;
mod trace;
mod transports;
mod voters;
mod waits;
mod wave;

use std::fmt::Display;
use std::fs;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use clap::Parser;
use serde::Serialize;

use crate::error::{Error, cannot};
use crate::plot::Panel;

const RESULTS_FILE: &str = "results.json";

/// Measure latency and throughput, in calm and through faults
#[derive(Debug, Parser)]
#[command(name = "paddock-bench", version, max_term_width = 100)]
struct Cli {
    #[command(subcommand)]
    benchmark: Benchmark,
    /// Print every figure, as JSON
    #[arg(long, global = true, help_heading = "Global options")]
    json: bool,
    /// Also write results.json, and latency.svg if there is a plot, into this folder
    #[arg(long, global = true, help_heading = "Global options", value_name = "FOLDER")]
    out: Option<PathBuf>,
}

#[derive(Debug, clap::Subcommand)]
enum Benchmark {
    Load(load::Args),
    Wave(wave::Args),
    Maintenance(maintenance::Args),
    Failures(failures::Args),
    Suite(suite::Args),
    Compare(compare::Args),
    Snapshots(snapshots::Args),
    Backups(backups::Args),
    Catalogue(catalogue::Args),
    Night(night::Args),
    Mirror(mirror::Args),
    Neighbours(neighbours::Args),
    Transports(transports::Args),
    Restarts(restarts::Args),
    Drives(drives::Args),
    Recovery(recovery::Args),
    Voters(voters::Args),
    Month(month::Args),
    Objects(month::objects::Args),
    OpenDisks(open_disks::Args),
    CatchUp(limits::catch_up::Args),
    Rejoin(limits::rejoin::Args),
    NewClone(limits::new_clone::Args),
    IdleTokens(limits::idle_tokens::Args),
    Host(hosts::Args),
    Summary(hosts::summary::Args),
    #[command(hide = true)]
    Hold(holders::child::Args),
}

/// The results of one benchmark. They display as a summary, and serialise in full.
trait Findings: Serialize + Display {
    /// If not, the program exits with 1. An I/O error or a wrong answer fails every benchmark that checks
    /// its load, because the figures of such a run mean little.
    fn passed(&self) -> bool {
        true
    }

    /// The panels of `latency.svg`. Without any, that file is not written.
    fn panels(&self) -> Vec<Panel<'_>> {
        Vec::new()
    }
}

fn main() -> ExitCode {
    match Cli::parse().run() {
        Ok(true) => ExitCode::SUCCESS,
        Ok(false) => ExitCode::FAILURE,
        Err(error) => {
            eprintln!("error: {error}");
            ExitCode::FAILURE
        }
    }
}

impl Cli {
    /// Returns whether the benchmark passed.
    fn run(&self) -> Result<bool, Error> {
        if let Some(folder) = &self.out {
            fs::create_dir_all(folder).map_err(cannot("create", folder))?;
        }
        match &self.benchmark {
            Benchmark::Load(args) => self.publish(&load::run(args)?),
            Benchmark::Wave(args) => self.publish(&wave::run(args)?),
            Benchmark::Maintenance(args) => self.publish(&maintenance::run(args)?),
            Benchmark::Failures(args) => self.publish(&failures::run(args)?),
            Benchmark::Suite(args) => self.publish(&suite::run(args)?),
            Benchmark::Compare(args) => self.publish(&compare::run(args)?),
            Benchmark::Snapshots(args) => self.publish(&snapshots::run(args)?),
            Benchmark::Backups(args) => self.publish(&backups::run(args)?),
            Benchmark::Catalogue(args) => self.publish(&catalogue::run(args)?),
            Benchmark::Night(args) => self.publish(&night::run(args)?),
            Benchmark::Mirror(args) => self.publish(&mirror::run(args)?),
            Benchmark::Neighbours(args) => self.publish(&neighbours::run(args)?),
            Benchmark::Transports(args) => self.publish(&transports::run(args)?),
            Benchmark::Restarts(args) => self.publish(&restarts::run(args)?),
            Benchmark::Drives(args) => self.publish(&drives::run(args)?),
            Benchmark::Recovery(args) => self.publish(&recovery::run(args)?),
            Benchmark::Voters(args) => self.publish(&voters::run(args)?),
            Benchmark::Month(args) => self.publish(&month::run(args)?),
            Benchmark::Objects(args) => self.publish(&month::objects::run(args)?),
            Benchmark::OpenDisks(args) => self.publish(&open_disks::run(args)?),
            Benchmark::CatchUp(args) => self.publish(&limits::catch_up::run(args)?),
            Benchmark::Rejoin(args) => self.publish(&limits::rejoin::run(args)?),
            Benchmark::NewClone(args) => self.publish(&limits::new_clone::run(args)?),
            Benchmark::IdleTokens(args) => self.publish(&limits::idle_tokens::run(args)?),
            Benchmark::Host(args) => hosts::run(args),
            Benchmark::Summary(args) => self.publish(&hosts::summary::run(args)?),
            Benchmark::Hold(args) => holders::child::run(args),
        }
    }

    /// Saves and prints the findings, and returns whether they passed.
    fn publish(&self, findings: &impl Findings) -> Result<bool, Error> {
        if let Some(folder) = &self.out {
            let write = |name, text: String| {
                let path = folder.join(name);
                fs::write(&path, text).map_err(cannot("write", &path))
            };
            write(RESULTS_FILE, serde_json::to_string(findings).expect("results are plain data"))?;
            let panels = findings.panels();
            if !panels.is_empty() {
                write("latency.svg", plot::draw(&panels))?;
            }
        }
        let text = if self.json {
            serde_json::to_string_pretty(findings).expect("results are plain data")
        } else {
            findings.to_string()
        };
        // A reader such as `head` may close the pipe early, which is no failure.
        let _ = writeln!(io::stdout(), "{}", text.trim_end());
        Ok(findings.passed())
    }
}

/// The entries of a folder, in order of name. A folder that cannot be read has none.
fn entries(folder: &Path) -> Vec<PathBuf> {
    let mut paths: Vec<_> =
        fs::read_dir(folder).into_iter().flatten().flatten().map(|it| it.path()).collect();
    paths.sort();
    paths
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

fn median_and_max(mut values: Vec<f64>) -> (f64, f64) {
    values.sort_by(f64::total_cmp);
    (values.get(values.len() / 2).copied().unwrap_or(0.0), values.last().copied().unwrap_or(0.0))
}

fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}
