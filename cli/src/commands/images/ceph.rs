//! `paddock disk import` and `apply` of what Ceph's `rbd` has exported.

use std::io::BufRead;

use paddock_admin_types::{Kind, NewDiff, Problem};
use paddock_diff::Record;
use paddock_diff::rbd::{self, Heading};
use paddock_nbd_client as nbd;

use super::files::Input;
use super::restore::Imported;
use super::{Copier, data_bytes, in_sectors, interrupt, nbd_error, runs, without_id};
use crate::commands::snapshots::{SnapshotName, await_snapshot};
use crate::context::Outcome;

impl Copier<'_> {
    /// For an `export-diff` without a first snapshot. `check_length` is called once the whole input has been read.
    pub(super) fn import_rbd_diff(
        &self,
        input: &Input,
        mut file: impl BufRead,
        name: &str,
        check_length: impl FnOnce() -> Outcome,
    ) -> Outcome<Imported> {
        let heading = Heading::read(&mut file).map_err(bad_export)?;
        if let Some(from) = &heading.from {
            let message = format!("{} has only the changes since {from}", input.path.display());
            return Err(Problem::new(Kind::Invalid, "not_raw", message).next(format!(
                "import an export of that snapshot, and then run paddock disk apply FILE {name}"
            )));
        }
        let imported = self.fill_new_disk(name, &self.new_image(heading.size), |disk, _| {
            let bytes = self.write_rbd(name, disk, &heading, &mut file)?;
            check_end(input, &mut file).and_then(|()| check_length())?;
            self.finish_rbd(name, disk, &heading).map(|()| bytes)
        })?;
        Ok(Imported { is_verified: false, ..imported })
    }

    /// The same for an image with its snapshots. The disk stays unfinished from the first of them to the end.
    pub(super) fn import_rbd_image(
        &self,
        input: &Input,
        mut file: impl BufRead,
        name: &str,
        check_length: impl FnOnce() -> Outcome,
    ) -> Outcome<Imported> {
        let diffs = rbd::read_image_start(&mut file).map_err(bad_export)?;
        let mut heading = Heading::read(&mut file).map_err(bad_export)?;
        if heading.from.is_some() {
            return Err(bad_export(rbd::Error::Damaged));
        }
        let imported = self.fill_new_disk(name, &self.new_image(heading.size), |disk, listed| {
            let mut bytes = self.write_rbd(name, disk, &heading, &mut file)?;
            for _ in 1..diffs {
                let next = Heading::read(&mut file).map_err(bad_export)?;
                let from = next.from.as_deref().filter(|_| next.from == heading.to);
                let from = from.ok_or_else(|| bad_export(rbd::Error::Damaged))?;
                check_has_not_shrunk(&next, from, in_sectors(heading.size))?;
                let taken = SnapshotName { disk: name.to_owned(), snapshot: from.to_owned() };
                await_snapshot(self.admin, self.admin.snapshot_import(name, self.id.0, from)?, &taken)?;
                if in_sectors(next.size) > disk.export().size {
                    self.admin.grow_disk(&listed.exact_name(), in_sectors(next.size))?;
                    *disk = self.reopen(name, disk)?;
                }
                bytes += self.write_rbd(name, disk, &next, &mut file)?;
                heading = next;
            }
            if heading.to.is_some() {
                return Err(bad_export(rbd::Error::Damaged));
            }
            check_end(input, &mut file).and_then(|()| check_length())?;
            self.finish_rbd(name, disk, &heading).map(|()| bytes)
        })?;
        Ok(Imported { is_verified: false, ..imported })
    }

    /// Returns the bytes of data that it copied.
    pub(super) fn apply_rbd_diff(
        &self,
        input: &Input,
        mut file: impl BufRead,
        name: &str,
        force: bool,
    ) -> Outcome<u64> {
        let heading = Heading::read(&mut file).map_err(bad_export)?;
        let Some(from) = &heading.from else {
            let message = format!("{} has a whole image, and not its changes", input.path.display());
            return Err(Problem::new(Kind::Invalid, "bad_diff", message).next(
                "give rbd export-diff the option --from-snap, or make a new disk with paddock disk import",
            ));
        };
        let mut held = self.hold(name)?;
        let (base, _) = self.unchanged_base(name, &mut held, ("the image", from), heading.to.as_deref())?;
        check_has_not_shrunk(&heading, from, base.size)?;
        // The file shows no difference between an image that has grown and a larger one.
        if in_sectors(heading.size) > held.export().size {
            let size = in_sectors(heading.size);
            return Err(Problem::new(
                Kind::Conflict,
                "wrong_size",
                format!("the diff may not be for {name}"),
            )
            .because(format!("its image has {size} bytes, and {name} has {}", held.export().size))
            .next(format!("if that image has grown since {from}: paddock disk grow {name} {size}")));
        }
        if !force {
            check_is_named_after(without_id(name), from)?;
        }
        input.catch_signals()?;
        let new = NewDiff { size: in_sectors(heading.size), base: Some(base.id), for_standby: false };
        self.while_applying(name, &new, || {
            let bytes = self.write_rbd(name, &mut held, &heading, &mut file)?;
            check_end(input, &mut file)?;
            self.finish_rbd(name, &mut held, &heading).map(|()| bytes)
        })
    }

    /// Writes the changes of one diff, and returns their bytes of data.
    fn write_rbd(
        &self,
        name: &str,
        disk: &mut nbd::Client,
        heading: &Heading,
        file: &mut impl BufRead,
    ) -> Outcome<u64> {
        let (mut writer, bar) = (disk.bulk_writer(), self.progress(format!("writing {name}")));
        let (mut bytes, mut reached, mut is_blank) = (0, 0, heading.from.is_none());
        bar.add_steps(heading.size);
        let write = |change: Record| {
            interrupt::check()?;
            // Requests in flight must not overlap.
            if change.range().start < reached {
                writer.settle().map_err(nbd_error)?;
                is_blank = false;
            }
            reached = change.range().end;
            bar.set_position(reached);
            let mut send = |run: Record| {
                bytes += data_bytes(&run);
                match run {
                    Record::Data { offset, data } => writer.write(offset, data),
                    Record::Zeroes { offset, length } if !is_blank => writer.zero(offset, length),
                    _ => Ok(()),
                }
            };
            match change {
                Record::Data { offset, data } => runs(offset, data).try_for_each(send),
                zeroes => send(zeroes),
            }
            .map_err(nbd_error)
        };
        heading.read_changes(file, write).map_err(bad_export)??;
        writer.finish().map_err(nbd_error).map(|()| bytes)
    }

    fn finish_rbd(&self, name: &str, disk: &mut nbd::Client, heading: &Heading) -> Outcome {
        interrupt::check()?;
        match &heading.to {
            Some(snapshot) => self.finish_with_snapshot(name, snapshot, disk, None),
            None => self.admin.finish_import(name, self.id.0),
        }
    }
}

