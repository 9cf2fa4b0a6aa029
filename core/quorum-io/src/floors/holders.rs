//! What has become of the drives that held a slot when some writes were made, and whether the cluster would notice if
//! they lost those writes.

use paddock_membership::{Drive, Excerpt, MemberState, ReplicaSet, Seat, Slot, Standing};
use paddock_types::SlotId;
use smallvec::SmallVec;

use crate::progress::Boot;

/// Each acknowledged write is on two of these or more. There are none for blocks that are known to be lost.
#[derive(Clone, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub(super) struct Holders(SmallVec<[Boot; 3]>);

/// What the voters know of one holder.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Knowledge {
    /// They have had a heartbeat that it sent after the writes.
    Heard,
    /// They have not, and it still has its seat in the same boot.
    Unheard,
    /// They have not, and it has rejoined or lost its seat since.
    Replaced,
}

impl Holders {
    pub(super) fn of(view: &Excerpt, slot: SlotId) -> Self {
        let drives = view.slot(slot).into_iter().flat_map(|slot| slot.holders());
        Self(drives.filter_map(|drive| Some((drive, view.drive(drive)?.rejoin_epoch))).collect())
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = Boot> {
        self.0.iter().copied()
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(super) fn running(&self, view: &Excerpt) -> impl Iterator<Item = Boot> {
        let is_running = |&(drive, boot): &Boot| {
            view.drive(drive).is_some_and(|it| it.rejoin_epoch == boot && it.state.is_present())
        };
        self.iter().filter(is_running)
    }

    /// Those that have stopped, or whose heartbeats the voters miss.
    pub(super) fn unheard(&self, view: &Excerpt) -> impl Iterator<Item = Boot> {
        self.iter().filter(|&(drive, boot)| {
            view.drive(drive).is_none_or(|it| it.rejoin_epoch != boot) || !view.is_heard(drive)
        })
    }

    pub(super) fn are_three_running(&self, view: &Excerpt) -> bool {
        self.running(view).count() == ReplicaSet::COPIES
    }

    /// Whether so many have stopped that a write may have lost all its copies.
    pub(super) fn have_two_stopped(&self, view: &Excerpt) -> bool {
        self.0.len() - self.running(view).count() >= 2
    }

    /// Whether the writes may be gone unnoticed: two holders or all have stopped since, or one has yet to catch up.
    pub(super) fn are_in_doubt(&self, view: &Excerpt) -> bool {
        let is_catching_up = |(drive, boot): Boot| {
            view.drive(drive).is_some_and(|it| it.rejoin_epoch != boot && it.state == MemberState::CatchingUp)
        };
        self.have_two_stopped(view) || self.running(view).next().is_none() || self.iter().any(is_catching_up)
    }

    /// Whether the voters would notice that a write has lost all its copies.
    pub(super) fn are_watched(&self, view: &Excerpt, slot: SlotId, is_heard: impl Fn(Boot) -> bool) -> bool {
        let slot = view.slot(slot);
        let knowledge = |holder @ (drive, boot): Boot| {
            let has_stayed = seats(slot).any(|it| it.holder() == Some(drive))
                && view.drive(drive).is_some_and(|it| it.rejoin_epoch == boot);
            match (is_heard(holder), has_stayed) {
                (true, _) => Knowledge::Heard,
                (false, true) => Knowledge::Unheard,
                (false, false) => Knowledge::Replaced,
            }
        };
        let is_successor = |seat: Seat| {
            let is_new = |it: &Drive| !self.0.contains(&(seat.drive, it.rejoin_epoch));
            (seat.standing, seat.stand_in) == (Standing::Verified, None)
                && view.drive(seat.drive).is_some_and(|it| it.state == MemberState::Up && is_new(it))
        };
        // After two holders have stopped, a successor may have been made whole from drives that had lost the writes.
        let has_successor = !self.have_two_stopped(view) && seats(slot).any(is_successor);
        are_watched(self.iter().map(knowledge), has_successor)
    }
}

fn seats(slot: Option<Slot>) -> impl Iterator<Item = Seat> {
    slot.into_iter().flat_map(|it| it.seats)
}

/// A write is on two holders, so one of those is watched if at most one holder is not.
///
/// A *successor* is a seat that has been made whole since the writes. It has them all, and the log has a watermark from
/// then. So it stands for the holders that it may have replaced.
fn are_watched(holders: impl Iterator<Item = Knowledge>, has_successor: bool) -> bool {
    let is_unwatched = |holder: &Knowledge| match holder {
        Knowledge::Heard => false,
        Knowledge::Unheard => true,
        Knowledge::Replaced => !has_successor,
    };
    holders.filter(is_unwatched).count() <= 1
}

#[cfg(test)]
mod tests {
    use super::Knowledge::{Heard, Replaced, Unheard};
    use super::*;

    #[test]
    fn writes_are_watched_once_no_two_holders_could_lose_one_unnoticed() {
        let cases: [(&[Knowledge], bool, bool); 12] = [
            // The holders, whether there is a successor, and whether the writes are watched.
            (&[Unheard, Unheard, Unheard], false, false),
            (&[Heard, Unheard, Unheard], false, false),
            (&[Heard, Heard, Unheard], false, true),
            (&[Unheard, Unheard], false, false),
            (&[Heard, Unheard], false, true),
            (&[Heard, Unheard, Replaced], false, false),
            (&[Heard, Unheard, Replaced], true, true),
            (&[Unheard, Unheard, Replaced], true, false),
            (&[Heard, Replaced, Replaced], false, false),
            (&[Unheard, Replaced, Replaced], true, true),
            (&[Unheard, Unheard], true, false),
            (&[], false, true),
        ];
        for (holders, has_successor, expected) in cases {
            let found = are_watched(holders.iter().copied(), has_successor);
            assert_eq!(found, expected, "{holders:?}, with a successor: {has_successor}");
        }
    }
}
