//! Which process may attach a disk, and so become the only one that assigns its stamps.
//!
//! There are three cases: the owner's gateway; a migration's destination, at its first write;
//! and a node's own gateway, which makes a *background attachment* to run jobs on a
//! disk that has no guest.
//! [`Ownership`](paddock_catalogue::Ownership) decides which host has the right, and this module which process exercises
//! it.

use paddock_catalogue::{Disk, Hold};
use paddock_topology::{GatewayMember, GatewayProcess, Member};
use paddock_types::{DriveId, GatewayId, NodeId, ObjectIndex};

use crate::AccessControl;

impl AccessControl {
    /// The names of the disks that this process has attached, and for no client. Each must be given to its worker, which
    /// may not know of the attachment if that was made under a former name.
    pub fn attached_without_clients(&self, process: GatewayProcess) -> impl Iterator<Item = &str> {
        let attached =
            self.disks_attached_to(process.gateway).filter(move |it| it.attachment == Some(process));
        attached.filter(move |it| !it.ownership.is_used_by(process)).map(|it| it.name.as_str())
    }

    /// The disks that list a key of this host.
    pub fn disks_with_keys_of(&self, host: GatewayId) -> impl Iterator<Item = &Disk> {
        self.owners.index().of_host(host).filter_map(|disk| self.disk(disk))
    }

    /// The owner's gateway, if it is thought to be running and has a client connected.
    pub fn connected_owner(&self, disk: &Disk) -> Option<&GatewayMember> {
        let mut served = disk.ownership.attachments().filter(|it| !disk.ownership.is_remote(it));
        self.gateway(served.find(|it| it.hold == Hold::Unneeded)?.host)
    }

    /// Whether a migration's destination has a write waiting, so that the source must quiesce and detach the
    /// disk. The request lasts until it is withdrawn, and counts only while the process that made it is running
    /// and has a client connected. Otherwise a destination that died would keep the source from its disk.
    pub fn is_switching_over(&self, disk: &Disk) -> bool {
        let Some(migration) = disk.ownership.migration() else { return false };
        disk.ownership
            .standby()
            .is_some_and(|it| it.hold == Hold::Unneeded && migration.switch_over == it.session)
    }

    /// Whether attaching this process would complete a migration. While the source's gateway is running and
    /// still attached, the destination waits for it to detach, so that the disk stays clean.
    pub(crate) fn may_switch_over(&self, disk: &Disk, to: GatewayProcess) -> bool {
        let source_is_attached = disk.attachment.is_some_and(|attachment| {
            disk.ownership.is_owned_by(attachment) && self.live_process(attachment).is_some()
        });
        disk.ownership.is_standby(to) && self.is_switching_over(disk) && !source_is_attached
    }

    /// Whether the process may attach the disk for a guest. A process may always replace its own attachment,
    /// because that is how it fences a write that it must fail (quorum-write rule).
    pub fn may_attach(&self, disk: &Disk, to: GatewayProcess) -> bool {
        disk.attachment == Some(to)
            || (disk.ownership.is_owned_by(to)
                && !self.is_switching_over(disk)
                && !self.may_only_read(to.gateway, disk))
            || self.may_switch_over(disk, to)
    }

    /// Whether the disk has background work, and no running gateway that would do it.
    ///
    /// An owner that was reported gone may be only cut off. A background attachment leaves its clients alone,
    /// so the owner attaches the disk again when it is back.
    pub fn needs_background_attachment(&self, disk: &Disk) -> bool {
        let abandoned = |attachment: GatewayProcess| {
            self.live_process(attachment).is_none() || self.is_in_the_wrong_place(disk, attachment)
        };
        // Replacing an attachment that was not quiesced leaves the disk unclean.
        let will_be_unclean = disk.unclean || disk.attachment.is_some();
        // A clean disk that is detached is sealed without a gateway, if need be once its group is ready.
        let awaits_check = disk.history.needs_seal() || self.needs_to_be_clean(disk);
        (disk.history.pending_recovery().is_some() || (will_be_unclean && awaits_check))
            && !self.is_switching_over(disk)
            && self.connected_owner(disk).is_none_or(|it| self.may_only_read(GatewayId::of(&it.name), disk))
            && disk.attachment.is_none_or(abandoned)
    }

    /// Whether a background attachment of the disk has work left: a seal, a recovery, or a consistency check.
    pub fn has_background_work(&self, disk: &Disk) -> bool {
        disk.history.needs_attachment() || (disk.unclean && self.needs_to_be_clean(disk))
    }

    /// Whether a consistency check cannot wait until the disk's next guest.
    ///
    /// An orphan write that is damaged has no good copy from which to repair it. Only a consistency check
    /// undoes it. Without one, the damage would be reported for as long as no guest opens the disk.
    /// And the reads of a migration's destination wait for the check, as do those of a host that may only read.
    fn needs_to_be_clean(&self, disk: &Disk) -> bool {
        self.has_damaged_top(disk)
            || disk.ownership.owner().is_some_and(|it| self.may_only_read(it.host, disk))
            || disk.ownership.standby().is_some_and(|it| disk.ownership.is_remote(it))
    }

    /// Whether this gateway, as part of a node, should attach the disk in the background now.
    pub fn is_to_attach_at(&self, disk: &Disk, gateway: GatewayId) -> bool {
        let is_its_node = |node| GatewayId::of(&self.name_of(node)) == gateway;
        self.needs_background_attachment(disk) && self.background_node(disk).is_some_and(is_its_node)
    }

    /// The node that makes the disk's background attachment. Any choice would do on which all nodes agree and
    /// that spreads the work. It must reach every replica, so nodes with broken links come last.
    pub fn background_node(&self, disk: &Disk) -> Option<NodeId> {
        self.slot(disk.slot_of(ObjectIndex(0)))?
            .homes()
            .into_iter()
            .filter(|&it| self.is_present(it))
            .min_by_key(|&it| self.reach_of(it))
            .map(DriveId::host)
    }

    /// Whether this is the background attachment of a node with a broken link, which another node is to take over.
    fn is_in_the_wrong_place(&self, disk: &Disk, attachment: GatewayProcess) -> bool {
        let member = self.gateway(attachment.gateway).and_then(|it| self.member_named(&it.name));
        let is_worse = |(_, member): (NodeId, &Member)| {
            self.background_node(disk).is_some_and(|node| self.expect_member(node).reach < member.reach)
        };
        !disk.ownership.is_used_by(attachment) && member.is_some_and(is_worse)
    }
}
