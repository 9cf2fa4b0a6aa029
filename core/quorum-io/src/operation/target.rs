//! What an operation reads or writes, and by what right.

use std::iter;

use paddock_gateway_types::{Context, IoError};
use paddock_membership::{Excerpt, SnapshotId};
use paddock_types::{DiskId, LayerId};
use paddock_wire::{FencingToken, Target};

/// This stays the same while epochs change. [`IoTarget::resolve`] turns it into what a request names.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IoTarget {
    /// A disk that is attached here.
    Disk(FencingToken),
    /// A disk that a key of this host is attached to, and that this process has not attached. A migration's target
    /// reads it under its owner's generation, and does not write it. So does a host that may only read.
    Unattached(FencingToken),
    Snapshot {
        disk: DiskId,
        id: SnapshotId,
    },
}

impl IoTarget {
    pub fn fencing_token(self) -> Option<FencingToken> {
        match self {
            Self::Disk(token) | Self::Unattached(token) => Some(token),
            Self::Snapshot { .. } => None,
        }
    }

    pub fn disk(self) -> DiskId {
        match self {
            Self::Disk(FencingToken { disk, .. })
            | Self::Unattached(FencingToken { disk, .. })
            | Self::Snapshot { disk, .. } => disk,
        }
    }

    /// Whether this is a snapshot that the gateway may no longer read. No generation fences a snapshot's
    /// readers, so the gateway must notice that by itself, or the replicas would refuse the read for ever.
    pub(crate) fn is_withheld(self, cx: &Context) -> bool {
        let Self::Snapshot { disk, .. } = self else { return false };
        cx.view.disk(disk).is_some_and(|disk| !cx.view.may_read_a_snapshot(cx.me.gateway, disk))
    }

    /// What to ask the replicas for, and the layer that this means. Both can change with a revision.
    pub(crate) fn resolve(self, state: &Excerpt) -> Result<(Target, LayerId), IoError> {
        let disk = state.disk(self.disk()).ok_or(IoError::Fenced)?;
        match self {
            Self::Disk(token) | Self::Unattached(token) => Ok((Target::Disk(token), disk.top)),
            Self::Snapshot { id, .. } => {
                let layer = disk.history.snapshot(id).ok_or(IoError::Fenced)?.layer;
                Ok((Target::Sealed(layer), layer))
            }
        }
    }

    /// Whether a read asks for the same layers in both states, under the same revisions, down to the last base.
    pub fn reads_alike(self, [earlier, later]: [&Excerpt; 2]) -> bool {
        let terms = |state: &Excerpt| {
            let base_of =
                |&(_, layer): &(Target, LayerId)| state.base(layer).map(|base| (Target::Sealed(base), base));
            let targets = iter::successors(self.resolve(state).ok(), base_of);
            Vec::from_iter(targets.map(|(target, layer)| (layer, target.revision_in(state))))
        };
        terms(earlier) == terms(later)
    }

    pub fn size(self, state: &Excerpt) -> Option<u64> {
        let disk = state.disk(self.disk())?;
        match self {
            Self::Disk(_) | Self::Unattached(_) => Some(disk.size),
            Self::Snapshot { id, .. } => disk.history.snapshot(id).map(|snapshot| snapshot.size),
        }
    }
}
