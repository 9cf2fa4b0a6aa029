//! Finds the disks that have a label, and what they add up to, without visiting every disk.

use imbl::{OrdMap, OrdSet};
use paddock_types::DiskId;

use crate::{Disk, Label, LabelTotals, Labels};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LabelIndex {
    disks: OrdSet<(Label, DiskId)>,
    totals: OrdMap<Label, LabelTotals>,
}

impl LabelIndex {
    pub fn disks_with(&self, label: &Label) -> impl Iterator<Item = DiskId> + use<'_> {
        let range = (label.clone(), DiskId(0))..=(label.clone(), DiskId(u64::MAX));
        self.disks.range(range).map(|&(_, disk)| disk)
    }

    pub(crate) fn totals(&self, label: &Label) -> LabelTotals {
        self.totals.get(label).copied().unwrap_or_default()
    }

    /// The values that the key has on disks that are not removed, in order.
    pub fn values_of(&self, key: &'static str) -> impl Iterator<Item = &str> {
        let labels = self.totals.range(Label::new(key, "")..).map(|(label, _)| label);
        labels.take_while(move |label| label.key() == key).map(Label::value)
    }

    /// The same labels, in the memory that other disks use for them already.
    pub(super) fn shared(&self, labels: &Labels) -> Labels {
        let shared = |label| self.totals.get_key_value(label).map_or(label, |(known, _)| known).clone();
        labels.iter().map(shared).collect()
    }

    pub(super) fn insert(&mut self, disk: &Disk) {
        for label in disk.labels.iter() {
            self.disks.insert((label.clone(), disk.id));
            if !disk.is_removed() {
                let totals = self.totals.entry(label.clone()).or_default();
                totals.disks += 1;
                totals.bytes += u128::from(disk.size);
            }
        }
    }

    pub(super) fn remove(&mut self, disk: &Disk) {
        for label in disk.labels.iter() {
            self.disks.remove(&(label.clone(), disk.id));
            if !disk.is_removed() {
                let totals = self.totals.get_mut(label).expect("the disk was counted");
                totals.disks -= 1;
                totals.bytes -= u128::from(disk.size);
                if totals.disks == 0 {
                    self.totals.remove(label);
                }
            }
        }
    }
}
