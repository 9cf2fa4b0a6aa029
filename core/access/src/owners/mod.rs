//! Who may use a disk.
//!
//! A guest outlives its connection and its gateway's process. When it reconnects, it sends its unanswered writes
//! again and goes on trusting its page cache. If anybody else has changed the disk in between, the guest corrupts its
//! file system without seeing an error. One rule prevents that:
//!
//! **Every connection shows a [`Key`](paddock_catalogue::Key). A disk admits only the keys of its [`Attachment`]s, and one of those writes.**
//!
//! An admin attaches a token, and any other key attaches itself by opening a free disk. The state forgets such a key
//! only on proof that its client will never reconnect. In doubt the key *lapses*, and the disk's next client *revokes*
//! it. Time alone ends nothing: when a hold expires, the disk merely may be taken. `docs/ownership.md` has the five rules.
//!
//! | Module | What it says |
//! | --- | --- |
//! | `export` | Whether a key may open a disk or a snapshot now. |
//! | `losses` | The one record of who has lost an export. |
//! | `arrivals` | Whether a client may have had other contents under this name, although nothing records that. |
//! | `holds` | How long an absent client keeps its disk. |
//! | `event` | What a gateway may say about its clients. |
//! | `format_3` | The rules from before [`ONE_WRITER`]. |
//!
//! `paddock-catalogue` has the keys, their transitions, and the operator's setting of which hosts may use a disk at all.
//! The one process that assigns a disk's stamps is a third matter, because nodes also attach disks for background jobs.

mod arrivals;
mod event;
mod excerpt;
mod export;
mod format_3;
mod holds;
mod index;
mod invariants;
mod losses;
mod readers;

use std::time::Duration;

use imbl::OrdMap;
use paddock_catalogue::Attachment;
use paddock_state_base::{Feature, Format, SnapshotId, Token, changed_keys, visits};
use paddock_types::{DiskId, GatewayId, Position};
use serde::{Deserialize, Serialize};

use self::index::Index;
use self::readers::{HostReaders, ReaderTable, Readers};

use self::arrivals::Watch;
pub use self::arrivals::{Doubt, Uptime};
pub use self::event::{HoldElapsed, KeyReport, KeyStep, NewToken, OwnerEvent};
pub use self::excerpt::{HostKeys, NameKeys, RevokedKeys};
pub use self::export::{ExportStatus, Obstacle, WatchedKey};
pub use self::format_3::{LossesByDisk, LossesByName};
pub use self::losses::Revocation;

/// A token's record names its process, a token moves with a migration, a guest can migrate on its own host, and there
/// is one record of who has lost an export.
pub const ONE_WRITER: Feature = Feature::since(Format::FOURTH);

/// A gateway reports the end of an unseen token's client only on evidence, so each such token stays on record until then.
pub(crate) const ENDS_ON_EVIDENCE: Feature = Feature::since(Format::FIFTH);

/// An attachment says where its client has connected from.
pub const ORIGINS: Feature = Feature::since(Format::FIFTH);

/// A token's record says whether the disk may have changed under a guest that was saved with it.
pub const SAVED_GUESTS: Feature = Feature::since(Format::FIFTH);

/// What the state knows of clients, apart from each disk's own [`Ownership`](paddock_catalogue::Ownership).
///
/// Revocations and bars go by the export's name, because a client reconnects by name. An old VM must not reach a new
/// disk that was created under the name of its removed one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Owners {
    index: Index,
    tokens: OrdMap<Token, IssuedToken>,
    revocations: OrdMap<String, Vec<Revocation>>,
    /// The hosts that may attach no new key, and since when.
    bars: OrdMap<String, OrdMap<GatewayId, Position>>,
    readers: ReaderTable,
    #[serde(default, with = "paddock_types::added::in_format_4")]
    watches: OrdMap<GatewayId, Watch>,
    /// Where the log last said that changes were lost.
    #[serde(default, with = "paddock_types::added::in_format_4")]
    changes_lost: Position,
}

/// What a token is for. The export's attachment with that key says the rest.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IssuedToken {
    pub disk: DiskId,
    pub snapshot: Option<SnapshotId>,
    pub host: GatewayId,
    pub label: String,
}

impl Owners {
    pub fn token(&self, token: Token) -> Option<&IssuedToken> {
        self.tokens.get(&token)
    }

    /// Oldest first.
    pub fn tokens(&self) -> impl Iterator<Item = (Token, &IssuedToken)> {
        visits::noted(&self.tokens).map(|(&token, issued)| (token, issued))
    }

    /// The revoked keys of an export's name, at all hosts.
    pub fn revocations(&self, name: &str) -> &[Revocation] {
        self.revocations.get(name).map_or(&[], Vec::as_slice)
    }

    /// The exports whose revocations differ from the `earlier` ones.
    pub fn revocations_changed_since(&self, earlier: &Self) -> impl Iterator<Item = String> {
        paddock_state_base::changed_keys(&earlier.revocations, &self.revocations)
    }

    pub fn has_other_readers_than(&self, earlier: &Self, host: GatewayId) -> bool {
        self.readers.get(&host) != earlier.readers.get(&host)
    }

    /// Whether the host can attach no new key to a disk of this name until an operator readmits it.
    pub fn is_barred(&self, name: &str, host: GatewayId) -> bool {
        self.bars.get(name).is_some_and(|hosts| hosts.contains_key(&host))
    }

