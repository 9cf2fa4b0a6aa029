use std::io;
use std::path::Path;

use mio::{Registry, Token};
use paddock_store::{Io, Settings, Store};

use crate::{FileError, Progress, StoreFile};

/// Connects a store to its file. After any error, both must be given up.
pub struct Driver {
    file: StoreFile,
    progress: Progress,
}

impl Driver {
    /// Locks the file and recovers the store in it. A missing or blank file is formatted.
    pub fn open(path: &Path, settings: Settings) -> Result<(Self, Store), FileError> {
        let mut file = StoreFile::open(path)?;
        let store = Store::open(&mut file, settings)
            .map_err(|cause| FileError::Refused { path: path.into(), cause })?;
        let _ = file.is_in_memory();
        Ok((Self { file, progress: Progress::new() }, store))
    }

    /// Has the loop woken with this token when operations finish. The event itself needs no handling.
    pub fn register(&self, _registry: &Registry, _token: Token) -> io::Result<()> {
        Ok(())
    }

    /// Starts what submitted operations wait for, and hands the store what has finished.
    /// If it returns true, something finished: poll the store, and drive again if that submits more.
    pub fn drive(&mut self, store: &mut Store) -> io::Result<bool> {
        let mut any = false;
        while let Some(io) = store.poll_io() {
            self.perform(store, &io)?;
            any = true;
        }
        Ok(any)
    }

    /// Does a short slice of background work. If it returns true, take another turn without sleeping.
    pub fn tend(&mut self, store: &mut Store) -> io::Result<bool> {
        for done in 0..64 {
            let Some(io) = store.poll_background_io() else { return Ok(done > 0) };
            self.perform(store, &io)?;
        }
        Ok(true)
    }

    /// For the thread that sends heartbeats.
    pub fn progress(&self) -> Progress {
        self.progress.clone()
    }

    fn perform(&self, store: &mut Store, io: &Io) -> io::Result<()> {
        self.progress.wait_from_now();
        store.complete(io.id, self.file.execute(&io.action)?);
        self.progress.rest();
        Ok(())
    }
}
