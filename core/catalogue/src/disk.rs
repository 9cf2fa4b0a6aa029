//! The records of disks, layers and gateways.

use std::num::NonZeroU64;
use std::time::Duration;

use paddock_placement::{PoolId, Salts, Stripes, max_slots};
use paddock_state_base::Unfinished;
use paddock_state_base::words::with_option;
use paddock_topology::GatewayProcess;
use paddock_types::{DiskId, GatewayId, Generation, LayerId, Lineage, ObjectIndex, Position, SlotId};
use serde::{Deserialize, Serialize};

use crate::{
    Access, Catalogue, History, Labels, LazyBox, OwnerChange, Ownership, Removed, StaticDefault, WriteDrain,
};

/// A VM's virtual disk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Disk {
    pub id: DiskId,
    /// `NAME:ID` once the disk has been [removed](Removed).
    pub name: String,
    pub size: u64,
    pub lineage: Lineage,
    /// These keep the disk out of the slots that were stalled when it was created, or grew.
    pub salts: LazyBox<Salts>,
    /// Over how many slots each 64 GiB are striped.
    pub stripe_width: u8,
    /// The layer that takes writes.
    pub top: LayerId,
    /// The latest generation, attached or not. Replicas refuse every earlier one.
    pub generation: Generation,
    /// The process that may write: the owner's gateway, or a node that runs the disk's background jobs.
    pub attachment: Option<GatewayProcess>,
    /// The generation that the latest attachment began. A snapshot begins another, and keeps the attachment.
    pub attached_in: Generation,
    /// The host that last attached it for a client.
    pub last_host: Option<GatewayId>,
    /// An attachment ended without quiescing, and no consistency check has finished since. The disk may
    /// therefore have orphan writes (unclean-disk rule).
    pub unclean: bool,
    /// How often a gateway has asked for the disk while it was attached.
    pub probes: u64,
    /// How many of those probes the owner has answered by confirming that it still has a client.
    pub probes_answered: u64,
    pub ownership: Ownership,
    /// When the ownership or the access last changed. A `KeyReport` must name this
    /// version.
    pub ownership_changed: Position,
    pub created: Position,
    /// In seconds since 1970.
    pub created_at: u64,
    /// When the disk was created, renamed or restored. Before that, its name may have meant another (command rule).
    pub named: Position,
    pub labels: Labels,
    pub removed: LazyBox<Option<Removed>>,
    /// When a client last came or came back, or the disk last went to another host (command rule).
    pub opened: Position,
    /// When an attachment of the disk last ended, or last ceased to protect it (command rule).
    pub closed: Position,
    /// Set only during a migration.
    pub drain: Option<Box<WriteDrain>>,
    pub last_owner_change: OwnerChange,
    pub history: LazyBox<History>,
    pub limits: LazyBox<Limits>,
    pub access: Access,
    /// Set while an import or a diff has been written only in part.
    pub unfinished: Option<Unfinished>,
    /// When the disk last may have lost data, unless an operator has acknowledged that since.
    #[serde(default, with = "paddock_types::added::in_format_4")]
    pub suspect_since: Option<Position>,
    /// The number of the first block that has failed for a floor or a bound, until an operator acknowledges the loss.
    #[serde(default, with = "paddock_types::added::in_format_4")]
    pub failing_block: Option<u64>,
    /// It never changes.
    #[serde(default, with = "paddock_types::added::in_format_4")]
    pub pool: PoolId,
    /// Unless the disk has only ever been a mirror's source, or is in none.
    #[serde(default, with = "paddock_types::added::in_format_4")]
    pub mirror: Option<Box<crate::MirrorMark>>,
    /// The hosts whose attachments have ended without their word. Each may be the only witness of its last writes, and
    /// may stay cut off for any time.
    #[serde(default, with = "paddock_types::added::in_format_4")]
    pub ousted_hosts: Vec<GatewayId>,
}

// Off by default, because the scheduler already shields a quiet disk, and a limit holds a disk back even on an idle
// cluster. It gains a fixed ceiling. Set one for a disk that must not take more than its share. The gain was not
// measured. See journal/fairness.md.
/// How fast a disk's gateway lets its requests start. By default there is no limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Limits {
    pub operations_per_second: Option<NonZeroU64>,
    pub bytes_per_second: Option<NonZeroU64>,
    /// The size of the token bucket: a disk saves what it does not use, up to this much time's worth, and may
    /// spend that at full speed.
    pub burst: Duration,
}

impl StaticDefault for Limits {
    fn static_default() -> &'static Self {
        &Self { operations_per_second: None, bytes_per_second: None, burst: Duration::ZERO }
    }
}

