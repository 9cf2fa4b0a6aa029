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
//! [`Access`](crate::old::membership::Access) is the operator's setting of which hosts may claim a disk at all. The
//! [`Attachment`] is the one *process* that assigns stamps. It is kept apart from ownership because nodes
//! also attach disks for background jobs, which change nothing that a guest could see.
//!
//! The transitions are in `apply/ownership.rs` and `apply/migration.rs`.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use crate::old::types::{DiskId, GatewayId, Position};
use serde::Deserialize;

use crate::old::membership::{Attachment, CopyId, Disk, Refusal, Session, SnapshotId, State};

/// How a gateway recognises a client that reconnects.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub(crate) enum ClientIdentity {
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
#[derive(Clone, Copy, Eq, Deserialize)]
#[serde(transparent)]
pub(crate) struct MachineBoot(pub(crate) u32);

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
#[derive(Clone, Default, PartialEq, Eq, Deserialize)]
pub(crate) enum Ownership {
    /// No host has a client that could come back.
    #[default]
    Free,
    Owned(Claim),
    Migrating(Box<Migration>),
}

/// How the disk last changed hands, as far as a later command depends on that.
#[derive(Clone, Copy, Default, PartialEq, Eq, Deserialize)]
pub(crate) enum OwnerChange {
    #[default]
    Ordinary,
    /// The latest migration has moved the disk, so it can no longer be cancelled.
    Migrated,
    /// The disk was taken from its guest, and nobody has had it since. That guest must not be migrated: its
    /// memory no longer matches the disk, and its destination would be a new client, which no bar keeps out.
    Taken,
}

/// One host's clients of one disk.
#[derive(Clone, PartialEq, Eq, Deserialize)]
pub(crate) struct Claim {
    /// The host, and its gateway process that last listed the clients.
    pub(crate) by: Attachment,
    /// When the claim began. A client that was admitted under an earlier claim of the same host must get no
    /// more I/O, because the disk may have changed in between.
    pub(crate) since: Position,
    /// The [`ClientList::serial`] of that last list.
    pub(crate) serial: u64,
    /// The clients that are connected, and those that lost their connection and may come back. Never empty.
    pub(crate) clients: Box<[ClientIdentity]>,
    /// How many of the clients, from the first, are [unreachable](Self::unreachable_clients).
    pub(crate) unreachable: usize,
    /// The one client that may write: the first that opened the disk while no other could.
    pub(crate) writer: Option<ClientIdentity>,
    pub(crate) presence: Presence,
    pub(crate) hold: Hold,
    /// A migration's destination has had the disk open beside this claim, and so may have read it. A gateway that
    /// was cut off meanwhile has no other trace of a migration that has ended.
    pub(crate) was_shared: bool,
}

/// What a gateway knew of a claim's clients when it listed them.
#[derive(Clone, Copy, PartialEq, Eq, Deserialize)]
pub(crate) enum Presence {
    /// One is connected.
    Connected,
    /// None is connected, but one may merely be idle: a hypervisor reconnects only for its next request.
    Awaited,
    /// All came over the network, which broke their connections. Their machines may be dead.
    Unreachable,
}

/// Whether a claim still protects its disk while the host's gateway is absent, or has no client connected.
#[derive(Clone, Copy, PartialEq, Eq, Deserialize)]
pub(crate) enum Hold {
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
#[derive(Clone, PartialEq, Eq, Deserialize)]
pub(crate) struct Migration {
    /// The source host, if one is known. The migration then ends if any host begins a new claim as the owner, or
    /// the source gets a new writer.
    pub(crate) from: Option<GatewayId>,
    pub(crate) to: GatewayId,
    /// The source's claim. `None` once its clients have closed, or the disk was taken from them.
    pub(crate) source: Option<Claim>,
    /// The destination's claim. `None` while no client has opened the disk there.
    pub(crate) destination: Option<Claim>,
    /// The destination's process that has a write waiting.
    pub(crate) switch_over: Option<Session>,
    /// How often the destination has withdrawn that request, because the write's connection had ended.
    pub(crate) withdrawals: u64,
    /// The disk was taken from the source, or the migration was cancelled when only the destination had
    /// clients. Those clients could be a guest that has already moved, so they may go on, and take the disk
    /// by writing. But their claim no longer keeps out `from`, nor any host if that is `None`.
    pub(crate) is_abandoned: bool,
}

/// Who is refused when they open an export of some name.
///
/// Bars go by name and not by disk id, because a client reconnects by name. An old VM must not reach a new
/// disk that was created under the name of its removed one.
#[derive(Clone, PartialEq, Eq, Deserialize)]
pub(crate) struct Bar {
    /// The clients that lost the disk. Their gateway reports when each has closed or ended, which lifts its
    /// part of the bar. So a VM can migrate back without an operator.
    pub(crate) clients: Box<[ClientIdentity]>,
    /// When a disk was last taken from the host under this name, and the gateway process that had it.
    pub(crate) since: Position,
    pub(crate) session: Session,
    /// New clients are refused too, until an operator readmits the host. It was absent when the disk was
    /// taken, or the operator gave it up.
    pub(crate) covers_host: bool,
    /// An operator has said since then that the old guests have stopped. A process that is neither a hypervisor
    /// nor a relay may then open the disk again.
    pub(crate) is_readmitted: bool,
}

/// The bars on one disk name.
pub(crate) type Bars = BTreeMap<GatewayId, Bar>;

/// A gateway's statement of all the clients that its host has for an export.
///
/// Applying it is a compare-and-swap on the export's version. A list that is committed late or twice
/// therefore cannot bring back a claim that has since been released or taken.
#[derive(Clone, PartialEq, Eq, Deserialize)]
pub(crate) struct ClientList {
    pub(crate) disk: DiskId,
    /// The clients read this snapshot, and not the disk itself.
    pub(crate) snapshot: Option<SnapshotId>,
    pub(crate) by: Attachment,
    /// The [version](crate::old::membership::ExportStatus::version) under which the list was made. The list is stale after any
    /// other change.
    pub(crate) replaces: Position,
    /// Grows with each connection. When the gateway sees this number in the state, it knows that the list was
    /// committed after that connection arrived. Its view of the disk is then fresh enough to admit the
    /// connection: it cannot have missed a take-over that ended before the client connected.
    pub(crate) serial: u64,
    /// An empty list releases the disk.
    pub(crate) clients: Box<[ClientIdentity]>,
    /// As [`Claim::unreachable`].
    pub(crate) unreachable: usize,
    pub(crate) writer: Option<ClientIdentity>,
    pub(crate) presence: Presence,
    /// Unreachable clients that a new client of the same host takes the disk from, after the hold has
    /// expired, or absent readers of a snapshot that make room for new ones. They are barred.
    pub(crate) replaced: Box<[ClientIdentity]>,
}

/// What keeps a host from opening a disk.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Obstacle<'a> {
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
    /// Whether this stands for one client alone, at whichever gateway.
    pub(crate) fn is_named(self) -> bool {
        matches!(self, Self::Named(_))
    }
}

