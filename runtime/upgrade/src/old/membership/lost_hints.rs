//! The disks whose gateway may have taken hints with it (quorum-write rule).
//!
//! Only a gateway knows which replica has missed one of its writes. When it can no longer be relied on to say so,
//! the state lists the disk, and each replica takes that as a hint for its slots of the disk. A node reports how far
//! it has installed the log together with the slots in which it is behind, so no event is needed to end the matter.

use crate::old::types::{DiskId, GatewayId, Position};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

/// Bounds the state. It is well above the disks of a wave of hosts, so a replica that runs sees every one.
const MAX_LISTED: usize = 4096;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LostHints {
    latest: OrdMap<(Position, DiskId), GatewayId>,
    /// The position of the last one that is no longer listed.
    forgotten: Position,
}

impl LostHints {
    pub(crate) fn add(&mut self, position: Position, disk: DiskId, gateway: GatewayId) {
        self.latest.insert((position, disk), gateway);
        if self.latest.len() > MAX_LISTED
            && let Some(&(oldest, _)) = self.latest.get_min()
        {
            self.latest.remove(&oldest);
            self.forgotten = oldest.0;
        }
    }
}
