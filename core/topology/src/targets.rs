//! Which drives should hold a slot. The hash picks three nodes, and the slot table records which drive of each.

use paddock_placement::tie_break;
use paddock_types::{DriveId, NodeId, Seats, SlotId};

use crate::{MemberState, Members, Slots, Topology};

impl Topology {
    /// The drives that should hold the slot. For a node that has yet to get its copy, the drive is only the best choice at
    /// present. With fewer than three zones, copies move only within their nodes, and an unused slot has no target.
    ///
    /// A failed drive's slots go to their next-ranked nodes, because its own node's link would need hours for them.
    pub fn target(&self, slot: SlotId) -> Option<Seats<DriveId>> {
        let homes = self.slots.drives(slot);
        let drive_of = |node| {
            self.kept_on(node, homes).unwrap_or_else(|| drive_for(&self.members, &self.slots, node, slot))
        };
        let within_its_node =
            |home: DriveId| if self.host_of(home).is_target() { drive_of(home.host()) } else { home };
        match self.target_nodes(slot, homes) {
            Some(nodes) => Some(nodes.map(drive_of)),
            None => Some(homes?.map(within_its_node)),
        }
    }

    /// `None` with fewer than three zones.
    pub(crate) fn target_nodes(&self, slot: SlotId, homes: Option<Seats<DriveId>>) -> Option<Seats<NodeId>> {
        let is_shunned =
            |node| self.members.is_impaired(node) && homes.is_some() && self.kept_on(node, homes).is_none();
        self.placement().target_avoiding(slot, is_shunned)
    }

    fn kept_on(&self, node: NodeId, homes: Option<Seats<DriveId>>) -> Option<DriveId> {
        homes?.into_iter().find(|&home| home.host() == node && self.expect_drive(home).is_in_service())
    }

    /// The node's drive that has the fewest seats for its size, among those that run and may be given more.
    pub fn roomiest_drive(&self, node: NodeId, slot: SlotId) -> Option<DriveId> {
        let drive = self.member(node)?.is_target().then(|| drive_for(&self.members, &self.slots, node, slot));
        drive.filter(|&drive| self.is_present(drive))
    }

    /// How many seats each of the node's drives has above the least that it should have, which is four fifths of its
    /// share. A new drive has fewer, and its node's other drives make that up. The leeway is for slots of unequal size.
    ///
    /// Only drives that may give and take seats now are listed.
    pub fn spare_seats(&self, node: NodeId) -> Vec<(DriveId, i64)> {
        let member = self.expect_member(node);
        let is_steady = member.state == MemberState::Up && member.is_target() && member.maintenance.is_none();
        let drives = self
            .drives_of(node)
            .filter(|(_, it)| is_steady && it.state == MemberState::Up && it.is_in_service());
        let drives = Vec::from_iter(
            drives.map(|(drive, it)| (drive, self.slot_count(drive), u128::from(it.info.size_bytes))),
        );
        let seats: u128 = drives.iter().map(|&(_, seats, _)| u128::from(seats)).sum();
        let capacity: u128 = drives.iter().map(|&(.., size)| size).sum();
        let least =
            |size| i64::try_from(seats * size * 4 / (5 * capacity.max(1))).expect("at most all seats");
        drives.into_iter().map(|(drive, seats, size)| (drive, i64::from(seats) - least(size))).collect()
    }

    /// Whether a new slot on this node would have an absent replica.
    pub(crate) fn has_only_absent_drives(&self, node: NodeId) -> bool {
        self.expect_member(node).is_target() && self.roomiest_drive(node, SlotId(0)).is_none()
    }

    /// Orders a node's drives by their seats for their size, once this one has gained so many.
    pub fn crowding(&self, drive: DriveId, gained: i64) -> u128 {
        crowding(
            u64::from(self.slot_count(drive)).saturating_add_signed(gained),
            self.expect_drive(drive).info.size_bytes,
        )
    }
}

/// The best drive of a target node for a new copy. A hash breaks ties. Otherwise the drives of three like nodes would
/// pair off and share all their slots.
pub fn drive_for(members: &Members, slots: &Slots, node: NodeId, slot: SlotId) -> DriveId {
    let in_service = members.drives_of(node).filter(|(_, record)| record.is_in_service());
    let best = in_service.min_by_key(|&(drive, record)| {
        let seats = u64::from(slots.slot_count(drive)) + 1;
        (!record.state.is_present(), crowding(seats, record.info.size_bytes), tie_break(slot, drive))
    });
    best.expect("a node without a drive in service is no target").0
}

fn crowding(seats: u64, size_bytes: u64) -> u128 {
    (u128::from(seats) << u64::BITS) / u128::from(size_bytes.max(1))
}
