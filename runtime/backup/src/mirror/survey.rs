//! Where each group stands, by one listing each of the records, the disks and the store.

use std::collections::BTreeMap;

use paddock_admin_types::{Disk, Kind, MirrorMark, MirrorSide, Problem, Snapshot};
use paddock_membership::MirrorPoint;
use paddock_mirror::{Mark, Record, Side, claims};

use super::layout::{Note, folder_of};
use super::{Choice, Mirror, Mirrors, WORKERS};
use crate::original::MAY_BE_COPY;
use crate::{Result, digest_number, during, in_parallel};

/// The first bits of a group's id stand for its mirror, and the others for its name.
const NAME_BITS: u32 = 48;
const MIRROR_DIGITS: usize = (u64::BITS - NAME_BITS) as usize / 4;

pub(super) struct Survey<'a> {
    pub(super) groups: Vec<Group<'a>>,
    /// Those that no operator is shown, since they have no disk here, and that need a step all the same.
    pub(super) emptied: Vec<Group<'a>>,
    /// If the store could not be listed, the groups have no notes.
    pub(super) store: Result<()>,
}

#[derive(Clone)]
pub(super) struct Group<'a> {
    /// This cluster's id.
    pub(super) site: u64,
    pub(super) mirror: &'a str,
    pub(super) policy: &'a Mirror,
    pub(super) id: u64,
    /// The log's. Until that has one, it is what the marks and the site's claim imply.
    pub(super) record: Record,
    pub(super) keeps_records: bool,
    /// Those that have the group's label or its mark, also if they are no [members](Self::members).
    pub(super) disks: Vec<Disk>,
    pub(super) notes: Vec<Note>,
    /// Only looked up for an operator, and only if the group has no disk here.
    pub(super) claimed_name: Option<String>,
}

fn id_of(mirror: &str, group: &str) -> u64 {
    (digest_number(mirror) << NAME_BITS) | (digest_number(group) >> (u64::BITS - NAME_BITS))
}

pub(super) fn is_of_mirror(id: u64, mirror: &str) -> bool {
    id >> NAME_BITS == id_of(mirror, "") >> NAME_BITS
}

/// A disk that is being restored or cloned joins its group once it is whole.
pub(super) fn group_of(mirror: &str, policy: &Mirror, disk: &Disk) -> Option<u64> {
    match disk.mirror.as_ref().filter(|mark| mark.side != MirrorSide::Source) {
        _ if disk.unfinished.as_ref().is_some_and(|it| it.command != "apply") => None,
        // A clone has its project's label, which may be the one that selects the mirror's disks.
        None if super::rehearse::is_as_cloned(disk) => None,
        Some(mark) => u64::from_str_radix(&mark.group, 16).ok().filter(|&id| is_of_mirror(id, mirror)),
        None => Some(id_of(mirror, &policy.group_of(disk))),
    }
}

pub(super) fn side_of(disk: &Disk) -> MirrorSide {
    disk.mirror.as_ref().map_or(MirrorSide::Source, |mark| mark.side)
}

pub(super) fn point_of(mark: &MirrorMark) -> Option<MirrorPoint> {
    Some(MirrorPoint::of_snapshot(mark.snapshot.as_deref()?)?.1)
}

impl Choice<'_> {
    pub(super) fn includes(&self, mirror: &str, id: u64) -> bool {
        self.group.is_none_or(|group| id_of(mirror, group) == id)
    }
}

