use std::sync::Arc;
use std::time::Duration;

use imbl::{OrdMap, OrdSet};
use paddock_types::{DiskId, Epoch, GatewayId, LayerId, NodeId, Position, SlotId};
use serde::{Deserialize, Serialize};

use crate::{Disk, GatewayMember, Holder, Layer, Member, Move, Slot};

/// Everything that the events up to one position imply. Cloning it is cheap, and shares memory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct State {
    position: Position,
    epoch: Epoch,
    settings: Settings,
    members: OrdMap<NodeId, Arc<Member>>,
    gateways: OrdMap<GatewayId, GatewayMember>,
    /// Only slots that some disk uses.
    holders: OrdMap<SlotId, [Holder; 3]>,
    moves: OrdMap<SlotId, Move>,
    distrusted: OrdSet<(NodeId, SlotId)>,
    loss_accepted: OrdSet<SlotId>,
    disks: OrdMap<DiskId, Arc<Disk>>,
    disk_names: OrdMap<String, DiskId>,
    layers: OrdMap<LayerId, Layer>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settings {
    pub lease: Duration,
    pub grace: Duration,
    pub recovery: Recovery,
}

/// The operator's brakes on moves. Catch-up is never held back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recovery {
    pub paused: bool,
    /// For each receiving node.
    pub cap_bytes_per_second: Option<u64>,
}

impl State {
    pub fn position(&self) -> Position {
        self.position
    }

    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    pub fn settings(&self) -> &Settings {
        &self.settings
    }

    pub fn member(&self, node: NodeId) -> Option<&Member> {
        self.members.get(&node).map(Arc::as_ref)
    }

    pub fn members(&self) -> impl Iterator<Item = (NodeId, &Member)> {
        self.members.iter().map(|(&node, member)| (node, member.as_ref()))
    }

    pub fn is_present(&self, node: NodeId) -> bool {
        self.member(node).is_some_and(|member| member.state.is_present())
    }

    pub fn gateway(&self, gateway: GatewayId) -> Option<&GatewayMember> {
        self.gateways.get(&gateway)
    }

    /// `None` for a slot that no disk uses.
    pub fn slot(&self, slot: SlotId) -> Option<Slot> {
        Some(Slot {
            holders: *self.holders.get(&slot)?,
            moving: self.moves.get(&slot).copied(),
            loss_accepted: self.loss_accepted.contains(&slot),
        })
    }

    /// The slots of which the node is an old holder. This visits every slot in use.
    pub fn slots_of(&self, node: NodeId) -> impl Iterator<Item = SlotId> {
        let held = move |holders: &[Holder; 3]| holders.iter().any(|holder| holder.node == node);
        self.holders.iter().filter(move |(_, holders)| held(holders)).map(|(&slot, _)| slot)
    }

    pub fn moves(&self) -> impl Iterator<Item = (SlotId, Move)> {
        self.moves.iter().map(|(&slot, &moving)| (slot, moving))
    }

    /// Whether the node's copy of the slot is intact, caught up or not (R10).
    pub fn trusts(&self, node: NodeId, slot: SlotId) -> bool {
        !self.distrusted.contains(&(node, slot))
    }

    pub fn distrusted_slots(&self, node: NodeId) -> impl Iterator<Item = SlotId> {
        self.distrusted.range((node, SlotId(0))..=(node, SlotId(u32::MAX))).map(|&(_, slot)| slot)
    }

    pub fn disk(&self, disk: DiskId) -> Option<&Disk> {
        self.disks.get(&disk).map(Arc::as_ref)
    }

    pub fn disk_named(&self, name: &str) -> Option<&Disk> {
        self.disk(*self.disk_names.get(name)?)
    }

    /// In order of name.
    pub fn disks(&self) -> impl Iterator<Item = &Disk> {
        self.disk_names.values().filter_map(|&disk| self.disk(disk))
    }

    /// `None` for a layer that was deleted, or is not yet created.
    pub fn layer(&self, layer: LayerId) -> Option<&Layer> {
        self.layers.get(&layer)
    }
}
