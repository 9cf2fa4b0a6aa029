//! Serves a [`Medium`] to the kernel as a FUSE file system that is a single file. `linux/fuse.h` has the layouts.

use std::fs::File;
use std::io::{Read, Write};
use std::path::Path;
use std::process::Command;
use std::sync::{Arc, Mutex, PoisonError};
use std::thread;
use std::time::Duration;

use rustix::io::Errno;

use super::medium::Medium;
use crate::rig::succeed;

const FILE_BYTES: u64 = 1 << 30;
const MAX_WRITE_BYTES: u32 = 128 << 10;
const HEADER_BYTES: usize = 40;
/// A flush takes a moment, so that a loss of power often finds one under way.
const FLUSH_TIME: Duration = Duration::from_millis(1);

const FORGET: u32 = 2;
const GETATTR: u32 = 3;
const OPEN: u32 = 14;
const READ: u32 = 15;
const WRITE: u32 = 16;
const STATFS: u32 = 17;
const RELEASE: u32 = 18;
const FSYNC: u32 = 20;
const INIT: u32 = 26;
const INTERRUPT: u32 = 36;

/// Mounts the medium over a new file. It is served until it is unmounted and closed.
pub(super) fn mount(medium: Arc<Mutex<Medium>>, path: &Path) {
    let (cuts, kernel) = (medium.lock().unwrap().cuts, mount_unserved(path));
    thread::spawn(move || serve(kernel, &medium, cuts));
}

/// A file whose file system answers nothing more, until the second value is dropped. Even closing it waits till then.
pub(crate) fn silent_file(path: &Path) -> (File, File) {
    let (mut kernel, mut buffer) = (mount_unserved(path), vec![0; 2 * MAX_WRITE_BYTES as usize]);
    let file = thread::scope(|scope| {
        let opening = scope.spawn(|| File::open(path).unwrap());
        while word(&buffer, 1) != OPEN {
            assert!(kernel.read(&mut buffer).unwrap() >= HEADER_BYTES);
            reply(&mut kernel, &buffer, describe(word(&buffer, 1)));
        }
        opening.join().unwrap()
    });
    rustix::mount::unmount(path, rustix::mount::UnmountFlags::DETACH).unwrap();
    (file, kernel)
}

fn mount_unserved(path: &Path) -> File {
    let kernel = File::options().read(true).write(true).open("/dev/fuse").expect("this test needs FUSE");
    File::create(path).unwrap();
    let options = "fd=0,rootmode=100600,user_id=0,group_id=0";
    let mut mount = Command::new("mount");
    mount.args(["--internal-only", "--no-canonicalize", "--no-mtab", "-t", "fuse", "-o", options, "drive"]);
    let ours = kernel.try_clone().unwrap();
    succeed(mount.arg(path).stdin(kernel));
    ours
}

fn serve(mut kernel: File, medium: &Mutex<Medium>, cuts: usize) {
    let mut buffer = vec![0; 2 * MAX_WRITE_BYTES as usize];
    loop {
        let length = match kernel.read(&mut buffer) {
            Ok(length) => length,
            // The request was withdrawn.
            Err(error) if matches!(Errno::from_io_error(&error), Some(Errno::NOENT | Errno::INTR)) => {
                continue;
            }
            Err(_) => return,
        };
        let (header, body) = buffer[..length].split_at(HEADER_BYTES);
        let answer = match word(header, 1) {
            FORGET | INTERRUPT => continue,
            operation @ (READ | WRITE | FSYNC) => transfer(medium, cuts, operation, body),
            operation => describe(operation),
        };
        reply(&mut kernel, header, answer);
    }
}

fn reply(kernel: &mut File, header: &[u8], answer: Result<Vec<u8>, Errno>) {
    let (error, body) = answer.map_or_else(|errno| (-errno.raw_os_error(), Vec::new()), |body| (0, body));
    let length = u32::try_from(16 + body.len()).unwrap();
    _ = kernel.write(&[&length.to_ne_bytes(), &error.to_ne_bytes(), &header[8..16], &body].concat());
}

fn transfer(medium: &Mutex<Medium>, cuts: usize, operation: u32, body: &[u8]) -> Result<Vec<u8>, Errno> {
    if operation == FSYNC {
        thread::sleep(FLUSH_TIME);
    }
    let mut medium = medium.lock().unwrap_or_else(PoisonError::into_inner);
    if medium.cuts != cuts {
        return Err(Errno::IO);
    }
    let offset = || usize::try_from(u64::from_ne_bytes(body.as_chunks().0[1])).unwrap();
    match operation {
        READ => medium.read(offset(), word(body, 4) as usize),
        WRITE => medium.write(offset(), &body[40..]).map(|()| words(&[word(body, 4), 0])),
        _ => {
            medium.flush();
            Ok(Vec::new())
        }
    }
}

fn describe(operation: u32) -> Result<Vec<u8>, Errno> {
    const BIG_WRITES: u32 = 1 << 5;
    const DIRECT_IO: u32 = 1;
    match operation {
        INIT => Ok(words(&[7, 31, 0, BIG_WRITES, 0, MAX_WRITE_BYTES, 1, 0, 0, 0, 0, 0, 0, 0, 0, 0])),
        GETATTR => {
            let sizes = [3600, 0, 1, FILE_BYTES, FILE_BYTES / 512, 0, 0, 0].map(u64::to_ne_bytes);
            Ok([sizes.as_flattened(), &words(&[0, 0, 0, 0o100_600, 1, 0, 0, 0, 4096, 0])].concat())
        }
        OPEN => Ok(words(&[0, 0, DIRECT_IO, 0])),
        STATFS => Ok([words(&[0; 10]), words(&[4096, 255, 4096]), words(&[0; 7])].concat()),
        RELEASE => Ok(Vec::new()),
        _ => Err(Errno::NOSYS),
    }
}

fn word(bytes: &[u8], index: usize) -> u32 {
    u32::from_ne_bytes(bytes.as_chunks().0[index])
}

fn words(words: &[u32]) -> Vec<u8> {
    words.iter().flat_map(|word| word.to_ne_bytes()).collect()
}
