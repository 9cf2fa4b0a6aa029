//! Who may attach a disk: its guest's gateway, the destination of a migration, or a caretaker.

use paddock_types::{GatewayId, NodeId, ObjectIndex, Position};
use serde::{Deserialize, Serialize};

use crate::{Attachment, Disk, GatewayMember, State};

/// A disk's way to another gateway. Both may have it open, and the destination's first write moves it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Migration {
    pub to: GatewayId,
    /// When it was asked for. A claim names this, so that a late one cannot count for a later migration.
    pub since: Position,
    /// When the destination last said that it has a write waiting.
    pub claimed: Option<Position>,
}

impl State {
    /// The gateway that has the disk for a guest, if the process that attached it is thought to be running.
    pub fn live_holder(&self, disk: &Disk) -> Option<&GatewayMember> {
        self.running(disk.attachment?).filter(|_| !disk.caretaken)
    }

    /// Whether the holder is to drain and detach. A claim lasts only as long as the process that made it.
    pub fn is_claimed(&self, disk: &Disk) -> bool {
        let Some(Migration { to, claimed: Some(claimed), .. }) = *disk.migration else { return false };
        // Within one entry, a successor may have arrived just after the claim.
        self.gateway(to).is_some_and(|destination| destination.live && destination.since < claimed)
    }

    /// Whether the disk is open to the gateway, and no other live one has it or has claimed it. A gateway
    /// may always replace its own attachments (R5).
    pub fn may_attach(&self, disk: &Disk, to: Attachment) -> bool {
        let promised_to_another =
            self.is_claimed(disk) && disk.migration.is_some_and(|migration| migration.to != to.gateway);
        disk.attachment.is_some_and(|held| held.gateway == to.gateway)
            || disk.is_open_to(to.gateway) && self.live_holder(disk).is_none() && !promised_to_another
    }

    /// Whether the disk needs upkeep and has no gateway to do it.
    ///
    /// A holder that was reported gone may be only cut off. It is then `displaced`, and takes the disk back.
    pub fn may_adopt(&self, disk: &Disk) -> bool {
        let abandoned = |held: Attachment| self.running(held).is_none();
        disk.history.needs_seal() && !self.is_claimed(disk) && disk.attachment.is_none_or(abandoned)
    }

    /// The disks that this node's own gateway should adopt now.
    pub fn wards_of(&self, node: NodeId) -> impl Iterator<Item = &Disk> {
        let disks = self.upkeep.iter().filter_map(|&disk| self.disk(disk));
        disks.filter(move |disk| self.may_adopt(disk) && self.caretaker(disk) == Some(node))
    }

    /// Whether the disk is one of those, for the node that this gateway is part of.
    pub fn is_ward_of(&self, disk: &Disk, gateway: GatewayId) -> bool {
        let is_its_node = |node| GatewayId::of(&self.name_of(node)) == gateway;
        self.may_adopt(disk) && self.caretaker(disk).is_some_and(is_its_node)
    }

    /// Any rule would do that all nodes agree on and that spreads the work.
    fn caretaker(&self, disk: &Disk) -> Option<NodeId> {
        self.slot(disk.slot_of(ObjectIndex(0)))?.old_holders().into_iter().find(|&node| self.is_present(node))
    }

    pub(crate) fn running(&self, Attachment { gateway, session }: Attachment) -> Option<&GatewayMember> {
        self.gateway(gateway).filter(|holder| holder.live && holder.session == session)
    }
}
