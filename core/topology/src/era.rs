//! Eras: the stretches of the log between two forced quorums.
//!
//! A forced quorum may give up entries that were committed, and the stores may have been written under those. So
//! the log from then on must not reuse any of their numbers. A forced voter moves to a term of the next era, and
//! so does every leader that it helps to elect. The first entry of such a term begins the era, before anything
//! else can be ordered. Generations and ids carry their era in their high bits, and so outrank all that were lost.
//!
//! The term also says why its era begins. Raft makes a term durable, and passes it to whichever voter comes to lead, so
//! no crash or election can let an era begin without what its cause requires.

use paddock_state_base::{Feature, Format};
use paddock_types::{Epoch, Generation, HistoryMark, Position};
use serde::{Deserialize, Serialize};

use crate::Topology;

/// A term has its era above this many bits.
const TERM_BITS: u32 = 44;
/// A generation or an id has its era above this many bits.
const NUMBER_BITS: u32 = 40;

/// Changes that an operator gives up end every attachment, and mark every disk.
pub const LOST_CHANGES: Feature = Feature::since(Format::FOURTH);

/// Why an era begins. Each cause has its own range of the era's terms. The graver has the higher terms, and so prevails
/// in an election.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum EraCause {
    /// A leader has found that entries are lost, or release 0.3.0 has forced a quorum.
    Unstated,
    Forced,
    /// The operator was told that this is not safe.
    ForcedWithLoss,
}

impl EraCause {
    /// Where the range of [`Self::Forced`] begins. That of [`Self::ForcedWithLoss`] follows it.
    const FIRST_FORCED: u64 = Era::TERMS / 2 + Self::MARGIN;
    const RANGE: u64 = Era::TERMS / 16 * 3;
    /// Room at the end of each range for the elections before the era's first entry.
    const MARGIN: u64 = 1 << 34;

    /// Meaningful for the term that begins an era. Its later elections may reach any range.
    pub fn of_term(term: u64) -> Self {
        match (term % Era::TERMS).checked_sub(Self::FIRST_FORCED) {
            None => Self::Unstated,
            Some(..Self::RANGE) => Self::Forced,
            Some(_) => Self::ForcedWithLoss,
        }
    }

    /// How many of an era's terms to skip. Two histories that begin with the same term would pass for one, so this is
    /// as random as it can be, and still leave an eighth of the era for elections.
    pub fn skipped_terms(self, random: u64) -> u64 {
        let forced = Self::FIRST_FORCED + random % (Self::RANGE - Self::MARGIN);
        match self {
            Self::Unstated => random % (Era::TERMS / 2),
            Self::Forced => forced,
            Self::ForcedWithLoss => forced + Self::RANGE,
        }
    }
}

/// Grows with each forced quorum. A cluster begins in era 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Era(u64);

impl Era {
    /// How many terms each era has.
    pub const TERMS: u64 = 1 << TERM_BITS;

    /// The era to which a term of Raft belongs.
    pub fn of_term(term: u64) -> Self {
        Self(term >> TERM_BITS)
    }

    /// The lowest term that begins a later era.
    pub fn next_term(self) -> u64 {
        (self.0 + 1) * Self::TERMS
    }

    /// Splits what [`Topology::latest_generation`] was at some moment into that moment's era and position.
    pub fn and_position(generation: Generation) -> (Self, Position) {
        let era = Self(generation.0 >> NUMBER_BITS);
        (era, Position(generation.0 - era.first_number()))
    }

    /// Every generation and id of an earlier era is below this.
    pub fn first_number(self) -> u64 {
        self.0 << NUMBER_BITS
    }

    /// The era that begins after this many more forced quorums.
    #[must_use]
    pub fn plus(self, eras: u64) -> Self {
        Self(self.0 + eras)
    }
}

/// The first entry of an era.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EraStart {
    /// A forced voter skips a random number of terms, so this tells two uses of one era apart.
    pub term: u64,
    pub position: Position,
    pub epoch: Epoch,
    /// What [`Topology::mark`] was at the end of the era before.
    pub follows: HistoryMark,
}

impl Topology {
    pub fn era(&self) -> Era {
        self.era_at(self.position)
    }

    /// The term that began this era, or zero in the first. Two forced histories differ in it.
    pub fn era_term(&self) -> u64 {
        self.eras.last().map_or(0, |start| start.term)
    }

    /// Whether a forced quorum has to raise the format before anything else is ordered. The rules that keep clients from
    /// the wrong disk after it would otherwise wait for nodes that are gone.
    pub fn needs_forced_rise(&self) -> bool {
        !self.has(LOST_CHANGES) && EraCause::of_term(self.era_term()) >= EraCause::Forced
    }

    /// Whether a quorum was forced with a loss, and the attachments have not ended since.
    pub fn was_forced_beyond_known_losses(&self) -> bool {
        let mut later = self.eras.iter().filter(|start| Era::of_term(start.term) > self.losses_known_before);
        self.has(LOST_CHANGES) && later.any(|start| EraCause::of_term(start.term) == EraCause::ForcedWithLoss)
    }

    /// The era of this history's entry at `position`, which must be no later than the state's own.
    pub fn era_at(&self, position: Position) -> Era {
        let start = self.eras.iter().rfind(|start| start.position <= position);
        Era::of_term(start.map_or(0, |start| start.term))
    }

    /// Names the last entry that had events, or began an era. No other entry changes the state.
    pub fn mark(&self) -> HistoryMark {
        self.mark
    }

    /// Whether an entry that was once committed is in this state's history.
    ///
    /// A forced log may end in entries that were never committed. But a leader appends events only when all its
    /// earlier entries are. So of an era's entries with events, only the last can have taken the place of another.
    pub(crate) fn has_had(&self, mark: HistoryMark) -> bool {
        let mut ends = self.eras.iter().map(|start| start.follows).chain([self.mark]);
        ends.any(|end| end.era_term == mark.era_term && (mark.position < end.position || mark == end))
            && !self.has_other_term_at(mark.position, mark.term)
    }

    /// Whether the entry is of an era that this history has neither shared nor skipped. Stamps of that era could
    /// win against later writes.
    pub(crate) fn may_be_outranked_by(&self, mark: HistoryMark) -> bool {
        let era = Era::of_term(mark.era_term);
        let is_rival = |start: &EraStart| Era::of_term(start.term) == era && start.term != mark.era_term;
        era > self.era() || self.eras.iter().any(is_rival)
    }

    /// The epoch that the latest forced quorum began, or epoch 0 if there has been none.
    pub fn forced_at(&self) -> Epoch {
        self.eras.last().map_or(Epoch::default(), |start| start.epoch)
    }

    /// The generation that the last entry has begun, if it began one. This state knows of no later one, and any
    /// that a forced quorum gave up is earlier.
    pub fn latest_generation(&self) -> Generation {
        Generation(self.era().first_number() + self.position.0)
    }
}
