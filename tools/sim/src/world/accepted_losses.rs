//! What the checks forgive when an operator accepts a loss: only the writes that no replica in reach still has
//! (no-silent-loss rule).

use std::collections::BTreeSet;

use paddock_membership::{MemberState, State};
use paddock_types::{NodeId, ObjectIndex, SlotId};

use super::World;
use crate::check::Inspections;

impl World {
    pub(super) fn forgive_accepted_losses(&mut self, earlier: &State, head: &State) {
        let slots = BTreeSet::from_iter(head.losses_accepted_since(earlier));
        self.follow_given_up_copies(&slots, earlier, head);
        self.note_out_of_reach(&slots, head);
        if slots.is_empty() {
            return;
        }
        self.accepted_before.extend(slots.iter().map(|&slot| (slot, self.guests.next_tag)));
        let (in_a_block, mut inspections) = (self.guests.sectors.in_a_block(), Inspections::new());
        for (id, sector) in Vec::from_iter(self.guests.histories.keys().copied()) {
            let index = ObjectIndex::containing(self.guests.sectors.offset(sector));
            let Some(disk) = head.disk(id).filter(|disk| slots.contains(&disk.slot_of(index))) else {
                continue;
            };
            let within = usize::try_from(sector % in_a_block).expect("a block has few sectors");
            let mut left = Vec::new();
            for (host, values) in self.copies(disk, sector / in_a_block, &mut inspections) {
                let member = self.host(host).node().and_then(|node| head.member(node));
                if member.is_some_and(|it| it.state != MemberState::Out) && !self.retired.contains(&host) {
                    left.extend(values.map(|values| values[within]));
                }
            }
            self.guests.histories.get_mut(&(id, sector)).expect("it was just listed").forgive(&left);
        }
    }

    /// Notes the copies that an acceptance in these slots has discarded, and forgets those that are rebuilt.
    fn follow_given_up_copies(&mut self, accepted: &BTreeSet<SlotId>, earlier: &State, head: &State) {
        let is_out = |node| head.member(node).is_some_and(|it| it.state == MemberState::Out);
        let mut discarded = BTreeSet::new();
        for &id in accepted {
            let Some((was, is)) = earlier.slot(id).zip(head.slot(id)) else { continue };
            let is_changed = |&node: &NodeId| was.assignment(node) != is.assignment(node);
            let replaced = was.holders().filter(is_changed);
            discarded.extend(replaced.filter(|&node| is_out(node)).map(|node| (node, id)));
            self.given_up.extend(is.holders().filter(is_changed).map(|node| (node, id)));
        }
        self.given_up.retain(|&(node, slot)| {
            head.slot(slot).is_some_and(|it| it.is_holder(node)) && !head.trusts(node, slot)
        });
        if !discarded.is_empty() {
            self.note_given_up(&discarded);
        }
    }

    /// Whether the replica has taken the place of a copy that an operator gave up, and has yet to be rebuilt.
    pub(crate) fn is_given_up(&self, node: NodeId, slot: SlotId) -> bool {
        self.given_up.contains(&(node, slot))
    }

    pub(crate) fn had_accepted_loss(&self, slot: SlotId) -> bool {
        self.accepted_before.contains_key(&slot)
    }

    /// Whether the write began before a loss was accepted in its slot, which may have left it a single copy.
    pub(crate) fn precedes_accepted_loss(&self, slot: SlotId, tag: u64) -> bool {
        self.accepted_before.get(&slot).is_some_and(|&next_tag| tag < next_tag)
    }

    /// Whether the replica may have yet to fetch what was left after an accepted loss.
    pub(crate) fn may_be_recovering(&self, node: NodeId, slot: SlotId) -> bool {
        let is_up = self.head().member(node).is_some_and(|member| member.state == MemberState::Up);
        !(is_up && self.head().trusts(node, slot))
    }
}
