//! Searches the model's seeds, or traces one.

use std::process::ExitCode;

use clap::Parser;
use paddock_model::{Switch, run, search};

/// Checks the replication rules on a model of one block.
#[derive(Parser)]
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
}

fn main() -> ExitCode {
    let Arguments { seed, runs, broken, trace } = Arguments::parse();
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
