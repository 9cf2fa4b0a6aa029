//! Divides a bounded amount of memory among peers, so that one peer cannot cause the others to be refused.

use std::collections::BTreeMap;

use paddock_types::Peer;

#[derive(Debug, Default, PartialEq)]
pub(crate) struct FairShares {
    total: usize,
    by_peer: BTreeMap<Peer, usize>,
}

impl FairShares {
    /// Whether the peer may take more. Below the limit, any peer may. Between the limit and twice the limit,
    /// only a peer that has less than an equal share may. The shares include one for a peer that has not
    /// asked yet.
    pub(crate) fn admits(&self, peer: Peer, limit: usize) -> bool {
        if self.total < limit {
            return true;
        }
        let used = self.by_peer.get(&peer).copied().unwrap_or(0);
        self.total < 2 * limit && used < limit / (self.by_peer.len() + 1)
    }

    /// Panics unless the shares are the sums of exactly these charges.
    pub(crate) fn check_against(&self, charges: impl Iterator<Item = (Peer, usize)>) {
        let mut expected = Self::default();
        for (peer, bytes) in charges {
            expected.add(peer, bytes);
        }
        assert_eq!(*self, expected, "the shares do not match what the peers are using");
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
