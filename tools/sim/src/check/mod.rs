//! The checks of the promises.
//!
//! They judge from outside: by what guests are told, what drives hold, and what passes between processes. A core
//! that is wrong therefore cannot excuse itself.

mod catalogue;
mod commands;
mod continuity;
mod copies;
mod history;
mod limits;
mod log;
mod ownership;
mod progress;
mod seats;
mod stale_requests;

use std::time::Duration;

use paddock_gateway::IoError;
use paddock_membership::Event;
use paddock_types::{DiskId, Epoch, Position, SlotId};

pub use self::continuity::Discontinuity;
pub(crate) use self::continuity::{Attempt, Continuity};
pub(crate) use self::copies::Inspections;
pub use self::history::Anomaly;
pub(crate) use self::history::{History, Rank};
pub(crate) use self::limits::Meters;
pub(crate) use self::log::LogCheck;
pub use self::ownership::OwnershipError;
pub(crate) use self::progress::Progress;
pub(crate) use self::stale_requests::StaleRequestCheck;

/// A broken promise or rule, which ends the run.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Violation {
    #[error("{anomaly} (operation {tag}, sector {sector} of disk {disk})")]
    History { disk: DiskId, sector: u64, tag: u64, anomaly: Anomaly },
    #[error(
        "promises 1 and 4: write {tag} was acknowledged, but a loss of power would leave {replicas} (sector {sector} of disk {disk})"
    )]
    TooFewCopies { disk: DiskId, sector: u64, tag: u64, replicas: String },
    #[error(
        "promise 7: {drive} was given up without force, and has the last good copy of sector {sector} of disk {disk}"
    )]
    LastCopyGivenUp { drive: String, disk: DiskId, sector: u64 },
    #[error("promise 3: {host} has another state at position {position} than others had")]
    Disagreement { host: String, position: Position },
    #[error("promise 3: the record of epochs on {host} has a gap or a difference at epoch {epoch}")]
    WrongRecord { host: String, epoch: Epoch },
    #[error("promise 3: {host} went back to position {position}")]
    WentBack { host: String, position: Position },
    #[error("promise 3: {host} served a request under epoch {epoch}, which was stale or not the request's")]
    StaleService { host: String, epoch: Epoch },
    #[error("promise 3: {host} was reported gone, although its lease never ran out and has {left:?} left")]
    GoneWithinLease { host: String, left: Duration },
    #[error("promise 5: {host} went Out after only {away:?} away")]
    GraceCutShort { host: String, away: Duration },
    #[error("promise 5: slot {slot} began to move, although no node had joined, changed or gone Out")]
    NeedlessMove { slot: SlotId },
    #[error("promise 7: {host} came back with an old drive, and kept a seat")]
    OldDriveKeptSeat { host: String },
    /// A wrong answer that the limits of promise 7 allow. The run ends, and is counted apart instead of failed.
    #[error("{0}; two drives of the slot went back unnoticed, which is a stated limit")]
    LostTwice(Box<Violation>),
    #[error("rejoin rule: the seats of {host} are unverified, and no fault explains that")]
    NeedlessDoubt { host: String },
    #[error("rejoin rule: {host} had all its data, and lost a seat")]
    IntactDriveLostSeat { host: String },
    #[error("operation {tag} got an answer of the wrong kind or length, or two answers")]
    WrongAnswer { tag: u64 },
    #[error("operation {tag} failed, and no fault explains it: {error}")]
    NeedlessError { tag: u64, error: IoError },
    #[error("operation {tag} was done sooner than its disk's limits allow")]
    OverLimit { tag: u64 },
    #[error("the store of {host} does not open: {cause}")]
    StoreRefused { host: String, cause: String },
    #[error("{host} exited: {cause}")]
    Exited { host: String, cause: String },
    #[error("I/O waited for {host} to be reported gone: {waiting}")]
    WaitedForDetection { host: String, waiting: String },
    #[error("faults have stopped, but {waiting}")]
    Stalled { waiting: String },
    #[error("a slow link has stopped the work: {waiting}")]
    Starved { waiting: String },
    #[error("the run has taken far more steps than any sound one{waiting}")]
    Endless { waiting: String },
    #[error("operation {tag} read {found:?} from {export}, which can only hold one of {possible:?}")]
    WrongHistory {
        export: String,
        block: u64,
        tag: u64,
        found: Option<u64>,
        possible: Vec<u64>,
        /// Whether some write gave the place the value that was found.
        was_written: bool,
        /// The latest write that was acknowledged there, or 0.
        since: u64,
    },
    #[error("disk {disk} belongs to a gateway that the operator has not allowed it")]
    ForbiddenOwner { disk: DiskId },
    #[error("{command} took effect late, and hit a guest that its caller did not know of")]
    LateCommand { command: String },
    #[error("{command} took effect after its caller had been revoked")]
    RevokedCaller { command: String },
    #[error("{cause} (request {tag}, block {block} of {disk})")]
    Discontinuity { disk: String, block: u64, tag: u64, cause: Discontinuity },
    #[error("{host} {cause} (disk {disk})")]
    Ownership { disk: String, host: String, cause: OwnershipError },
    #[error("{disk} was released while a client on {host} still had it open, or could reconnect")]
    ReleasedUnderClient { disk: String, host: String },
    #[error("write {tag} was given up before a snapshot or another client's read, and has landed after that")]
    GivenUpWriteLanded { tag: u64 },
    #[error("{disk} moved to {host}, where nobody had written")]
    MovedWithoutWrite { disk: String, host: String },
    #[error("{what} is gone, although no command or expiry names it")]
    Vanished { what: String },
    #[error("a panic: {0}")]
    Panic(String),
}

/// The event with a strict command as a plain one. They differ only in what refuses them, so the checks name one kind.
pub(crate) fn plain(event: &Event) -> Event {
    match event.command_and_provenance() {
        Some((command, from)) => Event::Command(command.clone(), from.clone()),
        None => event.clone(),
    }
}

impl Anomaly {
    /// The write that would explain the answer if the drives had gone back to before it, or to before its undoing.
    pub(crate) fn write(self) -> Option<u64> {
        match self {
            Self::Garbage => None,
            Self::Stale { since: tag, .. }
            | Self::WentBack { since: tag, .. }
            | Self::Reappeared(tag)
            | Self::Missed(tag)
            | Self::Lost(tag) => Some(tag),
            Self::StaleOrReappeared { since, void } => Some(since.min(void)),
        }
    }

    pub(crate) fn at(self, disk: DiskId, sector: u64, tag: u64) -> Violation {
        Violation::History { disk, sector, tag, anomaly: self }
    }
}
