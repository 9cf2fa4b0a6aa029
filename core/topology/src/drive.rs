//! The record of a drive. A drive has the four states of a member. It leaves with its node, and can also leave alone.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use paddock_types::{DriveId, Epoch, NodeId, Watermark};
use serde::{Deserialize, Serialize};

use crate::{Absence, Contents, Member, MemberState, Protection, Session, Topology};

/// A drive that has failed a write goes `Out` after this many leases. Its node tries to open it again meanwhile.
const LEASES_AFTER_ERRORS: u32 = 2;
/// The same for a drive that hangs. It had hung for a further lease before it left.
const LEASES_AFTER_HANG: u32 = 5;

/// A drive, as the cluster knows it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Drive {
    pub info: Arc<DriveInfo>,
    pub state: MemberState,
    /// The epoch of its join or latest rejoin. It answers no request under an earlier one (rejoin rule).
    pub rejoin_epoch: Epoch,
    /// The highest watermark of its store that the log has recorded.
    pub watermark: Watermark,
    /// The replica that made that rejoin. A process draws a new one each time that it opens a store.
    pub opening: Session,
    /// Lasts from when its running node is found without it, until it rejoins.
    pub outage: Option<Outage>,
    pub removal: Option<DriveRemoval>,
    /// How often it has ever rejoined, as far as that fits.
    pub rejoins: u16,
    /// How often it has rejoined since it was last `Up`.
    pub rejoins_while_behind: u8,
    /// The epoch in which it last left.
    pub left_at: Epoch,
    /// The last epoch in which it stopped serving with data that it has lost since.
    pub lost_at: Epoch,
    /// The watermark at which it last reported a move or a verification. An image from before may have orphan
    /// writes that were ruled out.
    pub last_report: Watermark,
    /// It has gone back to a state in which it held the seats that it has lost, so it has nothing that is ruled out.
    pub is_earlier_state: bool,
    /// Its latest ones, oldest first.
    #[serde(default, with = "paddock_types::added::in_format_4")]
    pub unproven_rejoins: Vec<crate::UnprovenRejoin>,
    /// It is to be erased, and formatted with a new key.
    #[serde(default, with = "paddock_types::added::in_format_4")]
    pub conversion: Option<crate::Conversion>,
    #[serde(default, with = "paddock_types::added")]
    pub contents: Contents,
    /// The last epoch in which it lost a seat while it was absent, unless it has [offered](crate::OWED_OFFERS) those copies.
    #[serde(default, with = "paddock_types::added")]
    pub owes_offers_since: Option<Epoch>,
}

/// What a node has found out about a drive. The texts are only shown.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DriveInfo {
    pub size_bytes: u64,
    pub path: String,
    /// Empty if it has none.
    pub serial: String,
    #[serde(default, with = "paddock_types::added::in_format_4")]
    pub protection: Protection,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outage {
    pub trouble: Trouble,
    /// In its node's words, if that has any.
    pub problem: String,
    pub absence: Absence,
}

/// Why a running node does without a drive. Of the first three, each later one is better evidence that the drive will not come back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Trouble {
    /// The node has not found it, or has yet to open it.
    Missing,
    /// It has had work and completed none for a lease.
    Hung,
    /// A write or a sync has failed.
    Errors,
    /// Its node is overwriting it, for a conversion.
    Erasing,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DriveRemoval {
    /// Its seats are moving to other drives.
    Draining,
    Done,
}

impl Drive {
    /// A drive that rejoins this often without catching up once is flapping. A rejoin counts twice if its node had
    /// been absent for half a grace period, so that long absences cannot add up to more than three of those.
    pub const FLAPPING_REJOINS: u8 = 6;

    /// Whether it may be given seats, if its node may. See [`Topology::is_target`].
    pub fn is_in_service(&self) -> bool {
        self.state != MemberState::Out && self.removal.is_none() && !self.is_flapping()
    }

    /// Whether it keeps coming back without ever catching up, as when it fails some writes. No absence of such a
    /// drive need last for a grace period, so its slots move away until it has caught up.
    pub fn is_flapping(&self) -> bool {
        self.rejoins_while_behind >= Self::FLAPPING_REJOINS
    }

    pub(crate) fn count_rejoin(&mut self) {
        self.rejoins_while_behind = self.rejoins_while_behind.saturating_add(1);
    }

    /// Whether the operator should replace it.
    pub fn is_failed(&self) -> bool {
        let is_grave = |outage: &Outage| outage.trouble == Trouble::Errors || self.state == MemberState::Out;
        self.outage.as_ref().is_some_and(is_grave) && !self.is_removed() && !self.is_being_erased()
    }

    pub fn is_removed(&self) -> bool {
        self.removal == Some(DriveRemoval::Done)
    }

    /// Whether a report of this trouble would add to what is known. None is taken back, so a reboot does not give a
    /// failed drive a new grace period.
    pub fn is_news(&self, trouble: Trouble, problem: &str) -> bool {
        self.outage.as_ref().is_none_or(|known| match (known.trouble, trouble) {
            (known, Trouble::Erasing) => known == Trouble::Missing,
            // A node that starts has yet to look at the drive.
            (Trouble::Erasing, _) => trouble != Trouble::Missing || !problem.is_empty(),
            _ => (trouble, !problem.is_empty()) > (known.trouble, !known.problem.is_empty()),
        })
    }

