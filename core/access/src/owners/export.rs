//! Exports, which are the names that clients open, `DISK` or `DISK@SNAPSHOT`, and whether a key may open one now.
//!
//! A gateway asks this before it reports a connection, and every process asks again when it applies the report.

use paddock_catalogue::{Attachment, Disk, Hold, Key, KeyState, LatestClient, Role};
use paddock_state_base::{Feature, Format, SnapshotId, Token, Unfinished};
use paddock_topology::GatewayProcess;
use paddock_types::{DiskId, GatewayId, Position};

use super::ENDS_ON_EVIDENCE;
use crate::{AccessControl, ONE_WRITER, Revocation};

/// An import needs no trust for the private disk that it makes, which may be in no project that could give any.
const UNTRUSTED_IMPORTS: Feature = Feature::since(Format::FOURTH);

/// How one export stands for one host.
#[derive(Clone, Copy, Debug)]
pub struct ExportStatus<'a> {
    pub(super) state: &'a AccessControl,
    pub name: &'a str,
    pub(super) host: GatewayId,
    pub disk: &'a Disk,
    pub snapshot: Option<SnapshotId>,
    /// What the host's next [`KeyReport`](crate::KeyReport) must name as the version that it replaces.
    pub version: Position,
    /// Attached and lapsed keys: a disk's at all hosts, or a snapshot's at this one.
    pub records: &'a [Attachment],
}

/// What keeps a key from opening an export.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Obstacle<'a> {
    /// The token was removed, or is for another export or host.
    UnknownToken,
    /// An operator attached the disk to another host, or to none.
    NotAttached,
    /// The disk is private, and its project does not trust the host.
    NotTrusted,
    HostBarred,
    /// The client has lost the export, at this host.
    Revoked(GatewayId),
    /// The writer's token or name would move here, where an unseen client that has lost the disk with it may still run.
    LostHereBefore,
    /// The host has as many keys of this kind on record as it may.
    TooManyKeys,
    TooManySnapshots,
    Unfinished(Unfinished),
    /// The disk is a mirror's standby, or has been demoted. Only copies may open it.
    Standby,
    /// Another key protects the disk. If that is the writer, nothing else stands in the way.
    InUse(&'a Attachment),
}

/// A key that a gateway must look after although it may have no connection.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WatchedKey {
    pub export: String,
    pub key: Key,
    pub is_attached: bool,
}

impl<'a> ExportStatus<'a> {
    /// For one host and one export. Nothing proves a name's end, so lapsed and revoked names pile up until the host is
    /// readmitted.
    pub const MAX_NAMES: usize = 64;
    /// The same for other keys. Each crash of a host leaves one behind, since no later boot can see its end.
    const MAX_OTHER_KEYS: usize = 256;
    const MAX_SNAPSHOTS_OPEN: usize = 4096;

    pub fn host(&self) -> GatewayId {
        self.host
    }

    /// This host's attached and lapsed keys.
    pub fn own_records(&self) -> impl Iterator<Item = &'a Attachment> + use<'a> {
        let host = self.host;
        self.records.iter().filter(move |it| it.host == host)
    }

