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
/// How long a renewal may be on its way. It is the time limit of a request.
const RENEWAL_MARGIN: Duration = Duration::from_secs(20);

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

/// Asks until the wave is approved, or [`repeat_while_unready`] gives up.
pub(super) fn await_reservation(
    client: &Client,
    reservation: &MaintenanceReservation,
    began: Instant,
    limit: Duration,
    ask: impl FnMut(&Client, &MaintenanceReservation) -> Outcome<StandIns>,
) -> Outcome<StandIns> {
    repeat_while_unready(reservation, began, limit, || client.as_of_now(), ask)
}

/// Waits for a replica that is behind until `limit` after `began`, and for stand-ins at least as long. It needs no pause,
/// since a node waits before it refuses.
///
/// No renewal may take over a reservation that somebody has made in place of this one. So each is given as of the request
/// that reserved the nodes, and is refused after an end (command rule). And none is sent once the reservation could run out
/// before it arrives.
fn repeat_while_unready<C, T>(
    reservation: &MaintenanceReservation,
    began: Instant,
    limit: Duration,
    mut as_of_now: impl FnMut() -> Outcome<C>,
    mut ask: impl FnMut(&C, &MaintenanceReservation) -> Outcome<T>,
) -> Outcome<T> {
    let (mut request, mut client, mut renewed_at) = (reservation.clone(), as_of_now()?, None);
    let lasts = Duration::from_secs(request.lasts_seconds);
    // The time spent on stand-ins does not count against a replica that falls behind meanwhile.
    let mut behind_from = Duration::ZERO;
    loop {
        let asked_at = Instant::now();
        let problem = match ask(&client, &request) {
            Ok(answer) => return Ok(answer),
            Err(problem) => problem,
        };
        let is_behind = problem.code == MaintenanceReservation::REPLICA_BEHIND;
        if problem.code == MaintenanceReservation::STAND_INS_PENDING
            && began.elapsed() < limit.max(STAND_IN_WAIT)
        {
            (request.renew, renewed_at, behind_from) = (true, Some(asked_at), began.elapsed());
        } else if !is_behind || began.elapsed() >= limit.saturating_add(behind_from) {
            let end = format!("paddock maintenance end {}, which stay reserved", request.nodes.join(" "));
            let says_so = problem.next.as_ref().is_some_and(|next| next.contains(&end));
            return Err(if renewed_at.is_some() && !says_so && problem.code != "overtaken" {
                problem.next(end)
            } else {
                problem
            });
        }
        match renewed_at {
            None => client = as_of_now()?,
            Some(at) if at.elapsed() + RENEWAL_MARGIN >= lasts => {
                return Err(
                    problem.next("let the reservation run out, and repeat the command with a longer --for")
                );
            }
            Some(_) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use paddock_admin_types::{Kind, Problem};

    use super::*;

    const BEHIND: &str = MaintenanceReservation::REPLICA_BEHIND;
    const PENDING: &str = MaintenanceReservation::STAND_INS_PENDING;

    /// Asks a cluster that first gives these refusals. Returns the outcome, and for each request the number of the
    /// position that it names, and whether it is a renewal.
    fn ask(lasts_seconds: u64, limit: Duration, codes: &[&'static str]) -> (Outcome, Vec<(u32, bool)>) {
        let wave = MaintenanceReservation { nodes: vec!["n1".into()], lasts_seconds, ..Default::default() };
        let mut refusals = codes.iter().map(|&code| Problem::new(Kind::Unsafe, code, "cannot stop n1"));
        let (mut positions, mut requests) = (1.., Vec::new());
        let as_of_now = || Ok(positions.next().unwrap());
        let outcome = repeat_while_unready(&wave, Instant::now(), limit, as_of_now, |&position, request| {
            requests.push((position, request.renew));
            refusals.next().map_or(Ok(()), Err)
        });
        (outcome, requests)
    }

    #[test]
    fn only_a_replica_that_is_behind_is_waited_for_and_only_until_the_limit() {
        assert!(ask(3600, Duration::MAX, &[BEHIND, BEHIND]).0.is_ok());
        assert!(ask(3600, Duration::MAX, &[BEHIND, "unsafe_to_stop"]).0.is_err());
        assert!(ask(3600, Duration::ZERO, &[BEHIND]).0.is_err());
    }

    #[test]
    fn stand_ins_are_waited_for_by_renewals_and_a_later_refusal_says_that_the_nodes_stay_reserved() {
        let (outcome, requests) = ask(3600, Duration::ZERO, &[PENDING, "unsafe_to_stop"]);
        assert_eq!(requests, [(1, false), (1, true)]);
        assert_eq!(outcome.unwrap_err().next.unwrap(), "paddock maintenance end n1, which stay reserved");
    }

    #[test]
    fn every_renewal_names_the_position_of_the_request_that_reserved_the_nodes() {
        let (_, requests) = ask(3600, Duration::MAX, &[BEHIND, PENDING, BEHIND, PENDING]);
        assert_eq!(requests, [(1, false), (2, false), (2, true), (2, true), (2, true)]);
    }

    #[test]
    fn no_reservation_is_renewed_that_could_run_out_first() {
        let (outcome, requests) = ask(10, Duration::MAX, &[PENDING]);
        assert_eq!(requests, [(1, false)]);
        assert!(outcome.unwrap_err().next.unwrap().contains("longer --for"));
    }
}
