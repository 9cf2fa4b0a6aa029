//! Carries out an operator's acceptance of a loss (no-silent-loss rule). `loss.rs` in the parent folder works
//! out what that covers.

use paddock_placement::SLOT_COUNT;
use paddock_state_base::{Format, Outcome, Refusal, Rules};
use paddock_types::{NodeId, Position};

use super::Change;
use crate::{LossPlan, State};

pub(crate) fn accept_loss(
    nodes: &[NodeId],
    whole_copies: bool,
    fingerprint: u64,
    clock: u64,
) -> Rules<'_, State> {
    let words = move |state: &State| {
        if whole_copies {
            "accept-loss --whole-copies".into()
        } else {
            format!("accept-loss {}", state.names_of(nodes))
        }
    };
    Rules::<State>::new(Format::ANY, words, move |change| {
        change.accept_loss(nodes, whole_copies, fingerprint, clock)
    })
    .dropped()
    .costs(|state| SLOT_COUNT as usize + 4 * state.disks.count())
}

pub(crate) fn accept_lost_entries(through: Position) -> Rules<'static, State> {
    Rules::<State>::new(
        Format::THIRD,
        |_| "accept-loss of the latest changes".into(),
        move |change| {
            change.accept_lost_entries(through);
            Ok(())
        },
    )
}

impl Change<'_> {
    /// Refused unless the loss is still the one that the operator saw.
    pub(super) fn accept_loss(
        &mut self,
        nodes: &[NodeId],
        whole_copies: bool,
        fingerprint: u64,
        clock: u64,
    ) -> Outcome {
        let plan = if whole_copies { self.state.plan_whole_copies() } else { self.state.plan_loss(nodes)? };
        if plan.is_empty() {
            return Err(if whole_copies {
                Refusal::NoWholeCopies
            } else if !plan.kept_slots.is_empty() {
                Refusal::NoReplacements
            } else if self.state.lost_slots().is_empty() {
                Refusal::NothingLost
            } else {
                Refusal::LossNotCovered
            });
        }
        if plan.fingerprint != fingerprint {
            return Err(Refusal::LossChanged);
        }
        for &node in &plan.named {
            if !self.state.is_host_present(node) {
                // Not by force: it may have the last good copy of a block in a slot that the plan does not cover.
                self.topology(|it| it.remove_node(node, false, clock)).expect("the plan has tried that");
            }
        }
        for &slot in plan.lost_slots.iter().chain(&plan.damaged_slots) {
            self.topology(|it| it.give_up_missing_stores(slot));
        }
        for &disk in plan.disks.iter().chain(plan.snapshots.iter().map(|(disk, _)| disk)) {
            self.access().catalogue().suspect_loss(disk);
        }
        for &slot in &plan.unverified_slots {
            self.topology(|it| it.go_on_with_two_holders(slot, whole_copies));
        }
        for &slot in &plan.lost_slots {
            self.topology(|it| it.go_on_with_what_is_left(slot));
        }
        self.cut_off_clients(&plan);
        self.access().catalogue().review_transfers_after_loss(&plan.unverified_slots, &plan.lost_slots);
        Ok(())
    }

    /// No client may carry on as if its data were still there.
    fn cut_off_clients(&mut self, plan: &LossPlan) {
        for &disk in &plan.disks {
            self.access().give_up_pending_clones(disk);
        }
        for disk in Vec::from_iter(plan.disks.iter().filter_map(|&disk| Some(self.state.disk(disk)?.id))) {
            self.access().revoke_all_keys(disk);
            self.state.access.catalogue.floors.remove(&disk);
            // The copies that are left may disagree, as after any attachment that did not quiesce (unclean-disk
            // rule).
            self.access().catalogue().fence_attachment(disk);
            // A snapshot that was asked for before the loss would be taken after it, with nothing to show that.
            if self.disk_mut(disk).history.pending.take().is_some() {
                self.access().catalogue().review_layers(disk);
            }
        }
        for &(id, snapshot) in &plan.snapshots {
            let disk = self.disk_mut(id);
            let listed = disk.history.snapshots.iter_mut().find(|it| it.id == snapshot);
            let listed = listed.expect("the plan lists snapshots that exist");
            (listed.has_lost_data, listed.checksum) = (true, None);
            let export = format!("{}@{}", disk.name, listed.name);
            self.access().revoke_readers(&export, snapshot);
        }
    }
}
