//! `paddock status`, `paddock wait` and `paddock epochs`.

use std::fmt::Write;
use std::time::Duration;

use console::style;
use paddock_admin_types::{DEFAULT_POOL, EpochRecord, Health, Status, ZoneSpace};
use paddock_membership::words::list;

use crate::context::{Context, Outcome, spinner};
use crate::format::{parse_time, seconds, size, table};

#[derive(clap::Args)]
#[command(after_help = "\
Example:
  paddock status --json | jq .slots

It answers even without a quorum, and exits 0 whatever the health. Before it says \"three copies\", it
waits for the next heartbeat of each host that has a disk.")]
pub(crate) struct Show {
    /// Also list each zone's space
    #[arg(long)]
    zones: bool,
}

#[derive(clap::Args)]
#[command(after_help = "\
Example:
  ssh n4 reboot; sleep 60; paddock wait --timeout 10m

Only what the nodes say after the call began counts, so a node that has just died fails it.
It vouches for the writes from before the call. A gateway that keeps missing a node holds it up only
until the nodes have compared their copies and the grace period has passed.
A broken link or a slow drive holds it up too.
If all has settled but a block has no good copy, it exits with code 1.")]
pub(crate) struct Wait {
    /// Exit with code 7 after this long
    #[arg(long, default_value = "60s", value_name = "TIME", value_parser = parse_time)]
    timeout: Duration,
    /// Wait only for this pool
    #[arg(long, value_name = "NAME")]
    pool: Option<String>,
}

#[derive(clap::Args)]
#[command(after_help = "\
Example:
  diff <(paddock epochs --node n1) <(paddock epochs --node n2)")]
pub(crate) struct Epochs {
    /// Whose record to show
    #[arg(long, value_name = "NAME")]
    node: String,
}

impl Show {
    pub(crate) fn run(self, context: &Context) -> Outcome {
        let status = context.client()?.confirmed_status()?;
        let mut text = describe(&status);
        if self.zones {
            let header = ["ZONE", "POOL", "CAPACITY", "USABLE", "USED", "FULLEST DRIVE", "LIMITS WRITES"];
            text = format!("{}\n\n{}", text.trim_end(), table(header, status.zones.iter().map(zone_row)));
        }
        context.show(&status, text);
        Ok(())
    }
}

impl Wait {
    pub(crate) fn run(self, context: &Context) -> Outcome {
        let waiting = spinner("waiting");
        let client = context.client()?;
        let watch = |status: &Status| waiting.set_message(status.obstacle().to_owned());
        let status = match &self.pool {
            Some(pool) => client.wait_for_pool(pool, self.timeout, |status| status.settled, watch)?,
            None => client.wait(self.timeout, watch)?,
        };
        drop(waiting);
        context.show(&status, format!("settled in epoch {}", status.epoch));
        Ok(())
    }
}

impl Epochs {
    pub(crate) fn run(self, context: &Context) -> Outcome {
        let records = context.client()?.epochs(&self.node)?;
        let row =
            |record: &EpochRecord| [record.epoch.to_string(), record.digest.clone(), record.cause.clone()];
        context.show(&records, table(["EPOCH", "DIGEST", "CAUSE"], records.iter().map(row)));
        Ok(())
    }
}

fn describe(status: &Status) -> String {
    let Status { epoch, verdict, nodes, drives, slots, voters, disks, .. } = status;
    let verdict = match status.health {
        Health::Ok => style(verdict).green(),
        Health::Warning | Health::Degraded => style(verdict).yellow(),
        Health::Stalled => style(verdict).red(),
    };
    let other_nodes = unusual([(nodes.catching_up, "catching up"), (nodes.away, "away"), (nodes.out, "out")]);
    let other_slots = unusual([
        (slots.stalled, "stalled"),
        (slots.degraded, "degraded"),
        (slots.with_stand_in, "with a stand-in"),
        (slots.moving, "moving"),
    ]);
    let voting = voters.iter().filter(|status| status.state.votes()).count();
    let mut text = format!(
        "{}

epoch   {epoch}
nodes   {} up{other_nodes}
drives  {} up{}
voters  {voting} of {} voting
disks   {disks}, in {} slots{other_slots}
space   {} can still be written; {} is provisioned{}
        {} of {} used on running drives, counting every copy
load    {} operations a second; copying {} a second, {} of it to catch up
",
        verdict.bold(),
        nodes.up,
        drives.up,
        unusual([(drives.failed, "failed")]),
        voters.len(),
        slots.in_use,
        size(status.writable_bytes),
        size(status.provisioned_bytes),
        limit(&status.zones),
        size(status.used_bytes),
        size(status.capacity_bytes),
        status.operations_per_second,
        size(status.copied_bytes_per_second),
        size(status.catch_up_bytes_per_second),
    );
    if status.bytes_to_move > 0 {
        let eta = status.seconds_to_move.map(|left| format!(", which will take {}", seconds(left)));
        let _ =
            writeln!(text, "moves   about {} left{}", size(status.bytes_to_move), eta.unwrap_or_default());
    }
    if status.pools.len() > 1 {
        let _ = writeln!(text, "\n{}", super::pool::describe(&status.pools));
    }
    for exception in &status.exceptions {
        let _ = write!(
            text,
            "\n{}: {}\n  next:  {}",
            style(&exception.code).bold(),
            exception.message,
            exception.next
        );
    }
    text
}

fn zone_row(zone: &ZoneSpace) -> [String; 7] {
    let [capacity, usable, used] = [zone.capacity_bytes, zone.usable_bytes, zone.used_bytes].map(size);
    let limits = if zone.limits_writes { "yes" } else { "" };
    [
        zone.name.clone(),
        zone.pool.clone(),
        capacity,
        usable,
        used,
        format!("{}%", zone.fullest_percent),
        limits.to_owned(),
    ]
}

/// A further line, if some zones fill before the others.
fn limit(zones: &[ZoneSpace]) -> String {
    let name = |zone: &ZoneSpace| match zone.pool.as_str() {
        DEFAULT_POOL => zone.name.clone(),
        pool => format!("{} of the pool {pool}", zone.name),
    };
    let limiting = Vec::from_iter(zones.iter().filter(|it| it.limits_writes).map(name));
    let verb = match limiting.len() {
        0 => return String::new(),
        1 => "limits",
        _ => "limit",
    };
    format!("\n        {} {verb} that, so add space there; see paddock status --zones", list(&limiting))
}

/// The counts that are not zero, each after a comma.
fn unusual<const N: usize>(counts: [(usize, &str); N]) -> String {
    counts
        .into_iter()
        .filter(|&(count, _)| count > 0)
        .map(|(count, what)| format!(", {count} {what}"))
        .collect()
}