    pub fn record(&self, key: Key) -> Option<&'a Attachment> {
        self.own_records().find(|it| it.key.stands_for(key))
    }

    /// The key as the export's records have it. Only a writer's token names its process, since readers may share one.
    pub fn key_on_record(&self, shown: Key) -> Key {
        let is_reader = || self.record(shown).is_some_and(|it| it.role == Role::Reader);
        if self.state.has(ONE_WRITER) && self.snapshot.is_none() && !is_reader() {
            shown
        } else {
            shown.used_by(None)
        }
    }

    /// The record that the key gets by connecting: its own, or that of its token while no process uses that.
    pub fn claimable_record(&self, key: Key) -> Option<&'a Attachment> {
        self.record(key)
            .or_else(|| self.own_records().find(|it| it.state == KeyState::Idle && it.key.is_alike(key)))
    }

    /// The role in which the key may connect now.
    pub fn admission(&self, key: Key) -> Result<Role, Obstacle<'a>> {
        let (record, is_moving_here) = (self.claimable_record(key), self.is_moving_here(key));
        if key.is_token() && !is_moving_here && self.own_records().all(|it| !it.key.is_alike(key)) {
            return Err(Obstacle::UnknownToken);
        }
        if !self.is_open() {
            return Err(Obstacle::NotAttached);
        }
        if record.is_none() && is_moving_here && self.has_unseen_loser(key) {
            return Err(Obstacle::LostHereBefore);
        }
        if record.is_none() && !key.is_token() {
            self.check_new(key)?;
        }
        if matches!(key, Key::Token(_, Some(_))) && record.is_none_or(|it| it.key != key) {
            self.check_process(key)?;
        }
        let is_next_writer = record.is_some_and(|it| it.state == KeyState::Idle && it.role != Role::Reader);
        if is_next_writer && self.is_full_of_unseen_tokens() {
            return Err(Obstacle::TooManyKeys);
        }
        if self.snapshot.is_some() {
            return Ok(Role::Reader);
        }
        if !key.is_copy() && !self.disk.admits_guests() {
            return Err(Obstacle::Standby);
        }
        if let Some(unfinished) = self.disk.unfinished_for(key) {
            return Err(Obstacle::Unfinished(unfinished));
        }
        if let Some(standby) = record.and_then(|it| self.rival_of_next_client(it, key)) {
            return Err(Obstacle::InUse(standby));
        }
        match record.filter(|it| it.state.is_attached()).map(|it| it.role) {
            Some(Role::Reader) if !self.disk.access.allows(self.host) => Err(Obstacle::NotAttached),
            Some(Role::Reader) => {
                self.rival_of_reader().map_or(Ok(Role::Reader), |it| Err(Obstacle::InUse(it)))
            }
            Some(role) => Ok(role),
            None if key.is_token() && !is_moving_here => Err(Obstacle::InUse(
                self.own_records().find(|it| it.key.is_alike(key)).expect("the token is known"),
            )),
            None => self.free_role(key),
        }
    }

    /// Whether the host's reports count, which they do if any of its keys could connect. Any other host could keep
    /// the rightful one's reports from ever naming the present version.
    pub fn takes_reports(&self) -> bool {
        let ownership = &self.disk.ownership;
        let is_taken = self.snapshot.is_none()
            && !ownership.is_destination(self.host)
            && ownership.attachments().any(|it| it.role != Role::Reader && it.protects());
        let is_barred = (self.state.owners.is_barred(self.name, self.host)
            || !(self.is_trusted() || self.importer().is_some()))
            && self.own_records().next().is_none();
        self.own_records().any(|it| it.state.is_attached()) || (self.is_open() && !is_taken && !is_barred)
    }

    /// Whether the host may put no more keys of this one's kind on record.
    pub(crate) fn is_full_of(&self, key: Key) -> bool {
        let revoked =
            self.revocations().iter().filter(|it| it.host == self.host && it.state != KeyState::Stopped);
        let keys = self.own_records().map(|it| it.key).chain(revoked.map(|it| it.key));
        let alike = keys
            .filter(|it| (!it.is_token() || it.process().is_some()) && it.is_name() == key.is_name())
            .count();
        alike >= if key.is_name() { Self::MAX_NAMES } else { Self::MAX_OTHER_KEYS }
    }

    /// Each token that is removed before its unseen client's goodbye leaves a record.
    fn is_full_of_unseen_tokens(&self) -> bool {
        let is_unseen = |it: &&Revocation| {
            (it.host, it.state) == (self.host, KeyState::Revoked)
                && it.key.is_token()
                && it.key.process().is_none()
        };
        self.state.has(ENDS_ON_EVIDENCE)
            && self.revocations().iter().filter(is_unseen).count() >= Self::MAX_OTHER_KEYS
    }

    pub(crate) fn is_open(&self) -> bool {
        // A mirror's runner must be able to write a standby that is attached to no gateway.
        let is_open_to_nodes = self.snapshot.is_some() || !self.disk.admits_guests();
        self.disk.is_open_to(self.host) || (is_open_to_nodes && self.state.is_of_node(self.host))
    }

    /// Whether the host may put a key on record that no admin has issued.
    fn is_trusted(&self) -> bool {
        self.state.is_trusted_with(self.host, self.disk)
            || (self.snapshot.is_none() && self.disk.ownership.is_destination(self.host))
    }

    /// The key of the import that has yet to open its new disk. That disk is empty, and goes if the key ever loses it. So a
    /// host that poses as the import's can read nothing.
    fn importer(&self) -> Option<Key> {
        let Some(Unfinished::Import(copy)) = self.disk.unfinished else { return None };
        let is_empty = self.disk.opened == Position::default() && self.disk.history.pending.is_none();
        (self.state.has(UNTRUSTED_IMPORTS) && is_empty).then_some(Key::Copy(copy))
    }

    fn revocations(&self) -> &'a [Revocation] {
        self.state.owners.revocations(self.name)
    }

    /// Whether the key is the writer's name or token, and moves to this host with its guest.
    fn is_moving_here(&self, key: Key) -> bool {
        let ownership = &self.disk.ownership;
        let migration = ownership.migration().filter(|it| self.snapshot.is_none() && it.to == self.host);
        migration.is_some_and(|it| it.token == key.token() || !key.is_token())
            && ownership.writer().is_some_and(|writer| writer.key.is_alike(key))
    }

    /// Whether a client of this host, known only by this token or name, has lost the disk and has not closed. Its
    /// reconnection cannot be told from a new destination.
    fn has_unseen_loser(&self, key: Key) -> bool {
        let is_loser = |it: &Revocation| {
            (it.host, it.key) == (self.host, key.used_by(None)) && it.state != KeyState::Closed
        };
        self.state.has(ONE_WRITER) && matches!(key, Key::Token(..)) && self.revocations().iter().any(is_loser)
    }

    /// What keeps a process from a token that another has used.
    fn check_process(&self, key: Key) -> Result<(), Obstacle<'a>> {
        if let Some(it) = self.revocations().iter().find(|it| it.key == key) {
            Err(Obstacle::Revoked(it.host))
        } else if key.is_token() && self.is_full_of(key) {
            Err(Obstacle::TooManyKeys)
        } else {
            Ok(())
        }
    }

    /// What keeps a key out that the host has not attached, whoever has the export.
    fn check_new(&self, key: Key) -> Result<(), Obstacle<'a>> {
        // A VM may keep its name when it migrates, which leaves the name revoked at its source.
        let is_moving_here = self.is_moving_here(key);
        let revoked =
            self.revocations().iter().find(|it| it.key.is_same_client(key) && !it.was_readmitted_for(key));
        let is_first_reader = self.snapshot.is_some() && self.records.is_empty();
        if !self.is_trusted() && self.importer() != Some(key) {
            Err(Obstacle::NotTrusted)
        } else if self.state.owners.is_barred(self.name, self.host) {
            Err(Obstacle::HostBarred)
        } else if let Some(it) = revoked.filter(|_| !is_moving_here) {
            Err(Obstacle::Revoked(it.host))
        } else if self.is_full_of(key) && !is_moving_here {
            Err(Obstacle::TooManyKeys)
        } else if is_first_reader && self.state.owners.snapshots_open(self.host) >= Self::MAX_SNAPSHOTS_OPEN {
            Err(Obstacle::TooManySnapshots)
        } else {
            Ok(())
        }
    }

    /// The role that is free for a key that is not attached.
    fn free_role(&self, key: Key) -> Result<Role, Obstacle<'a>> {
        let ownership = &self.disk.ownership;
        // A guest that has moved may run for long without writing, so a standby protects the disk as a writer does.
        if let Some(standby) = ownership.standby().filter(|it| it.protects()) {
            return Err(Obstacle::InUse(standby));
        }
        match ownership.writer() {
            // A copy shares its disk with nobody, and a key that has lapsed expects no other writer.
            Some(writer)
                if ownership.is_destination(self.host)
                    && self.record(key).is_none()
                    && !key.is_copy()
                    && !writer.key.is_copy() =>
            {
                Ok(Role::Standby)
            }
            Some(writer) if writer.protects() => Err(Obstacle::InUse(writer)),
            _ => Ok(Role::Writer),
        }
    }

    /// The standby that keeps a new client from a writer's token whose last one has gone. That one's guest may have moved,
    /// and would find its disk changed.
    fn rival_of_next_client(&self, record: &Attachment, key: Key) -> Option<&'a Attachment> {
        let has_had_client = (record.role, record.state) == (Role::Writer, KeyState::Idle)
            && record.latest_client != LatestClient::Unknown;
        let is_same_process = key.process().is_some() && record.key == key;
        self.disk
            .ownership
            .standby()
            .filter(|it| has_had_client && !is_same_process && it.state != KeyState::Idle)
    }

    /// The attachment for which another host serves the disk, or may be about to.
    fn rival_of_reader(&self) -> Option<&'a Attachment> {
        let ownership = &self.disk.ownership;
        match ownership.writer() {
            Some(writer) if writer.host == self.host => None,
            Some(writer) => {
                [Some(writer), ownership.standby()].into_iter().flatten().find(|it| it.protects())
            }
            None => ownership.attachments().find(|it| it.host != self.host && it.hold == Hold::Unneeded),
        }
    }
}

