//! The options of a maintenance reservation, which `begin` and `roll` share.

use std::time::Duration;

use humantime::parse_duration;
use paddock_admin_types::MaintenanceReservation;

#[derive(clap::Args)]
pub(crate) struct ReservationArgs {
    /// The maintenance reservation expires after this long, not counting the time for which a node is away
    #[arg(long = "for", default_value = "1h", value_name = "TIME", value_parser = parse_duration)]
    pub(super) lasts: Duration,
    /// A longer grace period for these nodes, while they are reserved
    #[arg(long, value_name = "TIME", value_parser = parse_duration)]
    grace: Option<Duration>,
    /// Go on although a replica in another zone is full or has missed writes, so that guests may wait or get errors
    #[arg(long)]
    force: bool,
}

impl ReservationArgs {
    pub(super) fn for_nodes(&self, nodes: &[String]) -> MaintenanceReservation {
        let grace_seconds = self.grace.map(|grace| grace.as_secs());
        MaintenanceReservation {
            nodes: nodes.to_vec(),
            lasts_seconds: self.lasts.as_secs(),
            grace_seconds,
            force: self.force,
            ..MaintenanceReservation::default()
        }
    }
}
