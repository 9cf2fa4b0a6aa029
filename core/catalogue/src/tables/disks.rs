//! The disks, by id, by name and by label, and the numbers that name them.

use std::sync::Arc;

use imbl::{OrdMap, OrdSet};
use paddock_state_base::{changed_keys, visits};
use paddock_topology::GatewayProcess;
use paddock_types::{DiskId, GatewayId, ObjectIndex, SlotId};
use serde::{Deserialize, Serialize};

use super::labels::LabelIndex;
use super::usage::UsageIndex;
use crate::{Disk, Label};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Encoded", into = "Encoded")]
pub struct Disks {
    by_id: OrdMap<DiskId, Arc<Disk>>,
    by_name: OrdMap<Box<str>, DiskId>,
    labels: LabelIndex,
    usage: UsageIndex,
    /// The disks that wait for a seal or have a transfer, each after its first slot, whose replicas do that work.
    with_jobs: OrdSet<(SlotId, DiskId)>,
    /// Those of them with a recovery. A night of snapshots gives every disk a job.
    recovering: OrdSet<DiskId>,
    attached: OrdSet<(GatewayId, DiskId)>,
    /// The last number given to a disk and its lineage.
    last_id: u64,
    /// Set only in a project's view.
    listed: Option<Label>,
}

/// The indexes are left out.
type Encoded = (Vec<Arc<Disk>>, u64);

impl Disks {
    pub fn count(&self) -> usize {
        self.by_id.len()
    }

    pub(crate) fn check_invariants(&self) {
        assert_eq!(self.by_name.len(), self.by_id.len(), "the index of disks' names has the wrong size");
        let mut labels = LabelIndex::default();
        for (id, disk) in &self.by_id {
            labels.insert(disk);
            assert_eq!(self.by_name.get(disk.name.as_str()), Some(id), "{} is not found by name", disk.name);
            assert!(id.0 <= self.last_id, "an id of {} could be given out again", disk.name);
            assert!(disk.probes_answered <= disk.probes, "{} has more answers than probes", disk.name);
        }
        assert_eq!(labels, self.labels, "the index of labels is wrong");
        let anew = Self::from(Encoded::from(self.clone()));
        assert_eq!(self.with_jobs, anew.with_jobs, "the index of background jobs is wrong");
        assert_eq!(self.recovering, anew.recovering, "the index of recoveries is wrong");
        assert_eq!(self.attached, anew.attached, "the index of attached disks is wrong");
    }

    pub(crate) fn draw_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    pub fn skip_ids_through(&mut self, id: u64) {
        self.last_id = self.last_id.max(id);
    }

    pub fn with_jobs_in(&self, slot: SlotId) -> impl Iterator<Item = DiskId> {
        self.with_jobs.range((slot, DiskId(0))..=(slot, DiskId(u64::MAX))).map(|&(_, disk)| disk)
    }

    pub fn with_jobs(&self) -> impl Iterator<Item = DiskId> {
        self.with_jobs.iter().map(|&(_, disk)| disk)
    }

    pub(crate) fn recovering(&self) -> impl Iterator<Item = DiskId> {
        self.recovering.iter().copied()
    }

    pub fn attached_to(&self, host: GatewayId) -> impl Iterator<Item = DiskId> {
        self.attached.range((host, DiskId(0))..=(host, DiskId(u64::MAX))).map(|&(_, disk)| disk)
    }

    pub(crate) fn set_attachment(&mut self, id: DiskId, attachment: Option<GatewayProcess>) {
        let disk = self.get_mut(id).expect("the disk exists");
        if let Some(earlier) = std::mem::replace(&mut disk.attachment, attachment) {
            self.attached.remove(&(earlier.gateway, id));
        }
        self.attached.extend(attachment.map(|it| (it.gateway, id)));
    }

    pub(crate) fn changed_since(&self, earlier: &Self) -> impl Iterator<Item = DiskId> {
        changed_keys(&earlier.by_id, &self.by_id)
    }

    /// Call this after a change to the disk's history.
    pub(crate) fn review_job(&mut self, id: DiskId) {
        let Some(disk) = self.by_id.get(&id) else { return };
        if disk.history.needs_background_job() {
            self.with_jobs.insert(job_key(disk));
        } else {
            self.with_jobs.remove(&job_key(disk));
        }
        if disk.history.pending_recovery().is_some() {
            self.recovering.insert(id);
        } else {
            self.recovering.remove(&id);
        }
    }

    pub(crate) fn get(&self, disk: DiskId) -> Option<&Disk> {
        visits::note();
        self.by_id.get(&disk).map(Arc::as_ref)
    }

