//! Asking for a maintenance reservation, and its options, which `begin` and `roll` share.

use std::time::{Duration, Instant};

use paddock_admin_client::Client;
use paddock_admin_types::{MaintenanceReservation, StandIns};

use crate::context::Outcome;
use crate::format::{count, parse_time};

/// How long a replica that misses writes is waited for. With the default lease that is three tries.
const MISSED_WRITES_WAIT: Duration = Duration::from_secs(15);
/// How long stand-ins are waited for. A wave of a hundred nodes can need several requests.
const STAND_IN_WAIT: Duration = Duration::from_secs(120);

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
    /// Go on although a replica in another zone is full or has missed writes, or stand-ins are not ready, so that guests may wait or get errors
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
    await_reservation(client, reservation, Instant::now(), MISSED_WRITES_WAIT, Client::begin_maintenance)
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

/// Every renewal is given as of the request that made the reservation. So it is refused once somebody has ended that,
/// and does not take over the one that they have made since (command rule).
pub(super) fn await_reservation(
    client: &Client,
    reservation: &MaintenanceReservation,
    began: Instant,
    limit: Duration,
    mut ask: impl FnMut(&Client, &MaintenanceReservation) -> Outcome<StandIns>,
) -> Outcome<StandIns> {
    let mut as_of_request = client.clone();
    repeat_while_unready(reservation, began, limit, |request, is_reserved| {
        if !is_reserved {
            as_of_request = client.as_of_now()?;
        }
        ask(&as_of_request, request)
    })
}

/// Waits for a replica that is behind until `limit` after `began`, and for stand-ins at least as long. It needs no pause,
/// since a node waits before it refuses. `ask` is told whether an earlier request has reserved the nodes.
fn repeat_while_unready<T>(
    reservation: &MaintenanceReservation,
    began: Instant,
    limit: Duration,
    mut ask: impl FnMut(&MaintenanceReservation, bool) -> Outcome<T>,
) -> Outcome<T> {
    let (mut request, mut is_reserved) = (reservation.clone(), false);
    loop {
        let problem = match ask(&request, is_reserved) {
            Ok(answer) => return Ok(answer),
            Err(problem) => problem,
        };
        let is_behind = problem.code == MaintenanceReservation::REPLICA_BEHIND;
        if problem.code == MaintenanceReservation::STAND_INS_PENDING
            && began.elapsed() < limit.max(STAND_IN_WAIT)
        {
            (request.renew, is_reserved) = (true, true);
        } else if !is_behind || began.elapsed() >= limit {
            let end = format!("paddock maintenance end {}, which stay reserved", request.nodes.join(" "));
            let says_so = problem.next.as_ref().is_some_and(|next| next.contains(&end));
            return Err(if is_reserved && !says_so && problem.code != "overtaken" {
                problem.next(end)
            } else {
                problem
            });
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
        repeat_while_unready(&MaintenanceReservation::default(), Instant::now(), limit, |_, _| {
            refusals.next().map_or(Ok(()), Err)
        })
        .is_ok()
    }

    #[test]
    fn only_a_replica_that_is_behind_is_waited_for_and_only_until_the_limit() {
        let behind = MaintenanceReservation::REPLICA_BEHIND;
        assert!(is_approved(Duration::MAX, &[behind, behind]));
        assert!(!is_approved(Duration::MAX, &[behind, "unsafe_to_stop"]));
        assert!(!is_approved(Duration::ZERO, &[behind]));
    }

    #[test]
    fn stand_ins_are_waited_for_by_renewals_and_a_later_refusal_says_that_the_nodes_stay_reserved() {
        let wave = MaintenanceReservation { nodes: vec!["n1".into()], ..MaintenanceReservation::default() };
        let outcome =
            repeat_while_unready::<()>(&wave, Instant::now(), Duration::ZERO, |request, is_reserved| {
                assert_eq!(request.renew, is_reserved);
                let code =
                    if request.renew { "unsafe_to_stop" } else { MaintenanceReservation::STAND_INS_PENDING };
                Err(Problem::new(Kind::Unsafe, code, "cannot stop n1"))
            });
        assert_eq!(outcome.unwrap_err().next.unwrap(), "paddock maintenance end n1, which stay reserved");
    }
}
