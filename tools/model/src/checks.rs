//! What must hold, and the history by which reads are judged.

use paddock_membership::{Seat, Standing};
use paddock_types::{Generation, Tag, Version};

use crate::block::Block;
use crate::world::World;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Violation {
    /// A read has returned older data, or a write that an earlier read had ruled out.
    WrongRead,
    /// The highest version in the slot is such a one, even if nobody reads it.
    RuledOutWins,
    /// An acknowledged write, or what a clean disk shows, is on fewer than two seats.
    OneCopy,
    /// A resync or a deletion has destroyed the last data that a read may return.
    LastCopyDestroyed,
    /// After an accepted loss, the block is older than the copy of a drive that had been levelled away.
    SurvivingCopyIgnored,
    ErrorAfterOneFault,
    OperatorAfterOneFault,
    /// A levelling keeps two sound holders from being a quorum.
    NeedlessStall,
    /// With every node back and any loss accepted, the slot does not regain three copies, or its check does not end.
    NeverHeals,
    /// A fill among changing layers has missed a write, or kept an orphan.
    UnequalFill,
    /// A read of one snapshot has shown another.
    OtherSnapshot,
}

pub(crate) type Checked = Result<(), Violation>;

pub(crate) fn ensure(holds: bool, otherwise: Violation) -> Checked {
    if holds { Ok(()) } else { Err(otherwise) }
}

/// What a guest has done or seen.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Seen {
    Begun(Tag),
    Acknowledged(Tag),
    Read(Tag),
}

/// Operations take effect in the order of their generations, and each read settles the block.
#[derive(Debug)]
pub(crate) struct History {
    events: Vec<(Generation, Seen)>,
    writes: u64,
    /// What the next read may return: the settled data first, and then the writes that have had no answer.
    allowed: Vec<Tag>,
}

impl History {
    pub(crate) fn new() -> Self {
        Self { events: Vec::new(), writes: 0, allowed: vec![Tag::NONE] }
    }

    /// Returns the new data.
    pub(crate) fn begin_write(&mut self, generation: Generation) -> Tag {
        self.writes += 1;
        self.add(generation, Seen::Begun(Tag(self.writes))).expect("a write makes no read wrong");
        Tag(self.writes)
    }

    pub(crate) fn add(&mut self, generation: Generation, seen: Seen) -> Checked {
        let place = self.events.partition_point(|&(earlier, _)| earlier <= generation);
        self.events.insert(place, (generation, seen));
        let is_last = place + 1 == self.events.len();
        if !is_last {
            self.allowed = vec![Tag::NONE];
        }
        for &(_, seen) in &self.events[if is_last { place } else { 0 }..] {
            match seen {
                Seen::Begun(tag) => self.allowed.push(tag),
                Seen::Read(tag) if !self.allowed.contains(&tag) => return Err(Violation::WrongRead),
                Seen::Acknowledged(tag) | Seen::Read(tag) => self.allowed = vec![tag],
            }
        }
        Ok(())
    }

    /// An accepted loss has cut the clients off. The next one may find any data that was ever written.
    pub(crate) fn allow_any_write(&mut self) {
        self.events = (1..=self.writes).map(|tag| (Generation(0), Seen::Begun(Tag(tag)))).collect();
        self.allowed = (0..=self.writes).map(Tag).collect();
    }
}

impl World {
    /// Holds after every step.
    pub(crate) fn check_invariants(&mut self) -> Checked {
        let state = *self.latest();
        let version_on = |seat: &Seat| {
            let node = seat.occupant();
            let is_sound = seat.standing == Standing::Verified && self.harm[node].is_none();
            is_sound.then(|| self.drives[node].image.shown(node, &state, self.rules).version)
        };
        let sound = state.slot.seats.each_ref().map(version_on);
        let highest = sound.into_iter().flatten().max().unwrap_or_default();
        if sound.iter().flatten().count() >= 2 {
            ensure(self.history.allowed.contains(&highest.tag), Violation::RuledOutWins)?;
        }
        if !state.is_unclean && highest.stamp.generation < state.generation {
            self.acknowledged = self.acknowledged.max(highest);
        }
        let floor = (self.acknowledged.stamp, self.acknowledged.tag);
        let has_it = |&(seat, version): &(&Seat, Option<Version>)| {
            seat.standing != Standing::Vacant && version.is_none_or(|it| (it.stamp, it.tag) >= floor)
        };
        ensure(state.slot.seats.iter().zip(sound).filter(has_it).count() >= 2, Violation::OneCopy)?;
        let can_serve = state.slot.seats.iter().filter(|&&seat| state.is_sound(seat)).count() >= 2;
        let is_levelling = state.slot.moving.is_some_and(|moving| moving.incoming().is_none());
        let has_quorum = state.slot.replica_set().is_write_quorum(|node| state.is_present[node]);
        ensure(has_quorum || !can_serve || !is_levelling, Violation::NeedlessStall)
    }

    /// A drive has just replaced or deleted this copy.
    pub(crate) fn check_last_copy(&self, before: Block) -> Checked {
        let allowed = &self.history.allowed;
        // A restamp supersedes a version, although the data is the same.
        let is_current = |it: &Version| it.has_data() && it.stamp >= self.acknowledged.stamp;
        let was_settled = before.data().filter(is_current).is_some_and(|it| it.tag == allowed[0]);
        let mut left = self.drives.0.iter().filter_map(|drive| drive.image.block.data());
        ensure(!was_settled || left.any(|it| allowed.contains(&it.tag)), Violation::LastCopyDestroyed)
    }

    pub(crate) fn check_error(&mut self) -> Checked {
        self.reached.errors += 1;
        ensure(self.faults >= 2, Violation::ErrorAfterOneFault)
    }
}
