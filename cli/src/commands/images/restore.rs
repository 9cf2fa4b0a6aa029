//! `paddock disk import` and `apply`.
//!
//! Both write as they read, into a disk that is unfinished until the input has turned out to be whole. Otherwise the copy
//! is undone: by this command, or by the cluster if the command is killed.

use std::io::{self, BufReader, BufWriter, ErrorKind, Read, Seek};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::slice;

use paddock_admin_types::{Disk, Kind, NewDiff, NewImport, Problem, Snapshot};
use paddock_diff::{Changes, Check, Checksum, Diff, DiffError, Header, Reader, Record, Writer, rbd};
use paddock_membership::Refusal;
use paddock_nbd_client::{self as nbd, BULK_REQUEST_BYTES, Map, Uri};
use paddock_types::BLOCK_BYTES;
use ring::digest::{Context, SHA256};

use super::damage::{Sha256, check_headers, cut_short};
use super::files::{Input, Spool, file_error};
use super::formats::{Format, SIGNATURE_BYTES};
use super::lengths::stated_length;
use super::{
    Copier, ImportOptions, check_still_open, checksum_of_ranges, data_bytes, in_sectors, interrupt,
    nbd_error, recorded_checksum, runs, snapshot_of,
};
use crate::commands::snapshots::{SnapshotName, await_snapshot};
use crate::context::{Outcome, Progress, progress_bar, spinner};

const HASHED_AT_ONCE: u32 = 1 << 20;
const MAX_SNAPSHOTS: usize = paddock_membership::Disk::MAX_SNAPSHOTS;

/// What a backup has written to its disk.
#[derive(Default)]
pub(super) struct Written {
    /// Only a diff's, since a full backup may have too many to keep.
    ranges: Vec<Range<u64>>,
    pub(super) checksum: Checksum,
    pub(super) data_bytes: u64,
}

/// The snapshot to which a diff is applied.
pub(super) struct Base {
    pub(super) snapshot: Snapshot,
    export: nbd::Client,
    checksum: Option<Checksum>,
}

/// The disk that an import has made, and the bytes of data in it.
pub(super) struct Imported {
    pub(super) id: u64,
    pub(super) bytes: u64,
    /// Whether a checksum has shown that the disk is what its source was.
    pub(super) is_verified: bool,
}

