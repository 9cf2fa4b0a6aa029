//! Which host owns a disk, and which hosts and clients must not use it again.
//!
//! # The problem
//!
//! A guest outlives its gateway process. When the gateway restarts, the hypervisor reconnects, sends its
//! unanswered writes again, and goes on trusting the guest's page cache. If anybody else changed the disk in
//! between, the guest corrupts its file system without seeing an error. So the right to a disk cannot end
//! with a connection or a process. It belongs to a *host*, for as long as that host has a client that may
//! come back.
//!
//! # The parts
//!
//! - A [`Claim`] lists one host's clients of one disk. The gateway gets a client into the claim, with a
//!   [`ClientList`], before it serves that client.
//!   Only one of those clients may write.
//! - A [`Hold`] is the time for which a claim keeps others away while nobody can tell whether its clients
//!   still run.
//! - A [`Bar`] keeps the clients of a claim from reconnecting after the disk was taken from them.
//!
//! ```text
//!            a client opens                   `disk migrate`
//!    Free ─────────────────────► Owned ───────────────────────► Migrating
//!         ◄─────────────────────       ◄───────────────────────
//!      the last client closes, or       the destination writes,
//!          the disk is taken                or `--cancel`
//! ```
//!
//! A claim ends in only two ways. Either its last client closes, and nobody is left to come back. Or the disk
//! is taken from it, and the same event then sets a bar and fences the host's attachment. Time alone ends no
//! claim: when a hold expires, the disk merely *may* be taken. So safety depends on no clock.
//!
//! # An example
//!
//! 1. A VM on host A opens the disk. A has a claim, and its hold is `Unneeded`.
//! 2. A is cut off, and is reported gone. The hold is `Running`, and host B is refused.
//! 3. The hold is `Expired`. If A came back now, its VM would go on as if nothing had happened.
//! 4. A VM on B opens the disk. That event ends A's claim, fences A and bars it.
//! 5. A comes back. The replicas refuse its old generation, and the bar refuses its VM's reconnection.
//!
//! # What this is not
//!
//! [`Access`](crate::Access) is the operator's setting of which hosts may claim a disk at all. The
//! [`GatewayProcess`] is the one *process* that assigns stamps. It is kept apart from ownership because nodes
//! also attach disks for background jobs, which change nothing that a guest could see.
//!
//! The transitions are in `apply/ownership.rs` and `apply/migration.rs`.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::num::NonZeroU16;

use paddock_types::{DiskId, GatewayId, Position};
use serde::{Deserialize, Serialize};

use crate::{CopyId, Disk, GatewayProcess, Refusal, Session, SnapshotId, State};

/// How a gateway recognises a client that reconnects.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ClientIdentity {
    /// A process on the gateway's host.
    Process { boot: MachineBoot, pid: u32 },
    /// A hash of a network address. Several clients may share it.
    Address(u32),
    /// An import, an export or an apply, which shares its disk with nobody and never reconnects.
    Copy(CopyId),
    /// A hash of the name that a client has given itself, so that it can be told from others at its address or
    /// behind its proxy.
    Named(u32),
    /// Whoever writes through a proxy on the gateway's host and gives no name. It is listed beside the proxy's
    /// process, which it may outlive, and is treated like an address.
    Proxied,
}

/// One boot of one machine: a hash of the machine id in the upper half, and one of the boot id in the lower.
///
/// Only the boot id's half is compared. A machine can get a new id while it runs, and a barred process must not become
/// a new client by that.
#[derive(Clone, Copy, Debug, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct MachineBoot(pub u32);

impl MachineBoot {
    /// `machine` is `None` if the machine may have another id at its next boot.
    pub fn new(machine: Option<NonZeroU16>, boot: u16) -> Self {
        Self(u32::from(machine.map_or(0, NonZeroU16::get)) << 16 | u32::from(boot))
    }

    /// Whether the machine that is now in `present` must take this for one of its own earlier boots.
    pub fn is_before(self, present: Self) -> bool {
        self != present && [0, present.0 >> 16].contains(&(self.0 >> 16))
    }
}

impl Ord for MachineBoot {
    fn cmp(&self, other: &Self) -> Ordering {
        (self.0 & 0xffff).cmp(&(other.0 & 0xffff))
    }
}

