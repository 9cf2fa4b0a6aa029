//! A disk's past: its layers, the snapshots that name them, and the background jobs that they need.

use std::sync::LazyLock;

use paddock_state_base::SnapshotId;
use paddock_types::{DiskId, Generation, LayerId, Position};
use serde::{Deserialize, Serialize};

use crate::{GroupMember, Moment, StaticDefault};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    /// Oldest first.
    pub snapshots: Vec<Snapshot>,
    /// The layers of the disk's lineage, except the top one. A layer that no snapshot names and no clone lies on
    /// is *hidden*, and will be coalesced with its neighbour or deleted.
    pub sealed: Vec<LayerId>,
    /// The name of a snapshot that waits for the disk to be quiesced and clean (unclean-disk rule).
    pub pending: Option<String>,
    /// When that snapshot was asked for.
    pub requested: Moment,
    /// Set if that snapshot is to be taken together with those of other disks.
    pub group: Option<GroupMember>,
    /// The clones that wait, like a pending snapshot, to get the disk's present contents.
    pub pending_clones: Vec<DiskId>,
    /// While the disk has this top layer and this generation, nobody can have written that layer.
    pub(crate) untouched: Option<(LayerId, Generation)>,
    /// The disk is to stop depending on the snapshot that it was cloned from.
    pub flattening: bool,
    /// The flattening. It may wait for long, so a reconciliation runs beside it.
    pub transfer: Option<Transfer>,
    /// The reconciliation of the oldest layer that needs one.
    pub reconciliation: Option<Transfer>,
    /// When the disk was rolled back or lost data, for as long as the sealed layers that it had then are unreconciled. Until then
    /// the disk is read like a clone of that snapshot (reconciliation rule).
    pub rolled_back: Option<Generation>,
    /// The entry that last removed a snapshot or a layer of the disk, or changed what a layer shows (fencing rule).
    pub revision: Position,
    /// The latest revision that matters to a read of the disk itself: the end of a flattening, or an accepted loss.
    /// After either, readers rely on what nodes have written.
    pub rewritten_at: Position,
    /// The highest id that a layer of the disk has had, unless it has had only one.
    pub last_layer: Option<LayerId>,
    /// The entry that last made the disk larger.
    pub grown_at: Position,
    /// The latest recovery that an operator has asked for.
    pub recovery: Option<DiskRecovery>,
    /// The entry that last accepted a loss of the disk's data. A later flattening would hide that in `rewritten_at`.
    #[serde(default, with = "paddock_types::added::in_format_4")]
    pub loss_accepted_at: Position,
    /// The entry that last gave the disk [its mark](crate::Disk::suspect_since), even if that has been acknowledged.
    #[serde(default, with = "paddock_types::added")]
    pub marked_at: Position,
    /// The pending snapshot is a step of an import, which has more to write.
    #[serde(default, with = "paddock_types::added")]
    pub(crate) import_goes_on: bool,
}

/// See `Command::Recover`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskRecovery {
    pub asked_at: Position,
    pub outcome: Option<Recovered>,
    /// It also takes the blocks that only a [guess](crate::Bound::is_guess) excludes, which may be later data.
    #[serde(default, with = "paddock_types::added::in_format_4")]
    pub takes_doubtful: bool,
}

/// What became of a disk's lost blocks, in numbers of blocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recovered {
    /// They have older data again.
    pub restored: u64,
    /// They had no data before their lost version, as far as any replica knows.
    pub zeroed: u64,
    /// They are still lost, because every replica's older data was overwritten or is damaged too.
    pub left: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snapshot {
    pub id: SnapshotId,
    pub name: String,
    /// The snapshot's layer. It changes when layers are coalesced, but the data that the snapshot shows never
    /// does.
    pub layer: LayerId,
    pub size: u64,
    /// Every stamp in the snapshot is of an earlier generation, and every later write of this one or a later.
    pub sealed: Generation,
    pub requested: Moment,
    /// An accepted loss may have changed its blocks, without giving them new stamps. A copy that was made of it
    /// earlier is therefore no base for an incremental backup.
    pub has_lost_data: bool,
    /// Of its contents, once a copy has worked that out. A diff names its base by this, and so need not read it.
    pub checksum: Option<[u8; 16]>,
    /// An operator vouches for all its readers.
    #[serde(default, with = "paddock_types::added::in_format_4")]
    pub is_vouched_for: bool,
}

/// A background job in which a node copies blocks, with their stamps, into a layer: a flattening or a reconciliation.
///
/// A read takes the highest stamp in a chain, so no reader can tell how far a transfer has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Transfer {
    pub from: TransferSource,
    pub into: LayerId,
    /// Tells this transfer from an earlier one between the same layers.
    pub since: Generation,
}

impl Transfer {
    /// The generation in the fencing token of the transfer's writes. A transfer does not depend on who has
    /// the disk attached, so the disk's own generation would only interrupt it. No stamp that a
    /// flattening copies is later than this.
    pub fn generation(self) -> Generation {
        self.since
    }
}

/// What a transfer copies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TransferSource {
    /// A flattening: all that the snapshot under a clone shows.
    Base(LayerId),
    /// A reconciliation: the layer's own replicas, which are compared and made to agree (reconciliation
    /// rule).
    Replicas(LayerId),
}

impl TransferSource {
    /// A reconciliation copies within its layer, and so changes no chain.
    pub fn is_reconciliation(self) -> bool {
        matches!(self, Self::Replicas(_))
    }
}

impl StaticDefault for History {
    fn static_default() -> &'static Self {
        static NONE: LazyLock<History> = LazyLock::new(History::default);
        &NONE
    }
}

impl History {
    pub fn snapshot(&self, id: SnapshotId) -> Option<&Snapshot> {
        self.snapshots.iter().find(|snapshot| snapshot.id == id)
    }

    pub fn snapshot_named(&self, name: &str) -> Option<&Snapshot> {
        self.snapshots.iter().find(|snapshot| snapshot.name == name)
    }

    /// Whether a sealed layer is no snapshot's.
    pub fn has_unnamed_layers(&self) -> bool {
        self.sealed.len() > self.snapshots.len()
    }

    /// Whether the top layer is to be sealed, as soon as the disk is quiesced and clean.
    pub fn needs_seal(&self) -> bool {
        self.pending.is_some() || !self.pending_clones.is_empty()
    }

    /// Whether a seal or a transfer is outstanding.
    pub fn needs_background_job(&self) -> bool {
        self.needs_attachment() || self.transfers().next().is_some()
    }

    /// When the recovery was asked for that has yet to end.
    pub fn pending_recovery(&self) -> Option<Position> {
        self.recovery.filter(|it| it.outcome.is_none()).map(|it| it.asked_at)
    }

    /// Whether there is work that only an attached gateway can do, be the disk clean or not.
    pub fn needs_attachment(&self) -> bool {
        self.needs_seal() || self.pending_recovery().is_some()
    }

    /// The transfers that are under way.
    pub fn transfers(&self) -> impl Iterator<Item = Transfer> + use<> {
        [self.transfer, self.reconciliation].into_iter().flatten()
    }
}