    pub fn barred_hosts(&self, name: &str) -> impl Iterator<Item = GatewayId> {
        self.bars.get(name).into_iter().flat_map(OrdMap::keys).copied()
    }

    /// Every disk name with a host that is barred from it. The disk may have been removed.
    pub fn bars(&self) -> impl Iterator<Item = (&str, GatewayId)> {
        self.dated_bars().map(|(name, host, _)| (name, host))
    }

    pub(crate) fn dated_bars(&self) -> impl Iterator<Item = (&str, GatewayId, Position)> {
        visits::noted(&self.bars)
            .flat_map(|(name, all)| all.iter().map(move |(&host, &at)| (name.as_str(), host, at)))
    }

    /// When each running hold began, and how much of it is known to have passed.
    pub fn holds(&self) -> impl Iterator<Item = (Position, Duration)> {
        self.index.holds()
    }

    /// Whether the host got a bar or a revocation after `seen`, on this name or on any.
    pub fn has_lost_after(&self, seen: Position, host: GatewayId, name: Option<&str>) -> bool {
        let has_lost = |name: &str| {
            let bar = self.bars.get(name).and_then(|hosts| hosts.get(&host));
            let revocations = self.revocations(name).iter().filter(|it| it.host == host);
            bar.into_iter().chain(revocations.map(|it| &it.since)).any(|&since| since > seen)
        };
        name.map_or_else(|| self.names_lost_by(host).iter().any(|name| has_lost(name)), has_lost)
    }

    /// How many records [`Self::names_lost_by`] visits.
    pub(crate) fn names_with_losses(&self) -> usize {
        self.bars.len() + self.revocations.len()
    }

    /// The names under which the host has a bar or a revoked key.
    pub fn names_lost_by(&self, host: GatewayId) -> Vec<String> {
        let barred = self.bars().filter(|&(_, other)| other == host).map(|(name, _)| name);
        let revoked =
            visits::noted(&self.revocations).filter(|(_, all)| all.iter().any(|it| it.host == host));
        barred.chain(revoked.map(|(name, _)| name.as_str())).map(str::to_owned).collect()
    }

    /// Every host's readers of a snapshot.
    pub fn readers_of(&self, snapshot: SnapshotId) -> impl Iterator<Item = &Attachment> {
        self.readers.of_snapshot(snapshot).flat_map(|readers| &readers.attachments)
    }

    /// The snapshots of which the host has readers, each with its name and those readers.
    pub fn readers_at(&self, host: GatewayId) -> impl Iterator<Item = (SnapshotId, &str, &[Attachment])> {
        let readers = self.readers.get(&host).into_iter().flat_map(|host| &host.by_snapshot);
        readers.map(|(&id, readers)| (id, readers.export.as_str(), readers.attachments.as_slice()))
    }

    /// The names of the snapshots that have readers, and had others or none `earlier`. One may come twice.
    pub fn snapshots_opened_since(&self, earlier: &Self) -> Vec<&str> {
        let (none, mut opened) = (OrdMap::new(), Vec::new());
        for host in changed_keys(&earlier.readers, &self.readers) {
            let Some(HostReaders { by_snapshot, .. }) = self.readers.get(&host) else { continue };
            let before = earlier.readers.get(&host).map_or(&none, |it| &it.by_snapshot);
            let changed = changed_keys(before, by_snapshot).filter_map(|id| by_snapshot.get(&id));
            opened.extend(changed.map(|readers| readers.export.as_str()));
        }
        opened
    }

    /// The host's readers of a snapshot, and the version of that list.
    pub(crate) fn readers(&self, host: GatewayId, snapshot: SnapshotId) -> (&[Attachment], Position) {
        let Some(of_host) = self.readers.get(&host) else { return (&[], Position(0)) };
        match of_host.by_snapshot.get(&snapshot) {
            Some(readers) => (&readers.attachments, readers.version),
            None => (&[], of_host.last_release),
        }
    }

    fn snapshots_open(&self, host: GatewayId) -> usize {
        self.readers.get(&host).map_or(0, |host| host.by_snapshot.len())
    }

    pub(crate) fn set_readers(
        &mut self,
        host: GatewayId,
        (snapshot, export): (SnapshotId, &str),
        attachments: Vec<Attachment>,
        version: Position,
    ) {
        if attachments.is_empty() {
            self.readers.remove(host, snapshot);
            self.readers.set_last_release(host, version);
        } else {
            self.readers.insert(host, snapshot, Readers { export: export.into(), attachments, version });
        }
    }

    pub(crate) fn issue(&mut self, token: Token, issued: IssuedToken) {
        self.tokens.insert(token, issued);
    }

    pub fn bar(&mut self, name: &str, host: GatewayId, now: Position) {
        self.bars.entry(name.to_owned()).or_default().insert(host, now);
    }

    pub(crate) fn end_token(&mut self, token: Token) {
        self.tokens.remove(&token);
    }

    pub(crate) fn move_token(&mut self, token: Token, to: GatewayId) {
        if let Some(issued) = self.tokens.get_mut(&token) {
            issued.host = to;
        }
    }

    pub(crate) fn lift_bar(&mut self, name: &str, host: GatewayId) {
        let rest = self.bars.remove(name).unwrap_or_default().without(&host);
        if !rest.is_empty() {
            self.bars.insert(name.to_owned(), rest);
        }
    }

    pub fn index(&self) -> &Index {
        &self.index
    }

    pub fn index_mut(&mut self) -> &mut Index {
        &mut self.index
    }
}
