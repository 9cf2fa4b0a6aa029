//! Tells an operator how much data a command would move, before the command is given.

use std::collections::BTreeMap;

use paddock_membership::{
    Arrival, Command, Drive, DriveArrival, DriveInfo, Member, Refusal, Reports, Session, SpaceEstimate, State,
};
use paddock_types::{DriveId, NodeId, StoreId, Watermark};
use serde::{Deserialize, Serialize};

use crate::Space;

/// What a command would set moving, beyond what is to move anyway.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Preview {
    /// Copies of slots.
    pub copies: u64,
    /// An estimate, from the mean size of a slot.
    pub bytes: u64,
    /// Whether the nodes in service afterwards could hold all the data, in the pools that the command concerns.
    pub fits: bool,
    /// How much data the cluster could hold before, and afterwards, counting one copy.
    pub room_bytes: [u64; 2],
}

impl Preview {
    /// Fails as the command itself would now. Like [`Health::of`](crate::Health::of), it places every slot.
    pub fn of(state: &State, reports: &Reports, command: &Command) -> Result<Self, Refusal> {
        Ok(Self::between(state, &state.dry_run_command(command)?, reports))
    }

    /// The same for the join of a node that the cluster does not know yet, or has removed. Unless its size is
    /// given, that is taken to be the mean of its pool's.
    pub fn of_join(
        state: &State,
        reports: &Reports,
        name: &str,
        (zone, pool): (&str, Option<&str>),
        weight: u32,
        size_bytes: Option<u64>,
    ) -> Result<Self, Refusal> {
        let others = state.members_in(state.find_pool(pool)?);
        let targets =
            Vec::from_iter(others.filter(|(_, it)| it.is_target()).map(|(_, it)| it.stock.capacity_bytes));
        let mean_bytes = targets.iter().sum::<u64>() / targets.len().max(1) as u64;
        let mut arrival = Arrival {
            name: name.into(),
            zone: zone.into(),
            weight,
            address: String::new(),
            session: Session(0),
            serial: 0,
            previous_rejoin: None,
            drives: vec![blank_drive(state, NodeId::of(name).drive(1), size_bytes.unwrap_or(mean_bytes))],
            pool: pool.map(Into::into),
        };
        if let Some((_, removed)) = state.member_named(name) {
            // It comes back with a new credential and a new store.
            arrival.previous_rejoin = Some(removed.rejoin_epoch);
            arrival.serial = removed.serial.max(removed.removed_serial).saturating_add(1);
        }
        Ok(Self::between(state, &state.dry_run_join(&arrival)?, reports))
    }

    /// The same for a blank drive of a running node.
    pub fn of_drive(
        state: &State,
        reports: &Reports,
        node: NodeId,
        size_bytes: u64,
    ) -> Result<Self, Refusal> {
        let mut drives = (1..=DriveId::MAX_NUMBER).map(|number| node.drive(number));
        let drive =
            drives.find(|&it| state.drive(it).is_none_or(Drive::is_removed)).ok_or(Refusal::NoSuchDrive)?;
        let member = state.member(node).ok_or(Refusal::NoSuchNode)?;
        let Member { name, zone, weight, address, session, serial, rejoin_epoch, .. } = member.clone();
        let (previous_rejoin, drives) = (Some(rejoin_epoch), vec![blank_drive(state, drive, size_bytes)]);
        let arrival =
            Arrival { name, zone, weight, address, session, previous_rejoin, serial, drives, pool: None };
        Ok(Self::between(state, &state.dry_run_join(&arrival)?, reports))
    }

    fn between(state: &State, after: &State, reports: &Reports) -> Self {
        let mut arriving = BTreeMap::<NodeId, usize>::new();
        for (slot, replicas) in state.slots() {
            let receivers = |state: &State| {
                state
                    .target(slot)
                    .into_iter()
                    .flatten()
                    .filter(|it| !replicas.contains(it))
                    .map(DriveId::host)
            };
            for node in receivers(after).filter(|&node| receivers(state).all(|it| it != node)) {
                *arriving.entry(node).or_default() += 1;
            }
        }
        let (earlier, space) = (SpaceEstimate::of(state, reports), SpaceEstimate::of(after, reports));
        // What a node's new drive does not get from other nodes, it takes from its own.
        for (node, _) in state.members() {
            let owed = |space: &SpaceEstimate| space.owed_seats(node).map(|(_, seats)| seats).sum::<usize>();
            let copies = arriving.entry(node).or_default();
            *copies = owed(&space).saturating_sub(owed(&earlier)).max(*copies);
        }
        let pool_of = |node| after.expect_member(node).pool;
        let bytes =
            arriving.iter().map(|(&node, &it)| space.slot_bytes(pool_of(node)).saturating_mul(it as u64));
        let is_changed = |pool| !state.members_in(pool).eq(after.members_in(pool));
        let is_concerned =
            |pool| !after.has_several_pools() || is_changed(pool) || !earlier.is_overcommitted(pool);
        Self {
            copies: arriving.values().sum::<usize>() as u64,
            bytes: bytes.fold(0, u64::saturating_add),
            fits: after.pools().all(|(pool, _)| !(space.is_overcommitted(pool) && is_concerned(pool))),
            room_bytes: [state, after].map(|it| Space::room(it, reports)),
        }
    }
}

fn blank_drive(state: &State, drive: DriveId, size_bytes: u64) -> DriveArrival {
    let known = state.drive(drive);
    DriveArrival {
        number: drive.number(),
        info: DriveInfo { size_bytes, ..DriveInfo::default() },
        previous_rejoin: known.map(|it| it.rejoin_epoch),
        watermark: Watermark {
            store: StoreId(known.map_or(0, |it| !it.watermark.store.0)),
            ..Watermark::default()
        },
        ..DriveArrival::default()
    }
}
