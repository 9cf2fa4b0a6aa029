//! The replicated [`State`], its settings, and the simple queries on it. Other modules add the queries of
//! their own subject.

use std::sync::Arc;
use std::time::Duration;

use crate::old::placement::Placement;
use crate::old::types::{
    ClusterId, DiskId, Epoch, GatewayId, HistoryMark, LayerId, NodeId, Position, SlotId, Stamp,
};
use imbl::{OrdMap, OrdSet};
use serde::{Deserialize, Deserializer};

use crate::old::membership::credentials::Credentials;
use crate::old::membership::era::EraStart;
use crate::old::membership::export::SnapshotClaims;
use crate::old::membership::loss::AcceptedLoss;
use crate::old::membership::ownership::Bars;
use crate::old::membership::tables::{Claims, Disks, Layers, Members, Outcomes, Slots, Verifiers};
use crate::old::membership::{
    BlockId, Disk, Format, GatewayMember, Layer, Member, Move, Outcome, Refusal, Slot,
};

/// Everything that the events up to one position imply. Cloning it is cheap, and shares memory.
#[derive(Clone, Deserialize)]
#[serde(remote = "Self")] // The trait implementations below wrap the derived code.
pub(crate) struct State {
    pub(crate) position: Position,
    pub(crate) epoch: Epoch,
    _cause_and_digest: (String, u64),
    /// Where each era but the first began, oldest first.
    pub(crate) eras: Vec<EraStart>,
    /// The outgoing replica of each slot that was moving when a quorum was forced. Its handover may have been given up.
    pub(crate) moves_when_forced: OrdMap<SlotId, NodeId>,
    /// See [`State::mark`].
    pub(crate) mark: HistoryMark,
    pub(crate) settings: Settings,
    pub(crate) members: Members,
    pub(crate) gateways: OrdMap<GatewayId, GatewayMember>,
    pub(crate) slots: Slots,
    /// When a slot last came into use away from its target, because that was absent.
    pub(crate) last_detour: Position,
    /// The copies that may have lost writes, and must be rebuilt (rejoin rule). The value is the last rejoin
    /// epoch under which the node was trusted with the slot. Only old replicas are listed: an incoming
    /// replica that rejoins loses its move instead.
    pub(crate) distrusted: OrdMap<(NodeId, SlotId), Epoch>,
    /// The copies that do not count until they have resynced from other replicas. See `verification.rs`.
    pub(crate) unverified: Verifiers,
    /// The slots whose loss an operator has accepted, until they have enough trusted copies again.
    pub(crate) loss_accepted: OrdSet<SlotId>,
    /// When a loss was last accepted in each slot. Unlike `loss_accepted`, this outlasts the rebuild.
    pub(crate) accepted_losses: OrdMap<SlotId, AcceptedLoss>,
    /// The slots with two replicas in one zone. This is an index, which is derived from the other fields.
    #[serde(skip)]
    pub(crate) zone_conflicts: OrdSet<SlotId>,
    pub(crate) disks: Disks,
    /// An index of the disks' claims, and the time that each running hold has lasted.
    pub(crate) claims: Claims,
    pub(crate) snapshot_claims: OrdMap<GatewayId, SnapshotClaims>,
    /// By the name of a disk or snapshot, which may have been removed since.
    pub(crate) bars: OrdMap<String, Bars>,
    pub(crate) layers: Layers,
    /// The disks that wait for a seal, or have a transfer or an exclusion.
    pub(crate) background_jobs: OrdSet<DiskId>,
    /// The last number given to a disk, a layer or a lineage.
    pub(crate) last_id: u64,
    pub(crate) credentials: Credentials,
    pub(crate) outcomes: Outcomes,
    pub(crate) voters: OrdSet<NodeId>,
    pub(crate) damage: OrdMap<NodeId, Vec<BlockId>>,
    /// The stamp of each of those blocks, in the same order.
    pub(crate) damaged_stamps: OrdMap<NodeId, Vec<Stamp>>,
    _lost_hints: (Vec<(Position, DiskId, GatewayId)>, Position),
}

/// Rebuilds the index that the encoding leaves out.
impl<'de> Deserialize<'de> for State {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut state = Self::deserialize(deserializer)?;
        state.find_zone_conflicts();
        Ok(state)
    }
}

/// The settings of the whole cluster.
#[derive(Clone, PartialEq, Eq, Deserialize)]
pub(crate) struct Settings {
    /// Never changes. It is here so that every snapshot of the state names its cluster.
    pub(crate) cluster: ClusterId,
    /// How long a node may serve after a majority of the voters has answered its heartbeat.
    pub(crate) lease: Duration,
    /// How long an absent node keeps its slots.
    pub(crate) grace: Duration,
    /// How long a host keeps its disks while its gateway is absent, or its clients have not reconnected.
    pub(crate) hold: Duration,
    pub(crate) recovery: Recovery,
    pub(crate) format: Format,
}

