//! Eras: the stretches of the log between two forced quorums.
//!
//! A forced quorum may give up entries that were committed, and the stores may have been written under those. So
//! the log from then on must not reuse any of their numbers. A forced voter moves to a term of the next era, and
//! so does every leader that it helps to elect. The first entry of such a term begins the era, before anything
//! else can be ordered. Generations and ids carry their era in their high bits, and so outrank all that were lost.

use crate::old::types::{Epoch, Generation, HistoryMark, NodeId, Position, SlotId};
use serde::Deserialize;

use crate::old::membership::State;

/// A term has its era above this many bits.
const TERM_BITS: u32 = 44;
/// A generation or an id has its era above this many bits.
const NUMBER_BITS: u32 = 40;

/// Grows with each forced quorum. A cluster begins in era 0.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub(crate) struct Era(u64);

impl Era {
    /// The era to which a term of Raft belongs.
    pub(crate) fn of_term(term: u64) -> Self {
        Self(term >> TERM_BITS)
    }

    /// Every generation and id of an earlier era is below this.
    pub(crate) fn first_number(self) -> u64 {
        self.0 << NUMBER_BITS
    }
}

/// The first entry of an era.
#[derive(Clone, Copy, Default, PartialEq, Eq, Deserialize)]
pub(crate) struct EraStart {
    /// A forced voter skips a random number of terms, so this tells two uses of one era apart.
    pub(crate) term: u64,
    pub(crate) position: Position,
    pub(crate) epoch: Epoch,
    /// What [`State::mark`] was at the end of the era before.
    pub(crate) follows: HistoryMark,
}

impl State {
    pub(crate) fn era(&self) -> Era {
        self.era_at(self.position)
    }

    /// The era of this history's entry at `position`, which must be no later than the state's own.
    pub(crate) fn era_at(&self, position: Position) -> Era {
        let start = self.eras.iter().rfind(|start| start.position <= position);
        Era::of_term(start.map_or(0, |start| start.term))
    }

    /// Whether an entry that was once committed is in this state's history.
    ///
    /// A forced log may end in entries that were never committed. But a leader appends events only when all its
    /// earlier entries are. So of an era's entries with events, only the last can have taken the place of another.
    pub(crate) fn has_had(&self, mark: HistoryMark) -> bool {
        let mut ends = self.eras.iter().map(|start| start.follows).chain([self.mark]);
        ends.any(|end| end.era_term == mark.era_term && (mark.position < end.position || mark == end))
    }

    /// The slot's replicas whose stores have acted on entries that were given up, and have not been rebuilt since. Such
    /// a copy may have later writes in a snapshot's layer, and the slot may have had writes that no replica has.
    pub(crate) fn abandoned_copies(&self, slot: SlotId) -> impl Iterator<Item = NodeId> {
        self.slots.nodes(slot).into_iter().flatten().filter(move |&node| {
            let abandoned_at = self.expect_member(node).continuity.abandoned_at;
            self.distrusted.get(&(node, slot)).is_some_and(|&last_trusted| last_trusted < abandoned_at)
        })
    }

    /// Whether the entry is of an era that this history has neither shared nor skipped. Stamps of that era could
    /// win against later writes.
    pub(crate) fn may_be_outranked_by(&self, mark: HistoryMark) -> bool {
        let era = Era::of_term(mark.era_term);
        let is_rival = |start: &EraStart| Era::of_term(start.term) == era && start.term != mark.era_term;
        era > self.era() || self.eras.iter().any(is_rival)
    }

    /// The epoch that the latest forced quorum began, or epoch 0 if there has been none.
    pub(crate) fn forced_at(&self) -> Epoch {
        self.eras.last().map_or(Epoch::default(), |start| start.epoch)
    }

    /// The generation that the last entry has begun, if it began one. This state knows of no later one, and any
    /// that a forced quorum gave up is earlier.
    pub(crate) fn latest_generation(&self) -> Generation {
        Generation(self.era().first_number() + self.position.0)
    }
}