/// A diff names only its first snapshot and its size, and many images have those in common.
fn check_is_named_after(disk: &str, snapshot: &str) -> Outcome {
    if snapshot.strip_prefix(disk).is_some_and(|rest| rest.starts_with('.')) {
        return Ok(());
    }
    Err(Problem::new(Kind::Unsafe, "unchecked_base", format!("the diff may not be for {disk}"))
        .because(format!("it names no image, and its snapshot {snapshot} is not named after {disk}"))
        .next(format!(
            "if it is certainly from the image of {disk}, add --force; and begin each later snapshot's name with \"{disk}.\""
        )))
}

/// The snapshot `from` has `size` bytes.
fn check_has_not_shrunk(heading: &Heading, from: &str, size: u64) -> Outcome {
    if in_sectors(heading.size) < size {
        let message = format!("the image has shrunk since {from}, and a disk cannot");
        return Err(Problem::new(Kind::Conflict, "wrong_size", message)
            .next("import it anew, from an rbd export-diff without --from-snap"));
    }
    Ok(())
}

fn check_end(input: &Input, file: &mut impl BufRead) -> Outcome {
    input.check_unchanged().and_then(|()| rbd::read_end(file).map_err(bad_export))
}

fn bad_export(error: rbd::Error) -> Problem {
    Problem::from_error(Kind::Invalid, "bad_diff", &error)
}
