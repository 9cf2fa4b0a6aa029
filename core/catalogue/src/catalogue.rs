//! The [`Catalogue`], and the simple queries on it. Other modules add the queries of their own subject.

use std::ops::Deref;

use imbl::OrdMap;
use paddock_state_base::Refusal;
use paddock_topology::Topology;
use paddock_types::{DiskId, GatewayId, LayerId};
use serde::{Deserialize, Serialize};

use crate::{
    Bound, Disk, Disks, Group, GroupId, Layer, Layers, LoggedFloors, LostHints, MirrorRecord, Trash,
};

/// The disks with their layers and snapshots, on top of the [`Topology`] that stores them. Cloning it is cheap, and
/// shares memory.
///
/// The fields' order is part of format 4. A new table goes last, as an [added field](paddock_types::added).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Catalogue {
    pub topology: Topology,
    pub disks: Disks,
    pub trash: Trash,
    pub groups: OrdMap<GroupId, Group>,
    pub layers: Layers,
    pub lost_hints: LostHints,
    pub floors: OrdMap<DiskId, LoggedFloors>,
    /// No list is empty.
    pub bounds: OrdMap<DiskId, Vec<Bound>>,
    /// By the digest of the names of the mirror and the group.
    #[serde(default, with = "paddock_types::added")]
    pub mirror_records: OrdMap<u64, MirrorRecord>,
}

impl Deref for Catalogue {
    type Target = Topology;

    fn deref(&self) -> &Topology {
        &self.topology
    }
}

impl Catalogue {
    /// A catalogue with no disks.
    pub fn empty(topology: Topology) -> Self {
        Self {
            topology,
            disks: Disks::default(),
            trash: Trash::default(),
            groups: OrdMap::new(),
            layers: Layers::default(),
            lost_hints: LostHints::default(),
            floors: OrdMap::new(),
            bounds: OrdMap::new(),
            mirror_records: OrdMap::new(),
        }
    }

    pub fn disk(&self, disk: DiskId) -> Option<&Disk> {
        self.disks.get(disk)
    }

    /// Like [`Self::disk`], for an id that a caller gave. It finds no disk outside a project's view.
    pub fn listed_disk(&self, disk: DiskId) -> Option<&Disk> {
        self.disks.listed(disk)
    }

    /// The disks that were created, changed or removed since `earlier`. It costs in proportion to the change if one state
    /// was derived from the other.
    pub fn disks_changed_since(&self, earlier: &Catalogue) -> Vec<DiskId> {
        self.disks.changed_since(&earlier.disks).collect()
    }

    /// The same, unless there are more than `most`. One entry can change thousands, and a thread that guests wait for then
    /// does better to look at all that it has itself.
    pub fn few_disks_changed_since(&self, earlier: &Catalogue, most: usize) -> Option<Vec<DiskId>> {
        let changed = Vec::from_iter(self.disks.changed_since(&earlier.disks).take(most + 1));
        (changed.len() <= most).then_some(changed)
    }

    pub fn disk_named(&self, name: &str) -> Option<&Disk> {
        self.disks.named(name)
    }

    /// [`Catalogue::disks`], from the name `first` on.
    pub fn disks_from(&self, first: &str) -> impl Iterator<Item = &Disk> + use<'_> {
        self.disks.starting_at(first)
    }

    /// In order of name. This includes the [removed](Disk::is_removed) disks that still have data.
    pub fn disks(&self) -> impl Iterator<Item = &Disk> {
        self.disks.iter()
    }

    /// `None` for an alias, and for a layer that was deleted or is not yet created.
    pub fn layer(&self, layer: LayerId) -> Option<&Layer> {
        self.layers.get(layer)
    }

    /// The disks that a process of this host may write.
    pub fn disks_attached_to(&self, host: GatewayId) -> impl Iterator<Item = &Disk> {
        self.disks.attached_to(host).filter_map(|disk| self.disk(disk))
    }

    /// The disks that [may have lost data](Disk::suspect_since), of all disks or of only this one.
    pub fn suspect_disks(&self, only: Option<DiskId>) -> impl Iterator<Item = &Disk> {
        let all = only.is_none().then(|| self.disks()).into_iter().flatten();
        all.chain(only.and_then(|disk| self.disk(disk))).filter(|disk| disk.suspect_since.is_some())
    }

    /// The disk that an event names.
    pub fn find_disk(&self, id: DiskId) -> Result<&Disk, Refusal> {
        self.disk(id).ok_or(Refusal::NoSuchDisk)
    }

    /// For messages: the disk's name, or its id if it is gone.
    pub fn disk_name(&self, id: DiskId) -> String {
        self.disk(id).map_or_else(|| format!(":{}", id.0), |it| it.name.clone())
    }
}
