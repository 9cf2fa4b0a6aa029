//! Marks the disks that may have lost data, until an operator acknowledges that (no-silent-loss rule).
//!
//! A block that has gone back reads like any other. So gateways give a marked disk to no new client, and whatever is made
//! from the disk gets the mark too.

use std::collections::BTreeSet;

use paddock_state_base::{Feature, Format, Outcome, require};
use paddock_topology::{RECORDED_LOSSES, SIGNED_WATERMARKS};
use paddock_types::{BLOCK_BYTES, DiskId, GatewayId, Generation, LayerId, Position};

use super::Change;
use crate::{Bound, Disk};

/// A mark voids the reports of clients that are on their way, and passes through copies.
pub const BINDING_MARKS: Feature = Feature::since(Format::FIFTH);

impl Change<'_> {
    pub fn suspect_loss(&mut self, id: DiskId) {
        if !self.state.has(RECORDED_LOSSES) || self.state.disk(id).is_none() {
            return;
        }
        let now = self.state.position;
        self.disk_mut(id).suspect_since = Some(now);
        if self.state.has(BINDING_MARKS) {
            self.disk_mut(id).history.marked_at = now;
            for clone in self.disk_mut(id).history.pending_clones.clone() {
                self.suspect_loss(clone);
            }
        }
    }

    /// Marks the disk on a host's word. A host that has lost the disk is believed once, or a hostile one could keep the
    /// disk's guest from starting however often the operator acknowledged the loss.
    pub fn suspect_loss_on_word_of(&mut self, id: DiskId, host: GatewayId) {
        self.suspect_loss(id);
        if self.state.has(BINDING_MARKS) {
            self.disk_mut(id).ousted_hosts.retain(|&it| it != host);
        }
    }

    /// Marks each disk that reads a base into which an earlier release may have let its origin's later writes, when it
    /// accepted a loss (bound rule). To apply the guesses themselves would give running guests errors.
    pub fn suspect_clones_of_unbounded_bases(&mut self) {
        let state = &*self.state;
        let origins = state.disks().filter(|it| it.history.rewritten_at != Position::default());
        let bases =
            BTreeSet::from_iter(origins.flat_map(|it| state.guessed_bounds(it)).filter_map(|guess| {
                if let Bound::GuessedSeal(layer, _) = guess { state.resolve_layer(layer) } else { None }
            }));
        let is_base_of = |disk: &Disk, layer: LayerId| {
            bases.contains(&layer) && state.layer(layer).is_some_and(|it| it.lineage != disk.lineage)
        };
        let clones =
            state.disks().filter(|disk| state.all_layers_under(disk.top).any(|it| is_base_of(disk, it)));
        for clone in Vec::from_iter(clones.map(|it| it.id)) {
            self.suspect_loss(clone);
        }
    }

    /// Call it before the disk's attachment ends without its gateway's word.
    pub(super) fn note_ousted_host(&mut self, id: DiskId) {
        let disk = self.state.disk(id).filter(|_| self.state.has(SIGNED_WATERMARKS));
        let new = disk.and_then(|disk| disk.attachment.filter(|it| !disk.ousted_hosts.contains(&it.gateway)));
        if let Some(attachment) = new {
            self.disk_mut(id).ousted_hosts.push(attachment.gateway);
        }
    }

    /// The disk's gateway has failed a block of which no drive has a damaged copy to report.
    pub fn block_fails(&mut self, id: DiskId, generation: Generation, block: u64) -> Outcome {
        self.state.check_attached(id, generation)?;
        let disk = self.disk_mut(id);
        require(disk.failing_block.is_none())?;
        disk.failing_block = Some(block.min(disk.size / BLOCK_BYTES as u64));
        self.suspect_loss(id);
        Ok(())
    }

    /// `None` stands for every disk.
    pub(super) fn acknowledge_loss(&mut self, disk: Option<DiskId>) {
        for id in Vec::from_iter(self.state.suspect_disks(disk).map(|disk| disk.id)) {
            let disk = self.disk_mut(id);
            (disk.suspect_since, disk.failing_block) = (None, None);
        }
    }
}
