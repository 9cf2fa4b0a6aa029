//! Applies maintenance reservations. The safety check and the reservation are one event, so two operators
//! cannot both be allowed to stop nodes that are only safe to stop separately.

use std::time::Duration;

use paddock_types::{NodeId, Position};

use super::{Change, Outcome};
use crate::{Elapsed, MaintenanceReservation, Refusal};

impl Change<'_> {
    pub(super) fn reserve(&mut self, nodes: &[NodeId], lasts: Duration, grace: Option<Duration>) -> Outcome {
        self.check_members(nodes)?;
        let wave = nodes.iter().copied().filter(|&node| !self.state.is_out(node)).collect();
        self.state.check_wave(&wave)?;
        let reservation =
            MaintenanceReservation { since: self.state.position, lasts, elapsed: Duration::ZERO, grace };
        for node in wave {
            self.state.members.update(node, |member| member.maintenance = Some(reservation));
            // A handover would give the wave a copy that the check did not count.
            self.call_off_moves_into(node);
        }
        Ok(())
    }

    pub(super) fn release(&mut self, nodes: &[NodeId]) -> Outcome {
        self.check_members(nodes)?;
        for &node in nodes {
            self.state.members.update(node, |member| member.maintenance = None);
        }
        Ok(())
    }

    pub(super) fn reservation_used(
        &mut self,
        Elapsed { node, since, elapsed: used }: Elapsed<Position>,
    ) -> Outcome {
        let held = self.member(node)?.maintenance.filter(|held| held.since == since).ok_or(Refusal::Stale)?;
        let left =
            (used < held.lasts).then_some(MaintenanceReservation { elapsed: used.max(held.elapsed), ..held });
        self.state.members.update(node, |member| member.maintenance = left);
        Ok(())
    }

    fn check_members(&self, nodes: &[NodeId]) -> Outcome {
        nodes.iter().try_for_each(|&node| self.member(node).map(drop))
    }
}
