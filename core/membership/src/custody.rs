//! Which process may attach a disk, and so draw its stamps: the owner's gateway, the destination of a
//! migration at its first write, or a node that runs the disk's background jobs.

use std::collections::BTreeSet;

use paddock_types::{GatewayId, NodeId, ObjectIndex};

use crate::{Attachment, Disk, GatewayMember, Hold, State};

impl State {
    /// The owner's gateway, if it is thought to be running and has a client connected.
    pub fn connected_owner(&self, disk: &Disk) -> Option<&GatewayMember> {
        let owner = disk.ownership.owner().filter(|owner| owner.hold == Hold::Unneeded)?;
        self.gateway(owner.host())
    }

    /// Whether a migration's destination has a write waiting, so that the source must drain and detach.
    /// The request lasts only as long as the process that made it has a client connected.
    pub fn is_switching_over(&self, disk: &Disk) -> bool {
        let Some(migration) = disk.ownership.migration() else { return false };
        migration.destination.as_ref().is_some_and(|destination| {
            migration.switch_over == Some(destination.by.session) && destination.hold == Hold::Unneeded
        })
    }

    /// Whether attaching this process would complete a migration.
    pub(crate) fn may_switch_over(&self, disk: &Disk, to: Attachment) -> bool {
        let source_is_draining = disk
            .attachment
            .is_some_and(|held| disk.ownership.is_owned_by(held) && self.live_process(held).is_some());
        disk.ownership.destination().is_some_and(|destination| destination.by == to)
            && self.is_switching_over(disk)
            && !source_is_draining
    }

    /// A process may always replace its own attachment, which is how it gives up a write (quorum-write rule).
    pub fn may_attach(&self, disk: &Disk, to: Attachment) -> bool {
        disk.attachment == Some(to)
            || (disk.ownership.is_owned_by(to) && !self.is_switching_over(disk))
            || self.may_switch_over(disk, to)
    }

    /// Whether the disk needs background jobs and has no gateway to do it.
    ///
    /// An owner that was reported gone may be only cut off. It keeps its claim, and attaches again when it is back.
    pub fn needs_background_attachment(&self, disk: &Disk) -> bool {
        let abandoned = |held: Attachment| self.live_process(held).is_none();
        // Replacing an attachment that did not drain leaves the disk unclean.
        let will_be_clean = disk.unclean || disk.attachment.is_some();
        (disk.history.needs_seal() || (will_be_clean && self.has_damaged_top(disk)))
            && !self.is_switching_over(disk)
            && self.connected_owner(disk).is_none()
            && disk.attachment.is_none_or(abandoned)
    }

    /// Whether a node that has adopted the disk has work left. A dead writer's write that only one replica has cannot
    /// be repaired if it is damaged. Only a consistency check removes it, and without one it would be reported for as long as the disk is closed.
    pub fn has_background_work(&self, disk: &Disk) -> bool {
        disk.history.needs_seal() || (disk.unclean && self.has_damaged_top(disk))
    }

    /// The disks that this node's own gateway should adopt now.
    pub fn disks_to_attach_at(&self, node: NodeId) -> impl Iterator<Item = &Disk> {
        let mut damaged = BTreeSet::from_iter(self.damaged_disks().map(|disk| disk.id));
        damaged.retain(|disk| !self.background_jobs.contains(disk));
        let disks = self.background_jobs.iter().copied().chain(damaged).filter_map(|disk| self.disk(disk));
        disks.filter(move |disk| self.needs_background_attachment(disk) && self.caretaker(disk) == Some(node))
    }

    /// Whether the disk is one of those, for the node that this gateway is part of.
    pub fn is_to_attach_at(&self, disk: &Disk, gateway: GatewayId) -> bool {
        let is_its_node = |node| GatewayId::of(&self.name_of(node)) == gateway;
        self.needs_background_attachment(disk) && self.caretaker(disk).is_some_and(is_its_node)
    }

    /// Any rule would do that all nodes agree on and that spreads the work.
    fn caretaker(&self, disk: &Disk) -> Option<NodeId> {
        self.slot(disk.slot_of(ObjectIndex(0)))?
            .old_replicas()
            .into_iter()
            .find(|&node| self.is_present(node))
    }

    pub(crate) fn live_process(&self, Attachment { gateway, session }: Attachment) -> Option<&GatewayMember> {
        self.gateway(gateway).filter(|owner| owner.live && owner.session == session)
    }
}
