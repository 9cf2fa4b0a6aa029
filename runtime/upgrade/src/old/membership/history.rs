//! A disk's past: its layers, the snapshots that name them, and the background jobs that they need.

use std::collections::BTreeMap;

use crate::old::types::{Epoch, Generation, LayerId, Position};
use serde::Deserialize;

use crate::old::membership::{Exclusion, LeftOut};

#[derive(Clone, Default, PartialEq, Eq, Deserialize)]
pub(crate) struct History {
    /// Oldest first.
    pub(crate) snapshots: Vec<Snapshot>,
    /// The layers of the disk's lineage, except the top one. A layer that no snapshot names is *hidden*, and
    /// will be coalesced with its neighbour or deleted.
    pub(crate) sealed: Vec<LayerId>,
    /// The name of a snapshot that waits for the disk to be quiesced and clean (unclean-disk rule).
    pub(crate) pending: Option<String>,
    /// The disk is to stop depending on the snapshot that it was cloned from.
    pub(crate) flattening: bool,
    /// The top layer lies on a hidden one. Only a sealed layer can be coalesced, so the two first swap
    /// places: the hidden layer becomes the top again, and the old top is sealed and copied into it.
    pub(crate) reopening: bool,
    /// A coalesce or a flattening. Either may wait for long, so the two jobs below run beside it.
    pub(crate) transfer: Option<Transfer>,
    /// The reconciliation of the oldest layer that needs one.
    pub(crate) reconciliation: Option<Transfer>,
    /// The inspection of one layer in `left_out`. It waits for replicas, so nothing may wait behind it.
    pub(crate) inspection: Option<Transfer>,
    pub(crate) left_out: BTreeMap<LayerId, LeftOut>,
    /// When the disk was rolled back, for as long as what it went back to rests on a gateway's word. Until then
    /// the disk is read like a clone of that snapshot (reconciliation rule).
    pub(crate) rolled_back: Option<Generation>,
    /// Set only while the disk is unclean.
    pub(crate) exclusion: Option<Exclusion>,
    /// When a coalesce into the top layer last ended. A check that began earlier excludes nobody: it may have found a
    /// block in that coalesce's source, on a replica that has missed the copy (unclean-disk rule).
    pub(crate) coalesced_at: Epoch,
    /// When a consistency check, a reconciliation or an inspection last ended. A drive that was not in use then may have
    /// a write that it has ruled out (rejoin rule).
    pub(crate) compared_at: Epoch,
    /// The entry that last made the disk larger.
    pub(crate) grown_at: Position,
}

#[derive(Clone, PartialEq, Eq, Deserialize)]
pub(crate) struct Snapshot {
    pub(crate) id: SnapshotId,
    pub(crate) name: String,
    /// The snapshot's layer. It changes when layers are coalesced, but the data that the snapshot shows never
    /// does.
    pub(crate) layer: LayerId,
    pub(crate) size: u64,
    /// Every stamp in the snapshot is of an earlier generation, and every later write of this one or a later.
    pub(crate) sealed: Generation,
    /// An accepted loss may have changed its blocks, without giving them new stamps. A copy that was made of it
    /// earlier is therefore no base for an incremental backup.
    pub(crate) has_lost_data: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub(crate) struct SnapshotId(pub(crate) u64);

/// A background job in which a node copies blocks, with their stamps, into a layer: a coalesce, a flattening,
/// a reconciliation or an inspection.
///
/// A read takes the highest stamp in a chain, so no reader can tell how far a transfer has come.
#[derive(Clone, Copy, PartialEq, Eq, Deserialize)]
pub(crate) struct Transfer {
    pub(crate) from: TransferSource,
    pub(crate) into: LayerId,
    /// Tells this transfer from an earlier one between the same layers.
    pub(crate) since: Generation,
}

/// What a transfer copies.
#[derive(Clone, Copy, PartialEq, Eq, Deserialize)]
pub(crate) enum TransferSource {
    /// A coalesce: one layer of the same lineage, by itself.
    Layer(LayerId),
    /// A flattening: all that the snapshot under a clone shows.
    Base(LayerId),
    /// A reconciliation: the layer's own replicas, which are compared and made to agree (reconciliation
    /// rule).
    Replicas(LayerId),
    /// An inspection: the replicas that the layer's reconciliation [left out](LeftOut). Whatever only they have
    /// is outranked.
    LeftOut(LayerId),
}

impl TransferSource {
    /// Whether the transfer compares a layer's replicas, and so changes no chain.
    pub(crate) fn is_comparison(self) -> bool {
        matches!(self, Self::Replicas(_) | Self::LeftOut(_))
    }
}

impl History {
    pub(crate) fn snapshot(&self, id: SnapshotId) -> Option<&Snapshot> {
        self.snapshots.iter().find(|snapshot| snapshot.id == id)
    }

    pub(crate) fn snapshot_named(&self, name: &str) -> Option<&Snapshot> {
        self.snapshots.iter().find(|snapshot| snapshot.name == name)
    }

    /// Whether the top layer is to be sealed, as soon as the disk is quiesced and clean.
    pub(crate) fn needs_seal(&self) -> bool {
        self.pending.is_some() || self.reopening
    }

    /// The layer that is being coalesced into this one.
    pub(crate) fn coalesced_into(&self, layer: LayerId) -> Option<LayerId> {
        match self.transfer? {
            Transfer { from: TransferSource::Layer(from), into, .. } if into == layer => Some(from),
            _ => None,
        }
    }

    /// Whether a seal, a transfer or the end of an exclusion is outstanding.
    pub(crate) fn needs_background_job(&self) -> bool {
        self.needs_seal() || self.transfers().next().is_some() || self.exclusion.is_some()
    }

    /// The transfers that are under way.
    pub(crate) fn transfers(&self) -> impl Iterator<Item = Transfer> + use<> {
        [self.transfer, self.reconciliation, self.inspection].into_iter().flatten()
    }
}