    /// Whether the log has a watermark of the latest rejoin. Until it has, the drive answers no read and stores no
    /// gateway's write (rejoin rule).
    pub fn is_boot_logged(&self) -> bool {
        self.watermark.boot == self.rejoin_epoch
    }

    /// Records that the store has got as far as its latest rejoin, as it has before it resyncs anything. With that
    /// in the log, a copy of the drive from before the rejoin is noticed even after a cold start.
    pub(crate) fn log_boot(&mut self) {
        self.watermark =
            self.watermark.max(Watermark { boot: self.rejoin_epoch, commits: 0, ..self.watermark });
    }

    /// Whether the watermark is worth logging. One from before the latest rejoin is not, because the drive
    /// may have been rolled back since it was heard.
    pub fn is_newer_watermark(&self, watermark: Watermark) -> bool {
        watermark.boot == self.rejoin_epoch && watermark != self.watermark && watermark.covers(self.watermark)
    }

    /// Without what differs from drive to drive of a healthy node, so that they can share one record.
    pub fn for_gateways(&self) -> Self {
        static NO_INFO: LazyLock<Arc<DriveInfo>> = LazyLock::new(Arc::default);
        let info = Arc::clone(&NO_INFO);
        let (watermark, last_report, opening, rejoins, left_at, lost_at, unproven_rejoins) =
            Default::default();
        Self {
            info,
            watermark,
            last_report,
            opening,
            rejoins,
            left_at,
            lost_at,
            unproven_rejoins,
            contents: if self.contents.are_wanted() { Contents::default() } else { self.contents },
            ..self.clone()
        }
    }
}

impl Topology {
    pub fn drive(&self, drive: DriveId) -> Option<&Drive> {
        self.members.drive(drive)
    }

    /// In order of id, and with those that were removed.
    pub fn drives(&self) -> impl ExactSizeIterator<Item = (DriveId, &Drive)> {
        self.members.drives()
    }

    pub fn drives_of(&self, node: NodeId) -> impl Iterator<Item = (DriveId, &Drive)> {
        self.members.drives_of(node)
    }

    /// The drive's node.
    pub fn host_of(&self, drive: DriveId) -> &Member {
        self.expect_member(drive.host())
    }

    /// As in `n2/3`.
    pub fn drive_label(&self, drive: DriveId) -> String {
        format!("{}/{}", self.name_of(drive.host()), drive.number())
    }

    /// For messages: the drive's label, or its node's name if that has no other.
    pub fn drive_name(&self, drive: DriveId) -> String {
        let is_alone = self.drives_of(drive.host()).all(|(other, _)| other == drive);
        if is_alone { self.name_of(drive.host()) } else { self.drive_label(drive) }
    }

    pub fn is_present(&self, drive: DriveId) -> bool {
        self.drive(drive).is_some_and(|record| record.state.is_present())
    }

    pub fn is_out(&self, drive: DriveId) -> bool {
        self.expect_drive(drive).state == MemberState::Out
    }

    /// Whether placement may give the drive seats.
    pub fn is_target(&self, drive: DriveId) -> bool {
        self.drive(drive).is_some_and(Drive::is_in_service) && self.host_of(drive).is_target()
    }

    /// Whether nothing on the drive is wanted any more.
    pub fn is_given_up(&self, drive: DriveId) -> bool {
        let record = self.expect_drive(drive);
        self.host_of(drive).is_given_up || record.is_removed() || !record.contents.are_wanted()
    }

    /// The drives that have an outage, or are being removed or converted. This does not visit the others.
    pub fn drives_needing_care(&self) -> impl Iterator<Item = (DriveId, &Drive)> {
        self.members.needing_care().map(|drive| (drive, self.expect_drive(drive)))
    }

    /// How long the drive's outage may last before it goes `Out`.
    ///
    /// If most of a node's drives are away, the likely cause is a cable or a controller, and copying them all would
    /// cost as much as the loss of the node. They then get the node's grace period, as a missing drive does.
    pub fn grace_of_drive(&self, drive: DriveId) -> Duration {
        let are_most_away = self.are_most_drives_away(drive.host());
        let of_host = self.grace_of(self.host_of(drive));
        match self.expect_drive(drive).outage.as_ref().map(|outage| outage.trouble).filter(|_| !are_most_away)
        {
            Some(Trouble::Errors) => of_host.min(self.settings.lease * LEASES_AFTER_ERRORS),
            Some(Trouble::Hung) => of_host.min(self.settings.lease * LEASES_AFTER_HANG),
            Some(Trouble::Missing | Trouble::Erasing) | None => of_host,
        }
    }

    pub fn are_most_drives_away(&self, node: NodeId) -> bool {
        let states = || self.drives_of(node).map(|(_, record)| record.state);
        states().filter(|&it| it == MemberState::Away).count() > states().filter(|it| it.is_present()).count()
    }

    /// The last epoch in which a drive left or rejoined. Every drive records that epoch.
    pub fn last_departure(&self) -> Epoch {
        self.members.last_departure()
    }

    pub fn expect_drive(&self, drive: DriveId) -> &Drive {
        self.drive(drive).expect("replicas are known drives, and drives are never forgotten")
    }

    /// The last epoch in which a drive rejoined. That drive has forgotten which gateways wrote to it unheard.
    pub fn last_rejoin(&self) -> Epoch {
        self.members.last_rejoin()
    }
}
