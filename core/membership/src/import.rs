//! Builds the state of a cluster that exists already, and whose log this program has not applied.

use std::collections::BTreeMap;
use std::sync::Arc;

use imbl::{OrdMap, OrdSet};
use paddock_types::{DriveId, Epoch, GatewayId, HistoryMark, LayerId, NodeId, Position, SlotId};

use crate::credentials::Credentials;
use crate::era::EraStart;
use crate::tables::{Disks, Layers, Members, Outcomes, Slots};
use crate::{
    BlockId, Disk, Drive, EpochRecord, GatewayMember, JoinToken, Key, KeyState, Layer, Member, Owners, Seat,
    SeatChange, Settings, Standing, State,
};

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
    pub seats: BTreeMap<SlotId, [Seat; 3]>,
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

/// A client that may still run, and that had an export or has lost it.
pub struct ImportedKey {
    /// `DISK` or `DISK@SNAPSHOT`. It exists, unless the key is revoked.
    pub export: String,
    pub host: GatewayId,
    pub key: Key,
    /// At most one key of a disk is attached.
    pub state: KeyState,
    pub has_expired_hold: bool,
}

/// Which credentials and join tokens count. None has a limited scope.
pub struct ImportedCredentials {
    pub highest_serial: u64,
    /// Each subject with the serials that it has had.
    pub subjects: Vec<(String, Vec<u64>)>,
    pub tokens: Vec<(u64, JoinToken)>,
    /// The first and last serial of each range of withdrawn tokens.
    pub withdrawn: Vec<(u64, u64)>,
    /// Each subject with the serial through which it is revoked.
    pub revoked: Vec<(String, u64)>,
    /// When all of a subject's credentials were last revoked, and its [lowest basis](State::min_basis) since.
    pub all_revoked: Vec<(String, Position, u64)>,
    pub last_revocation: Position,
    /// In the order of the log, each with the serial through which it goes.
    pub node_revocations: Vec<(Position, NodeId, u64)>,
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
                        slots.note_loss(drive, None);
                    }
                }
            }
        }
        for (slot, at, gives_up_data) in import.accepted_losses {
            if slots.get(slot).is_some() {
                slots.note_acceptance(slot, at, gives_up_data);
            }
        }

        let (mut disks, mut layers) = (Disks::default(), Layers::imported(import.layers, import.last_id));
        let era = crate::Era::of_term(import.eras.last().map_or(0, |start| start.term));
        disks.skip_ids_through(import.last_id);
        for mut disk in import.disks {
            // The id after its top layer's may be another disk's, so it gets a batch of its own.
            disk.history.last_layer = Some(layers.draw_id(None, era));
            disks.insert(Arc::new(disk));
        }

        let mut owners = Owners::default();
        import.bars.iter().for_each(|(export, host, since)| owners.bar(export, *host, *since));
        let digest = (members.digest() + slots.digest()).low_bits();
        let mut state = Self {
            additions: Default::default(),
            coverage: None,
            position: import.position,
            record: Arc::new(EpochRecord { epoch: import.epoch, cause: import.cause, digest }),
            eras: import.eras,
            mark: import.mark,
            settings: import.settings,
            members,
            gateways: import.gateways.into_iter().map(|it| (GatewayId::of(&it.name), it)).collect(),
            slots,
            zone_conflicts: OrdSet::new(),
            disks,
            trash: Default::default(),
            groups: OrdMap::new(),
            owners,
            layers,
            credentials: Credentials::from(import.credentials),
            quotas: OrdMap::new(),
            // No earlier command is remembered, so a repeat of one is refused (command rule).
            outcomes: Outcomes::from((Vec::new(), import.position)),
            audited: 0,
            voters: import.voters.into_iter().collect(),
            damage: import.damage.into_iter().collect(),
            lost_hints: Default::default(),
        };
        state.find_zone_conflicts();
        state.finish_import(import.keys);
        state
    }
}
