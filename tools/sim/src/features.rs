//! The optional parts of a seeded run.
//!
//! A seed draws each feature independently of the others, so that every combination occurs. A bug that needs two of
//! them, such as snapshots and small stores, is then found by any large enough range of seeds.

use serde::{Deserialize, Serialize};
use strum::IntoEnumIterator;

use crate::rng::Rng;

#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    clap::ValueEnum,
    strum::EnumIter,
)]
pub enum Feature {
    /// One hot block, and few faults other than take-overs, orphan writes and moves.
    HotBlock,
    /// A second load takes snapshots, makes clones, rolls back and migrates.
    Snapshots,
    /// The disks' limits keep changing.
    Limits,
    /// The gateway's scheduler has bounds that a few requests reach.
    SmallScheduler,
    /// The stores are too small for the load.
    SmallStores,
    /// A guest overwrites a whole object in order, again and again.
    Streams,
    /// The faults go on for 100 leases.
    LongFaultPhase,
    /// Other programs fill the file systems under the stores.
    FullDrives,
    /// A load of virtual machines that reconnect, under an operator who takes over, rolls back, removes and migrates.
    Reconnection,
    /// The operators of those two loads also rename disks, use the trash, clone disks and snapshot several at once.
    Catalogue,
    /// Nodes are reserved for maintenance and rebooted, among the other faults.
    Waves,
    /// Nodes have up to four drives, which fail and change one by one.
    ManyDrives,
    /// Discards and block statuses reach over many objects that do not exist, and so use the object maps.
    LongRequests,
    /// A load of imports and diffs, which may be killed at any step.
    Copies,
    /// Half of the corrupt pages also fail their reads.
    UnreadablePages,
    /// The operator gives the commands of [`Fault::Upkeep`](crate::Fault::Upkeep).
    Upkeep,
    /// The stores lie on block devices, unless file systems are to fill.
    WholeDevices,
    /// The run draws [aims](crate::Aim) of its own, so that those meet each other.
    MixedAims,
    /// The cluster is founded in the format of release 0.3.0, and its hosts are upgraded among the other faults.
    Upgrade,
    /// A project creates and snapshots many disks at once, under a quota, with credentials that are being revoked.
    Project,
    /// The operator gives nodes up by name in `accept-loss`.
    NamedLosses,
    /// There are so few voters that six or eight nodes name their grantors.
    Grantors,
    /// Standalone gateways pass their connections to new processes, among the other faults.
    Successions,
    /// Further nodes form a second pool, which has some of the disks and clones, and may fail as a whole.
    Pools,
    /// An upgrade begins in the format of release 0.4.0 instead.
    LastRelease,
}

impl Feature {
    /// The feature is on in one seed out of this many. The rare features are those that take long to simulate.
    fn rarity(self) -> u32 {
        match self {
            Self::Snapshots | Self::Reconnection | Self::Catalogue | Self::LastRelease => 2,
            Self::HotBlock | Self::Limits | Self::SmallScheduler | Self::ManyDrives => 3,
            Self::SmallStores | Self::Waves | Self::Copies | Self::UnreadablePages | Self::Upkeep => 4,
            Self::Streams | Self::WholeDevices | Self::MixedAims => 10,
            Self::Upgrade | Self::Project | Self::NamedLosses | Self::Grantors | Self::Successions => 8,
            Self::LongFaultPhase => 100,
            Self::FullDrives | Self::LongRequests | Self::Pools => 6,
        }
    }
}

/// The features of one seed.
#[derive(Clone, Debug)]
pub struct Features(Vec<Feature>);

impl Features {
    pub fn of(seed: u64) -> Self {
        // A generator of their own keeps the features independent of what the rest of the run draws.
        let mut rng = Rng::new(seed).fork().fork();
        Self(Feature::iter().filter(|feature| rng.one_in(feature.rarity())).collect())
    }

    pub fn has(&self, feature: Feature) -> bool {
        self.0.contains(&feature)
    }

    pub fn has_all(&self, features: &[Feature]) -> bool {
        features.iter().all(|&feature| self.has(feature))
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = Feature> {
        self.0.iter().copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn in_any_range_of_seeds_each_pair_of_features_meets_as_often_as_chance_would_have_it() {
        const SEEDS: u32 = 500_000;
        for first in [0, 4_000_000_000] {
            let drawn = Vec::from_iter((first..first + u64::from(SEEDS)).map(Features::of));
            for one in Feature::iter() {
                for other in Feature::iter().filter(|&other| other > one) {
                    let expected = f64::from(SEEDS) / f64::from(one.rarity() * other.rarity());
                    let met = drawn.iter().filter(|features| features.has_all(&[one, other])).count() as f64;
                    assert!(
                        (met - expected).abs() < 5.0 * expected.sqrt(),
                        "{one:?} met {other:?} {met} times"
                    );
                }
            }
        }
    }
}
