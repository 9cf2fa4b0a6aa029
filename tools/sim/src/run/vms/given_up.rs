//! Checks that a write which was given up lands after no snapshot and no other client's read, once its gateway can
//! know that: when it has seen the connection end, or has admitted the client anew. In the second case, a
//! reader holds only its own blocks against the write, and only against that of an unseen client.

use std::collections::{BTreeMap, BTreeSet};

use paddock_gateway::{ClientId, Io};
use paddock_types::{BLOCK_BYTES, Generation};

use super::Vms;
use super::client::{Client, Connection};
use crate::host::HostId;
use crate::world::World;

#[derive(Default)]
pub(super) struct GivenUp {
    connections: BTreeMap<ClientId, DeadConnection>,
    /// The tags of the late writes that must not be served.
    forbidden: BTreeSet<u64>,
}

struct DeadConnection {
    client: u64,
    disk: usize,
    host: HostId,
    is_end_seen: bool,
    /// The cluster's latest seal of the disk, and the latest tag, when the connection was given up.
    sealed: Option<Generation>,
    tag: u64,
    is_unseen: bool,
    /// By a client that may write.
    was_read: bool,
    inspected_blocks: BTreeSet<u64>,
}

impl GivenUp {
    /// A client has got the answer to a read that it sent under this tag. `inspected` is the block, if it only reads.
    pub(super) fn note_read(
        &mut self,
        client: u64,
        disk: usize,
        host: HostId,
        tag: u64,
        inspected: Option<u64>,
    ) {
        let beside = self.connections.values_mut().filter(|it| (it.disk, it.host) == (disk, host));
        for dead in beside.filter(|it| it.client != client && it.tag < tag) {
            dead.was_read |= inspected.is_none();
            dead.inspected_blocks.extend(inspected);
        }
    }

    pub(super) fn forbids(&self, tag: u64) -> bool {
        self.forbidden.contains(&tag)
    }
}

impl Vms {
    pub(super) fn note_given_up(&mut self, world: &World, client: u64, id: ClientId, is_end_seen: bool) {
        let Client { disk, host, key, .. } = self.clients[&client];
        // The close of any other client reaches its gateway at once.
        if is_end_seen || key.is_some_and(|it| it.may_be_remote()) {
            let head = world.head();
            let sealed =
                head.disk_named(&self.disks[disk].name).map(|it| head.oldest_writable_generation(it));
            let dead = DeadConnection {
                client,
                disk,
                host,
                is_end_seen,
                sealed,
                tag: self.next_tag,
                is_unseen: key.is_some_and(|it| it.is_unseen()),
                was_read: false,
                inspected_blocks: BTreeSet::new(),
            };
            self.given_up.connections.insert(id, dead);
        }
    }

    /// The connection's last writes are about to reach its gateway.
    pub(super) fn judge_late_writes(&mut self, world: &World, id: ClientId, writes: &[(u64, Io)]) {
        let Some(dead) = self.given_up.connections.remove(&id) else { return };
        let view = world.host(dead.host).process.as_ref().and_then(|it| it.gateway_view.as_ref());
        let name = &self.disks[dead.disk].name;
        let sealed = view.and_then(|view| Some(view.oldest_writable_generation(view.disk_named(name)?)));
        let has_reconnected =
            self.clients.get(&dead.client).is_some_and(|it| matches!(it.connection, Connection::Open { .. }));
        let is_overtaken = dead.was_read || sealed > dead.sealed;
        for (tag, io) in writes {
            let is_inspected = dead.inspected_blocks.contains(&(io.offset() / BLOCK_BYTES as u64));
            if dead.is_end_seen && (is_overtaken || !dead.inspected_blocks.is_empty())
                || has_reconnected && (is_overtaken || dead.is_unseen && is_inspected)
            {
                self.given_up.forbidden.insert(*tag);
            }
        }
    }
}
