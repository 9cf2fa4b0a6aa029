//! Carries out the steps that [`paddock_mirror::next`] decides.

use std::io;
use std::time::Duration;

use paddock_admin_types::{Disk, Kind, MirrorSide, NewMirrorMark, NewMirrorRecord, Problem};
use paddock_mirror::{Disks, Facts, Marks, Order, Permits, Point, Record, Refusal, Side, Step, next};

use super::layout::Note;
use super::survey::Group;
use super::{Mirrors, now_ms};
use crate::{Result, summarise};

/// After a crash of its gateway, a disk is checked before it is taken.
const SNAPSHOT_PATIENCE: Duration = Duration::from_secs(3600);
/// How often a process looks again because another has changed the record first.
const MOST_RACES: u32 = 4;
pub(super) const NOT_DEMOTED: &str = "not_demoted";

impl Group<'_> {
    pub(super) fn facts(&self, permits: Permits) -> Facts {
        let (standing, is_standby) = (self.standing(), self.side() == MirrorSide::Standby);
        let lists =
            |side| standing.offer().is_some_and(|last| self.notes.contains(&Note::Permit { last, side }));
        let disks = Disks {
            has_open: !self.disks_at(MirrorSide::Source).is_empty(),
            has_demoted: !self.disks_at(MirrorSide::Demoted).is_empty(),
            has_copies: is_standby && self.mark().is_some(),
            point: self.point().filter(|_| is_standby),
            is_whole: self.flaw().is_none(),
            term: self.marks().map(|it| it.term).max().unwrap_or(0),
        };
        Facts {
            standing,
            keeps_records: self.keeps_records,
            disks,
            published: self.published_version(),
            is_published: self.is_published(),
            acknowledged: self.acks().max(),
            has_point_to_apply: is_standby && self.next_point().is_some(),
            has_taken_permit: lists(Side::Standby) && !lists(Side::Demoted),
            permits,
        }
    }

    pub(super) fn is_split(&self) -> bool {
        self.facts(Permits::Untouched).is_split()
    }

    pub(super) fn is_settled(&self) -> bool {
        next(Order::Run, &self.facts(Permits::Untouched)) == Ok(None)
    }

    pub(super) fn explain_refusal(&self, refusal: Refusal) -> Problem {
        let conflict = |code, message: &str| Problem::new(Kind::Conflict, code, message);
        let not_demoted =
            |cause: &str| Problem::new(Kind::Unsafe, NOT_DEMOTED, "writes could be lost").because(cause);
        let (site, term) = self.standing().note.map_or((0, 0), |it| (it.site, it.record.term));
        match refusal {
            Refusal::Split => conflict("mirror_split", "the other site has been promoted")
                .because(format!("the cluster {site} is the source in term {term}"))
                .next(format!(
                    "stop the VMs at the site that is to follow, and run paddock mirror rejoin there; if that cluster is gone \
                     for good, delete the objects with its id in the store's folder {}",
                    self.folder()
                )),
            Refusal::Stray => {
                let name = self.stray().map_or("a disk", |it| &it.name);
                conflict("left_out", &format!("{name} would stay behind"))
                    .because("it has joined the group while the group's other disks admit no guest here")
                    .next("remove its label; or first promote those disks here, or remove them if they are old copies")
            }
            Refusal::NeedsFormat => conflict("needs_format", "a planned move needs format 5")
                .next("finish this site's upgrade, and remove any hold_format; paddock status shows what it waits for"),
            Refusal::Rejoining => conflict("called_off", "an interrupted rejoin has closed it")
                .next("run paddock mirror rejoin again; or run paddock mirror promote here, and then demote it"),
            Refusal::NoPoint => super::promote::no_point(),
            Refusal::NotDemoted => not_demoted(if self.has_ended() {
                "its source has no disk of it any more, so this is an old copy"
            } else if self.disks.is_empty() {
                "the other site has it, and this one has none of its disks"
            } else {
                "the source has not been demoted, or its last point has not arrived"
            })
            .next("run paddock mirror demote at the source; if that site is lost, add --force"),
            Refusal::NotWhole => {
                not_demoted(&self.flaw().unwrap_or("this site has lacked a part of its last point".to_owned())).next(
                    "call the move off with paddock mirror promote at the source, and demote it again once this site no \
                     longer lags; if that site is lost, add --force",
                )
            }
            Refusal::PermitIsGone => {
                not_demoted("the other site has been promoted since the demotion, or has begun to be").next(
                    "compare paddock mirror status at both sites, and run this at the other; a mount may list the store from \
                     its cache for minutes; if both sites refuse, and neither is the source, add --force at one",
                )
            }
            Refusal::NoPermits => not_demoted("release 0.4.0 has demoted it, and may open it again without asking")
                .next("make sure that the other site is not promoted, and add --force; at the standby, first wait until the source shows a lag of 0"),
            Refusal::NotSplit => not_split(),
            Refusal::MayBeTheLiveSite => {
                Problem::new(Kind::Unsafe, "may_be_live", "nothing shows which site was promoted last")
                    .next("find out where the VMs run, and add --force at the other site")
            }
        }
    }
}

