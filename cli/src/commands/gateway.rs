//! `paddock gateway`: running a gateway, and deciding which hosts keep their disks.

use std::time::Duration;

use paddock_admin_types::{Gateway, SettingsChange};

use super::host::{ReconnectClients, RestartGateway, RunGateway, RunKeeper};
use crate::context::{Confirmation, Context, Outcome};
use crate::format::{list, parse_time, table};

#[derive(clap::Subcommand)]
#[command(after_help = "\
Examples:
  paddock gateway list
  paddock gateway evict hv-17      The host is dead: start its VMs elsewhere
  paddock gateway readmit hv-17    It is repaired, and none of those VMs runs there")]
pub(crate) enum Command {
    /// Run a gateway with no store in the foreground, until SIGTERM
    Run(RunGateway),
    /// Replace this host's gateway with this program, while its guests stay connected
    Restart(RestartGateway),
    /// Hang up on a grown disk's NBD clients on this host, so that they learn its new size
    Reconnect(ReconnectClients),
    /// Run the keeper, which holds sockets open while their gateway restarts
    Keep(RunKeeper),
    /// List the gateways, with the disks that each has and is barred from
    #[command(after_help = "Example:\n  paddock gateway list --json")]
    List,
    /// Free all the disks of a dead host at once, and bar it from them
    #[command(after_help = "Example:\n  paddock gateway evict hv-17 --yes")]
    Evict {
        name: String,
        // Off by default, because a command that arrives late would cut off a VM that has started since. It evicts a
        // host that keeps a plain eviction out of date. Use it for a hostile or runaway host. The gain was not
        // measured. See journal/bugs/gateway-keeps-its-eviction-out-of-date.md.
        /// Also take the disks that it opens after this command was given, for a host that keeps doing so
        #[arg(long)]
        force: bool,
        #[command(flatten)]
        confirmation: Confirmation,
    },
    /// Let a host open the disks that were taken from it again; first stop the VMs that used them there
    #[command(after_help = "Example:\n  paddock gateway readmit hv-17 --disk web-1")]
    Readmit {
        name: String,
        /// Only this disk
        #[arg(long)]
        disk: Option<String>,
        // Off by default, because a replaced VM that was saved would overwrite its successor's data. It lets a saved VM
        // be restored in a cluster of format 3, which lacks `disk admit`. The gain was not measured. See
        // journal/one-writer.md.
        /// Before format 4, also let in restored VMs, and the programs that lost those disks
        #[arg(long)]
        force: bool,
    },
    /// Show or set how long an absent gateway keeps its disks
    #[command(after_help = "Example:\n  paddock gateway hold 5m")]
    Hold {
        #[arg(value_parser = parse_time)]
        time: Option<Duration>,
    },
}

impl Command {
    pub(crate) fn run(self, context: &Context) -> Outcome {
        match self {
            Self::Run(command) => return command.run(context),
            Self::Restart(command) => return command.run(context),
            Self::Reconnect(command) => return command.run(context),
            Self::Keep(command) => return command.run(context),
            Self::List => {
                let gateways = context.client()?.gateways()?;
                let header = ["NAME", "STATE", "RUNS", "DISKS", "BARRED FROM"];
                context.show(&gateways, table(header, gateways.iter().map(row)));
            }
            Self::Evict { name, force, confirmation } => {
                let client = context.client()?.as_of_now()?;
                client.gateway(&name)?;
                confirmation.ask(
                    format!("Any VM that still runs on {name} will get I/O errors from now on."),
                    &name,
                )?;
                let gateway = client.evict_gateway(&name, force)?;
                context.show(&gateway, format!("{name} has no disks now, and is {}", bars(&gateway)));
            }
            Self::Readmit { name, disk, force } => {
                let gateway = context.client()?.readmit_gateway(&name, disk.as_deref(), force)?;
                context.show(&gateway, format!("{name} is {}", bars(&gateway)));
            }
            Self::Hold { time } => {
                let client = context.client()?;
                let settings = match time {
                    Some(time) => client.change_settings(&SettingsChange::HoldMs(
                        time.as_millis().try_into().unwrap_or(u64::MAX),
                    ))?,
                    None => client.settings()?,
                };
                let hold = humantime::format_duration(Duration::from_millis(settings.hold_ms));
                context.show(&settings, format!("an absent gateway keeps its disks for {hold}"));
            }
        }
        Ok(())
    }
}

fn row(gateway: &Gateway) -> [String; 5] {
    let state = if gateway.running { "running" } else { "stopped" };
    let runs = if gateway.is_node { "in a node" } else { "alone" };
    let barred = if gateway.barred_from.is_empty() { "-".to_owned() } else { list(&gateway.barred_from) };
    [gateway.name.clone(), state.into(), runs.into(), gateway.disks.to_string(), barred]
}

fn bars(gateway: &Gateway) -> String {
    if gateway.barred_from.is_empty() {
        "barred from no disk".to_owned()
    } else {
        format!("barred from {}", list(&gateway.barred_from))
    }
}
