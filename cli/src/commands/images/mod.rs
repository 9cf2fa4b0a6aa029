//! The `disk` commands that move images in and out. The data goes through this host's gateway.

mod backup;
mod interrupt;

use std::fs::File;
use std::io::{ErrorKind, Seek, SeekFrom};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use paddock_admin_client::Client;
use paddock_admin_types::{Disk, Kind, Problem};
use paddock_diff::{Check, DiffError};
use paddock_nbd_client::{self as nbd, Errno, Map, Mapper, Uri};
use serde_json::json;

use super::history::SnapshotName;
use crate::context::{Context, Outcome, failed, progress_bar};
use crate::words::size;

/// Large enough that one request at a time keeps several nodes busy.
const PIECE_BYTES: u32 = paddock_diff::MAX_RECORD_BYTES;
const HOLE_BYTES: usize = 4096;
const QCOW_MAGIC: [u8; 4] = *b"QFI\xfb";
/// Without a quorum, I/O waits. So does a copy.
const PATIENCE: Duration = Duration::from_secs(3600);
/// The command before this one may have had the disk open a moment ago.
const RELEASE_PATIENCE: Duration = Duration::from_secs(3);

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Create a disk from a raw image, keeping its holes; for qcow2, use `qemu-img convert -n`
    #[command(after_help = "Example:\n  paddock disk import debian.raw debian")]
    Import {
        file: PathBuf,
        name: String,
        /// Copy it as it is, although it looks like qcow2
        #[arg(long)]
        raw: bool,
        #[command(flatten)]
        gateway: Gateway,
    },
    /// Write a snapshot or an unused disk to a new raw image with holes, or only its changes to a diff
    #[command(after_help = "\
Examples:
  paddock disk export web-1@monday web-1.raw
  paddock disk export web-1@tuesday tuesday.diff --since monday")]
    Export {
        #[arg(value_name = "NAME[@SNAPSHOT]")]
        name: String,
        file: PathBuf,
        /// An earlier snapshot of the same disk
        #[arg(long, value_name = "SNAPSHOT")]
        since: Option<String>,
        /// Read only what changed. `apply` then checks only the blocks that the diff replaces
        #[arg(long, requires = "since")]
        quick: bool,
        #[command(flatten)]
        gateway: Gateway,
    },
    /// Apply a diff to a disk that stands at the diff's first snapshot, and take its second
    #[command(after_help = "Example:\n  paddock disk apply tuesday.diff web-1-copy")]
    Apply {
        file: PathBuf,
        name: String,
        #[command(flatten)]
        gateway: Gateway,
    },
}

#[derive(clap::Args)]
pub(crate) struct Gateway {
    /// The gateway's socket on this host, if not the usual one
    #[arg(long, value_name = "PATH")]
    socket: Option<PathBuf>,
}

/// The two ways to the cluster that a copy needs.
struct Copier<'a> {
    admin: &'a Client,
    socket: PathBuf,
}

impl Command {
    pub(crate) fn run(self, context: &Context, admin: &Client) -> Outcome {
        let (Self::Import { name, file, gateway, .. }
        | Self::Export { name, file, gateway, .. }
        | Self::Apply { name, file, gateway }) = &self;
        let copier = Copier { admin, socket: gateway.socket.as_deref().unwrap_or(admin.socket()).to_owned() };
        let (verb, bytes) = match &self {
            Self::Import { raw, .. } => ("imported", copier.import(file, name, *raw)?),
            Self::Export { since: None, .. } => ("exported", copier.export(name, file)?),
            Self::Export { since: Some(since), quick, .. } => {
                let check = if *quick { Check::Replaced } else { Check::Whole };
                ("exported the changes of", copier.export_diff(name, since, check, file)?)
            }
            Self::Apply { .. } => ("applied the changes to", copier.apply(file, name)?),
        };
        context.show(
            &json!({ "name": name, "bytes": bytes }),
            format!("{verb} {name}: {} of data", size(bytes)),
        );
        Ok(())
    }
}

/// Each of these returns the bytes of data that it copied.
impl Copier<'_> {
    fn import(&self, path: &Path, name: &str, is_raw: bool) -> Outcome<u64> {
        let mut file = File::open(path).map_err(about(path))?;
        if is_qcow(&file).map_err(about(path))? && !is_raw {
            let (path, uri) = (path.display(), Uri::unix(&self.socket, name));
            return Err(Problem::new(
                Kind::Invalid,
                "not_raw",
                format!("{path} is a qcow2 image, not a raw one"),
            )
            .next(format!("paddock disk create {name} SIZE; qemu-img convert -n {path} '{uri}'")));
        }
        let length = file.seek(SeekFrom::End(0)).map_err(about(path))?;
        let ranges = data_in(&file, length);
        interrupt::catch()?;
        self.admin.create_disk(name, length.next_multiple_of(512))?;
        let read = |offset, length: u32| {
            let mut data = vec![0; length as usize];
            file.read_exact_at(&mut data, offset).map(|()| data).map_err(about(path))
        };
        let copied = self.open(name).and_then(|mut disk| {
            copy(
                &ranges,
                read,
                |offset, data, zero| if zero { Ok(()) } else { disk.write(offset, data).map_err(gateway) },
            )
        });
        // Half an image must not be mistaken for a whole one.
        copied.inspect_err(|_| drop(self.admin.remove_disk(name, true)))
    }

    fn export(&self, name: &str, path: &Path) -> Outcome<u64> {
        // Under a running guest, the image would be of no one moment.
        if name.parse::<SnapshotName>().is_err() {
            self.unused(name, &format!("paddock disk snapshot {name} SNAPSHOT, and export that"))?;
        }
        let mut disk = self.open(name)?;
        let length = disk.export().size;
        let ranges = self.map(name, Map::Data, length)?;
        create(path, |file| {
            file.set_len(length).map_err(about(path))?;
            let write = |offset, data: &[u8], zero| {
                if zero { Ok(()) } else { file.write_all_at(data, offset).map_err(about(path)) }
            };
            copy(&ranges, |offset, length| disk.read(offset, length).map_err(gateway), write)
        })
    }

    fn unused(&self, name: &str, otherwise: &str) -> Outcome<Disk> {
        let began = Instant::now();
        while began.elapsed() < RELEASE_PATIENCE {
            match self.admin.disk(name)? {
                Disk { in_use: true, .. } => thread::sleep(RELEASE_PATIENCE / 30),
                disk => return Ok(disk),
            }
        }
        let problem = Problem::new(Kind::Conflict, "in_use", format!("{name} is in use")).next(otherwise);
        Err(match self.admin.disk(name)? {
            Disk { held: true, attached_to: Some(host), .. } => problem.because(format!(
                "{host} holds it for a client that may reconnect; if that VM will never run again, see `paddock disk take-over`"
            )),
            _ => problem,
        })
    }

    fn open(&self, name: &str) -> Outcome<nbd::Client> {
        nbd::Client::open(&Uri::unix(&self.socket, name), PATIENCE).map_err(gateway)
    }

    fn map(&self, name: &str, map: Map, length: u64) -> Outcome<Vec<Range<u64>>> {
        Mapper::open(&self.socket, name, map).and_then(|mut mapper| mapper.ranges(length)).map_err(gateway)
    }
}

