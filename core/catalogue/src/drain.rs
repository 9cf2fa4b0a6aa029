//! What makes the reads of a migration's destination agree with each other, before it has the disk.
//!
//! The destination cannot see the source's writes in flight, and cannot tell when the source has died with
//! one on its way. If a read passed over such a write, a later read could find it. So the
//! destination first has the source *drain* the writes that it has begun. A source
//! that is gone cannot answer. A node fences it instead, by attaching the disk in the background, and checks
//! the disk. The destination must not do that: replicas cannot tell its repairs from new writes, and the
//! source's guest may come back.

use paddock_topology::GatewayProcess;
use paddock_types::{DiskId, Position};
use serde::{Deserialize, Serialize};

use crate::Disk;

/// The destination's latest request that the source drain its writes. The source goes on taking new ones,
/// which overlap the waiting reads in time and so may come before or after them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteDrain {
    pub by: GatewayProcess,
    /// The destination's requests up to this number came before it asked.
    pub through: u64,
    /// When it was requested.
    pub since: Position,
    pub is_confirmed: bool,
}

impl Disk {
    /// The drain that the source has yet to confirm. A source that is not attached has no writes in flight.
    pub fn pending_drain(&self) -> Option<&WriteDrain> {
        self.drain.as_deref().filter(|drain| !drain.is_confirmed && self.attachment_of_owner().is_some())
    }

    /// The number of this process's last request that need not wait for the source any more.
    pub fn drained_through(&self, process: GatewayProcess) -> Option<u64> {
        let drain = self.drain.as_deref().filter(|drain| drain.by == process)?;
        self.pending_drain().is_none().then_some(drain.through)
    }

    /// The attachment, if it is that of any process of the owner's host.
    fn attachment_of_owner(&self) -> Option<GatewayProcess> {
        let host = self.ownership.owner()?.host;
        self.attachment.filter(|attachment| attachment.gateway == host)
    }

    /// The request that a migration's destination has made, or would make now.
    pub fn switch_over_request(&self) -> Option<SwitchOverRequest> {
        let (standby, withdrawals) = (
            self.ownership.standby().filter(|it| self.ownership.is_remote(it))?,
            self.ownership.migration()?.withdrawals,
        );
        Some(SwitchOverRequest { disk: self.id, by: standby.process()?, since: standby.since, withdrawals })
    }
}

/// Names one request of a migration's destination for the disk. An event that is logged late or twice therefore
/// neither brings back a request that is over, nor withdraws a later one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SwitchOverRequest {
    pub disk: DiskId,
    pub by: GatewayProcess,
    /// When the standby's use began.
    pub since: Position,
    /// The migration's count of [withdrawals](crate::Migration::withdrawals).
    pub withdrawals: u64,
}
