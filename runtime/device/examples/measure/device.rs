//! The block device under the measurements: what the kernel has counted on it, and what it does without a store.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use paddock_device::{Candidate, direct};
use tempfile::NamedTempFile;

/// A loop device that goes with this value. It has no volatile cache, like a drive that is safe from losses of power.
pub(crate) struct LoopDevice {
    pub(crate) path: PathBuf,
    _open: File,
}

impl LoopDevice {
    /// The first `written_bytes` of its image exist beforehand, so that no measurement pays for their allocation.
    pub(crate) fn new(folder: &Path, bytes: u64, written_bytes: u64) -> Self {
        let (mut image, zeroes) = (NamedTempFile::new_in(folder).unwrap(), vec![0; 1 << 20]);
        (0..written_bytes >> 20).for_each(|_| image.write_all(&zeroes).unwrap());
        image.as_file().set_len(bytes).unwrap();
        let path = output(Command::new("losetup").args(["--find", "--show"]).arg(image.path()));
        let path = PathBuf::from(path.trim());
        let device = Self { _open: File::open(&path).unwrap(), path };
        output(Command::new("losetup").arg("--detach").arg(&device.path));
        fs::write(device.sys("queue/write_cache"), "write through").unwrap();
        device
    }

    /// Lets a new store be made on it.
    pub(crate) fn erase(&self) {
        Candidate::open(&self.path).unwrap().set_aside().unwrap();
    }

    /// Reads, writes and KiB written so far.
    pub(crate) fn work(&self) -> [u64; 3] {
        let counts = fs::read_to_string(self.sys("stat")).unwrap();
        let counts: Vec<u64> = counts.split_whitespace().map(|count| count.parse().unwrap()).collect();
        [counts[0], counts[4], counts[6] / 2]
    }

    /// How many 4 KiB operations a second one thread of fio makes. It submits and reaps in batches, as the driver does.
    pub(crate) fn fio(&self, pattern: &str, depth: u64, duration: Duration) -> f64 {
        let options = format!(
            "--name=bare --ioengine=io_uring --direct=1 --bs=4k --rw={pattern} --iodepth={depth} \
             --iodepth_batch_submit={depth} --iodepth_batch_complete_max={depth} --norandommap --gtod_reduce=1 \
             --time_based --runtime={}ms --output-format=terse --filename",
            duration.as_millis()
        );
        let report = output(Command::new("fio").args(options.split_whitespace()).arg(&self.path));
        let [reads, writes] = [7, 48].map(|at| report.split(';').nth(at).unwrap().parse::<f64>().unwrap());
        reads + writes
    }

    /// Reads one page every millisecond while `work` runs, and returns the longest time between two answers too.
    pub(crate) fn probe<T>(&self, work: impl FnOnce() -> T) -> (T, Duration) {
        let (file, is_over) = (File::open(&self.path).unwrap(), AtomicBool::new(false));
        direct::bypass_page_cache(&file).unwrap();
        thread::scope(|scope| {
            let probe = scope.spawn(|| {
                let mut longest = Duration::ZERO;
                while !is_over.load(Ordering::Relaxed) {
                    let began = Instant::now();
                    thread::sleep(Duration::from_millis(1));
                    direct::read_pages(&file, 0, 4096).unwrap();
                    longest = longest.max(began.elapsed());
                }
                longest
            });
            let result = work();
            is_over.store(true, Ordering::Relaxed);
            (result, probe.join().unwrap())
        })
    }

    fn sys(&self, name: &str) -> PathBuf {
        Path::new("/sys/block").join(self.path.file_name().unwrap()).join(name)
    }
}

impl Drop for LoopDevice {
    /// The setting would outlast the image.
    fn drop(&mut self) {
        let _ = fs::write(self.sys("queue/write_cache"), "write back");
    }
}

fn output(command: &mut Command) -> String {
    let output = command.output().unwrap_or_else(|error| panic!("cannot run {command:?}: {error}"));
    assert!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}
