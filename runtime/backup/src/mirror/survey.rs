//! Where each group stands, by one listing of the disks and one of the store.

use std::collections::BTreeMap;

use paddock_admin_types::{Disk, Kind, MirrorMark, MirrorSide, NewMirrorMark, Problem, Snapshot};
use paddock_membership::MirrorPoint;

use super::layout::{Note, folder_of};
use super::{Choice, Mirror, Mirrors, WORKERS};
use crate::original::MAY_BE_COPY;
use crate::{Result, digest_number, during, in_parallel};

/// The first bits of a group's id stand for its mirror, and the others for its name.
const NAME_BITS: u32 = 48;

pub(super) struct Survey<'a> {
    pub(super) groups: Vec<Group<'a>>,
    /// Those whose source this site was until they lost their last disk, if the store has yet to show that.
    pub(super) emptied: Vec<Group<'a>>,
    /// If the store could not be listed, the groups have no notes.
    pub(super) store: Result<()>,
}

#[derive(Clone)]
pub(super) struct Group<'a> {
    /// This cluster's id.
    pub(super) site: &'a str,
    pub(super) mirror: &'a str,
    pub(super) policy: &'a Mirror,
    pub(super) id: u64,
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
            let mut groups = BTreeMap::new();
            let new = |id| Group {
                site: &self.site,
                mirror,
                policy,
                id,
                disks: Vec::new(),
                notes: Vec::new(),
                claimed_name: None,
            };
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
            for group in groups.into_values().filter(|it| choice.includes(mirror, it.id)) {
                if group.is_to_be_ended() {
                    survey.emptied.push(group);
                } else if !group.disks.is_empty() || group.is_expected() {
                    survey.groups.push(group);
                }
            }
        }
        survey.groups.sort_by_cached_key(|it| (it.mirror, it.name()));
        Ok(survey)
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

    /// Looks the group's disks up again, and its notes if the store has answered before.
    pub(super) fn survey_again(&self, group: &mut Group) -> Result<()> {
        let disks = group.policy.disks(self.cluster)?.into_iter();
        group.disks =
            disks.filter(|disk| group_of(group.mirror, group.policy, disk) == Some(group.id)).collect();
        if group.notes.is_empty() { Ok(()) } else { self.list_notes_again(group) }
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

    /// Gives the disks their mark in one event, and then has the group show them as they are. The site has the point.
    pub(super) fn mark(
        &self,
        group: &mut Group,
        disks: &[Disk],
        stand: (u32, MirrorSide),
        point: Option<MirrorPoint>,
    ) -> Result<()> {
        let taken_ms = point.and_then(|it| group.time_of(it));
        self.mark_with_time(group, disks, stand, (point, taken_ms))
    }

    pub(super) fn mark_with_time(
        &self,
        group: &mut Group,
        disks: &[Disk],
        (term, side): (u32, MirrorSide),
        (point, taken_ms): (Option<MirrorPoint>, Option<u64>),
    ) -> Result<()> {
        let mark = group.new_mark(term, side, point, disks.len());
        let new = NewMirrorMark { disks: disks.iter().map(Disk::exact_name).collect(), mark, taken_ms };
        match self.cluster.admin().set_mirror_mark(&new) {
            // A node of release 0.4.0 does not know the field. This can go once no upgrade may begin at that release.
            Err(problem) if problem.code == "bad_request" => {
                self.cluster.admin().set_mirror_mark(&NewMirrorMark { taken_ms: None, ..new })?;
            }
            outcome => outcome?,
        }
        self.refresh(group, disks)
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

    /// The latest that any of its disks has. Those with an earlier one have left the group.
    pub(super) fn mark(&self) -> Option<&MirrorMark> {
        let marks = self.disks.iter().filter_map(|disk| disk.mirror.as_ref());
        marks
            .filter(|mark| mark.group == self.key())
            .max_by_key(|&mark| (mark.term, mark.side, point_of(mark)))
    }

    /// The point in the mark.
    pub(super) fn point(&self) -> Option<MirrorPoint> {
        self.mark().and_then(point_of)
    }

    pub(super) fn side(&self) -> MirrorSide {
        let unmarked = if self.disks.is_empty() { MirrorSide::Standby } else { MirrorSide::Source };
        self.mark().map_or(unmarked, |mark| mark.side)
    }

    /// The disks of the group's next point, or at a standby those of its newest.
    pub(super) fn members(&self) -> Vec<Disk> {
        let is_member = |disk: &&Disk| match self.side() {
            MirrorSide::Source => side_of(disk) == MirrorSide::Source,
            _ => disk.mirror.as_ref() == self.mark(),
        };
        self.disks.iter().filter(is_member).cloned().collect()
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

    /// A disk that admits guests, and has got the group's label while the group admits none here.
    pub(super) fn stray(&self) -> Option<&Disk> {
        self.disks.iter().find(|it| side_of(it) == MirrorSide::Source && self.side() != MirrorSide::Source)
    }

    pub(super) fn awaits_first_copy(&self) -> bool {
        let is_stored = self.notes.iter().any(|note| matches!(note, Note::Point { .. } | Note::Ack(_)));
        self.point().is_none() && (self.side() == MirrorSide::Standby || !is_stored)
    }

    pub(super) fn acks(&self) -> impl Iterator<Item = MirrorPoint> {
        self.notes.iter().filter_map(|note| if let Note::Ack(point) = note { Some(*point) } else { None })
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
