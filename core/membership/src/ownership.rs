//! Which host owns a disk, and which hosts and clients must never use it again.
//!
//! A guest outlives its gateway process: when the gateway restarts, the hypervisor reconnects, sends its
//! unanswered writes again, and trusts its page cache. So a disk belongs to a host for as long as that host
//! has a client that may come back, whether or not a gateway process is running there.
//!
//! ```text
//!            a client opens                   `disk migrate`
//!    Free ─────────────────────► Owned ───────────────────────► Migrating
//!         ◄─────────────────────       ◄───────────────────────
//!      the last client closes, or       the destination writes,
//!          the disk is taken                or `--cancel`
//! ```
//!
//! A claim ends in one of two ways. Either its last client closes, or the disk is taken from it, and then
//! a [`Bar`] keeps its clients from reconnecting to data that is no longer what they left. The passing of
//! time ends no claim: when a [`Hold`] expires, the disk merely may be taken.
//!
//! Ownership says who may have clients. Which *process* draws the stamps is a separate matter, the
//! [`Attachment`], because nodes also attach disks for background jobs, and those change no data.

use std::collections::BTreeMap;

use paddock_types::{DiskId, GatewayId, Position};
use serde::{Deserialize, Serialize};

use crate::{Attachment, Disk, Refusal, Session, SnapshotId, State};

/// What a client is known by when it reconnects.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ClientIdentity {
    /// A process on the gateway's host. `boot` is a hash of the host's boot id.
    Process { boot: u32, pid: u32 },
    /// A hash of a network address. Several clients may share it.
    Address(u32),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ownership {
    #[default]
    Free,
    Owned(Claim),
    Migrating(Box<Migration>),
}

/// How the disk last changed hands, as far as a later command depends on that.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum OwnerChange {
    #[default]
    Ordinary,
    /// The latest migration has moved the disk, so it can no longer be cancelled.
    Migrated,
    /// The disk was taken from its guest, and nobody has had it since. That guest must not be migrated: its
    /// destination would be a new client, which no bar keeps out.
    Taken,
}

/// One host's clients of one disk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    /// The host, and its gateway process that last listed the clients.
    pub by: Attachment,
    /// When the claim began. A client that was admitted under an earlier claim of the same host is fenced.
    pub since: Position,
    /// The [`ClientList::serial`] of that last list.
    pub serial: u64,
    /// The clients that are connected, and those that lost their connection and may come back. Never empty.
    pub clients: Box<[ClientIdentity]>,
    pub has_connections: bool,
    pub hold: Hold,
}

/// How long a claim protects its disk while the host's gateway is absent, or has no client connected.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Hold {
    /// A running gateway has a client connected.
    Unneeded,
    /// The hold began at this position, and the disk is still protected.
    Running(Position),
    /// The disk may be taken. Until it is, the host's clients can come back as if nothing had happened.
    Expired,
}

/// A disk on its way to another host. Both hosts may have clients, but only the source's may write.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Migration {
    /// The source host, if one is known. The migration ends if any other becomes the owner.
    pub from: Option<GatewayId>,
    pub to: GatewayId,
    pub source: Option<Claim>,
    pub destination: Option<Claim>,
    /// The destination's process that has a write waiting.
    pub switch_over: Option<Session>,
    /// Its source was taken over, or it was cancelled when only the destination had clients. That host's clients may go
    /// on and take the disk by writing, but their claim no longer keeps out `from`, nor any host if that is `None`.
    pub is_abandoned: bool,
}

/// Who is refused when they open a disk of some name. It goes by name, because that is what clients reconnect to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Bar {
    /// The disk was taken from the host. Only an admin lifts this.
    Host,
    /// The disk moved away from these clients, or was removed, while their gateway was running. That gateway
    /// reports when each closes, and other clients of the host are not affected.
    Clients { since: Position, session: Session, clients: Box<[ClientIdentity]> },
}

/// The bars on one disk name.
pub(crate) type Bars = BTreeMap<GatewayId, Bar>;

/// A gateway's statement of all the clients that its host has for a disk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClientList {
    pub disk: DiskId,
    /// The clients read this snapshot, and not the disk itself.
    pub snapshot: Option<SnapshotId>,
    pub by: Attachment,
    /// The [version](crate::ExportStatus::version) that the list was drawn up under. It is void after any other change.
    pub replaces: Position,
    /// Grows with each connection. Seeing it in the state tells the gateway that the list was ordered after
    /// that connection arrived, and so that its view of the disk is fresh enough to admit the connection.
    pub serial: u64,
    /// An empty list releases the disk.
    pub clients: Box<[ClientIdentity]>,
    pub has_connections: bool,
    /// Clients of the claim that a new one is replacing. They are barred.
    pub replaced: Box<[ClientIdentity]>,
}

/// What keeps a host from opening a disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Obstacle<'a> {
    /// An admin attached the disk to another host, or to none.
    NotAttached,
    Barred,
    Claimed(&'a Claim),
    /// The host has as many snapshots open as it may.
    TooManySnapshots,
}

