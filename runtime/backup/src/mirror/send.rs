//! The source's side: takes points, sends those that the store lacks, and drops those that the standby has left behind.

use std::collections::BTreeSet;
use std::time::Duration;

use paddock_admin_types::{Disk, Kind, MirrorSide, Problem, Snapshot};
use paddock_membership::MirrorPoint;
use paddock_mirror::Refusal;

use super::layout::{Note, Part};
use super::survey::Group;
use super::{Mirrors, now_ms};
use crate::prune::remove_snapshots;
use crate::{Result, digest, summarise};

/// While the standby is this many points behind, the source takes no more. A disk can have only so many snapshots.
const MAX_UNACKNOWLEDGED: usize = 32;
const SNAPSHOT_PATIENCE: Duration = Duration::from_secs(10);

/// What the source's snapshots and the store's notes imply.
pub(super) struct Backlog {
    /// The newest point that the standby is known to have.
    pub(super) acknowledged: Option<MirrorPoint>,
    /// The later points, oldest first.
    pending: Vec<MirrorPoint>,
    /// Also if it is not to be sent.
    newest: Option<MirrorPoint>,
}

impl Group<'_> {
    /// Oldest first. One that a paused runner has taken after a later one is left out, since no diff leads from it to that.
    /// So is a snapshot that is named for a term which has yet to begin, since it would outrank every true point.
    fn points_on(&self, disk: &Disk) -> Vec<MirrorPoint> {
        let mut points = Vec::new();
        for (group, point) in disk.snapshots.iter().filter_map(|it| MirrorPoint::of_snapshot(&it.name)) {
            let is_true = group == self.id && point.term <= self.record.term && !self.is_premature(point);
            if is_true && points.last() < Some(&point) {
                points.push(point);
            }
        }
        points
    }

    /// An admin can name a snapshot like a last point, although its term has yet to end.
    pub(super) fn is_premature(&self, point: MirrorPoint) -> bool {
        point.is_last() && point.term >= self.record.term && Some(point) != self.record.last
    }

    pub(super) fn backlog(&self) -> Backlog {
        let of_disks = Vec::from_iter(self.members().iter().map(|disk| self.points_on(disk)));
        let all = BTreeSet::from_iter(of_disks.concat());
        let acknowledged = self.acks().chain(self.point()).filter(|point| all.contains(point)).max();
        // A disk that lacks a point may have joined since, or somebody may have removed its snapshot. So such a point is not
        // sent. If it is stored already, it has all the disks of its time, and later points build on it.
        let is_stored = |point: &MirrorPoint| self.notes.iter().any(|it| self.own_point(it) == Some(*point));
        let is_whole = |point: &MirrorPoint| {
            let has_joined_since =
                |own: &[MirrorPoint]| own.first().is_none_or(|first| first > point) && is_stored(point);
            of_disks.iter().all(|own| own.contains(point) || has_joined_since(own))
        };
        let pending =
            all.iter().copied().filter(|&point| Some(point) > acknowledged).filter(is_whole).collect();
        Backlog { acknowledged, pending, newest: all.last().copied() }
    }

    fn own_point(&self, note: &Note) -> Option<MirrorPoint> {
        match note {
            Note::Point { site, point, .. } if *site == self.site => Some(*point),
            _ => None,
        }
    }

    /// Whether the group has lost its last disk, and the store still has points of it that the standby has too. Nothing else
    /// is deleted then: the disks may have been removed by mistake.
    pub(super) fn has_applied_points(&self) -> bool {
        let acknowledged = self.acks().max();
        self.record.side.is_none()
            && self.notes.iter().filter_map(|it| self.own_point(it)).any(|it| Some(it) <= acknowledged)
    }

    /// The point at which the standby waits for a name that no disk of the group has any more.
    fn misnamed_point(&self, note: &Note) -> Option<MirrorPoint> {
        match note {
            Note::Wish { disk, point } if self.members().iter().all(|it| digest(&it.name) != *disk) => *point,
            _ => None,
        }
    }

    /// The pending points that the store lacks, each with the one before it.
    fn unsent(&self) -> Vec<(MirrorPoint, Option<MirrorPoint>)> {
        let Backlog { acknowledged, pending, .. } = self.backlog();
        let before = [acknowledged].into_iter().chain(pending.iter().copied().map(Some));
        let is_stored = |wanted: &(MirrorPoint, Option<MirrorPoint>)| {
            self.notes.iter().any(|note| {
                matches!(note, Note::Point { site, point, previous, .. } if *site == self.site && (*point, *previous) == *wanted)
            })
        };
        pending.iter().copied().zip(before).filter(|it| !is_stored(it)).collect()
    }

    fn needs_full_copy(&self) -> bool {
        let lacks = |base: Option<MirrorPoint>| {
            self.members().iter().any(|disk| base.and_then(|it| self.snapshot_at(disk, it)).is_none())
        };
        self.unsent().into_iter().any(|(_, previous)| lacks(previous))
    }

    /// The point to take now, if any. Each group has its own moment in the period, so that the log's load is even.
    fn due_point(&self, period: Duration) -> Option<MirrorPoint> {
        let (term, Backlog { pending, newest, .. }) = (self.record.term, self.backlog());
        let members = self.members();
        if self.side() == MirrorSide::Demoted {
            let last = self.record.last?;
            return members.iter().any(|disk| self.snapshot_at(disk, last).is_none()).then_some(last);
        }
        let turn = |time: u64| (u128::from(time) + u128::from(self.id)).checked_div(period.as_millis());
        let is_served = newest
            .and_then(|it| self.time_of(it))
            .is_some_and(|it| turn(it).is_some() && turn(it) == turn(now_ms()));
        let is_taking = members.iter().any(|disk| disk.pending_snapshot.is_some());
        // The disks that had the newest point may have been replaced.
        let known = self.acks().chain(newest).filter(|it| it.term == term).max();
        let least = known.map_or(0, |it| it.number.saturating_add(1));
        (!is_served && !is_taking && pending.len() < MAX_UNACKNOWLEDGED)
            .then(|| MirrorPoint { term, number: now_ms().max(least).min(MirrorPoint::LEAST_LAST - 1) })
    }

    pub(super) fn has_work_as_source(&self, period: Duration) -> bool {
        self.notes.iter().any(|it| self.misnamed_point(it).is_some())
            || !self.unsent().is_empty()
            || self.due_point(period).is_some()
    }
}

