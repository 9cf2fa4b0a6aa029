//! The disks that a worker's clients have named. One is here for exactly as long as it has a client.

use std::collections::BTreeMap;

use slab::Slab;

use super::admission::Share;

#[derive(Default)]
pub(super) struct OpenDisks {
    pub(super) by_key: Slab<OpenDisk>,
    keys: BTreeMap<String, usize>,
}

pub(super) struct OpenDisk {
    pub(super) name: String,
    pub(super) share: Share,
    clients: Vec<usize>,
}

impl OpenDisks {
    pub(super) fn clients_of(&self, name: &str) -> &[usize] {
        self.keys.get(name).map_or(&[], |&disk| &self.by_key[disk].clients)
    }

    /// Returns the disk's key.
    pub(super) fn join(&mut self, name: String, client: usize) -> usize {
        let disk = *self.keys.entry(name).or_insert_with_key(|name| {
            self.by_key.insert(OpenDisk { name: name.clone(), share: Share::default(), clients: Vec::new() })
        });
        self.by_key[disk].clients.push(client);
        disk
    }

    pub(super) fn leave(&mut self, disk: usize, client: usize) {
        self.by_key[disk].clients.retain(|&other| other != client);
        if self.by_key[disk].clients.is_empty() {
            self.keys.remove(&self.by_key.remove(disk).name);
        }
    }
}
