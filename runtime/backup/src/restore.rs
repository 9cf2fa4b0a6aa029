//! Restores a point by merging its lineage into one import. So it needs no scratch space, and the cluster undoes it if it
//! fails or is killed.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, UNIX_EPOCH};

use paddock_admin_types::{Kind, Problem};
use paddock_diff::{DiffError, Merge, Reader};
use serde::Serialize;

use crate::history::History;
use crate::layout::{Manifest, Point, Source};
use crate::objects::Download;
use crate::send::source_of;
use crate::{Backups, Cluster, DAMAGED, Listed, Result, Selection, during};

/// What the points of a lineage fetch ahead together, each in proportion to its size.
const BYTES_AHEAD: u64 = 64 << 20;
const INCOMPLETE: &str = "group_incomplete";
/// The end of the year 9999, after which no date can be written.
const LAST_DATE: u64 = 253_402_300_799;

#[derive(Serialize)]
pub struct Restored {
    pub name: String,
    pub id: u64,
    /// `None` for a backup of the scripts.
    pub from: Option<Listed>,
}

impl Backups<'_> {
    /// Restores the newest of a disk's selected points. If that is damaged, it fails, and does not take an older one.
    pub fn restore(&self, cluster: &dyn Cluster, selection: &Selection, name: &str) -> Result<Restored> {
        let present = match selection.disk.as_deref().map(|disk| cluster.admin().disk(disk)).transpose() {
            Err(problem) if problem.kind == Kind::NotFound => None,
            disk => disk?.map(|disk| source_of(cluster, &disk)),
        };
        let history = self.one_disk(selection, present.as_ref())?;
        let point =
            best(&history, selection.without_disk(&history)).ok_or_else(|| selection.nothing_found())?;
        self.restore_point(cluster, &history, point, name)
    }

    /// Restores all the disks of a group from the newest moment of which each has a point. Their names get the suffix.
    pub fn restore_group(
        &self,
        cluster: &dyn Cluster,
        selection: &Selection,
        suffix: &str,
    ) -> Result<Vec<Restored>> {
        let histories = self.group_in_one_cluster(cluster, selection)?;
        let members = self.newest_whole_moment(&histories, selection)?;
        let name_of = |manifest: &Manifest| format!("{}{suffix}", manifest.disk);
        for (.., manifest) in &members {
            if cluster.admin().disk(&name_of(manifest)).is_ok_and(|disk| disk.unfinished.is_none()) {
                let message = format!("a disk named {} already exists", name_of(manifest));
                return Err(Problem::new(Kind::Conflict, "disk_exists", message)
                    .next("add --suffix, as in --suffix=-b"));
            }
        }
        let mut restored = Vec::new();
        for (history, point, manifest) in &members {
            let outcome = self.restore_point(cluster, history, point, &name_of(manifest));
            restored.push(outcome.map_err(|problem| {
                let rest = members[restored.len()..].iter().map(|(_, point, manifest)| {
                    format!(
                        "paddock backup restore {} --point {} --as {}",
                        manifest.disk,
                        point.id,
                        name_of(manifest)
                    )
                });
                let done = format!("restored only {} of {} disks", restored.len(), members.len());
                during(done, problem).next(format!("for the rest: {}", Vec::from_iter(rest).join("; ")))
            })?);
        }
        Ok(restored)
    }

    fn group_in_one_cluster(&self, cluster: &dyn Cluster, selection: &Selection) -> Result<Vec<History>> {
        let (mut histories, own) = (self.selected(selection)?, cluster.admin().cluster().to_string());
        if histories.iter().any(|it| it.source.cluster == own) {
            histories.retain(|it| it.source.cluster == own);
        }
        let clusters =
            Vec::from_iter(BTreeSet::from_iter(histories.iter().map(|it| it.source.cluster.as_str())));
        if clusters.len() > 1 {
            return Err(Problem::new(Kind::Conflict, "ambiguous", "several clusters have stored that group")
                .next(format!("add --cluster with one of: {}", clusters.join(", "))));
        }
        Ok(histories)
    }

    fn newest_whole_moment<'h>(
        &self,
        histories: &'h [History],
        selection: &Selection,
    ) -> Result<Vec<(&'h History, &'h Point, Manifest)>> {
        let mut by_time = BTreeMap::<u64, Vec<(&History, &Point)>>::new();
        for history in histories {
            for point in selection.points_of(history) {
                by_time.entry(point.time).or_default().push((history, point));
            }
        }
        let mut passed_over = BTreeMap::new();
        for points in newest_first(by_time.into_values().collect()) {
            // Several snapshots can be taken within a second.
            let mut moments = BTreeMap::<String, BTreeMap<u64, (&History, &Point, Manifest)>>::new();
            for (history, point) in points {
                let manifest = self.manifest(&history.source, point)?;
                let moment = moments.entry(manifest.snapshot.clone()).or_default();
                if history.is_sound(point) || !moment.contains_key(&history.source.disk) {
                    moment.insert(history.source.disk, (history, point, manifest));
                }
            }
            for (snapshot, moment) in moments.into_iter().rev() {
                let mut members = moment.values().flat_map(|(.., it)| &it.group).flat_map(|it| &it.members);
                match members.find(|(id, _)| !moment.contains_key(id)) {
                    Some((_, name)) => self.watcher.remark(&format!(
                        "passing over {snapshot}, since {name} has no point of that moment"
                    )),
                    None => {
                        let time = moment.values().map(|it| it.1.time).max().unwrap_or_default();
                        passed_over.retain(|id, (_, later)| !moment.contains_key(id) && *later > time);
                        if !passed_over.is_empty() {
                            return Err(joined_later(passed_over.into_values().map(|it| it.0), time));
                        }
                        return Ok(moment.into_values().collect());
                    }
                }
                passed_over
                    .extend(moment.into_iter().map(|(id, (_, point, it))| (id, (it.disk, point.time))));
            }
        }
        if passed_over.is_empty() {
            return Err(selection.nothing_found());
        }
        let names = Vec::from_iter(passed_over.into_values().map(|it| it.0)).join(", ");
        Err(Problem::new(
            Kind::NotFound,
            INCOMPLETE,
            "the group has no moment of which all its disks have a point",
        )
        .next(format!("restore each disk by itself; these have points: {names}")))
    }

    fn restore_point(
        &self,
        cluster: &dyn Cluster,
        history: &History,
        point: &Point,
        name: &str,
    ) -> Result<Restored> {
        let restore = || {
            let lineage = self.read_lineage(history, point)?;
            let manifest = lineage.last().expect("a lineage has its own point").1.clone();
            let merge = self.merge(&history.source, &lineage, &|_| ());
            let id = cluster.import(name, &mut merge?.with_settings(manifest.settings.clone()), None)?;
            Ok(Restored {
                name: name.to_owned(),
                id,
                from: Some(Listed::new(&history.source, point, Some(manifest), true)),
            })
        };
        restore()
            .map_err(|problem| during(format!("cannot restore {name} from the point {}", point.id), problem))
    }

    pub(crate) fn read_lineage<'h>(
        &self,
        history: &'h History,
        point: &'h Point,
    ) -> Result<Vec<(&'h Point, Manifest)>> {
        if let Some(mark) = history.doubt_of(point) {
            return Err(Problem::new(Kind::Failed, "chain_differs", "its chain has missed a change")
                .because("the chain did not add up to the next full backup")
                .next(format!(
                    "choose another point; to restore this one all the same, delete the object {mark}"
                )));
        }
        history.lineage(point)?.into_iter().map(|it| Ok((it, self.manifest(&history.source, it)?))).collect()
    }

    /// The merge ends in an error unless each point of the lineage adds up to its manifest's checksum.
    pub(crate) fn merge<'m>(
        &'m self,
        source: &Source,
        lineage: &[(&Point, Manifest)],
        progress: &'m dyn Fn(u64),
    ) -> Result<Merge<Download<'m>>> {
        let total = lineage.iter().map(|(_, it)| u128::from(it.data_bytes)).sum::<u128>().max(1);
        let downloads = Vec::from_iter(lineage.iter().map(|(point, manifest)| {
            let ahead = u128::from(BYTES_AHEAD) * u128::from(manifest.data_bytes) / total;
            let ahead = ahead.try_into().expect("it is a part of the whole");
            (Download::new(self, source.stream_of(point, manifest), ahead, progress), Some(manifest.checksum))
        }));
        let readers =
            downloads.into_iter().map(|(download, checksum)| Ok((Reader::new(download)?, checksum)));
        readers.collect::<std::result::Result<_, _>>().and_then(Merge::new).map_err(unreadable)
    }
}

