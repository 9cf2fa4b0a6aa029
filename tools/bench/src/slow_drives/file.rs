//! A FUSE file system of one file, which holds back the answers to reads and writes.
//!
//! A sync takes no time, as on a drive that is protected against the loss of power.

use std::fs::{self, File};
use std::io;
use std::num::NonZeroU64;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use fuser::{
    BackgroundSession, Errno, FallocateFlags, FileAttr, FileHandle, Filesystem, FopenFlags, INodeNo,
    KernelConfig, LockOwner, OpenFlags, ReplyAttr, ReplyData, ReplyEmpty, ReplyOpen, ReplyStatfs, ReplyWrite,
    Request, Session, SetAttr, WriteFlags,
};

use super::queue::Queue;

/// More than a store keeps in flight.
const MAX_IN_FLIGHT: u16 = 1024;
/// Nothing but the mount changes the file.
const ATTRIBUTES_LIFETIME: Duration = Duration::from_secs(3600);
/// A real drive does not wait for its host's processors.
const NICENESS: i32 = -19;

struct SlowFile {
    file: Arc<File>,
    queue: Arc<Queue>,
    answers: mpsc::Sender<(Instant, Answer)>,
}

enum Answer {
    Read { offset: u64, length: u32, reply: ReplyData },
    Written { length: u32, reply: ReplyWrite },
}

/// Mounts the file over itself until the result is dropped. A missing file is created empty.
pub(super) fn cover(path: &Path, queue: Arc<Queue>) -> io::Result<BackgroundSession> {
    fs::create_dir_all(path.parent().expect("a drive's path is absolute"))?;
    let file = File::options().read(true).write(true).create(true).truncate(false).mode(0o600).open(path)?;
    let (file, (answers, due)) = (Arc::new(file), mpsc::channel());
    let slow_file = SlowFile { file: file.clone(), queue, answers };
    let session = Session::new(slow_file, path, &fuser::Config::default())?;
    // The drive's threads inherit these two settings from the thread that starts them.
    let start = move || {
        rustix::process::setpriority_process(None, NICENESS)?;
        rustix::thread::set_current_timer_slack(Some(NonZeroU64::MIN))?;
        thread::Builder::new().name("slow-drive".to_owned()).spawn(move || answer_when_due(&file, due))?;
        session.spawn()
    };
    thread::spawn(start).join().expect("starting threads does not panic")
}

fn answer_when_due(file: &File, answers: mpsc::Receiver<(Instant, Answer)>) {
    let mut buffer = Vec::new();
    for (due, answer) in answers {
        thread::sleep(due.saturating_duration_since(Instant::now()));
        match answer {
            Answer::Written { length, reply } => reply.written(length),
            Answer::Read { offset, length, reply } => {
                buffer.resize(length as usize, 0);
                match file.read_at(&mut buffer, offset) {
                    Ok(count) => reply.data(&buffer[..count]),
                    Err(error) => reply.error(error.into()),
                }
            }
        }
    }
}

impl SlowFile {
    fn answer_at(&self, due: Instant, answer: Answer) {
        self.answers.send((due, answer)).expect("the answering thread outlives the file");
    }

    fn describe(&self, reply: ReplyAttr) {
        match self.file.metadata().and_then(|found| FileAttr::try_from(&found)) {
            Ok(found) => reply.attr(&ATTRIBUTES_LIFETIME, &FileAttr { ino: INodeNo::ROOT, ..found }),
            Err(error) => reply.error(error.into()),
        }
    }
}

impl Filesystem for SlowFile {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        config.set_max_background(MAX_IN_FLIGHT).expect("it is above 0");
        Ok(())
    }

    fn getattr(&self, _: &Request, _: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        self.describe(reply);
    }

    fn setattr(
        &self,
        _: &Request,
        _: INodeNo,
        to: SetAttr,
        _: Option<FileHandle>,
        _: bool,
        reply: ReplyAttr,
    ) {
        match to.size.map_or(Ok(()), |size| self.file.set_len(size)) {
            Ok(()) => self.describe(reply),
            Err(error) => reply.error(error.into()),
        }
    }

    fn open(&self, _: &Request, _: INodeNo, _: OpenFlags, _: bool, reply: ReplyOpen) {
        // Without the second flag, the kernel would send one write at a time.
        reply.opened(FileHandle(0), FopenFlags::FOPEN_DIRECT_IO | FopenFlags::FOPEN_PARALLEL_DIRECT_WRITES);
    }

    fn read(
        &self,
        _: &Request,
        _: INodeNo,
        _: FileHandle,
        offset: u64,
        length: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        let due = self.queue.admit(length.into(), Instant::now());
        self.answer_at(due, Answer::Read { offset, length, reply });
    }

    fn write(
        &self,
        _: &Request,
        _: INodeNo,
        _: FileHandle,
        offset: u64,
        data: &[u8],
        _: WriteFlags,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyWrite,
    ) {
        let length = u32::try_from(data.len()).expect("FUSE counts a write's bytes in 32 bits");
        let due = self.queue.admit(length.into(), Instant::now());
        match self.file.write_all_at(data, offset) {
            Ok(()) => self.answer_at(due, Answer::Written { length, reply }),
            Err(error) => reply.error(error.into()),
        }
    }

    fn fallocate(
        &self,
        _: &Request,
        _: INodeNo,
        _: FileHandle,
        offset: u64,
        length: u64,
        mode: FallocateFlags,
        reply: ReplyEmpty,
    ) {
        let mode = rustix::fs::FallocateFlags::from_bits_retain(mode.bits().cast_unsigned());
        match rustix::fs::fallocate(&self.file, mode, offset, length) {
            Ok(()) => reply.ok(),
            Err(errno) => reply.error(Errno::from_i32(errno.raw_os_error())),
        }
    }

    fn statfs(&self, _: &Request, _: INodeNo, reply: ReplyStatfs) {
        match rustix::fs::fstatvfs(&self.file) {
            Ok(it) => {
                let block = u32::try_from(it.f_frsize).expect("a block is small");
                reply.statfs(it.f_blocks, it.f_bfree, it.f_bavail, it.f_files, it.f_ffree, block, 255, block);
            }
            Err(errno) => reply.error(Errno::from_i32(errno.raw_os_error())),
        }
    }
}
