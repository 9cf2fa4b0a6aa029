//! `paddock top`.

use paddock_admin_types::{BusyDisk, DrivePace, TopOrder};

use crate::context::{Context, Outcome};
use crate::format::{date, size, table, used};

#[derive(clap::Args)]
#[command(after_help = "\
Example:
  watch paddock top --sort latency

A disk's figures include its snapshots, and its latency is that of a request that still waits if
that is longer than the mean. Its stall is its longest request of the last hour. A drive's latency
is the mean over ten seconds, without the network.")]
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
    /// The longest request of the last hour
    Stall,
    /// The time spent at its limits
    Limited,
}

impl Top {
    pub(crate) fn run(self, context: &Context) -> Outcome {
        let order = match self.sort {
            Order::Load => TopOrder::Load,
            Order::Operations => TopOrder::Operations,
            Order::Bytes => TopOrder::Bytes,
            Order::Latency => TopOrder::Latency,
            Order::Stall => TopOrder::Stall,
            Order::Limited => TopOrder::Limited,
        };
        let client = context.client()?;
        let top = client.top(order, self.limit)?;
        let disk = |it: &BusyDisk| {
            [
                it.name.clone(),
                it.host.clone(),
                it.operations_per_second.to_string(),
                used(it.read_bytes_per_second),
                used(it.written_bytes_per_second),
                it.latency_us.map_or_else(|| "-".into(), milliseconds),
                it.details.as_ref().map_or_else(|| "-".into(), |it| milliseconds(it.longest_stall_us)),
                it.details.as_ref().map_or_else(|| "-".into(), |it| format!("{}%", it.limited_percent)),
            ]
        };
        let drive = |it: &DrivePace| {
            let latency = milliseconds(it.latency_us.into()) + if it.slow { ", slow" } else { "" };
            [it.name.clone(), it.requests_per_second.to_string(), latency]
        };
        let head = ["DISK", "HOST", "OPERATIONS/S", "READ/S", "WRITTEN/S", "LATENCY", "STALL", "LIMITED"];
        let mut disks = table(head, top.disks.iter().map(disk)).trim_end().to_owned();
        if top.other_disks > 0 {
            disks += &format!("\nand {} more", top.other_disks);
        }
        let drives = table(["DRIVE", "REQUESTS/S", "LATENCY"], top.drives.iter().map(drive));
        context.show(&top, if client.project().is_some() { disks } else { format!("{disks}\n\n{drives}") });
        Ok(())
    }
}

/// One disk's figures at one host, for `paddock disk info`.
pub(super) fn describe(disk: &BusyDisk) -> Option<String> {
    let it = disk.details.as_ref()?;
    let flow = |rate: Option<u64>, bytes, latency: Option<u64>, count: u64, total| {
        let each = latency.map(|it| format!(", {} each", milliseconds(it))).unwrap_or_default();
        format!(
            "{} a second, {} a second{each}; {count} and {} in all",
            rate.unwrap_or_default(),
            used(bytes),
            size(total)
        )
    };
    Some(format!(
        "At {}:\nreads        {}\nwrites       {}\nerrors       {}\nat limits    {}% of the time; {} ms in all\nstall        {} within a minute of {}, the longest of the last hour",
        disk.host,
        flow(disk.reads_per_second, disk.read_bytes_per_second, it.read_latency_us, it.reads, it.read_bytes),
        flow(
            disk.writes_per_second,
            disk.written_bytes_per_second,
            it.write_latency_us,
            it.writes,
            it.written_bytes
        ),
        it.errors,
        it.limited_percent,
        it.limited_ms,
        milliseconds(it.longest_stall_us),
        date(it.longest_stall_time),
    ))
}

fn milliseconds(micros: u64) -> String {
    format!("{}.{:02} ms", micros / 1000, micros % 1000 / 10)
}
