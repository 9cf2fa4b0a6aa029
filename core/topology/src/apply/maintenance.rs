//! Applies maintenance reservations. The safety check and the reservation are one event, so two operators
//! cannot both be allowed to stop nodes that are only safe to stop separately.

use std::collections::BTreeSet;
use std::time::Duration;

use paddock_state_base::{Outcome, Refusal};
use paddock_types::{Epoch, NodeId, Position};

use super::Change;
use crate::{Elapsed, MaintenanceReservation, Pass};

/// Once an entry has ended reservations with this many seats, further ones only expire. The balancer ends them with its
/// next tick, so that no entry holds up a process for long.
const MAX_SEATS_RELEASED: usize = 8192;

impl Change<'_> {
    pub(super) fn begin_maintenance(
        &mut self,
        nodes: &[NodeId],
        lasts: Duration,
        grace: Option<Duration>,
        renews: bool,
    ) -> Outcome {
        self.check_members(nodes)?;
        let wave = nodes.iter().copied().filter(|&node| !self.state.is_host_out(node)).collect();
        self.state.check_wave(&wave, renews)?;
        for &node in &wave {
            // The node may be away already, and count on the grace that it was given.
            let (renewed, since) = (self.member(node)?.maintenance, self.state.position);
            // This very entry may have a rejoin, which must not pass for the reboot.
            let epoch = self
                .state
                .drives_of(node)
                .map(|(_, it)| it.rejoin_epoch)
                .fold(self.state.epoch(), Epoch::max);
            let (id, epoch, grace) =
                renewed.map_or((since, epoch, grace), |it| (it.id, it.epoch, it.grace.max(grace)));
            let reservation =
                MaintenanceReservation { id, since, epoch, lasts, elapsed: Duration::ZERO, grace };
            self.state.members.update(node, |member| member.maintenance = Some(reservation));
        }
        self.call_off_moves_into_wave(&wave);
        Ok(())
    }

    /// A handover would give the wave a copy that the check did not count, or dismiss a stand-in that it needs.
    fn call_off_moves_into_wave(&mut self, wave: &BTreeSet<NodeId>) {
        let unwanted = self.state.moves().filter(|&(slot, moving)| {
            moving.incoming().filter(|drive| wave.contains(&drive.host())).is_some_and(|drive| {
                self.state.planned_move(slot).is_some()
                    || (moving.pass() != Some(Pass::Only) && self.state.is_stopping(drive))
            })
        });
        for (slot, _) in Vec::from_iter(unwanted) {
            self.call_off(slot);
        }
    }

    pub(super) fn end_maintenance(&mut self, nodes: &[NodeId]) -> Outcome {
        self.check_members(nodes)?;
        for &node in nodes {
            self.end_reservation(node);
        }
        Ok(())
    }

    /// A node that has not stopped after all takes its seats back from the stand-ins.
    fn end_reservation(&mut self, node: NodeId) {
        let stopping = self.state.drives_of(node).filter(|&(drive, _)| self.state.is_stopping(drive));
        let slots = Vec::from_iter(stopping.flat_map(|(drive, _)| self.state.unheld_slots(drive)));
        if self.scratch.seats_released >= MAX_SEATS_RELEASED
            && self.state.expect_member(node).state.is_present()
        {
            let expire = |it| MaintenanceReservation { lasts: Duration::ZERO, ..it };
            return self
                .state
                .members
                .update(node, |member| member.maintenance = member.maintenance.map(expire));
        }
        self.scratch.seats_released += slots.len();
        self.state.members.update(node, |member| member.maintenance = None);
        for slot in slots {
            self.open_home_fill(slot);
        }
    }

    pub fn maintenance_elapsed(&mut self, Elapsed { node, since, elapsed }: Elapsed<Position>) -> Outcome {
        let member = self.member(node)?;
        let current = member.maintenance.filter(|current| current.since == since).ok_or(Refusal::Stale)?;
        if elapsed < current.lasts || !member.state.is_present() {
            let updated = MaintenanceReservation { elapsed: elapsed.max(current.elapsed), ..current };
            self.state.members.update(node, |member| member.maintenance = Some(updated));
        } else {
            self.end_reservation(node);
        }
        Ok(())
    }

    fn check_members(&self, nodes: &[NodeId]) -> Outcome {
        for &node in nodes {
            self.member(node)?;
        }
        Ok(())
    }
}
