//! `paddock top`.

use paddock_admin_types::{BusyDisk, DrivePace};

use crate::context::{Context, Outcome};
use crate::format::table;

#[derive(clap::Args)]
#[command(after_help = "\
Example:
  watch paddock top --limit 20

Each host reports its five busiest disks. A drive's latency is the mean over ten seconds, without
the network.")]
pub(crate) struct Top {
    /// The most disks, and the most drives, to list
    #[arg(long, default_value_t = 10, value_name = "COUNT")]
    limit: usize,
}

impl Top {
    pub(crate) fn run(self, context: &Context) -> Outcome {
        let top = context.client()?.top(self.limit)?;
        let disk = |it: &BusyDisk| [it.name.clone(), it.host.clone(), it.operations_per_second.to_string()];
        let drive = |it: &DrivePace| {
            let latency =
                format!("{:.2} ms{}", f64::from(it.latency_us) / 1000.0, if it.slow { ", slow" } else { "" });
            [it.name.clone(), it.requests_per_second.to_string(), latency]
        };
        let disks = table(["DISK", "HOST", "OPERATIONS/S"], top.disks.iter().map(disk));
        let drives = table(["DRIVE", "REQUESTS/S", "LATENCY"], top.drives.iter().map(drive));
        context.show(&top, format!("{}\n\n{drives}", disks.trim_end()));
        Ok(())
    }
}
