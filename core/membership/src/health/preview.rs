use serde::{Deserialize, Serialize};

use crate::space::Space;
use crate::{Command, Refusal, Reports, State};

/// What a command would set moving, beyond what is to move anyway.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Preview {
    /// Copies of slots.
    pub copies: u64,
    /// An estimate, from the mean size of a slot.
    pub bytes: u64,
    /// Whether the nodes in service afterwards could hold all the data.
    pub fits: bool,
}

impl Preview {
    /// Refuses as ordering the command now would. Like [`Health::of`](crate::Health::of), it places every slot.
    pub fn of(state: &State, reports: &Reports, command: &Command) -> Result<Self, Refusal> {
        let after = state.supposing(command)?;
        let mut copies = 0;
        for (slot, holders) in state.slots() {
            let target = |state: &State| state.placement().target(slot).unwrap_or(holders);
            let newcomers = target(&after).into_iter().filter(|node| !holders.contains(node));
            copies += newcomers.filter(|node| !target(state).contains(node)).count() as u64;
        }
        let space = Space::of(&after, reports);
        Ok(Self { copies, bytes: copies.saturating_mul(space.slot_bytes), fits: !space.overcommitted })
    }
}
