use std::time::Duration;

use humantime::parse_duration;
use paddock_admin_types::MaintenanceReservation;

#[derive(clap::Args)]
pub(crate) struct Terms {
    /// The reservation ends by itself after this long
    #[arg(long = "for", default_value = "1h", value_name = "TIME", value_parser = parse_duration)]
    pub(super) lasts: Duration,
    /// A longer grace period for these nodes, while they are reserved
    #[arg(long, value_name = "TIME", value_parser = parse_duration)]
    grace: Option<Duration>,
}

impl Terms {
    pub(super) fn reservation(&self, nodes: &[String]) -> MaintenanceReservation {
        let grace_seconds = self.grace.map(|grace| grace.as_secs());
        MaintenanceReservation { nodes: nodes.to_vec(), lasts_seconds: self.lasts.as_secs(), grace_seconds }
    }
}
