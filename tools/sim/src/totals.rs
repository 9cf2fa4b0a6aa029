//! What happened in one run or in many. Totals of separate machines add up.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::AddAssign;

use serde::{Deserialize, Serialize};

use crate::features::Feature;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Totals {
    /// How many seeds were run. Each has passed, failed, or been counted apart.
    pub seeds: u64,
    pub passed: u64,
    /// Runs that ended at a write which both of its drives had lost unnoticed. That is a limit of promise 7.
    pub lost_twice_seeds: Vec<u64>,
    pub failed_seeds: Vec<u64>,
    pub simulated_millis: u64,
    /// How many of the seeds that passed had each feature.
    pub features: BTreeMap<Feature, u64>,
    pub work: BTreeMap<Work, u64>,
    pub faults: BTreeMap<Fault, u64>,
}

/// What the cluster got done, and how often it was checked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Work {
    Reads,
    Writes,
    Zeroings,
    BlockStatuses,
    FailedAsFenced,
    FailedAsFull,
    FailedAsDamaged,
    RequestsUnderLimits,
    RequestsThrottled,
    Opens,
    ConsistencyChecks,
    Levellings,
    StandIns,
    /// Home drives that took their seats back from stand-ins.
    Reliefs,
    Epochs,
    Rejoins,
    Departures,
    Expiries,
    /// A drive went `Out` while its node ran.
    DriveFailures,
    MovesOpened,
    Handovers,
    HandoverBatches,
    SeatsRefilled,
    VoterChanges,
    Messages,
    StaleRequests,
    CopiesAudited,
    /// Runs in which I/O was shown to finish beside a replica that hung and was never reported.
    HungReplicaTrials,
    /// Runs in which work was shown to go on over a link that is slower than its load.
    SlowLinkTrials,
    EpochsBesideSlowLinks,
    FormatRises,
    /// Stores that were erased, to be encrypted.
    Conversions,
    /// The private disks that a run ends with.
    PrivateDisks,
    /// The same for the disks of a second pool, and the clones that lie on another pool.
    DisksInSecondPool,
    ClonesAcrossPools,
    /// Runs in which the trial beside a paused node was made again: a second node left.
    TrialsRepeated,
    /// Runs in which the trial beside a hung replica was made again: the voters needed `force-quorum`, or that
    /// replica had the only data of a block.
    HungTrialsRepeated,
    /// Waits of the healing phase that went on for longer than usual, because the seed's bounds made the work slow.
    DeadlinesExtended,
    /// Runs in which every disk was read through before the stores were made larger.
    FullStoreTrials,
    /// Runs in which a read had to wait for that, as the limits of promise 4 say.
    StallsForSpace,
    /// Runs that stalled as the voter-recovery rule says, until the operator used `force-quorum`.
    StallsForForcedQuorum,
    /// Runs that stalled as the no-silent-loss rule says, until the operator accepted the loss.
    StallsForLoss,
    /// Nodes that rejoined with an old drive which no known watermark gave away, so that only verification kept
    /// their answers right.
    UnnoticedRollbacks,
    /// Runs in which the trial beside a hung replica stalled as the rejoin rule says: an unverified copy needed
    /// that replica.
    StallsForVerification,
    Snapshots,
    SnapshotsRestored,
    Clones,
    ClonesOfDisks,
    /// Disks that were renamed, or restored under a new name.
    Renames,
    /// Flattenings.
    Transfers,
    Migrations,
    /// An operator attached a disk to one gateway, detached it, or freed it.
    AccessChanges,
    SnapshotLoadReads,
    /// Imports and diffs.
    CopiesFinished,
    /// Those that ended after they had written, and before they asked to finish.
    CopiesKilled,
    CopyLoadReads,
    /// Requests of virtual machines that succeeded.
    VmRequests,
    Reconnections,
    RequestsSentAgain,
    OpensRefused,
    /// Opens by clients that only look at a disk.
    Inspections,
    /// Guests that switched over and then wrote at the destination.
    GuestsMigrated,
    /// Requests of virtual machines that failed, and opens that were refused, because the disk had been taken.
    GuestsKeptOut,
    /// Writes that reached a gateway on a connection that its client had given up.
    LateWrites,
    /// Connections that a gateway's successor went on with.
    ConnectionsInherited,
}