impl Copier<'_> {
    pub(super) fn import(&self, input: &Input, name: &str, wanted: &ImportOptions) -> Outcome<Imported> {
        let &ImportOptions { raw: is_raw, backup: is_backup, size, sha256 } = wanted;
        let (failed, head) = (file_error(input.path), input.read_head(SIGNATURE_BYTES)?);
        let mut tail = vec![0; input.length.map_or(0, |_| head.len())];
        input
            .file
            .read_exact_at(&mut tail, input.length.unwrap_or(0).saturating_sub(head.len() as u64))
            .map_err(failed)?;
        let stream = BufReader::new(head.as_slice().chain(input));
        // A backup chooses its disk's size and settings, and a guest can fill its disk with the bytes of one.
        let check_is_no_image = || {
            if is_backup || !paddock_diff::is_whole_sectors(input.length_so_far()) {
                return Ok(());
            }
            Err(may_be_image(input))
        };
        let format = Format::of(&head, &tail).filter(|_| !is_raw);
        let is_self_describing = matches!(format, Some(Format::Full | Format::RbdDiff | Format::RbdImage));
        if is_self_describing && input.length.is_some() {
            check_is_no_image()?;
        }
        match format {
            _ if head.is_empty() => {
                Err(Problem::new(Kind::Invalid, "file", format!("{} is empty", input.path.display())))
            }
            None if is_backup => Err(bad_backup(DiffError::Foreign)),
            None => {
                if !is_raw {
                    check_before_copying(input, &head, wanted)?;
                }
                self.check_file(input, sha256)?;
                let imported = self.import_image(input, stream, name, wanted)?;
                Ok(Imported { is_verified: sha256.is_some(), ..imported })
            }
            Some(Format::Full) if sha256.is_some() && input.length.is_none() => {
                Err(Problem::new(Kind::Invalid, "own_checksums", "--sha256 is not for a backup in a pipe")
                    .because("a backup has checksums of its own, which are always verified")
                    .next("leave out --sha256"))
            }
            Some(Format::RbdDiff | Format::RbdImage) if sha256.is_some() && input.length.is_none() => {
                Err(Problem::new(Kind::Invalid, "file", "--sha256 needs an export of rbd in a file"))
            }
            Some(Format::RbdDiff | Format::RbdImage) if size.is_some() => Err(Problem::new(
                Kind::Invalid,
                "wrong_size",
                "this export of rbd states its own size",
            )
            .next(
                "leave out --size, and run paddock disk grow afterwards; if this is a raw image, add --raw",
            )),
            Some(format @ (Format::RbdDiff | Format::RbdImage)) => {
                self.check_file(input, sha256)?;
                input.catch_signals()?;
                let imported = if format == Format::RbdDiff {
                    self.import_rbd_diff(input, stream, name, check_is_no_image)?
                } else {
                    self.import_rbd_image(input, stream, name, check_is_no_image)?
                };
                Ok(Imported { is_verified: sha256.is_some(), ..imported })
            }
            Some(Format::Full) => {
                self.check_file(input, sha256)?;
                let mut backup = Reader::new(stream).map_err(bad_backup)?;
                input.catch_signals()?;
                self.import_backup(&mut backup, name, size, check_is_no_image)
            }
            Some(format) => {
                let uri = Uri::unix(&self.socket, self.in_this_cluster(name)).to_string();
                let path = if input.path.is_file() { input.path.to_string_lossy() } else { "FILE".into() };
                let (what, next) =
                    format.explain(&shell_words::quote(&path), &shell_words::quote(name), &uri);
                Err(Problem::new(
                    Kind::Invalid,
                    "not_raw",
                    format!("{} is no raw image", input.path.display()),
                )
                .because(format!("it is {what}; if it only looks so, add --raw"))
                .next(next))
            }
        }
    }

    /// A file is hashed before any disk is made, and a pipe as it is copied.
    fn check_file(&self, input: &Input, sha256: Option<Sha256>) -> Outcome {
        let (Some(sha256), Some(length)) = (sha256, input.length) else { return Ok(()) };
        let (mut hashed, _progress) = (Context::new(&SHA256), spinner("computing the checksum"));
        for offset in (0..length).step_by(HASHED_AT_ONCE as usize) {
            let bytes = (length - offset).try_into().unwrap_or(u32::MAX).min(HASHED_AT_ONCE);
            hashed.update(&input.read_at(offset, bytes)?);
        }
        input.check_unchanged().and(sha256.check(input.path, hashed))
    }

    fn import_image(
        &self,
        input: &Input,
        mut stream: impl Read,
        name: &str,
        wanted: &ImportOptions,
    ) -> Outcome<Imported> {
        let &ImportOptions { raw, size, sha256, .. } = wanted;
        let path = input.path.display();
        let Some(size) = size.or(input.length) else {
            return Err(Problem::new(
                Kind::Invalid,
                "no_size",
                format!("{path} is no backup, and has no length"),
            )
            .because("nothing would show that a raw image in a pipe was cut short")
            .next("if it is a raw image, add --size with its exact length"));
        };
        let wrong_size =
            |how| Problem::new(Kind::Invalid, "wrong_size", format!("{path} is {how} than {size} bytes"));
        if let Some(length) = input.length.filter(|&length| length != size) {
            return Err(wrong_size(if length < size { "shorter" } else { "longer" }));
        }
        let failed = |error: io::Error| match error.kind() {
            ErrorKind::UnexpectedEof => wrong_size("shorter"),
            _ => file_error(input.path)(error),
        };
        input.catch_signals()?;
        self.fill_new_disk(name, &self.new_image(size), |disk, _| {
            let mut hashed = sha256.map(|_| Context::new(&SHA256));
            let written = if input.length.is_some() {
                write_image(disk, &input.data(size), |offset, piece| {
                    input.file.read_exact_at(piece, offset).map_err(failed)
                })
            } else {
                write_image(disk, slice::from_ref(&(0..size)), |_, piece| {
                    stream.read_exact(piece).map_err(failed)?;
                    if let Some(hashed) = &mut hashed {
                        hashed.update(piece);
                    }
                    Ok(())
                })
            };
            // A change comes first, since it explains a read or a write past the end.
            let bytes = input.check_unchanged().and(written)?;
            if input.length.is_none() {
                if stream.read(&mut [0]).map_err(failed)? > 0 {
                    return Err(wrong_size("longer"));
                }
                sha256.zip(hashed).map_or(Ok(()), |(sha256, hashed)| sha256.check(input.path, hashed))?;
                if !raw {
                    check_headers(input.path, size, wanted, |offset, length| {
                        disk.read(offset, length).map_err(nbd_error)
                    })?;
                }
            }
            self.admin.finish_import(name, self.id.0).map(|()| bytes)
        })
    }

    /// `check_end` is called once the whole backup has been read, and before the disk is finished.
    pub(super) fn import_backup(
        &self,
        backup: &mut dyn Changes,
        name: &str,
        size: Option<u64>,
        check_end: impl FnOnce() -> Outcome,
    ) -> Outcome<Imported> {
        if size.is_some_and(|size| size != backup.header().size()) {
            let message = format!("the backup is of a disk of {} bytes", backup.header().size());
            return Err(Problem::new(Kind::Invalid, "wrong_size", message).next(
                "leave out --size, and run paddock disk grow afterwards; if this is a raw image, add --raw",
            ));
        }
        let restored = self.settings_to_restore(backup.header())?;
        let imported =
            self.fill_new_disk(name, &restored.new_disk(backup.header().size()), |disk, listed| {
                restored.before_writing(self.admin, listed)?;
                self.pass_on_mark(name, backup.header())?;
                let written = write_backup(disk, backup, &self.progress(format!("restoring {name}")))?;
                check_end()?;
                restored.before_finishing(self.admin, listed)?;
                match backup.header().snapshot() {
                    Some(snapshot) => {
                        self.finish_with_snapshot(name, snapshot, disk, Some(written.checksum))?
                    }
                    None => self.admin.finish_import(name, self.id.0)?,
                }
                Ok(written.data_bytes)
            })?;
        restored.after_finishing(self.admin, name, imported.id);
        Ok(imported)
    }

    /// Marks the unfinished disk, if its backup has the mark.
    pub(super) fn pass_on_mark(&self, name: &str, header: &Header) -> Outcome {
        if header.may_have_lost_data() {
            self.admin.mark_copy(name, self.id.0)?;
            remark!(
                "{name} is marked, since its source may have lost data\n  \
                 once you have checked it: paddock disk acknowledge-loss {name}"
            );
        }
        Ok(())
    }

    /// The disk for an image, which has no settings of its own.
    pub(super) fn new_image(&self, size: u64) -> NewImport {
        NewImport {
            size: in_sectors(size),
            labels: self.labels.clone().into(),
            private: false,
            pool: self.pool.clone(),
        }
    }

    /// Creates an unfinished disk, and has `fill` write and finish it. Removes it if that fails.
    pub(super) fn fill_new_disk(
        &self,
        name: &str,
        new: &NewImport,
        fill: impl FnOnce(&mut nbd::Client, &Disk) -> Outcome<u64>,
    ) -> Outcome<Imported> {
        // An import that was killed a moment ago may still have the name.
        if self.admin.disk(name).is_ok_and(|disk| disk.unfinished.is_some()) {
            _ = self.await_unused(name, "");
        }
        let new = self.admin.begin_import(name, self.id.0, new)?;
        let filled = self.open(name).and_then(|mut disk| {
            // The name may have gone to another disk before the open.
            let listed = self.admin.disk(name)?;
            if listed.unfinished.as_ref().is_none_or(|unfinished| unfinished.copy != self.id.0) {
                let message = format!("{name} was replaced during the import");
                return Err(Problem::new(Kind::Conflict, "copy_lost_disk", message));
            }
            fill(&mut disk, &listed)
        });
        if filled.is_err() {
            _ = self.admin.abandon_import(name, self.id.0);
        }
        filled.map(|bytes| Imported { id: new.id, bytes, is_verified: true })
    }

    /// Returns the bytes of data that it copied, and whether checksums have shown that the diff is sound and fits.
    pub(super) fn apply(&self, input: &Input, name: &str, force: bool) -> Outcome<(u64, bool)> {
        let head = input.read_head(rbd::IMAGE_SIGNATURE.len())?;
        let stream = BufReader::new(head.as_slice().chain(&input.file));
        match Format::of(&head, &[]) {
            Some(Format::RbdDiff) => {
                self.apply_rbd_diff(input, stream, name, force).map(|bytes| (bytes, false))
            }
            Some(Format::RbdImage) => Err(no_diff(input)),
            _ => self.apply_diff(input, Box::new(stream), name, force).map(|bytes| (bytes, true)),
        }
    }

    fn apply_diff<'a>(
        &self,
        input: &'a Input,
        mut stream: Box<dyn Read + 'a>,
        name: &str,
        force: bool,
    ) -> Outcome<u64> {
        // A file is checked first, so that a damaged one does not even grow the disk.
        if input.length.is_some() {
            let (_, mut backup) = read_diff(input, stream)?;
            while backup.next_change().map_err(bad_backup)?.is_some() {}
            (&input.file).rewind().map_err(file_error(input.path))?;
            stream = Box::new(BufReader::new(&input.file));
        }
        let (diff, mut backup) = read_diff(input, stream)?;
        if diff.check == Check::Replaced && !force {
            let Diff { source, from, .. } = &diff;
            return Err(Problem::new(Kind::Unsafe, "unchecked_base", format!("the diff may not fit {name}"))
                .because("it was exported with --quick, and has no checksum of its whole base")
                .next(format!("if {name}@{from} is certainly a copy of {source}@{from}, add --force")));
        }
        let mut held = self.hold(name)?;
        let base = self.check_base(name, &mut held, &diff)?;
        if input.length.is_none() && diff.size > held.export().size {
            backup = spool(backup, name)?;
        }
        input.catch_signals()?;
        let new = NewDiff { size: diff.size, base: Some(base.snapshot.id), for_standby: false };
        self.while_applying(name, &new, || self.write_diff(name, held, base, &diff, &mut backup))
    }

    /// Opens a disk that is to be changed.
    pub(super) fn hold(&self, name: &str) -> Outcome<nbd::Client> {
        self.await_unused(name, "stop its VM first")?;
        self.open(name).map_err(|problem| self.explain_privacy(name, problem))
    }

    /// Marks the disk as unfinished, and has `write` change and finish it. Rolls it back if that fails.
    pub(super) fn while_applying(
        &self,
        name: &str,
        new: &NewDiff,
        write: impl FnOnce() -> Outcome<u64>,
    ) -> Outcome<u64> {
        self.admin.begin_apply(name, self.id.0, new)?;
        let applied = write();
        if applied.is_err() {
            _ = self.admin.abandon_apply(name, self.id.0);
        }
        applied
    }

    /// Checks that the disk is unchanged since its copy of `source@from`, and has no snapshot `to` yet. Opens the former.
    pub(super) fn unchanged_base(
        &self,
        name: &str,
        held: &mut nbd::Client,
        (source, from): (&str, &str),
        to: Option<&str>,
    ) -> Outcome<(Snapshot, nbd::Client)> {
        let conflict = |code, message: String| Problem::new(Kind::Conflict, code, message);
        let (export, disk) = (self.open(&format!("{name}@{from}")), self.admin.disk(name)?);
        let Some(snapshot) = snapshot_of(&disk, from).cloned() else {
            return Err(conflict(
                "no_base",
                format!("the diff starts from {from}, and {name} has no such snapshot"),
            )
            .next(format!("if it is a copy of {source}@{from}: paddock disk snapshot {name} {from}")));
        };
        let result = to.filter(|to| snapshot_of(&disk, to).is_some());
        // After a gateway's crash, a read may write a block again under a new stamp (the unclean-disk rule).
        // Such a block is listed as changed although its bytes are the same, so the bytes are compared.
        let (mut export, suspects) = (export?, self.map(name, Map::ChangedSince(from), held.export().size)?);
        if checksum_of_ranges(held, &suspects)? != checksum_of_ranges(&mut export, &suspects)? {
            let changed = conflict("changed", format!("{name} has been written since {from}"));
            return Err(if let Some(to) = result {
                changed
                    .because(format!("{name}@{to} exists, so the diff may have been applied already"))
                    .next(format!("if it has not: paddock disk roll-back {name}@{from}"))
            } else {
                changed.next(format!("paddock disk roll-back {name}@{from}"))
            });
        }
        if let Some(to) = result {
            return Err(conflict("snapshot_exists", format!("{name}@{to} already exists"))
                .next(format!("paddock disk remove {name}@{to}")));
        }
        // The cluster would refuse the snapshot only once the whole diff has been written.
        if to.is_some() && disk.snapshots.len() >= MAX_SNAPSHOTS {
            let refusal = Refusal::TooManySnapshots { name: disk.name, max: MAX_SNAPSHOTS };
            return Err(conflict("too_many_snapshots", refusal.to_string()));
        }
        check_still_open(&mut export).map(|()| (snapshot, export))
    }

    /// Checks that the disk is unchanged since the diff's first snapshot, and has the same data there.
    pub(super) fn check_base(&self, name: &str, held: &mut nbd::Client, diff: &Diff) -> Outcome<Base> {
        let (snapshot, mut export) =
            self.unchanged_base(name, held, (&diff.source, &diff.from), Some(&diff.to))?;
        let checksum = match diff.check {
            Check::Whole => {
                let whole = self.checksum_of(name, &snapshot, &mut export)?;
                if whole != diff.checksum && before_growth(whole, &mut export, diff.size)? != diff.checksum {
                    return Err(other_base(name, diff));
                }
                Some(whole)
            }
            Check::Replaced => recorded_checksum(&snapshot),
        };
        Ok(Base { snapshot, export, checksum })
    }

    pub(super) fn write_diff(
        &self,
        name: &str,
        mut held: nbd::Client,
        mut base: Base,
        diff: &Diff,
        backup: &mut dyn Changes,
    ) -> Outcome<u64> {
        let mut disk = self.reopen(name, &mut held)?;
        drop(held);
        let written = write_backup(&mut disk, backup, &self.progress(format!("changing {name}")))?;
        let old = checksum_of_ranges(&mut base.export, &written.ranges);
        if diff.check == Check::Replaced && old.clone()? != diff.checksum {
            return Err(other_base(name, diff));
        }
        interrupt::check()?;
        self.pass_on_mark(name, backup.header())?;
        let follows = [base.snapshot.size, diff.size]
            .iter()
            .all(|&it| Checksum::survives_growth(it, disk.export().size));
        let known = base.checksum.zip(old.ok()).filter(|_| follows);
        let checksum = known.map(|(base, old)| base.replacing(old, written.checksum));
        self.finish_with_snapshot(name, &diff.to, &mut disk, checksum).map(|()| written.data_bytes)
    }

    pub(super) fn finish_with_snapshot(
        &self,
        name: &str,
        snapshot: &str,
        held: &mut nbd::Client,
        checksum: Option<Checksum>,
    ) -> Outcome {
        let finishing = self.admin.finish_with_snapshot(name, self.id.0, snapshot)?;
        await_snapshot(
            self.admin,
            finishing,
            &SnapshotName { disk: name.to_owned(), snapshot: snapshot.to_owned() },
        )?;
        // While this copy has the disk, any new snapshot of it has the same contents, but it may have been grown.
        if let (Some(checksum), Ok(disk)) = (checksum, self.admin.disk(name))
            && let (Some(snapshot), Ok(())) = (snapshot_of(&disk, snapshot), check_still_open(held))
            && Checksum::survives_growth(held.export().size, snapshot.size)
        {
            self.note_checksum(name, snapshot, checksum);
        }
        Ok(())
    }
}

