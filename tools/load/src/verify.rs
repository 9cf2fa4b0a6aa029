//! `paddock verify`: loads any NBD exports, checks every answer, and reads everything back.

use std::io::{self, IsTerminal, Write};
use std::time::Duration;
use std::{fmt, thread};

use indicatif::ProgressBar;
use paddock_units::parse_size;
use serde::Serialize;

use crate::{Area, Disks, Load, Mix, Options, Pace, Report, StartError, Uri, Workload};

/// Check that NBD exports keep what is written to them. This destroys their data.
#[derive(Debug, clap::Args)]
#[command(
    after_help = "Example:\n  paddock verify 'nbd+unix:///scratch?socket=/run/paddock/nbd.sock' --duration 5m"
)]
pub struct Args {
    /// nbd://HOST[:PORT]/EXPORT or nbd+unix:///EXPORT?socket=PATH, each a different disk; Paddock needs DISK/NAME over TCP
    #[arg(required = true, value_name = "URI")]
    pub uris: Vec<Uri>,
    // Off by default, because the load destroys what the exports hold. It lets the load run unattended. Use it in
    // scripts, on scratch disks. The gain was not measured. No journal entry covers it.
    /// Overwrite the exports without asking
    #[arg(long)]
    pub yes: bool,
    /// How long the load runs before everything is read back
    #[arg(long, default_value = "30s", value_parser = humantime::parse_duration)]
    pub duration: Duration,
    /// Operations a second over all exports [default: as many as they answer]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    pub rate: Option<u32>,
    /// Touch only the first SIZE of each export. Less finds more, as blocks are reused sooner
    #[arg(long, default_value = "256M", value_name = "SIZE", value_parser = parse_size)]
    pub span: u64,
    /// Requests in flight on each export
    #[arg(long, default_value_t = 16, value_parser = clap::value_parser!(u16).range(1..))]
    pub depth: u16,
    // Off by default, because a correct NBD server may fail it. It checks that each sector is an atomic register.
    // Turn it on against Paddock. The gain was not measured. No journal entry explains the switch;
    // journal/measuring.md covers the checker.
    /// Race operations on the same sectors. Paddock keeps them apart; NBD does not demand it
    #[arg(long)]
    pub overlap: bool,
    // Off by default, so that a lost connection shows as an error. It keeps the load going through a restart of the
    // server. Turn it on if gateways are stopped during the load. The gain was not measured. No journal entry
    // explains the switch; journal/measuring.md covers how a repeated write is judged.
    /// Reconnect and repeat unanswered requests, so that the server may restart meanwhile
    #[arg(long)]
    pub reconnect: bool,
    /// How long to wait for a server that is silent or gone
    #[arg(long, default_value = "60s", value_parser = humantime::parse_duration)]
    pub timeout: Duration,
    #[command(flatten)]
    pub mix: Mix,
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("refused to overwrite the exports without confirmation\n  next:  add --yes if their data may go")]
    NotConfirmed,
    #[error(transparent)]
    Start(#[from] StartError),
}

#[derive(Debug, Serialize)]
pub struct Verdict {
    /// No error and no wrong answer.
    pub passed: bool,
    pub load: Report,
    pub read_back: Report,
}

pub fn run(args: &Args) -> Result<Verdict, Error> {
    if !args.yes && !confirm(&args.uris).unwrap_or(false) {
        return Err(Error::NotConfirmed);
    }
    let mut disks = Disks::used(args.uris.iter().cloned());
    disks.options = Options {
        area: Area::first(args.span),
        depth: args.depth.into(),
        threads: thread::available_parallelism().map_or(1, |cores| cores.get().div_ceil(4)),
        reconnect: args.reconnect,
        timeout: args.timeout,
        overlap: args.overlap,
        force_unit_access: true,
    };
    let pace = args.rate.map_or(Pace::Peak, |rate| Pace::PerSecond(rate.into()));
    let workload = Workload { pace, mix: args.mix.clone(), duration: args.duration, seed: rand::random() };
    let load = watch("loading", disks.start(&workload)?);
    let read_back = match disks.start_read_back() {
        Ok(read_back) => watch("reading back", read_back),
        // What the load found must not be lost with the server.
        Err(error) => {
            let mut report = Report::default();
            report.fail(&"the read-back", error);
            report
        }
    };
    Ok(Verdict { passed: load.is_clean() && read_back.is_clean(), load, read_back })
}

/// Shows a load's progress on a terminal until it ends.
pub fn watch(activity: &str, load: Load<'_>) -> Report {
    let spinner = ProgressBar::new_spinner();
    while !load.is_finished() {
        let report = load.report().to_string();
        spinner.set_message(format!("{activity}: {}", report.lines().next().unwrap_or_default()));
        spinner.tick();
        thread::sleep(Duration::from_millis(50));
    }
    spinner.finish_and_clear();
    load.finish()
}

/// Asks at the terminal whether the data on these exports may go.
pub fn confirm(uris: &[Uri]) -> io::Result<bool> {
    if !io::stdin().is_terminal() {
        return Ok(false);
    }
    let word = match uris {
        [only] if !only.export.is_empty() => &only.export,
        _ => "destroy",
    };
    let mut terminal = io::stderr();
    writeln!(terminal, "This destroys the data on:")?;
    for uri in uris {
        writeln!(terminal, "  {uri}")?;
    }
    write!(terminal, "Type `{word}` to go on: ")?;
    let mut answer = String::new();
    io::stdin().read_line(&mut answer)?;
    Ok(answer.trim() == word)
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "load:      {}", self.load)?;
        writeln!(f, "read-back: {}", self.read_back)?;
        let wrong = self.load.violation_count() + self.read_back.violation_count();
        match (self.passed, wrong) {
            (true, _) => write!(f, "passed: every answer was right"),
            (false, 0) => write!(f, "failed: no answer was wrong, but some operations failed"),
            (false, _) => write!(f, "failed: {wrong} reads returned wrong data"),
        }
    }
}
