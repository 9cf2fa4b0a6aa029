//! What an excerpt takes from the [`Owners`].

use std::collections::BTreeMap;

use imbl::OrdMap;
use paddock_catalogue::Disk;
use paddock_state_base::{SnapshotId, Token, changed_keys};
use paddock_types::{DiskId, GatewayId, Position};
use serde::{Deserialize, Serialize};

use super::Readers;
use super::arrivals::Watch;
use crate::{IssuedToken, Owners, Revocation};

/// The keys of all hosts that have lost one disk or snapshot.
#[derive(Serialize, Deserialize)]
pub struct RevokedKeys {
    export: String,
    revocations: Vec<Revocation>,
}

/// What one host has under the name of one disk and those of its snapshots.
#[derive(Serialize, Deserialize)]
pub struct NameKeys {
    host: GatewayId,
    bars: Vec<(String, Position)>,
    readers: Vec<(SnapshotId, Readers)>,
    tokens: Vec<(Token, IssuedToken)>,
}

/// What goes by no name.
#[derive(Serialize, Deserialize)]
pub struct HostKeys {
    host: GatewayId,
    last_release: Position,
    /// The other hosts' tokens that this one has asked about.
    tokens: Vec<(Token, IssuedToken)>,
    #[serde(default, with = "paddock_types::added")]
    watch: Option<Watch>,
    #[serde(default, with = "paddock_types::added")]
    changes_lost: Position,
}

impl RevokedKeys {
    /// Those of the disk, and of each snapshot that it has ever had.
    pub fn under(owners: &Owners, name: &str) -> impl Iterator<Item = Self> {
        exports_of(&owners.revocations, name)
            .map(|(it, all)| Self { export: it.clone(), revocations: all.clone() })
    }

    pub fn hosts(&self) -> impl Iterator<Item = GatewayId> {
        self.revocations.iter().map(|it| it.host)
    }

    pub fn put_in(self, owners: &mut Owners) {
        owners.revocations.insert(self.export, self.revocations);
    }

    pub fn take_out(&self, owners: &mut Owners) {
        owners.revocations.remove(&self.export);
    }
}

impl NameKeys {
    pub fn of(owners: &Owners, name: &str, disk: Option<&Disk>, host: GatewayId) -> Self {
        let snapshots = disk.iter().flat_map(|disk| &disk.history.snapshots);
        let readers_of = |id| Some((id, owners.readers.get(&host)?.by_snapshot.get(&id)?.clone()));
        let readers = Vec::from_iter(snapshots.filter_map(|snapshot| readers_of(snapshot.id)));
        let records = disk.iter().flat_map(|disk| disk.ownership.records());
        let records = records.chain(readers.iter().flat_map(|(_, it)| &it.attachments));
        let tokens = records.filter(|it| it.host == host).filter_map(|record| {
            let token = record.key.token()?;
            Some((token, owners.token(token).filter(|it| it.host == host)?.clone()))
        });
        let bars =
            exports_of(&owners.bars, name).filter_map(|(it, all)| Some((it.clone(), *all.get(&host)?)));
        Self { host, bars: bars.collect(), tokens: tokens.collect(), readers }
    }

    pub fn put_in(self, owners: &mut Owners) {
        for (snapshot, readers) in self.readers {
            owners.readers.insert(self.host, snapshot, readers);
        }
        owners.tokens.extend(self.tokens);
        for (export, since) in self.bars {
            owners.bar(&export, self.host, since);
        }
    }

    pub fn take_out(&self, owners: &mut Owners) {
        for &(snapshot, _) in &self.readers {
            owners.readers.remove(self.host, snapshot);
        }
        remove_all(&mut owners.tokens, &self.tokens);
        remove_all(&mut owners.bars, &self.bars);
    }
}

impl HostKeys {
    pub fn of(owners: &Owners, host: GatewayId, asked: impl Iterator<Item = Token>) -> Self {
        let foreign = |token| Some((token, owners.token(token).filter(|it| it.host != host)?.clone()));
        let last_release = owners.readers.get(&host).map(|it| it.last_release).unwrap_or_default();
        let (watch, changes_lost) = (owners.watches.get(&host).copied(), owners.changes_lost);
        Self { host, last_release, tokens: asked.filter_map(foreign).collect(), watch, changes_lost }
    }

    pub fn put_in(self, owners: &mut Owners) {
        owners.readers.set_last_release(self.host, self.last_release);
        owners.watches.extend(self.watch.map(|it| (self.host, it)));
        owners.changes_lost = self.changes_lost;
        owners.tokens.extend(self.tokens);
    }

    pub fn take_out(&self, owners: &mut Owners) {
        remove_all(&mut owners.tokens, &self.tokens);
    }
}

impl Owners {
    /// The exports whose revocations or bars have changed.
    pub fn exports_with_new_losses(&self, earlier: &Self) -> Vec<String> {
        let revoked = changed_keys(&earlier.revocations, &self.revocations);
        revoked.chain(changed_keys(&earlier.bars, &self.bars)).collect()
    }

    pub fn hosts_with_new_watches(&self, earlier: &Self) -> Vec<GatewayId> {
        changed_keys(&earlier.watches, &self.watches).collect()
    }

    /// Each host whose readers of snapshots have changed, with the names of those snapshots.
    pub fn readers_changed_since<'a>(&'a self, earlier: &'a Self) -> Vec<(GatewayId, Vec<&'a str>)> {
        let exports = |host| {
            let (both, none) =
                ([earlier, self].map(|it| Some(&it.readers.get(&host)?.by_snapshot)), OrdMap::new());
            let changed = changed_keys(both[0].unwrap_or(&none), both[1].unwrap_or(&none));
            changed.flat_map(|id| both.map(|it| Some(it?.get(&id)?.export.as_str()))).flatten().collect()
        };
        changed_keys(&earlier.readers, &self.readers).map(|host| (host, exports(host))).collect()
    }

    pub fn has_keys_of(&self, host: GatewayId, disk: DiskId) -> bool {
        self.index().has(host, disk)
    }

    /// Whether [`Self::revoked_processes`] has the disk of this name for the host, or one of its snapshots.
    pub fn has_revoked_process_under(&self, name: &str, host: GatewayId) -> bool {
        exports_of(&self.revocations, name)
            .flat_map(|(_, all)| all)
            .any(|it| it.host == host && it.is_watched())
    }

    /// For each host, the exports that one of its processes or tokens has lost. The host's gateway reports the end of those.
    pub fn revoked_processes(&self) -> BTreeMap<GatewayId, Vec<String>> {
        let mut by_host = BTreeMap::<_, Vec<_>>::new();
        for (export, all) in &self.revocations {
            for revocation in all.iter().filter(|it| it.is_watched()) {
                by_host.entry(revocation.host).or_default().push(export.clone());
            }
        }
        by_host
    }
}

fn remove_all<K: Clone + Ord, V: Clone, T>(map: &mut OrdMap<K, V>, entries: &[(K, T)]) {
    for (key, _) in entries {
        map.remove(key);
    }
}

/// The entries of `DISK` and of every `DISK@SNAPSHOT`. `A` is the character after `@`.
pub(super) fn exports_of<'a, V>(
    map: &'a OrdMap<String, V>,
    disk: &str,
) -> impl Iterator<Item = (&'a String, &'a V)> {
    map.get_key_value(disk).into_iter().chain(map.range(format!("{disk}@")..format!("{disk}A")))
}
