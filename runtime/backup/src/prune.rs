//! Everything that deletes: retention of chains and of snapshots, and `paddock backup forget`.

use std::collections::{BTreeMap, BTreeSet};

use paddock_admin_types::{Disk, Kind, Problem, Snapshot};
use serde::Serialize;

use crate::history::{History, common_times};
use crate::layout::{DATA, Mark, PointId, Source};
use crate::original::MAY_BE_COPY;
use crate::store::is_unknown;
use crate::{Backups, Cluster, DAMAGED, Result, Selection, digest};

/// No upload that may still get its manifest is silent for this many seconds.
const LEFTOVER_AGE: i64 = 7 * 86_400;

/// When each upload of one disk was last written, by its chain and its point.
type Uploads = BTreeMap<(PointId, PointId), i64>;

/// What `forget` is about to delete.
#[derive(Default, Serialize)]
pub struct Doomed {
    pub points: usize,
    /// Those that never got a manifest.
    pub uploads: usize,
    /// Each with the points that the operator was told of.
    #[serde(skip)]
    chains: Vec<(Source, PointId, Vec<PointId>)>,
    #[serde(skip)]
    folders: Vec<String>,
}

impl Backups<'_> {
    /// Deletes the disk's chains that neither the policy nor its group needs. `group` has this disk too.
    pub(crate) fn prune_chains(
        &self,
        history: &History,
        group: &[Source],
        policy: &str,
        keep: usize,
    ) -> Result<()> {
        let source = &history.source;
        for chain in history.emptied_chains() {
            self.sweep(&self.history(source)?, chain)?;
        }
        let chains =
            BTreeSet::from_iter(history.points().filter(|it| it.policy == policy).map(|it| it.chain));
        let mut read_back = BTreeSet::new();
        for chain in chains.into_iter().filter(|&chain| history.successors(chain, keep).is_some()) {
            // A chain that this key does not open is not this runner's to judge.
            let is_foreign = |point| self.manifest(source, point).is_err_and(|it| it.code != DAMAGED);
            if history.points_of(chain).any(is_foreign)
                || self.has_last_whole_moment(history, chain, group)?
            {
                continue;
            }
            if !history.has(Mark::Closed, chain) {
                self.mark(source, Mark::Closed, chain)?;
            }
            let history = self.history(source)?;
            let Some(successors) = history.successors(chain, keep) else { continue };
            // Points that may have lost data must not push the last sound ones out.
            let is_marked = |point| self.manifest(source, point).is_ok_and(|it| it.may_have_lost_data);
            if successors.iter().all(|it| is_marked(it)) && !history.points_of(chain).all(is_marked) {
                continue;
            }
            // The oldest are the likeliest to fail, and each try would otherwise download the newer ones first.
            for successor in successors.into_iter().rev() {
                for point in history.lineage(successor)? {
                    if read_back.insert(point.id) && !self.read_back(source, point)? {
                        return Ok(());
                    }
                }
            }
            self.delete_chain(&history, chain)?;
        }
        Ok(())
    }

    /// That is so while another disk's uploads fail, or its later points may have lost data.
    fn has_last_whole_moment(&self, history: &History, chain: PointId, group: &[Source]) -> Result<bool> {
        if group.len() < 2 {
            return Ok(false);
        }
        let histories = group.iter().map(|it| self.history(it)).collect::<Result<Vec<_>>>()?;
        let times = common_times(&histories);
        let has = |time: &u64| history.points_of(chain).any(|point| point.time == *time);
        if times.last().is_some_and(has) {
            return Ok(true);
        }
        for time in times.iter().rev() {
            if !self.may_have_lost_data(&histories, *time)? {
                return Ok(has(time));
            }
        }
        Ok(false)
    }

    /// Whether any point of the group's moment is marked.
    fn may_have_lost_data(&self, group: &[History], time: u64) -> Result<bool> {
        for history in group {
            for point in history.points().filter(|it| it.time == time) {
                match self.manifest(&history.source, point) {
                    Ok(manifest) if manifest.may_have_lost_data => return Ok(true),
                    Err(problem) if is_unknown(&problem) => return Err(problem),
                    _ => {}
                }
            }
        }
        Ok(false)
    }

    /// The manifests go first, so that no point is ever listed without its data, and nothing has to hide one.
    fn delete_chain(&self, history: &History, chain: PointId) -> Result<()> {
        let source = &history.source;
        // A full store takes no mark. An interruption then leaves data that only `forget --leftovers` finds.
        if !history.has(Mark::Deleting, chain)
            && let Err(problem) = self.mark(source, Mark::Deleting, chain)
            && is_unknown(&problem)
        {
            return Err(problem);
        }
        let mut history = history.clone();
        // The second round is for a diff that has been added meanwhile. A later one misses its parent, and withdraws.
        for _ in 0..2 {
            if let Some(newest) = history.named_newest.as_ref().filter(|it| it.chain == chain) {
                self.unname_newest(source, newest)?;
            }
            let points = history.points_of(chain).rev();
            self.store
                .delete(points.flat_map(|it| [source.receipt_of(it), source.manifest_of(it)]).collect())?;
            let marks =
                history.points_of(chain).flat_map(|it| history.objects_of_marks(Mark::Damaged, it.id));
            self.store.delete(marks.collect())?;
            history = self.history(source)?;
            if history.points_of(chain).next().is_none() {
                break;
            }
        }
        self.sweep(&history, chain)
    }

    /// Deletes the data and then the marks of a chain that has no point left.
    fn sweep(&self, history: &History, chain: PointId) -> Result<()> {
        let source = &history.source;
        if let Some(point) = history.points_of(chain).next() {
            return Err(self
                .store
                .outdated(&source.points(), format!("it still has the point {}", point.id)));
        }
        self.store.delete_folder(&source.data_of_chain(chain))?;
        let marks = [Mark::Closed, Mark::Differs, Mark::Pruned, Mark::Deleting];
        self.store.delete(marks.into_iter().flat_map(|it| history.objects_of_marks(it, chain)).collect())
    }

    /// The chains of one disk, or those whose points are all older than `before`. The cluster is needed only if the
    /// disk is given without its id.
    pub fn chains_to_forget<C: Cluster>(
        &self,
        cluster: impl FnOnce() -> Result<C>,
        selection: &Selection,
        before: Option<u64>,
    ) -> Result<Doomed> {
        let (history, mut doomed) = (self.one_disk(selection, None)?, Doomed::default());
        let cluster = cluster();
        // A copy would take its original's points for its own.
        if let Ok(cluster) = &cluster
            && history.source.cluster == cluster.admin().cluster().to_string()
            && let Err(problem) = self.check_store_for(cluster)
            && problem.code == MAY_BE_COPY
        {
            return Err(problem);
        }
        if let Some((name, None)) = selection.name_and_id() {
            cluster.and_then(|cluster| self.check_name(&cluster, name, &history)).map_err(|problem| {
                problem
                    .next(format!("if that is the disk that you mean, give {name}:{}", history.source.disk))
            })?;
        }
        for chain in BTreeSet::from_iter(history.points().map(|point| point.chain)) {
            if history.points_of(chain).all(|point| before.is_none_or(|before| point.time < before)) {
                doomed.points += history.points_of(chain).count();
                let points = history.points_of(chain).map(|it| it.id).collect();
                doomed.chains.push((history.source.clone(), chain, points));
            }
        }
        Ok(doomed)
    }

    /// Fails unless the store and the cluster agree that the name means this disk.
    fn check_name(&self, cluster: &dyn Cluster, name: &str, history: &History) -> Result<()> {
        let (source, disks) = (&history.source, cluster.admin().disks()?);
        let renamed = history.points().next_back().filter(|it| it.name_digest != digest(name));
        let how = if let Some(newest) = renamed {
            let later = self.manifest(source, newest).map_or("another name".to_owned(), |it| it.disk);
            format!("has since been stored as {later}")
        } else if source.cluster != cluster.admin().cluster().to_string() {
            format!("is one of the cluster {}", source.cluster)
        } else if let Some(disk) = disks.iter().find(|it| it.id == source.disk && it.name != name) {
            format!("is now named {}", disk.name)
        } else if disks.iter().any(|it| it.name == name && it.id != source.disk) {
            "is not the one that has that name now".to_owned()
        } else {
            return Ok(());
        };
        Err(Problem::new(Kind::Conflict, "renamed", format!("the disk that was stored as {name} {how}")))
    }

    /// The uploads of runners that were killed, and what is left of chains whose deletion was. Only the lack of a manifest
    /// shows the first kind, so only an operator deletes those.
    pub fn leftovers(&self) -> Result<Doomed> {
        self.check_store()?;
        let mut uploads = BTreeMap::<Source, Uploads>::new();
        self.store.list_with_drafts(DATA, |object| {
            if let Some((source, rest)) = Source::of(object.location.as_ref())
                && let [chain, point, _] = Vec::from_iter(rest.split('/'))[..]
                && let (Ok(chain), Ok(point)) = (chain.parse(), point.parse())
            {
                let written = uploads.entry(source).or_default().entry((chain, point)).or_default();
                *written = object.last_modified.timestamp().max(*written);
            }
        })?;
        let mut doomed = Doomed::default();
        for history in self.histories()? {
            let emptied = history.emptied_chains().into_iter();
            doomed.chains.extend(emptied.map(|chain| (history.source.clone(), chain, Vec::new())));
            if let Some(uploads) = uploads.get_mut(&history.source) {
                spare_needed(uploads, &history);
            }
        }
        for (source, mut uploads) in uploads.into_iter().filter(|(_, uploads)| !uploads.is_empty()) {
            let (history, now) = self.probed_history(&source)?;
            spare_needed(&mut uploads, &history);
            let old = uploads.into_iter().filter(|&(_, written)| now - written > LEFTOVER_AGE);
            doomed.folders.extend(old.map(|((chain, point), _)| source.data_of(chain, point)));
        }
        doomed.uploads = doomed.folders.len();
        Ok(doomed)
    }

    /// Returns a listing that can show a manifest's absence, and the store's time. The listing must have an object that was
    /// written just before, and whose name sorts after every manifest's. So it is neither old nor cut short.
    fn probed_history(&self, source: &Source) -> Result<(History, i64)> {
        let probe = format!("{}/probe.{:016x}", source.points(), rand::random::<u64>());
        self.store.put(&probe, Vec::new())?;
        let (mut history, mut now) = (History::new(source.clone()), None);
        let listed = self.store.list(&source.points(), |object| match Source::of(object.location.as_ref()) {
            _ if object.location.as_ref() == probe => now = Some(object.last_modified.timestamp()),
            Some((_, name)) => history.add(name),
            None => {}
        });
        listed.and(self.store.delete(vec![probe]))?;
        let lacking =
            || self.store.outdated(&source.points(), "it lacks an object that has just been written");
        Ok((history, now.ok_or_else(lacking)?))
    }

    pub fn forget(&self, Doomed { chains, folders, .. }: &Doomed) -> Result<()> {
        let progress = self.watcher.progress("deleting".to_owned(), (chains.len() + folders.len()) as u64);
        let chains = chains.iter().map(|(source, chain, points)| {
            let history = self.history(source)?;
            if let Some(new) = history.points_of(*chain).find(|it| !points.contains(&it.id)) {
                let message = format!("the chain {chain} has got the point {} meanwhile, and stays", new.id);
                return Err(Problem::new(Kind::Conflict, "chain_changed", message).next("repeat the command"));
            }
            self.delete_chain(&history, *chain)
        });
        for (outcome, done) in chains.chain(folders.iter().map(|it| self.store.delete_folder(it))).zip(1..) {
            outcome?;
            progress(done);
        }
        Ok(())
    }
}

