//! `paddock mirror promote`.
//!
//! Either site may open a demoted group without force: the standby to finish the move, or the source to call it off. Only
//! one of them may, although a command can be paused at any step, and a listing can be old. So each does this first:
//!
//! 1. It reads the demoted source's claim by its name, and refuses if that is gone.
//! 2. It writes its own claim of the next term, lists the notes again, and refuses if the other site has done the same.
//! 3. It deletes the demoted source's claim, and lists once more. The source first reads that claim again: a standby's runner
//!    deletes its site's claim when it sees the source's new one, so step 2 may miss a promotion that has got this far.
//!
//! A standby that then turns out to have lost something puts the demoted source's claim back, and deletes its own.
//!
//! A forced promotion needs nothing from the store, and writes its claim last.

use std::cell::Cell;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use paddock_admin_types::{Kind, MirrorSide, Problem};

use super::layout::Note;
use super::survey::{Group, Survey, side_of};
use super::term::Claim;
use super::{Choice, GroupStatus, Mirrors};
use crate::Result;
use crate::store::is_of_store;

/// For how long a forced promotion repeats a call to the store. The points that it gives up can never be applied.
const STORE_PATIENCE: Duration = Duration::from_secs(27);
/// After such a failure, a store that answers nothing else within this time is lost. The two add up to 30 s.
const LAST_CALL: Duration = Duration::from_secs(3);
pub(super) const NOT_DEMOTED: &str = "not_demoted";

impl Group<'_> {
    /// The claim of the term that ended with the demotion.
    fn demoted_claim(&self) -> Option<Note> {
        let (is_own, term) = match self.side() {
            MirrorSide::Source => return None,
            MirrorSide::Demoted => (true, self.mark()?.term),
            MirrorSide::Standby => (false, self.point()?.term),
        };
        self.claims().find(|it| it.term == term && (it.site == self.site) == is_own).map(Claim::into_note)
    }

    /// By the listing alone.
    fn check_nothing_is_lost(&self) -> Result<()> {
        let cause = match self.side() {
            MirrorSide::Source => return Ok(()),
            MirrorSide::Demoted if self.rival().is_none() => return Ok(()),
            MirrorSide::Demoted => "the other site has been promoted since this one was demoted",
            MirrorSide::Standby if self.has_all_writes() => {
                return self.flaw().map_or(Ok(()), |flaw| {
                    Err(not_demoted(&flaw).next(
                        "call the move off with paddock mirror promote at the source, and demote it again once this site \
                         no longer lags; if that site is lost, add --force",
                    ))
                });
            }
            _ if self.has_ended() => "its source has no disk of it any more, so this is an old copy",
            _ if self.disks.is_empty() => "the other site has it, and this one has none of its disks",
            MirrorSide::Standby => "the source has not been demoted, or its last point has not arrived",
        };
        Err(not_demoted(cause)
            .next("run paddock mirror demote at the source; if that site is lost, add --force"))
    }
}

