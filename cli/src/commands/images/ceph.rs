//! `paddock disk import` and `apply` of what Ceph's `rbd` has exported.

use std::io::BufRead;

use paddock_admin_types::{
    Kind, ListedSnapshot, NewDiff, Problem, Removal, Snapshot, SnapshotFilter, SnapshotsFate,
};
use paddock_diff::Record;
use paddock_diff::rbd::{self, Heading};
use paddock_nbd_client as nbd;

use super::files::Input;
use super::restore::Imported;
use super::{Copier, check_still_open, data_bytes, in_sectors, interrupt, nbd_error, runs};
use crate::context::Outcome;

impl Copier<'_> {
    /// For an `export-diff` without a first snapshot.
    pub(super) fn import_rbd_diff(
        &self,
        input: &Input,
        mut file: impl BufRead,
        name: &str,
    ) -> Outcome<Imported> {
        let heading = Heading::read(&mut file).map_err(bad_export)?;
        if let Some(from) = &heading.from {
            let message = format!("{} has only the changes since {from}", input.path.display());
            return Err(Problem::new(Kind::Invalid, "not_raw", message).next(format!(
                "import an export of that snapshot, and then run paddock disk apply FILE {name}"
            )));
        }
        self.fill_from_rbd(name, &heading, &mut file, |file| check_end(input, file))
    }

    /// For an image with its snapshots. The cluster takes the disk for finished at each of them, so it gets its name last.
    pub(super) fn import_rbd_image(
        &self,
        input: &Input,
        mut file: impl BufRead,
        name: &str,
    ) -> Outcome<Imported> {
        if !paddock_types::is_plain_name(name) || self.admin.disk(name).is_ok() {
            return Err(Problem::new(
                Kind::Conflict,
                "name_taken",
                format!("a new disk cannot be called {name}"),
            )
            .because("a disk has that name, or it is no valid name"));
        }
        let diffs = rbd::read_image_start(&mut file).map_err(bad_export)?;
        let first = Heading::read(&mut file).map_err(bad_export)?;
        if first.from.is_some() {
            return Err(bad_export(rbd::Error::Damaged));
        }
        let partial = format!("{name:.100}.partial-{:08x}", self.id.0);
        let mut imported = self.fill_from_rbd(&partial, &first, &mut file, |_| Ok(()))?;
        let exact = format!("{partial}:{}", imported.id);
        let finish = || {
            let mut last = first.to;
            for _ in 1..diffs {
                let heading = Heading::read(&mut file).map_err(bad_export)?;
                let from = heading.from.as_deref().filter(|_| heading.from == last);
                let from = from.ok_or_else(|| bad_export(rbd::Error::Damaged))?;
                let (held, base) = self.hold_base_of(&partial, from, &heading)?;
                imported.bytes +=
                    self.change_by_rbd(&partial, held, base.id, &heading, &mut file, |_| Ok(()))?;
                last = heading.to;
            }
            if last.is_some() {
                return Err(bad_export(rbd::Error::Damaged));
            }
            check_end(input, &mut file)?;
            self.await_unused(&exact, "import it again")?;
            self.admin.rename_disk(&exact, name).map(drop)
        };
        if let Err(problem) = { finish }() {
            let removal = Removal { force: true, purge: true, snapshots: Some(SnapshotsFate::Remove) };
            _ = self.admin.remove_disk_with(&exact, removal);
            return Err(problem);
        }
        Ok(imported)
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
        let (held, base) = self.hold_base_of(name, from, &heading)?;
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
            self.check_fits_no_other(name, &base, &heading)?;
        }
        input.catch_signals()?;
        self.change_by_rbd(name, held, base.id, &heading, &mut file, |file| check_end(input, file))
    }

    /// A diff names only its first snapshot and its size. If another disk has those too, nothing shows which one is meant.
    fn check_fits_no_other(&self, name: &str, base: &Snapshot, heading: &Heading) -> Outcome {
        let filter = SnapshotFilter { name: Some(base.name.clone()), ..SnapshotFilter::default() };
        let sizes = [base.size, in_sectors(heading.size)];
        let fits = |it: &&ListedSnapshot| it.snapshot.id != base.id && sizes.contains(&it.snapshot.size);
        let namesakes = self.admin.find_snapshots(&filter)?;
        let Some(other) = namesakes.iter().find(fits) else { return Ok(()) };
        Err(Problem::new(Kind::Unsafe, "unchecked_base", format!("the diff may not be for {name}"))
            .because(format!("it names no image, and fits {}@{} as well", other.disk, base.name))
            .next(format!(
                "if it is certainly from the image of {name}, add --force; and name each later snapshot after its image"
            )))
    }

    /// Opens the disk, and returns its snapshot `from` too.
    fn hold_base_of(&self, name: &str, from: &str, heading: &Heading) -> Outcome<(nbd::Client, Snapshot)> {
        let mut held = self.hold(name)?;
        let (base, _) = self.unchanged_base(name, &mut held, ("the image", from), heading.to.as_deref())?;
        if in_sectors(heading.size) < base.size {
            let message = format!("the image has shrunk since {from}, and a disk cannot");
            return Err(Problem::new(Kind::Conflict, "wrong_size", message)
                .next("import it anew, from an rbd export-diff without --from-snap"));
        }
        Ok((held, base))
    }

    /// `check_rest` is called between the last change and finishing the disk.
    fn fill_from_rbd<R: BufRead>(
        &self,
        name: &str,
        heading: &Heading,
        file: &mut R,
        check_rest: impl FnOnce(&mut R) -> Outcome,
    ) -> Outcome<Imported> {
        let new = self.new_image(heading.size);
        let filled =
            self.fill_new_disk(name, &new, |disk, _| self.write_rbd(name, disk, heading, file, check_rest));
        filled.map(|imported| Imported { is_verified: false, ..imported })
    }

    fn change_by_rbd<R: BufRead>(
        &self,
        name: &str,
        mut held: nbd::Client,
        base: u64,
        heading: &Heading,
        file: &mut R,
        check_rest: impl FnOnce(&mut R) -> Outcome,
    ) -> Outcome<u64> {
        self.while_applying(
            name,
            &NewDiff { size: in_sectors(heading.size), base: Some(base), for_standby: false },
            || {
                // A connection keeps the size that it was opened with, and the disk may have grown.
                let mut disk = self.open(name)?;
                check_still_open(&mut held)?;
                self.write_rbd(name, &mut disk, heading, file, check_rest)
            },
        )
    }

    /// Writes the changes, and finishes the disk.
    fn write_rbd<R: BufRead>(
        &self,
        name: &str,
        disk: &mut nbd::Client,
        heading: &Heading,
        file: &mut R,
        check_rest: impl FnOnce(&mut R) -> Outcome,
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
        writer.finish().map_err(nbd_error)?;
        check_rest(file)?;
        interrupt::check()?;
        match &heading.to {
            Some(snapshot) => self.finish_with_snapshot(name, snapshot, disk, None)?,
            None => self.admin.finish_import(name, self.id.0)?,
        }
        Ok(bytes)
    }
}

fn check_end(input: &Input, file: &mut impl BufRead) -> Outcome {
    input.check_unchanged().and_then(|()| rbd::read_end(file).map_err(bad_export))
}

fn bad_export(error: rbd::Error) -> Problem {
    Problem::from_error(Kind::Invalid, "bad_diff", &error)
}