impl AccessControl {
    /// `name` is `DISK` or `DISK@SNAPSHOT`.
    pub fn export_status<'a>(&'a self, name: &'a str, host: GatewayId) -> Option<ExportStatus<'a>> {
        let (disk, snapshot) = match self.snapshot_named(name) {
            Some((disk, snapshot)) => (disk, Some(snapshot.id)),
            None => (self.disk_named(name)?, None),
        };
        let of_disk = (disk.ownership.records(), disk.ownership_changed);
        let (records, version) = snapshot.map_or(of_disk, |snapshot| self.owners.readers(host, snapshot));
        // A report that was made under the disk's last name must not count under this one. Nor may one from before a mark
        // put a new client on record, who would then pass for one that reconnects.
        let version = version.max(disk.named).max(disk.history.marked_at);
        (!disk.is_removed()).then_some(ExportStatus {
            state: self,
            name,
            host,
            disk,
            snapshot,
            version,
            records,
        })
    }

    /// `None` once the disk or the snapshot has been removed.
    pub fn export_name(&self, disk: DiskId, snapshot: Option<SnapshotId>) -> Option<String> {
        let disk = self.disk(disk)?;
        let Some(snapshot) = snapshot else { return Some(disk.name.clone()) };
        Some(format!("{}@{}", disk.name, disk.history.snapshot(snapshot)?.name))
    }