/// Orders a group's points, which are gathered by their times. A time at which a disk has a point from before one of an
/// earlier time comes from a wrong clock, and must not pass for the newest.
fn newest_first<'h>(mut times: Vec<Vec<(&'h History, &'h Point)>>) -> Vec<Vec<(&'h History, &'h Point)>> {
    times.sort_by_cached_key(|points| {
        let later = points.iter().flat_map(|(history, point)| history.points().filter(|it| it.id > point.id));
        let time = points[0].1.time;
        let bound = later.map(|it| it.time).fold(time, u64::min);
        Reverse((bound, bound == time, time))
    });
    times
}

/// Without those disks, the VM would look whole.
fn joined_later(disks: impl Iterator<Item = String>, time: u64) -> Problem {
    let disks = Vec::from_iter(disks).join(", ");
    let time = date(time);
    Problem::new(Kind::Conflict, INCOMPLETE, format!("the group's newest whole moment lacks {disks}"))
        .because("the group has not been stored at one moment since it got more disks")
        .next(format!("add --at {time} for the other disks, and restore by itself what you need of {disks}"))
}

pub(crate) fn date(time: u64) -> humantime::Rfc3339Timestamp {
    humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_secs(time.min(LAST_DATE)))
}

/// Two runners may each have stored the newest snapshot.
fn best<'h>(history: &History, points: Vec<&'h Point>) -> Option<&'h Point> {
    points.into_iter().max_by_key(|point| (point.id.snapshot, history.is_sound(point)))
}

/// Why a backup from the store could not be read.
pub fn unreadable(error: DiffError) -> Problem {
    let damaged = |cause: String| Problem::new(Kind::Failed, DAMAGED, "the backup is damaged").because(cause);
    match error {
        DiffError::File(error) => error.downcast().unwrap_or_else(|error| damaged(error.to_string())),
        error => damaged(Problem::from_error(Kind::Failed, DAMAGED, &error).message),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_moment_from_a_wrong_clock_keeps_its_place_among_the_others() {
        for times in
            [[10, 20, 30, 40], [10, 999, 30, 40], [998, 999, 30, 40], [10, 20, 1, 40], [10, 20, 30, 1]]
        {
            let mut history = History::new(Source { cluster: "c".into(), disk: 1 });
            for (time, id) in times.iter().zip(1..) {
                history.add(&format!("{id}-0.{id}-0.full.{time}.nightly.name.group"));
            }

            let ordered = newest_first(history.points().map(|point| vec![(&history, point)]).collect());

            assert_eq!(
                Vec::from_iter(ordered.iter().map(|it| it[0].1.id.snapshot)),
                [4, 3, 2, 1],
                "{times:?}"
            );
        }
    }
}
