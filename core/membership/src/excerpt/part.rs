//! The parts of an excerpt: what each holds, and how it is taken from the whole state.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use fastcdc::v2020::{Chunk, FastCDC};
use imbl::{OrdMap, OrdSet};
use paddock_access::{Credentials, HostKeys, NameKeys, RevokedKeys, StateDigests};
use paddock_catalogue::{Access, Bound, Disk, LayerRecord, LoggedFloors};
use paddock_state_base::{Feature, Format};
use paddock_topology::{Drive, EpochRecord, EraStart, GatewayMember, Member, Settings, SlotRecord};
use paddock_types::{DiskId, DriveId, Epoch, GatewayId, NodeId, SlotId, encoding};
use ring::digest::{SHA256, digest};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::Subject;
use crate::State;

/// A large part travels in pieces, so that no part's size can keep an excerpt from its gateway.
const PARTS_IN_PIECES: Feature = Feature::since(Format::FIFTH);
/// Slots travel in [bundles](super::bundle), and apart from the doubts of whole drives.
pub(super) const BUNDLES: Feature = Feature::since(Format::FIFTH);
const MAX_PIECE_BYTES: usize = 256 << 10;
/// So many of the first bits of a node's id say which part has the doubts of its drives.
const DOUBT_BITS: u32 = 5;
/// On average. The names themselves decide where a part ends, so a new disk changes only one.
const NAMES_PER_PART: u64 = 512;
const MAX_NAMES_PER_PART: usize = 4096;

/// Encoded parts.
pub type Parts = BTreeMap<PartId, Bytes>;

/// The same, in any order.
pub(super) type Encoded = Vec<(PartId, Bytes)>;

/// A hash of a part's bytes. Tenants and other hosts choose some of those, so it must resist collisions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PartId(#[serde(with = "postcard::fixint::le")] u128);

impl PartId {
    pub fn of(bytes: &[u8]) -> Self {
        Self(u128::from_le_bytes(*digest(&SHA256, bytes).as_ref().first_chunk().expect("16 of 32 bytes")))
    }

    /// Stands for a set of parts.
    pub fn sum(ids: impl IntoIterator<Item = Self>) -> Self {
        Self(ids.into_iter().fold(0, |sum, id| sum.wrapping_add(id.0)))
    }

    pub(super) fn first_bits(self) -> u64 {
        (self.0 >> u64::BITS) as u64
    }

    pub(super) fn to_bytes(self) -> [u8; 16] {
        self.0.to_le_bytes()
    }

    pub(super) fn from_bytes(bytes: [u8; 16]) -> Self {
        Self(u128::from_le_bytes(bytes))
    }
}

/// An excerpt has one each of the first three kinds.
#[derive(Serialize, Deserialize)]
pub(super) enum Part {
    Cluster {
        record: Arc<EpochRecord>,
        eras: Vec<EraStart>,
        settings: Settings,
        voters: OrdSet<NodeId>,
        running_processes: usize,
        #[serde(default, with = "paddock_types::added")]
        grantors: paddock_topology::Grantors,
    },
    Revocations(Credentials),
    Host {
        keys: HostKeys,
        /// The host itself, and the others that its disks mention.
        gateways: OrdMap<GatewayId, GatewayMember>,
        /// Those that the excerpt covers, other than names.
        subjects: Vec<Subject>,
    },
    Members(Vec<(Member, Vec<DriveRun>)>),
    Name(Named),
    /// Only before [`BUNDLES`]. Release 0.4.0 sends one for each disk, so two may have the same slot.
    Slots(Vec<SlotRecord>),
    Catalogue(Arc<[Box<str>]>),
    /// Those of one export. A disk gathers such exports for as long as it lives, and most never change again.
    RevokedKeys(RevokedKeys),
    /// The projects that trust the host, if any does.
    Trust(GatewayId, OrdSet<String>),
    /// Only a disk that has some has this part.
    Floors(DiskId, LoggedFloors),
    /// The hosts at which a guest has lost the disk, if there are any.
    LostGuests(DiskId, OrdSet<GatewayId>),
    /// Only a state that has some has this part.
    StateDigests(StateDigests),
    /// Only a disk that has some has this part.
    Bounds(DiskId, Vec<Bound>),
    /// The hosts at which a guest has lost an earlier export of this name, if there are any.
    LostName(String, OrdSet<GatewayId>),
    /// Stands for a part that is too large for a message. Its encoding is that of these pieces, in this order.
    Pieces(Vec<PartId>),
    Piece(Bytes),
    /// It is always in a bundle. The slot's number comes first, so that the order of the bytes is that of the slots.
    Slot(#[serde(with = "postcard::fixint::be")] u32, SlotRecord),
    /// Drives of which all seats from before these epochs are unverified.
    Doubts(Vec<(DriveId, Epoch)>),
}

/// The first bytes of those two kinds' encodings.
const PIECE: u8 = 15;
const SLOT: u8 = 16;

/// A node's drives with these numbers, which look the same to a gateway.
pub(super) type DriveRun = (RangeInclusive<u16>, Arc<Drive>);

/// All that goes by one disk's name, except its revoked keys.
#[derive(Serialize, Deserialize)]
pub(super) struct Named {
    pub(super) name: String,
    pub(super) keys: NameKeys,
    pub(super) disk: Option<Arc<Disk>>,
    pub(super) layers: Vec<LayerRecord>,
}

impl Part {
    /// The part, or its pieces and their list. The bytes decide where a piece ends, so a small change renews few pieces.
    pub(super) fn encode(&self, state: &State) -> Encoded {
        let (id, bytes) = self.encode_whole();
        if bytes.len() <= MAX_PIECE_BYTES || !state.has(PARTS_IN_PIECES) {
            return vec![(id, bytes)];
        }
        let cuts = FastCDC::new(&bytes, MAX_PIECE_BYTES / 16, MAX_PIECE_BYTES / 4, MAX_PIECE_BYTES);
        let piece = |cut: Chunk| Self::Piece(bytes.slice(cut.offset..cut.offset + cut.length)).encode_whole();
        let mut all = Vec::from_iter(cuts.map(piece));
        all.push(Self::Pieces(all.iter().map(|&(id, _)| id).collect()).encode_whole());
        all
    }