impl Mirrors<'_> {
    pub(super) fn survey(&self, choice: Choice) -> Result<Survey<'_>> {
        self.check_has(choice)?;
        let all = &self.backups.config.mirrors;
        let store = match self.backups.check_store_for(self.cluster) {
            Err(problem) if problem.code == MAY_BE_COPY || problem.kind == Kind::Unreachable => {
                return Err(problem);
            }
            store => store,
        };
        let mut survey = Survey { groups: Vec::new(), emptied: Vec::new(), store };
        for (mirror, policy) in all.iter().filter(|it| choice.mirror.is_none_or(|name| name == it.0)) {
            let records = self.records(&format!("{:016x}", id_of(mirror, ""))[..MIRROR_DIGITS])?;
            let new = |id| Group {
                site: self.site,
                mirror,
                policy,
                id,
                record: records.as_ref().and_then(|it| it.get(&id)).copied().unwrap_or_default(),
                keeps_records: records.is_some(),
                disks: Vec::new(),
                notes: Vec::new(),
                claimed_name: None,
            };
            // Two mirrors may share their first digits, so a record alone makes no group.
            let mut groups = BTreeMap::new();
            for disk in policy.disks(self.cluster)? {
                if let Some(id) = group_of(mirror, policy, &disk) {
                    groups.entry(id).or_insert_with(|| new(id)).disks.push(disk);
                }
            }
            // The notes come last. Beside later disks, they could lack the acknowledgement of the oldest snapshot, which
            // would then be sent in full.
            survey.store = survey.store.and_then(|()| {
                self.list_notes(&folder_of(mirror, "state"), |id, note| {
                    groups.entry(id).or_insert_with(|| new(id)).notes.push(note)
                })
            });
            for mut group in groups.into_values().filter(|it| choice.includes(mirror, it.id)) {
                group.infer_record();
                if group.is_shown() {
                    survey.groups.push(group);
                } else if !group.is_settled() || group.has_applied_points() {
                    survey.emptied.push(group);
                }
            }
        }
        survey.groups.sort_by_cached_key(|it| (it.mirror, it.name()));
        Ok(survey)
    }

    /// Those of the groups whose ids begin like this, or `None` if the cluster has yet to reach format 5.
    fn records(&self, digits: &str) -> Result<Option<BTreeMap<u64, Record>>> {
        let listed = match self.cluster.admin().mirror_records(digits) {
            // A node of release 0.4.0 does not know the request.
            Err(problem) if ["needs_format", "bad_request"].contains(&&*problem.code) => return Ok(None),
            listed => listed?,
        };
        let parse = |it: &paddock_admin_types::MirrorRecord| {
            Some((u64::from_str_radix(&it.group, 16).ok()?, serde_json::from_str(&it.record).ok()?))
        };
        listed.iter().map(parse).collect::<Option<_>>().map(Some).ok_or_else(|| {
            Problem::new(Kind::Failed, "later_release", "the cluster runs a later release")
                .next("upgrade paddock on this host")
        })
    }

    /// Also names the groups that have yet to arrive.
    pub(super) fn survey_for_operator(&self, choice: Choice) -> Result<Survey<'_>> {
        let mut survey = self.survey(choice)?;
        let name_of = |it: &Group| if it.disks.is_empty() { self.claimed_name(it) } else { None };
        for (name, group) in in_parallel(&survey.groups, WORKERS, name_of).into_iter().zip(&mut survey.groups)
        {
            group.claimed_name = name;
        }
        survey.groups.sort_by_cached_key(|it| (it.mirror, it.name()));
        Ok(survey)
    }

    pub(super) fn check_has(&self, choice: Choice) -> Result<()> {
        let Some(name) = choice.mirror.filter(|&name| !self.backups.config.mirrors.contains_key(name)) else {
            return Ok(());
        };
        let message = format!("the configuration has no mirror {name}");
        Err(Problem::new(Kind::NotFound, "no_such_mirror", message).next("paddock mirror status"))
    }

    /// Looks the group's record and disks up again, and its notes if the store has answered before.
    pub(super) fn survey_again(&self, group: &mut Group) -> Result<()> {
        let records = self.records(&group.key())?;
        let disks = group.policy.disks(self.cluster)?.into_iter();
        group.keeps_records = records.is_some();
        group.record = records.and_then(|mut it| it.remove(&group.id)).unwrap_or_default();
        group.disks =
            disks.filter(|disk| group_of(group.mirror, group.policy, disk) == Some(group.id)).collect();
        let listed = if group.notes.is_empty() { Ok(()) } else { self.list_notes_again(group) };
        group.infer_record();
        listed
    }

    pub(super) fn list_notes_again(&self, group: &mut Group) -> Result<()> {
        let mut notes = Vec::new();
        self.list_notes(&group.folder(), |_, note| notes.push(note))?;
        group.notes = notes;
        Ok(())
    }

    /// For an operator's command, which must not succeed by finding nothing to do. A group that has ended is meant only if
    /// it is named.
    pub(super) fn chosen(&self, choice: Choice) -> Result<Survey<'_>> {
        let mut survey = self.survey_for_operator(choice)?;
        for group in survey.groups.extract_if(.., |it| choice.group.is_none() && it.has_ended()) {
            self.remark(format!(
                "{0} is left out, since its source has no disk of it any more; --group {0} means its old copy",
                shell_words::quote(&group.name())
            ));
        }
        if survey.groups.is_empty() {
            let message = choice
                .group
                .map_or("the mirror has no disk".to_owned(), |it| format!("there is no group {it}"));
            return survey.store.and(Err(
                Problem::new(Kind::NotFound, "no_such_group", message).next("paddock mirror status")
            ));
        }
        Ok(survey)
    }

    /// Looks the disks up until two rounds agree. If a mark or a snapshot came between two of them, a part of the group
    /// would pass for all of it.
    pub(super) fn refresh(&self, group: &mut Group, disks: &[Disk]) -> Result<()> {
        let look_up =
            || disks.iter().map(|it| self.cluster.admin().disk(&it.exact_name())).collect::<Result<Vec<_>>>();
        let progress =
            |disk: &Disk| (disk.mirror.clone(), Vec::from_iter(disk.snapshots.iter().map(|it| it.id)));
        let mut fresh = look_up()?;
        while disks.len() > 1 {
            let earlier = std::mem::replace(&mut fresh, look_up()?);
            if earlier.iter().map(progress).eq(fresh.iter().map(progress)) {
                break;
            }
        }
        group.disks.retain(|old| disks.iter().all(|it| it.id != old.id));
        group.disks.extend(fresh);
        Ok(())
    }
}

