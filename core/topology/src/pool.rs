//! Pools: sets of nodes, each with slots of its own. No copy of a slot ever lies outside its pool (pool rule).

use std::collections::{BTreeMap, BTreeSet};

use paddock_placement::{PoolId, PoolSet};
use paddock_state_base::{Feature, Format, Outcome, Refusal};
use paddock_types::{DriveId, NodeId, SlotId};

use crate::{Intent, Member, MemberState, Topology};

pub const POOLS: Feature = Feature::since(Format::FOURTH);
/// A wave is checked together with the other pools' nodes on its hosts.
const WAVES_OF_HOSTS: Feature = Feature::since(Format::FIFTH);

/// The name of [`PoolId::DEFAULT`].
pub const DEFAULT_POOL: &str = "default";

/// Another pool takes the voters from the default one only if it has over this many times as many nodes.
const DEFAULT_POOL_S_LEAD: usize = 4;

impl Topology {
    /// Each with its name, and the default one first.
    pub fn pools(&self) -> impl Iterator<Item = (PoolId, &str)> {
        let others = self.pools.iter().map(|(&pool, name)| (pool, name.as_str()));
        [(PoolId::DEFAULT, DEFAULT_POOL)].into_iter().chain(others)
    }

    pub fn has_several_pools(&self) -> bool {
        !self.pools.is_empty()
    }

    /// The pool that a command names. `None` stands for the default one.
    pub fn find_pool(&self, name: Option<&str>) -> Result<PoolId, Refusal> {
        let name = name.unwrap_or(DEFAULT_POOL);
        let found = self.pools().find(|&(_, it)| it == name).map(|(pool, _)| pool);
        found.ok_or_else(|| Refusal::NoSuchPool {
            name: name.into(),
            pools: Vec::from_iter(self.pools().map(|(_, it)| it)).join(", "),
        })
    }

    /// For messages. The record of a disk that is gone may name a pool that has been removed since.
    pub fn pool_name(&self, pool: PoolId) -> &str {
        self.pools().find(|&(it, _)| it == pool).map_or("(removed)", |(_, name)| name)
    }

    pub fn pool_of(&self, drive: DriveId) -> PoolId {
        self.host_of(drive).pool
    }

    pub fn members_in(&self, pool: PoolId) -> impl Iterator<Item = (NodeId, &Member)> {
        self.members().filter(move |(_, member)| member.pool == pool)
    }

    /// The pool's slots that are in use, in order.
    pub fn slots_in(&self, pool: PoolId) -> impl Iterator<Item = SlotId> {
        let slots = self.slots_from(pool.slots().start).map(|(slot, _)| slot);
        slots.take_while(move |slot| pool.slots().contains(slot))
    }

    /// In how many zones the pool has nodes that may be given slots.
    pub fn zones_in(&self, pool: PoolId) -> usize {
        self.placement().zones(pool)
    }

    /// Refuses a pool that could not place three copies.
    pub fn check_zones(&self, pool: PoolId) -> Outcome {
        let zones = self.zones_in(pool);
        if zones < paddock_types::SEATS { Err(self.too_few_zones(pool, zones)) } else { Ok(()) }
    }

    pub(crate) fn too_few_zones(&self, pool: PoolId, zones: usize) -> Refusal {
        if self.has_several_pools() {
            Refusal::TooFewZonesInPool { pool: self.pool_name(pool).into(), zones }
        } else {
            Refusal::TooFewZones { zones }
        }
    }

    /// The pool whose nodes vote and grant leases, so that any other pool can fail as a whole. Absent nodes count, or the
    /// voters would move during an outage.
    pub fn voting_pool(&self) -> PoolId {
        let rank = |&pool: &PoolId| {
            let nodes = self.members_in(pool).filter(|(_, it)| it.intent == Intent::Serve).count();
            (
                if pool == PoolId::DEFAULT { nodes * DEFAULT_POOL_S_LEAD } else { nodes },
                std::cmp::Reverse(pool),
            )
        };
        self.pools().map(|(pool, _)| pool).max_by_key(rank).expect("there is a default pool")
    }

    /// The pool, and those that have a node on one of its hosts. A reboot of that host stops both nodes, so a wave in
    /// one of these pools must be safe for all.
    pub fn pools_rebooting_with(&self, pool: PoolId) -> PoolSet {
        let running = || self.members().map(|(_, it)| it).filter(|it| it.state != MemberState::Out);
        let hosts = BTreeSet::from_iter(running().filter(|it| it.pool == pool).filter_map(Member::host));
        let others =
            running().filter(|it| it.pool != pool && it.host().is_some_and(|host| hosts.contains(host)));
        others.map(|it| it.pool).chain([pool]).collect()
    }

    /// The wave, and the nodes of other pools that a reboot of its hosts stops too.
    pub(crate) fn with_nodes_of_same_hosts(&self, wave: &BTreeSet<NodeId>) -> BTreeSet<NodeId> {
        let named = wave.iter().map(|&node| self.expect_member(node)).filter(|_| self.has(WAVES_OF_HOSTS));
        let pool_at = BTreeMap::from_iter(named.filter_map(|it| Some((it.host()?, it.pool))));
        let stops =
            |it: &Member| it.host().and_then(|host| pool_at.get(host)).is_some_and(|&pool| pool != it.pool);
        let others = self.members().filter(|(_, it)| it.state != MemberState::Out && stops(it));
        others.map(|(node, _)| node).chain(wave.iter().copied()).collect()
    }

    /// Whether the node has been removed, and has left.
    pub fn has_left_for_good(&self, node: NodeId) -> bool {
        let member = self.expect_member(node);
        member.state == MemberState::Out && member.intent == Intent::Remove
    }

    pub(crate) fn check_pools(&self) {
        for (_, member) in self.members() {
            assert!(self.pools().any(|(pool, _)| pool == member.pool), "{} is in no pool", member.name);
        }
        for (id, homes) in self.slots() {
            let slot = self.slot(id).expect("the slot is in use");
            for drive in homes.into_iter().chain(slot.stand_in()).chain(slot.successor()) {
                let name = &self.host_of(drive).name;
                assert!(self.pool_of(drive).slots().contains(&id), "slot {id} has left its pool for {name}");
            }
        }
    }
}