    /// The export's token for this host and label.
    pub fn token_for<'a>(
        &'a self,
        name: &'a str,
        host: GatewayId,
        label: &str,
    ) -> Option<(Token, &'a Attachment)> {
        self.export_status(name, host)?.own_records().find_map(|record| {
            let token = record.key.token()?;
            (self.owners.token(token)?.label == label).then_some((token, record))
        })
    }

    /// The tokens that work at the host, each with its export's name. One that is moving there may come twice.
    pub fn tokens_at(&self, host: GatewayId) -> impl Iterator<Item = (&str, Token)> {
        let moving = self.disks_with_keys_of(host).filter_map(move |disk| {
            Some((disk.name.as_str(), disk.ownership.migration().filter(|it| it.to == host)?.token?))
        });
        self.records_at(host).filter_map(|(export, record)| Some((export, record.key.token()?))).chain(moving)
    }

    /// The export of each key that a process of the host has connected.
    pub fn exports_at(&self, host: GatewayId) -> Vec<String> {
        let connected = self.records_at(host).filter(|(_, it)| it.state == KeyState::Connected);
        connected.map(|(export, _)| export.to_owned()).collect()
    }

    fn records_at(&self, host: GatewayId) -> impl Iterator<Item = (&str, &Attachment)> {
        let disks = self.owners.index.of_host(host).filter_map(|disk| self.disk(disk));
        let disks = disks.map(|disk| (disk.name.as_str(), disk.ownership.records()));
        let exports = disks.chain(self.owners.readers_at(host).map(|(_, name, readers)| (name, readers)));
        exports.flat_map(move |(name, all)| {
            all.iter().filter(move |it| it.host == host).map(move |it| (name, it))
        })
    }

    /// The keys of this process's host whose clients can end without a connection's saying so: processes, and the
    /// clients that never reconnect and that an earlier process has left behind.
    pub fn watched_keys(&self, process: GatewayProcess) -> Vec<WatchedKey> {
        let (host, mut watched) = (process.gateway, Vec::new());
        for (export, record @ &Attachment { key, state, .. }) in self.records_at(host) {
            if key.process().is_some() || (!key.may_reconnect() && record.process() != Some(process)) {
                watched.push(WatchedKey {
                    export: export.into(),
                    key,
                    is_attached: state.is_attached() && state != KeyState::Idle,
                });
            }
        }
        for (export, revocations) in &self.owners.revocations {
            for it in revocations.iter().filter(|it| it.host == host && it.is_watched()) {
                watched.push(WatchedKey { export: export.clone(), key: it.key, is_attached: false });
            }
        }
        watched
    }
}