pub(super) fn not_split() -> Problem {
    Problem::new(Kind::Unsafe, "not_split", "the other site has not been promoted since this one")
        .next("run this at the other site; to take back a promotion of this one, add --force")
}

/// Whether the step begins what an operator has ordered, and is no mere preparation.
pub(super) fn is_binding(step: &Step) -> bool {
    matches!(
        step,
        Step::WritePermits(_)
            | Step::DeletePermit(..)
            | Step::Propose { marks: Marks::Close | Marks::Open | Marks::Yield(_) | Marks::GiveUp, .. }
    )
}

impl Mirrors<'_> {
    pub(super) fn carry_out(&self, group: &mut Group, order: Order) -> Result<()> {
        self.carry_out_until(group, order, |_| false)
    }

    pub(super) fn carry_out_until(
        &self,
        group: &mut Group,
        order: Order,
        stops_at: fn(&Step) -> bool,
    ) -> Result<()> {
        let (mut permits, mut races, mut has_looked_twice) = (Permits::Untouched, 0, false);
        loop {
            let step =
                next(order, &group.facts(permits)).map_err(|refusal| group.explain_refusal(refusal))?;
            match step.filter(|it| !stops_at(it)) {
                None => return Ok(()),
                Some(Step::Publish) => self.publish(group)?,
                Some(Step::WritePermits(term)) => {
                    permits = Permits::Written(self.write_permits(group, term)?)
                }
                Some(Step::ReadPermit(last, side)) => {
                    permits =
                        permits.after_reading(last, self.has_note(group, &Note::Permit { last, side })?);
                    // The cluster would open a disk that has lost data since the command began.
                    self.refresh(group, &group.members())?;
                }
                Some(Step::DeletePermit(last, side)) => {
                    self.delete_note(group, &Note::Permit { last, side })?;
                    permits = Permits::OtherDeleted(last);
                }
                // These rest on what the disks lack, and the store was listed after them.
                Some(Step::Propose { record, .. })
                    if !has_looked_twice
                        && (record.side.is_none() || record.declined != group.record.declined) =>
                {
                    has_looked_twice = true;
                    self.survey_again(group)?;
                }
                Some(Step::Propose { replaces, record, marks }) => {
                    permits = permits.after_proposing();
                    match self.change(group, Change { replaces, record }, marks) {
                        Err(problem) if problem.code == "mirror_moved_on" && races < MOST_RACES => {
                            races += 1;
                            self.survey_again(group)?;
                        }
                        outcome => outcome?,
                    }
                }
            }
        }
    }

    fn change(&self, group: &mut Group, change: Change, marks: Marks) -> Result<()> {
        let (base, demoted) = (change.record.base, group.disks_at(MirrorSide::Demoted));
        let having = |point| {
            Vec::from_iter(demoted.iter().filter(|it| group.snapshot_at(it, point).is_some()).cloned())
        };
        match marks {
            Marks::Stay => self.commit(group, change, &[], (MirrorSide::Source, None)),
            Marks::Close => {
                let base = base.filter(|_| change.record.side != Some(Side::Standby));
                self.commit(group, change, &group.disks_at(MirrorSide::Source), (MirrorSide::Demoted, base))
            }
            Marks::Open => {
                let members = group.members();
                if let Some(mark) = group.mark().filter(|mark| mark.disks != members.len()) {
                    self.remark(format!(
                        "{} has only {} of its {} disks",
                        group.name(),
                        members.len(),
                        mark.disks
                    ));
                }
                self.commit(group, change, &members, (MirrorSide::Source, base))
            }
            Marks::Follow(last) => {
                let disks = having(last);
                self.make_standby(group, change, &disks, Some(last))
            }
            Marks::Yield(points) => {
                let common = points.into_iter().flatten().filter(|&it| !having(it).is_empty()).max();
                let disks = common.map(having).unwrap_or_default();
                self.keep_diverged(&disks)?;
                self.make_standby(group, change, &disks, common)
            }
            Marks::GiveUp => {
                self.keep_diverged(&demoted).and_then(|()| self.make_standby(group, change, &demoted, None))
            }
        }
    }

    /// One event changes the record and the marks. The group then shows both as they are.
    fn commit(
        &self,
        group: &mut Group,
        Change { replaces, record }: Change,
        disks: &[Disk],
        (side, point): (MirrorSide, Option<Point>),
    ) -> Result<()> {
        // A standby's copies may have gone on to later terms than its record, and strays must not outrank them.
        let term = group
            .marks()
            .map(|it| it.term)
            .filter(|_| record.side == Some(Side::Standby))
            .fold(record.term, u32::max);
        // A disk that was removed after its demotion is missing from the last point's copy.
        let whole = group
            .mark()
            .filter(|_| point.is_some() && point == group.record.last)
            .map_or(disks.len(), |it| it.disks);
        let marks = NewMirrorMark {
            disks: disks.iter().map(Disk::exact_name).collect(),
            mark: group.new_mark(term, side, point, whole),
            taken_ms: point.and_then(|it| group.time_of(it)),
            original: None,
        };
        if group.keeps_records {
            let record = serde_json::to_string(&record).expect("it is plain data");
            self.cluster.admin().set_mirror_record(&NewMirrorRecord { replaces, record, marks })?;
        } else if !disks.is_empty() {
            self.set_marks(marks)?;
        }
        group.record = record;
        self.refresh(group, disks)
    }

    pub(super) fn set_marks(&self, marks: NewMirrorMark) -> Result<()> {
        match self.cluster.admin().set_mirror_mark(&marks) {
            // A node of release 0.4.0 does not know the field. This can go once no upgrade may begin at that release.
            Err(problem) if problem.code == "bad_request" => {
                self.cluster.admin().set_mirror_mark(&NewMirrorMark { taken_ms: None, ..marks })
            }
            outcome => outcome,
        }
    }

    fn keep_diverged(&self, disks: &[Disk]) -> Result<()> {
        for disk in disks {
            let mut name = format!("diverged.{}", disk.mirror.as_ref().map_or(0, |mark| mark.term));
            // Each group counts its own terms, so a disk that has changed its group may have older data under that name.
            if disk.snapshots.iter().any(|it| it.name == name) {
                name = format!("{name}.{}", now_ms());
            }
            self.take_now(&name, std::slice::from_ref(disk))?;
            self.remark(format!("{}@{name} keeps what the disk has now", disk.name));
        }
        Ok(())
    }

    fn take_now(&self, name: &str, disks: &[Disk]) -> Result<()> {
        let names = vec![disks.iter().map(Disk::exact_name).collect()];
        summarise(self.backups.take(self.cluster, name, names, SNAPSHOT_PATIENCE)?, self.backups.watcher)
    }

    /// Returns demoted disks to the point. The cluster refuses that if one has been opened since its last snapshot, as by an
    /// export, since it cannot tell a reader from a writer. So this takes another, and keeps it if it has other data.
    fn make_standby(
        &self,
        group: &mut Group,
        change: Change,
        disks: &[Disk],
        point: Option<Point>,
    ) -> Result<()> {
        match self.commit(group, change, disks, (MirrorSide::Standby, point)) {
            Err(problem) if problem.code == "diverged" => {}
            outcome => return outcome,
        }
        let name = format!("diverged.{}.{}", group.record.term, now_ms());
        self.take_now(&name, disks)?;
        let mut needless = Vec::new();
        for disk in disks {
            if point.and_then(|point| self.is_same_as(group, point, disk, &name)) == Some(true) {
                needless.push(disk.exact_name());
            } else {
                self.remark(format!("{}@{name} keeps what the disk has now", disk.name));
            }
        }
        let marked = self.commit(group, change, disks, (MirrorSide::Standby, point));
        needless.iter().try_for_each(|disk| self.cluster.admin().remove_snapshot(disk, &name).map(drop))?;
        marked
    }

    /// Whether the disk's snapshot `name` has the same data as the point, whose snapshot is going to stay.
    fn is_same_as(&self, group: &Group, point: Point, disk: &Disk, name: &str) -> Option<bool> {
        let disk = self.cluster.admin().disk(&disk.exact_name()).ok()?;
        let (base, new) =
            (group.snapshot_at(&disk, point)?, disk.snapshots.iter().find(|it| it.name == name)?);
        let exported = self.cluster.export(&disk, new, Some((base, None)), &mut io::sink()).ok()?;
        Some(exported.checksum.to_string() == *base.checksum.as_ref()?)
    }
}

#[derive(Clone, Copy)]
struct Change {
    replaces: u64,
    record: Record,
}
