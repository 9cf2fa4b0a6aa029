//! `paddock mirror demote` and `rejoin`, and what all operators' commands share. Each finds from the record what is left to do, so it may be repeated.

use std::thread;
use std::time::{Duration, Instant};

use paddock_admin_types::{Kind, MirrorSide, Problem, Snapshot};
use paddock_membership::MirrorPoint;
use paddock_mirror::{Order, Permits, Refusal, next};

use super::send::check_has_lost_nothing;
use super::steps::{NOT_DEMOTED, is_binding, not_split};
use super::survey::{Group, Survey};
use super::{Choice, GroupStatus, Mirrors, WORKERS};
use crate::{Result, in_parallel, summarise};

/// How long a promotion waits for a runner that has one of the group's disks, and gets no further.
const RUNNER_PATIENCE: Duration = Duration::from_secs(5);
/// One attempt can outlast that patience.
const LEAST_ATTEMPTS: u32 = 4;
/// The codes of failures that no runner causes.
const LASTING: [&str; 9] = [
    NOT_DEMOTED,
    "store",
    "no_store",
    "may_have_lost_data",
    "mirror_split",
    "mirror_differs",
    "no_point",
    "disk_exists",
    "rehearsal_exists",
];
/// A VM that has just been stopped may still count as its disk's client.
const RELEASE_PATIENCE: Duration = Duration::from_secs(3);
const RETRY_PAUSE: Duration = Duration::from_millis(100);

impl Mirrors<'_> {
    /// Closes the groups to guests, and sends their last points.
    pub fn demote(&self, choice: Choice) -> Result<Vec<GroupStatus>> {
        let Survey { groups, emptied, store } = self.chosen(choice)?;
        store?;
        // If this gets no further, a promotion must still know which groups there are.
        self.for_each("end", emptied, |group| self.serve(group, Duration::ZERO))?;
        let groups = self.for_each("demote", groups, |group| {
            self.carry_out_until(group, Order::Demote, is_binding)?;
            if group.side() != MirrorSide::Standby {
                check_can_be_closed(group)?;
                group.members().iter().try_for_each(check_has_lost_nothing)?;
            }
            self.await_unused(group)
        })?;
        let is_beside_old_release = |group: &Group| {
            group.side() == MirrorSide::Source
                && group.acks().next().is_some()
                && group.standing().note.is_none()
        };
        if groups.iter().any(is_beside_old_release) {
            self.remark("the other site seems not to have format 5; if it runs release 0.4.0, it is promoted only with --force");
        }
        let demoted = self.finish("demote", groups, |group| {
            self.carry_out(group, Order::Demote)?;
            // The service may be sending the same points, and removing their bases.
            self.again_on_conflict(group, |group| {
                self.carry_out(group, Order::Run)?;
                if group.side() == MirrorSide::Demoted { self.send(group, Duration::ZERO) } else { Ok(()) }
            })
        })?;
        // A disk may have got its label since the groups were listed.
        let Survey { groups, .. } = self.survey(choice)?;
        let is_whole = |group: &mut Group| match group.record.last.and(group.stray()) {
            Some(_) => Err(group.explain_refusal(Refusal::Stray)),
            None => Ok(()),
        };
        self.for_each("demote", groups, is_whole).map(|_| demoted)
    }

    /// Makes groups that have lost to the other site its standbys, at the newest point that both have.
    pub fn rejoin(&self, choice: Choice, force: bool) -> Result<Vec<GroupStatus>> {
        let Survey { groups, store, .. } = self.chosen(choice)?;
        store?;
        let order = if force { Order::ForceRejoin } else { Order::Rejoin };
        let mut groups = self.for_each("rejoin", groups, |group| self.carry_out(group, Order::Run))?;
        // Groups that the other site has not taken over go on as they are.
        groups.retain(|it| next(order, &it.facts(Permits::Untouched)) != Err(Refusal::NotSplit));
        if groups.is_empty() {
            return Err(not_split());
        }
        let groups = self.for_each("rejoin", groups, |group| {
            self.carry_out_until(group, order, is_binding)?;
            self.await_unused(group)
        })?;
        self.finish("rejoin", groups, |group| self.carry_out(group, order))
    }

    /// Only spares the operator a mirror of which some groups are demoted.
    fn await_unused(&self, group: &mut Group) -> Result<()> {
        let began = Instant::now();
        while let Some(disk) = group.disks_at(MirrorSide::Source).into_iter().find(|it| it.in_use) {
            if began.elapsed() > RELEASE_PATIENCE {
                return Err(Problem::new(Kind::Conflict, "in_use", format!("{} is in use", disk.name))
                    .next("stop its VM and remove its tokens; if that VM's host is gone, see paddock disk take-over"));
            }
            thread::sleep(RETRY_PAUSE);
            self.refresh(group, &[disk])?;
        }
        Ok(())
    }

    /// Repeats a step that a runner may have got in the way of, for as long as the group gets further. A runner can take a
    /// disk, a snapshot or an object away, so most failures may be its doing.
    pub(super) fn again_on_conflict(
        &self,
        group: &mut Group,
        step: impl Fn(&mut Group) -> Result<()>,
    ) -> Result<()> {
        let (mut since, mut attempts, mut reached) = (Instant::now(), 0, group.point());
        loop {
            attempts += 1;
            let is_patient = || attempts < LEAST_ATTEMPTS || since.elapsed() < RUNNER_PATIENCE;
            match step(group) {
                Err(problem) if !LASTING.contains(&&*problem.code) && is_patient() => {}
                outcome => return outcome,
            }
            thread::sleep(RETRY_PAUSE);
            self.survey_again(group)?;
            if group.point() > reached {
                (since, attempts, reached) = (Instant::now(), 0, group.point());
            }
        }
    }

    /// Takes all groups through a step, and fails if any does.
    pub(super) fn for_each<'g>(
        &self,
        verb: &str,
        groups: Vec<Group<'g>>,
        step: impl Fn(&mut Group) -> Result<()> + Sync,
    ) -> Result<Vec<Group<'g>>> {
        let outcomes = in_parallel(&groups, WORKERS, |group| {
            let mut group = group.clone();
            step(&mut group).map_err(|problem| group.explain(verb, problem)).map(|()| group)
        });
        summarise(
            outcomes.iter().filter_map(|it| it.as_ref().err().cloned()).collect(),
            self.backups.watcher,
        )?;
        outcomes.into_iter().collect()
    }

    pub(super) fn finish(
        &self,
        verb: &str,
        groups: Vec<Group>,
        step: impl Fn(&mut Group) -> Result<()> + Sync,
    ) -> Result<Vec<GroupStatus>> {
        Ok(self.for_each(verb, groups, step)?.iter().map(|group| self.status_of(group)).collect())
    }
}

fn check_can_be_closed(group: &Group) -> Result<()> {
    for disk in &group.members() {
        for Snapshot { name, .. } in &disk.snapshots {
            if MirrorPoint::of_snapshot(name)
                .is_some_and(|(id, point)| id == group.id && group.is_premature(point))
            {
                let name = format!("{}@{name}", disk.name);
                let message = format!("{name} would pass for the group's last point");
                return Err(Problem::new(Kind::Conflict, "snapshot_exists", message)
                    .next(format!("paddock disk remove {name}")));
            }
        }
    }
    Ok(())
}