    /// The disk as it is now, whatever becomes of it.
    pub fn share(&self, disk: DiskId) -> Option<Arc<Disk>> {
        self.by_id.get(&disk).cloned()
    }

    /// Changes what is indexed: the disk's name, labels or size, or whether it is removed.
    pub fn update(&mut self, id: DiskId, change: impl FnOnce(&mut Disk)) {
        let disk = Arc::make_mut(self.by_id.get_mut(&id).expect("the event was checked to name a disk"));
        self.by_name.remove(disk.name.as_str());
        self.labels.remove(disk);
        self.usage.remove(disk);
        change(disk);
        disk.labels = self.labels.shared(&disk.labels);
        self.labels.insert(disk);
        self.usage.insert(disk);
        self.by_name.insert(disk.name.as_str().into(), id);
    }

    /// For the changes that need neither [`Self::update`] nor [`Self::set_attachment`].
    pub fn get_mut(&mut self, disk: DiskId) -> Option<&mut Disk> {
        visits::note();
        let disk = Arc::make_mut(self.by_id.get_mut(&disk)?);
        self.usage.note_change(disk);
        Some(disk)
    }

    pub fn usage(&self) -> &UsageIndex {
        &self.usage
    }

    /// Call this if the disk's counted layers may have changed although the disk has not.
    pub fn doubt_count(&mut self, disk: DiskId) {
        if let Some(disk) = self.by_id.get(&disk) {
            self.usage.note_change(disk);
        }
    }

    /// Says how many of the disk's layers count towards its project's footprint now.
    pub fn recount(&mut self, disk: DiskId, layers: usize) {
        if let Some(disk) = self.by_id.get(&disk) {
            self.usage.recount(disk, layers);
        }
    }

    pub fn list_only(&mut self, label: Label) {
        self.listed = Some(label);
    }

    pub(crate) fn listed(&self, disk: DiskId) -> Option<&Disk> {
        self.get(disk)
            .filter(|disk| self.listed.as_ref().is_none_or(|only| disk.labels.iter().any(|it| it == only)))
    }

    pub(crate) fn named(&self, name: &str) -> Option<&Disk> {
        self.listed(*self.by_name.get(name)?)
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = &Disk> {
        self.by_name.values().filter_map(|&disk| self.listed(disk))
    }

    /// In order, and with those of removed disks.
    pub fn names(&self) -> impl Iterator<Item = &str> {
        self.by_name.keys().map(AsRef::as_ref)
    }

    /// Every disk, also those outside a project's view.
    pub(crate) fn by_id(&self) -> impl Iterator<Item = &Disk> {
        visits::noted(self.by_id.values()).map(Arc::as_ref)
    }

    /// In order of name, from `first` on.
    pub(crate) fn starting_at(&self, first: &str) -> impl Iterator<Item = &Disk> + use<'_> {
        self.by_name.range(Box::<str>::from(first)..).filter_map(|(_, &disk)| self.listed(disk))
    }

    pub fn labels(&self) -> &LabelIndex {
        &self.labels
    }

    pub fn insert(&mut self, mut disk: Arc<Disk>) {
        Arc::make_mut(&mut disk).labels = self.labels.shared(&disk.labels);
        self.labels.insert(&disk);
        self.usage.insert(&disk);
        self.by_name.insert(disk.name.as_str().into(), disk.id);
        let id = disk.id;
        self.attached.extend(disk.attachment.map(|it| (it.gateway, id)));
        self.by_id.insert(id, disk);
        self.review_job(id);
    }

    pub fn remove(&mut self, disk: DiskId) -> Option<Arc<Disk>> {
        self.get(disk)?;
        self.set_attachment(disk, None);
        let disk = self.by_id.remove(&disk)?;
        self.by_name.remove(disk.name.as_str());
        self.labels.remove(&disk);
        self.usage.remove(&disk);
        self.with_jobs.remove(&job_key(&disk));
        self.recovering.remove(&disk.id);
        Some(disk)
    }
}

fn job_key(disk: &Disk) -> (SlotId, DiskId) {
    (disk.slot_of(ObjectIndex(0)), disk.id)
}

impl From<Encoded> for Disks {
    fn from((list, last_id): Encoded) -> Self {
        let mut disks = Self { last_id, ..Self::default() };
        for disk in list {
            disks.insert(disk);
        }
        disks
    }
}

impl From<Disks> for Encoded {
    fn from(disks: Disks) -> Self {
        (disks.by_id.values().cloned().collect(), disks.last_id)
    }
}
