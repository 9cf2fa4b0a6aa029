//! Which process may attach a disk, and so become the only one that assigns its stamps.
//!
//! There are three cases: the owner's gateway; a migration's destination, at its first write or in order
//! to settle what it reads; and a node's own gateway, which makes a *background attachment* to run jobs on a
//! disk that has no guest.
//! [`Ownership`](crate::old::membership::Ownership) decides which host has the right, and this module which process exercises
//! it.

use crate::old::membership::{Attachment, Disk, GatewayMember, Hold, State, SwitchOverRequest};

impl Disk {
    /// The request that a migration's destination has made, or would make now.
    pub(crate) fn switch_over_request(&self) -> Option<SwitchOverRequest> {
        let migration = self.ownership.migration()?;
        let (claim, withdrawals) = (migration.destination.as_ref()?, migration.withdrawals);
        Some(SwitchOverRequest { disk: self.id, by: claim.by, since: claim.since, withdrawals })
    }
}

impl State {
    /// The owner's gateway, if it is thought to be running and has a client connected.
    pub(crate) fn connected_owner(&self, disk: &Disk) -> Option<&GatewayMember> {
        let owner = disk.ownership.owner().filter(|owner| owner.hold == Hold::Unneeded)?;
        self.gateway(owner.host())
    }

    /// Whether a migration's destination has a write waiting, so that the source must quiesce and detach the
    /// disk. The request lasts until it is withdrawn, and counts only while the process that made it is running
    /// and has a client connected. Otherwise a destination that died would keep the source from its disk.
    pub(crate) fn is_switching_over(&self, disk: &Disk) -> bool {
        let Some(migration) = disk.ownership.migration() else { return false };
        migration.destination.as_ref().is_some_and(|destination| {
            migration.switch_over == Some(destination.by.session) && destination.hold == Hold::Unneeded
        })
    }

    /// Whether attaching this process would complete a migration. While the source's gateway is running and
    /// still attached, the destination waits for it to detach, so that the disk stays clean.
    pub(crate) fn may_switch_over(&self, disk: &Disk, to: Attachment) -> bool {
        let source_is_attached = disk.attachment.is_some_and(|attachment| {
            disk.ownership.is_owned_by(attachment) && self.live_process(attachment).is_some()
        });
        disk.ownership.destination().is_some_and(|destination| destination.by == to)
            && self.is_switching_over(disk)
            && !source_is_attached
    }

    /// Whether the process may attach the disk for a guest. A process may always replace its own attachment,
    /// because that is how it fences a write that it must fail (quorum-write rule).
    pub(crate) fn may_attach(&self, disk: &Disk, to: Attachment) -> bool {
        disk.attachment == Some(to)
            || (disk.ownership.is_owned_by(to) && !self.is_switching_over(disk))
            || self.may_switch_over(disk, to)
            || disk.may_attach_to_read(to)
    }

    /// Whether the disk has background work, and no running gateway that would do it.
    ///
    /// An owner that was reported gone may be only cut off. A background attachment leaves its claim alone,
    /// so the owner attaches the disk again when it is back.
    pub(crate) fn needs_background_attachment(&self, disk: &Disk) -> bool {
        let abandoned = |attachment: Attachment| self.live_process(attachment).is_none();
        // Replacing an attachment that was not quiesced leaves the disk unclean.
        let will_be_unclean = disk.unclean || disk.attachment.is_some();
        (disk.history.needs_seal() || (will_be_unclean && self.needs_to_be_clean(disk)))
            && !self.is_switching_over(disk)
            && self.connected_owner(disk).is_none()
            && disk.attachment.is_none_or(abandoned)
    }

    /// Whether a consistency check cannot wait until the disk's next guest.
    ///
    /// An orphan write that is damaged has no good copy from which to repair it. Only a consistency check
    /// undoes it. Without one, the damage would be reported for as long as no guest opens the disk.
    /// And the reads of a migration's destination wait for the check while the source has a claim.
    /// An excluded replica that is back may have an orphan in place of a block's third copy.
    fn needs_to_be_clean(&self, disk: &Disk) -> bool {
        self.has_damaged_top(disk) || disk.ownership.has_two_claims() || self.may_end_exclusion(disk)
    }

    /// The gateway, if this very process of it is thought to be running.
    pub(crate) fn live_process(&self, Attachment { gateway, session }: Attachment) -> Option<&GatewayMember> {
        self.gateway(gateway).filter(|owner| owner.live && owner.session == session)
    }
}
