//! The ways to weaken the proposed protocol.

use clap::ValueEnum;

/// Breaks one rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, ValueEnum)]
pub enum Flaw {
    /// A site acts on a note that is older than one on which it has acted.
    TrustsOlderNotes,
    /// The log takes a change that was decided for an earlier version of the record.
    IgnoresVersion,
    /// The standby is promoted on the word of the demoted source's note.
    PromotesWithoutPermit,
    /// The demoted source opens again if no note says that the standby has.
    CallsOffWithoutPermit,
    /// A site does not read its permit again after it has deleted the other's.
    ReadsPermitOnce,
    /// The permits are written with each note of a demoted source.
    WritesPermitsAgain,
    /// The store may return an object that has been deleted. The protocol rests on its never doing so.
    StoreServesDeleted,
    /// A standby that has lost a disk is promoted.
    PromotesPartOfGroup,
    /// A demoted site becomes the standby of any source, at whichever point that began.
    FollowsAnySource,
    /// A site that sees a split publishes no note.
    SilentInSplit,
    /// A site yields without force although it was promoted by force itself.
    ForcedSiteYields,
    /// A site forgets its forced promotion when the standby has a point from before that.
    AnyAcknowledgementEndsForce,
    /// A site that has no point in common with the other keeps none when it rejoins.
    RejoinsWithoutPoint,
    /// A site that has rejoined gives its point's time, before it has applied one of the other site's.
    RejoinKeepsTime,
    /// `rejoin` returns the disks to the common point without a snapshot.
    RejoinKeepsNothing,
    /// A point goes into any closed disk of the part's name.
    FindsCopyByName,
    /// A point goes into its members' copies even if it does not descend from theirs.
    IgnoresDescent,
    /// A disk stays a member after a change of its project, until the next point.
    MemberOutlivesProject,
    /// A runner enrols the disks that it has listed, whichever labels they have by now.
    EnrolsRelabelledDisk,
    /// A point has the time of its snapshots, and not that at which its disks were listed.
    DatesBySnapshot,
    /// The standby dates a point by its arrival.
    DatesByArrival,
    /// In an upgrade, a source leaves the old layout before its standby has.
    SourceConvertsFirst,
    /// In an upgrade, a standby leaves the old layout while its source may still run the old release.
    ConvertsAlone,
    /// In an upgrade, a disk takes the member's id of the copy of its name, whatever the checksums.
    BindsByName,
}

impl Flaw {
    pub fn is_of_upgrade(self) -> bool {
        matches!(self, Self::SourceConvertsFirst | Self::ConvertsAlone | Self::BindsByName)
    }
}
