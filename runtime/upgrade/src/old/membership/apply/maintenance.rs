//! Applies maintenance reservations. The safety check and the reservation are one event, so two operators
//! cannot both be allowed to stop nodes that are only safe to stop separately.

use std::time::Duration;

use crate::old::types::{NodeId, Position};

use super::{Change, Outcome};
use crate::old::membership::{Elapsed, MaintenanceReservation, Refusal};

impl Change<'_> {
    pub(super) fn begin_maintenance(
        &mut self,
        nodes: &[NodeId],
        lasts: Duration,
        grace: Option<Duration>,
        renews: bool,
    ) -> Outcome {
        self.check_members(nodes)?;
        let wave = nodes.iter().copied().filter(|&node| !self.state.is_out(node)).collect();
        self.state.check_wave(&wave, renews).map_err(Refusal::Unsafe)?;
        for node in wave {
            // The node may be away already, and count on the grace that it was given.
            let (renewed, since) = (self.member(node)?.maintenance, self.state.position);
            let (id, grace) = renewed.map_or((since, grace), |it| (it.id, it.grace.max(grace)));
            let reservation = MaintenanceReservation { id, since, lasts, elapsed: Duration::ZERO, grace };
            self.state.members.update(node, |member| member.maintenance = Some(reservation));
            // A handover would give the wave a copy that the check did not count.
            self.call_off_moves_into(node);
        }
        Ok(())
    }

    pub(super) fn end_maintenance(&mut self, nodes: &[NodeId]) -> Outcome {
        self.check_members(nodes)?;
        for &node in nodes {
            self.state.members.update(node, |member| member.maintenance = None);
        }
        Ok(())
    }

    pub(super) fn maintenance_elapsed(
        &mut self,
        Elapsed { node, since, elapsed }: Elapsed<Position>,
    ) -> Outcome {
        let member = self.member(node)?;
        let current = member.maintenance.filter(|current| current.since == since).ok_or(Refusal::Stale)?;
        let updated = (elapsed < current.lasts || !member.state.is_present())
            .then_some(MaintenanceReservation { elapsed: elapsed.max(current.elapsed), ..current });
        self.state.members.update(node, |member| member.maintenance = updated);
        Ok(())
    }

    fn check_members(&self, nodes: &[NodeId]) -> Outcome {
        for &node in nodes {
            self.member(node)?;
        }
        Ok(())
    }
}
