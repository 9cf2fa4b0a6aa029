//! The disks, by id and by name.

use std::sync::Arc;

use crate::old::types::DiskId;
use imbl::OrdMap;
use serde::Deserialize;

use crate::old::membership::Disk;

#[derive(Clone, Default, PartialEq, Eq, Deserialize)]
#[serde(from = "Vec<Arc<Disk>>")]
pub(crate) struct Disks {
    by_id: OrdMap<DiskId, Arc<Disk>>,
    by_name: OrdMap<Box<str>, DiskId>,
}

impl Disks {
    pub(crate) fn get(&self, disk: DiskId) -> Option<&Disk> {
        self.by_id.get(&disk).map(Arc::as_ref)
    }

    /// The disk as it is now, whatever becomes of it.
    pub(crate) fn share(&self, disk: DiskId) -> Option<Arc<Disk>> {
        self.by_id.get(&disk).cloned()
    }

    /// The caller must not change the disk's name, which is indexed.
    pub(crate) fn get_mut(&mut self, disk: DiskId) -> Option<&mut Disk> {
        self.by_id.get_mut(&disk).map(Arc::make_mut)
    }

    pub(crate) fn named(&self, name: &str) -> Option<&Disk> {
        self.get(*self.by_name.get(name)?)
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = &Disk> {
        self.by_name.values().filter_map(|&disk| self.get(disk))
    }

    pub(crate) fn insert(&mut self, disk: Arc<Disk>) {
        self.by_name.insert(disk.name.as_str().into(), disk.id);
        self.by_id.insert(disk.id, disk);
    }

    pub(crate) fn remove(&mut self, disk: DiskId) -> Option<Arc<Disk>> {
        let disk = self.by_id.remove(&disk)?;
        self.by_name.remove(disk.name.as_str());
        Some(disk)
    }
}

impl From<Vec<Arc<Disk>>> for Disks {
    fn from(list: Vec<Arc<Disk>>) -> Self {
        let mut disks = Self::default();
        for disk in list {
            disks.insert(disk);
        }
        disks
    }
}