impl PartialOrd for MachineBoot {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for MachineBoot {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

/// Which hosts have claims on a disk.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ownership {
    /// No host has a client that could come back.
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
    /// memory no longer matches the disk, and its destination would be a new client, which no bar keeps out.
    Taken,
}

/// One host's clients of one disk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    /// The host, and its gateway process that last listed the clients.
    pub by: GatewayProcess,
    /// When the claim began. A client that was admitted under an earlier claim of the same host must get no
    /// more I/O, because the disk may have changed in between.
    pub since: Position,
    /// The [`ClientList::serial`] of that last list.
    pub serial: u64,
    /// The clients that are connected, and those that lost their connection and may come back. Never empty.
    pub clients: Box<[ClientIdentity]>,
    /// How many of the clients, from the first, are [unreachable](Self::unreachable_clients).
    pub unreachable: usize,
    /// The one client that may write: the first that opened the disk while no other could.
    pub writer: Option<ClientIdentity>,
    pub presence: Presence,
    pub hold: Hold,
    /// A migration's destination has had the disk open beside this claim, and so may have read it. A gateway that
    /// was cut off meanwhile has no other trace of a migration that has ended.
    pub was_shared: bool,
}

/// What a gateway knew of a claim's clients when it listed them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Presence {
    /// One is connected.
    Connected,
    /// None is connected, but one may merely be idle: a hypervisor reconnects only for its next request.
    Awaited,
    /// All came over the network, which broke their connections. Their machines may be dead.
    Unreachable,
}

/// Whether a claim still protects its disk while the host's gateway is absent, or has no client connected.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Hold {
    /// A running gateway has a client connected.
    Unneeded,
    /// A running gateway awaits a client, and releases the disk if that client's process ends. The disk is
    /// protected for as long as that lasts.
    Suspended,
    /// The hold began at this position, and the disk is still protected.
    Running(Position),
    /// The disk may be taken. Until it is, the host's clients can come back as if nothing had happened.
    Expired,
}

/// A disk on its way to another host. Both hosts may have clients, but only the source's may write.
///
/// The cluster cannot see when the guest moves. Hypervisors open and read the disk at the destination
/// beforehand, so only the destination's first write, or the operator, moves the disk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Migration {
    /// The source host, if one is known. The migration then ends if any host begins a new claim as the owner, or
    /// the source gets a new writer.
    pub from: Option<GatewayId>,
    pub to: GatewayId,
    /// The source's claim. `None` once its clients have closed, or the disk was taken from them.
    pub source: Option<Claim>,
    /// The destination's claim. `None` while no client has opened the disk there.
    pub destination: Option<Claim>,
    /// The destination's process that has a write waiting.
    pub switch_over: Option<Session>,
    /// How often the destination has withdrawn that request, because the write's connection had ended.
    pub withdrawals: u64,
    /// The disk was taken from the source, or the migration was cancelled when only the destination had
    /// clients. Those clients could be a guest that has already moved, so they may go on, and take the disk
    /// by writing. But their claim no longer keeps out `from`, nor any host if that is `None`.
    pub is_abandoned: bool,
}

/// Who is refused when they open an export of some name.
///
/// Bars go by name and not by disk id, because a client reconnects by name. An old VM must not reach a new
/// disk that was created under the name of its removed one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bar {
    /// The clients that lost the disk. Their gateway reports when each has closed or ended, which lifts its
    /// part of the bar. So a VM can migrate back without an operator.
    pub clients: Box<[ClientIdentity]>,
    /// When a disk was last taken from the host under this name, and the gateway process that had it.
    pub since: Position,
    pub session: Session,
    /// New clients are refused too, until an operator readmits the host. It was absent when the disk was
    /// taken, or the operator gave it up.
    pub covers_host: bool,
    /// An operator has said since then that the old guests have stopped. A process that is neither a hypervisor
    /// nor a relay may then open the disk again.
    pub is_readmitted: bool,
}

/// The bars on one disk name.
pub(crate) type Bars = BTreeMap<GatewayId, Bar>;

