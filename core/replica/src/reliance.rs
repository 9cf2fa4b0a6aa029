//! Keeps a forced quorum from giving up, unnoticed, an entry on which an answer has relied (voter-recovery rule).
//!
//! A read that does without a drive that was levelled away, or has handed its seat over, leaves no trace on the replicas.
//! If the log then lost that entry, the drive's orphan writes would show.
//! So a replica answers such a read only once its store has recorded the entry.
//! A store that has recorded an entry which the log has not had loses its seats (voter-recovery rule).
//!
//! The same goes for each entry that changes where writes go. A removed snapshot would come back, and show later data
//! (sealed-layer rule). Writes to a new layer, under a new name, beyond a disk's old end or to new replicas would vanish.
//! And if old voters undid an attachment unnoticed, later ones would get lower generations, and their writes would lose.

use std::collections::BTreeMap;

use paddock_membership::{Disk, Era, Move, Slot, State};
use paddock_types::{DriveId, Epoch, LayerId, Peer, Position, SlotId};
use paddock_wire::WriteKind;

use crate::fencing::Blocked;

/// How far the store has recorded the log, and how far requests need it to.
#[derive(Debug, Default)]
pub(crate) struct Reliance {
    recorded: Position,
    recorded_epoch: Epoch,
    wanted: Position,
    /// The slots in which a seat has gone to another drive since the last record, and an entry that shows that.
    handovers: BTreeMap<SlotId, Position>,
}

impl Reliance {
    /// Call this for each view that begins an epoch. The fill's sources have all seen it open, or have rejoined since.
    pub(crate) fn note_handovers(&mut self, me: DriveId, earlier: &State, state: &State) {
        for (id, _) in earlier.moves_of(me).filter(|(_, moving)| moving.incoming().is_some()) {
            let now = state.slot(id);
            let is_holder = |drive| now.is_some_and(|slot| slot.is_holder(drive));
            let has_left = |slot: Slot| !slot.holders().all(is_holder);
            if is_holder(me) && earlier.slot(id).is_some_and(has_left) {
                self.handovers.insert(id, state.position());
            }
        }
    }

    /// Whether an answer may be given that rules out orphan writes: to a read of an unclean disk, or to a check.
    pub(crate) fn check_vacancy(&mut self, state: &State, slot: SlotId) -> Result<(), Blocked> {
        if state.levelled_in(slot) > Some(self.recorded_epoch) {
            return self.require(state.position());
        }
        self.handovers.get(&slot).copied().map_or(Ok(()), |entry| self.require(entry))
    }

    /// Whether a gateway's write may be stored in one of the disk's layers. If the disk's creation were given up, its
    /// guest's writes would vanish with it.
    pub(crate) fn check_write(
        &mut self,
        state: &State,
        disk: &Disk,
        layer: LayerId,
        kind: WriteKind,
    ) -> Result<(), Blocked> {
        let (_, top_since) = Era::and_position(state.oldest_writable_generation(disk));
        let changed_at = top_since.max(disk.history.grown_at).max(disk.named);
        if layer == disk.top && (changed_at > disk.created || !matches!(kind, WriteKind::Transfer(_))) {
            self.require(changed_at)?;
        }
        if !matches!(kind, WriteKind::Transfer(_)) {
            self.require(Era::and_position(disk.generation).1)?;
        }
        self.check_overwrite(state, layer)
    }

    /// Whether anything may be stored in the layer, by a resync too, if a removed snapshot has had its id.
    pub(crate) fn check_overwrite(&mut self, state: &State, layer: LayerId) -> Result<(), Blocked> {
        state.layer(layer).map_or(Ok(()), |layer| self.require(layer.coalesced_at))
    }

    /// Whether a fill or a levelling may resync from this replica. After two handovers, a write need be on none of
    /// the replicas that a forced quorum goes back to. One of those is a source of the second move.
    pub(crate) fn check_source(&mut self, state: &State, slot: SlotId, asker: Peer) -> Result<(), Blocked> {
        let moving = state.slot(slot).and_then(|slot| slot.moving);
        let is_for_move = |it: Move| it.incoming().is_none_or(|drive| asker == Peer::Node(drive.host()));
        if moving.is_some_and(|it| is_for_move(it) && self.recorded_epoch < it.epoch) {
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
        self.handovers.retain(|_, entry| *entry > position);
    }
}
