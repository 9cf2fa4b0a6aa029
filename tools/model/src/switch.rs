//! The ways of breaking a rule.

use clap::ValueEnum;

/// Breaks one rule of `docs/design.md`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Switch {
    /// Fencing: a replica serves a request of another epoch.
    NoEpochFence,
    /// Fencing: a replica serves a gateway that has been replaced.
    NoGenerationFence,
    /// Quorums: a gateway adds up answers of different epochs.
    MixedEpochs,
    /// Quorums: two of the present seats are enough during a move.
    NoJointQuorum,
    /// Rejoin: a drive that is not proven counts at once.
    NoVerification,
    /// Rejoin: one other seat verifies a drive.
    VerifyFromOne,
    /// Rejoin: a lost seat counts as vacant.
    LostIsVacant,
    /// Rejoin: the watermark of a report does not count.
    NoReportWatermark,
    /// Fill: one seat is enough.
    FillFromOne,
    /// Fill: an unverified seat counts as a source.
    FillFromUnverified,
    /// Fill: it goes on when its drive rejoins.
    FillOutlastsRejoin,
    /// Fill: the drive keeps a version that is above its sources'.
    FillMerges,
    /// Fill: the drive answers before it has compared the object.
    AnswerBeforeComparing,
    /// Fill: it lowers an object that has already taken requests.
    LowerTwice,
    /// Fill: a drive deletes its old copy as soon as it has no seat.
    DeleteEarly,
    /// Fill: a drive deletes its old copy without offering it for damaged blocks.
    DeleteUnasked,
    /// Resync: it takes one layer after the other.
    LayerByLayer,
    /// Resync: it goes on with an object although the disk has been revised.
    NoRestart,
    /// Resync: a source answers before it has installed the query's position.
    SourceAnswersBehind,
    /// Fencing: a replica serves a read of a snapshot under another revision.
    NoRevisionFence,
    /// Coalescing: a read does not look through aliases.
    ReadSkipsAliases,
    /// Coalescing: a drive takes an alias for a deleted layer.
    AliasIsForgotten,
    /// Coalescing: a fill lowers an object whose alias it has not merged.
    LowerBeforeMerging,
    /// Fill: it skips the objects that only its own drive has.
    SkipOwnObjects,
    /// Levelling: one report is enough.
    LevelOneWay,
    /// Levelling: an unverified seat takes part.
    LevelUnverified,
    /// Levelling: it passes over a version that it cannot copy.
    LevelOverDamage,
    /// Levelling: it goes on when a holder that stays rejoins.
    LevellingOutlastsRejoin,
    /// Levelling: it goes on when a holder that stays leaves, and the absent one is back.
    LevellingOutlastsSwap,
    /// Stand-in: it keeps its old copy.
    StandInKeepsOldCopy,
    /// Stand-in: it gets its seat although it has rejoined during the levelling.
    StandInOutlastsRejoin,
    /// Stand-in: it gets a silent node's seat before the other two are level.
    SuspectIsReplacedAtOnce,
    /// Stand-in: the first pass of its home drive's fill ends in the handover.
    OnePass,
    /// Unclean disk: a read ignores a replica that is silent.
    NoRestamp,
    /// Unclean disk: a read that has heard every replica repairs nothing.
    NoReadRepair,
    /// Unclean disk: the consistency check ignores a holder that is absent.
    CheckSkipsAbsent,
    /// Unclean disk: a disk stays clean when it changes hosts.
    BelieveOtherHost,
    /// Versions: they are compared without their tags.
    StampOnly,
    /// Versions: a copy gets a new tag, even if a bit has flipped on the way.
    CopyIsTaggedAnew,
    /// Reconciliation: a sealed layer is read on its gateway's word.
    NoReconciliation,
    /// Reconciliation: a write is repeated in the next epoch, without comparing again.
    ReconcilerOutlastsEpoch,
    /// Damage: a damaged orphan write always costs its block.
    NoPassingOver,
    /// Damage: a seat that is lost or has not answered counts as never having had a write.
    PickIgnoresDoubt,
    /// Damage: a lost mark replaces the data beneath it.
    MarkDestroys,
    /// Overrides: an accepted loss leaves verified seats verified.
    AcceptVerifiesNobody,
    /// Overrides: an accepted loss gives the seat of a drive that was levelled away to another.
    AcceptSkipsLevelledDrive,
    /// Overrides: a drive does without a vacant seat before it has recorded the vacancy.
    NoRecordOfVacancy,
}

/// The rules of one run.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Rules(pub Option<Switch>);

impl Rules {
    pub(crate) fn breaks(self, switch: Switch) -> bool {
        self.0 == Some(switch)
    }
}
