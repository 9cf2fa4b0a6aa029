//! One listing of a disk's points, checked for its age, and what follows from that alone.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;

use crate::layout::{Mark, POINTS, Point, PointId, RECEIPT, Source, newest_with};
use crate::store::{is_of_store, is_unknown};
use crate::{Backups, DAMAGED, Result, damaged};

const MAX_NAME_BYTES: usize = 1024;

#[derive(Clone, Debug)]
pub(crate) struct History {
    pub(crate) source: Source,
    all: BTreeMap<PointId, Point>,
    with_receipt: BTreeSet<PointId>,
    /// They have no receipt, and their manifests are missing or broken, as a refused write can leave one.
    broken: BTreeSet<PointId>,
    /// Each with its object's name.
    marks: Vec<(Mark, PointId, String)>,
    /// The point that [`Source::newest`] names.
    pub(crate) named_newest: Option<Point>,
}

/// What is known of a point without reading its data.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Condition {
    Stored,
    /// It, or a point that it builds on, has lost its manifest or could not be read back.
    Damaged,
    /// Its manifest is damaged or missing, or has another key.
    Unreadable,
}

impl Backups<'_> {
    /// Fails if the listing is older than the disk's newest point.
    pub(crate) fn history(&self, source: &Source) -> Result<History> {
        let named = self.named_newest(source)?;
        let mut history =
            self.histories_under(&source.points())?.pop().unwrap_or_else(|| History::new(source.clone()));
        if let Some(point) = named.as_ref().filter(|point| !history.all.contains_key(&point.id)) {
            let manifest = source.manifest_of(point);
            if self.store.find(&manifest, usize::MAX)?.is_some() {
                return Err(self.store.outdated(&source.points(), format!("it lacks {manifest}")));
            }
            // Whoever deletes the point on purpose deletes that name first. So this one has been lost, and a restore must
            // not pass over it.
            if history.points().all(|it| it.id < point.id) && self.named_newest(source)? == named {
                history.all.insert(point.id, point.clone());
            }
        }
        history.named_newest = named;
        for point in history.all.values().filter(|it| !history.with_receipt.contains(&it.id)) {
            match self.manifest(source, point) {
                Err(problem) if problem.code == DAMAGED => _ = history.broken.insert(point.id),
                Err(problem) if is_unknown(&problem) => return Err(problem),
                _ => {}
            }
        }
        Ok(history)
    }

    /// One listing of the whole store, with no check. That only shows which disks to [look at](Self::history).
    pub(crate) fn histories(&self) -> Result<Vec<History>> {
        self.histories_under(POINTS)
    }

    fn histories_under(&self, folder: &str) -> Result<Vec<History>> {
        let mut histories = BTreeMap::new();
        self.store.list(folder, |object| {
            if let Some((source, name)) = Source::of(object.location.as_ref()) {
                histories.entry(source.clone()).or_insert_with(|| History::new(source)).add(name);
            }
        })?;
        Ok(histories.into_values().collect())
    }

    fn named_newest(&self, source: &Source) -> Result<Option<Point>> {
        Ok(self.named_by(&source.newest())?.map(|(_, point)| point))
    }

    /// An object that is damaged, or has been moved to an archive, must not keep the disk's points from being used.
    pub(crate) fn named_by(&self, object: &str) -> Result<Option<(Source, Point)>> {
        match self.store.find(object, MAX_NAME_BYTES) {
            Err(problem) if is_unknown(&problem) => Err(problem),
            found => Ok(found.ok().flatten().and_then(|it| parse_name(str::from_utf8(&it).ok()?))),
        }
    }

    /// A store that lets no object be overwritten does without this.
    pub(crate) fn name_newest(&self, source: &Source, point: &Point) -> Result<()> {
        let mut objects = [source.newest()].into_iter().chain(names_of(point));
        match objects.try_for_each(|it| self.store.put(&it, source.manifest_of(point).into_bytes())) {
            Err(problem) if is_of_store(&problem) && !is_unknown(&problem) => {
                self.watcher.remark(&format!("an old listing of this disk would go unnoticed: {problem}"));
                Ok(())
            }
            outcome => outcome,
        }
    }

    /// Comes before the point is deleted.
    pub(crate) fn unname_newest(&self, source: &Source, point: &Point) -> Result<()> {
        let mut objects = vec![source.newest()];
        for object in names_of(point) {
            if self.named_by(&object)?.is_some_and(|(named, _)| named == *source) {
                objects.push(object);
            }
        }
        self.store.delete(objects)
    }

    /// Fails if the listing lacks a point just before the first one after this time. That could be the one that is meant.
    pub(crate) fn check_has_no_gap(&self, history: &History, time: u64) -> Result<()> {
        let Some(next) = history.points().find(|it| it.time > time) else { return Ok(()) };
        let previous = match self.manifest(&history.source, next) {
            Err(problem) if is_unknown(&problem) => return Err(problem),
            manifest => manifest.ok().and_then(|it| it.previous),
        };
        let is_listed =
            |name: &String| parse_name(name).is_none_or(|(_, it)| history.all.contains_key(&it.id));
        match previous.filter(|it| !is_listed(it)) {
            Some(name) if self.store.find(&name, usize::MAX)?.is_some() => {
                Err(self.store.outdated(&history.source.points(), format!("it lacks {name}")))
            }
            _ => Ok(()),
        }
    }
}

