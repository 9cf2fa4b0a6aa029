//! What a read asks for.

use paddock_gateway_types::{Context, IoError};
use paddock_types::{BlockRange, DiskId, Generation, ObjectIndex};
use paddock_wire::Target;

/// What to read, and how carefully.
#[derive(Clone, Copy, Debug)]
pub struct ReadSpec {
    /// The disk for which the read is made. The target may be a layer of another disk, if this one is a
    /// clone.
    pub disk: DiskId,
    pub target: Target,
    pub index: ObjectIndex,
    pub range: BlockRange,
    pub wanted: Wanted,
    /// Only stamps of this generation and later ones matter, so a block with an earlier one may show as unwritten.
    pub since: Option<Generation>,
    pub read_level: ReadLevel,
    /// Whether the result may be the version beneath an orphan write, which it must then restamp.
    pub may_undo_orphans: bool,
    /// Stamps of earlier generations than this belong to sealed layers, and get no read repair.
    pub sealed_before: Generation,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wanted {
    Versions,
    Data,
    /// Data for a transfer, which copies a block with no good copy as a mark, and then deletes its source. So every
    /// replica and home drive must answer first, even one that is `Out`. The read fails while a copy is only unreadable, and the
    /// transfer tries again.
    Copy,
    /// The highest version that has a good copy on any replica, even beneath a mark.
    Beneath,
}

/// How a read guards against an orphan write on a replica that it has not heard (unclean-disk rule). It
/// matters only for a block whose winner is of an earlier generation, since a stamp of this one outranks any
/// such orphan.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadLevel {
    /// A read quorum is enough: the disk is clean or the layer is sealed, so there are no orphans.
    Quorum,
    /// Hear every replica. Failing that, write the winner again under a new stamp.
    All,
    /// As `All`, but wait for a replica that is late, until it counts as silent. A status uses this. It cannot write, and
    /// would have to report every block as changed.
    AllPatiently,
    /// Write the winner again under a new stamp in any case. The consistency check uses this on blocks that
    /// differ.
    Restamp,
    /// Hear every replica, however long that takes. A reconciliation uses this on blocks that differ.
    Every,
}

impl ReadSpec {
    /// A read of data, for which a quorum is enough.
    pub fn plain(
        cx: &Context,
        (disk, target): (DiskId, Target),
        index: ObjectIndex,
        range: BlockRange,
    ) -> Result<Self, IoError> {
        Ok(Self {
            disk,
            target,
            index,
            range,
            wanted: Wanted::Data,
            since: None,
            read_level: ReadLevel::Quorum,
            may_undo_orphans: false,
            sealed_before: cx.view.oldest_writable_generation(cx.view.disk(disk).ok_or(IoError::Fenced)?),
        })
    }
}

/// The target to name in a request for a reader of `disk`. A gateway may lose the right to read a base's disk between two
/// tries of one read, and must then ask for the base in its clone's name.
pub(super) fn target_now(cx: &Context, disk: DiskId, target: Target) -> Target {
    match target {
        Target::Sealed(layer) if cx.view.is_withheld(cx.me.gateway, layer) => {
            Target::Base { clone: disk, layer }
        }
        target => target,
    }
}

/// Whether another host may have left the replicas of the disk's sealed layers in disagreement. The disk then stays
/// unclean until they are reconciled (unclean-disk rule).
pub fn doubts_sealed_layers(cx: &Context, disk: DiskId) -> bool {
    let newest_sealed = cx.view.disk(disk).and_then(|disk| cx.view.chain(disk.top).nth(1));
    newest_sealed.is_some_and(|layer| cx.view.awaits_reconciliation(layer, cx.me.gateway))
}
