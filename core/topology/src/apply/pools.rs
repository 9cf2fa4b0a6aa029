//! Creates and removes pools, and moves an empty node from one to another (pool rule).

use paddock_placement::PoolId;
use paddock_state_base::{Outcome, Refusal, check_name};
use paddock_types::NodeId;

use super::Change;

impl Change<'_> {
    pub(super) fn create_pool(&mut self, name: &str, drives: u32) -> Outcome {
        check_name(name)?;
        if let Some((_, other)) = self.state.pools().find(|(_, it)| it.eq_ignore_ascii_case(name)) {
            return Err(Refusal::PoolExists { name: other.into() });
        }
        if !(1..=PoolId::MAX_DRIVES).contains(&drives) {
            return Err(Refusal::BadPoolSize { max: PoolId::MAX_DRIVES });
        }
        let taken = Vec::from_iter(self.state.pools.keys().copied());
        let pool = PoolId::first_free(drives, &taken).ok_or(Refusal::NoSlotsForPool)?;
        self.state.pools.insert(pool, name.into());
        Ok(())
    }

    pub(super) fn remove_pool(&mut self, name: &str) -> Outcome {
        let pool = self.state.find_pool(Some(name))?;
        let refuse = |cause: &str, next: &str| {
            Err(Refusal::CannotRemovePool { name: name.into(), cause: cause.into(), next: next.into() })
        };
        let nodes = Vec::from_iter(self.state.members_in(pool).map(|(node, _)| node));
        if pool == PoolId::DEFAULT {
            return refuse("every cluster has it", "leave it empty");
        } else if self.state.slots_in(pool).next().is_some() {
            return refuse(
                "it has disks, if only in the trash or for the sake of their snapshots and clones",
                "remove and purge them, and flatten their clones in other pools",
            );
        } else if !nodes.iter().all(|&node| self.state.has_left_for_good(node)) {
            return refuse("it has nodes", "paddock node pool NODE POOL, or paddock node remove NODE");
        }
        // A later pool may get the same slots, and must not inherit these records.
        for node in nodes {
            self.reconfigure(&[node], "changed pool", |member| member.pool = PoolId::DEFAULT)?;
        }
        self.state.pools.remove(&pool);
        Ok(())
    }

    pub(super) fn set_pool(&mut self, node: NodeId, name: &str) -> Outcome {
        let pool = self.state.find_pool(Some(name))?;
        if self.member(node)?.pool == pool {
            return Ok(());
        }
        let is_incoming = self.drives_of(node).into_iter().any(|it| self.state.moves_of(it).next().is_some());
        if is_incoming || self.state.host_slot_count(node) > 0 || self.state.host_stand_in_count(node) > 0 {
            return Err(Refusal::NodeHasSlots { name: self.state.name_of(node) });
        }
        self.reconfigure(&[node], "changed pool", |member| member.pool = pool)
    }
}
