//! The second pool of a cluster that has one: its founding, its nodes, and which new disks it gets.

use paddock_consensus::Role;
use paddock_membership::{Command, NewDisk, POOLS, PoolId};
use paddock_types::Time;

use super::World;
use crate::check::Violation;
use crate::host::HostId;

pub(crate) const SECOND_POOL: &str = "second";

/// How far the operator has got with the second pool.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Founding {
    next_try: Time,
    has_nodes: bool,
}

impl World {
    pub(crate) fn second_pool(&self) -> Option<PoolId> {
        self.head().find_pool(Some(SECOND_POOL)).ok()
    }

    /// Creates the second pool whenever the state lacks it, as it may again after a forced quorum, and starts its nodes.
    pub(crate) fn found_second_pool(&mut self) -> Result<(), Violation> {
        if self.setup.pool_nodes == 0 || !self.head().has(POOLS) || self.now() < self.founding.next_try {
            return Ok(());
        }
        self.founding.next_try = self.now() + self.lease() / 2;
        if self.second_pool().is_none() {
            self.command_anywhere(Command::CreatePool { name: SECOND_POOL.into(), drives: 1 });
        } else if !std::mem::replace(&mut self.founding.has_nodes, true) {
            for _ in 0..self.setup.pool_nodes {
                let host = self.add_node_to(Some(SECOND_POOL), None);
                self.start(host)?;
            }
        }
        Ok(())
    }

    pub(crate) fn add_node_to(&mut self, pool_name: Option<&str>, zone: Option<String>) -> HostId {
        let host = self.add_node(zone);
        if let Role::Node { pool, .. } = &mut self.hosts[host.0].role {
            *pool = pool_name.map(str::to_owned);
        }
        host
    }

    /// Half of all names belong in the second pool, if the cluster is to have one.
    pub(crate) fn pool_for(&self, disk: &str) -> Option<String> {
        let is_odd = disk.bytes().fold(0, |sum, byte| sum ^ byte) % 2 == 1;
        (is_odd && self.setup.pool_nodes > 0 && self.head().has(POOLS)).then(|| SECOND_POOL.into())
    }

    pub(crate) fn new_disk(&self, name: &str, size: u64) -> NewDisk {
        NewDisk { pool: self.pool_for(name), ..NewDisk::new(name, size) }
    }

    /// Whether the pool for a disk of this name could take it.
    pub(crate) fn can_place(&self, disk: &str) -> bool {
        let head = self.head();
        head.find_pool(self.pool_for(disk).as_deref()).and_then(|pool| head.check_zones(pool)).is_ok()
    }

    /// Puts a clone in the pool for its name, whichever its origin is in.
    pub(crate) fn place_clone(&self, mut command: Command) -> Command {
        if let Command::Clone { name, pool, .. } = &mut command
            && self.second_pool().is_some()
        {
            *pool = self.pool_for(name).or(Some(paddock_membership::DEFAULT_POOL.into()));
        }
        command
    }
}