/// The kinds of fault that a run counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, strum::EnumIter)]
pub enum Fault {
    MessageLost,
    MessageDelayed,
    MessageDuplicated,
    MessageReordered,
    LinkReset,
    SlowLinks,
    /// One kind of message is intercepted for a while, and then arrives all at once, or never.
    InterceptedTraffic,
    Partition,
    OneWayPartition,
    /// Only the heartbeats are lost.
    FalseDeparture,
    Pause,
    /// One thread of a process stands still while the others run.
    StarvedThread,
    HungDrive,
    ClockSkew,
    Goodbye,
    Kill,
    /// Unsynced writes are kept, dropped or torn.
    PowerLoss,
    ZoneReboot,
    ColdStart,
    FailedSync,
    BitRot,
    /// Two or three copies of one block are corrupted at once. This also counts as bit rot, and as a second loss.
    SharedRot,
    /// A run whose stores are too small for its load.
    SmallStores,
    /// Another program takes all of a file system's free space.
    FullDrive,
    Wipe,
    DriveRollback,
    /// A wipe or a drive rollback that takes a voter's log with it. This also counts as the wipe or the rollback.
    OldVoterDrive,
    /// A loss of data before the previous one was repaired, which is beyond what the design survives.
    SecondLoss,
    /// The operator accepts a loss while the faults go on.
    EarlyAcceptance,
    /// A node vanishes for good.
    Destruction,
    /// A gateway stops, and its guest goes to another.
    GatewayCrash,
    /// The guest goes to another gateway while the old one still runs, and still has a guest.
    Takeover,
    /// A write can reach only some of its replicas.
    OrphanWrite,
    ManyJoins,
    Removal,
    /// A node's weight, zone or intent changes.
    MemberChange,
    DiskRemoval,
    /// A replica loses a write that it has just acknowledged and that another missed, often in a blackout.
    LateRollback,
    /// A node or a zone is reserved for maintenance, and then rebooted.
    PlannedWave,
    /// One drive fails every write, or is pulled, and later works again.
    BrokenDrive,
    /// The thread of one drive stands still, as in a system call that does not return.
    StuckDrive,
    /// A running node's drive is exchanged for a blank one, or for an old copy of itself.
    ExchangedDrive,
    /// A drive is added, removed or resized.
    DriveChange,
    /// A corrupt page also fails its reads, until it is written. This also counts as bit rot.
    UnreadablePage,
    /// The operator removes a node as the admin API does, shortens the stay in the trash, recovers a disk, or has whole
    /// copies accepted unasked.
    Upkeep,
    /// Hosts restart with a program that understands the newest format.
    Upgrade,
    /// A project gives a command, or the operator changes its disks, quota or credential.
    ProjectCommand,
    /// A gateway's process passes its connections to the next.
    Succession,
    /// All nodes of the second pool stop, or a node joins that pool, or one is to change its pool.
    PoolChange,
}

impl Totals {
    pub(crate) fn count(&self, work: Work) -> u64 {
        self.work.get(&work).copied().unwrap_or_default()
    }

    pub(crate) fn add_work(&mut self, work: Work, count: usize) {
        *self.work.entry(work).or_default() += count as u64;
    }

    pub(crate) fn has(&self, fault: Fault) -> bool {
        self.faults.contains_key(&fault)
    }

    pub(crate) fn add_fault(&mut self, fault: Fault) {
        *self.faults.entry(fault).or_default() += 1;
    }
}

impl AddAssign for Totals {
    fn add_assign(&mut self, other: Self) {
        self.seeds += other.seeds;
        self.passed += other.passed;
        self.lost_twice_seeds.extend(other.lost_twice_seeds);
        self.lost_twice_seeds.sort_unstable();
        self.simulated_millis += other.simulated_millis;
        self.failed_seeds.extend(other.failed_seeds);
        self.failed_seeds.sort_unstable();
        for (feature, count) in other.features {
            *self.features.entry(feature).or_default() += count;
        }
        for (work, count) in other.work {
            *self.work.entry(work).or_default() += count;
        }
        for (fault, count) in other.faults {
            *self.faults.entry(fault).or_default() += count;
        }
    }
}

impl fmt::Display for Totals {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let in_words =
            |name: &dyn fmt::Debug| heck::AsSnakeCase(format!("{name:?}")).to_string().replace('_', " ");
        writeln!(f, "Features")?;
        for (feature, count) in &self.features {
            writeln!(f, "{count:>14}  {}", in_words(feature))?;
        }
        writeln!(f, "Work")?;
        for (work, count) in &self.work {
            writeln!(f, "{count:>14}  {}", in_words(work))?;
        }
        writeln!(f, "Faults")?;
        for (fault, count) in &self.faults {
            writeln!(f, "{count:>14}  {}", in_words(fault))?;
        }
        let (hours, failed) = (self.simulated_millis as f64 / 3.6e6, self.failed_seeds.len());
        let (seeds, passed, lost_twice) = (self.seeds, self.passed, self.lost_twice_seeds.len());
        write!(
            f,
            "{seeds} seeds, {hours:.1} simulated hours: {passed} passed, {lost_twice} lost a write from both drives, {failed} failed"
        )
    }
}
