//! `paddock disk import` from another NBD server, such as `qemu-nbd`, which reads nearly every format and storage system.

use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use paddock_admin_types::{Kind, Problem};
use paddock_diff::{Checksum, Record};
use paddock_nbd_client::{self as nbd, Map, Mapper, Uri};
use paddock_types::BLOCK_BYTES;
use ring::digest::{Context, SHA256};

use super::damage::check_headers;
use super::formats::{Format, SIGNATURE_BYTES};
use super::restore::Imported;
use super::{Copier, ImportOptions, data_bytes, interrupt, nbd_error, runs};
use crate::context::Outcome;

/// A server that is busy with its one client accepts another, and says nothing.
const GREETING_TIMEOUT: Duration = Duration::from_secs(20);
const READ_TIMEOUT: Duration = Duration::from_secs(600);

impl Copier<'_> {
    pub(super) fn import_export(&self, text: &str, name: &str, wanted: &ImportOptions) -> Outcome<Imported> {
        let uri: Uri = text.parse().map_err(|error| Problem::from_error(Kind::Invalid, "file", &error))?;
        let (path, failed) = (Path::new(text), source_error(text));
        let mut source = nbd::Client::open(&uri, GREETING_TIMEOUT).map_err(failed)?;
        source.timeout = READ_TIMEOUT;
        let size = source.export().size;
        if size == 0 || wanted.size.is_some_and(|it| it != size) {
            return Err(Problem::new(Kind::Invalid, "wrong_size", format!("{text} has {size} bytes")));
        }
        if !wanted.raw {
            let length = size.min(SIGNATURE_BYTES as u64);
            let [head, tail] =
                [0, size - length].map(|at| source.read(at, length.try_into().expect("it is short")));
            if Format::of(&head.map_err(failed)?, &tail.map_err(failed)?).is_some() {
                return Err(Problem::new(Kind::Invalid, "not_raw", format!("{text} serves no raw image"))
                    .because("it looks like a file of another format; if it only looks so, add --raw")
                    .next("tell the server the file's format, as with qemu-nbd --format"));
            }
            check_headers(path, size, wanted, |offset, length| source.read(offset, length).map_err(failed))?;
        }
        // A checksum covers the holes too.
        let ranges = if wanted.sha256.is_none() { data_of(&uri, &source) } else { None };
        let (ranges, mut checksum) = (in_blocks(ranges, size), Checksum::default());

        let imported = self.fill_new_disk(name, &self.new_image(size), |disk, _| {
            let (mut writer, bar) = (disk.bulk_writer(), self.progress(format!("importing {name}")));
            let (mut bytes, mut hashed) = (0, wanted.sha256.map(|it| (it, Context::new(&SHA256))));
            bar.add_steps(ranges.iter().map(|range| range.end - range.start).sum());
            let write = |offset, piece: &[u8]| {
                if let Some((_, hashed)) = &mut hashed {
                    hashed.update(piece);
                }
                checksum.include(offset, piece);
                for run in runs(offset, piece) {
                    bytes += data_bytes(&run);
                    if let Record::Data { offset, data } = run {
                        writer.write(offset, data).map_err(nbd_error)?;
                    }
                }
                bar.advance(piece.len() as u64);
                interrupt::check()
            };
            source.read_ranges(&ranges, write).map_err(failed)??;
            writer.finish().map_err(nbd_error)?;
            match hashed {
                Some((sha256, hashed)) => sha256.check(path, hashed)?,
                None => self.check_unchanged(text, &uri, &mut source, checksum)?,
            }
            self.admin.finish_import(name, self.id.0).map(|()| bytes)
        })?;
        Ok(Imported { is_verified: wanted.sha256.is_some(), ..imported })
    }

    /// Reads the source a second time, since nothing else shows that something has written to it meanwhile.
    fn check_unchanged(&self, text: &str, uri: &Uri, source: &mut nbd::Client, copied: Checksum) -> Outcome {
        let ranges = in_blocks(data_of(uri, source), source.export().size);
        let (mut checksum, bar) = (Checksum::default(), self.progress(format!("reading {text} again")));
        bar.add_steps(ranges.iter().map(|range| range.end - range.start).sum());
        let add = |offset, piece: &[u8]| {
            checksum.include(offset, piece);
            bar.advance(piece.len() as u64);
            interrupt::check()
        };
        source.read_ranges(&ranges, add).map_err(source_error(text))??;
        if checksum != copied {
            return Err(Problem::new(
                Kind::Conflict,
                "file_changed",
                format!("{text} has changed during the import"),
            )
            .next("let whatever writes it finish, or stop its VM, and import it again"));
        }
        Ok(())
    }
}

/// Widens the ranges to whole blocks, so that a checksum does not depend on them. `None` stands for all of the export.
fn in_blocks(ranges: Option<Vec<Range<u64>>>, size: u64) -> Vec<Range<u64>> {
    const BLOCK: u64 = BLOCK_BYTES as u64;
    let mut widened = Vec::<Range<u64>>::new();
    for range in ranges.unwrap_or_else(|| Vec::from([0..size; 1])) {
        let start = range.start - range.start % BLOCK;
        let end = range.end.checked_next_multiple_of(BLOCK).map_or(size, |end| end.min(size));
        match widened.last_mut() {
            Some(last) if last.end >= start => last.end = end,
            _ => widened.push(start..end),
        }
    }
    widened
}

/// `None` if the server cannot say where the data is, or only on a second connection that it does not offer.
/// The same goes if that connection has another size, since its holes are then those of another image.
fn data_of(uri: &Uri, source: &nbd::Client) -> Option<Vec<Range<u64>>> {
    let export = Some(source.export()).filter(|it| it.can_share)?;
    let mapper = Mapper::dial(uri, Map::Data, Some(GREETING_TIMEOUT)).ok();
    mapper.filter(|it| it.size == export.size)?.ranges(export.size).ok()
}

fn source_error(uri: &str) -> impl Fn(nbd::Error) -> Problem + Copy {
    move |error| {
        Problem::new(Kind::Failed, "source", format!("cannot read {uri}"))
            .because(error)
            .next("see that its server runs, has that export, and has room for another client")
    }
}
