//! The questions that a gateway may ask of the state.

use std::sync::Arc;

use paddock_access::{ExportStatus, Owners, WatchedKey};
use paddock_catalogue::{Bound, Disk, Floor, Layer, Snapshot, Transfer};
use paddock_state_base::{Feature, Format, SnapshotId, Token};
use paddock_topology::{Drive, Era, GatewayMember, GatewayProcess, Member, Settings, Slot};
use paddock_types::{
    DiskId, DriveId, Epoch, GatewayId, Generation, LayerId, Lineage, NodeId, Position, SlotId,
};

use super::{Changes, Subject};
use crate::{State, View};

/// The state as a gateway's code sees it. Cloning it is cheap.
///
/// A standalone gateway lacks most of the state, and a count or a search over what it lacks would be wrong with no
/// error. So this type answers only the questions below. A node's own gateway runs the same code, and gets the same type.
#[derive(Clone, Debug)]
pub struct Excerpt(Arc<View>);

impl From<Arc<View>> for Excerpt {
    fn from(view: Arc<View>) -> Self {
        Self(view)
    }
}

impl Excerpt {
    /// All of the state, if this process is a node.
    pub fn whole(&self) -> Option<&State> {
        Some(self.0.state()).filter(|state| !state.is_excerpt())
    }

    /// The disks that were created, changed or removed since `earlier`, or that only one of the two covers.
    pub fn disks_changed_since(&self, earlier: &Self) -> Vec<DiskId> {
        self.0.disks_changed_since(&earlier.0)
    }

    /// What differs from `earlier` for this host. `None` if that may be anything, or is more than `most` disks or names.
    pub fn changes_from(&self, earlier: &Self, host: GatewayId, most: usize) -> Option<Changes> {
        Changes::between([&earlier.0, &self.0], host, most)
    }
}

/// Gives [`Excerpt`] these methods of [`State`].
macro_rules! questions {
    ($(fn $name:ident $(<$life:lifetime>)? ($($argument:ident: $type:ty),*) -> $answer:ty;)*) => {
        impl Excerpt {$(
            #[inline]
            pub fn $name $(<$life>)? (&$($life)? self, $($argument: $type),*) -> $answer {
                self.0.$name($($argument),*)
            }
        )*}
    };
}

// Before you add a question, see to it that `part.rs` sends what it reads, and that `check.rs` compares its answer.
questions! {
    // Every member and drive, but only the slots of the disks that it covers, and no damage.
    fn drive(drive: DriveId) -> Option<&Drive>;
    fn drive_name(drive: DriveId) -> String;
    fn drives() -> impl ExactSizeIterator<Item = (DriveId, &Drive)>;
    fn drives_of(node: NodeId) -> impl Iterator<Item = (DriveId, &Drive)>;
    fn epoch() -> Epoch;
    fn era() -> Era;
    fn era_at(position: Position) -> Era;
    fn format() -> Format;
    fn gateway(gateway: GatewayId) -> Option<&GatewayMember>;
    fn has(feature: Feature) -> bool;
    fn host_name(host: GatewayId) -> String;
    fn is_given_up(drive: DriveId) -> bool;
    fn is_heard(drive: DriveId) -> bool;
    fn is_lost(slot: SlotId) -> bool;
    fn is_present(drive: DriveId) -> bool;
    fn is_stalled(slot: SlotId) -> bool;
    fn last_rejoin() -> Epoch;
    fn latest_generation() -> Generation;
    fn may_be_unverified(drive: DriveId) -> bool;
    fn member(node: NodeId) -> Option<&Member>;
    fn member_named(name: &str) -> Option<(NodeId, &Member)>;
    fn members() -> impl ExactSizeIterator<Item = (NodeId, &Member)>;
    fn name_of(node: NodeId) -> String;
    fn position() -> Position;
    fn seat_to_level(slot: SlotId) -> Option<usize>;
    fn paced_drives() -> usize;
    fn settings() -> &Settings;
    fn slot(slot: SlotId) -> Option<Slot>;
    fn suspects() -> impl Iterator<Item = NodeId>;

    // The disks that it covers. Any other seems not to exist.
    fn awaits_reconciliation(top: LayerId, reader: GatewayId) -> bool;
    fn awaits_reconciliation_of_rollback(disk: DiskId, reader: GatewayId) -> bool;
    fn base(top: LayerId) -> Option<LayerId>;
    fn bases_of(export: &str) -> impl Iterator<Item = &str>;
    fn bounds_of(top: LayerId, reader: DiskId) -> Vec<Bound>;
    fn chain(top: LayerId) -> impl Iterator<Item = LayerId>;
    fn changes_since(export: &str, since: &str) -> Option<Generation>;
    fn disk(disk: DiskId) -> Option<&Disk>;
    fn disk_named(name: &str) -> Option<&Disk>;
    fn disk_of(lineage: Lineage) -> Option<&Disk>;
    fn disk_of_layer(layer: LayerId) -> Option<&Disk>;
    fn is_revised_after(disk: DiskId, position: Position) -> bool;
    fn layer(layer: LayerId) -> Option<&Layer>;
    fn logged_floors(layer: LayerId) -> impl Iterator<Item = &Floor>;
    fn oldest_writable_generation(disk: &Disk) -> Generation;
    fn other_reconcilers(disk: &Disk) -> impl Iterator<Item = NodeId>;
    fn ready_transfers(disk: &Disk) -> impl Iterator<Item = Transfer>;
    fn resolve_layer(id: LayerId) -> Option<LayerId>;
    fn snapshot_named(name: &str) -> Option<(&Disk, &Snapshot)>;
    fn transfer_node(disk: &Disk) -> Option<NodeId>;

    // The keys of those disks. Of snapshots, bars and tokens, only what concerns its own host.
    fn attached_without_clients(process: GatewayProcess) -> impl Iterator<Item = &str>;
    fn export_name(disk: DiskId, snapshot: Option<SnapshotId>) -> Option<String>;
    fn export_status<'a>(name: &'a str, host: GatewayId) -> Option<ExportStatus<'a>>;
    fn is_switching_over(disk: &Disk) -> bool;
    fn is_withheld(gateway: GatewayId, layer: LayerId) -> bool;
    fn may_attach(disk: &Disk, to: GatewayProcess) -> bool;
    fn may_only_read(gateway: GatewayId, disk: &Disk) -> bool;
    fn may_read_a_snapshot(gateway: GatewayId, disk: &Disk) -> bool;
    fn owners() -> &Owners;
    fn tokens_at(host: GatewayId) -> impl Iterator<Item = (&str, Token)>;
    fn unseen_era(host: GatewayId) -> Option<Position>;
    fn exports_at(host: GatewayId) -> Vec<String>;
    fn watched_keys(process: GatewayProcess) -> Vec<WatchedKey>;

    // What it covers.
    fn catalogue() -> Vec<&str>;
    fn covers(subject: &Subject) -> bool;
    fn covers_export(export: &str) -> bool;
}