fn parse_name(manifest: &str) -> Option<(Source, Point)> {
    let (source, name) = Source::of(manifest)?;
    Some((source, Point::parse(name)?))
}

fn names_of(point: &Point) -> impl Iterator<Item = String> {
    [&point.name_digest].into_iter().chain(&point.group_digest).map(|it| newest_with(it))
}

impl History {
    pub(crate) fn new(source: Source) -> Self {
        let (with_receipt, broken) = Default::default();
        Self { source, all: BTreeMap::new(), with_receipt, broken, marks: Vec::new(), named_newest: None }
    }

    /// An object that is neither a point nor a mark is left alone.
    pub(crate) fn add(&mut self, name: &str) {
        if let Some(point) = Point::parse(name) {
            self.with_receipt.extend(name.ends_with(RECEIPT).then_some(point.id));
            self.all.insert(point.id, point);
        }
        self.marks.extend(
            Mark::parse(name).map(|(mark, id)| (mark, id, format!("{}/{name}", self.source.points()))),
        );
    }

    pub(crate) fn has(&self, mark: Mark, id: PointId) -> bool {
        self.objects_of_marks(mark, id).next().is_some()
    }

    pub(crate) fn objects_of_marks(&self, mark: Mark, id: PointId) -> impl Iterator<Item = String> {
        self.marks.iter().filter(move |it| (it.0, it.1) == (mark, id)).map(|it| it.2.clone())
    }

    /// The chains whose deletion was interrupted after their last manifest.
    pub(crate) fn emptied_chains(&self) -> BTreeSet<PointId> {
        let chains = self.marks.iter().map(|it| it.1);
        chains.filter(|&chain| self.is_going(chain) && self.points_of(chain).next().is_none()).collect()
    }

    /// A chain that was brought back after its deletion has such a mark too, so the mark hides nothing.
    fn is_going(&self, chain: PointId) -> bool {
        self.has(Mark::Deleting, chain) || self.has(Mark::Pruned, chain)
    }

    /// Oldest first.
    pub(crate) fn points(&self) -> impl DoubleEndedIterator<Item = &Point> {
        self.all.values()
    }

    /// Oldest first.
    pub(crate) fn points_of(&self, chain: PointId) -> impl DoubleEndedIterator<Item = &Point> {
        self.all.values().filter(move |point| point.chain == chain)
    }

    /// The points that restore this one, from its full backup to itself.
    pub(crate) fn lineage<'a>(&'a self, mut point: &'a Point) -> Result<Vec<&'a Point>> {
        let mut lineage = vec![point];
        while let Some(parent) = point.parent {
            let missing = || damaged(format!("{}/{parent}.*", self.source.points()), "is missing");
            point = self.all.get(&parent).ok_or_else(missing)?;
            lineage.push(point);
        }
        lineage.reverse();
        Ok(lineage)
    }

    /// Whether nothing in this listing speaks against restoring the point.
    pub(crate) fn is_sound(&self, point: &Point) -> bool {
        let is_whole = |it: &&Point| !self.has(Mark::Damaged, it.id) && !self.broken.contains(&it.id);
        self.doubt_of(point).is_none()
            && !self.has(Mark::Pruned, point.chain)
            && self.lineage(point).is_ok_and(|lineage| lineage.iter().all(is_whole))
    }

    /// The mark that says that this diff may lack a change.
    pub(crate) fn doubt_of(&self, point: &Point) -> Option<String> {
        point.parent.and_then(|_| self.objects_of_marks(Mark::Differs, point.chain).next())
    }

    pub(crate) fn newest_sound(&self, policy: &str) -> Option<&Point> {
        self.points().rfind(|point| point.policy == policy && self.is_sound(point))
    }

    /// Whether the point's chain can take a diff from it.
    pub(crate) fn is_open(&self, point: &Point) -> bool {
        self.all.contains_key(&point.id)
            && self.is_sound(point)
            && !self.has(Mark::Closed, point.chain)
            && !self.is_going(point.chain)
    }

