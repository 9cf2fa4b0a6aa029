//! Everything that deletes: retention of chains and of snapshots, and `paddock backup forget`.

use std::collections::{BTreeMap, BTreeSet};

use paddock_admin_types::{Disk, Kind, Problem, Snapshot};
use serde::Serialize;

use crate::history::{History, newest_common_time};
use crate::layout::{DATA, Mark, PointId, SIGNS, Source};
use crate::{Backups, Cluster, DAMAGED, Result, Selection, digest};

/// No upload that may still get its manifest is silent for this many seconds.
const LEFTOVER_AGE: i64 = 7 * 86_400;

/// What `forget` is about to delete.
#[derive(Default, Serialize)]
pub struct Doomed {
    pub points: usize,
    /// Those that never got a manifest.
    pub uploads: usize,
    #[serde(skip)]
    chains: Vec<(Source, PointId)>,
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
        for chain in history.pruned_chains() {
            self.sweep(source, chain)?;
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
            for successor in successors {
                for point in history.lineage(successor)? {
                    if read_back.insert(point.id) && !self.read_back(source, point)? {
                        return Ok(());
                    }
                }
            }
            self.delete_chain(source, chain)?;
        }
        Ok(())
    }

    /// That is so while another disk's uploads fail.
    fn has_last_whole_moment(&self, history: &History, chain: PointId, group: &[Source]) -> Result<bool> {
        if group.len() < 2 {
            return Ok(false);
        }
        let histories = group.iter().map(|it| self.history(it)).collect::<Result<Vec<_>>>()?;
        let time = newest_common_time(&histories);
        Ok(history.points_of(chain).any(|point| Some(point.time) == time))
    }

    fn delete_chain(&self, source: &Source, chain: PointId) -> Result<()> {
        self.mark(source, Mark::Pruned, chain)?;
        self.sweep(source, chain)
    }

    /// The mark that hides the chain goes last, so that no point is ever listed without its data.
    fn sweep(&self, source: &Source, chain: PointId) -> Result<()> {
        self.store.delete_folder(&source.data_of_chain(chain))?;
        let history = self.history(source)?;
        let mut objects = Vec::from_iter(history.objects_of_marks(Mark::Closed, chain));
        objects.extend(history.objects_of_marks(Mark::Differs, chain));
        for point in history.points_of(chain) {
            objects.extend([source.manifest_of(point), source.receipt_of(point)]);
            objects.extend(history.objects_of_marks(Mark::Damaged, point.id));
        }
        self.store.delete(objects)?;
        self.store.delete(history.objects_of_marks(Mark::Pruned, chain).collect())
    }

    /// The chains of one disk, or those whose points are all older than `before`.
    pub fn chains_to_forget(&self, selection: &Selection, before: Option<u64>) -> Result<Doomed> {
        let (history, mut doomed) = (self.one_disk(selection, None)?, Doomed::default());
        if let (Some((name, None)), Some(newest)) = (selection.name_and_id(), history.points().next_back())
            && newest.name_digest != digest(name)
        {
            let later =
                self.manifest(&history.source, newest).map_or("another name".to_owned(), |it| it.disk);
            let message = format!("the disk that was named {name} has since been stored as {later}");
            return Err(Problem::new(Kind::Conflict, "renamed", message).next(format!(
                "to delete its backups under both names, give {name}:{}",
                history.source.disk
            )));
        }
        for chain in BTreeSet::from_iter(history.points().map(|point| point.chain)) {
            if history.points_of(chain).all(|point| before.is_none_or(|before| point.time < before)) {
                doomed.points += history.points_of(chain).count();
                doomed.chains.push((history.source.clone(), chain));
            }
        }
        Ok(doomed)
    }

    /// The uploads of runners that were killed, and what is left of chains whose deletion was. Only the lack of a manifest
    /// shows the first kind, so only an operator deletes those.
    pub fn leftovers(&self) -> Result<Doomed> {
        self.check_store()?;
        // The ages are by the store's clock.
        let probe = format!("{SIGNS}-time/{:016x}", rand::random::<u64>());
        self.store.put(&probe, Vec::new())?;
        let mut now = 0;
        self.store.list(&format!("{SIGNS}-time"), |it| now = it.last_modified.timestamp().max(now))?;
        self.store.delete(vec![probe])?;

        let mut uploads = BTreeMap::<(Source, PointId, PointId), i64>::new();
        self.store.list_with_drafts(DATA, |object| {
            if let Some((source, rest)) = Source::of(object.location.as_ref())
                && let [chain, point, _] = Vec::from_iter(rest.split('/'))[..]
                && let (Ok(chain), Ok(point)) = (chain.parse(), point.parse())
            {
                let written = uploads.entry((source, chain, point)).or_default();
                *written = object.last_modified.timestamp().max(*written);
            }
        })?;
        let mut doomed = Doomed::default();
        for history in self.histories()? {
            for point in history.points() {
                // A point that has lost its manifest can still be restored by hand.
                for needed in [point.id, point.chain].into_iter().chain(point.parent) {
                    uploads.remove(&(history.source.clone(), point.chain, needed));
                }
            }
            doomed
                .chains
                .extend(history.pruned_chains().into_iter().map(|chain| (history.source.clone(), chain)));
        }
        let old = uploads.into_iter().filter(|&(_, written)| now - written > LEFTOVER_AGE);
        doomed.folders = old.map(|((source, chain, point), _)| source.data_of(chain, point)).collect();
        doomed.uploads = doomed.folders.len();
        Ok(doomed)
    }

    pub fn forget(&self, Doomed { chains, folders, .. }: &Doomed) -> Result<()> {
        let progress = self.watcher.progress("deleting".to_owned(), (chains.len() + folders.len()) as u64);
        let chains = chains.iter().map(|(source, chain)| self.delete_chain(source, *chain));
        for (outcome, done) in chains.chain(folders.iter().map(|it| self.store.delete_folder(it))).zip(1..) {
            outcome?;
            progress(done);
        }
        Ok(())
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
