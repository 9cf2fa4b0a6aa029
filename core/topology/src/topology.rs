//! The [`Topology`], and the simple queries on it. Other modules add the queries of their own subject.

use std::sync::Arc;
use std::time::Duration;

use imbl::{OrdMap, OrdSet};
use paddock_placement::{Placements, PoolId};
use paddock_state_base::{Feature, Format};
use paddock_types::{DriveId, Epoch, GatewayId, HistoryMark, NodeId, Position, Seats, SlotId, StoreId};
use serde::{Deserialize, Serialize};

use crate::{
    BlockId, EpochRecord, Era, EraStart, GatewayMember, GivenUpStore, LostEntries, Member, Members, Move,
    Session, Settings, Slot, Slots,
};

/// The cluster's nodes, drives and gateways, and where each slot is. Cloning it is cheap, and shares memory.
///
/// The fields' order is part of format 4. A new table goes last, as an [added field](paddock_types::added).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Topology {
    pub position: Position,
    pub record: Arc<EpochRecord>,
    /// Where each era but the first began, oldest first.
    pub eras: Vec<EraStart>,
    /// See [`Topology::mark`].
    pub mark: HistoryMark,
    pub settings: Settings,
    pub members: Members,
    pub gateways: OrdMap<GatewayId, GatewayMember>,
    pub slots: Slots,
    /// The slots with two replicas in one zone. This is an index, which is derived from the other fields.
    pub zone_conflicts: OrdSet<SlotId>,
    pub voters: OrdSet<NodeId>,
    pub damage: OrdMap<DriveId, Vec<BlockId>>,
    pub lost_entries: LostEntries,
    /// The boot of each node's host, and the process that has named it.
    pub boot_ids: OrdMap<NodeId, (Session, String)>,
    #[serde(default, with = "paddock_types::added::in_format_4")]
    pub given_up: OrdMap<(DriveId, StoreId), GivenUpStore>,
    /// Every attachment has ended in this era or since, so changes that earlier eras have lost need end no more.
    #[serde(default, with = "paddock_types::added::in_format_4")]
    pub losses_known_before: Era,
    /// The entry that last changed a node's address. Every copy of the cluster at other addresses has one of its own.
    #[serde(default, with = "paddock_types::added::in_format_4")]
    pub last_change_of_address: Position,
    /// The watermarks that each gateway has deposited.
    #[serde(default, with = "paddock_types::added::in_format_4")]
    pub deposits: OrdMap<GatewayId, crate::Deposits>,
    #[serde(default, with = "paddock_types::added::in_format_4")]
    pub grantors: crate::Grantors,
    /// The names of the pools other than the default one.
    #[serde(default, with = "paddock_types::added::in_format_4")]
    pub pools: OrdMap<PoolId, String>,
    /// The drives that a gateway has seen forget writes since their last rejoin.
    #[serde(default, with = "paddock_types::added")]
    pub seen_reverted: OrdSet<DriveId>,
}

impl Topology {
    /// Position 0 and epoch 0, with no members.
    pub fn genesis(settings: Settings) -> Self {
        Self {
            position: Position(0),
            record: Arc::new(EpochRecord { epoch: Epoch(0), cause: "founded".into(), digest: 0 }),
            eras: Vec::new(),
            mark: HistoryMark::default(),
            settings,
            members: Members::default(),
            gateways: OrdMap::new(),
            slots: Slots::default(),
            zone_conflicts: OrdSet::new(),
            voters: OrdSet::new(),
            damage: OrdMap::new(),
            lost_entries: LostEntries::default(),
            boot_ids: OrdMap::new(),
            given_up: OrdMap::new(),
            last_change_of_address: Position(0),
            losses_known_before: Era::default(),
            deposits: OrdMap::new(),
            grantors: crate::Grantors::default(),
            pools: OrdMap::new(),
            seen_reverted: OrdSet::new(),
        }
    }

    pub fn format(&self) -> Format {
        self.settings.format
    }

    pub fn has(&self, feature: Feature) -> bool {
        self.format() >= feature.format()
    }

    pub fn position(&self) -> Position {
        self.position
    }

    pub fn epoch(&self) -> Epoch {
        self.record.epoch
    }

    pub fn epoch_record(&self) -> &EpochRecord {
        &self.record
    }

    pub fn settings(&self) -> &Settings {
        &self.settings
    }

    pub fn member(&self, node: NodeId) -> Option<&Member> {
        self.members.get(node)
    }

    pub fn members(&self) -> impl ExactSizeIterator<Item = (NodeId, &Member)> {
        self.members.iter()
    }