/// A point that has lost its manifest can still be restored by hand, so a chain's start and each parent stay too.
fn spare_needed(uploads: &mut Uploads, history: &History) {
    for point in history.points() {
        for needed in [point.id, point.chain].into_iter().chain(point.parent) {
            uploads.remove(&(point.chain, needed));
        }
    }
}

/// One that is being read stays until the next time, and another runner may have removed one already.
pub(crate) fn remove_snapshots<'a>(
    cluster: &dyn Cluster,
    disk: &Disk,
    snapshots: impl IntoIterator<Item = &'a Snapshot>,
) -> Result<()> {
    for snapshot in snapshots {
        let (admin, disk) = (cluster.admin(), disk.exact_name());
        let remove = || admin.remove_snapshot(&disk, &snapshot.name);
        let outcome = match admin.project().is_none().then(|| admin.expire_snapshot(&disk, &snapshot.name)) {
            // A cluster that has yet to reach format 4 knows only the removal that it audits.
            Some(Err(problem)) if ["bad_request", "needs_format"].contains(&&*problem.code) => remove(),
            outcome => outcome.unwrap_or_else(remove),
        };
        match outcome {
            Err(problem) if !matches!(problem.kind, Kind::Conflict | Kind::NotFound) => return Err(problem),
            _ => {}
        }
    }
    Ok(())
}
