//! What each project's disks add up to in each pool, so that a quota's check need not visit them.
//!
//! How many of a disk's layers count depends on tables that the catalogue lacks. So this only notes which disks have
//! changed, and is told their new counts after each event. Whoever asks meanwhile counts those disks afresh. No answer
//! therefore depends on when that last happened, and none of this is encoded or compared.

use imbl::{OrdMap, OrdSet};
use paddock_placement::PoolId;
use paddock_types::DiskId;

use crate::{Disk, Label, PROJECT_KEY};

#[derive(Clone, Debug, Default)]
pub struct UsageIndex {
    totals: OrdMap<(Label, PoolId), Usage>,
    /// How many layers of each disk the totals have, unless none.
    counted_layers: OrdMap<DiskId, usize>,
    /// The disks whose counts may be out of date.
    changed: OrdSet<DiskId>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    /// The sizes of the disks that are not removed.
    pub bytes: u128,
    /// Each disk's size, once for each of its counted layers.
    pub footprint: u128,
}

impl PartialEq for UsageIndex {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for UsageIndex {}

impl UsageIndex {
    /// In each of the project's pools, with the layers as they were last counted.
    pub fn of(&self, project: &str) -> impl Iterator<Item = (PoolId, Usage)> + use<'_> {
        let label = Label::new(PROJECT_KEY, project);
        let later = self.totals.range((label.clone(), PoolId::default())..);
        later.take_while(move |((it, _), _)| *it == label).map(|(&(_, pool), &usage)| (pool, usage))
    }

    pub fn changed(&self) -> impl Iterator<Item = DiskId> {
        self.changed.iter().copied()
    }

    pub fn counted_layers(&self, disk: DiskId) -> usize {
        self.counted_layers.get(&disk).copied().unwrap_or(0)
    }

    pub(super) fn insert(&mut self, disk: &Disk) {
        self.change_totals(disk, |it| it.bytes += provisioned(disk));
        self.note_change(disk);
    }

    pub(super) fn remove(&mut self, disk: &Disk) {
        self.recount(disk, 0);
        self.change_totals(disk, |it| it.bytes -= provisioned(disk));
    }

    pub(super) fn note_change(&mut self, disk: &Disk) {
        if disk.project().is_some() && !self.changed.contains(&disk.id) {
            self.changed.insert(disk.id);
        }
    }

    pub(super) fn recount(&mut self, disk: &Disk, layers: usize) {
        self.changed.remove(&disk.id);
        let [old, new] = [self.counted_layers(disk.id), layers].map(|it| it as u128 * u128::from(disk.size));
        if layers != self.counted_layers(disk.id) {
            self.change_totals(disk, |it| it.footprint = it.footprint + new - old);
            match layers {
                0 => self.counted_layers.remove(&disk.id),
                _ => self.counted_layers.insert(disk.id, layers),
            };
        }
    }

    fn change_totals(&mut self, disk: &Disk, change: impl FnOnce(&mut Usage)) {
        let Some(label) = disk.labels.iter().find(|label| label.key() == PROJECT_KEY) else { return };
        let key = (label.clone(), disk.pool);
        let usage = self.totals.entry(key.clone()).or_default();
        change(usage);
        if *usage == Usage::default() {
            self.totals.remove(&key);
        }
    }
}

fn provisioned(disk: &Disk) -> u128 {
    if disk.is_removed() { 0 } else { disk.size.into() }
}
