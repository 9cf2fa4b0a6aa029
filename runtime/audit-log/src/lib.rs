//! The files in which a node keeps the audit log.
//!
//! Each file holds one [`Segment`] of the records, in any order and perhaps with gaps. A line is a checksum and a record
//! in JSON. One that is torn, damaged or another cluster's fails its checksum, and so is a gap like any other.

use std::collections::BTreeSet;
use std::fs::{self, File, OpenOptions};
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard};

use paddock_membership::AuditRecord;
use paddock_types::ClusterId;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

const RECORDS_PER_SEGMENT: u64 = 10_000;
/// How many segments are kept beside the one that is being filled.
const FULL_SEGMENTS: u64 = 25;
const PREFIX: &str = "audit-1.";

/// A run of consecutive record numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Segment(pub u64);

pub struct AuditFiles {
    folder: PathBuf,
    seed: u64,
    /// Its lock also keeps two threads from appending at once.
    unsynced: Mutex<BTreeSet<Segment>>,
}

impl Segment {
    pub fn of(number: u64) -> Self {
        Self(number.saturating_sub(1) / RECORDS_PER_SEGMENT)
    }

    /// The segments that nodes keep while `last` is the number of the last record, oldest first.
    pub fn kept(last: u64) -> impl DoubleEndedIterator<Item = Self> {
        let Self(newest) = Self::of(last);
        (newest.saturating_sub(FULL_SEGMENTS)..=newest).map(Self)
    }

    /// The numbers of this segment that are in use while `last` is the highest.
    pub fn numbers(self, last: u64) -> Range<u64> {
        let first = self.0 * RECORDS_PER_SEGMENT + 1;
        first..(first + RECORDS_PER_SEGMENT).min(last + 1)
    }
}

impl AuditFiles {
    pub fn new(folder: &Path, cluster: ClusterId) -> Self {
        let seed = xxh3_64(&cluster.0.to_le_bytes());
        Self { folder: folder.to_owned(), seed, unsynced: Mutex::default() }
    }

    /// The audit log's files in a data folder.
    pub fn paths_in(folder: &Path) -> impl Iterator<Item = PathBuf> + use<> {
        segments_in(folder).map(|(_, path)| path)
    }

    /// The records are durable only after [`Self::sync`].
    pub fn append(&self, records: &[AuditRecord]) -> io::Result<()> {
        let mut unsynced = self.lock();
        for records in records.chunk_by(|a, b| Segment::of(a.number) == Segment::of(b.number)) {
            let segment = Segment::of(records[0].number);
            let mut lines = Vec::new();
            for record in records {
                // The break comes first, so that a torn line does not take this one with it.
                let json = serde_json::to_string(record)?;
                write!(lines, "\n{:016x} {json}", xxh3_64_with_seed(json.as_bytes(), self.seed))?;
            }
            let mut file =
                OpenOptions::new().create(true).append(true).mode(0o600).open(self.path(segment))?;
            unsynced.insert(segment);
            file.write_all(&lines)?;
        }
        Ok(())
    }

    /// Makes all records durable, and deletes the segments that are too old to be [kept](Segment::kept).
    pub fn sync(&self) -> io::Result<()> {
        let unsynced = std::mem::take(&mut *self.lock());
        let Some(newest) = unsynced.last() else { return Ok(()) };
        for (segment, path) in segments_in(&self.folder) {
            if segment.0.saturating_add(FULL_SEGMENTS) < newest.0 {
                fs::remove_file(path)?;
            } else if unsynced.contains(&segment) {
                File::open(path)?.sync_all()?;
            }
        }
        File::open(&self.folder)?.sync_all()
    }

    /// The segment's intact records, in the order in which they were appended. A file that cannot be read has none.
    pub fn read(&self, segment: Segment) -> Vec<AuditRecord> {
        let parse = |line: &[u8]| {
            let (checksum, json) = str::from_utf8(line).ok()?.split_once(' ')?;
            let checksum = u64::from_str_radix(checksum, 16).ok()?;
            (checksum == xxh3_64_with_seed(json.as_bytes(), self.seed))
                .then(|| serde_json::from_str(json).ok())?
        };
        fs::read(self.path(segment))
            .unwrap_or_default()
            .split(|&byte| byte == b'\n')
            .filter_map(parse)
            .collect()
    }

    fn path(&self, segment: Segment) -> PathBuf {
        self.folder.join(format!("{PREFIX}{}", segment.0))
    }

    fn lock(&self) -> MutexGuard<'_, BTreeSet<Segment>> {
        self.unsynced.lock().expect("a panic ends the process")
    }
}

fn segments_in(folder: &Path) -> impl Iterator<Item = (Segment, PathBuf)> + use<> {
    fs::read_dir(folder).into_iter().flatten().flatten().filter_map(|entry| {
        Some((Segment(entry.file_name().to_str()?.strip_prefix(PREFIX)?.parse().ok()?), entry.path()))
    })
}

#[cfg(test)]
mod tests {
    use paddock_types::Generation;

    use super::*;

    fn record(number: u64) -> AuditRecord {
        let command = format!("disk create line\nbreak-{number} 4096");
        AuditRecord {
            number,
            logged: Generation(number),
            time: 1,
            who: "admin ada".into(),
            command,
            refusal: None,
        }
    }

    #[test]
    fn a_torn_or_damaged_line_costs_only_its_own_record() {
        let folder = tempfile::tempdir().unwrap();
        let files = AuditFiles::new(folder.path(), ClusterId(1));
        files.append(&[1, 2, 3].map(record)).unwrap();
        let text = fs::read_to_string(files.path(Segment(0))).unwrap().replace("break-1", "break-7");
        fs::write(files.path(Segment(0)), &text[..text.len() - 9]).unwrap();

        files.append(&[record(4)]).unwrap();

        assert_eq!(files.read(Segment(0)), [2, 4].map(record));
        assert_eq!(AuditFiles::new(folder.path(), ClusterId(2)).read(Segment(0)), []);
    }

    #[test]
    fn exactly_the_kept_segments_stay() {
        let folder = tempfile::tempdir().unwrap();
        let files = AuditFiles::new(folder.path(), ClusterId(1));
        let last = 27 * RECORDS_PER_SEGMENT + 1;
        files.append(&Vec::from_iter((1..=last).step_by(5_000).map(record))).unwrap();

        files.sync().unwrap();

        let left = BTreeSet::from_iter(segments_in(folder.path()).map(|(segment, _)| segment));
        assert_eq!(left, Segment::kept(last).collect());
        assert_eq!(Segment::kept(last).flat_map(|it| it.numbers(last)).count(), 250_001);
    }
}
