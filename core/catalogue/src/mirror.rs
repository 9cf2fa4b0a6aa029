//! What a group and a disk are to their mirror, and the names of the snapshots that runners take.

use paddock_state_base::{Feature, Format, Outcome, Refusal};
use serde::{Deserialize, Serialize};

use crate::Disk;

pub const MIRRORS: Feature = Feature::since(Format::FOURTH);
/// The routine work of runners on their own snapshots is not entered in the audit log, which it would soon fill.
pub const UNAUDITED_ROUTINE: Feature = Feature::since(Format::FOURTH);
/// A mark has the time at which the source took its point.
pub const DATED_POINTS: Feature = Feature::since(Format::FIFTH);
/// Each group has a [`MirrorRecord`], and each copy names its original.
pub const MIRROR_RECORDS: Feature = Feature::since(Format::FIFTH);
/// A standby's disk takes over whether its limits are its project's or an operator's.
pub const MIRRORED_LIMITS: Feature = Feature::since(Format::FIFTH);

/// Where a group stands at this site. It outlasts the group's disks. The crate `paddock-mirror` decides each change.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct MirrorRecord {
    /// Each change raises it. It is 0 while the log has no record.
    pub version: u64,
    /// `None` while the site lacks the group, as after the removal of a source's last disk.
    pub side: Option<MirrorSide>,
    /// Each stretch as the source has a higher one, which its points bear.
    pub term: u32,
    /// A demoted group's last point, which also names its permits.
    pub last: Option<MirrorPoint>,
    /// The point at which the site last went from standby to source.
    pub base: Option<MirrorPoint>,
    /// The term that a forced promotion has begun, until the site follows or loses the group.
    pub forced: Option<u32>,
    /// A last point of the other site, at which this one will never open the group without force.
    pub declined: Option<MirrorPoint>,
    /// The other site's cluster, and the version of its newest record on which a change has rested.
    pub heard: Option<(u64, u64)>,
}

/// The disks of one group get their marks in one event, so they always agree on their newest whole point.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct MirrorMark {
    /// A digest of the names of the mirror and the group.
    pub group: u64,
    /// Each promotion begins a higher one.
    pub term: u32,
    pub side: MirrorSide,
    /// A standby's newest whole point. For the other sides, that of the last promotion.
    pub point: Option<MirrorPoint>,
    /// How many disks got this mark.
    pub disks: usize,
    /// When the source took the point, in milliseconds since 1970. A standby's own snapshot shows only when it arrived.
    #[serde(default, with = "paddock_types::added")]
    pub taken_ms: Option<u64>,
    /// Stands for the disk that this one is a copy of, through every move. It is the disk's own, so a later mark without
    /// one keeps it.
    #[serde(default, with = "paddock_types::added")]
    pub original: Option<u64>,
}

/// Within one term, a disk goes through these in order. A disk that has never had a mark is a source.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum MirrorSide {
    Source,
    /// It admits no guest, and may have data that the other site lacks.
    Demoted,
    /// It admits no guest, and takes the other site's diffs.
    Standby,
}

/// One moment of a group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct MirrorPoint {
    pub term: u32,
    /// The time in milliseconds, or higher. A last point has a random one from [`Self::LEAST_LAST`] on.
    pub number: u64,
}

/// Whether a runner of backups or mirrors names its snapshots like this.
pub fn is_scheduled(snapshot: &str) -> bool {
    snapshot.starts_with("auto.")
}

impl MirrorPoint {
    pub const LEAST_LAST: u64 = 1 << 63;

    /// Whether it comes from a demotion, and so ends its term.
    pub fn is_last(self) -> bool {
        self.number >= Self::LEAST_LAST
    }

    pub fn snapshot(self, group: u64) -> String {
        format!("auto.mirror.{group:016x}.{}.{}", self.term, self.number)
    }

    /// The reverse of [`Self::snapshot`], with the group.
    pub fn of_snapshot(name: &str) -> Option<(u64, Self)> {
        let [group, term, number] = Vec::from_iter(name.strip_prefix("auto.mirror.")?.split('.'))[..] else {
            return None;
        };
        let point = Self { term: term.parse().ok()?, number: number.parse().ok()? };
        Some((u64::from_str_radix(group, 16).ok()?, point)).filter(|it| point.snapshot(it.0) == name)
    }
}

impl Disk {
    pub fn mirror_side(&self) -> MirrorSide {
        self.mirror.as_ref().map_or(MirrorSide::Source, |mark| mark.side)
    }

    pub fn admits_guests(&self) -> bool {
        self.mirror_side() == MirrorSide::Source
    }

    pub fn check_admits_guests(&self) -> Outcome {
        if self.admits_guests() { Ok(()) } else { Err(Refusal::Standby { name: self.name.clone() }) }
    }
}
