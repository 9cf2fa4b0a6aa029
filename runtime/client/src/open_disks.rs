//! The disks that a worker's clients have named. A disk is listed for exactly as long as it has a client.

use std::collections::BTreeMap;

use slab::Slab;

use crate::budget::DiskBudget;
use crate::polling::Rhythm;
use crate::traffic::Finished;

#[derive(Default)]
pub(crate) struct OpenDisks {
    pub(crate) by_key: Slab<OpenDisk>,
    keys: BTreeMap<String, usize>,
}

pub(crate) struct OpenDisk {
    pub(crate) name: String,
    pub(crate) budget: DiskBudget,
    pub(crate) rhythm: Rhythm,
    /// In the present traffic window.
    pub(crate) finished: Finished,
    /// The keys of the disk's clients.
    clients: Vec<usize>,
}

impl OpenDisks {
    pub(crate) fn clients_of(&self, name: &str) -> &[usize] {
        self.keys.get(name).map_or(&[], |&disk| &self.by_key[disk].clients)
    }

    /// Returns the disk's key.
    pub(crate) fn add_client(&mut self, name: String, client: usize) -> usize {
        let disk = *self.keys.entry(name).or_insert_with_key(|name| {
            self.by_key.insert(OpenDisk {
                name: name.clone(),
                budget: DiskBudget::default(),
                rhythm: Rhythm::default(),
                finished: Finished::default(),
                clients: Vec::new(),
            })
        });
        self.by_key[disk].clients.push(client);
        disk
    }

    pub(crate) fn remove_client(&mut self, disk: usize, client: usize) {
        self.by_key[disk].clients.retain(|&other| other != client);
        if self.by_key[disk].clients.is_empty() {
            self.keys.remove(&self.by_key.remove(disk).name);
        }
    }
}