impl Mirrors<'_> {
    /// Opens the groups to guests. Without `force`, none is opened unless all have everything that was written.
    pub fn promote(&self, choice: Choice, force: bool) -> Result<Vec<GroupStatus>> {
        if force {
            self.within(STORE_PATIENCE).promote_by_force(choice)
        } else {
            self.promote_as_planned(choice)
        }
    }

    fn promote_as_planned(&self, choice: Choice) -> Result<Vec<GroupStatus>> {
        let Survey { groups, store, .. } = self.chosen(choice)?;
        store?;
        let groups = self.for_each("promote", groups, |group| {
            self.take_what_is_stored(group)?;
            self.check_is_on_offer(group)
        })?;
        self.finish("promote", groups, |group| {
            let (taken, own) = (Cell::new(None), group.claim_of(group.next_term()));
            let opened = self.again_on_conflict(group, |group| {
                self.take_over(group, &taken)?;
                self.open_to_guests(group)
            });
            let is_refused = opened.as_ref().is_err_and(|problem| problem.code == NOT_DEMOTED);
            if let Some(offer) = taken.take().filter(|_| is_refused && group.flaw().is_some()) {
                self.note(group, offer)?;
                self.delete_notes(group, |it| *it == own)?;
            }
            opened.and_then(|()| self.claim(group))
        })
    }

    /// Takes each group to its end by itself, so that one whose pool is down keeps no other closed.
    fn promote_by_force(&self, choice: Choice) -> Result<Vec<GroupStatus>> {
        let Survey { groups, store, .. } = self.chosen(choice)?;
        let has_store = AtomicBool::new(store.is_ok());
        let go_on = |problem: &Problem| self.remark(format!("going on, although {problem}"));
        let with_store = |step: &mut dyn FnMut() -> Result<()>| {
            if has_store.load(Ordering::Relaxed)
                && let Err(problem) = step()
            {
                go_on(&problem);
                if is_of_store(&problem) && self.backups.within(LAST_CALL).check_store().is_err() {
                    has_store.store(false, Ordering::Relaxed);
                }
            }
        };
        if let Err(problem) = &store {
            go_on(problem);
        }
        let groups = self.for_each("promote", groups, |group| {
            with_store(&mut || self.take_what_is_stored(group));
            if is_missing(group) {
                return Ok(());
            }
            // A second attempt would otherwise list them again.
            if !has_store.load(Ordering::Relaxed) {
                group.notes.clear();
            }
            let was_standby = group.side() == MirrorSide::Standby;
            self.again_on_conflict(group, |group| self.open_to_guests(group))?;
            if was_standby {
                let time = group.point().and_then(|it| group.time_of(it));
                let time = time.map_or("its newest point, whose time is unknown".to_owned(), |it| {
                    crate::restore::date(it / 1000).to_string()
                });
                self.remark(format!(
                    "{} lacks whatever the other site has written since {time}",
                    group.name()
                ));
            }
            // Without the store, the runner does that once it can.
            with_store(&mut || self.claim(group));
            Ok(())
        })?;
        let (missing, promoted): (Vec<_>, Vec<_>) = groups.into_iter().partition(is_missing);
        match self.for_each("promote", missing, |group| Err(never_arrived(group))) {
            Err(problem) if !promoted.is_empty() => {
                Err(problem.because("all other groups have been promoted"))
            }
            missed => missed.map(|_| promoted.iter().map(|group| self.status_of(group)).collect()),
        }
    }

    fn check_is_on_offer(&self, group: &Group) -> Result<()> {
        group.check_nothing_is_lost()?;
        let is_on_offer = match group.demoted_claim() {
            Some(claim) => self.still_has(group, &claim)?,
            None => group.side() == MirrorSide::Source || group.has_begun_promotion(),
        };
        if is_on_offer { Ok(()) } else { Err(offer_gone()) }
    }

    /// `taken` gets the demoted source's claim, once this has deleted it.
    fn take_over(&self, group: &mut Group, taken: &Cell<Option<Note>>) -> Result<()> {
        if group.side() == MirrorSide::Source {
            return Ok(());
        }
        self.check_is_on_offer(group)?;
        let (offer, own) = (group.demoted_claim(), group.claim_of(group.next_term()));
        self.note(group, own.clone())?;
        let outcome = self.take_offer(group, offer, taken);
        if outcome.as_ref().is_err_and(|problem| problem.code == NOT_DEMOTED) {
            self.delete_notes(group, |it| *it == own)?;
        }
        outcome
    }

    /// An interrupted promotion may have taken it already.
    fn take_offer(&self, group: &mut Group, offer: Option<Note>, taken: &Cell<Option<Note>>) -> Result<()> {
        self.list_notes_again(group)?;
        group.check_nothing_is_lost()?;
        if let Some(offer) = offer {
            // A standby cannot ask that: the source deletes its claim when it sees the standby's, and gives way.
            if group.side() == MirrorSide::Demoted && !self.still_has(group, &offer)? {
                return Err(offer_gone());
            }
            let is_listed = group.notes.contains(&offer);
            self.delete_notes(group, |it| *it == offer)?;
            taken.set(is_listed.then_some(offer));
            self.list_notes_again(group)?;
        }
        // The cluster would open a disk that has lost data since the command began.
        self.refresh(group, &group.members())?;
        group.check_nothing_is_lost()
    }

    /// The service may be applying the same points. If it has stopped in the middle of one, that is undone.
    fn take_what_is_stored(&self, group: &mut Group) -> Result<()> {
        if group.side() == MirrorSide::Demoted && group.handed_over_in().is_none() {
            return Ok(());
        }
        let catch_up = |group: &mut Group| {
            if group.side() == MirrorSide::Source { Ok(()) } else { self.catch_up(group) }
        };
        let outcome = self.again_on_conflict(group, catch_up);
        if outcome.as_ref().is_err_and(|problem| problem.kind == Kind::Conflict) {
            for disk in &group.disks {
                if let Some(unfinished) =
                    disk.unfinished.as_ref().filter(|_| side_of(disk) == MirrorSide::Standby)
                {
                    _ = self.cluster.admin().abandon_apply(&disk.exact_name(), unfinished.copy);
                }
            }
            return self.again_on_conflict(group, catch_up);
        }
        outcome
    }

    fn open_to_guests(&self, group: &mut Group) -> Result<()> {
        let members = group.members();
        if group.side() == MirrorSide::Source {
            return Ok(());
        }
        if is_missing(group) {
            return Err(no_point());
        }
        if let Some(mark) = group.mark().filter(|mark| mark.disks != members.len()) {
            self.remark(format!("{} has only {} of its {} disks", group.name(), members.len(), mark.disks));
        }
        self.mark(group, &members, (group.next_term(), MirrorSide::Source), group.point())
    }
}

fn is_missing(group: &Group) -> bool {
    group.side() == MirrorSide::Standby && group.point().is_none()
}

fn not_demoted(cause: &str) -> Problem {
    Problem::new(Kind::Unsafe, NOT_DEMOTED, "writes could be lost").because(cause)
}

fn offer_gone() -> Problem {
    not_demoted("the store no longer has the demotion that this site knows of, so the other site may have gone on")
        .next("compare paddock mirror status at both sites, and try again; a mount may list the store from its cache for minutes")
}

fn never_arrived(group: &Group) -> Problem {
    no_point().next(format!(
        "paddock disk clone gets at any disk that has arrived; if the source is gone for good, remove those disks, \
         and the store's folder {}",
        group.folder()
    ))
}

pub(super) fn no_point() -> Problem {
    Problem::new(Kind::NotFound, "no_point", "this site has no whole point of it")
        .next("wait for its first copy; paddock disk clone gets at what has arrived")
}
