//! The gateways that write to this node although they have been reported gone (quorum-write rule).
//!
//! Such a gateway is cut off from the voters, and perhaps from the third replica of its writes. No report of its own
//! would say so, and the replicas have already made up for its hints once. So this node counts its disks as behind
//! until the gateway is heard again, or its hints are given up anew.

use std::collections::BTreeMap;

use paddock_membership::{GatewayProcess, State};
use paddock_types::{DiskId, GatewayId};

#[derive(Debug, Default)]
pub(crate) struct UnheardWriters(BTreeMap<DiskId, GatewayProcess>);

impl UnheardWriters {
    pub(crate) fn note_write(&mut self, state: &State, disk: DiskId) {
        if let Some(writer) = unheard_writer(state, disk) {
            self.0.insert(disk, writer);
        }
    }

    /// Call this for each new view.
    pub(crate) fn install(&mut self, state: &State) {
        self.0.retain(|&disk, writer| unheard_writer(state, disk) == Some(*writer));
    }

    pub(crate) fn disks(&self) -> usize {
        self.0.len()
    }

    pub(crate) fn any(&self) -> Option<GatewayId> {
        self.0.values().next().map(|writer| writer.gateway)
    }
}

pub(crate) fn unheard_writer(state: &State, disk: DiskId) -> Option<GatewayProcess> {
    let writer = state.disk(disk)?.attachment?;
    state.gateway(writer.gateway).filter(|it| !it.live && it.session == writer.session).map(|_| writer)
}
