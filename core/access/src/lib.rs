//! The top part of the replicated state: who may use a disk, and who may give commands.
//!
//! This crate reads the catalogue and the topology. It knows nothing of the log, or of how events are encoded.
//!
//! [`AccessControl`] has the tables and the queries, and [`Change`] applies events to it. `owners/mod.rs` has the rule
//! for keys, and `credentials.rs` the rule for serials.

mod access;
mod access_control;
mod apply;
mod attachment;
mod copy;
mod credentials;
mod import;
mod log_readers;
mod node_revocations;
mod owners;
mod projects;

pub use access_control::AccessControl;
pub use apply::{Change, Scratch, commands};
pub use credentials::{Caller, Credentials, EnrolledAs, Enrolment, JoinToken, REPLACED_GATEWAYS};
pub use import::{ImportedCredentials, ImportedKey};
pub use log_readers::LogReader;
pub use node_revocations::{NODE_PREFIX, RevocationDigest, StateDigests};
pub use owners::{
    Doubt, ExportStatus, HoldElapsed, HostKeys, IssuedToken, KeyReport, KeyStep, LossesByDisk, LossesByName,
    NameKeys, NewToken, ONE_WRITER, ORIGINS, Obstacle, OwnerEvent, Owners, Revocation, RevokedKeys,
    SAVED_GUESTS, Uptime, WatchedKey,
};
