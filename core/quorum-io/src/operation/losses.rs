//! What an operation does about the blocks that it has found without a good copy (floor rule).

use std::task::Poll;

use paddock_gateway_types::{Context, IoError};
use paddock_membership::{Event, FAILING_BLOCKS, Floor};
use paddock_types::{BLOCK_BYTES, Blocks, Version};

use super::Operation;
use super::piece::Purpose;
use super::target::IoTarget;
use crate::quorum::resolver::{ReadRepair, ReadResult};
use crate::quorum::spec::ReadLevel;
use crate::quorum::state::QuorumIo;
use crate::{filter, floors};

/// Damage that a quorum has is logged only so that status names it. That must not crowd the floors which reads need, but
/// has room beyond those that short stalls leave behind.
const MAX_FLOORS_FOR_STATUS: usize = Floor::MAX_IN_A_LAYER * 15 / 16;

impl Operation {
    /// Keeps later reads from returning older data for the damaged blocks. On an unclean disk, or one that another
    /// gateway is writing, a damaged version may be an orphan write, which the older data would rightly outlast.
    pub(super) fn note_loss(&self, cx: &Context, io: &mut QuorumIo, found: &Blocks) -> Result<(), IoError> {
        let (_, layer) = self.io_target.resolve(&cx.view)?;
        let is_acknowledged = match self.io_target {
            IoTarget::Disk(_) => {
                matches!(self.piece.purpose, Purpose::Read) && self.read_level == ReadLevel::Quorum
            }
            IoTarget::Unattached(_) => false,
            IoTarget::Snapshot { .. } => true,
        };
        if is_acknowledged && io.floors.note_damage(cx, layer, self.piece.index, found) {
            tracing::error!(
                disk = cx.view.disk(self.io_target.disk()).map(|disk| &disk.name),
                offset = self.piece.index.offset() + u64::from(self.piece.range.start) * BLOCK_BYTES as u64,
                "a read fails, since no replica has a good copy of a block's last write; \
                 `paddock disk recover` goes back to older data"
            );
        }
        Ok(())
    }

    /// Proposes the floors of the damaged blocks, and a block for status to name. It is ready once the view has them, so that they outlast this process.
    pub(super) fn log_floors(&self, cx: &mut Context, found: &ReadResult) -> Poll<()> {
        let (IoTarget::Disk(token), Ok((_, top))) = (self.io_target, self.io_target.resolve(&cx.view)) else {
            return Poll::Ready(());
        };
        let is_below_floor = |it: Version| it == filter::missing(it.stamp);
        let is_lost = |it: Version| match self.piece.purpose {
            Purpose::Read if self.read_level == ReadLevel::Quorum => it.is_damaged(),
            Purpose::Read => is_below_floor(it),
            Purpose::CheckFloors { through } => is_below_floor(it) && it.stamp <= through,
            _ => false,
        };
        let logged = Vec::from_iter(cx.view.logged_floors(top));
        let (mut repairs, mut new) = (found.repairs.iter(), Vec::new());
        for (blocks, version) in floors::runs(self.piece.index, &found.blocks) {
            let lone =
                blocks.clone().zip(&mut repairs).filter(|(_, it)| **it == ReadRepair::WriteBack).count();
            let is_wanted =
                lone > 0 || is_below_floor(version) || logged.len() + new.len() < MAX_FLOORS_FOR_STATUS;
            // The log has the bound already, and a spoilt base could take all the room for floors.
            let is_wanted = is_wanted && version != filter::LATE_IN_BASE;
            // Only a node that lies can have made such a stamp. The state refuses its floor, so the read would never end.
            let is_wanted = is_wanted && version.stamp.generation <= token.generation;
            let floor = Floor { blocks, stamp: version.stamp };
            if is_lost(version) && is_wanted && !logged.iter().any(|it| it.covers(&floor)) {
                new.push(floor);
            }
        }
        // No drive has a damaged copy of such a block to report.
        let unlisted =
            floors::runs(self.piece.index, &found.blocks).find(|&(_, it)| is_lost(it) && is_below_floor(it));
        let is_unnamed = cx.view.has(FAILING_BLOCKS)
            && cx.view.disk(token.disk).is_some_and(|it| it.failing_block.is_none());
        let unnamed = unlisted.filter(|_| is_unnamed).map(|(blocks, _)| blocks.start);
        if let Some(block) = unnamed {
            cx.propose(Event::BlockFails { disk: token.disk, generation: token.generation, block });
        }
        if new.is_empty() && unnamed.is_none() {
            return Poll::Ready(());
        }
        new.truncate(Floor::MAX_IN_A_LAYER);
        for event in floors::events(token, &new) {
            cx.propose(event);
        }
        Poll::Pending
    }
}
