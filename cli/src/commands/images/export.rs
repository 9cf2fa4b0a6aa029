//! `paddock disk export`: raw images, full backups and diffs.
//!
//! A diff names its base by the checksum of its contents. Each export records that of its own snapshot in the cluster, so
//! the next diff reads only the blocks that have changed: the new ones to copy them, and the old ones to take them out of
//! the checksum.

use std::io::{self, BufWriter, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::thread;

use paddock_admin_types::{Disk, Kind, Problem, Snapshot};
use paddock_backup::settings_of;
use paddock_diff::{Check, Checksum, Diff, Full, Header, Record, Writer};
use paddock_nbd_client::{self as nbd, Map};

use super::files::{Output, file_error};
use super::{Copier, check_still_open, checksum_of_ranges, copy, snapshot_of};
use crate::commands::snapshots::{SnapshotName, await_reconciliation};
use crate::context::Outcome;

/// Gathers small runs into one write.
const BUFFER_BYTES: usize = 64 << 10;

#[derive(Default, clap::Args)]
pub(crate) struct ExportOptions {
    /// An earlier snapshot of the same disk
    #[arg(long, value_name = "SNAPSHOT")]
    pub(super) since: Option<String>,
    // Off by default, because a broken-into writer can make such a snapshot read in two ways. It spares the wait
    // for the comparison. Use it on the writer's host, if that is trusted and the backup cannot wait. The gain
    // was not measured. See journal/bugs/unreconciled-snapshot-reads-two-ways.md.
    /// Do not wait until the snapshot's replicas have been compared. Run this on the host that wrote it
    #[arg(long)]
    unreconciled: bool,
    // Off by default, because whoever names a file so expects that format, and finds out only at the restore; and because a
    // raw image in a pipe has neither holes nor checksums. Other programs can read it. Use it for those, or if the name is
    // fixed. The gain was not measured. See journal/bugs/copies-succeed-with-the-wrong-bytes.md.
    /// Write a raw image to a pipe too, or a file whose name promises another format
    #[arg(long)]
    pub(super) raw: bool,
    // Off by default, because whoever gets the image would take it for a sound one. It lets other programs check the disk.
    // Use it for that. See journal/binding-marks.md.
    /// Write a raw image of a disk that may have lost data, although only a backup or a diff can carry that mark
    #[arg(long)]
    unmarked: bool,
}

/// The two snapshots of a diff.
pub(super) struct OpenDiff {
    name: SnapshotName,
    source: nbd::Client,
    base: nbd::Client,
    pub(super) from: Snapshot,
    pub(super) to: Snapshot,
    pub(super) header: Diff,
}

/// Each of these returns the bytes of data that it copied.
impl Copier<'_> {
    pub(super) fn export(&self, name: &str, output: Output, options: &ExportOptions) -> Outcome<u64> {
        let bytes = output.writing_back(|| match &options.since {
            Some(since) => self.export_diff(name, since, &output, options),
            None => self.export_whole(name, &output, options),
        })?;
        let failed = file_error(output.path);
        output.finish().map(|()| bytes).map_err(failed)
    }

    fn export_whole(&self, name: &str, output: &Output, options: &ExportOptions) -> Outcome<u64> {
        let (mut source, disk, snapshot) = match name.parse::<SnapshotName>() {
            Ok(name) => {
                let (source, disk) = self.open_snapshot(&name, options)?;
                let snapshot = snapshot_of(&disk, &name.snapshot).cloned();
                (source, disk, snapshot)
            }
            Err(_) => {
                self.await_unused(name, &format!("paddock disk snapshot {name} SNAPSHOT, and export that"))?;
                (self.open(name)?, self.admin.disk(name)?, None)
            }
        };
        let is_marked = may_have_lost_data(&disk, snapshot.as_ref());
        if is_marked && !options.unmarked && (options.raw || !output.is_pipe()) {
            return Err(Problem::new(
                Kind::Unsafe,
                "may_have_lost_data",
                format!("{name} may have lost data"),
            )
            .because("a raw image cannot carry that mark, and would pass for a sound one")
            .next("export it to a pipe as a full backup, which can; or add --unmarked"));
        }
        let (mut checksum, failed) = (Checksum::default(), file_error(output.path));
        let bytes = if !output.is_pipe() {
            output.file.set_len(source.export().size).map_err(failed)?;
            self.copy_data(name, &mut source, &mut checksum, |run| match *run {
                Record::Data { offset, data } => output.file.write_all_at(data, offset).map_err(failed),
                _ => Ok(()),
            })?
        } else if options.raw {
            self.write_dense_image(name, &mut source, &mut checksum, output)?
        } else {
            let header = full_header(&disk, snapshot.as_ref(), source.export().size, is_marked);
            let pipe = BufWriter::with_capacity(BUFFER_BYTES, &output.file);
            self.write_full(name, &mut source, header, &mut checksum, (pipe, output.path))?
        };
        if let Some(snapshot) = &snapshot {
            self.note_checksum(&disk.name, snapshot, checksum);
        }
        Ok(bytes)
    }

    pub(super) fn write_full(
        &self,
        name: &str,
        source: &mut nbd::Client,
        header: Full,
        checksum: &mut Checksum,
        (output, path): (impl Write, &Path),
    ) -> Outcome<u64> {
        let failed = file_error(path);
        let mut backup = Writer::new(output, Header::Full(header)).map_err(failed)?;
        let bytes = self.copy_data(name, source, checksum, |run| match run {
            Record::Zeroes { .. } => Ok(()),
            _ => backup.push(run).map_err(failed),
        })?;
        backup.finish().map(|()| bytes).map_err(failed)
    }

    /// Writes the holes as zeroes.
    fn write_dense_image(
        &self,
        name: &str,
        source: &mut nbd::Client,
        checksum: &mut Checksum,
        output: &Output,
    ) -> Outcome<u64> {
        let (failed, mut pipe, mut end) =
            (file_error(output.path), BufWriter::with_capacity(BUFFER_BYTES, &output.file), 0);
        let mut write_at = |offset: u64, data: &[u8]| {
            io::copy(&mut io::Read::take(io::repeat(0), offset - end), &mut pipe).map_err(failed)?;
            end = offset + data.len() as u64;
            pipe.write_all(data).map_err(failed)
        };
        let bytes = self.copy_data(name, source, checksum, |run| match *run {
            Record::Data { offset, data } => write_at(offset, data),
            _ => Ok(()),
        })?;
        write_at(source.export().size, &[])?;
        pipe.flush().map(|()| bytes).map_err(failed)
    }

    fn export_diff(&self, name: &str, since: &str, output: &Output, options: &ExportOptions) -> Outcome<u64> {
        let parsed = name.parse::<SnapshotName>().map_err(|_| {
            Problem::new(
                Kind::Invalid,
                "bad_name",
                format!("a diff ends at a snapshot, and {name} is a disk"),
            )
            .next(format!("paddock disk snapshot {name} SNAPSHOT, and export {name}@SNAPSHOT"))
        })?;
        let since = since.strip_prefix(&format!("{}@", parsed.disk)).unwrap_or(since);
        let diff = self.open_diff(parsed.clone(), since, options)?;
        let (derives, file) =
            (diff.to.checksum.is_none(), BufWriter::with_capacity(BUFFER_BYTES, &output.file));
        self.write_changes(diff, derives, (file, output.path)).map(|(bytes, _)| bytes)
    }

    pub(super) fn open_diff(
        &self,
        name: SnapshotName,
        since: &str,
        options: &ExportOptions,
    ) -> Outcome<OpenDiff> {
        let mut base =
            self.open_existing(&SnapshotName { disk: name.disk.clone(), snapshot: since.to_owned() })?;
        let (mut source, disk) = self.open_snapshot(&name, options)?;
        // The gateway refuses this if the one snapshot does not lie beneath the other.
        self.map_some(&name.to_string(), Map::ChangedSince(since), &mut (0..0))?;
        check_still_open(&mut source).and_then(|()| check_still_open(&mut base))?;
        let (from, to) =
            snapshot_of(&disk, since).zip(snapshot_of(&disk, &name.snapshot)).ok_or_else(|| {
                Problem::new(
                    Kind::Conflict,
                    "copy_lost_disk",
                    format!("{name} or {since} was removed during the export"),
                )
            })?;
        let header = Diff {
            source: disk.name.clone(),
            from: from.name.clone(),
            to: to.name.clone(),
            size: to.size,
            check: Check::Whole,
            checksum: self.checksum_of(&disk.name, from, &mut base)?,
            may_have_lost_data: may_have_lost_data(&disk, Some(to)),
        };
        Ok(OpenDiff { name, source, base, from: from.clone(), to: to.clone(), header })
    }

    /// If it `derives` the later snapshot's checksum, it also records and returns that.
    pub(super) fn write_changes(
        &self,
        OpenDiff { name, mut source, mut base, from, to, header }: OpenDiff,
        derives: bool,
        (output, path): (impl Write, &Path),
    ) -> Outcome<(u64, Option<Checksum>)> {
        // A connection is of no use after a failed read, and `base` must stay so. The diff is whole even if a block that it
        // replaces can no longer be read.
        let derives = derives && Checksum::survives_growth(from.size, to.size);
        let reader = derives.then(|| self.open(&format!("{}@{}", name.disk, from.name))).transpose()?;
        let (mut old, mut new) = (reader.map(|reader| (reader, header.checksum)), Checksum::default());
        let (name, failed, mut rest, mut bytes) = (name.to_string(), file_error(path), 0..to.size, 0);
        let bar = self.progress(format!("reading the changes of {name}"));
        let mut backup = Writer::new(output, Header::Diff(header.clone())).map_err(failed)?;
        while !rest.is_empty() {
            let ranges = self.map_some(&name, Map::ChangedSince(&from.name), &mut rest)?;
            check_still_open(&mut source).and_then(|()| check_still_open(&mut base))?;
            // It is not joined if the export fails, which would otherwise have to wait for it.
            let subtracting = old.map(|(mut reader, sum)| {
                let ranges = ranges.clone();
                thread::spawn(move || {
                    let replaced = checksum_of_ranges(&mut reader, &ranges).ok()?;
                    Some((reader, sum.replacing(replaced, Checksum::default())))
                })
            });
            bytes += copy(&mut source, &ranges, &mut new, &bar, |run| backup.push(run).map_err(failed))?;
            old = subtracting.and_then(|thread| thread.join().expect("a panic ends the process"));
        }
        backup.finish().map_err(failed)?;
        let checksum = old.map(|(_, unchanged)| unchanged.replacing(Checksum::default(), new));
        if let Some(checksum) = checksum {
            self.note_checksum(&header.source, &to, checksum);
        }
        Ok((bytes, checksum))
    }

    /// Opens the snapshot, waits until it is reconciled, and looks its disk up. The open comes first, since a
    /// loss that is accepted during the wait cuts off only those who have the snapshot open. So call
    /// [`check_still_open`] before relying on the rest.
    pub(super) fn open_snapshot(
        &self,
        name: &SnapshotName,
        options: &ExportOptions,
    ) -> Outcome<(nbd::Client, Disk)> {
        let (source, disk) = (self.open_existing(name)?, self.admin.disk(&name.disk)?);
        let snapshot = snapshot_of(&disk, &name.snapshot).ok_or_else(|| {
            Problem::new(Kind::NotFound, "no_such_snapshot", format!("there is no snapshot {name}"))
        })?;
        if !options.unreconciled && !snapshot.reconciled {
            await_reconciliation(self.admin, name)?;
        }
        Ok((source, disk))
    }

    /// For a disk that does not exist, the admin API says more than a refused open.
    fn open_existing(&self, name: &SnapshotName) -> Outcome<nbd::Client> {
        self.open(&name.to_string()).map_err(|refusal| self.admin.disk(&name.disk).err().unwrap_or(refusal))
    }
}

/// Whether a copy of the disk, or of this snapshot of it, must carry the mark. The disk must have been looked up after the
/// export was opened, since an accepted loss cuts off only those who have it open.
pub(super) fn may_have_lost_data(disk: &Disk, snapshot: Option<&Snapshot>) -> bool {
    disk.may_have_lost_data || snapshot.is_some_and(|it| it.may_have_lost_data)
}

pub(super) fn full_header(
    disk: &Disk,
    snapshot: Option<&Snapshot>,
    size: u64,
    may_have_lost_data: bool,
) -> Full {
    let (snapshot, settings) = (snapshot.map(|it| it.name.clone()), Some(settings_of(disk)));
    Full { source: disk.name.clone(), snapshot, size, settings, may_have_lost_data }
}