impl Group<'_> {
    pub(super) fn key(&self) -> String {
        format!("{:016x}", self.id)
    }

    pub(super) fn name(&self) -> String {
        let names = Vec::from_iter(self.disks.iter().map(|disk| self.policy.group_of(disk)));
        let own = names.iter().find(|name| id_of(self.mirror, name) == self.id);
        own.or(names.first()).or(self.claimed_name.as_ref()).cloned().unwrap_or_else(|| self.key())
    }

    pub(super) fn explain(&self, verb: &str, problem: Problem) -> Problem {
        during(format!("cannot {verb} the group {} of {}", self.name(), self.mirror), problem)
    }

    pub(super) fn new_mark(
        &self,
        term: u32,
        side: MirrorSide,
        point: Option<MirrorPoint>,
        disks: usize,
    ) -> MirrorMark {
        MirrorMark { group: self.key(), term, side, snapshot: point.map(|it| it.snapshot(self.id)), disks }
    }

    fn infer_record(&mut self) {
        if self.record.version > 0 {
            return;
        }
        let mark = self.marks().max_by_key(|&mark| (mark.term, mark.side, point_of(mark))).map(|mark| {
            let side = match mark.side {
                MirrorSide::Source => Side::Source,
                MirrorSide::Demoted => Side::Demoted,
                MirrorSide::Standby => Side::Standby,
            };
            Mark {
                group: self.id,
                term: mark.term,
                side,
                point: point_of(mark),
                disks: mark.disks,
                taken_ms: None,
                original: None,
            }
        });
        self.record = claims::own_record(mark, self.claim_of(self.site), &self.traces());
    }

    /// A standby expects every group that the other site leads, so that a promotion misses none.
    fn is_shown(&self) -> bool {
        let is_expected = self.standing().leader().is_some()
            || (self.side() == MirrorSide::Standby && self.next_point().is_some());
        let is_on_offer = self.record.last.is_some() && !self.standing().has_handed_over();
        let is_ending = self.record.side == Some(Side::Source) && self.members().is_empty();
        is_expected || is_on_offer || !(self.disks.is_empty() || is_ending)
    }

    /// Whether the group has lost its last disk at its source, and this site has only old copies.
    pub(super) fn has_ended(&self) -> bool {
        let standing = self.standing();
        let source =
            if self.record.side == Some(Side::Standby) { standing.other() } else { Some(&self.record) };
        source.is_some_and(|it| it.side.is_none())
            && standing.leader().is_none()
            && self.disks.iter().all(|disk| side_of(disk) == MirrorSide::Standby)
    }

    pub(super) fn marks(&self) -> impl Iterator<Item = &MirrorMark> {
        let key = self.key();
        self.disks.iter().filter_map(|disk| disk.mirror.as_ref()).filter(move |mark| mark.group == key)
    }

    /// That of the disks which are at the record's side. Those with an earlier one have left the group.
    pub(super) fn mark(&self) -> Option<&MirrorMark> {
        let (side, is_bound) = (self.side(), matches!(self.record.side, Some(Side::Demoted | Side::Standby)));
        let marks =
            self.marks().filter(|mark| mark.side == side && (!is_bound || mark.term >= self.record.term));
        marks.max_by_key(|&mark| (point_of(mark), mark.term))
    }

    /// A standby's newest whole point. For the other sides, that of the last promotion.
    pub(super) fn point(&self) -> Option<MirrorPoint> {
        if self.side() == MirrorSide::Standby { self.mark().and_then(point_of) } else { self.record.base }
    }

    pub(super) fn side(&self) -> MirrorSide {
        match self.record.side {
            Some(Side::Source) => MirrorSide::Source,
            Some(Side::Demoted) => MirrorSide::Demoted,
            None if self.disks.iter().any(|it| side_of(it) == MirrorSide::Source) => MirrorSide::Source,
            None | Some(Side::Standby) => MirrorSide::Standby,
        }
    }

    pub(super) fn disks_at(&self, side: MirrorSide) -> Vec<Disk> {
        self.disks.iter().filter(|it| side_of(it) == side).cloned().collect()
    }

    /// The disks of the group's next point, or at a standby those of its newest.
    pub(super) fn members(&self) -> Vec<Disk> {
        let (side, mark) = (self.side(), self.mark());
        let mut members = self.disks_at(side);
        members.retain(|disk| side == MirrorSide::Source || disk.mirror.as_ref() == mark);
        members
    }

    /// Why this standby does not have all of its newest point any more.
    pub(super) fn flaw(&self) -> Option<String> {
        if self.side() != MirrorSide::Standby {
            return None;
        }
        let members = self.members();
        if self.mark().is_none_or(|mark| mark.disks != members.len()) {
            return Some("one of its disks has been removed here, or has lost its label".to_owned());
        }
        members.iter().find_map(|disk| match self.point().and_then(|it| self.snapshot_at(disk, it)) {
            None => Some(format!("{} lacks the snapshot of its point", disk.name)),
            Some(snapshot) => {
                snapshot.may_have_lost_data.then(|| format!("{} may have lost data here", disk.name))
            }
        })
    }

    /// A disk that has got the group's label while the group admits no guest here, and has yet to become a copy.
    pub(super) fn stray(&self) -> Option<&Disk> {
        self.disks.iter().find(|it| side_of(it) < self.side())
    }

    pub(super) fn awaits_first_copy(&self) -> bool {
        let is_stored = self.notes.iter().any(|note| matches!(note, Note::Point { .. } | Note::Ack(_)));
        self.point().is_none() && (self.side() == MirrorSide::Standby || !is_stored)
    }

    /// The same for a disk and for its copies, and never used twice.
    pub(super) fn original_of(&self, disk: &Disk) -> String {
        disk.mirror_original.clone().unwrap_or_else(|| crate::digest(&format!("{}:{}", self.site, disk.id)))
    }

    pub(super) fn snapshot_at<'d>(&self, disk: &'d Disk, point: MirrorPoint) -> Option<&'d Snapshot> {
        let name = point.snapshot(self.id);
        disk.snapshots.iter().find(|it| it.name == name)
    }

    /// When the source took the point, in milliseconds since 1970.
    ///
    /// A point's number is that time, except for a last point, and after the source's clock has been ahead. This site's
    /// snapshot then dates a point of its own. It does not date one of the other site, which may have been long on its way.
    pub(super) fn time_of(&self, point: MirrorPoint) -> Option<u64> {
        let created =
            self.disks.iter().filter_map(|disk| Some(self.snapshot_at(disk, point)?.created)).min()?;
        let latest = created.saturating_mul(1000).saturating_add(999);
        if self.point() != Some(point) {
            return Some(point.number.min(latest));
        }
        let mut marked = self.disks.iter().filter(|disk| disk.mirror.as_ref() == self.mark());
        let stated = marked.find_map(|disk| disk.mirror_taken_ms).unwrap_or(point.number);
        // The two sites' clocks may differ by as much as the lag.
        (stated.saturating_sub(latest) <= self.policy.lag * 1000).then_some(stated.min(latest))
    }
}
