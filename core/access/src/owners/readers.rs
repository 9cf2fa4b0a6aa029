//! Each host's readers of snapshots, and which hosts read each snapshot, so that its removal need not visit all hosts.

use std::ops::Deref;

use imbl::{OrdMap, OrdSet};
use paddock_catalogue::Attachment;
use paddock_state_base::{SnapshotId, visits};
use paddock_types::{GatewayId, Position};
use serde::{Deserialize, Serialize};

/// It is read as its map of hosts, which is also its encoding.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "ByHost", into = "ByHost")]
pub(super) struct ReaderTable {
    by_host: ByHost,
    hosts: OrdSet<(SnapshotId, GatewayId)>,
}

type ByHost = OrdMap<GatewayId, HostReaders>;

/// One host's readers of snapshots. They keep nobody out, and are recorded only so that a snapshot's removal can
/// revoke them. A reader could otherwise reconnect to the next snapshot of that name, and mix two moments in a backup.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct HostReaders {
    pub(super) by_snapshot: OrdMap<SnapshotId, Readers>,
    /// The version of every snapshot of which the host has no reader.
    pub(super) last_release: Position,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Readers {
    /// `DISK@SNAPSHOT`.
    pub(super) export: String,
    pub(super) attachments: Vec<Attachment>,
    pub(super) version: Position,
}

impl ReaderTable {
    /// In the order of their hosts.
    pub(super) fn of_snapshot(&self, snapshot: SnapshotId) -> impl Iterator<Item = &Readers> {
        let hosts = self.hosts.range((snapshot, GatewayId(0))..=(snapshot, GatewayId(u64::MAX)));
        visits::noted(hosts).map(|(snapshot, host)| &self.by_host[host].by_snapshot[snapshot])
    }

    pub(super) fn insert(&mut self, host: GatewayId, snapshot: SnapshotId, readers: Readers) {
        self.by_host.entry(host).or_default().by_snapshot.insert(snapshot, readers);
        self.hosts.insert((snapshot, host));
    }

    pub(super) fn remove(&mut self, host: GatewayId, snapshot: SnapshotId) {
        self.by_host.entry(host).or_default().by_snapshot.remove(&snapshot);
        self.hosts.remove(&(snapshot, host));
    }

    pub(super) fn set_last_release(&mut self, host: GatewayId, version: Position) {
        self.by_host.entry(host).or_default().last_release = version;
    }
}

impl Deref for ReaderTable {
    type Target = ByHost;

    fn deref(&self) -> &ByHost {
        &self.by_host
    }
}

impl From<ByHost> for ReaderTable {
    fn from(by_host: ByHost) -> Self {
        let hosts = by_host.iter().flat_map(|(&host, it)| it.by_snapshot.keys().map(move |&id| (id, host)));
        Self { hosts: hosts.collect(), by_host }
    }
}

impl From<ReaderTable> for ByHost {
    fn from(table: ReaderTable) -> Self {
        table.by_host
    }
}
