//! The place for one drive in a simulated host.

use paddock_membership::Session;
use paddock_process::Condition;
use paddock_types::{DriveId, Epoch, Watermark};

/// What the simulator knows of a drive, apart from its bytes.
#[derive(Clone, Debug, Default)]
pub(crate) struct Bay {
    /// The size that its node reports. A store that is to be full gets less space, as if others shared its file system.
    pub(crate) size_bytes: u64,
    /// The watermark that the last process left in the host's memory.
    pub(crate) note: Option<Watermark>,
    /// What the last process knew of the drive.
    pub(crate) facts: DriveFacts,
    /// Each time that its store was opened, oldest first.
    pub(crate) openings: Vec<Session>,
    /// What an attempt to open it finds, for as long as that fails.
    pub(crate) defect: Option<Condition>,
    /// Its node looks now and then whether it may erase the drive.
    pub(crate) is_watched: bool,
}

/// What a sound drive must be able to show at the node's next rejoin. The simulator works this out from what
/// happened to the process, and not from what the store has recorded.
#[derive(Clone, Debug, Default)]
pub(crate) struct DriveFacts {
    /// The latest rejoin under which a process served, while its note or its clean stop can prove the drive.
    pub(crate) provable: Option<Epoch>,
    /// That process was stopped cleanly while it served, and its drive had the time to record that.
    pub(crate) is_closed: bool,
}

impl Bay {
    pub(crate) fn lose_note(&mut self) {
        self.note = None;
        self.facts.provable.take_if(|_| !self.facts.is_closed);
    }
}

/// The drive's place in its host's lists.
pub(crate) fn bay_of(drive: DriveId) -> usize {
    usize::from(drive.number()) - 1
}
