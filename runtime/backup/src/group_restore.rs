//! Restores a VM's disks from one moment: all of them, or none.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use paddock_admin_types::{Kind, Problem, Removal, SnapshotsFate};

use crate::history::History;
use crate::layout::{Group, Manifest, Point, Source};
use crate::restore::date;
use crate::{Backups, Cluster, Restored, Result, Selection, digest};

const INCOMPLETE: &str = "group_incomplete";

type Found<'h> = (&'h History, &'h Point);

/// The points of the snapshots that were taken together, by their disks' ids.
#[derive(Default)]
struct Moment<'h>(BTreeMap<u64, (Found<'h>, Manifest)>);

impl Backups<'_> {
    /// Restores the disks of a group, but for those named in `without`, from the newest moment of which each has a point.
    /// Their names get the suffix.
    pub fn restore_group(
        &self,
        cluster: &dyn Cluster,
        selection: &Selection,
        without: &[String],
        suffix: &str,
    ) -> Result<Vec<Restored>> {
        let histories = self.group_in_one_cluster(cluster, selection)?;
        let Moment(members) = self.newest_whole_moment(&histories, selection, without)?;
        let name_of = |manifest: &Manifest| format!("{}{suffix}", manifest.disk);
        for (_, manifest) in members.values() {
            if cluster.admin().disk(&name_of(manifest)).is_ok_and(|disk| disk.unfinished.is_none()) {
                let message = format!("a disk named {} already exists", name_of(manifest));
                return Err(Problem::new(Kind::Conflict, "disk_exists", message)
                    .next("add --suffix, as in --suffix=-b"));
            }
        }
        let mut restored = Vec::new();
        for ((history, point), manifest) in members.values() {
            let outcome = self.restore_point(cluster, history, point, &name_of(manifest));
            restored.push(outcome.inspect_err(|_| self.take_back(cluster, &restored))?);
        }
        Ok(restored)
    }

    /// A policy would store these disks as the whole VM.
    fn take_back(&self, cluster: &dyn Cluster, restored: &[Restored]) {
        for Restored { name, id, .. } in restored {
            let how = Removal { snapshots: Some(SnapshotsFate::Remove), ..Removal::default() };
            self.watcher.remark(&match cluster.admin().remove_disk_with(&format!("{name}:{id}"), how) {
                Ok(_) => format!("removed {name} again, since the rest of its group cannot be restored"),
                Err(problem) => format!("{name} stays, without the rest of its group: {problem}"),
            });
        }
    }

    /// This cluster's points are meant, unless another has newer ones.
    fn group_in_one_cluster(&self, cluster: &dyn Cluster, selection: &Selection) -> Result<Vec<History>> {
        let (mut histories, own) = (self.selected(selection)?, cluster.admin().cluster().to_string());
        let own_points =
            histories.iter().filter(|it| it.source.cluster == own).flat_map(|it| selection.points_of(it));
        let newest = own_points.map(|point| point.time).max();
        if newest.is_some_and(|time| !selection.has_newer_elsewhere(&histories, &own, time)) {
            histories.retain(|it| it.source.cluster == own);
        }
        let mut clusters = BTreeMap::<&str, u64>::new();
        for history in &histories {
            let newest = clusters.entry(&history.source.cluster).or_default();
            *newest = selection.points_of(history).iter().map(|it| it.time).fold(*newest, u64::max);
        }
        if clusters.len() > 1 {
            let choices = clusters.iter().map(|(&id, &time)| {
                format!("{id} ({}as of {})", if id == own { "this one, " } else { "" }, date(time))
            });
            return Err(Problem::new(Kind::Conflict, "ambiguous", "several clusters have stored that group")
                .next(format!("add --cluster with one of: {}", Vec::from_iter(choices).join(", "))));
        }
        Ok(histories)
    }

    fn newest_whole_moment<'h>(
        &self,
        histories: &'h [History],
        selection: &Selection,
        without: &[String],
    ) -> Result<Moment<'h>> {
        let (mut by_time, unwanted) =
            (BTreeMap::<u64, Vec<Found>>::new(), Vec::from_iter(without.iter().map(|it| digest(it))));
        for history in histories {
            for point in
                selection.points_of(history).into_iter().filter(|it| !unwanted.contains(&it.name_digest))
            {
                by_time.entry(point.time).or_default().push((history, point));
            }
        }
        let (times, mut passed_over) = (newest_first(by_time.into_values().collect()), BTreeMap::new());
        for (index, points) in times.iter().enumerate() {
            let mut moments = self.moments_of(points)?;
            while let Some(moment) = moments.pop() {
                let is_absent =
                    |(id, name): &&(u64, String)| !moment.0.contains_key(id) && !without.contains(name);
                let absent = moment.groups().flat_map(|it| &it.members).find(is_absent);
                if let Some((id, name)) = absent {
                    self.pass_over(&moment, histories, (*id, name), selection)?;
                    passed_over.extend(moment.0.into_iter().map(|(id, (_, manifest))| (id, manifest.disk)));
                    continue;
                }
                passed_over.retain(|id, _| !moment.0.contains_key(id));
                let mut lacking = BTreeSet::from_iter(passed_over.into_values());
                lacking.extend(moment.groups().flat_map(|it| it.left_out.clone()));
                let same_second = moments.iter().flat_map(|it| it.0.values().map(|it| it.0));
                let previous = same_second.chain(times.get(index + 1).into_iter().flatten().copied());
                lacking.extend(moment.strangers_among(previous).into_iter().map(|it| self.name_at(it)));
                lacking.retain(|name| !without.contains(name));
                if !lacking.is_empty() {
                    return Err(lacks(&lacking, points[0].1.time));
                }
                for found in moment.strangers_among(times[index + 1..].iter().flatten().copied()) {
                    let (name, time) = (self.name_at(found), date(found.1.time));
                    self.watcher
                        .remark(&format!("{name} is not restored, since it was last in the group at {time}"));
                }
                return Ok(moment);
            }
        }
        if passed_over.is_empty() {
            return Err(selection.nothing_found());
        }
        let names = Vec::from_iter(passed_over.into_values()).join(", ");
        Err(Problem::new(
            Kind::NotFound,
            INCOMPLETE,
            "the group has no moment of which all its disks have a point",
        )
        .next(format!("restore each disk by itself; these have points: {names}")))
    }

    /// Sorts the points of one second into their moments, oldest first.
    fn moments_of<'h>(&self, points: &[Found<'h>]) -> Result<Vec<Moment<'h>>> {
        // A snapshot may have several points, from two runners or after a failure. A sound one comes last, and stays.
        let mut points = points.to_vec();
        points.sort_by_cached_key(|(history, point)| history.is_sound(point));
        let best =
            BTreeMap::from_iter(points.into_iter().map(|it| ((it.0.source.disk, it.1.id.snapshot), it)));
        let mut moments = BTreeMap::<String, Moment>::new();
        for (history, point) in best.into_values() {
            let manifest = self.manifest(&history.source, point)?;
            let Moment(moment) = moments.entry(manifest.snapshot.clone()).or_default();
            moment.insert(history.source.disk, ((history, point), manifest));
        }
        let mut moments = Vec::from_iter(moments.into_values());
        moments.sort_by_key(|it| it.0.values().map(|((_, point), _)| point.id.snapshot).max());
        Ok(moments)
    }

    /// Fails if the disk only seems to have no point, because the listing of the store has left it out.
    fn pass_over(
        &self,
        moment: &Moment,
        histories: &[History],
        (disk, name): (u64, &str),
        selection: &Selection,
    ) -> Result<()> {
        let source = Source { disk, ..histories[0].source.clone() };
        if histories.iter().all(|it| it.source != source)
            && !selection.points_of(&self.history(&source)?).is_empty()
        {
            return Err(self.store.outdated(&source.points(), format!("it lacks the points of {name}")));
        }
        let snapshot = moment.0.values().next().map_or("", |(_, manifest)| &manifest.snapshot);
        self.watcher.remark(&format!("passing over {snapshot}, since {name} has no point of that moment"));
        Ok(())
    }

    fn name_at(&self, (history, point): Found) -> String {
        let manifest = self.manifest(&history.source, point);
        manifest.map_or_else(|_| format!("unreadable:{}", history.source.disk), |it| it.disk)
    }
}

