//! Searches the model's seeds, or traces one.

use std::process::ExitCode;

use clap::{Args, Parser, Subcommand};
use paddock_model::mirror::{Breach, Flaw, Kind, Protocol, Search};
use paddock_model::{Switch, run, search};

/// Checks the replication rules on a model of one block.
#[derive(Parser)]
#[command(args_conflicts_with_subcommands = true)]
struct Arguments {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    #[arg(long, default_value_t = 100_000)]
    runs: u64,
    /// Breaks one rule.
    #[arg(long = "break")]
    broken: Option<Switch>,
    /// Prints the steps of the first seed, and runs no other.
    #[arg(long)]
    trace: bool,
    #[command(subcommand)]
    other: Option<OtherModel>,
}

#[derive(Subcommand)]
enum OtherModel {
    /// Checks the protocol between a mirror's two sites.
    Mirror(MirrorArguments),
}

#[derive(Args)]
struct MirrorArguments {
    #[arg(long, default_value = "present")]
    protocol: Protocol,
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    #[arg(long, default_value_t = 100_000)]
    runs: u64,
    /// Draws no runs, and visits every state that so many acts of guests and operators reach.
    #[arg(long, conflicts_with_all = ["seed", "runs"])]
    acts: Option<usize>,
    /// Breaks one rule.
    #[arg(long = "break")]
    broken: Option<Flaw>,
    /// Allows only these kinds of event, besides the runners' work.
    #[arg(long, value_delimiter = ',')]
    only: Option<Vec<Kind>>,
    /// Passes over any other breach.
    #[arg(long)]
    seek: Option<Breach>,
    /// Goes on after a failure, and prints one line for each.
    #[arg(long, conflicts_with = "acts")]
    all: bool,
}

fn search_mirrors(arguments: MirrorArguments) -> ExitCode {
    let MirrorArguments { protocol, seed, runs, acts, broken, only, seek, all } = arguments;
    let whole = Search::new(protocol, broken);
    let search = Search { kinds: only.unwrap_or(whole.kinds), sought: seek, ..whole };
    let failures = search.draw(seed..seed.saturating_add(runs));
    let mut failures = failures.inspect(|it| println!("{:?}: {}", it.breach, it.story()));
    let outcome = match acts {
        Some(acts) => search.visit_all(acts).map(|states| format!("none of {states} states fails")),
        None => {
            if all { failures.last() } else { failures.next() }.map_or(Ok("no run failed".to_owned()), Err)
        }
    };
    match outcome {
        Ok(summary) => {
            println!("{summary}");
            ExitCode::SUCCESS
        }
        Err(counterexample) => {
            println!("{counterexample}");
            ExitCode::FAILURE
        }
    }
}

fn main() -> ExitCode {
    let Arguments { seed, runs, broken, trace, other } = Arguments::parse();
    if let Some(OtherModel::Mirror(arguments)) = other {
        return search_mirrors(arguments);
    }
    let failure = if trace {
        run(seed, broken, Some(|line| println!("{line}"))).err().map(|violation| (seed, violation))
    } else {
        search(seed..seed.saturating_add(runs), broken)
    };
    let Some((seed, violation)) = failure else {
        println!("no run failed");
        return ExitCode::SUCCESS;
    };
    println!("seed {seed} fails: {violation:?}");
    ExitCode::FAILURE
}