/// A gateway's statement of all the clients that its host has for an export.
///
/// Applying it is a compare-and-swap on the export's version. A list that is committed late or twice
/// therefore cannot bring back a claim that has since been released or taken.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClientList {
    pub disk: DiskId,
    /// The clients read this snapshot, and not the disk itself.
    pub snapshot: Option<SnapshotId>,
    pub by: GatewayProcess,
    /// The [version](crate::ExportStatus::version) under which the list was made. The list is stale after any
    /// other change.
    pub replaces: Position,
    /// Grows with each connection. When the gateway sees this number in the state, it knows that the list was
    /// committed after that connection arrived. Its view of the disk is then fresh enough to admit the
    /// connection: it cannot have missed a take-over that ended before the client connected.
    pub serial: u64,
    /// An empty list releases the disk.
    pub clients: Box<[ClientIdentity]>,
    /// As [`Claim::unreachable`].
    pub unreachable: usize,
    pub writer: Option<ClientIdentity>,
    pub presence: Presence,
    /// Unreachable clients that a new client of the same host takes the disk from, after the hold has
    /// expired, or absent readers of a snapshot that make room for new ones. They are barred.
    pub replaced: Box<[ClientIdentity]>,
}

/// What keeps a host from opening a disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Obstacle<'a> {
    /// An operator attached the disk to another host, or to none.
    NotAttached,
    /// The host has a bar that [covers](Bar::covers_host) it.
    Barred,
    /// Another host's claim protects the disk.
    Claimed(&'a Claim),
    /// The host has as many snapshots open as it may.
    TooManySnapshots,
}

impl ClientIdentity {
    /// Whether this stands for one client alone, whose end its gateway can see.
    pub fn is_process(self) -> bool {
        matches!(self, Self::Process { .. })
    }

    /// Whether this may stand for several clients, so that a new one can pass for an old one.
    pub fn is_address(self) -> bool {
        matches!(self, Self::Address(_))
    }

    /// Whether this stands for one client alone, at whichever gateway.
    pub fn is_named(self) -> bool {
        matches!(self, Self::Named(_))
    }
}

impl Claim {
    /// Bounds the state that one host can add for one disk.
    pub const MAX_CLIENTS: usize = 80;

    pub fn host(&self) -> GatewayId {
        self.by.gateway
    }

    /// The clients whose last connection the network broke, in the order in which it did. The host's next gateway
    /// process would otherwise take them for idle, and wait for them for good.
    pub fn unreachable_clients(&self) -> impl Iterator<Item = &ClientIdentity> {
        self.clients.iter().take(self.unreachable)
    }

    /// Whether the claim keeps other hosts from opening the disk, and operators from rolling it back or
    /// removing it.
    pub fn protects(&self) -> bool {
        self.hold != Hold::Expired
    }