impl Settings {
    /// With a grace period shorter than a lease, even a restart of a node's process would have its data
    /// copied elsewhere.
    pub(crate) fn check_grace(grace: Duration, lease: Duration) -> Outcome {
        if grace < lease { Err(Refusal::GraceTooShort { min: lease }) } else { Ok(()) }
    }
}

/// The operator's limits on moves. Catch-up is never held back.
#[derive(Clone, Copy, Default, PartialEq, Eq, Deserialize)]
pub(crate) struct Recovery {
    pub(crate) paused: bool,
    /// For each receiving node.
    pub(crate) cap_bytes_per_second: Option<u64>,
}

impl State {
    pub(crate) fn epoch(&self) -> Epoch {
        self.epoch
    }

    pub(crate) fn member(&self, node: NodeId) -> Option<&Member> {
        self.members.get(node)
    }

    pub(crate) fn members(&self) -> impl ExactSizeIterator<Item = (NodeId, &Member)> {
        self.members.iter()
    }

    pub(crate) fn member_named(&self, name: &str) -> Option<(NodeId, &Member)> {
        let node = NodeId::of(name);
        self.member(node).filter(|member| member.name == name).map(|member| (node, member))
    }

    /// For messages: the node's name, or its number if it never joined.
    pub(crate) fn name_of(&self, node: NodeId) -> String {
        self.member(node).map_or_else(|| format!("node {node}"), |member| member.name.clone())
    }

    /// How long the member may be away before it goes `Out`.
    pub(crate) fn grace_of(&self, member: &Member) -> Duration {
        let extended = member.maintenance.and_then(|reservation| reservation.grace);
        self.settings.grace.max(extended.unwrap_or_default())
    }

    /// Where slots should be. [`State::slot`] says where they are.
    pub(crate) fn placement(&self) -> &Arc<Placement> {
        self.members.placement()
    }

    /// The voters, in order of id.
    pub(crate) fn voters(&self) -> impl ExactSizeIterator<Item = NodeId> {
        self.voters.iter().copied()
    }

    pub(crate) fn is_voter(&self, node: NodeId) -> bool {
        self.voters.contains(&node)
    }

    pub(crate) fn is_present(&self, node: NodeId) -> bool {
        self.member(node).is_some_and(|member| member.state.is_present())
    }

    pub(crate) fn gateway(&self, gateway: GatewayId) -> Option<&GatewayMember> {
        self.gateways.get(&gateway)
    }

    pub(crate) fn gateways(&self) -> impl Iterator<Item = (GatewayId, &GatewayMember)> {
        self.gateways.iter().map(|(&id, gateway)| (id, gateway))
    }

    /// `None` for a slot that no disk uses.
    pub(crate) fn slot(&self, slot: SlotId) -> Option<Slot> {
        Some(Slot {
            replicas: self.slots.replicas(slot)?,
            moving: self.slots.moving(slot),
            loss_accepted: self.loss_accepted.contains(&slot),
        })
    }

    /// Every slot in use with its old replicas, in order.
    pub(crate) fn slots(&self) -> impl Iterator<Item = (SlotId, [NodeId; 3])> {
        self.slots.starting_at(SlotId(0))
    }

    /// How many slots [`State::slots_of`] would yield.
    pub(crate) fn slot_count(&self, node: NodeId) -> u32 {
        self.slots.slot_count(node)
    }

    pub(crate) fn moves(&self) -> impl Iterator<Item = (SlotId, Move)> {
        self.slots.moves()
    }

    /// Whether the node's copy of the slot is intact, caught up or not (rejoin rule).
    pub(crate) fn trusts(&self, node: NodeId, slot: SlotId) -> bool {
        !self.distrusted.contains_key(&(node, slot))
    }

    pub(crate) fn distrusted_slots(&self, node: NodeId) -> impl Iterator<Item = SlotId> {
        self.distrusted.range((node, SlotId(0))..=(node, SlotId(u32::MAX))).map(|(&(_, slot), _)| slot)
    }

    pub(crate) fn disk(&self, disk: DiskId) -> Option<&Disk> {
        self.disks.get(disk)
    }

    pub(crate) fn disk_named(&self, name: &str) -> Option<&Disk> {
        self.disks.named(name)
    }

    /// In order of name.
    pub(crate) fn disks(&self) -> impl Iterator<Item = &Disk> {
        self.disks.iter()
    }

    /// `None` for a layer that was deleted, or is not yet created.
    pub(crate) fn layer(&self, layer: LayerId) -> Option<&Layer> {
        self.layers.get(layer)
    }
}
