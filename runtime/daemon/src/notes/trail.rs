//! The trail of the heartbeats that the voters may have heard without answering (rejoin rule).
//!
//! It must last as long as the drive's proof does. The proof of a drive that was closed outlasts the host's memory, so
//! from the start of a clean stop the trail is written to the data folder too.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::{Arc, Mutex};

use paddock_consensus::HeartbeatNote;
use tracing::warn;

use super::Note;

/// Where the trail begins in the first drive's note.
const OFFSET: u64 = 64;
/// Both lie in one page.
const MAX_BYTES: usize = 4000;

pub(crate) struct TrailNote {
    note: Arc<Note>,
    file: Option<File>,
    written: Mutex<Written>,
}

#[derive(Default)]
struct Written {
    last: Vec<u8>,
    is_saving: bool,
}

impl TrailNote {
    pub(super) fn new(note: Arc<Note>) -> Self {
        Self { note, file: None, written: Mutex::default() }
    }

    /// Opens the file for clean stops. Its space is taken now, since the file system may be full by then.
    pub(crate) fn with_file(self, path: &Path) -> Self {
        let file = File::options().read(true).write(true).create(true).truncate(false).open(path);
        let file = file.inspect_err(|error| warn!("cannot open {}: {error}", path.display())).ok();
        if let Some(file) = &file
            && file.metadata().is_ok_and(|found| found.len() == 0)
        {
            // A clean stop reports the error, if it lasts.
            _ = paddock_durable::sync_name(path).and_then(|()| write_durably(file, &[0; MAX_BYTES]));
        }
        Self { file, ..self }
    }

    /// The trail in memory is never the older one.
    pub(crate) fn read(&self) -> Option<HeartbeatNote> {
        let in_memory = self.note.file.as_ref().and_then(|(file, _)| read_at(file, OFFSET));
        in_memory.or_else(|| read_at(self.file.as_ref()?, 0))
    }

    /// Call this before sending the trail's last heartbeat.
    pub(crate) fn write(&self, note: &HeartbeatNote) {
        let Written { last, is_saving } = &mut *self.written.lock().expect("a panic ends the process");
        last.clear();
        note.encode(last);
        // No encoding begins with a zero. The page holds hundreds of heartbeats, and a lease has some tens.
        if last.len() > MAX_BYTES {
            *last = vec![0];
        }
        self.note.write_at(last, OFFSET).expect("no heartbeat may leave while the note is out of date");
        if *is_saving && let Err(error) = self.save(last) {
            warn!("cannot save the trail of heartbeats: {error}; after a reboot the node may be rebuilt");
        }
    }

    /// Makes the trail durable, now and at each later write. The drive may be closed only once this has succeeded.
    pub(crate) fn save_from_now_on(&self) -> io::Result<()> {
        let Written { last, is_saving } = &mut *self.written.lock().expect("a panic ends the process");
        *is_saving = true;
        self.save(last)
    }

    fn save(&self, bytes: &[u8]) -> io::Result<()> {
        write_durably(self.file.as_ref().ok_or(io::ErrorKind::NotFound)?, bytes)
    }
}

fn read_at(file: &File, offset: u64) -> Option<HeartbeatNote> {
    let mut bytes = [0; MAX_BYTES];
    let length = file.read_at(&mut bytes, offset).ok()?;
    HeartbeatNote::decode(&bytes[..length]).ok()
}

fn write_durably(file: &File, bytes: &[u8]) -> io::Result<()> {
    file.write_all_at(bytes, 0)?;
    file.sync_data()
}
