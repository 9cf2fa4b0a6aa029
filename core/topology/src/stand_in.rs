//! Which drives get stand-ins, and how those are chosen (stand-in rule).
//!
//! Suppose that A is absent, or about to stop. It is levelled away, and S gets its seat. S starts empty, so it is a replica that has
//! missed every earlier write. If B then fails, C has every earlier write, and C or S has each later one.

use std::collections::BTreeMap;
use std::ops::Range;

use paddock_placement::PoolId;
use paddock_state_base::{Feature, Format};
use paddock_types::{DriveId, Epoch, NodeId, ReserveAccess, SEATS, Seats, SlotId};
use rustc_hash::{FxHashMap, FxHashSet};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{MemberState, Move, Reports, Seat, Slot, Standing, Topology, UNPLANNED_STAND_INS, store_of};

/// A full list of damage may leave out any block, so none of that drive's slots gets a stand-in.
const FULL_LISTS_BAR_STAND_INS: Feature = Feature::since(Format::FIFTH);

/// A stand-in discards its old copy. So a drive that has lost a seat without being asked for its data stands in nowhere, until
/// it says that it has offered every such copy.
pub const OWED_OFFERS: Feature = Feature::since(Format::FIFTH);

/// No move takes a stand-in out of another replica's zone, so a change of zone that would put it there is refused.
const STAND_INS_KEEP_THEIR_ZONE: Feature = Feature::since(Format::FIFTH);

/// The drives that may stand in.
#[derive(Debug, Default)]
pub struct Spares {
    /// Grouped by pool, and then by zone.
    drives: Vec<DriveId>,
    /// Where the drives of each node's zone are in that list.
    zones: FxHashMap<NodeId, Range<usize>>,
    /// The same for each pool.
    pools: BTreeMap<PoolId, Range<usize>>,
    /// A stand-in discards its old copy, which could be needed to repair these.
    damaged: FxHashSet<SlotId>,
    /// The nodes whose stand-ins are to make way for others, in order.
    crowded: Vec<NodeId>,
    epoch: Epoch,
}

impl Topology {
    pub fn stand_in_of(&self, slot: SlotId) -> Option<DriveId> {
        self.slots.stand_in_of(slot)
    }

    /// As [`Slot::stands_in`](crate::Slot::stands_in), and cheaper.
    pub fn stands_in(&self, drive: DriveId, slot: SlotId) -> bool {
        self.stand_in_of(slot) == Some(drive) || self.move_in(slot).and_then(Move::stand_in) == Some(drive)
    }

    /// The slots in which the drive stands in, in order.
    pub fn stand_in_slots(&self, drive: DriveId) -> impl Iterator<Item = SlotId> {
        self.slots.stand_in_slots(drive)
    }

    pub fn stand_in_count(&self) -> usize {
        self.slots.stand_in_count()
    }

    /// In how many slots the node's drives stand in.
    pub fn host_stand_in_count(&self, node: NodeId) -> usize {
        self.drives_of(node).map(|(drive, _)| self.stand_in_slots(drive).count()).sum()
    }

    /// Whether this zone for the node would put a stand-in, or one that is being appointed, into that of another replica.
    pub(crate) fn would_share_zone_with_stand_in(&self, node: NodeId, zone: &str) -> bool {
        let zone_of = |drive: DriveId| if drive.host() == node { zone } else { &self.host_of(drive).zone };
        let conflicts = |slot: Slot| {
            let seated = slot.seats.iter().enumerate().filter_map(|(nth, it)| Some((nth, it.stand_in?)));
            let appointed = slot.moving.and_then(|it| Some((it.seat, it.stand_in()?)));
            seated.chain(appointed).any(|(seat, stand_in)| {
                let mut others = slot.homes().into_iter().enumerate().filter(|&(nth, _)| nth != seat);
                others.any(|(_, it)| {
                    zone_of(it) == zone_of(stand_in) && [it.host(), stand_in.host()].contains(&node)
                })
            })
        };
        self.has(STAND_INS_KEEP_THEIR_ZONE) && self.slots().filter_map(|(id, _)| self.slot(id)).any(conflicts)
    }

    /// Whether the drive's node is reserved for maintenance, and the drive has not rejoined since.
    pub fn is_stopping(&self, drive: DriveId) -> bool {
        self.stopping_since(drive).is_some()
    }

    /// The nodes with a drive that is this full, in order. Those are not to stand in.
    pub fn crowded_nodes(&self, reports: &Reports, crowded_percent: u64) -> Vec<NodeId> {
        let is_crowded = |&node: &NodeId| {
            let stores = self.drives_of(node).filter_map(|(drive, _)| store_of(reports, drive));
            stores
                .flat_map(|store| store.utilization.limits())
                .any(|(_, percent)| u64::from(percent) >= crowded_percent)
        };
        self.members().map(|(node, _)| node).filter(is_crowded).collect()
    }

    /// Whether the seat is to get a stand-in, or another one because that needs cover too.
    pub fn wants_stand_in(&self, seat: Seat) -> bool {
        if self.has(UNPLANNED_STAND_INS) {
            return self.needs_cover(seat.drive) && seat.stand_in.is_none_or(|drive| self.needs_cover(drive));
        }
        // In format 3 only a reservation appoints one, so a seat that has become vacant since then stays so.
        self.stopping_since(seat.drive)
            .is_some_and(|epoch| seat.standing != Standing::Vacant || seat.since <= epoch)
            && seat.stand_in.is_none_or(|drive| self.is_stopping(drive))
    }