/// The checksum that the export would have if its block at `size` were still short, as it is in a smaller source.
fn before_growth(whole: Checksum, export: &mut nbd::Client, size: u64) -> Outcome<Checksum> {
    if size >= export.export().size {
        return Ok(whole);
    }
    let (start, end) = (size - size % BLOCK_BYTES as u64, size.next_multiple_of(BLOCK_BYTES as u64));
    let mut sum = |range| checksum_of_ranges(export, &[range]);
    if sum(size..end)? != Checksum::default() {
        return Ok(whole);
    }
    Ok(whole.replacing(sum(start..end)?, sum(start..size)?))
}

/// Copies the ranges of a raw image to a new disk, and returns the bytes of data.
fn write_image(
    disk: &mut nbd::Client,
    ranges: &[Range<u64>],
    mut read: impl FnMut(u64, &mut [u8]) -> Outcome,
) -> Outcome<u64> {
    let (bar, mut copied) = (progress_bar(ranges.iter().map(|range| range.end - range.start).sum()), 0);
    let (mut writer, mut buffer) = (disk.bulk_writer(), vec![0; BULK_REQUEST_BYTES as usize]);
    for range in ranges {
        for start in range.clone().step_by(buffer.len()) {
            interrupt::check()?;
            let length = usize::try_from(range.end - start).unwrap_or(usize::MAX).min(buffer.len());
            read(start, &mut buffer[..length])?;
            for run in runs(start, &buffer[..length]) {
                copied += data_bytes(&run);
                if let Record::Data { offset, data } = run {
                    writer.write(offset, data).map_err(nbd_error)?;
                }
            }
            bar.inc(length as u64);
        }
    }
    writer.finish().map_err(nbd_error)?;
    // The last write may have waited for long.
    interrupt::check().map(|()| copied)
}

