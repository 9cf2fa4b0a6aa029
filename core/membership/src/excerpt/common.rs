//! The parts that every host's excerpt has.

use std::collections::BTreeMap;
use std::mem;

use bytes::Bytes;
use paddock_types::NodeId;
use rustc_hash::FxHashSet;

use super::part::{BUNDLES, Part, PartId, Parts};
use crate::State;

const MEMBERS_PER_PART: usize = 32;

pub(super) struct CommonParts {
    running_processes: usize,
    cluster: Parts,
    members: BTreeMap<Vec<NodeId>, Parts>,
    doubts: Parts,
    revocations: Parts,
}

impl CommonParts {
    pub(super) fn new(state: &State) -> Self {
        let running_processes = state.running_processes();
        let mut parts = Self {
            running_processes,
            cluster: encode(state, &[Part::cluster(state, running_processes)]),
            members: BTreeMap::new(),
            doubts: doubts_in(state),
            revocations: revocations_in(state),
        };
        parts.renew_members(state, &FxHashSet::default());
        parts
    }

    pub(super) fn parts(&self) -> impl Iterator<Item = (&PartId, &Bytes)> {
        [&self.cluster, &self.doubts, &self.revocations].into_iter().chain(self.members.values()).flatten()
    }

    pub(super) fn follow(&mut self, earlier: &State, state: &State) {
        if !state.gateways.ptr_eq(&earlier.gateways) {
            self.running_processes = state.running_processes();
        }
        self.cluster = encode(state, &[Part::cluster(state, self.running_processes)]);
        if !state.members.is_same_as(&earlier.members) {
            self.renew_members(state, &state.members.changed_since(&earlier.members).collect());
        }
        if state.slots.whole_doubts_changed_since(&earlier.slots).next().is_some() {
            self.doubts = doubts_in(state);
        }
        if !state.credentials.revokes_the_same_as(&earlier.credentials) {
            self.revocations = revocations_in(state);
        }
    }

    /// A zone's nodes come and go together, so they share their parts.
    fn renew_members(&mut self, state: &State, changed: &FxHashSet<NodeId>) {
        let mut members = Vec::from_iter(state.members());
        members.sort_by_key(|&(_, member)| &member.zone);
        let mut earlier = mem::take(&mut self.members);
        for some in members.chunks(MEMBERS_PER_PART) {
            let nodes = Vec::from_iter(some.iter().map(|&(node, _)| node));
            let kept = earlier.remove(&nodes).filter(|_| !nodes.iter().any(|node| changed.contains(node)));
            let parts = kept.unwrap_or_else(|| encode(state, &[Part::members(state, &nodes)]));
            self.members.insert(nodes, parts);
        }
    }
}

fn encode(state: &State, parts: &[Part]) -> Parts {
    parts.iter().flat_map(|part| part.encode(state)).collect()
}

fn doubts_in(state: &State) -> Parts {
    if state.has(BUNDLES) { encode(state, &Part::doubts(state)) } else { Parts::new() }
}

fn revocations_in(state: &State) -> Parts {
    let digests = Some(state.state_digests.clone()).filter(|it| !it.is_empty());
    let mut parts = vec![Part::Revocations(state.credentials.revocations())];
    parts.extend(digests.map(Part::StateDigests));
    encode(state, &parts)
}
