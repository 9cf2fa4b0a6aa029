//! Tells an operator how much data a command would move, before the command is given.

use paddock_membership::{Arrival, Command, Refusal, Reports, Session, SpaceEstimate, State};
use paddock_types::{Losses, StoreId, Watermark};
use serde::{Deserialize, Serialize};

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
    /// Fails as the command itself would now. Like [`Health::of`](crate::Health::of), it places every slot.
    pub fn of(state: &State, reports: &Reports, command: &Command) -> Result<Self, Refusal> {
        Ok(Self::between(state, &state.dry_run_command(command)?, reports))
    }

    /// The same for the join of a node that the cluster does not know yet, or has removed.
    pub fn of_join(
        state: &State,
        reports: &Reports,
        name: &str,
        zone: &str,
        weight: u32,
    ) -> Result<Self, Refusal> {
        let mut arrival = Arrival {
            name: name.into(),
            zone: zone.into(),
            weight,
            address: String::new(),
            session: Session(0),
            serial: 0,
            previous_rejoin: None,
            drive_watermark: Watermark::default(),
            heard_watermark: None,
            losses: Losses::None,
            proof: Default::default(),
        };
        if let Some((_, removed)) = state.member_named(name) {
            // It comes back with a new credential and a new store.
            arrival.previous_rejoin = Some(removed.rejoin_epoch);
            arrival.serial = removed.serial.max(removed.removed_serial).saturating_add(1);
            arrival.drive_watermark.store = StoreId(!removed.watermark.store.0);
        }
        Ok(Self::between(state, &state.dry_run_join(&arrival)?, reports))
    }

    fn between(state: &State, after: &State, reports: &Reports) -> Self {
        let mut copies = 0;
        for (slot, replicas) in state.slots() {
            let target = |state: &State| state.target(slot).unwrap_or(replicas);
            let incoming_replicas = target(after).into_iter().filter(|node| !replicas.contains(node));
            copies += incoming_replicas.filter(|node| !target(state).contains(node)).count() as u64;
        }
        let space = SpaceEstimate::of(after, reports);
        Self { copies, bytes: copies.saturating_mul(space.slot_bytes), fits: !space.overcommitted }
    }
}
