//! Builds the state of a cluster that exists already, and whose log this program has not applied.

use std::collections::BTreeMap;
use std::sync::Arc;

use paddock_access::{AccessControl, Credentials, ImportedCredentials, ImportedKey, Owners};
use paddock_catalogue::{Catalogue, Disk, Disks, Layer, Layers};
use paddock_topology::{
    BlockId, Drive, EpochRecord, Era, EraStart, GatewayMember, Member, Members, Seat, SeatChange, Settings,
    Slots, Standing, Topology,
};
use paddock_types::{DriveId, Epoch, GatewayId, HistoryMark, LayerId, NodeId, Position, Seats, SlotId};

use crate::State;
use crate::apply::Change;
use crate::outcomes::Outcomes;

/// The records of a cluster in which nothing moves, and no gateway runs. [`State::from`] derives the indexes, the
/// digests and the background jobs.
pub struct Import {
    pub position: Position,
    pub epoch: Epoch,
    /// See [`EpochRecord::cause`].
    pub cause: String,
    pub eras: Vec<EraStart>,
    pub mark: HistoryMark,
    pub settings: Settings,
    pub members: Vec<Member>,
    pub drives: Vec<(DriveId, Drive)>,
    pub voters: Vec<NodeId>,
    pub gateways: Vec<GatewayMember>,
    /// For each slot of each disk. None is vacant or has a stand-in.
    pub seats: BTreeMap<SlotId, Seats<Seat>>,
    /// When a loss was accepted in a slot, and whether that gave up data. Earlier ones come first.
    pub accepted_losses: Vec<(SlotId, Epoch, bool)>,
    pub damage: Vec<(DriveId, Vec<BlockId>)>,
    pub disks: Vec<Disk>,
    pub layers: Vec<(LayerId, Layer)>,
    /// No disk, lineage or layer has ever had a higher number.
    pub last_id: u64,
    /// The hosts that may attach no new key to an export, and since when.
    pub bars: Vec<(String, GatewayId, Position)>,
    pub keys: Vec<ImportedKey>,
    pub credentials: ImportedCredentials,
}

impl From<Import> for State {
    fn from(import: Import) -> Self {
        let mut members = Members::default();
        import.members.into_iter().for_each(|member| members.insert(NodeId::of(&member.name), member));
        import.drives.into_iter().for_each(|(drive, record)| members.insert_drive(drive, record));

        let mut slots = Slots::default();
        for disk in &import.disks {
            slots.acquire(&disk.slots(), import.epoch, |_, slot| import.seats[&slot].map(|it| it.drive));
        }
        for (slot, seats) in import.seats {
            for (seat, Seat { drive, since, standing, .. }) in seats.into_iter().enumerate() {
                let mut change = |change| slots.change(slot, seat, change, import.epoch);
                change(SeatChange::Filled(drive, since));
                match standing {
                    Standing::Verified => {}
                    // The doubt may stem from the forced quorum, and no operator can then vouch for the drive.
                    Standing::Unverified if !import.eras.is_empty() => {
                        change(SeatChange::Taken(drive, since))
                    }
                    Standing::Unverified => change(SeatChange::Doubted),
                    Standing::Vacant | Standing::Lost => {
                        change(SeatChange::FellBehind);
                        slots.record_loss(drive, None);
                    }
                }
            }
        }
        for (slot, at, gives_up_data) in import.accepted_losses {
            if slots.get(slot).is_some() {
                slots.record_acceptance(slot, at, gives_up_data);
            }
        }

        let (mut disks, mut layers) = (Disks::default(), Layers::imported(import.layers, import.last_id));
        let era = Era::of_term(import.eras.last().map_or(0, |start| start.term));
        disks.skip_ids_through(import.last_id);
        for mut disk in import.disks {
            // The id after its top layer's may be another disk's, so it gets a batch of its own.
            disk.history.last_layer = Some(layers.draw_id(None, era));
            disks.insert(Arc::new(disk));
        }

        let mut owners = Owners::default();
        import.bars.iter().for_each(|(export, host, since)| owners.bar(export, *host, *since));
        let digest = (members.digest() + slots.digest()).low_bits();
        let mut topology = Topology {
            position: import.position,
            record: Arc::new(EpochRecord { epoch: import.epoch, cause: import.cause, digest }),
            eras: import.eras,
            mark: import.mark,
            members,
            gateways: import.gateways.into_iter().map(|it| (GatewayId::of(&it.name), it)).collect(),
            slots,
            voters: import.voters.into_iter().collect(),
            damage: import.damage.into_iter().collect(),
            ..Topology::genesis(import.settings)
        };
        topology.find_zone_conflicts();
        let catalogue = Catalogue { disks, layers, ..Catalogue::empty(topology) };
        let credentials = Credentials::from(import.credentials);
        let mut state = Self {
            access: AccessControl { owners, credentials, ..AccessControl::empty(catalogue) },
            outcomes: Outcomes::from((Vec::new(), import.position)),
            audited: 0,
            coverage: None,
            backup_reports: imbl::OrdMap::new(),
        };
        state.finish_import(import.keys);
        state
    }
}

impl State {
    pub(crate) fn finish_import(&mut self, keys: Vec<ImportedKey>) {
        let disks = Vec::from_iter(self.disks().map(|disk| disk.id));
        let slots = Vec::from_iter(self.slots().map(|(slot, _)| slot));
        let mut change = Change::in_epoch(self.epoch(), self);
        keys.into_iter().for_each(|key| change.access().import_key(&key));
        disks.into_iter().for_each(|disk| change.access().catalogue().review_layers(disk));
        slots.into_iter().for_each(|slot| change.topology(|it| it.open_home_fill(slot)));
    }
}