    pub fn member_named(&self, name: &str) -> Option<(NodeId, &Member)> {
        let node = NodeId::of(name);
        self.member(node).filter(|member| member.name == name).map(|member| (node, member))
    }

    /// For messages: the node's name, or its number if it never joined.
    pub fn name_of(&self, node: NodeId) -> String {
        self.member(node).map_or_else(|| format!("node {node}"), |member| member.name.clone())
    }

    /// How long the member may be away before it goes `Out`.
    pub fn grace_of(&self, member: &Member) -> Duration {
        let extended = member.maintenance.and_then(|reservation| reservation.grace);
        self.settings.grace.max(extended.unwrap_or_default())
    }

    /// What is left of the member's grace period. It goes by the last reading that was logged, so it can be
    /// up to ten seconds too long.
    pub fn grace_left(&self, member: &Member) -> Duration {
        self.grace_of(member).saturating_sub(member.absence.map_or(Duration::ZERO, |absence| absence.elapsed))
    }

    /// Where slots should be. [`Topology::slot`] says where they are.
    pub fn placement(&self) -> &Arc<Placements> {
        self.members.placement()
    }

    /// When a slot last came into use away from its target.
    pub fn last_detour(&self) -> Position {
        self.slots.last_detour()
    }

    /// The voters, in order of id.
    pub fn voters(&self) -> impl ExactSizeIterator<Item = NodeId> {
        self.voters.iter().copied()
    }

    pub fn is_voter(&self, node: NodeId) -> bool {
        self.voters.contains(&node)
    }

    pub fn is_host_present(&self, node: NodeId) -> bool {
        self.member(node).is_some_and(|member| member.state.is_present())
    }

    /// `None` for a slot that no disk uses.
    pub fn slot(&self, slot: SlotId) -> Option<Slot> {
        self.slots.get(slot)
    }

    /// Every slot in use with its [homes](Slot::homes), in order.
    pub fn slots(&self) -> impl Iterator<Item = (SlotId, Seats<DriveId>)> {
        self.slots.starting_at(SlotId(0))
    }

    /// [`Topology::slots`], from `first` on.
    pub fn slots_from(&self, first: SlotId) -> impl Iterator<Item = (SlotId, Seats<DriveId>)> {
        self.slots.starting_at(first)
    }

    /// The slot's [homes](Slot::homes). `None` for a slot that no disk uses.
    pub fn replicas_of(&self, slot: SlotId) -> Option<Seats<DriveId>> {
        self.slots.drives(slot)
    }

    pub fn move_in(&self, slot: SlotId) -> Option<Move> {
        self.slots.moving(slot)
    }

    /// The slots with two replicas in one zone.
    pub fn zone_conflicts(&self) -> impl Iterator<Item = SlotId> {
        self.zone_conflicts.iter().copied()
    }

    /// The slots in which the node holds a seat, or has the home drive of one. This visits every slot in use.
    pub fn slots_of(&self, drive: DriveId) -> impl Iterator<Item = SlotId> {
        self.slots.of_drive(drive)
    }

    /// How many slots [`Topology::slots_of`] would yield.
    pub fn slot_count(&self, drive: DriveId) -> u32 {
        self.slots.slot_count(drive)
    }

    /// The same, of all the node's drives.
    pub fn host_slot_count(&self, node: NodeId) -> u32 {
        self.drives_of(node).map(|(drive, _)| self.slot_count(drive)).sum()
    }

    /// The slots that came into use, went out of use or changed a seat since `earlier`, in
    /// order. It costs in proportion to the change if one state was derived from the other.
    pub fn slots_changed_since(&self, earlier: &Topology) -> Vec<SlotId> {
        self.slots.changed_since(&earlier.slots)
    }

    pub fn moves(&self) -> impl Iterator<Item = (SlotId, Move)> {
        self.slots.moves()
    }

    /// The moves in whose slots the drive is a replica or a home drive. This visits every move, but little else.
    pub fn moves_of(&self, drive: DriveId) -> impl Iterator<Item = (SlotId, Move)> {
        self.slots.moves_of(drive)
    }

    /// Whether a member with another name has the id that this name hashes to.
    pub fn collides_with_member(&self, name: &str) -> bool {
        self.member(NodeId::of(name)).is_some_and(|member| member.name != name)
    }

    /// The names of these nodes, as the arguments of a command.
    pub fn names_of(&self, nodes: &[NodeId]) -> String {
        Vec::from_iter(nodes.iter().map(|&node| self.name_of(node))).join(" ")
    }
}
