//! Restores a point by merging its lineage into one import. So it needs no scratch space, and the cluster undoes it if it
//! fails or is killed.

use std::collections::BTreeSet;
use std::time::{Duration, UNIX_EPOCH};

use paddock_admin_types::{Disk, Kind, Problem};
use paddock_diff::{DiffError, Merge, Reader};
use paddock_membership::MirrorPoint;
use serde::Serialize;

use crate::history::History;
use crate::layout::{Manifest, Point, Source};
use crate::objects::Download;
use crate::send::source_of;
use crate::{Backups, Cluster, DAMAGED, Listed, Result, Selection, during};

/// What the points of a lineage fetch ahead together, each in proportion to its size.
const BYTES_AHEAD: u64 = 64 << 20;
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
        let present = selection.disk.as_deref().map(|name| find_disk(cluster, name)).transpose()?;
        let present = present.flatten().map(|disk| source_of(cluster, &disk));
        let history = self.one_disk(selection, present.as_ref())?;
        let point =
            best(&history, selection.without_disk(&history)).ok_or_else(|| selection.nothing_found())?;
        self.restore_point(cluster, &history, point, name)
    }

    pub(crate) fn restore_point(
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
            let mut settings = manifest.settings.clone();
            let withheld = self.labels_to_withhold(cluster, &history.source, &manifest, name)?;
            settings.labels.retain(|key, _| !withheld.contains(key));
            let id = cluster.import(name, &mut merge?.with_settings(settings), None)?;
            for key in withheld {
                self.watcher.remark(&format!(
                    "{name} did not get the label {key}, so that it does not join the group or mirror of {}\n  \
                     if it is to replace that disk, add the label with paddock disk label",
                    manifest.disk
                ));
            }
            Ok(Restored {
                name: name.to_owned(),
                id,
                from: Some(Listed::new(&history.source, point, Some(manifest), true)),
            })
        };
        restore()
            .map_err(|problem| during(format!("cannot restore {name} from the point {}", point.id), problem))
    }

    /// A copy beside its original is no further disk of the VM, so it gets no label by which a policy forms groups. Another
    /// host may have the mirrors' policies, so any label of a mirrored original may be one that those use.
    fn labels_to_withhold(
        &self,
        cluster: &dyn Cluster,
        source: &Source,
        manifest: &Manifest,
        name: &str,
    ) -> Result<BTreeSet<String>> {
        let mut original = find_disk(cluster, &manifest.disk)?;
        if original.is_none() && source.cluster == cluster.admin().cluster().to_string() {
            original = cluster.admin().disks()?.into_iter().find(|it| it.id == source.disk);
        }
        let Some(original) = original.filter(|_| name != manifest.disk) else { return Ok(BTreeSet::new()) };
        let is_mirrored = original.snapshots.iter().any(|it| MirrorPoint::of_snapshot(&it.name).is_some());
        let forms_groups = |key| self.config.policies.values().any(|it| it.group_by.as_ref() == Some(key));
        let shared =
            original.labels.iter().filter(|&(key, value)| manifest.settings.labels.get(key) == Some(value));
        let keys =
            shared.map(|(key, _)| key).filter(|&key| key != "project" && (is_mirrored || forms_groups(key)));
        Ok(keys.cloned().collect())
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

fn find_disk(cluster: &dyn Cluster, name: &str) -> Result<Option<Disk>> {
    match cluster.admin().disk(name) {
        Err(problem) if problem.kind == Kind::NotFound => Ok(None),
        disk => disk.map(Some),
    }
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