impl Moment<'_> {
    fn groups(&self) -> impl Iterator<Item = &Group> {
        self.0.values().flat_map(|(_, manifest)| &manifest.group)
    }

    /// The first point of each disk that this moment has neither by its id nor by its name.
    fn strangers_among<'p>(&self, points: impl Iterator<Item = Found<'p>>) -> Vec<Found<'p>> {
        let mut disks = BTreeSet::from_iter(self.0.keys().copied());
        let mut names = BTreeSet::from_iter(self.0.values().map(|((_, point), _)| point.name_digest.clone()));
        points
            .filter(|(history, point)| {
                disks.insert(history.source.disk) && names.insert(point.name_digest.clone())
            })
            .collect()
    }
}

/// Without those disks, the VM would look whole.
fn lacks(disks: &BTreeSet<String>, time: u64) -> Problem {
    let disks = Vec::from_iter(disks.iter().map(String::as_str));
    Problem::new(
        Kind::Conflict,
        INCOMPLETE,
        format!("the group's moment of {} lacks {}", date(time), disks.join(", ")),
    )
    .because("the group had more disks just before, then or since")
    .next(format!(
        "add --without {} to restore the others, or choose an earlier moment with --at",
        disks.join(" --without ")
    ))
}

/// Orders a group's points, which are gathered by their times. A time at which a disk has a point from before one of an
/// earlier time comes from a wrong clock, and must not pass for the newest.
fn newest_first(mut times: Vec<Vec<Found<'_>>>) -> Vec<Vec<Found<'_>>> {
    times.sort_by_cached_key(|points| {
        let later = points.iter().flat_map(|(history, point)| history.points().filter(|it| it.id > point.id));
        let time = points[0].1.time;
        let bound = later.map(|it| it.time).fold(time, u64::min);
        Reverse((bound, bound == time, time))
    });
    times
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
