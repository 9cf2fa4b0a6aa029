//! Incremental backups: making a diff between two snapshots, and applying it to a copy.
//!
//! A diff is applied only to a disk whose contents match the digest of the snapshot that it was made from.

use std::fs::File;
use std::io::{BufReader, BufWriter, Seek};
use std::ops::Range;
use std::path::Path;

use paddock_admin_types::{Kind, Problem};
use paddock_diff::{self as diff, Check, Header, Record};
use paddock_nbd_client::{Client, Map};
use xxhash_rust::xxh3::xxh3_128_with_seed;

use super::{
    Copier, HOLE_BYTES, bad_diff, check_still_open, copy, create, file_error, nbd_error, open_input,
};
use crate::commands::snapshots::{SnapshotName, await_snapshot};
use crate::context::{Outcome, progress_bar};

/// `export_diff` and `apply` return the bytes of data that they copied.
impl Copier<'_> {
    pub(super) fn export_diff(
        &self,
        name: &str,
        is_unreconciled: bool,
        since: &str,
        check: Check,
        path: &Path,
    ) -> Outcome<u64> {
        let to = name.parse::<SnapshotName>().map_err(|_| {
            Problem::new(
                Kind::Invalid,
                "bad_name",
                format!("a diff ends at a snapshot, and {name} is a disk"),
            )
            .next(format!("paddock disk snapshot {name} SNAPSHOT, and export {name}@SNAPSHOT"))
        })?;
        let since = since.strip_prefix(&format!("{}@", to.disk)).unwrap_or(since);
        let base_name = format!("{}@{since}", to.disk);
        let (mut disk, mut base) = (self.open_source(name, is_unreconciled)?, self.open(&base_name)?);
        let size = disk.export().size;
        let ranges = self.map(name, Map::ChangedSince(since), size)?;
        let digest = self.digest(&base_name, &mut base, check, &ranges)?;
        check_still_open(&mut disk)?;
        let header = Header { source: to.disk, from: since.to_owned(), to: to.snapshot, size, check, digest };
        create(path, |file| {
            let mut diff = diff::Writer::new(BufWriter::new(file), header).map_err(file_error(path))?;
            let write = |offset, data: &[u8], zero| {
                let length = data.len().try_into().expect("at most a piece");
                diff.push(&if zero {
                    Record::Zeroes { offset, length }
                } else {
                    Record::Data { offset, data }
                })
                .map_err(file_error(path))
            };
            let bytes = copy(&ranges, |offset, length| disk.read(offset, length).map_err(nbd_error), write)?;
            diff.finish().map(|()| bytes).map_err(file_error(path))
        })
    }

    /// Reads the file twice. The first reading checks all of it, so that a damaged diff changes nothing.
    pub(super) fn apply(&self, path: &Path, name: &str) -> Outcome<u64> {
        // The file is opened once, because another could take its name between the readings.
        let mut file = open_input(path)?;
        let mut changes = Vec::<Range<u64>>::new();
        let mut diff = diff::Reader::new(BufReader::new(&file)).map_err(bad_diff)?;
        while let Some(change) = diff.next_change().map_err(bad_diff)? {
            changes.push(change.range());
        }
        let (header, fingerprint) = (diff.header().clone(), diff.fingerprint());
        file.rewind().map_err(file_error(path))?;

        self.await_unused(name, "stop its VM first")?;
        let mut held = self.open(name)?;
        self.check_base(name, &mut held, &header, &changes)?;
        self.admin.begin_apply(name, self.id.0, header.size)?;
        let advise = |problem: Problem| {
            let from = &header.from;
            problem.next(format!(
                "if {name} is unfinished: paddock disk roll-back {name}@{from}, and apply again"
            ))
        };
        // A connection keeps the size that it was opened with, and the disk may have grown.
        let mut disk = self.open(name).map_err(advise)?;
        check_still_open(&mut held).map_err(advise)?;
        drop(held);
        let bytes = write_changes(&file, changes.len(), fingerprint, &mut disk).map_err(advise)?;
        let finishing = self.admin.finish_apply(name, self.id.0, &header.to).map_err(advise)?;
        let snapshot = SnapshotName { disk: name.to_owned(), snapshot: header.to.clone() };
        await_snapshot(self.admin, finishing, &snapshot).map(|()| bytes).map_err(advise)
    }

    /// Checks that the disk is unchanged since the diff's first snapshot, and has the same data there.
    fn check_base(&self, name: &str, held: &mut Client, header: &Header, changes: &[Range<u64>]) -> Outcome {
        let (disk, Header { source, from, to, .. }) = (self.admin.disk(name)?, header);
        let conflict = |code, message: String| Problem::new(Kind::Conflict, code, message);
        if disk.snapshots.iter().all(|snapshot| snapshot.name != *from) {
            return Err(conflict(
                "no_base",
                format!("the diff starts from {from}, and {name} has no such snapshot"),
            )
            .next(format!("if it is a copy of {source}@{from}: paddock disk snapshot {name} {from}")));
        }
        // After a gateway's crash, a read may write a block again under a new stamp (the unclean-disk rule).
        // Such a block is listed as changed although its bytes are the same, so the bytes are compared.
        let base_name = format!("{name}@{from}");
        let mut base = self.open(&base_name)?;
        let suspects = self.map(name, Map::ChangedSince(from), held.export().size)?;
        let digest = |name: &str, export| self.digest(name, export, Check::Replaced, &suspects);
        if !suspects.is_empty() && digest(name, held)? != digest(&base_name, &mut base)? {
            return Err(conflict("changed", format!("{name} has been written since {from}"))
                .next(format!("paddock disk roll-back {name}@{from}")));
        }
        if disk.snapshots.iter().any(|snapshot| snapshot.name == *to) {
            return Err(conflict("snapshot_exists", format!("{name}@{to} already exists"))
                .next(format!("paddock disk remove {name}@{to}")));
        }
        if self.digest(&base_name, &mut base, header.check, changes)? != header.digest {
            return Err(conflict("other_base", format!("{name}@{from} is not what the diff was made from"))
                .next(format!("apply it to a copy of {source}@{from}")));
        }
        Ok(())
    }

    /// The sum of a hash of each block that is not all zeroes, seeded with its offset. So it does not depend
    /// on how the ranges are cut, or on whether zeroes are stored or are holes.
    fn digest(&self, name: &str, disk: &mut Client, check: Check, changes: &[Range<u64>]) -> Outcome<u128> {
        let size = disk.export().size;
        let ranges = match check {
            Check::Whole => self.map(name, Map::Data, size)?,
            Check::Replaced => {
                changes.iter().map(|range| range.start.min(size)..range.end.min(size)).collect()
            }
        };
        let mut sum = 0_u128;
        let add = |start, data: &[u8], zero: bool| {
            if zero {
                return Ok(());
            }
            for (block, offset) in data.chunks(HOLE_BYTES).zip((start..).step_by(HOLE_BYTES)) {
                sum = sum.wrapping_add(xxh3_128_with_seed(block, offset));
            }
            Ok(())
        };
        copy(&ranges, |offset, length| disk.read(offset, length).map_err(nbd_error), add)?;
        check_still_open(disk).map(|()| sum)
    }
}

/// Writes a diff's `count` changes to the disk, and returns the bytes of data among them. Fails in the end if the file
/// is no longer the one with this `fingerprint`.
fn write_changes(file: &File, count: usize, fingerprint: u64, disk: &mut Client) -> Outcome<u64> {
    let (bar, mut bytes) = (progress_bar(count as u64), 0);
    let mut diff = diff::Reader::new(BufReader::new(file)).map_err(bad_diff)?;
    while let Some(change) = diff.next_change().map_err(bad_diff)? {
        bar.inc(1);
        match change {
            Record::Data { offset, data } => {
                disk.write(offset, data).map_err(nbd_error)?;
                bytes += data.len() as u64;
            }
            Record::Zeroes { offset, length } => disk.zero(offset, length).map_err(nbd_error)?,
            Record::Header(_) | Record::End => unreachable!("only changes are handed over"),
        }
    }
    if diff.fingerprint() != fingerprint {
        return Err(Problem::new(Kind::Invalid, "bad_diff", "the diff's file was overwritten meanwhile"));
    }
    Ok(bytes)
}
