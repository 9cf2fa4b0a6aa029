//! How each pool is doing. One pool's trouble must not hold up the waits and waves of another.

use paddock_membership::{MemberState, PoolId, PoolSet, Reports, State, store_of};
use paddock_types::{DriveId, SlotId};
use serde::{Deserialize, Serialize};

use crate::culprits::Culprits;
use crate::stopping::is_full;
use crate::{Findings, Level, NodeCounts, SlotCounts, exception, hints, running};

/// The fields mean what those of [`Health`](crate::Health) do.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PoolHealth {
    pub pool: PoolId,
    pub level: Level,
    pub nodes: NodeCounts,
    pub slots: SlotCounts,
    pub disks: usize,
    pub used_bytes: u64,
    pub capacity_bytes: u64,
    /// Its nodes and slots give a `wait` no reason to go on.
    pub is_settled: bool,
}

impl PoolHealth {
    pub(crate) fn of(
        pool: PoolId,
        (state, reports): (&State, &Reports),
        findings: &Findings,
        culprits: &Culprits,
    ) -> Self {
        let is_own = |drive: &DriveId| state.pool_of(*drive) == pool;
        let drives = || state.members_in(pool).flat_map(|(node, _)| state.drives_of(node));
        let present = || drives().filter(|(_, record)| record.state.is_present());
        let stores = || present().filter_map(|(drive, _)| store_of(reports, drive));
        let nodes = NodeCounts::of(state.members_in(pool).map(|(_, member)| member.state));
        let slots = slots_of(pool, state, reports, findings);
        let has_lost_blocks = state.lost_blocks().any(|(disk, _)| disk.pool == pool);
        let mut linked = culprits.links.iter().map(|&(_, to)| to).chain(culprits.slow_ports.iter().copied());
        let has_culprits = linked.any(|node| state.expect_member(node).pool == pool)
            || culprits.slow_drives.iter().any(|it| is_own(&it.drive));
        let needs_attention = has_culprits
            || stores().any(|store| exception::near_limits(store).next().is_some())
            || drives().any(|(drive, record)| record.is_failed() && !state.is_host_out(drive.host()))
            || exception::lacks_zones(state, pool);
        let level = if slots.stalled > 0 {
            Level::Stalled
        } else if slots.degraded + nodes.away + nodes.catching_up > 0
            || has_lost_blocks
            || stores().filter(is_full).nth(1).is_some()
        {
            Level::Degraded
        } else if needs_attention {
            Level::Warning
        } else {
            Level::Ok
        };
        let removals_pending = state.members_in(pool).any(|(node, _)| state.may_retire(node))
            || state.drives_to_retire().any(|drive| is_own(&drive));
        Self {
            pool,
            level,
            nodes,
            slots,
            disks: state.disks().filter(|disk| disk.pool == pool && !disk.is_removed()).count(),
            used_bytes: stores().map(|it| it.used_bytes).fold(0, u64::saturating_add),
            capacity_bytes: stores().map(|it| it.capacity_bytes).fold(0, u64::saturating_add),
            is_settled: nodes.away + nodes.catching_up + slots.degraded + slots.moving == 0
                && !(removals_pending || has_lost_blocks || has_culprits),
        }
    }
}

fn slots_of(pool: PoolId, state: &State, reports: &Reports, findings: &Findings) -> SlotCounts {
    let count = |slots: &[SlotId]| slots.iter().filter(|slot| pool.slots().contains(slot)).count();
    let in_use = state.slots_in(pool).count();
    let own = hints::only_within(PoolSet::from_iter([pool]), state, reports);
    let behind = findings.behind.min(behind_in(pool, state, &own, findings));
    let owed = findings.owed_seats.get(&pool).copied().unwrap_or(0);
    SlotCounts {
        in_use,
        degraded: count(&findings.degraded).max(behind.min(in_use)),
        with_stand_in: state.members_in(pool).map(|(node, _)| state.host_stand_in_count(node)).sum(),
        moving: count(&findings.moving).max(owed.min(in_use)),
        stalled: count(&findings.stalled),
        lost: count(&findings.lost),
    }
}

/// What a gateway has not accounted for may be missing in any pool.
fn behind_in(pool: PoolId, state: &State, own: &Reports, findings: &Findings) -> usize {
    let owed =
        running(state).filter_map(|peer| own.get(&peer)).map(|it| it.report.gateway.hints_owed as usize);
    let present = state.drives().filter(|&(drive, it)| it.state.is_present() && state.pool_of(drive) == pool);
    let stores = present.filter_map(|(drive, _)| store_of(own, drive));
    owed.chain(stores.map(|it| it.slots_behind as usize + usize::from(it.has_unlisted_damage))).sum::<usize>()
        + state.slots_to_repair().range(pool.slots()).count()
        + hints::unheard(state, own).union(&findings.unaccounted).count()
        + hints::unreported(state, own).len()
}

impl NodeCounts {
    pub(crate) fn of(states: impl Iterator<Item = MemberState>) -> Self {
        let mut counts = Self::default();
        for state in states {
            match state {
                MemberState::Up => counts.up += 1,
                MemberState::Away => counts.away += 1,
                MemberState::CatchingUp => counts.catching_up += 1,
                MemberState::Out => counts.out += 1,
            }
        }
        counts
    }
}
