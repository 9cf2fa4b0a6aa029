//! Which clients and commands an unfinished disk admits.

use paddock_state_base::{Refusal, Unfinished};

use crate::{Disk, Key};

impl Disk {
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
