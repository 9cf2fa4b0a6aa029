//! The `paddock` command: a node, a gateway and the operator's tools, in one binary.

#![warn(clippy::print_stderr, reason = "it panics if nobody reads; use `remark!`")]

#[macro_use]
mod output;

mod commands;
mod context;
mod conversion_choices;
mod examples;
mod format;
mod paths;

use std::path::PathBuf;
use std::process::ExitCode;

use clap::{CommandFactory, FromArgMatches, Parser};
use paddock_admin_types::{Kind, Problem};

use crate::commands::Command;
use crate::context::Context;

const AFTER_HELP: &str = "\
Examples:
  paddock dev up --dir /tmp/demo    A whole cluster on this machine
  paddock disk create web-1 50G
  paddock status

Exit codes:
  0  success
  1  failure
  2  misuse
  3  refused, because it is not safe
  4  no node with a quorum answered; a change may or may not have been made
  5  not found
  6  exists already, or is in use
  7  timed out";

/// Replicated block storage that keeps VM disks available while nodes come and go
#[derive(Parser)]
#[command(name = "paddock", version, after_help = AFTER_HELP, max_term_width = 100)]
struct Cli {
    #[command(subcommand)]
    command: Command,
    /// Print results and refusals as JSON
    #[arg(long, global = true, help_heading = "Global options")]
    json: bool,
    /// Which cluster to talk to [env: PADDOCK_CONFIG] [default: /etc/paddock/admin.toml]
    #[arg(long, global = true, help_heading = "Global options", value_name = "FILE")]
    #[arg(default_value_os_t = default_config(), hide_default_value = true)]
    config: PathBuf,
}

fn main() -> ExitCode {
    let parsed = definition().try_get_matches().and_then(|matches| Cli::from_arg_matches(&matches));
    let (json, outcome) = match parsed {
        Ok(cli) => (cli.json, cli.command.run(&Context::new(cli.json, cli.config))),
        Err(misuse) if misuse.use_stderr() && std::env::args_os().any(|argument| argument == "--json") => {
            (true, Err(usage_problem(&misuse)))
        }
        Err(help_or_misuse) => help_or_misuse.exit(),
    };
    output::finish(outcome, json)
}

/// What the help, the man pages and the completions are made from.
fn definition() -> clap::Command {
    paths::refuse_dash(examples::add(Cli::command(), "paddock"))
}

/// `PADDOCK_CONFIG` is read here and not by clap, which would then show `--config` in every usage error as if
/// it had to be typed.
fn default_config() -> PathBuf {
    let named = std::env::var_os("PADDOCK_CONFIG").filter(|path| !path.is_empty());
    named.unwrap_or_else(|| "/etc/paddock/admin.toml".into()).into()
}

fn usage_problem(misuse: &clap::Error) -> Problem {
    let text = misuse.to_string();
    let message = text.trim_start_matches("error: ").split("\n\n").next().unwrap_or_default();
    Problem::new(Kind::Invalid, "usage", message).next("add --help")
}