impl Mirrors<'_> {
    /// With a period of zero, a point is always due.
    pub(super) fn send(&self, group: &mut Group, period: Duration) -> Result<()> {
        if group.is_split() {
            return Err(group.explain_refusal(Refusal::Split));
        }
        group.members().iter().try_for_each(check_has_lost_nothing)?;
        self.prune(group)?;
        self.retract_misnamed(group)?;
        self.send_unsent(group)?;
        if let Some(point) = group.due_point(period) {
            self.take(group, point.snapshot(group.id))?;
            self.send_unsent(group)?;
        }
        Ok(())
    }

    /// The standby applies points in order, so it would wait for ever at one that has a disk's former name.
    fn retract_misnamed(&self, group: &mut Group) -> Result<()> {
        let (wishes, points): (Vec<_>, Vec<_>) =
            group.notes.iter().filter_map(|it| Some((it.clone(), group.misnamed_point(it)?))).unzip();
        let Some(first) = points.into_iter().min() else { return Ok(()) };
        let stale =
            Vec::from_iter(group.notes.iter().filter(|it| group.own_point(it) >= Some(first)).cloned());
        self.delete_notes(group, |it| stale.contains(it))?;
        self.delete_notes(group, |it| wishes.contains(it))
    }

    /// Takes the snapshot of all members at one moment.
    fn take(&self, group: &mut Group, snapshot: String) -> Result<()> {
        let members = group.members();
        let lacking = members.iter().filter(|disk| disk.snapshots.iter().all(|it| it.name != snapshot));
        let failures = self.backups.take(
            self.cluster,
            &snapshot,
            vec![lacking.map(Disk::exact_name).collect()],
            SNAPSHOT_PATIENCE,
        )?;
        summarise(failures, self.backups.watcher).and_then(|()| self.refresh(group, &members))
    }

    fn send_unsent(&self, group: &mut Group) -> Result<()> {
        // A disk may have joined since the survey, and have been demoted with the others.
        if group.mark().is_some_and(|it| it.side == MirrorSide::Demoted && it.disks != group.members().len())
        {
            return Err(Problem::new(
                Kind::Conflict,
                "group_incomplete",
                "a disk that was demoted with it is missing",
            )
            .next("put that disk and its label back; or promote the group here, and demote it again"));
        }
        // Another process may have dropped a base since the notes were listed. Only later notes show the next one.
        if group.needs_full_copy() {
            self.refresh(group, &group.members())?;
            self.list_notes_again(group)?;
        }
        let Backlog { pending, acknowledged, .. } = group.backlog();
        for (point, previous) in group.unsent() {
            let (mut parts, mut granted) = (Vec::new(), Vec::new());
            for disk in &group.members() {
                let Some(snapshot) = group.snapshot_at(disk, point) else { continue };
                let wishes = [Some(point), None].map(|point| Note::Wish { disk: digest(&disk.name), point });
                let is_wished = wishes.iter().any(|wish| group.notes.contains(wish));
                let earlier =
                    acknowledged.iter().chain(&pending).rev().filter(|&&it| it < point && !is_wished);
                let base = earlier.filter_map(|&it| group.snapshot_at(disk, it)).next();
                let ceiling = disk.ceiling.as_ref().unwrap_or(&disk.limits);
                let part = self.send_part(
                    || group.new_data_folder(self.site, point),
                    disk,
                    snapshot,
                    base,
                    group.time_of(point),
                )?;
                parts.push(Part {
                    original: Some(group.original_of(disk)),
                    ceiling: group.keeps_records.then(|| ceiling.clone()),
                    ..part
                });
                // A loss may have been accepted since the survey.
                check_has_lost_nothing(&self.cluster.admin().disk(&disk.exact_name())?)?;
                granted.extend(wishes.into_iter().last());
            }
            let note = Note::Point { site: self.site, point, previous, nonce: rand::random() };
            self.put_parts(group, note, parts)?;
            self.delete_notes(group, |note| granted.contains(note))?;
        }
        Ok(())
    }

    fn send_part(
        &self,
        new_folder: impl Fn() -> String,
        disk: &Disk,
        snapshot: &Snapshot,
        base: Option<&Snapshot>,
        taken_ms: Option<u64>,
    ) -> Result<Part> {
        let store = |base: Option<&Snapshot>| {
            let folder = new_folder();
            // It needs no parity, since it can be sent again.
            let since = base.map(|it| (it, None));
            let manifest = self.backups.store_snapshot(self.cluster, (&folder, false), disk, snapshot, since);
            manifest.map(|manifest| Part {
                folder,
                is_full: base.is_none(),
                manifest,
                taken_ms,
                ceiling: None,
                original: None,
            })
        };
        // A full copy is dear, so only a refusal that comes twice is put down to the base.
        let is_refused = |outcome: &Result<Part>| {
            base.is_some() && outcome.as_ref().is_err_and(|it| it.kind == Kind::Conflict)
        };
        let mut outcome = store(base);
        if is_refused(&outcome) {
            outcome = store(base);
        }
        // Another runner removes the base only once the standby has this point.
        let has_base = || {
            let fresh = self.cluster.admin().disk(&disk.exact_name());
            fresh.is_ok_and(|it| it.snapshots.iter().any(|it| Some(it.id) == base.map(|base| base.id)))
        };
        match outcome {
            // The disk has been rolled back past the base, or the base has lost data.
            Err(ref problem) if is_refused(&outcome) && has_base() => {
                self.remark(format!("{} needs a full copy: {}", disk.name, problem.message));
                store(None)
            }
            outcome => outcome,
        }
    }

    fn prune(&self, group: &mut Group) -> Result<()> {
        let Some(acknowledged) = group.backlog().acknowledged else { return Ok(()) };
        for disk in group.members() {
            // Those of another group are left from before the disk joined this one.
            let is_stale = |it: &&Snapshot| {
                MirrorPoint::of_snapshot(&it.name).is_some_and(|(id, point)| {
                    if id == group.id {
                        point < acknowledged
                    } else {
                        super::survey::is_of_mirror(id, group.mirror)
                    }
                })
            };
            remove_snapshots(self.cluster, &disk, disk.snapshots.iter().filter(is_stale))?;
        }
        self.prune_store(group, acknowledged)
    }

    pub(super) fn prune_store(&self, group: &mut Group, acknowledged: MirrorPoint) -> Result<()> {
        self.delete_notes(group, |note| match note {
            Note::Point { site, point, .. } => *site == self.site && *point <= acknowledged,
            Note::Ack(point) => *point < acknowledged,
            Note::Record { .. } | Note::Permit { .. } | Note::Claim { .. } | Note::End { .. } => false,
            Note::Wish { point, .. } => point.is_some_and(|point| point <= acknowledged),
        })?;
        self.delete_data(group, |point| point <= acknowledged)
    }
}

/// The standby may have the last copy of what the disk has lost, and the next point would replace that.
pub(super) fn check_has_lost_nothing(disk: &Disk) -> Result<()> {
    if !disk.may_have_lost_data {
        return Ok(());
    }
    let name = &disk.name;
    Err(Problem::new(Kind::Unsafe, "may_have_lost_data", format!("{name} may have lost data that its standby still has"))
        .next(format!(
            "get that with paddock mirror rehearse at the other site, and then run paddock disk acknowledge-loss {name} here"
        )))
}
