//! Planned waves: an operator reserves some nodes, stops them, and releases them, and does not always wait in between.

use paddock_membership::Command;
use paddock_types::NodeId;

use super::nemesis::{Action, Nemesis};
use crate::world::{Ending, World};

/// What the operator does next.
#[derive(Debug)]
pub(super) enum Wave {
    /// Stop the nodes once they have stand-ins, or after so many more looks.
    Stop {
        nodes: Vec<NodeId>,
        looks: u32,
    },
    End(Vec<NodeId>),
}

impl Nemesis {
    pub(super) fn begin_wave(&mut self, world: &mut World) -> Option<()> {
        let mut nodes = self.rng.any(world.head().waves())?;
        if self.rng.one_in(2) {
            nodes = vec![self.rng.any(nodes)?];
        }
        let lasts = world.lease() * self.rng.pick(&[1, 4, 20]);
        let grace = self.rng.one_in(2).then(|| world.lease() * 20);
        world.command_anywhere(Command::BeginMaintenance {
            nodes: nodes.clone(),
            lasts,
            grace,
            renews: false,
        });
        let next = match self.rng.pick(&[None, Some(1), Some(40), Some(40), Some(40)]) {
            Some(looks) => (world.now(), Wave::Stop { nodes, looks }),
            None => (self.later(world), Wave::End(nodes)),
        };
        self.actions.at(next.0, Action::Wave(next.1));
        Some(())
    }

    pub(super) fn advance_wave(&mut self, world: &mut World, wave: Wave) {
        match wave {
            Wave::Stop { nodes, looks } if looks > 0 && world.head().stand_in_count() == 0 => {
                let next = Wave::Stop { nodes, looks: looks - 1 };
                self.actions.at(world.now() + self.rng.up_to(world.lease() / 4), Action::Wave(next));
            }
            Wave::Stop { nodes, .. } => {
                for &node in &nodes {
                    if world.head().member(node).is_some_and(|member| member.maintenance.is_some()) {
                        let ending = self.rng.pick(&[Ending::Goodbye, Ending::Goodbye, Ending::PowerLoss]);
                        world.stop(world.host_of(node), ending);
                    }
                }
                let at = self.later(world) + self.rng.up_to(world.lease() * 4);
                self.actions.at(at, Action::Wave(Wave::End(nodes)));
            }
            Wave::End(nodes) => world.command_anywhere(Command::EndMaintenance { nodes }),
        }
    }
}
