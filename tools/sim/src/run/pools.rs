//! What befalls a second pool as a whole.

use paddock_membership::{Command, DEFAULT_POOL, Intent};

use super::faults::MAX_NODES;
use super::nemesis::{Action, Nemesis};
use crate::world::{Ending, SECOND_POOL, World};

impl Nemesis {
    pub(super) fn change_pools(&mut self, world: &mut World) -> Option<()> {
        let (head, second) = (world.head().clone(), world.second_pool()?);
        match self.rng.below(4) {
            0 => {
                let ending = self.rng.pick(&[Ending::Goodbye, Ending::Kill, Ending::PowerLoss]);
                for (node, _) in head.members_in(second) {
                    world.stop(world.host_of(node), ending);
                }
            }
            1 if world.nodes().count() < MAX_NODES => {
                let host = world.add_node_to(Some(SECOND_POOL), None);
                self.actions.at(world.now() + self.rng.any_scale(world.lease()), Action::Start(host));
            }
            // The state must refuse this for a node that has a part in any slot.
            _ => {
                let kept = || head.members().filter(|(_, it)| it.intent != Intent::Remove);
                let drained = self.rng.any(kept().filter(|(_, it)| it.intent == Intent::Drain));
                let (node, member) = drained.or_else(|| self.rng.any(kept()))?;
                let pool = if member.pool == second { DEFAULT_POOL } else { SECOND_POOL };
                world.command_anywhere(Command::SetPool { node, pool: pool.into() });
                let is_empty = head.host_slot_count(node) == 0;
                let intent = if is_empty { Intent::Serve } else { Intent::Drain };
                world.command_anywhere(Command::SetIntent { node, intent });
            }
        }
        Some(())
    }
}