impl StaticDefault for Salts {
    fn static_default() -> &'static Self {
        Self::NONE
    }
}

impl Disk {
    /// Whether a snapshot with this layer has lost data.
    pub(crate) fn has_lost_data_in(&self, layer: LayerId) -> bool {
        self.history.snapshots.iter().any(|it| it.layer == layer && it.has_lost_data)
    }

    /// Bounds the slots that one event can bring into use, and so the time that it takes to apply.
    pub const MAX_BYTES: u64 = 64 << 40;
    pub const SECTOR_BYTES: u64 = 512;
    /// Bounds the layers that one read looks through.
    pub const MAX_SNAPSHOTS: usize = 256;
    /// Bounds the work of each event about the disk. Once all are reconciled, a hidden layer stays only where the chain
    /// forks, and there are no more forks than kept layers. So waiting always makes room.
    pub const MAX_SEALED_LAYERS: usize = 2 * Self::MAX_SNAPSHOTS;

    pub fn slot_of(&self, index: ObjectIndex) -> SlotId {
        self.stripes().slot_of(index)
    }

    /// In order, each once.
    pub fn slots(&self) -> Vec<SlotId> {
        self.stripes().slots(self.size)
    }

    /// Successive turns take each of its stripes in turn.
    pub fn slots_of_stripe(&self, turn: usize) -> impl Iterator<Item = SlotId> {
        self.stripes().slots_of_stripe(self.size, turn)
    }

    pub fn objects_in(&self, slot: SlotId) -> impl Iterator<Item = ObjectIndex> {
        self.stripes().objects_in(self.size, slot)
    }

    pub(crate) fn stripes(&self) -> Stripes<'_> {
        Stripes { lineage: self.lineage, width: self.stripe_width, salts: &self.salts, pool: self.pool }
    }

    /// This also voids the reports of the clients that had asked for the disk by its last name.
    pub fn give_name(&mut self, name: &str, now: Position) {
        (self.name, self.named, self.ownership_changed) = (name.into(), now, now);
    }
}

impl Catalogue {
    /// Whether nothing can have written the disk. A flattening, which needs no attachment, counts as a rewrite,
    /// but release 0.1.0 recorded none.
    pub fn is_unwritten(&self, disk: &Disk) -> bool {
        disk.generation == Generation::default()
            && disk.history.rewritten_at == Position(0)
            && self.layer(disk.top).is_some_and(|top| top.parent.is_none())
            && disk.unfinished.is_none()
    }
}

/// What was written to a disk between two snapshots.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layer {
    pub lineage: Lineage,
    /// The sealed layer that shows through where this one is unwritten. A clone's is of another lineage.
    pub parent: Option<LayerId>,
    /// The generation in which the layer's newest part became its disk's top layer. Every stamp in its older parts,
    /// in the layers below it and in a clone's base, is of an earlier generation.
    pub writable_since: Generation,
    /// Blocks of this generation and later were sealed because a gateway said that the replicas agree on
    /// them. A gateway may lie, and no node has compared the replicas yet (reconciliation rule).
    pub unreconciled_since: Option<Generation>,
    /// The entry that last gave the layer an alias, or zero.
    pub coalesced_at: Position,
    /// Who can have made the replicas disagree since they were last compared.
    pub writers: Writers,
}

/// The standalone gateways that have had the right to write a layer. Nodes are trusted, and do not count.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Writers {
    #[default]
    None,
    One(GatewayId),
    Several,
}

impl Writers {
    pub fn has_other_than(self, gateway: GatewayId) -> bool {
        self != Self::None && self != Self::One(gateway)
    }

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
            coalesced_at: Position(0),
            writers: Writers::None,
        }
    }
}

/// When a command took effect: in the log, and by its time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Moment {
    pub position: Position,
    pub time: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewDisk {
    pub name: String,
    pub size: u64,
    pub labels: Labels,
    /// `None` means the default pool.
    #[serde(default, with = "paddock_types::added::in_format_4")]
    pub pool: Option<String>,
}

/// The cost of creating a disk, in slots, beside that of counting it in its own.
const SLOTS_PER_NEW_DISK: usize = 128;

impl NewDisk {
    pub fn new(name: &str, size: u64) -> Self {
        Self { name: name.into(), size, labels: Labels::default(), pool: None }
    }

    /// The disk as the arguments of a command.
    pub fn in_words(&self) -> String {
        self.labels.in_words(with_option(
            format!("{} {}", self.name, self.size),
            "--pool",
            self.pool.as_deref(),
        ))
    }

    /// About how many slots creating the disk visits.
    pub fn work(&self) -> usize {
        SLOTS_PER_NEW_DISK + max_slots(self.size)
    }
}