impl Claim {
    /// Bounds the state that one host can add for one disk.
    pub(crate) const MAX_CLIENTS: usize = 80;

    pub(crate) fn host(&self) -> GatewayId {
        self.by.gateway
    }

    /// Whether the claim keeps other hosts from opening the disk, and operators from rolling it back or
    /// removing it.
    pub(crate) fn protects(&self) -> bool {
        self.hold != Hold::Expired
    }
}

impl Ownership {
    /// The claim whose clients may write.
    pub(crate) fn owner(&self) -> Option<&Claim> {
        match self {
            Self::Free => None,
            Self::Owned(claim) => Some(claim),
            Self::Migrating(migration) => migration.source.as_ref(),
        }
    }

    pub(crate) fn migration(&self) -> Option<&Migration> {
        match self {
            Self::Migrating(migration) => Some(migration),
            Self::Free | Self::Owned(_) => None,
        }
    }

    pub(crate) fn destination(&self) -> Option<&Claim> {
        self.migration()?.destination.as_ref()
    }

    /// The owner's claim, and then that of a migration's destination.
    pub(crate) fn claims(&self) -> impl Iterator<Item = &Claim> {
        self.owner().into_iter().chain(self.destination())
    }

    /// Whether both the source and the destination of a migration have clients.
    pub(crate) fn has_two_claims(&self) -> bool {
        self.owner().is_some() && self.destination().is_some()
    }

    pub(crate) fn claim_of(&self, host: GatewayId) -> Option<&Claim> {
        self.claims().find(|claim| claim.host() == host)
    }

    pub(crate) fn is_destination(&self, host: GatewayId) -> bool {
        self.migration().is_some_and(|migration| migration.to == host)
    }

    /// The destination's claim, if `host` is a migration's source and this client is new there.
    ///
    /// The guest may already run at the destination without having written, and nobody can tell. A new guest
    /// at the source would then change the disk under it. So the destination's claim keeps new clients from
    /// the source. Callers make an exception for a client that joins the writer while that is connected
    /// at the source, since the guest has not left then.
    pub(crate) fn conflicting_claim(&self, host: GatewayId, client: ClientIdentity) -> Option<&Claim> {
        let is_new =
            self.owner().is_some_and(|owner| owner.host() == host && !owner.clients.contains(&client));
        // The proxy's process decides for whoever is behind it.
        self.destination().filter(|_| is_new && client != ClientIdentity::Proxied)
    }

    /// The claim on the other side of a migration, if it is a copy's or this client is one.
    pub(crate) fn excluding_claim(&self, host: GatewayId, client: ClientIdentity) -> Option<&Claim> {
        let migration = self.migration()?;
        let other_side = if migration.to == host { &migration.source } else { &migration.destination };
        other_side.as_ref().filter(|claim| claim.clients.iter().any(|other| other.excludes(client)))
    }

    pub(crate) fn is_owned_by(&self, process: Attachment) -> bool {
        self.owner().is_some_and(|owner| owner.by == process)
    }
}

impl State {
    /// What keeps the host from listing clients for the disk now, if anything does.
    pub(crate) fn obstacle<'a>(&self, disk: &'a Disk, host: GatewayId) -> Option<Obstacle<'a>> {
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

    pub(crate) fn bar(&self, name: &str, host: GatewayId) -> Option<&Bar> {
        self.bars.get(name)?.get(&host)
    }

    /// Whether the host can open no export of this name until an operator readmits it.
    pub(crate) fn is_barred(&self, name: &str, host: GatewayId) -> bool {
        self.bar(name, host).is_some_and(|bar| bar.covers_host)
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
    pub(crate) fn hold_left(&self, claim: &Claim) -> Option<std::time::Duration> {
        let Hold::Running(since) = claim.hold else { return None };
        Some(self.settings.hold.saturating_sub(self.claims.hold_elapsed(since)?))
    }

    /// For messages: the gateway's name, or its number if it never said hello.
    pub(crate) fn host_name(&self, host: GatewayId) -> String {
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
