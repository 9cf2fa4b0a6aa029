//! Checks that a fault explains each seat that is lost or unverified, and that no drive which is provably old keeps
//! one (rejoin rule).
//!
//! The other checks and the healing phase allow for such seats. Without this one, a cluster that gave up seats
//! needlessly would excuse itself.

use paddock_membership::{Command, Event, Standing, State};
use paddock_types::DriveId;

use super::Violation;
use crate::totals::Work;
use crate::world::{HarmKind, World};

impl World {
    /// `events` are those between the two states.
    pub(crate) fn check_seats(
        &mut self,
        earlier: &State,
        head: &State,
        events: &[&Event],
    ) -> Result<(), Violation> {
        // A slot that goes out of use takes the record of its accepted loss with it.
        let is_acceptance = |event: &&Event| matches!(event, Event::Command(Command::AcceptLoss { .. }, _));
        let may_hide_acceptance =
            events.iter().any(is_acceptance) && earlier.slots().any(|(slot, _)| head.slot(slot).is_none());
        let is_overridden = head.forced_at() > earlier.epoch()
            || !head.losses_accepted_since(earlier).is_empty()
            || may_hide_acceptance;
        for (drive, was) in earlier.drives() {
            let has_rejoined = head.drive(drive).is_some_and(|is| is.rejoin_epoch != was.rejoin_epoch);
            let host = || self.label(drive);
            let is_newly_lost = |slot| {
                let standing = |state: &State| state.slot(slot).and_then(|it| it.standing_of(drive));
                standing(head) == Some(Standing::Lost) && standing(earlier) != Some(Standing::Lost)
            };
            let is_harmed =
                self.harms.iter().any(|harm| harm.drive == drive && (!harm.is_repaired || harm.is_rot()));
            let has_lost_seats = head.unheld_slots(drive).any(is_newly_lost)
                || (head.has_lost_data_on(drive) && !earlier.has_lost_data_on(drive));
            if has_lost_seats && !is_harmed && !self.log.has_given_up_entries {
                return Err(Violation::IntactDriveLostSeat { host: host() });
            }
            if head.doubted_at(drive) > Some(earlier.epoch())
                && !is_overridden
                && !(has_rejoined && self.may_be_unproven(drive, earlier, head, events))
            {
                return Err(Violation::NeedlessDoubt { host: host() });
            }
            if has_rejoined {
                self.judge_rejoin(drive, earlier, head)?;
            }
        }
        Ok(())
    }

    /// Whether a fault has left the node nothing to prove its drive with: a quorum was forced, its host lost its memory
    /// with the drive not closed, or the drive itself is bad.
    fn may_be_unproven(&self, drive: DriveId, earlier: &State, head: &State, events: &[&Event]) -> bool {
        let Some((was, is)) = earlier.drive(drive).zip(head.drive(drive)) else { return false };
        let has_rejoined_twice = events.iter().any(|event| {
            matches!(event, Event::Arrive(it) if it.listed().any(|(id, it)| id == drive && it.previous_rejoin > Some(was.rejoin_epoch)))
        });

        // A process that died in the moment of its rejoin has left the drive as provable as it found it.
        let has_no_proof = self
            .bay(drive)
            .facts
            .provable
            .is_none_or(|boot| boot != was.rejoin_epoch && was.is_boot_logged());
        was.rejoin_epoch < head.forced_at()
            || (was.opening != is.opening && (has_no_proof || has_rejoined_twice || self.is_harmed(drive)))
    }

    /// Notes whether the cluster has noticed an old drive, and checks that it has if it could.
    fn judge_rejoin(&mut self, drive: DriveId, earlier: &State, head: &State) -> Result<(), Violation> {
        let Some((was, is)) = earlier.drive(drive).zip(head.drive(drive)) else { return Ok(()) };
        let life = 1 + self
            .bay(drive)
            .openings
            .iter()
            .position(|&it| it == is.opening)
            .expect("openings are recorded");
        let held = Vec::from_iter(head.slots_of(drive).filter(|&slot| head.is_holder(drive, slot)));
        // A lost seat that goes back to the store that had it is not kept, and has no assignment before.
        let is_kept = |&slot: &_| {
            let assignment = |state: &State| state.slot(slot).and_then(|it| it.assignment(drive));
            assignment(earlier) == assignment(head)
        };
        // What would have shown an old drive may be in entries that were given up.
        let is_hidden_by_forced_quorum = self.log.has_given_up_entries
            && was.rejoin_epoch < head.forced_at()
            && is.watermark.covers(was.watermark)
            && held.iter().all(|&slot| !head.is_verified(drive, slot));
        let mut last_erasure = None;
        for harm in
            self.harms.iter_mut().filter(|harm| harm.drive == drive && harm.life < life && !harm.has_rejoined)
        {
            harm.has_rejoined = true;
            harm.is_unnoticed =
                !held.is_empty() && matches!(harm.kind, HarmKind::Erasure { .. } | HarmKind::Reversion);
            if let HarmKind::Erasure { known_since } = harm.kind {
                last_erasure = Some(known_since);
            }
        }
        // A rejoin is judged by the last old drive that its process was given.
        let Some(known_since) = last_erasure else { return Ok(()) };
        let has_kept = held.iter().any(is_kept);
        self.totals.add_work(Work::UnnoticedRollbacks, has_kept.into());
        // A drive that has been put in since then replaces one on which that process never stored anything.
        for later in self.harms.iter_mut().filter(|harm| harm.drive == drive && !harm.has_rejoined) {
            if let HarmKind::Erasure { known_since } = &mut later.kind {
                *known_since = paddock_types::Time::ZERO;
            }
        }
        if has_kept && self.voters_forgot_at < known_since && !is_hidden_by_forced_quorum {
            return Err(Violation::OldDriveKeptSeat { host: self.label(drive) });
        }
        Ok(())
    }
}
