//! The operator's routine commands of [`crate::Feature::Upkeep`]. Each can give data up if it is applied wrongly.

use paddock_membership::Command;

use super::nemesis::Nemesis;
use crate::world::World;

impl Nemesis {
    pub(super) fn do_upkeep(&mut self, world: &mut World) -> Option<()> {
        let command = match self.rng.below(8) {
            0 => Command::RemoveNode { node: world.host(self.node(world)?).node()?, force: false, clock: 0 },
            1 | 2 => Command::SetTrash(world.lease() * self.rng.pick(&[0, 1, 4])),
            3 => Command::TrustWholeCopies(!self.rng.one_in(4)),
            4 => Command::TrustWholeCopiesAfter(world.lease() * self.rng.pick(&[0, 1, 4])),
            // Beyond the fault model, a recovery may rightly bring older data back.
            _ if self.allows_second_loss => return None,
            _ => Command::Recover { disk: self.rng.any(world.head().disks())?.id },
        };
        world.command_anywhere(command);
        Some(())
    }
}