/// Writes a backup's changes to the disk. It succeeds only if the backup is whole.
pub(super) fn write_backup(
    disk: &mut nbd::Client,
    backup: &mut dyn Changes,
    bar: &Progress,
) -> Outcome<Written> {
    let (mut writer, mut written) = (disk.bulk_writer(), Written::default());
    let is_diff = matches!(backup.header(), Header::Diff(_));
    bar.add_steps(backup.header().size());
    while let Some(change) = backup.next_change().map_err(bad_backup)? {
        interrupt::check()?;
        match change {
            Record::Data { offset, data } => {
                written.checksum.include(offset, data);
                writer.write(offset, data).map_err(nbd_error)?;
            }
            Record::Zeroes { offset, length } => writer.zero(offset, length).map_err(nbd_error)?,
            _ => unreachable!("only changes are handed over"),
        }
        written.data_bytes += data_bytes(&change);
        bar.set_position(change.range().end);
        match written.ranges.last_mut() {
            Some(last) if last.end == change.range().start => last.end = change.range().end,
            _ if is_diff => written.ranges.push(change.range()),
            _ => {}
        }
    }
    writer.finish().map_err(nbd_error)?;
    interrupt::check().map(|()| written)
}

/// Checks a pipe's diff to its end, and keeps it meanwhile.
fn spool<'a>(mut backup: Reader<impl Read>, disk: &str) -> Outcome<Reader<Box<dyn Read + 'a>>> {
    let spool = Spool::new(disk, backup.header().size())?;
    let mut writer =
        Writer::new(BufWriter::new(&spool.file), backup.header().clone()).map_err(spool.error())?;
    while let Some(change) = backup.next_change().map_err(bad_backup)? {
        writer.push(&change).map_err(spool.error())?;
    }
    writer.finish().map_err(spool.error())?;
    Reader::<Box<dyn Read>>::new(Box::new(spool.read()?)).map_err(bad_backup)
}

