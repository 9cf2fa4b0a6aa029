//! Makes one point: a diff if the policy's newest point can carry one, and otherwise a full backup.

use std::collections::BTreeMap;
use std::io;
use std::time::{Duration, SystemTime};

use paddock_admin_types::{DEFAULT_POOL, Disk, Kind, Limits, Problem, Snapshot};
use paddock_diff::{Checksum, Privacy, Settings};

use crate::config::MANUAL;
use crate::history::History;
use crate::layout::{Group, Manifest, Mark, Point, PointId, Source, VERSION};
use crate::objects::{DIFF_OBJECT_BYTES, FULL_OBJECT_BYTES, Stream, TOO_LONG, Upload};
use crate::scrub::Turn;
use crate::store::is_of_store;
use crate::{Backups, Cluster, DAMAGED, Result, damaged, digest};

/// A restore reads all the points of a chain at once.
const MAX_CHAIN_POINTS: usize = 31;
/// An upload that has been silent for long may be [deleted as a leftover](Backups::leftovers), so it gets no manifest.
const MAX_PAUSE: Duration = Duration::from_secs(86_400);

/// The lengths of objects, by their folders and numbers.
type Streams = BTreeMap<String, BTreeMap<u64, u64>>;

/// One snapshot that is to be stored.
pub(crate) struct Order<'a> {
    pub(crate) policy: &'a str,
    /// How many points the policy keeps. No chain is longer, or the store would hold far more.
    pub(crate) keep: usize,
    /// In seconds.
    pub(crate) read_back_every: u64,
    pub(crate) disk: &'a Disk,
    pub(crate) snapshot: &'a Snapshot,
    pub(crate) group: Option<&'a Group>,
}

/// A point that a diff can be made from.
struct Base<'a> {
    point: &'a Point,
    manifest: Manifest,
    snapshot: &'a Snapshot,
    /// The chain is long enough, so the diff is only made to check it.
    ends_chain: bool,
}

pub(crate) fn source_of(cluster: &dyn Cluster, disk: &Disk) -> Source {
    Source { cluster: cluster.admin().cluster().to_string(), disk: disk.id }
}

pub fn settings_of(disk: &Disk) -> Settings {
    let Limits { operations_per_second, bytes_per_second, burst_seconds } = disk.limits;
    let privacy = match disk {
        Disk { restricted: true, .. } => Privacy::Restricted,
        Disk { private: true, .. } => Privacy::Private,
        _ => Privacy::Open,
    };
    let (labels, pool) = (disk.labels.clone(), Some(disk.pool.clone()).filter(|it| it != DEFAULT_POOL));
    Settings { labels, privacy, operations_per_second, bytes_per_second, burst_seconds, pool }
}

pub fn limits_of(settings: &Settings) -> Limits {
    let &Settings { operations_per_second, bytes_per_second, burst_seconds, .. } = settings;
    Limits { operations_per_second, bytes_per_second, burst_seconds }
}

