//! Keeps a forced quorum from giving up, unnoticed, an entry on which an answer has relied (voter-recovery rule).
//!
//! A read that relies on an exclusion (unclean-disk rule) leaves no trace on the replicas. If the log then lost that entry, the orphan
//! write which it ruled out would show. So a replica answers such a read only once its store has recorded the entry.
//! A store that has recorded an entry which the log has not had is untrusted (voter-recovery rule).
//!
//! The same goes for a reconciliation that has left a replica out, and for what a gateway may have hidden there.
//!
//! It also goes for each entry that changes where writes go. A removed snapshot would come back, and show later data
//! (sealed-layer rule). Writes to a new layer, beyond a disk's old end or to new replicas would vanish.

use std::mem;

use paddock_membership::{Disk, Era, State, Writers};
use paddock_types::{Epoch, Generation, LayerId, Peer, Position, SlotId};

use crate::fencing::Blocked;

/// How far the store has recorded the log, and how far requests need it to.
#[derive(Debug, Default)]
pub(crate) struct Reliance {
    recorded: Position,
    recorded_epoch: Epoch,
    /// The last recorded epoch on which a consistency check has relied.
    checked_epoch: Epoch,
    wanted: Position,
}

impl Reliance {
    /// Whether a read of the disk's top layer may be served, whose sender has applied the log up to `sender`.
    pub(crate) fn check(
        &mut self,
        state: &State,
        disk: &Disk,
        slot: SlotId,
        sender: Position,
    ) -> Result<(), Blocked> {
        if !disk.unclean {
            return Ok(());
        }
        let excluded = state.excluded_copy_of(disk, slot);
        // An exclusion begins without a new epoch, so the sender may know of one that this node does not.
        let is_excluded_already = excluded.as_ref().is_some_and(|it| it.generations.end == disk.generation);
        let is_absent = |node| !state.is_present(node);
        if sender > state.position()
            && !is_excluded_already
            && state.slot(slot).is_some_and(|slot| slot.holders().any(is_absent))
        {
            return Err(Blocked::Behind);
        }
        excluded.and(disk.history.exclusion.as_ref()).map_or(Ok(()), |it| self.require(it.logged_at))
    }

    /// The same for a read of a snapshot, or of a disk that was rolled back to one, through these layers.
    pub(crate) fn check_snapshot(
        &mut self,
        state: &State,
        (disk, layers): (&Disk, &[LayerId]),
        slot: SlotId,
        sender: Position,
    ) -> Result<(), Blocked> {
        // A reconciliation ends without a new epoch too.
        let is_outsider = |transfer| state.outsiders(transfer, slot).next().is_some();
        if state.position() < sender && disk.history.reconciliation.is_some_and(is_outsider) {
            return Err(Blocked::Behind);
        }
        let relied_on = disk.history.left_out.iter().filter(|&(&layer, left_out)| {
            left_out.writers != Writers::None
                && layers.contains(&layer)
                && state.left_out(layer, slot).is_some()
        });
        relied_on.map(|(_, left_out)| left_out.logged_at).max().map_or(Ok(()), |it| self.require(it))
    }

    /// Whether a consistency check may be told the slot's digests. It may go on to exclude an absent replica, so this
    /// store must first have recorded that one's departure. A drive without that record is then known to be old.
    ///
    /// The voters log the exclusion only once they have heard of the record. Returns whether to tell them now.
    pub(crate) fn check_digests(&mut self, state: &State, slot: SlotId) -> Result<bool, Blocked> {
        let mut replicas = state.slot(slot).into_iter().flat_map(|slot| slot.holders());
        if replicas.all(|node| state.is_present(node)) {
            return Ok(false);
        }
        if self.recorded_epoch < state.last_departure() {
            self.wanted = self.wanted.max(state.position());
            return Err(Blocked::AwaitsRecord);
        }
        Ok(mem::replace(&mut self.checked_epoch, self.recorded_epoch) < self.recorded_epoch)
    }

    pub(crate) fn recorded_epoch(&self) -> Epoch {
        self.recorded_epoch
    }

    /// Whether a consistency check has relied on the last recorded epoch.
    pub(crate) fn is_record_awaited(&self) -> bool {
        self.checked_epoch == self.recorded_epoch && self.checked_epoch != Epoch::default()
    }

    /// Whether a gateway's write may be stored in one of the disk's layers. A disk whose creation is given up vanishes
    /// with all its writes, which needs no record.
    pub(crate) fn check_write(&mut self, state: &State, disk: &Disk, layer: LayerId) -> Result<(), Blocked> {
        let (_, top_since) = Era::and_position(state.oldest_writable_generation(disk));
        let changed_at = top_since.max(disk.history.grown_at);
        if layer == disk.top && changed_at > disk.created {
            self.require(changed_at)?;
        }
        self.check_overwrite(state, disk, layer)
    }

    /// Whether anything may be stored in the layer, by a resync too, if a snapshot may once have shown it.
    pub(crate) fn check_overwrite(
        &mut self,
        state: &State,
        disk: &Disk,
        layer: LayerId,
    ) -> Result<(), Blocked> {
        let coalesced = disk.history.transfer.filter(|_| disk.history.coalesced_into(layer).is_some());
        let reopened =
            state.layer(layer).filter(|it| layer == disk.top && it.sealed_at != Generation::default());
        let since = reopened.map(|it| it.writable_since).or(coalesced.map(|it| it.since));
        since.map_or(Ok(()), |since| self.require(Era::and_position(since).1))
    }

    /// Whether the slot's incoming replica may resync from this one. After two handovers, a write need be on none of
    /// the replicas that a forced quorum goes back to. One of those is a source of the second backfill.
    pub(crate) fn check_backfill(&mut self, state: &State, slot: SlotId, asker: Peer) -> Result<(), Blocked> {
        let moving = state.slot(slot).and_then(|slot| slot.moving);
        if moving
            .is_some_and(|it| Some(asker) == it.incoming().map(Peer::Node) && self.recorded_epoch < it.epoch)
        {
            self.wanted = self.wanted.max(state.position());
            return Err(Blocked::AwaitsRecord);
        }
        Ok(())
    }

    /// Whether the store has recorded this entry. If not, it is asked to.
    fn require(&mut self, entry: Position) -> Result<(), Blocked> {
        self.wanted = self.wanted.max(entry);
        if entry > self.recorded { Err(Blocked::AwaitsRecord) } else { Ok(()) }
    }

    /// Whether a request waits for a record.
    pub(crate) fn is_wanted(&self) -> bool {
        self.wanted > self.recorded
    }

    /// The store has durably recorded the log up to this position, which is in this epoch.
    pub(crate) fn recorded(&mut self, position: Position, epoch: Epoch) {
        self.recorded_epoch = self.recorded_epoch.max(epoch);
        self.recorded = self.recorded.max(position);
    }
}