/// Reads the ranges piece by piece, and writes each run of data or of zeroes, saying which it is.
fn copy(
    ranges: &[Range<u64>],
    mut read: impl FnMut(u64, u32) -> Outcome<Vec<u8>>,
    mut write: impl FnMut(u64, &[u8], bool) -> Outcome,
) -> Outcome<u64> {
    let (bar, mut copied) = (progress_bar(ranges.iter().map(|range| range.end - range.start).sum()), 0);
    for range in ranges {
        for offset in range.clone().step_by(PIECE_BYTES as usize) {
            interrupt::check()?;
            let piece = read(offset, u32::try_from(range.end - offset).unwrap_or(u32::MAX).min(PIECE_BYTES))?;
            let zeroes: Vec<bool> =
                piece.chunks(HOLE_BYTES).map(|block| block == &[0; HOLE_BYTES][..block.len()]).collect();
            let mut at = 0;
            for run in zeroes.chunk_by(bool::eq) {
                let bytes = &piece[at..piece.len().min(at + run.len() * HOLE_BYTES)];
                write(offset + at as u64, bytes, run[0])?;
                copied += if run[0] { 0 } else { bytes.len() as u64 };
                at += bytes.len();
            }
            bar.inc(piece.len() as u64);
        }
    }
    Ok(copied)
}

fn is_qcow(file: &File) -> std::io::Result<bool> {
    let mut magic = [0; 4];
    match file.read_exact_at(&mut magic, 0) {
        Err(error) if error.kind() != ErrorKind::UnexpectedEof => Err(error),
        _ => Ok(magic == QCOW_MAGIC),
    }
}

/// Where a file may have data. A device, or a file system that cannot tell, has it everywhere.
fn data_in(file: &File, length: u64) -> Vec<Range<u64>> {
    use rustix::fs::{SeekFrom, seek};
    let (mut ranges, mut at) = (Vec::new(), 0);
    while at < length {
        let start = match seek(file, SeekFrom::Data(at)) {
            Err(rustix::io::Errno::NXIO) => break,
            found => found.unwrap_or(at),
        };
        at = seek(file, SeekFrom::Hole(start)).unwrap_or(length);
        ranges.push(start..at);
    }
    ranges
}

/// The file gets its name only once it is whole and durable, and never replaces another.
fn create(path: &Path, fill: impl FnOnce(&File) -> Outcome<u64>) -> Outcome<u64> {
    if path.exists() {
        return Err(Problem::new(
            Kind::Conflict,
            "file_exists",
            format!("{} already exists", path.display()),
        ));
    }
    interrupt::catch()?;
    let folder = path.parent().filter(|folder| *folder != "").unwrap_or(Path::new("."));
    let file = tempfile::NamedTempFile::new_in(folder).map_err(about(path))?;
    let bytes = fill(file.as_file())?;
    file.as_file().sync_all().map_err(about(path))?;
    file.persist_noclobber(path).map_err(|failure| about(path)(failure.error))?;
    paddock_durable::sync_name(path).map(|()| bytes).map_err(about(path))
}

fn about(path: &Path) -> impl Fn(std::io::Error) -> Problem {
    move |error| Problem::new(Kind::Failed, "file", format!("{}: {error}", path.display()))
}

fn gateway(error: nbd::Error) -> Problem {
    match error {
        nbd::Error::Refused { message, .. } => Problem::new(Kind::Conflict, "refused", message),
        nbd::Error::Socket(_) => {
            failed("gateway")(error).next("start a gateway on this host, or name its socket with --socket")
        }
        nbd::Error::HungUp => Problem::new(Kind::Failed, "gateway", "the gateway stopped during the copy")
            .next("run the command again once it is back"),
        nbd::Error::Failed(Errno::NO_SPACE) => Problem::new(Kind::Failed, "no_space", "the cluster is full")
            .next("add nodes, or remove disks or snapshots, and run the command again"),
        _ => failed("gateway")(error),
    }
}

fn bad_diff(error: DiffError) -> Problem {
    Problem::from_error(Kind::Invalid, "bad_diff", &error)
}
