//! The file or pipe that a copy reads or writes.

use std::cell::Cell;
use std::ffi::OsString;
use std::fs::{self, File};
use std::io::{self, BufReader, IsTerminal, Read, Seek, SeekFrom};
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::fs::{FileExt, FileTypeExt};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, SystemTime};
use std::{env, thread};

use paddock_admin_types::{Kind, Problem};
use rustix::fs::{Advice, AtFlags, CWD, Mode, OFlags};
use tempfile::{NamedTempFile, TempPath};

use super::formats::misleading_extension;
use super::interrupt;
use crate::context::Outcome;

const WRITE_BACK_INTERVAL: Duration = Duration::from_millis(20);

/// A path, or `-` for standard input or output.
#[derive(Clone)]
pub(crate) struct FileName(PathBuf);

pub(super) struct Input<'a> {
    pub path: &'a Path,
    pub file: File,
    /// `None` for a pipe, which can be read only once, from start to end.
    pub length: Option<u64>,
    version: (u64, SystemTime),
    bytes_read: Cell<u64>,
}

pub(super) struct Output<'a> {
    pub path: &'a Path,
    pub file: File,
    naming: Naming,
}

/// An unnamed file for a pipe's diff that grows its disk. Nothing can undo that, so the diff must first turn out to be whole.
pub(super) struct Spool {
    pub file: File,
    folder: PathBuf,
    advice: String,
}

/// A new file gets its name only once it is complete and durable, so an export that is cut short leaves nothing that
/// looks like a backup.
enum Naming {
    Pipe,
    /// The kernel frees it if the process is killed.
    Unnamed,
    /// Some file systems, such as NFS, have no unnamed files.
    Temporary(TempPath),
}

impl From<OsString> for FileName {
    fn from(path: OsString) -> Self {
        Self(path.into())
    }
}

impl FileName {
    pub(super) fn is_standard_output(&self) -> bool {
        ["-", "/dev/stdout", "/dev/fd/1", "/proc/self/fd/1"].iter().any(|name| self.0.as_os_str() == *name)
    }

    /// The name, if it is meant as the URI of an NBD export.
    pub(super) fn as_uri(&self) -> Option<&str> {
        self.0.to_str().filter(|it| it.starts_with("nbd") && it.contains("://"))
    }

    pub(super) fn open(&self) -> Outcome<Input<'_>> {
        let is_standard = self.0.as_os_str() == "-";
        let path = if is_standard { Path::new("standard input") } else { &self.0 };
        let mut file =
            if is_standard { duplicate(io::stdin()) } else { File::open(path) }.map_err(file_error(path))?;
        let kind = file.metadata().map_err(file_error(path))?.file_type();
        // A terminal holds no image, and a device such as /dev/zero never ends.
        if kind.is_dir() || kind.is_char_device() {
            let message = format!("{} is not a file, a block device or a pipe", path.display());
            return Err(Problem::new(Kind::Invalid, "file", message));
        }
        // Standard input may be a file of which another program has read the start.
        let length = match file.stream_position() {
            Ok(0) => Some(length_of(&file).map_err(file_error(path))?),
            _ => None,
        };
        widen(&file);
        Ok(Input {
            path,
            version: version_of(&file).map_err(file_error(path))?,
            file,
            length,
            bytes_read: Cell::new(0),
        })
    }
}

impl Read for &Input<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let bytes = (&self.file).read(buffer)?;
        self.bytes_read.set(self.bytes_read.get() + bytes as u64);
        Ok(bytes)
    }
}

impl Input<'_> {
    /// A pipe's length is known only once it has been read to its end.
    pub(super) fn length_so_far(&self) -> u64 {
        self.length.unwrap_or(self.bytes_read.get())
    }

    /// A copy that waits for a pipe would not notice a signal that is caught. It is left to end at once, and the cluster
    /// then undoes it.
    pub(super) fn catch_signals(&self) -> Outcome {
        if self.length.is_some() { interrupt::catch() } else { Ok(()) }
    }

    pub(super) fn check_unchanged(&self) -> Outcome {
        if self.length.is_some() && version_of(&self.file).map_err(file_error(self.path))? != self.version {
            let message = format!("{} has changed during the import", self.path.display());
            return Err(Problem::new(Kind::Conflict, "file_changed", message)
                .next("let whatever writes it finish, or stop its VM, and import it again"));
        }
        Ok(())
    }

    /// Reads the first bytes, or all if there are fewer. The file's position is then behind them.
    pub(super) fn read_head(&self, bytes: usize) -> Outcome<Vec<u8>> {
        let mut head = Vec::new();
        self.take(bytes as u64).read_to_end(&mut head).map_err(file_error(self.path))?;
        Ok(head)
    }

    pub(super) fn read_at(&self, offset: u64, length: u32) -> Outcome<Vec<u8>> {
        let mut bytes = vec![0; length as usize];
        self.file.read_exact_at(&mut bytes, offset).map_err(file_error(self.path))?;
        Ok(bytes)
    }

    /// Where a file of this length may have data. A device, or a file system that cannot tell, has it everywhere.
    pub(super) fn data(&self, length: u64) -> Vec<Range<u64>> {
        use rustix::fs::{SeekFrom, seek};
        let (mut ranges, mut at) = (Vec::new(), 0);
        while at < length {
            let start = match seek(&self.file, SeekFrom::Data(at)) {
                Err(rustix::io::Errno::NXIO) => break,
                found => found.unwrap_or(at),
            };
            at = seek(&self.file, SeekFrom::Hole(start)).unwrap_or(length);
            ranges.push(start..at);
        }
        ranges
    }
}