impl Claim {
    /// Bounds the state that one host can add for one disk.
    pub const MAX_CLIENTS: usize = 80;

    pub fn host(&self) -> GatewayId {
        self.by.gateway
    }

    /// Whether the claim keeps other hosts, rollbacks and removal away from the disk.
    pub fn protects(&self) -> bool {
        self.hold != Hold::Expired
    }
}

impl Ownership {
    /// The claim whose clients may write.
    pub fn owner(&self) -> Option<&Claim> {
        match self {
            Self::Free => None,
            Self::Owned(claim) => Some(claim),
            Self::Migrating(migration) => migration.source.as_ref(),
        }
    }

    pub fn migration(&self) -> Option<&Migration> {
        match self {
            Self::Migrating(migration) => Some(migration),
            Self::Free | Self::Owned(_) => None,
        }
    }

    pub fn destination(&self) -> Option<&Claim> {
        self.migration()?.destination.as_ref()
    }

    /// The owner's claim first.
    pub fn claims(&self) -> impl Iterator<Item = &Claim> {
        self.owner().into_iter().chain(self.destination())
    }

    pub fn claim_of(&self, host: GatewayId) -> Option<&Claim> {
        self.claims().find(|claim| claim.host() == host)
    }

    pub fn is_destination(&self, host: GatewayId) -> bool {
        self.migration().is_some_and(|migration| migration.to == host)
    }

    /// The destination's claim, if `host` is a migration's source and this client is new there.
    ///
    /// Nobody can tell whether the guest has already moved. If it has, a new guest at the source would change the
    /// disk under it. So that claim keeps new clients from the source, unless they join one that is connected there.
    pub fn conflicting_claim(&self, host: GatewayId, client: ClientIdentity) -> Option<&Claim> {
        let is_new =
            self.owner().is_some_and(|owner| owner.host() == host && !owner.clients.contains(&client));
        self.destination().filter(|_| is_new)
    }

    pub fn is_owned_by(&self, process: Attachment) -> bool {
        self.owner().is_some_and(|owner| owner.by == process)
    }
}

impl State {
    /// Why the host may not list clients for the disk now, if it may not.
    pub fn obstacle<'a>(&self, disk: &'a Disk, host: GatewayId) -> Option<Obstacle<'a>> {
        let ownership = &disk.ownership;
        // This reason comes first, because attaching the disk to the host also lifts a bar.
        if !disk.is_open_to(host) {
            return Some(Obstacle::NotAttached);
        }
        if self.bar(&disk.name, host) == Some(&Bar::Host) {
            return Some(Obstacle::Barred);
        }
        if ownership.claim_of(host).is_some() || ownership.is_destination(host) {
            return None;
        }
        // A destination's claim counts too: a guest that has moved there may run for long without writing.
        let gives_way = ownership
            .migration()
            .is_some_and(|it| it.is_abandoned && it.from.is_none_or(|from| from == host));
        let destination = ownership.destination().filter(|_| !gives_way);
        ownership.owner().into_iter().chain(destination).find(|claim| claim.protects()).map(Obstacle::Claimed)
    }

    pub fn bar(&self, name: &str, host: GatewayId) -> Option<&Bar> {
        self.bars.get(name)?.get(&host)
    }

    /// The hosts that cannot open a disk of this name until an admin readmits them.
    pub fn barred_hosts(&self, name: &str) -> impl Iterator<Item = GatewayId> {
        let bars = self.bars.get(name).into_iter().flatten();
        bars.filter(|&(_, bar)| *bar == Bar::Host).map(|(&host, _)| host)
    }

    /// Every disk name with a host that is barred from it. The disk may have been removed.
    pub fn host_bars(&self) -> impl Iterator<Item = (&str, GatewayId)> {
        self.bars.keys().flat_map(|name| self.barred_hosts(name).map(move |host| (name.as_str(), host)))
    }

    /// The disks with a hold that is running, each perhaps twice.
    pub fn held_disks(&self) -> impl Iterator<Item = &Disk> {
        self.claims.held_disks().filter_map(|disk| self.disk(disk))
    }

    /// What is left of a claim's hold, as of the last reading that was logged.
    pub fn hold_left(&self, claim: &Claim) -> Option<std::time::Duration> {
        let Hold::Running(since) = claim.hold else { return None };
        Some(self.settings.hold.saturating_sub(self.claims.hold_used(since)?))
    }

    /// For messages: the gateway's name, or its number if it never said hello.
    pub fn host_name(&self, host: GatewayId) -> String {
        self.gateway(host).map_or_else(|| format!("gateway {}", host.0), |gateway| gateway.name.clone())
    }

    /// What an admin is told whose command would have changed the disk under this claim's clients.
    pub(crate) fn refusal_for(&self, disk: &Disk, claim: &Claim) -> Refusal {
        let (name, host) = (disk.name.clone(), self.host_name(claim.host()));
        match self.hold_left(claim) {
            Some(left) => Refusal::Held { name, host, left },
            None => Refusal::InUse { name, owner: host },
        }
    }
}