fn read_diff<R: Read>(input: &Input, stream: R) -> Outcome<(Diff, Reader<R>)> {
    let backup = Reader::new(stream).map_err(bad_backup)?;
    match backup.header().clone() {
        Header::Diff(diff) => Ok((diff, backup)),
        Header::Full(_) => Err(no_diff(input)),
    }
}

fn may_be_image(input: &Input) -> Problem {
    Problem::new(Kind::Invalid, "ambiguous_format", format!("{} may be a raw image", input.path.display()))
        .because(
            "it looks like a backup or an export of rbd, but has a whole number of sectors, like a disk that its guest \
             has filled with one, or like a file that is cut short",
        )
        .next("add --raw if it is an image of a disk, or else --backup")
}

fn no_diff(input: &Input) -> Problem {
    Problem::new(Kind::Invalid, "bad_diff", format!("{} is a full backup, and no diff", input.path.display()))
        .next("restore it to a new disk, with paddock disk import")
}

fn other_base(name: &str, Diff { source, from, .. }: &Diff) -> Problem {
    Problem::new(Kind::Conflict, "other_base", format!("{name}@{from} is not what the diff was made from"))
        .next(format!("apply it to a copy of {source}@{from}"))
}

fn bad_backup(error: DiffError) -> Problem {
    Problem::from_error(Kind::Invalid, "bad_diff", &error)
}

/// Of a pipe only the `head` is known so far, and its other headers are checked once they are on the disk.
fn check_before_copying(input: &Input, head: &[u8], wanted: &ImportOptions) -> Outcome {
    let size = wanted.size;
    let Some(length) = input.length else {
        let needed = stated_length(head);
        return match size {
            Some(size) if size < needed => {
                Err(cut_short(input.path, format!("its first sector says that it has {needed} bytes")))
            }
            _ => Ok(()),
        };
    };
    check_headers(input.path, length, wanted, |offset, length| input.read_at(offset, length))?;
    if size.is_none() && !length.is_multiple_of(512) {
        return Err(cut_short(input.path, "it ends within a sector".into()));
    }
    Ok(())
}