    /// Whether a running gateway will end the claim once it notices that the clients have closed or ended.
    pub fn may_be_released(&self) -> bool {
        matches!(self.hold, Hold::Unneeded | Hold::Suspended)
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

    /// The owner's claim, and then that of a migration's destination.
    pub fn claims(&self) -> impl Iterator<Item = &Claim> {
        self.owner().into_iter().chain(self.destination())
    }

    /// Whether both the source and the destination of a migration have clients.
    pub fn has_two_claims(&self) -> bool {
        self.owner().is_some() && self.destination().is_some()
    }

    pub fn claim_of(&self, host: GatewayId) -> Option<&Claim> {
        self.claims().find(|claim| claim.host() == host)
    }

    pub fn is_destination(&self, host: GatewayId) -> bool {
        self.migration().is_some_and(|migration| migration.to == host)
    }

    /// The destination's claim, if `host` is a migration's source and this client is new there.
    ///
    /// The guest may already run at the destination without having written, and nobody can tell. A new guest
    /// at the source would then change the disk under it. So the destination's claim keeps new clients from
    /// the source. Callers make an exception for a client that joins the writer while that is connected
    /// at the source, since the guest has not left then.
    pub fn conflicting_claim(&self, host: GatewayId, client: ClientIdentity) -> Option<&Claim> {
        let is_new =
            self.owner().is_some_and(|owner| owner.host() == host && !owner.clients.contains(&client));
        // The proxy's process decides for whoever is behind it.
        self.destination().filter(|_| is_new && client != ClientIdentity::Proxied)
    }

    /// The claim on the other side of a migration, if it is a copy's or this client is one.
    pub fn excluding_claim(&self, host: GatewayId, client: ClientIdentity) -> Option<&Claim> {
        let migration = self.migration()?;
        let other_side = if migration.to == host { &migration.source } else { &migration.destination };
        other_side.as_ref().filter(|claim| claim.clients.iter().any(|other| other.excludes(client)))
    }

    pub fn is_owned_by(&self, process: GatewayProcess) -> bool {
        self.owner().is_some_and(|owner| owner.by == process)
    }
}

impl State {
    /// What keeps the host from listing clients for the disk now, if anything does.
    pub fn obstacle<'a>(&self, disk: &'a Disk, host: GatewayId) -> Option<Obstacle<'a>> {
        let ownership = &disk.ownership;
        // This reason comes first, because attaching the disk to the host also lifts a bar.
        if !disk.is_open_to(host) {
            return Some(Obstacle::NotAttached);
        }
        if self.is_barred(&disk.name, host) {
            return Some(Obstacle::Barred);
        }
        if ownership.claim_of(host).is_some() || ownership.is_destination(host) {
            return None;
        }
        // A destination's claim counts too: a guest that has moved there may run for long without writing.
        let is_exempt = ownership
            .migration()
            .is_some_and(|it| it.is_abandoned && it.from.is_none_or(|from| from == host));
        let destination = ownership.destination().filter(|_| !is_exempt);
        ownership.owner().into_iter().chain(destination).find(|claim| claim.protects()).map(Obstacle::Claimed)
    }

    pub fn bar(&self, name: &str, host: GatewayId) -> Option<&Bar> {
        self.bars.get(name)?.get(&host)
    }

    /// Whether the host can open no export of this name until an operator readmits it.
    pub fn is_barred(&self, name: &str, host: GatewayId) -> bool {
        self.bar(name, host).is_some_and(|bar| bar.covers_host)
    }

    /// The hosts that cannot open a disk of this name until an operator readmits them.
    pub fn barred_hosts(&self, name: &str) -> impl Iterator<Item = GatewayId> {
        let bars = self.bars.get(name).into_iter().flatten();
        bars.filter(|&(_, bar)| bar.covers_host).map(|(&host, _)| host)
    }

    /// Every disk name with a host that is barred from it. The disk may have been removed.
    pub fn host_bars(&self) -> impl Iterator<Item = (&str, GatewayId)> {
        self.bars.keys().flat_map(|name| self.barred_hosts(name).map(move |host| (name.as_str(), host)))
    }

    /// The disks with a running hold. A migrating disk can have two, and then comes twice.
    pub fn held_disks(&self) -> impl Iterator<Item = &Disk> {
        self.claims.held_disks().filter_map(|disk| self.disk(disk))
    }

    /// The hold that a claim has from now on, given how its host's gateway stands.
    pub(crate) fn next_hold(&self, claim: &Claim) -> Hold {
        let is_running = self.gateway(claim.host()).is_some_and(|gateway| gateway.live);
        match (claim.presence, claim.hold) {
            (Presence::Connected, _) if self.live_process(claim.by).is_some() => Hold::Unneeded,
            _ if claim.is_of_copy() => Hold::Expired,
            (Presence::Connected | Presence::Awaited, _) if is_running => Hold::Suspended,
            (_, Hold::Unneeded | Hold::Suspended) => Hold::Running(self.position),
            (_, hold @ (Hold::Running(_) | Hold::Expired)) => hold,
        }
    }

    /// What is left of a claim's hold, as of the last reading that was logged.
    pub fn hold_left(&self, claim: &Claim) -> Option<std::time::Duration> {
        let Hold::Running(since) = claim.hold else { return None };
        Some(self.settings.hold.saturating_sub(self.claims.hold_elapsed(since)?))
    }

    /// For messages: the gateway's name, or its number if it never said hello.
    pub fn host_name(&self, host: GatewayId) -> String {
        self.gateway(host).map_or_else(|| format!("gateway {}", host.0), |gateway| gateway.name.clone())
    }

    /// The refusal of a command that would have changed the disk under this claim's clients.
    pub(crate) fn refusal_for(&self, disk: &Disk, claim: &Claim) -> Refusal {
        let (name, host) = (disk.name.clone(), self.host_name(claim.host()));
        match self.hold_left(claim) {
            Some(left) => Refusal::Held { name, host, left },
            None => Refusal::InUse { name, owner: host },
        }
    }
}
