//! The replicated state machine, which an upgrade needs to apply the entries that follow a log's snapshot.

mod access;
mod apply;
mod attachment;
mod chain;
mod command;
mod copy;
mod credentials;
mod damage;
mod disk;
mod drain;
mod era;
mod event;
mod exclusion;
mod export;
mod format;
mod history;
mod left_out;
mod loss;
mod member;
mod node_revocations;
mod ownership;
mod quorum;
mod refusal;
mod replaced_drive;
mod report;
mod safety;
mod slot;
mod state;
mod tables;
mod verification;

pub(crate) use access::Access;
pub(crate) use apply::Outcome;
pub(crate) use command::{Caller, Command, Provenance};
pub(crate) use copy::{CopyId, Unfinished};
pub(crate) use credentials::Credentials;
pub(crate) use credentials::{EnrolledAs, Enrolment, TokenRefusal};
pub(crate) use damage::BlockId;
pub(crate) use disk::{Attachment, Disk, GatewayMember, Layer, Limits, Session, Writers};
pub(crate) use drain::WriteDrain;
pub(crate) use era::Era;
pub(crate) use era::EraStart;
pub(crate) use event::{
    Arrival, Elapsed, Entry, Event, HoldElapsed, PlannedMove, ProposalId, Rebalance, SwitchOverRequest,
};
pub(crate) use exclusion::Exclusion;
pub(crate) use format::Format;
pub(crate) use history::{History, Snapshot, SnapshotId, Transfer, TransferSource};
pub(crate) use left_out::{LeftOut, Outsider};
pub(crate) use loss::LossPlan;
pub(crate) use member::{Absence, Intent, MaintenanceReservation, Member, MemberState, VoterBoot};
pub(crate) use ownership::{
    Bar, Claim, ClientIdentity, ClientList, Hold, Migration, Obstacle, OwnerChange, Ownership, Presence,
};
pub(crate) use quorum::ReplicaSet;
pub(crate) use refusal::{Refusal, UnsafeToStop};
pub(crate) use replaced_drive::ReplacedDrive;
pub(crate) use report::HeartbeatId;
pub(crate) use slot::{AssignedReplica, Move, Slot};
pub(crate) use state::{Recovery, Settings, State};
pub(crate) use verification::{Continuity, SupersededDrive};