    /// Joins a part that is in pieces, which must be among `all`.
    pub(super) fn decode(bytes: &[u8], all: &Parts) -> Option<Self> {
        let ids = match encoding::decode(bytes)? {
            Self::Pieces(ids) => ids,
            whole => return Some(whole),
        };
        let mut joined = Vec::new();
        for id in &ids {
            let Self::Piece(piece) = encoding::decode(all.get(id)?)? else { return None };
            joined.extend_from_slice(&piece);
        }
        encoding::decode(&joined)
    }

    /// A piece must not go into a bundle, since the list of pieces names it by its own id.
    pub(super) fn is_piece(bytes: &[u8]) -> bool {
        bytes.first() == Some(&PIECE)
    }

    /// `None` unless the bytes are a [`Self::Slot`].
    #[inline]
    pub(super) fn slot_in(bytes: &[u8]) -> Option<SlotId> {
        Some(SlotId(u32::from_be_bytes(*bytes.strip_prefix(&[SLOT])?.first_chunk()?)))
    }

    pub(super) fn encode_whole(&self) -> (PartId, Bytes) {
        let bytes = encoding::encode(self);
        (PartId::of(&bytes), bytes.into_boxed_slice().into())
    }

    pub(super) fn cluster(state: &State, running_processes: usize) -> Self {
        Self::Cluster {
            record: Arc::clone(&state.record),
            eras: state.eras.clone(),
            settings: state.settings.clone(),
            voters: state.voters.clone(),
            running_processes,
            grantors: state.grantors.clone(),
        }
    }

    pub(super) fn members(state: &State, nodes: &[NodeId]) -> Self {
        let record = |&node: &NodeId| {
            let drives =
                Vec::from_iter(state.drives_of(node).map(|(id, drive)| (id.number(), drive.for_gateways())));
            let runs = drives.chunk_by(|(a, earlier), (b, later)| a + 1 == *b && earlier == later);
            let runs = runs.map(|run| (run[0].0..=run[run.len() - 1].0, Arc::new(run[0].1.clone())));
            Some((state.member(node)?.for_gateways(), runs.collect()))
        };
        Self::Members(nodes.iter().filter_map(record).collect())
    }

    pub(super) fn doubts(state: &State) -> Vec<Self> {
        let part_of = |drive: DriveId| drive.host().0 >> (u32::BITS - DOUBT_BITS);
        let all = Vec::from_iter(state.slots.whole_doubts());
        all.chunk_by(|a, b| part_of(a.0) == part_of(b.0)).map(|some| Self::Doubts(some.to_vec())).collect()
    }

    pub(super) fn catalogue(state: &State) -> Vec<Self> {
        let names = state.catalogue();
        let runs = names.chunk_by(|name, _| !xxh3_64(name.as_bytes()).is_multiple_of(NAMES_PER_PART));
        let runs = runs.flat_map(|run| run.chunks(MAX_NAMES_PER_PART));
        runs.map(|run| Self::Catalogue(run.iter().copied().map(Box::from).collect())).collect()
    }
}

impl Named {
    pub(super) fn of(state: &State, name: &str, host: GatewayId) -> Self {
        let disk = state.disk_named(name).and_then(|disk| state.disks.share(disk.id));
        let layers = disk.iter().flat_map(|disk| disk.history.sealed.iter().copied().chain([disk.top]));
        let layers = layers.filter_map(|layer| state.layers.record(layer)).collect();
        Self {
            name: name.to_owned(),
            keys: NameKeys::of(&state.owners, name, disk.as_deref(), host),
            disk,
            layers,
        }
    }

    /// The disks on whose snapshots this one's layers lie. They can change their names without changing this part.
    pub(super) fn origins(&self, state: &State) -> BTreeSet<DiskId> {
        let is_own = |parent| self.layers.iter().rev().any(|it| it.id == parent);
        let bases = self.layers.iter().filter_map(|it| it.layer.parent).filter(|&parent| !is_own(parent));
        bases.filter_map(|base| Some(state.disk_of_layer(base)?.id)).collect()
    }

    /// Every host that this mentions.
    pub(super) fn hosts(&self) -> BTreeSet<GatewayId> {
        self.disk.iter().flat_map(|disk| hosts_of(disk)).collect()
    }
}

pub(super) fn hosts_of(disk: &Disk) -> impl Iterator<Item = GatewayId> {
    let only = if let Access::Only(host) = disk.access { Some(host) } else { None };
    let others = [
        only,
        disk.attachment.map(|it| it.gateway),
        disk.last_host,
        disk.ownership.migration().map(|it| it.to),
    ];
    disk.ownership.records().iter().map(|it| it.host).chain(others.into_iter().flatten())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_piece_is_known_by_its_first_byte() {
        assert!(Part::is_piece(&Part::Piece(Bytes::new()).encode_whole().1));
    }
}
