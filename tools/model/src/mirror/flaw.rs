//! The ways to weaken the protocol. The product's decision has no switches, so each falsifies what that is told, or what is
//! done with its steps.

use clap::ValueEnum;

/// Breaks one rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, ValueEnum)]
pub enum Flaw {
    /// A site acts on a note that is older than one on which it has acted.
    TrustsOlderNotes,
    /// The log takes a change that was decided for an earlier version of the record.
    IgnoresVersion,
    /// A demoted group is opened on the word of the notes.
    OpensWithoutPermit,
    /// A site does not read its permit again after it has deleted the other's.
    ReadsPermitOnce,
    /// The permits are written with each note of a demoted source.
    WritesPermitsAgain,
    /// The store may return an object that has been deleted. The protocol rests on its never doing so.
    StoreServesDeleted,
    /// A standby that has lost a disk is promoted.
    PromotesPartOfGroup,
    /// A standby that has taken the source's permit, and then loses a disk, does not say so.
    NeverDeclines,
    /// A demoted site that has lost a disk becomes a standby that seems to have its whole point.
    FollowsAsIfWhole,
    /// A site that sees a split publishes no note.
    SilentInSplit,
    /// A site forgets its forced promotion once it has told the store.
    ForgetsForce,
    /// `rejoin` returns the disks to the common point without a snapshot.
    RejoinKeepsNothing,
    /// A point goes into a copy of the part's name, although that is another disk's.
    FindsCopyByName,
    /// A point goes into a copy of the part's name, although another group's point needs that.
    OverwritesOtherGroupsCopy,
    /// A point goes into a copy of the part's name, although that is another project's.
    OverwritesOtherProjectsCopy,
    /// The standby dates a point by its arrival.
    DatesByArrival,
}
