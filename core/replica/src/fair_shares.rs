//! Divides a bounded resource among the peers that use it, so that one cannot have the others refused.

use std::collections::BTreeMap;

use paddock_types::Peer;

#[derive(Debug, Default)]
pub(crate) struct Shares {
    total: usize,
    by_peer: BTreeMap<Peer, usize>,
}

impl Shares {
    /// Anybody may use what is free. Beyond the limit, and up to twice as much, only a peer that has less than
    /// an equal share may. One share is counted for a peer that has yet to ask.
    pub(crate) fn has_room_for(&self, peer: Peer, limit: usize) -> bool {
        if self.total < limit {
            return true;
        }
        let used = self.by_peer.get(&peer).copied().unwrap_or(0);
        self.total < 2 * limit && used < limit / (self.by_peer.len() + 1)
    }

    pub(crate) fn add(&mut self, peer: Peer, bytes: usize) {
        self.total += bytes;
        *self.by_peer.entry(peer).or_default() += bytes;
    }

    pub(crate) fn remove(&mut self, peer: Peer, bytes: usize) {
        self.total -= bytes;
        let used = self.by_peer.get_mut(&peer).expect("only what was added is removed");
        *used -= bytes;
        if *used == 0 {
            self.by_peer.remove(&peer);
        }
    }
}
