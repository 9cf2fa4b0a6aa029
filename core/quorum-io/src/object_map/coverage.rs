//! Which objects a block status or a discard may skip.

use paddock_gateway_types::Context;
use paddock_types::{BlockRange, Generation, ObjectIndex};

use super::{Scope, SharedMap, Stack};
use crate::floors::Place;
use crate::operation::target::IoTarget;
use crate::quorum::state::QuorumIo;

/// The maps of all that a block status or a discard looks at.
#[derive(Debug)]
pub struct Coverage {
    pub(super) io_target: IoTarget,
    pub(super) since: Option<Generation>,
    own: Stack,
    /// `None` also where only changes matter, since a base is older than any snapshot of its clone.
    bases: Option<Stack>,
}

impl Coverage {
    /// `None` for a disk that another gateway may be writing.
    pub fn of(
        cx: &Context,
        io: &mut QuorumIo,
        io_target: IoTarget,
        since: Option<Generation>,
    ) -> Option<Self> {
        let generation = match io_target {
            IoTarget::Disk(token) => Some(token.generation),
            IoTarget::Snapshot { .. } => None,
            IoTarget::Unattached(_) => return None,
        };
        let (_, layer) = io_target.resolve(&cx.view).ok()?;
        let own = io.object_maps.stack(&cx.view, layer, Scope::Chain { generation, since });
        let base = cx.view.base(layer).filter(|_| since.is_none());
        Some(Self { io_target, since, own, bases: base.map(|base| io.object_maps.of_bases(&cx.view, base)) })
    }

    /// Whether the object is sure to read as zeroes, or with `since` to be unchanged.
    pub fn lacks(&self, cx: &Context, io: &QuorumIo, index: ObjectIndex) -> bool {
        let is_touched =
            self.io_target.fencing_token().is_some_and(|it| io.object_maps.is_touched(it.disk, index));
        let has_floor = |layer| {
            io.floors.has_any(&cx.view, Place { layer, index, range: BlockRange::OBJECT, since: self.since })
        };
        !is_touched
            && self.lineages().map(SharedMap::get).all(|map| map.lacks(index) && !has_floor(map.layer))
    }

    pub(super) fn lineages(&self) -> impl Iterator<Item = &SharedMap> {
        self.own.iter().chain(self.bases.as_deref().unwrap_or_default())
    }
}
