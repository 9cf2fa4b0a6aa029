//! `paddock mirror demote` and `rejoin`, and what all operators' commands share. Each finds from the marks what is left to do, so it may be repeated.

use std::time::{Duration, Instant};
use std::{io, thread};

use paddock_admin_types::{Disk, Kind, MirrorSide, Problem, Snapshot};
use paddock_membership::MirrorPoint;

use super::send::check_has_lost_nothing;
use super::survey::{Group, Survey, side_of};
use super::{Choice, GroupStatus, Mirrors, WORKERS, now_ms};
use crate::{Result, in_parallel, summarise};

/// How long a promotion waits for a runner that has one of the group's disks, and gets no further.
const RUNNER_PATIENCE: Duration = Duration::from_secs(5);
/// One attempt can outlast that patience.
const LEAST_ATTEMPTS: u32 = 4;
/// The codes of failures that no runner causes.
const LASTING: [&str; 9] = [
    super::promote::NOT_DEMOTED,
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
/// After a crash of its gateway, a disk is checked before it is taken.
const SNAPSHOT_PATIENCE: Duration = Duration::from_secs(3600);

impl Mirrors<'_> {
    /// Closes the groups to guests, and sends their last points.
    pub fn demote(&self, choice: Choice) -> Result<Vec<GroupStatus>> {
        let Survey { groups, emptied, store } = self.chosen(choice)?;
        store?;
        // If this gets no further, a promotion must still know which groups there are.
        self.for_each("end", emptied, |group| self.end(group))?;
        let groups = self.for_each("demote", groups, |group| {
            if let Some(stray) = group.stray() {
                return Err(Problem::new(Kind::Conflict, "left_out", format!("{} would stay behind", stray.name))
                    .because("it has joined the group while the group's other disks admit no guest here")
                    .next("remove its label; or first promote those disks here, or remove them if they are old copies"));
            }
            check_can_be_closed(group)?;
            if group.side() != MirrorSide::Standby {
                group.members().iter().try_for_each(check_has_lost_nothing)?;
            }
            if group.side() == MirrorSide::Demoted && group.has_begun_promotion() && group.rival().is_none() {
                return Err(Problem::new(Kind::Conflict, "called_off", "its move has been called off in part")
                    .next("run paddock mirror promote here, and then demote it again"));
            }
            if group.lacks_claim() {
                self.claim(group)?;
            }
            self.await_unused(group)
        })?;
        self.finish("demote", groups, |group| {
            self.close(group)?;
            if group.side() == MirrorSide::Standby || group.handed_over_in().is_some() {
                return Ok(());
            }
            // The service may be sending the same points, and removing their bases.
            self.again_on_conflict(group, |group| self.send(group, Duration::ZERO))
        })
    }

    /// Makes groups that have lost to the other site its standbys, at the newest point that both have.
    pub fn rejoin(&self, choice: Choice, force: bool) -> Result<Vec<GroupStatus>> {
        let Survey { mut groups, store, .. } = self.chosen(choice)?;
        store?;
        // Groups that the other site has not taken over go on as they are.
        let has_lost = |it: &Group| {
            it.side() == MirrorSide::Standby || it.rival().is_some() || (force && it.peer().is_some())
        };
        groups.retain(has_lost);
        if groups.is_empty() {
            return Err(Problem::new(
                Kind::Unsafe,
                "not_split",
                "the other site has not been promoted since this one",
            )
            .next("run this at the other site; to take back a promotion of this one, add --force"));
        }
        let groups = self.for_each("rejoin", groups, |group| self.await_unused(group))?;
        self.finish("rejoin", groups, |group| self.rejoin_group(group))
    }

    fn rejoin_group(&self, group: &mut Group) -> Result<()> {
        self.close(group)?;
        if group.handed_over_in().is_some() {
            return self.again_on_conflict(group, |group| self.catch_up(group));
        }
        let demoted =
            Vec::from_iter(group.disks.iter().filter(|it| side_of(it) == MirrorSide::Demoted).cloned());
        for disk in &demoted {
            let mut name = format!("diverged.{}", disk.mirror.as_ref().map_or(0, |mark| mark.term));
            // Each group counts its own terms, so a disk that has changed its group may have older data under that name.
            if disk.snapshots.iter().any(|it| it.name == name) {
                name = format!("{name}.{}", now_ms());
            }
            let failures =
                self.backups.take(self.cluster, &name, vec![vec![disk.exact_name()]], SNAPSHOT_PATIENCE)?;
            summarise(failures, self.backups.watcher)?;
            self.remark(format!("{}@{name} keeps what the disk has now", disk.name));
        }
        let (peer, has) = (group.peer(), |disk: &Disk, point| group.snapshot_at(disk, point).is_some());
        let term = peer.as_ref().map_or(0, |peer| peer.term).max(group.mark().map_or(0, |mark| mark.term));
        let known = peer.and_then(|peer| peer.origin).into_iter().chain(group.point());
        let common = known.filter(|&point| demoted.iter().any(|disk| has(disk, point))).max();
        let (based, others): (Vec<_>, Vec<_>) =
            demoted.into_iter().partition(|disk| common.is_some_and(|point| has(disk, point)));
        for (disks, point) in [(based, common), (others, None)] {
            if !disks.is_empty() {
                self.make_standby(group, &disks, term, point)?;
            }
        }
        self.withdraw(group)
    }

    /// Returns demoted disks to the point. The cluster refuses that if one has been opened since its last snapshot, as by an
    /// export, since it cannot tell a reader from a writer. So this takes another, and keeps it if it has other data.
    pub(super) fn make_standby(
        &self,
        group: &mut Group,
        disks: &[Disk],
        term: u32,
        point: Option<MirrorPoint>,
    ) -> Result<()> {
        match self.mark(group, disks, (term, MirrorSide::Standby), point) {
            Err(problem) if problem.code == "diverged" => {}
            outcome => return outcome,
        }
        let name = format!("diverged.{}.{}", group.mark().map_or(0, |mark| mark.term), now_ms());
        let names = vec![disks.iter().map(Disk::exact_name).collect()];
        summarise(self.backups.take(self.cluster, &name, names, SNAPSHOT_PATIENCE)?, self.backups.watcher)?;
        let mut needless = Vec::new();
        for disk in disks {
            if point.and_then(|point| self.is_same_as(group, point, disk, &name)) == Some(true) {
                needless.push(disk.exact_name());
            } else {
                self.remark(format!("{}@{name} keeps what the disk has now", disk.name));
            }
        }
        let marked = self.mark(group, disks, (term, MirrorSide::Standby), point);
        needless.iter().try_for_each(|disk| self.cluster.admin().remove_snapshot(disk, &name).map(drop))?;
        marked
    }

    /// Whether the disk's snapshot `name` has the same data as the point, whose snapshot is going to stay.
    fn is_same_as(&self, group: &Group, point: MirrorPoint, disk: &Disk, name: &str) -> Option<bool> {
        let disk = self.cluster.admin().disk(&disk.exact_name()).ok()?;
        let (base, new) =
            (group.snapshot_at(&disk, point)?, disk.snapshots.iter().find(|it| it.name == name)?);
        let exported = self.cluster.export(&disk, new, Some((base, None)), &mut io::sink()).ok()?;
        Some(exported.checksum.to_string() == *base.checksum.as_ref()?)
    }

    /// Only spares the operator a mirror of which some groups are demoted.
    fn await_unused(&self, group: &mut Group) -> Result<()> {
        let began = Instant::now();
        while let Some(disk) =
            group.members().into_iter().find(|it| it.in_use && side_of(it) == MirrorSide::Source)
        {
            if began.elapsed() > RELEASE_PATIENCE {
                return Err(Problem::new(Kind::Conflict, "in_use", format!("{} is in use", disk.name))
                    .next("stop its VM and remove its tokens; if that VM's host is gone, see paddock disk take-over"));
            }
            thread::sleep(RETRY_PAUSE);
            self.refresh(group, &[disk])?;
        }
        Ok(())
    }

    fn close(&self, group: &mut Group) -> Result<()> {
        if group.side() != MirrorSide::Source {
            return Ok(());
        }
        let (members, term) = (group.members(), group.term());
        check_can_be_closed(group)?;
        self.mark(group, &members, (term, MirrorSide::Demoted), group.point())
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
                .is_some_and(|(id, point)| id == group.id && group.is_premature(disk, point))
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
