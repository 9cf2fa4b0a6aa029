//! Exports: the names that clients open, `DISK` or `DISK@SNAPSHOT`, and how each stands for one host.
//!
//! Any number of hosts may read a snapshot, and their claims protect nothing. The claims are recorded only so
//! that the readers of a removed snapshot can be barred. Otherwise a reader could reconnect to the next
//! snapshot of the same name, and a backup would silently mix two different moments.

use crate::old::types::{GatewayId, Position};
use imbl::OrdMap;
use serde::Deserialize;

use crate::old::membership::{Claim, ClientIdentity, Disk, Obstacle, SnapshotId, State};

/// Bounds the state that one host can add.
const MAX_SNAPSHOTS_OPEN: usize = 4096;

/// All that a gateway needs to decide whether to admit a client to an export.
#[derive(Clone, Copy)]
pub(crate) struct ExportStatus<'a> {
    pub(crate) disk: &'a Disk,
    pub(crate) snapshot: Option<SnapshotId>,
    /// What the host's next [`ClientList`](crate::old::membership::ClientList) must name as the version that it replaces.
    pub(crate) version: Position,
    /// The host's present claim on the export.
    pub(crate) claim: Option<&'a Claim>,
    pub(crate) obstacle: Option<Obstacle<'a>>,
}

/// One host's claims on snapshots. They need no hold.
#[derive(Clone, Default, PartialEq, Eq, Deserialize)]
pub(crate) struct SnapshotClaims {
    pub(crate) claims: OrdMap<SnapshotId, SnapshotClaim>,
    /// The version of every snapshot that the host has no claim on.
    pub(crate) last_release: Position,
}

#[derive(Clone, PartialEq, Eq, Deserialize)]
pub(crate) struct SnapshotClaim {
    /// `DISK@SNAPSHOT`.
    pub(crate) export: String,
    pub(crate) claim: Claim,
    pub(crate) version: Position,
}

impl State {
    /// `name` is `DISK` or `DISK@SNAPSHOT`.
    pub(crate) fn export_status(&self, name: &str, host: GatewayId) -> Option<ExportStatus<'_>> {
        match self.snapshot_named(name) {
            Some((disk, snapshot)) => Some(self.status_of(disk, Some(snapshot.id), host)),
            None => Some(self.status_of(self.disk_named(name)?, None, host)),
        }
    }

    /// Another host whose bar keeps this client from the export `name` at `host`, if its identity means the same at both.
    ///
    /// A guest may keep its name when it migrates, which leaves the name barred at its source. So no such bar counts
    /// against a client that the host has in its claim, or that is migrating to it.
    pub(crate) fn barred_elsewhere(
        &self,
        name: &str,
        host: GatewayId,
        client: ClientIdentity,
    ) -> Option<GatewayId> {
        let mut bars = self.bars.get(name)?.iter();
        let (&other, _) = bars.find(|&(&other, bar)| other != host && bar.clients.contains(&client))?;
        let ExportStatus { disk, snapshot, claim, .. } = self.export_status(name, host)?;
        let source =
            disk.ownership.owner().filter(|_| snapshot.is_none() && disk.ownership.is_destination(host));
        let is_rightful = claim.into_iter().chain(source).any(|claim| claim.clients.contains(&client));
        (!is_rightful).then_some(other)
    }

    pub(crate) fn status_of<'a>(
        &'a self,
        disk: &'a Disk,
        snapshot: Option<SnapshotId>,
        host: GatewayId,
    ) -> ExportStatus<'a> {
        let Some(id) = snapshot else {
            let (claim, obstacle) = (disk.ownership.claim_of(host), self.obstacle(disk, host));
            return ExportStatus { disk, snapshot, version: disk.ownership_changed, claim, obstacle };
        };
        let of_host = self.snapshot_claims.get(&host);
        let (claim, version) = match of_host.and_then(|it| it.claims.get(&id)) {
            Some(reader) => (Some(&reader.claim), reader.version),
            None => (None, of_host.map_or(Position(0), |it| it.last_release)),
        };
        let name = disk.history.snapshot(id).map_or("", |snapshot| &snapshot.name);
        let obstacle = if !self.may_read(host, disk) {
            Some(Obstacle::NotAttached)
        } else if self.is_barred(&format!("{}@{name}", disk.name), host) {
            Some(Obstacle::Barred)
        } else if claim.is_none() && of_host.is_some_and(|it| it.claims.len() >= MAX_SNAPSHOTS_OPEN) {
            Some(Obstacle::TooManySnapshots)
        } else {
            None
        };
        ExportStatus { disk, snapshot, version, claim, obstacle }
    }
}