    /// Whether the seat's stand-in has left or rejoined. It never catches up, so it is then levelled away.
    pub fn has_failed_stand_in(&self, seat: Seat) -> bool {
        seat.stand_in.is_some_and(|drive| {
            seat.standing != Standing::Verified || self.has_left_since(drive, seat.since)
        })
    }

    pub(crate) fn has_left_since(&self, drive: DriveId, epoch: Epoch) -> bool {
        !self.is_present(drive) || self.expect_drive(drive).rejoin_epoch >= epoch
    }

    pub(crate) fn may_stand_in(&self, drive: DriveId) -> bool {
        let record = self.expect_drive(drive);
        record.state == MemberState::Up
            && record.owes_offers_since.is_none()
            && self.is_target(drive)
            && record.rejoin_epoch >= self.forced_at()
            && !self.is_cut_off(drive)
            && !self.is_suspect(drive)
            && self.host_of(drive).maintenance.is_none()
    }

    fn stopping_since(&self, drive: DriveId) -> Option<Epoch> {
        let (reserved_in, record) = (self.host_of(drive).maintenance?.epoch, self.expect_drive(drive));
        (record.rejoin_epoch <= reserved_in && record.state != MemberState::Out).then_some(reserved_in)
    }
}

impl Spares {
    /// A drive that is this full would soon refuse a stand-in's writes.
    pub const CROWDED_PERCENT: u64 = ReserveAccess::MAX_STAND_IN_PERCENT - 1;

    /// `crowded` is in order.
    pub fn of(state: &Topology, crowded: &[NodeId]) -> Self {
        let mut by_zone = BTreeMap::<_, Vec<_>>::new();
        for (node, member) in state.members() {
            by_zone.entry((member.pool, &member.zone)).or_default().push(node);
        }
        let mut damaged = FxHashSet::from_iter(state.listed_blocks().map(|block| block.object.slot));
        if state.has(FULL_LISTS_BAR_STAND_INS) {
            let full = state.damage_lists().filter(|&(drive, _)| state.has_full_list(drive));
            damaged.extend(full.flat_map(|(drive, _)| state.slots_of(drive)));
        }
        let mut spares = Self { damaged, epoch: state.epoch(), ..Self::default() };
        if state.has(UNPLANNED_STAND_INS) {
            spares.crowded = crowded.to_vec();
        }
        for ((pool, _), nodes) in by_zone {
            let (start, roomy) =
                (spares.drives.len(), nodes.iter().filter(|it| crowded.binary_search(it).is_err()));
            let drives = roomy.flat_map(|&node| state.drives_of(node)).map(|(drive, _)| drive);
            spares.drives.extend(drives.filter(|&drive| state.may_stand_in(drive)));
            let zone = start..spares.drives.len();
            spares.pools.entry(pool).or_insert(zone.clone()).end = zone.end;
            spares.zones.extend(nodes.into_iter().map(|node| (node, zone.clone())));
        }
        spares
    }

    /// A stand-in for one of these home drives, in neither zone of the other two. It is in the home drive's own zone
    /// only if no other is left, since that zone's nodes may be reserved next.
    pub fn pick(&self, slot: SlotId, homes: Seats<DriveId>, seat: usize) -> Option<DriveId> {
        if self.drives.is_empty() || self.is_damaged(slot) {
            return None;
        }
        let mut taken = homes.map(|home| self.zones[&home.host()].clone());
        self.pick_outside(slot, taken.clone()).or_else(|| {
            taken[seat] = 0..0;
            self.pick_outside(slot, taken)
        })
    }

    /// Whether each slot of the pool finds a stand-in, whichever two zones its other replicas are in.
    pub fn suit_any_slot_of(&self, pool: PoolId) -> bool {
        let drives = self.pools.get(&pool).map_or(&[][..], |range| &self.drives[range.clone()]);
        let zones = drives.chunk_by(|a, b| self.zones[&a.host()] == self.zones[&b.host()]);
        zones.count() >= SEATS && !self.damaged.iter().any(|slot| pool.slots().contains(slot))
    }

    pub fn is_damaged(&self, slot: SlotId) -> bool {
        self.damaged.contains(&slot)
    }

    /// Whether a stand-in on this drive would soon refuse the writes that need it.
    pub(crate) fn is_crowded(&self, drive: DriveId) -> bool {
        self.crowded.binary_search(&drive.host()).is_ok()
    }

    fn pick_outside(&self, slot: SlotId, mut taken: Seats<Range<usize>>) -> Option<DriveId> {
        let (_, pool) = self.pools.iter().find(|(pool, _)| pool.slots().contains(&slot))?;
        taken.sort_by_key(|zone| (zone.start, zone.end));
        // Two homes share a zone after an operator has changed one's.
        let distinct = || taken.chunk_by(PartialEq::eq).map(|same| &same[0]);
        let left = pool.len() - distinct().map(Range::len).sum::<usize>();
        let draw = xxh3_64_with_seed(&slot.0.to_le_bytes(), self.epoch.0).checked_rem(left as u64)?;
        let skip = |nth, zone: &Range<usize>| if nth < zone.start { nth } else { nth + zone.len() };
        Some(self.drives[distinct().fold(pool.start + usize::try_from(draw).ok()?, skip)])
    }
}
