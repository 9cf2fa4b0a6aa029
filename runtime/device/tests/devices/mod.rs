//! Where a block device differs from a file.

use std::fs::{self, File};
use std::path::PathBuf;
use std::process::Command;
use std::sync::{PoisonError, RwLockWriteGuard};
use std::time::{Duration, Instant};

use paddock_device::{Candidate, StoreFile};
use paddock_store_api::{Action, BlockStore, Device, Outcome};

use crate::common::{Loop, settings, write};
use crate::{BACKENDS, CAPACITY, CHILDREN, TIMEOUT, data, object, range, read, run};

/// A blank device that goes with this value, or with the process.
pub(crate) struct LoopDevice {
    pub(crate) path: PathBuf,
    image: tempfile::NamedTempFile,
    _open: File,
    _starts_children: RwLockWriteGuard<'static, ()>,
}

pub(crate) fn succeed(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap()
}

impl LoopDevice {
    pub(crate) fn new(bytes: u64) -> Self {
        let _starts_children = CHILDREN.write().unwrap_or_else(PoisonError::into_inner);
        let image = tempfile::NamedTempFile::new().unwrap();
        image.as_file().set_len(bytes).unwrap();
        let path = PathBuf::from(
            succeed(Command::new("losetup").args(["--find", "--show"]).arg(image.path())).trim(),
        );
        let _open = File::open(&path).unwrap();
        succeed(Command::new("losetup").arg("--detach").arg(&path));
        Candidate::open(&path).unwrap().set_aside().unwrap();
        Self { path, image, _open, _starts_children }
    }

    pub(crate) fn resize(&self, bytes: u64) {
        self.image.as_file().set_len(bytes).unwrap();
        succeed(Command::new("losetup").arg("--set-capacity").arg(&self.path));
    }

    /// As the kernel has counted them.
    pub(crate) fn discarded_bytes(&self) -> u64 {
        let name = self.path.file_name().unwrap().to_str().unwrap();
        let counts = fs::read_to_string(format!("/sys/block/{name}/stat")).unwrap();
        counts.split_whitespace().nth(13).unwrap().parse::<u64>().unwrap() * 512
    }
}

#[test]
fn a_read_or_a_write_fails_the_driver_once_the_device_has_lost_its_size_as_root() {
    for backend in BACKENDS {
        for op in [read(0), write(object(1), range(1), 1, data(1))] {
            let device = LoopDevice::new(CAPACITY);
            let mut node = Loop::open(&device.path, settings(CAPACITY), Some(backend));
            run(&mut node, [write(object(0), range(0), 1, data(0))]);
            drop(node);
            let mut node = Loop::open(&device.path, settings(CAPACITY), Some(backend));
            device.resize(0);

            node.store.submit(0, op);
            let began = Instant::now();
            let error = loop {
                assert!(began.elapsed() < TIMEOUT, "{backend:?} waits for space");
                if let Err(error) =
                    node.try_turn(Duration::from_millis(10), |_, done| panic!("it gave {done:?}"))
                {
                    break error;
                }
            };
            assert!(error.to_string().contains("lost its size"), "{error}");
        }
    }
}

#[test]
fn a_batch_of_reads_comes_back_in_its_order_as_root() {
    let device = LoopDevice::new(CAPACITY);
    let mut file = StoreFile::open(&device.path).unwrap();
    let offset = |index: u16| u64::from(index % 7 * 100 + index) * 8192;
    for index in 1..50 {
        file.perform(&Action::durable_write(offset(index), data(index))).unwrap();
    }
    let ranges: Vec<_> = (1..50).map(|index| offset(index)..offset(index) + 4096).collect();
    let outcomes = file.read_all(&ranges).unwrap();
    assert_eq!(outcomes.len(), ranges.len());
    for (index, outcome) in (1..).zip(outcomes) {
        assert!(matches!(outcome, Outcome::Read(bytes) if bytes == data(index)));
    }
}