impl Backups<'_> {
    pub(crate) fn send(
        &self,
        cluster: &dyn Cluster,
        history: &History,
        order: &Order,
    ) -> Result<(Point, Manifest)> {
        let Order { disk, snapshot, .. } = *order;
        let base = self.find_base(history, order)?;
        if let Some(base) = base.as_ref().filter(|base| !base.ends_chain) {
            match self.send_point(cluster, history, order, Some(base)) {
                // The disk may have been rolled back past the base, or another runner has removed that.
                Err(problem) if matches!(problem.kind, Kind::Conflict | Kind::NotFound) => {
                    self.watcher.remark(&format!("{} needs a full backup: {}", disk.name, problem.message));
                }
                outcome => return outcome,
            }
        }
        // A diff's checksum is derived from the changes, so only a full backup's can show that a change was missed.
        let derived = base.filter(|base| base.ends_chain).and_then(|base| {
            let diff = cluster.export(
                disk,
                snapshot,
                Some((base.snapshot, Some(base.manifest.checksum))),
                &mut io::sink(),
            );
            Some((base.point.chain, diff.ok()?.checksum))
        });
        let (point, manifest) = self.send_point(cluster, history, order, None)?;
        if let Some((chain, _)) = derived.filter(|&(_, checksum)| checksum != manifest.checksum) {
            self.mark(&history.source, Mark::Differs, chain)?;
            return Err(Problem::new(Kind::Failed, "chain_differs", "its last chain has missed a change")
                .because(format!("the chain {chain} does not add up to the new full backup, which is whole"))
                .next("do not rely on that chain's diffs, and report this as a bug"));
        }
        Ok((point, manifest))
    }

    /// A snapshot is known by its id and its checksum. Its name may have been used again, and an accepted loss changes it.
    fn find_base<'a>(&self, history: &'a History, order: &Order<'a>) -> Result<Option<Base<'a>>> {
        let Some(point) = history.points().rfind(|it| it.policy == order.policy) else { return Ok(None) };
        let snapshot =
            order.disk.snapshots.iter().find(|it| it.id == point.id.snapshot && it.id < order.snapshot.id);
        let Some(snapshot) = snapshot.filter(|it| history.is_open(point) && it.size <= order.snapshot.size)
        else {
            return Ok(None);
        };
        let lineage = history.lineage(point)?;
        let turn = Turn { period: order.read_back_every, after: point.time, until: order.snapshot.created };
        let checked = self.check_present(&history.source, &lineage).and_then(|manifests| {
            for (point, manifest) in lineage.iter().zip(&manifests) {
                self.scrub(&history.source, point, manifest, turn)?;
            }
            Ok(manifests)
        });
        let mut manifests = match checked {
            // If the store answers otherwise, it may refuse that object for ever, and so stop every later backup.
            Err(problem) if !is_of_store(&problem) || self.check_store().is_ok() => {
                self.watcher.remark(&format!("{} needs a full backup: {problem}", order.disk.name));
                return Ok(None);
            }
            manifests => manifests?,
        };
        let mut most_points = order.keep.min(MAX_CHAIN_POINTS);
        // Disks that began on one night would otherwise have all their full backups on one night too.
        if order.policy != MANUAL
            && history.points().all(|it| it.chain == point.chain || it.policy != order.policy)
        {
            most_points -=
                usize::try_from(order.disk.id % most_points.div_ceil(2) as u64).expect("it is a remainder");
        }
        let diff_bytes = manifests[1..].iter().fold(0, |sum: u64, it| sum.saturating_add(it.data_bytes));
        let ends_chain = manifests.len() >= most_points || diff_bytes > manifests[0].data_bytes;
        let manifest = manifests.pop().expect("a lineage has its own point");
        let ends_chain = ends_chain || manifest.key != self.keys.fingerprint();
        Ok(Some(Base { point, manifest, snapshot, ends_chain }))
    }

    /// Reads a lineage's manifests, and fails unless their objects are all there, at the right length. It marks a point that
    /// has lost more than its parity gives back.
    fn check_present(&self, source: &Source, lineage: &[&Point]) -> Result<Vec<Manifest>> {
        let mut listed = self.list_streams(&source.data_of_chain(lineage[0].chain))?;
        let check = |point: &&Point| {
            let manifest = self.manifest(source, point)?;
            let stream = source.stream_of(point, &manifest);
            let mut checked = self.check_stream(&stream, manifest.stored_bytes, &mut listed);
            if stream.has_parity && checked.as_ref().is_err_and(|problem| problem.code == DAMAGED) {
                checked = self.mend(&stream, &Vec::from_iter(0..stream.objects));
            }
            match checked {
                Err(problem) if problem.code == DAMAGED => {
                    self.mark(source, Mark::Damaged, point.id).and(Err(problem))
                }
                outcome => outcome.map(|()| manifest),
            }
        };
        lineage.iter().map(check).collect()
    }

    /// A file with another name, such as a file manager leaves, belongs to no stream.
    fn list_streams(&self, folder: &str) -> Result<Streams> {
        let mut streams = Streams::new();
        self.store.list(folder, |object| {
            if let Some((folder, name)) = object.location.as_ref().rsplit_once('/')
                && let (10, Ok(number)) = (name.len(), name.parse())
            {
                streams.entry(folder.to_owned()).or_default().insert(number, object.size);
            }
        })?;
        Ok(streams)
    }

    /// An object that the listing lacks is asked for by name.
    fn check_stream(&self, stream: &Stream, stored_bytes: u64, listed: &mut Streams) -> Result<()> {
        let sizes = listed.remove(&stream.folder).unwrap_or_default();
        let size_of = |number| match sizes.get(&number) {
            Some(&size) => Ok(size),
            None => self.store.size_of(&stream.name_of(number)),
        };
        if (0..stream.objects).map(size_of).sum::<Result<u64>>()? == stored_bytes {
            Ok(())
        } else {
            Err(damaged(format!("{}/*", stream.folder), "has another length"))
        }
    }

    fn send_point(
        &self,
        cluster: &dyn Cluster,
        history: &History,
        &Order { policy, disk, snapshot, group, .. }: &Order,
        base: Option<&Base>,
    ) -> Result<(Point, Manifest)> {
        let source = &history.source;
        let id = PointId { snapshot: snapshot.id, nonce: rand::random() };
        let point = Point {
            id,
            chain: base.map_or(id, |base| base.point.chain),
            parent: base.map(|base| base.point.id),
            time: snapshot.created,
            policy: policy.to_owned(),
            name_digest: digest(&disk.name),
            group_digest: group.map(|group| digest(&group.name)),
        };
        let folder = source.data_of(point.chain, id);
        let since = base.map(|it| (it.snapshot, Some(it.manifest.checksum)));
        let manifest = Manifest {
            group: group.cloned(),
            previous: history.points().rfind(|it| it.id < id).map(|it| source.manifest_of(it)),
            ..self.store_snapshot(cluster, (&folder, true), disk, snapshot, since)?
        };
        let persistent = self.through(self.store.persistent());
        // After any other failure, the manifest may be there all the same. So the data stays.
        persistent.put_manifest(source, &point, &manifest).inspect_err(|problem| {
            if problem.code == TOO_LONG {
                _ = self.store.delete_folder(&folder);
            }
        })?;
        self.name_newest(source, &point)?;
        // Whoever prunes a chain closes it first, and then looks for new points. So one of the two sees the other.
        if let Some(base) = base
            && !self.history(source)?.is_open(base.point)
        {
            self.store.delete(vec![source.newest(), source.receipt_of(&point)])?;
            self.store.delete(vec![source.manifest_of(&point)])?;
            self.store.delete_folder(&folder)?;
            return Err(Problem::new(
                Kind::Conflict,
                "chain_closed",
                "its chain was closed during the upload",
            ));
        }
        Ok((point, manifest))
    }

    /// Uploads a full backup or a diff into a new folder, and returns the manifest that has yet to be written.
    pub(crate) fn store_snapshot(
        &self,
        cluster: &dyn Cluster,
        (folder, has_parity): (&str, bool),
        disk: &Disk,
        snapshot: &Snapshot,
        base: Option<(&Snapshot, Option<Checksum>)>,
    ) -> Result<Manifest> {
        let object_bytes = if base.is_some() { DIFF_OBJECT_BYTES } else { FULL_OBJECT_BYTES };
        let mut upload = Upload::new(self, folder.to_owned(), object_bytes, has_parity);
        let exported = cluster.export(disk, snapshot, base, &mut upload);
        let last_write = SystemTime::now();
        let stored = upload.failure.take().map_or(exported, Err).and_then(|exported| {
            let (stream, stored_bytes) = upload.finish()?;
            self.through(self.store.persistent()).check_upload(&stream, stored_bytes, last_write)?;
            self.renew_sign();
            Ok(Manifest {
                version: VERSION,
                disk: disk.name.clone(),
                snapshot: snapshot.name.clone(),
                size: snapshot.size,
                checksum: exported.checksum,
                settings: settings_of(disk),
                group: None,
                previous: None,
                key: self.keys.fingerprint(),
                data_bytes: exported.data_bytes,
                may_have_lost_data: exported.may_have_lost_data,
                objects: stream.objects,
                has_parity,
                object_bytes,
                stored_bytes,
            })
        });
        stored.inspect_err(|_| upload.abandon())
    }

    fn check_upload(&self, stream: &Stream, stored_bytes: u64, last_write: SystemTime) -> Result<()> {
        let lost = Problem::new(Kind::Conflict, "upload_lost", "the upload cannot be relied on");
        match self.check_stream(stream, stored_bytes, &mut self.list_streams(&stream.folder)?) {
            Err(problem) if problem.code == DAMAGED => Err(Problem { cause: problem.cause, ..lost }),
            Ok(()) if last_write.elapsed().is_ok_and(|pause| pause > MAX_PAUSE) => {
                Err(lost.because("the runner was paused for a day"))
            }
            outcome => outcome,
        }
    }
}