    /// Whether a runner has set out to delete one of the policy's chains, and that is still there a point later.
    pub(crate) fn is_unpruned(&self, policy: &str, keep: usize) -> bool {
        let mut starts = self.points().filter(|it| it.policy == policy && it.parent.is_none());
        starts.any(|it| {
            self.has(Mark::Closed, it.chain) && self.successors(it.chain, keep.saturating_add(1)).is_some()
        })
    }

    /// The points that make the chain needless: sound ones of this many snapshots, none of which is older than any of the
    /// chain's own. They are all of later chains, so no two runners can each delete a chain for the sake of the other's.
    pub(crate) fn successors(&self, chain: PointId, keep: usize) -> Option<Vec<&Point>> {
        let newest = self.points_of(chain).next_back()?;
        let mut successors = Vec::from_iter(self.points().rev().filter(|point| {
            point.policy == newest.policy
                && point.chain > chain
                && point.id.snapshot >= newest.id.snapshot
                && self.is_sound(point)
                && !self.is_going(point.chain)
        }));
        successors.dedup_by_key(|point| point.id.snapshot);
        successors.truncate(keep);
        (successors.len() == keep).then_some(successors)
    }
}

/// The times of the moments of which each of a group's disks has a sound point. A disk counts from its first point in a
/// group, or one that joins while another's uploads fail would leave the others with no such moment.
pub(crate) fn common_times(group: &[History]) -> BTreeSet<u64> {
    let times_of = |history: &History| {
        let points = Vec::from_iter(history.points().filter(|it| it.group_digest.is_some()));
        let first = points.iter().map(|it| it.time).min()?;
        Some((first, BTreeSet::from_iter(points.iter().filter(|it| history.is_sound(it)).map(|it| it.time))))
    };
    let disks = Vec::from_iter(group.iter().filter_map(times_of));
    let times = disks.iter().flat_map(|(_, times)| times).copied();
    times.filter(|time| disks.iter().all(|(first, own)| time < first || own.contains(time))).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `3/1/2` is a point of snapshot 3, in the chain of snapshot 1, whose parent is of snapshot 2. Anything else is a mark.
    fn history(objects: &str) -> History {
        let mut history = History::new(Source { cluster: "c".into(), disk: 1 });
        for object in objects.split(' ') {
            history.add(&match Vec::from_iter(object.split('/'))[..] {
                [id, chain, "full"] => format!("{id}-0.{chain}-0.full.0.nightly.name.alone"),
                [id, chain, parent] => format!("{id}-0.{chain}-0.{parent}-0.0.nightly.name.alone"),
                _ => format!("{object}-0.0"),
            });
        }
        history
    }

    #[test]
    fn a_chain_is_needless_only_once_later_chains_have_enough_sound_and_newer_points() {
        for (objects, is_needless) in [
            ("1/1/full 2/1/1 3/3/full 4/3/3", true),
            ("1/1/full 2/1/1 3/3/full 4/4/full", true),
            ("1/1/full 2/1/1 3/3/full", false),
            ("1/1/full 2/1/1 3/3/full 4/3/3 damaged.3", false),
            ("1/1/full 2/1/1 3/3/full 4/3/3 pruned.3", false),
            ("1/1/full 2/1/1 3/3/full 4/3/3 deleting.3", false),
            ("1/1/full 2/1/1 4/3/3 5/3/4", false),
            ("1/1/full 5/1/1 3/3/full 4/3/3", false),
        ] {
            let first = PointId { snapshot: 1, nonce: 0 };
            assert_eq!(history(objects).successors(first, 2).is_some(), is_needless, "{objects}");
        }
    }

    #[test]
    fn a_disk_that_joins_a_group_does_not_hide_its_last_whole_moment() {
        let disk = |times: &[u64]| {
            let mut history = History::new(Source { cluster: "c".into(), disk: 1 });
            for time in times {
                history.add(&format!("{time}-0.{time}-0.full.{time}.nightly.name.group"));
            }
            history
        };
        let (stored, failing, joined) = (disk(&[1, 2, 3, 5]), disk(&[1, 2]), disk(&[4, 5]));
        assert_eq!(common_times(&[stored.clone(), failing, joined.clone()]).pop_last(), Some(2));
        assert_eq!(common_times(&[stored, joined, disk(&[])]).pop_last(), Some(5));
    }

    #[test]
    fn two_points_of_one_snapshot_count_once_and_another_policy_s_not_at_all() {
        let mut history = history("1/1/full 2/2/full");
        history.add("2-1.2-1.full.0.nightly.name.alone");
        history.add("3-0.3-0.full.0.weekly.name.alone");
        assert!(history.successors(PointId { snapshot: 1, nonce: 0 }, 2).is_none());
    }
}
