//! Finds the points that an operator means, and lists them.

use std::collections::BTreeSet;

use paddock_admin_types::{Kind, Problem};
use paddock_diff::Settings;
use serde::Serialize;

use crate::history::{Condition, History};
use crate::layout::{Manifest, Point, Source, newest_with};
use crate::store::is_of_store;
use crate::{Backups, DAMAGED, Result, digest, in_parallel};

/// How many small requests are under way at once.
pub(crate) const PARALLEL_REQUESTS: usize = 32;

/// Each field that is set leaves fewer points.
#[derive(Clone, Default)]
pub struct Selection {
    /// `NAME` or `NAME:ID`, as at the time of some point.
    pub disk: Option<String>,
    pub group: Option<String>,
    pub cluster: Option<String>,
    pub point: Option<String>,
    /// No later than this, in seconds since 1970.
    pub at: Option<u64>,
}

/// One point. What its manifest says is absent if that cannot be read.
#[derive(Serialize)]
pub struct Listed {
    pub point: String,
    pub cluster: String,
    pub disk: Option<String>,
    pub disk_id: u64,
    pub group: Option<String>,
    /// When its snapshot was taken, in seconds since 1970.
    pub time: u64,
    pub policy: String,
    pub chain: String,
    /// `None` for a full backup.
    pub parent: Option<String>,
    pub condition: Condition,
    /// The disk was marked when the point was stored, or an accepted loss had changed the snapshot.
    pub may_have_lost_data: bool,
    pub snapshot: Option<String>,
    pub size: Option<u64>,
    pub stored_bytes: Option<u64>,
    pub settings: Option<Settings>,
}

impl Selection {
    pub(crate) fn name_and_id(&self) -> Option<(&str, Option<&str>)> {
        let disk = self.disk.as_deref()?;
        Some(disk.split_once(':').map_or((disk, None), |(name, id)| (name, Some(id))))
    }

    /// Oldest first. A disk that has been renamed is found under each of its names, with all its points.
    pub(crate) fn points_of<'a>(&self, history: &'a History) -> Vec<&'a Point> {
        let Source { cluster, disk } = &history.source;
        let is_disk = |(name, id): (&str, Option<&str>)| {
            let name = digest(name);
            id.is_none_or(|id| id == disk.to_string()) && history.points().any(|it| it.name_digest == name)
        };
        if !self.name_and_id().is_none_or(is_disk) || self.cluster.as_ref().is_some_and(|it| it != cluster) {
            return Vec::new();
        }
        self.without_disk(history)
    }

    pub(crate) fn without_disk<'a>(&self, history: &'a History) -> Vec<&'a Point> {
        let group = self.group.as_deref().map(digest);
        let is_wanted = |point: &&Point| {
            (group.is_none() || point.group_digest == group)
                && self.point.as_ref().is_none_or(|id| *id == point.id.to_string())
                && self.at.is_none_or(|at| point.time <= at)
        };
        history.points().filter(is_wanted).collect()
    }

    /// Whether another cluster has a selected point from after that time. The VM may have moved there.
    pub(crate) fn has_newer_elsewhere(&self, histories: &[History], cluster: &str, time: u64) -> bool {
        let others = histories.iter().filter(|it| it.source.cluster != cluster);
        others.flat_map(|it| self.points_of(it)).any(|point| point.time > time)
    }

    pub(crate) fn nothing_found(&self) -> Problem {
        let what = self.disk.as_ref().or(self.group.as_ref()).map_or(String::new(), |it| format!(" of {it}"));
        let when = if self.at.is_some() { " from that time or earlier" } else { "" };
        let such = if self.point.is_some() || self.cluster.is_some() { "such " } else { "" };
        Problem::new(Kind::NotFound, "no_backup", format!("the store has no {such}backup{what}{when}"))
            .next("paddock backup list")
    }
}

