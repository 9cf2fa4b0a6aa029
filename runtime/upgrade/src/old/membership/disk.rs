//! The records of disks, layers and gateways.

use std::num::NonZeroU64;
use std::time::Duration;

use crate::old::placement::{self as placement, Salts};
use crate::old::types::{DiskId, GatewayId, Generation, LayerId, Lineage, Position, SlotId};
use serde::Deserialize;

use crate::old::membership::{Access, History, OwnerChange, Ownership, Unfinished, WriteDrain};

/// A VM's virtual disk.
#[derive(Clone, PartialEq, Eq, Deserialize)]
pub(crate) struct Disk {
    pub(crate) id: DiskId,
    pub(crate) name: String,
    pub(crate) size: u64,
    pub(crate) lineage: Lineage,
    /// These keep the disk out of the slots that were stalled when it was created, or grew.
    pub(crate) salts: Box<Salts>,
    /// The layer that takes writes.
    pub(crate) top: LayerId,
    /// The latest generation, attached or not. Replicas refuse every earlier one.
    pub(crate) generation: Generation,
    /// The process that may write: the owner's gateway, or a node that runs the disk's background jobs.
    pub(crate) attachment: Option<Attachment>,
    /// The host that last attached it for a client.
    pub(crate) last_host: Option<GatewayId>,
    /// An attachment ended without quiescing, and no consistency check has finished since. The disk may
    /// therefore have orphan writes (unclean-disk rule).
    pub(crate) unclean: bool,
    /// How often a gateway has asked for the disk while it was attached.
    pub(crate) probes: u64,
    /// How many of those probes the owner has answered by confirming that it still has a client.
    pub(crate) probes_answered: u64,
    pub(crate) ownership: Ownership,
    /// When the ownership or the access last changed. A [`ClientList`](crate::old::membership::ClientList) must name this
    /// version.
    pub(crate) ownership_changed: Position,
    pub(crate) created: Position,
    /// When a client last came or came back, or the disk last went to another host (command rule).
    pub(crate) opened: Position,
    /// When a claim on the disk last ended, or last ceased to protect it (command rule).
    pub(crate) closed: Position,
    /// Set only during a migration.
    pub(crate) drain: Option<Box<WriteDrain>>,
    pub(crate) last_owner_change: OwnerChange,
    pub(crate) history: Box<History>,
    pub(crate) limits: Box<Limits>,
    pub(crate) access: Access,
    /// Set while an import or a diff has been written only in part.
    pub(crate) unfinished: Option<Unfinished>,
}

/// How fast a disk's gateway lets its requests start. By default there is no limit.
#[derive(Clone, Copy, Default, PartialEq, Eq, Deserialize)]
pub(crate) struct Limits {
    pub(crate) operations_per_second: Option<NonZeroU64>,
    pub(crate) bytes_per_second: Option<NonZeroU64>,
    /// The size of the token bucket: a disk saves what it does not use, up to this much time's worth, and may
    /// spend that at full speed.
    pub(crate) burst: Duration,
}

impl Disk {
    /// Bounds the slots that one event can bring into use, and so the time that it takes to apply.
    pub(crate) const MAX_BYTES: u64 = 64 << 40;
    pub(crate) const SECTOR_BYTES: u64 = 512;

    /// In order, each once.
    pub(crate) fn slots(&self) -> Vec<SlotId> {
        placement::slots_of(self.lineage, &self.salts, self.size)
    }
}

/// What was written to a disk between two snapshots.
#[derive(Clone, Copy, PartialEq, Eq, Deserialize)]
pub(crate) struct Layer {
    pub(crate) lineage: Lineage,
    /// The sealed layer that shows through where this one is unwritten. A clone's is of another lineage.
    pub(crate) parent: Option<LayerId>,
    /// The generation in which the layer last became its disk's top layer. Every stamp in the layers below
    /// it, and in a clone's base, is of an earlier generation.
    pub(crate) writable_since: Generation,
    /// Blocks of this generation and later were sealed because a gateway said that the replicas agree on
    /// them. A gateway may lie, and no node has compared the replicas yet (reconciliation rule).
    pub(crate) unreconciled_since: Option<Generation>,
    /// The generation that began when the layer was last sealed. Only a coalesce brings it later stamps.
    pub(crate) sealed_at: Generation,
    /// Who can have made the replicas disagree since they were last compared.
    pub(crate) writers: Writers,
}

/// The standalone gateways that have had the right to write a layer. Nodes are trusted, and do not count.
#[derive(Clone, Copy, Default, PartialEq, Eq, Deserialize)]
pub(crate) enum Writers {
    #[default]
    None,
    One(GatewayId),
    Several,
}

impl Writers {
    #[must_use]
    pub(crate) fn union(self, other: Self) -> Self {
        match (self, other) {
            (Self::None, writers) | (writers, Self::None) => writers,
            _ if self == other => self,
            _ => Self::Several,
        }
    }
}

impl Layer {
    pub(crate) fn new(lineage: Lineage, parent: Option<LayerId>, writable_since: Generation) -> Self {
        Self {
            lineage,
            parent,
            writable_since,
            unreconciled_since: None,
            sealed_at: Generation::default(),
            writers: Writers::None,
        }
    }
}

/// One gateway process: its host, and which start of the program on that host.
#[derive(Clone, Copy, PartialEq, Eq, Deserialize)]
pub(crate) struct Attachment {
    pub(crate) gateway: GatewayId,
    pub(crate) session: Session,
}

/// Identifies one run of a process. It is drawn at random at each start, so that a process never mistakes an
/// event of its predecessor for its own.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub(crate) struct Session(pub(crate) u64);

/// A gateway, as the cluster knows it. Its coming and going makes no epoch.
#[derive(Clone, PartialEq, Eq, Deserialize)]
pub(crate) struct GatewayMember {
    pub(crate) name: String,
    /// Whether the gateway is thought to be running. When it stops being live, the holds on its disks begin,
    /// but nothing is fenced: the gateway may be only cut off.
    pub(crate) live: bool,
    /// The gateway's latest process.
    pub(crate) session: Session,
    /// The position of its latest hello, or of its node's latest rejoin.
    pub(crate) since: Position,
}
