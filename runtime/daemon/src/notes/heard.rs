//! What this node has heard from the others as a voter (rejoin rule).
//!
//! Each node has a record of its own. That is written to the host's memory before the heartbeat is answered, and to the
//! data folder soon after. No answer waits for the drive, since load must never cost a lease.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::{Condvar, Mutex, MutexGuard};
use std::{mem, thread};

use paddock_consensus::HeardNote;
use paddock_process::HEARD_SAVE_INTERVAL;
use paddock_types::NodeId;
use tracing::warn;

use super::Note;

/// By their offsets, which are the same in memory and on the drive.
type Records = BTreeMap<u64, HeardNote>;

const RECORD_BYTES: u64 = HeardNote::MAX_BYTES as u64;

pub(crate) struct HeardNotes {
    note: Note,
    file: Option<File>,
    table: Mutex<Table>,
    has_unsaved: Condvar,
}

#[derive(Default)]
struct Table {
    nodes: BTreeMap<NodeId, (u64, HeardNote)>,
    /// The offset for the next new node.
    end: u64,
    unsaved: Records,
}

impl HeardNotes {
    pub(super) fn new(note: Note) -> Self {
        Self { note, file: None, table: Mutex::default(), has_unsaved: Condvar::new() }
    }

    /// Opens the file in the data folder, and takes in what earlier processes have left. Call this before anything else.
    pub(crate) fn with_file(self, path: &Path) -> Self {
        let file = File::options().read(true).write(true).create(true).truncate(false).open(path);
        let file = file.inspect_err(|error| warn!("cannot open {}: {error}", path.display())).ok();
        if file.as_ref().is_some_and(|file| file.metadata().is_ok_and(|found| found.len() == 0)) {
            _ = paddock_durable::sync_name(path);
        }
        // A record in memory is never the older one, and may not have been saved yet.
        let unsaved = self.note.file.as_ref().map(|(file, _)| read(file)).unwrap_or_default();
        let mut records = file.as_ref().map(read).unwrap_or_default();
        records.extend(unsaved.clone());
        let end = records.last_key_value().map_or(0, |(offset, _)| offset + RECORD_BYTES);
        let nodes = records.into_iter().map(|(offset, note)| (note.node(), (offset, note))).collect();
        Self { file, table: Mutex::new(Table { nodes, end, unsaved }), ..self }
    }

    pub(crate) fn read(&self) -> Vec<HeardNote> {
        self.table().nodes.values().map(|(_, note)| note.clone()).collect()
    }

    /// Call this before answering the heartbeat. It does not wait for the drive.
    pub(crate) fn write(&self, note: HeardNote) {
        let mut table = self.table();
        let offset = table.nodes.get(&note.node()).map_or(table.end, |&(offset, _)| offset);
        table.end = table.end.max(offset + RECORD_BYTES);
        // An older record is still true, so a failure can only omit a check.
        _ = self.note.write_at(&encode(&note), offset);
        table.unsaved.insert(offset, note.clone());
        table.nodes.insert(note.node(), (offset, note));
        self.has_unsaved.notify_one();
    }

    /// Saves the records as they come, for as long as the process lives.
    pub(crate) fn keep_saving(&self) -> ! {
        let mut has_warned = false;
        loop {
            let table = self.has_unsaved.wait_while(self.table(), |table| table.unsaved.is_empty());
            let records = mem::take(&mut table.expect("a panic ends the process").unsaved);
            if let Err(error) = self.save(&records) {
                if !mem::replace(&mut has_warned, true) {
                    warn!("cannot save what this voter has heard: {error}; a reboot may lose the last of it");
                }
                let mut table = self.table();
                for (offset, record) in records {
                    table.unsaved.entry(offset).or_insert(record);
                }
            }
            thread::sleep(HEARD_SAVE_INTERVAL);
        }
    }

    fn save(&self, records: &Records) -> io::Result<()> {
        let Some(file) = &self.file else { return Ok(()) };
        for (&offset, note) in records {
            file.write_all_at(&encode(note), offset)?;
        }
        file.sync_data()
    }

    fn table(&self) -> MutexGuard<'_, Table> {
        self.table.lock().expect("a panic ends the process")
    }
}

fn encode(note: &HeardNote) -> Vec<u8> {
    let mut record = Vec::new();
    note.encode(&mut record);
    record.resize(HeardNote::MAX_BYTES, 0);
    record
}

/// Leaves out what is damaged, or cannot be read.
fn read(file: &File) -> Records {
    let length = file.metadata().map_or(0, |found| found.len());
    let read_at = |offset| {
        let mut record = [0; HeardNote::MAX_BYTES];
        file.read_exact_at(&mut record, offset).ok()?;
        Some((offset, HeardNote::decode(&record).ok()?))
    };
    (0..length).step_by(HeardNote::MAX_BYTES).filter_map(read_at).collect()
}
