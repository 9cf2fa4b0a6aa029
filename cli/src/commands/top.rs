//! `paddock top`.

use paddock_admin_types::{BusyDisk, DrivePace, TopOrder};

use crate::context::{Context, Outcome};
use crate::format::{table, used};

#[derive(clap::Args)]
#[command(after_help = "\
Example:
  watch paddock top --sort latency

Each host reports its first ten disks in each order, so a longer list ends where one could be
missing. A disk's figures include its snapshots, and its latency is that of a request that still
waits if that is longer than the mean. A drive's latency is the mean over ten seconds, without the
network.")]
pub(crate) struct Top {
    /// The most disks, and the most drives, to list
    #[arg(long, default_value_t = 10, value_name = "COUNT")]
    limit: usize,
    /// How to order the disks
    #[arg(long, value_enum, default_value_t = Order::Load)]
    sort: Order,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Order {
    /// Operations, with every 32 KiB counted as one more
    Load,
    Operations,
    Bytes,
    Latency,
}

impl Top {
    pub(crate) fn run(self, context: &Context) -> Outcome {
        let order = match self.sort {
            Order::Load => TopOrder::Load,
            Order::Operations => TopOrder::Operations,
            Order::Bytes => TopOrder::Bytes,
            Order::Latency => TopOrder::Latency,
        };
        let top = context.client()?.top(order, self.limit)?;
        let disk = |it: &BusyDisk| {
            [
                it.name.clone(),
                it.host.clone(),
                it.operations_per_second.to_string(),
                used(it.read_bytes_per_second),
                used(it.written_bytes_per_second),
                it.latency_us.map_or_else(|| "-".into(), milliseconds),
            ]
        };
        let drive = |it: &DrivePace| {
            let latency = milliseconds(it.latency_us.into()) + if it.slow { ", slow" } else { "" };
            [it.name.clone(), it.requests_per_second.to_string(), latency]
        };
        let head = ["DISK", "HOST", "OPERATIONS/S", "READ/S", "WRITTEN/S", "LATENCY"];
        let mut disks = table(head, top.disks.iter().map(disk)).trim_end().to_owned();
        if top.other_disks > 0 {
            disks += &format!("\nand {} more", top.other_disks);
        }
        let drives = table(["DRIVE", "REQUESTS/S", "LATENCY"], top.drives.iter().map(drive));
        context.show(&top, format!("{disks}\n\n{drives}"));
        Ok(())
    }
}

fn milliseconds(micros: u64) -> String {
    format!("{}.{:02} ms", micros / 1000, micros % 1000 / 10)
}
