//! Why an event or a command was refused.

use std::time::Duration;

use serde::Deserialize;

use crate::old::membership::{Format, TokenRefusal, Unfinished};

/// Why an event changed nothing. Every process that applies the event finds the same reason.
#[derive(Debug, Clone, PartialEq, Eq, Deserialize)]
pub(crate) enum Refusal {
    Stale,
    Overtaken,
    Forgotten,
    Revoked {
        subject: String,
    },
    NoSuchToken,
    /// See [`Command::Refuse`](crate::old::membership::Command::Refuse).
    ByNode(String),
    Token(TokenRefusal),
    NoSuchNode,
    NoSuchDisk,
    BadName {
        name: String,
    },
    BadSize {
        size: u64,
    },
    BadWeight,
    NameCollides {
        name: String,
        other: String,
    },
    OtherHistory {
        name: String,
    },
    Removed {
        name: String,
    },
    DiskExists {
        name: String,
    },
    InUse {
        name: String,
        owner: String,
    },
    Shrinks {
        name: String,
        size: u64,
    },
    TooFewZones {
        zones: usize,
    },
    NothingLost,
    LossChanged,
    NoReplacements,
    LossNotCovered,
    Unsafe(UnsafeToStop),
    NeedsFormat {
        needed: Format,
        current: Format,
    },
    NoSuchSnapshot {
        disk: String,
    },
    SnapshotExists {
        name: String,
    },
    SnapshotPending {
        name: String,
    },
    TooManySnapshots {
        name: String,
        max: usize,
    },
    HasClones {
        name: String,
        clone: String,
    },
    HasSnapshots {
        name: String,
        snapshot: String,
    },
    NoSuchGateway,
    AttachedElsewhere {
        name: String,
        gateway: String,
    },
    GraceTooShort {
        min: Duration,
    },
    NameTaken {
        name: String,
    },
    Held {
        name: String,
        host: String,
        left: Duration,
    },
    Barred {
        name: String,
        host: String,
    },
    AlreadyMigrated {
        name: String,
    },
    NotMigrating {
        name: String,
    },
    NothingToMigrate {
        name: String,
    },
    Unfinished {
        name: String,
        unfinished: Unfinished,
    },
    CopyLostDisk {
        name: String,
    },
    StillMigrating {
        name: String,
        host: String,
    },
}

/// Why nodes may not stop now.
#[derive(Debug, Clone, PartialEq, Eq, Deserialize)]
pub(crate) enum UnsafeToStop {
    SpansZones { node: String, peer: String },
    Reserved { node: String, peer: String },
    PeerAway { node: String, peer: String },
    PeerCatchingUp { node: String, peer: String },
    LosesQuorum { node: String, peer: String, slots: usize },
}
