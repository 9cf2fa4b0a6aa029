//! Which clients and commands an unfinished disk admits.

use paddock_state_base::{Refusal, Unfinished};

use crate::{Disk, Key};

impl Disk {
    /// Whether a copy has written everything, and only waits for the snapshot that ends it.
    pub fn awaits_last_snapshot(&self) -> bool {
        self.history.pending.is_some() && !self.history.import_goes_on
    }

    pub fn check_no_pending_snapshot(&self) -> Result<(), Refusal> {
        match &self.history.pending {
            Some(pending) => Err(Refusal::SnapshotPending { name: format!("{}@{pending}", self.name) }),
            None => Ok(()),
        }
    }

    /// Why the disk is unfinished, unless it is this client that is writing the disk.
    pub fn unfinished_for(&self, key: Key) -> Option<Unfinished> {
        self.unfinished.filter(|unfinished| Some(key) != unfinished.copy().map(Key::Copy))
    }

    pub fn check_finished(&self) -> Result<(), Refusal> {
        match self.unfinished {
            Some(unfinished) => Err(Refusal::Unfinished { name: self.name.clone(), unfinished }),
            None => Ok(()),
        }
    }
}
