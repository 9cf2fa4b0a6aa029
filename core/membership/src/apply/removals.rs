//! Checks the steps that give up a store against the disks' damage, which the topology does not know (emptying rule).

use paddock_state_base::{Outcome, Rules};
use paddock_topology::{Arrival, EMPTIED_STORES, Intent, Topology, commands};
use paddock_types::{DriveId, Epoch, NodeId};

use super::{Change, for_whole_state};
use crate::State;

pub(crate) fn remove_drive(drive: DriveId, force: bool) -> Rules<'static, State> {
    guarded(commands::remove_drive(drive, force), force, move |state| state.check_loss_of_drive(drive))
}

pub(crate) fn remove_node(node: NodeId, force: bool, clock: u64) -> Rules<'static, State> {
    guarded(commands::remove_node(node, force, clock), force, move |state| state.check_loss_of_node(node))
}

/// A removal may be applied long after its caller has made this check, and after another drive has failed.
fn guarded(
    removal: Rules<'static, Topology>,
    force: bool,
    check: impl FnOnce(&State) -> Outcome + 'static,
) -> Rules<'static, State> {
    let mut rules = for_whole_state(removal);
    let remove = rules.apply;
    rules.apply = Box::new(move |change| {
        if !force && change.state.has(EMPTIED_STORES) {
            check(change.state)?;
        }
        remove(change)
    });
    rules
}

impl Change<'_> {
    pub(super) fn arrive(&mut self, arrival: &Arrival) -> Outcome {
        let (state, node) = (&*self.state, NodeId::of(&arrival.name));
        let known = arrival.listed().map(|(drive, _)| drive).filter(|&drive| state.drive(drive).is_some());
        let rescuers =
            Vec::from_iter(known.filter(|&it| state.may_return(it) || state.may_rescue_in_format_4(it)));
        let is_removed = state.member(node).is_some_and(|it| it.intent == Intent::Remove);
        let may_forget =
            if is_removed && state.has(EMPTIED_STORES) { state.check_loss_of_node(node) } else { Ok(()) };
        self.topology(|it| it.arrive(arrival, &rescuers, may_forget))
    }

    pub(super) fn retire_drive(&mut self, drive: DriveId, rejoin_epoch: Epoch) -> Outcome {
        let may_retire = self.state.may_retire_drive(drive) && self.may_go(drive);
        self.topology(|it| it.retire_drive(drive, rejoin_epoch, may_retire))
    }

    pub(super) fn retire_node(&mut self, node: NodeId) -> Outcome {
        let may_go = self.state.drives_of(node).all(|(drive, _)| self.may_go(drive));
        self.topology(|it| it.retire(node, may_go))
    }

    /// Before format 5, only the balancer checks this.
    fn may_go(&self, drive: DriveId) -> bool {
        !self.state.has(EMPTIED_STORES) || self.state.may_go(drive)
    }
}
