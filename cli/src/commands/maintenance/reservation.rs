//! The options of a maintenance reservation, which `begin` and `roll` share.

use std::time::Duration;

use humantime::parse_duration;
use paddock_admin_types::MaintenanceReservation;

#[derive(clap::Args)]
pub(crate) struct ReservationArgs {
    /// The maintenance reservation expires after this long
    #[arg(long = "for", default_value = "1h", value_name = "TIME", value_parser = parse_duration)]
    pub(super) lasts: Duration,
    /// A longer grace period for these nodes, while they are reserved
    #[arg(long, value_name = "TIME", value_parser = parse_duration)]
    grace: Option<Duration>,
}

impl ReservationArgs {
    pub(super) fn for_nodes(&self, nodes: &[String]) -> MaintenanceReservation {
        let grace_seconds = self.grace.map(|grace| grace.as_secs());
        MaintenanceReservation { nodes: nodes.to_vec(), lasts_seconds: self.lasts.as_secs(), grace_seconds }
    }
}
