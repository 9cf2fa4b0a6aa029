//! `paddock mirror promote`. It first applies what the store has. A forced promotion gives that up if the store is lost.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use paddock_admin_types::{Kind, MirrorSide, Problem};
use paddock_mirror::{Order, Permits, Side, Step, next};

use super::steps::is_binding;
use super::survey::{Group, Survey, side_of};
use super::{Choice, GroupStatus, Mirrors};
use crate::Result;
use crate::store::is_of_store;

/// For how long a forced promotion repeats a call to the store. The points that it gives up can never be applied.
const STORE_PATIENCE: Duration = Duration::from_secs(27);
/// After such a failure, a store that answers nothing else within this time is lost. The two add up to 30 s.
const LAST_CALL: Duration = Duration::from_secs(3);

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
            self.carry_out_until(group, Order::Promote, is_binding)
        })?;
        self.finish("promote", groups, |group| {
            self.again_on_conflict(group, |group| self.carry_out(group, Order::Promote))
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
            self.again_on_conflict(group, |group| self.carry_out(group, Order::ForcePromote))?;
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
            with_store(&mut || self.carry_out(group, Order::Run));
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

    /// The service may be applying the same points. If it has stopped in the middle of one, that is undone.
    fn take_what_is_stored(&self, group: &mut Group) -> Result<()> {
        let catch_up = |group: &mut Group| {
            // A store that takes no note may still give its points.
            self.carry_out_until(group, Order::Run, |it| *it == Step::Publish)?;
            if group.record.side == Some(Side::Standby) { self.catch_up(group) } else { Ok(()) }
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
}

fn is_missing(group: &Group) -> bool {
    next(Order::ForcePromote, &group.facts(Permits::Untouched)).is_err()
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
