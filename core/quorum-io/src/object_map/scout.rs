//! The first piece that a long block status or discard has in a slot *scouts*: it lists that slot in each lineage, so
//! that the pieces after it can be skipped.

use std::task::{Poll, ready};

use paddock_gateway_types::Context;
use paddock_types::ObjectIndex;
use paddock_wire::Target;

use super::coverage::Coverage;
use super::lineage::LineageMap;
use crate::quorum::chain::list_lineage;
use crate::quorum::listing::Listing;
use crate::quorum::state::QuorumIo;
use crate::quorum::tracker::OperationId;
use crate::quorum::tracker::Turn;

#[derive(Debug)]
pub(crate) struct Scout {
    pub coverage: Coverage,
    pub listing: Option<Listing>,
    /// How many lineages are done.
    depth: usize,
}

impl Scout {
    pub(crate) fn new(coverage: Coverage) -> Self {
        Self { coverage, listing: None, depth: 0 }
    }

    /// Lists the slots of this object, as far as that is possible now.
    pub(crate) fn advance(
        &mut self,
        cx: &mut Context,
        io: &mut QuorumIo,
        caller: (OperationId, Turn),
        index: ObjectIndex,
    ) -> Poll<()> {
        while let Some(map) = self.coverage.lineages().nth(self.depth) {
            if let Some(listing) = &mut self.listing {
                ready!(map.get().list(cx, &mut io.tracker, listing, &mut io.object_maps.bytes));
            }
            self.listing = self.next_listing(cx, &map.get(), caller, index);
            self.depth += usize::from(self.listing.is_none());
        }
        Poll::Ready(())
    }

    fn next_listing(
        &self,
        cx: &Context,
        map: &LineageMap,
        caller: (OperationId, Turn),
        index: ObjectIndex,
    ) -> Option<Listing> {
        let (Coverage { io_target, since, .. }, from) = (&self.coverage, map.unlisted(cx.now, index)?);
        let token = io_target.fencing_token().filter(|_| self.depth == 0);
        let target = token.map_or(Target::Sealed(map.layer), Target::Disk);
        let listing = list_lineage(cx, caller, (io_target.disk(), target), (map.layer, index), from).ok()?;
        Some(listing.since(*since))
    }
}
