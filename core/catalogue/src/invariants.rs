//! What must hold of disks and layers after every entry.

use std::collections::{BTreeMap, BTreeSet};

use paddock_state_base::Unfinished;

use crate::{Catalogue, Disk};

impl Catalogue {
    /// Checks the topology too, which knows only the number of each slot's disks.
    pub fn check_catalogue(&self) {
        self.check_members();
        let mut users = BTreeMap::new();
        for slot in self.disks().flat_map(Disk::slots) {
            *users.entry(slot).or_default() += 1;
        }
        self.check_slots(&users);
        self.check_disks();
        self.check_removed_disks();
        self.check_groups();
    }

    fn check_disks(&self) {
        self.disks.check_invariants();
        let mut layers = BTreeSet::new();
        for disk in self.disks() {
            let name = &disk.name;
            assert!(disk.generation <= self.latest_generation(), "{name} has a generation from the future");
            assert!(self.pools().any(|(pool, _)| pool == disk.pool), "{name} is in no pool");
            let is_in_pool = disk.pool.slots().contains(&disk.slot_of(paddock_types::ObjectIndex(0)));
            assert!(is_in_pool, "{name} is stored outside its pool");
            self.check_layers(disk);
            if let Some(Unfinished::Clone(origin)) = disk.unfinished {
                let is_awaited =
                    self.disk(origin).is_some_and(|it| it.history.pending_clones.contains(&disk.id));
                assert!(is_awaited, "nothing will finish the clone {name}");
            }

            for &layer in disk.history.sealed.iter().chain([&disk.top]) {
                assert!(layers.insert(layer), "layer {layer} of {name} is listed twice");
            }
        }
        self.layers.check_invariants(&layers);
    }

    fn check_layers(&self, disk: &Disk) {
        let (name, history) = (&disk.name, &*disk.history);
        for &id in history.sealed.iter().chain([&disk.top]) {
            let layer = self.layer(id).unwrap_or_else(|| panic!("layer {id} of {name} does not exist"));
            assert_eq!(layer.lineage, disk.lineage, "layer {id} of {name} lies in other slots");
            assert_ne!(layer.parent, Some(disk.top), "a sealed layer of {name} lies on the writable one");
        }
        for snapshot in &history.snapshots {
            assert!(history.sealed.contains(&snapshot.layer), "{name}@{} is not sealed", snapshot.name);
        }
        // Reads of snapshots rely on this to skip the search for unreconciled layers (reconciliation rule).
        assert!(
            history.reconciliation.is_some()
                || self.unreconciled_since(history.sealed.iter().copied()).is_none(),
            "{name} has an unreconciled layer, and no reconciliation"
        );
    }
}
