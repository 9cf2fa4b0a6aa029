//! What a disk is to its mirror, and the names of the snapshots that runners take.

use paddock_state_base::{Feature, Format, Outcome, Refusal};
use serde::{Deserialize, Serialize};

use crate::Disk;

pub const MIRRORS: Feature = Feature::since(Format::FOURTH);
/// The routine work of runners on their own snapshots is not entered in the audit log, which it would soon fill.
pub const UNAUDITED_ROUTINE: Feature = Feature::since(Format::FOURTH);
/// A mark has the time at which the source took its point.
pub const DATED_POINTS: Feature = Feature::since(Format::FIFTH);

/// The disks of one group get their marks in one event, so they always agree on their newest whole point.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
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
}

/// Within one term, a disk goes through these in order. A disk that has never had a mark is a source.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum MirrorSide {
    Source,
    /// It admits no guest, and may have data that the other site lacks.
    Demoted,
    /// It admits no guest, and takes the other site's diffs.
    Standby,
}

/// One moment of a group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct MirrorPoint {
    pub term: u32,
    pub number: u64,
}

/// Whether a runner of backups or mirrors names its snapshots like this.
pub fn is_scheduled(snapshot: &str) -> bool {
    snapshot.starts_with("auto.")
}

impl MirrorPoint {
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
