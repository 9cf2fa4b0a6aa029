//! Asking for a maintenance reservation, and its options, which `begin` and `roll` share.

use std::time::{Duration, Instant};

use paddock_admin_client::Client;
use paddock_admin_types::{MaintenanceReservation, StandIns};

use crate::context::Outcome;
use crate::format::{count, parse_time};

/// How long a replica that misses writes is waited for. With the default lease that is three tries.
const MISSED_WRITES_WAIT: Duration = Duration::from_secs(15);

#[derive(clap::Args)]
pub(crate) struct ReservationArgs {
    /// The maintenance reservation expires after this long, not counting the time for which a node is away
    #[arg(long = "for", default_value = "1h", value_name = "TIME", value_parser = parse_time)]
    pub(super) lasts: Duration,
    // Off by default, because a node that never returns then leaves its data with two copies for longer. It keeps a
    // slow reboot from starting bulk recovery. Use it if the work may outlast the cluster's grace period. The gain
    // was not measured. See journal/bugs/resumed-roll-ends-grace.md.
    /// A longer grace period for these nodes, while they are reserved
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    grace: Option<Duration>,
    // Off by default, because guests may then wait or get errors. It lets maintenance begin beside a replica that is
    // full or behind. Use it if the work is the cure, as when that very node is to be stopped. The gain was not
    // measured. See journal/bugs/maintenance-ignores-a-replica-that-is-behind.md.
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

/// Asks for the reservation, and waits a little for a replica that is behind, since that often passes: a busy node
/// catches up, and one that has only just died is reported gone. Each try is checked in full, and the wait overrules
/// no gateway.
pub(crate) fn reserve(client: &Client, reservation: &MaintenanceReservation) -> Outcome<StandIns> {
    repeat_while_behind(MISSED_WRITES_WAIT, || client.begin_maintenance(reservation))
}

/// What one more failure would cost while the wave is down. `None` if the wave has no slots.
pub(super) fn describe(stand_ins: &StandIns) -> Option<String> {
    let &StandIns { covered_slots, uncovered_slots, ref reason } = stand_ins;
    let all = count(covered_slots + uncovered_slots, "slot");
    match reason {
        Some(reason) => Some(format!(
            "none in {uncovered_slots} of {all}, since {reason}; one more failure would stall guests"
        )),
        None => (covered_slots > 0).then(|| format!("in {all}, so one more failure stalls no guest")),
    }
}

/// Needs no pause, since a node waits for heartbeats before it refuses.
fn repeat_while_behind<T>(limit: Duration, mut ask: impl FnMut() -> Outcome<T>) -> Outcome<T> {
    let began = Instant::now();
    loop {
        match ask() {
            Err(problem)
                if problem.code == MaintenanceReservation::REPLICA_BEHIND && began.elapsed() < limit => {}
            outcome => return outcome,
        }
    }
}

#[cfg(test)]
mod tests {
    use paddock_admin_types::{Kind, Problem};

    use super::*;

    /// Whether a cluster approves that first gives these refusals.
    fn is_approved(limit: Duration, codes: &[&'static str]) -> bool {
        let mut refusals = codes.iter().map(|&code| Problem::new(Kind::Unsafe, code, "cannot stop n1"));
        repeat_while_behind(limit, || refusals.next().map_or(Ok(()), Err)).is_ok()
    }

    #[test]
    fn only_a_replica_that_is_behind_is_waited_for_and_only_until_the_limit() {
        let behind = MaintenanceReservation::REPLICA_BEHIND;
        assert!(is_approved(Duration::MAX, &[behind, behind]));
        assert!(!is_approved(Duration::MAX, &[behind, "unsafe_to_stop"]));
        assert!(!is_approved(Duration::ZERO, &[behind]));
    }
}
