//! The middle part of the replicated state: disks, their layers and snapshots, labels, floors and the trash.
//!
//! This crate reads the topology, and changes it only to take slots into use and out of it. A [`Disk`] has a record of
//! its users, but no rule here decides who those are.
//!
//! [`Catalogue`] has the tables and the queries, and [`Change`] applies events to it.

mod apply;
mod bounds;
mod catalogue;
mod chain;
mod copy;
mod cost;
mod damage;
mod disk;
mod drain;
mod giving_up;
mod group;
mod history;
mod invariants;
mod labels;
mod lazy_box;
mod levelling;
mod logged_floors;
mod loss;
mod lost_hints;
mod mirror;
mod owners;
mod removal;
mod tables;

pub use apply::suspicions::BINDING_MARKS;
pub use apply::{Change, commands};
pub use bounds::Bound;
pub use catalogue::Catalogue;
pub use disk::{Disk, Layer, Limits, Moment, NewDisk, Writers};
pub use drain::{SwitchOverRequest, WriteDrain};
pub use group::{Group, GroupId, GroupMember, Retention};
pub use history::{DiskRecovery, History, Recovered, Snapshot, Transfer, TransferSource};
pub use labels::{Label, LabelTotals, Labels, PROJECT_KEY};
pub use lazy_box::{LazyBox, StaticDefault};
pub use logged_floors::{FAILING_BLOCKS, Floor, LoggedFloors};
pub use lost_hints::LostHints;
pub use mirror::{
    DATED_POINTS, MIRROR_RECORDS, MIRRORED_LIMITS, MIRRORS, MirrorMark, MirrorPoint, MirrorRecord,
    MirrorSide, UNAUDITED_ROUTINE, is_scheduled,
};
pub use owners::{
    Access, Attachment, BitmapBase, GuestHistory, Hold, Key, KeyState, LatestClient, Migration, Origin,
    OwnerChange, Ownership, Parting, Process, Program, Role, Step, TokenId,
};
pub use removal::{Removal, Removed, SnapshotsFate, Trash};
pub use tables::{Disks, LayerRecord, Layers};