impl Spool {
    pub(super) fn new(disk: &str, size: u64) -> Outcome<Self> {
        // The usual folder is often in memory.
        let folder = PathBuf::from(env::var_os("TMPDIR").unwrap_or_else(|| "/var/tmp".into()));
        let advice = format!("name another folder in TMPDIR, or first run paddock disk grow {disk} {size}");
        let file = tempfile::tempfile_in(&folder).map_err(|error| Self::explain(&folder, &advice, error))?;
        Ok(Self { file, folder, advice })
    }

    /// Reads it from its start.
    pub(super) fn read(&self) -> Outcome<BufReader<File>> {
        (&self.file).rewind().and_then(|()| self.file.try_clone()).map(BufReader::new).map_err(self.error())
    }

    pub(super) fn error(&self) -> impl Fn(io::Error) -> Problem {
        |error| Self::explain(&self.folder, &self.advice, error)
    }

    fn explain(folder: &Path, advice: &str, error: io::Error) -> Problem {
        file_error(folder)(error)
            .because("a diff that grows its disk is kept there until it has turned out to be whole")
            .next(advice)
    }
}

impl<'a> Output<'a> {
    /// It never replaces another file.
    pub(super) fn create(name: &'a FileName, takes_any_name: bool) -> Outcome<Self> {
        let path = if name.is_standard_output() { Path::new("standard output") } else { &name.0 };
        let pipe = match fs::metadata(&name.0).map(|it| it.file_type()) {
            _ if name.is_standard_output() => duplicate(io::stdout()),
            Ok(kind) if kind.is_fifo() || kind.is_char_device() => File::options().write(true).open(path),
            Ok(_) => {
                return Err(Problem::new(
                    Kind::Conflict,
                    "file_exists",
                    format!("{} already exists", path.display()),
                ));
            }
            Err(_) => return Self::new_file(path, takes_any_name),
        };
        let file = pipe.map_err(file_error(path))?;
        if file.is_terminal() {
            return Err(Problem::new(Kind::Invalid, "file", format!("{} is a terminal", path.display()))
                .next("redirect it to a file or a pipe"));
        }
        widen(&file);
        Ok(Self { path, file, naming: Naming::Pipe })
    }

    fn new_file(path: &'a Path, takes_any_name: bool) -> Outcome<Self> {
        if !takes_any_name && let Some(extension) = misleading_extension(path) {
            let message = format!("{} would be no {extension} file", path.display());
            return Err(Problem::new(Kind::Invalid, "not_raw", message)
                .because("an export is a raw image or a diff, and is not compressed")
                .next("choose another name, and convert the file afterwards; or add --raw"));
        }
        let folder = path.parent().filter(|folder| *folder != "").unwrap_or(Path::new("."));
        if let Ok(file) = rustix::fs::open(folder, OFlags::TMPFILE | OFlags::WRONLY, Mode::RUSR | Mode::WUSR)
        {
            return Ok(Self { path, file: file.into(), naming: Naming::Unnamed });
        }
        interrupt::catch()?;
        let (file, temporary) = NamedTempFile::new_in(folder).map_err(file_error(path))?.into_parts();
        Ok(Self { path, file, naming: Naming::Temporary(temporary) })
    }

    pub(super) fn is_pipe(&self) -> bool {
        matches!(self.naming, Naming::Pipe)
    }

    /// Runs `write`, and meanwhile has the kernel write the file to its drive and drop it from the cache. It would otherwise
    /// begin with that only once a tenth of the host's memory is dirty, or at the last sync.
    pub(super) fn writing_back<T>(&self, write: impl FnOnce() -> T) -> T {
        thread::scope(|scope| {
            let (_running, ended) = mpsc::channel::<()>();
            scope.spawn(move || {
                // This fails for a pipe. A drive's error is reported by the last sync.
                while ended.recv_timeout(WRITE_BACK_INTERVAL) == Err(RecvTimeoutError::Timeout)
                    && rustix::fs::fadvise(&self.file, 0, None, Advice::DontNeed).is_ok()
                {}
            });
            write()
        })
    }

    pub(super) fn finish(self) -> io::Result<()> {
        if self.is_pipe() {
            return Ok(());
        }
        self.file.sync_all()?;
        if let Naming::Temporary(temporary) = self.naming {
            temporary.persist_noclobber(self.path)?;
        } else {
            let unnamed = format!("/proc/self/fd/{}", self.file.as_raw_fd());
            rustix::fs::linkat(CWD, unnamed, CWD, self.path, AtFlags::SYMLINK_FOLLOW)?;
        }
        paddock_durable::sync_name(self.path)
    }
}

/// The standard library's own handles buffer by lines.
fn duplicate(stream: impl AsFd) -> io::Result<File> {
    stream.as_fd().try_clone_to_owned().map(File::from)
}

/// A pipe holds 64 KiB by default, so its two ends would take turns instead of working at once. This does nothing to
/// another kind of file, or beyond the user's limit.
fn widen(pipe: &File) {
    _ = rustix::pipe::fcntl_setpipe_size(pipe, 1 << 20);
}

/// A block device's metadata does not have it.
fn length_of(mut file: &File) -> io::Result<u64> {
    let length = file.seek(SeekFrom::End(0))?;
    file.rewind().map(|()| length)
}

/// Changes when a regular file is written.
fn version_of(file: &File) -> io::Result<(u64, SystemTime)> {
    let metadata = file.metadata()?;
    Ok((metadata.len(), metadata.modified()?))
}

pub(super) fn file_error(path: &Path) -> impl Fn(io::Error) -> Problem + Copy {
    move |error| Problem::new(Kind::Failed, "file", format!("{}: {error}", path.display()))
}