impl Backups<'_> {
    /// The points, by disk, and each disk's oldest first.
    pub fn list(&self, selection: &Selection) -> Result<Vec<Listed>> {
        let histories = self.selected(selection)?;
        let points =
            histories.iter().flat_map(|it| selection.points_of(it).into_iter().map(move |point| (it, point)));
        let listed = in_parallel(&Vec::from_iter(points), PARALLEL_REQUESTS, |&(history, point)| {
            let source = &history.source;
            let was_deleted = || Ok::<_, Problem>(self.history(source)?.points().all(|it| it.id != point.id));
            match self.manifest(source, point) {
                Err(problem) if is_of_store(&problem) => Err(problem),
                // A runner may have pruned its chain since the listing.
                Err(problem) if problem.code == DAMAGED && was_deleted()? => Ok(None),
                manifest => Ok(Some(Listed::new(source, point, manifest.ok(), history.is_sound(point)))),
            }
        });
        let listed = listed.into_iter().filter_map(Result::transpose).collect::<Result<Vec<_>>>()?;
        if listed.iter().all(|it| it.condition == Condition::Unreadable) {
            self.check_store()?;
        }
        Ok(listed)
    }

    /// The disks that have a selected point.
    pub(crate) fn selected(&self, selection: &Selection) -> Result<Vec<History>> {
        let mut listed = self.histories()?;
        if listed.is_empty() {
            self.check_store()?;
        }
        // The listing may lack the very point, so a disk that has any is looked at.
        let at_any_time = Selection { point: None, at: None, ..selection.clone() };
        listed.retain(|history| !at_any_time.points_of(history).is_empty());
        let mut sources = BTreeSet::from_iter(listed.into_iter().map(|it| it.source));
        // It may lack the whole disk too.
        for name in
            selection.name_and_id().map(|(name, _)| name).into_iter().chain(selection.group.as_deref())
        {
            sources.extend(self.named_by(&newest_with(&digest(name)))?.map(|(source, _)| source));
        }
        let checked = in_parallel(&Vec::from_iter(sources), PARALLEL_REQUESTS, |source| {
            let history = self.history(source)?;
            selection.at.map_or(Ok(()), |time| self.check_has_no_gap(&history, time)).map(|()| history)
        });
        let mut histories = checked.into_iter().collect::<Result<Vec<_>>>()?;
        histories.retain(|history| !selection.points_of(history).is_empty());
        Ok(histories)
    }

    /// Several disks may have had one name. The one that has it now is meant, and otherwise the operator must say which.
    pub(crate) fn one_disk(&self, selection: &Selection, present: Option<&Source>) -> Result<History> {
        let mut histories = self.selected(selection)?;
        let name = selection.name_and_id().map_or("DISK", |(name, _)| name);
        let mut message = format!("the store has {} disks that were named {name}", histories.len());
        let present = present.filter(|it| selection.cluster.as_ref().is_none_or(|id| *id == it.cluster));
        if let Some(present) = present {
            let history = self.history(present)?;
            match selection.without_disk(&history).last() {
                Some(point) if !selection.has_newer_elsewhere(&histories, &present.cluster, point.time) => {
                    return Ok(history);
                }
                Some(_) => {
                    message = format!("another cluster has stored a newer point of a disk named {name}")
                }
                None => message = format!("only other disks that were named {name} have such a point"),
            }
            histories.retain(|it| it.source != *present);
            histories.extend((!selection.without_disk(&history).is_empty()).then_some(history));
        }
        let is_exact = present.is_none() || selection.point.is_some();
        if histories.is_empty() || (histories.len() == 1 && is_exact) {
            return histories.pop().ok_or_else(|| selection.nothing_found());
        }
        let choices =
            histories.iter().map(|it| format!("{name}:{} --cluster {}", it.source.disk, it.source.cluster));
        Err(Problem::new(Kind::Conflict, "ambiguous", message)
            .because(format!("paddock backup list {name} shows their points"))
            .next(format!("name one of: {}", Vec::from_iter(choices).join("; "))))
    }
}

impl Listed {
    pub(crate) fn new(source: &Source, point: &Point, manifest: Option<Manifest>, is_sound: bool) -> Self {
        let known = manifest.as_ref();
        Self {
            point: point.id.to_string(),
            cluster: source.cluster.clone(),
            disk: known.map(|it| it.disk.clone()),
            disk_id: source.disk,
            group: known.and_then(|it| Some(it.group.as_ref()?.name.clone())),
            time: point.time,
            policy: point.policy.clone(),
            chain: point.chain.to_string(),
            parent: point.parent.map(|parent| parent.to_string()),
            condition: match (known, is_sound) {
                (None, _) => Condition::Unreadable,
                (_, false) => Condition::Damaged,
                (_, true) => Condition::Stored,
            },
            may_have_lost_data: known.is_some_and(|it| it.may_have_lost_data),
            snapshot: known.map(|it| it.snapshot.clone()),
            size: known.map(|it| it.size),
            stored_bytes: known.map(|it| it.stored_bytes),
            settings: manifest.map(|it| it.settings),
        }
    }
}
