//! The store on real files and block devices, with each backend.

mod common;
mod devices;
mod page_store;

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;
use std::process::Command;
use std::sync::{PoisonError, RwLock, RwLockWriteGuard};
use std::time::{Duration, Instant};

use bytes::Bytes;
use common::{Loop, settings, write};
use paddock_device::{Backend, Driver, FileError, StoreFile};
use paddock_store::{Inspection, Store};
use paddock_store_api::{BlockStore, Done, Op};
use paddock_types::{BlockRange, Content, LayerId, Losses, ObjectId, ObjectIndex, SlotId};

const BACKENDS: [Backend; 3] = [Backend::Inline, Backend::Ring, Backend::Threads];
const CAPACITY: u64 = 1 << 30;
/// Long enough that a lost wake-up fails the test.
const TIMEOUT: Duration = Duration::from_secs(60);

/// A child that is being started shares every open file, and so keeps a store locked that another test has closed.
/// A test that starts one has this for writing, and one that opens a store again has it for reading.
static CHILDREN: RwLock<()> = RwLock::new(());

fn object(index: u16) -> ObjectId {
    ObjectId { index: ObjectIndex(index.into()), ..ObjectId::default() }
}

fn range(index: u16) -> BlockRange {
    BlockRange::new(index, index + if index.is_multiple_of(50) { 256 } else { 1 })
}

fn data(index: u16) -> Bytes {
    let mut data = vec![0; range(index).bytes()];
    fastrand::Rng::with_seed(index.into()).fill(&mut data);
    data.into()
}

fn read(index: u16) -> Op {
    let ObjectId { slot, layer, index: at } = object(index);
    Op::Read { slot, layers: [layer].into_iter().collect(), index: at, range: range(index), with_data: true }
}

fn run(node: &mut Loop<impl BlockStore>, ops: impl IntoIterator<Item = Op>) -> Vec<Done> {
    let mut results: Vec<_> =
        (0..).zip(ops).map(|(token, op)| node.store.submit(token, op)).map(|()| None).collect();
    while results.contains(&None) {
        let began = Instant::now();
        node.turn(TIMEOUT, |token, done| results[usize::try_from(token).unwrap()] = Some(done));
        assert!(began.elapsed() < TIMEOUT, "the loop was not woken");
    }
    results.into_iter().flatten().collect()
}

#[test]
fn what_one_backend_wrote_the_next_reads_back() {
    let _no_children = CHILDREN.read();
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("store");
    for (round, backend) in (1..).zip(BACKENDS.into_iter().chain([Backend::Ring])) {
        let mut node = Loop::open(&path, settings(CAPACITY), Some(backend));
        let new = (round - 1) * 150..round * 150;
        run(&mut node, new.clone().map(|index| write(object(index), range(index), 1, data(index))));
        for (index, done) in (0..).zip(run(&mut node, (0..new.end).map(read))) {
            assert!(
                matches!(done, Done::Blocks(blocks) if blocks.data == data(index)),
                "{backend:?}, object {index}"
            );
        }
    }
}

#[test]
fn deleted_data_returns_to_the_file_system_and_the_driver_comes_to_rest() {
    for backend in BACKENDS {
        let file = tempfile::NamedTempFile::new().unwrap();
        let taken_bytes = || file.as_file().metadata().unwrap().blocks() * 512;
        let mut node = Loop::open(file.path(), settings(CAPACITY), Some(backend));
        run(&mut node, (0..8).map(|index| write(object(index), range(0), 1, data(0))));
        assert!(taken_bytes() >= 8 << 20);

        run(&mut node, [Op::DropLayer { slot: SlotId(0), layer: LayerId(0) }]);
        let began = Instant::now();
        while taken_bytes() > 1 << 20 || node.driver.progress().stalled_for() > Duration::ZERO {
            assert!(began.elapsed() < TIMEOUT, "{backend:?} keeps {} bytes", taken_bytes());
            node.turn(Duration::from_millis(10), |_, _| {});
        }
    }
}

#[test]
fn an_operation_that_never_finishes_shows_as_a_stall() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let mut node = Loop::open(file.path(), settings(CAPACITY), Some(Backend::Threads));
    let progress = node.driver.progress();
    assert_eq!(progress.stalled_for(), Duration::ZERO);
    node.store.submit(0, write(object(1), range(1), 1, data(1)));
    node.driver.drive(&mut node.store).unwrap();
    std::thread::sleep(Duration::from_millis(20));
    assert!(progress.stalled_for() >= Duration::from_millis(20));
}

#[test]
fn a_write_that_takes_long_is_timed_apart_from_its_sync() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let mut node = Loop::open(file.path(), settings(CAPACITY), Some(Backend::Threads));
    node.store.submit(0, write(object(1), range(1), 1, data(1)));
    node.driver.drive(&mut node.store).unwrap();
    std::thread::sleep(Duration::from_millis(20));
    while !node.store.has_done() {
        node.driver.drive(&mut node.store).unwrap();
    }
    let progress = node.driver.progress();
    let counts = |after_seconds| {
        let slower = |&(end, count): &(f64, u64)| if end > after_seconds { count } else { 0 };
        let kinds = progress.timings().by_kind();
        BTreeMap::from_iter(
            kinds.map(|(kind, timing)| (kind, timing.buckets().iter().map(slower).sum::<u64>())),
        )
    };
    assert_eq!((counts(0.0)["read"], counts(0.0)["sync"]), (0, 1));
    assert!(counts(0.02)["write"] > 0);
}

#[test]
fn a_store_in_use_or_a_foreign_file_is_refused_untouched() {
    let _no_children = CHILDREN.read();
    let file = tempfile::NamedTempFile::new().unwrap();
    let first = Driver::open::<Store>(file.path(), settings(CAPACITY)).unwrap();
    assert!(matches!(Driver::open::<Store>(file.path(), settings(CAPACITY)), Err(FileError::InUse { .. })));
    assert!(matches!(StoreFile::open_read_only(file.path()), Err(FileError::InUse { .. })));
    drop(first);

    fs::write(file.path(), "somebody's thesis").unwrap();
    assert!(matches!(Driver::open::<Store>(file.path(), settings(CAPACITY)), Err(FileError::Refused { .. })));
    assert_eq!(fs::read_to_string(file.path()).unwrap(), "somebody's thesis");
}

#[test]
fn inspection_finds_the_bytes_of_a_block_and_a_read_finds_them_flipped() {
    let _no_children = CHILDREN.read();
    let file = tempfile::NamedTempFile::new().unwrap();
    let inspect = || Inspection::open(StoreFile::open_read_only(file.path()).unwrap()).unwrap();
    let locate = || inspect().blocks(object(1), range(1)).unwrap().unwrap()[0];
    let bytes_at = |offset| {
        let mut bytes = vec![0; 4096];
        file.as_file().read_exact_at(&mut bytes, offset).unwrap();
        bytes
    };
    run(&mut Loop::open(file.path(), settings(CAPACITY), None), [write(object(1), range(1), 1, data(1))]);
    let in_wal = locate().offset.unwrap();
    drop(Loop::open(file.path(), settings(CAPACITY), None));
    let in_extent = locate().offset.unwrap();
    assert!(in_wal != in_extent && bytes_at(in_wal) == data(1) && bytes_at(in_extent) == data(1));

    file.as_file().write_all_at(&[!data(1)[0]], in_extent).unwrap();
    assert!(!locate().intact);
    let found = run(&mut Loop::open(file.path(), settings(CAPACITY), None), [read(1)]);
    assert!(matches!(&found[0], Done::Blocks(blocks) if blocks.spans[0].version.content == Content::Damaged));
}

/// A small file system in memory.
struct Mount {
    folder: tempfile::TempDir,
    _alone: RwLockWriteGuard<'static, ()>,
}

impl Mount {
    fn new() -> Self {
        let alone = CHILDREN.write().unwrap_or_else(PoisonError::into_inner);
        let folder = tempfile::tempdir().unwrap();
        let mut mount = Command::new("mount");
        assert!(
            mount
                .args(["-t", "tmpfs", "-o", "size=512M", "tmpfs"])
                .arg(folder.path())
                .status()
                .unwrap()
                .success()
        );
        Self { folder, _alone: alone }
    }

    fn fill(&self) {
        let stranger = fs::File::create(self.folder.path().join("stranger")).unwrap();
        let space = rustix::fs::fstatvfs(&stranger).unwrap();
        let free_bytes = space.f_bavail * space.f_frsize;
        rustix::fs::fallocate(&stranger, rustix::fs::FallocateFlags::empty(), 0, free_bytes).unwrap();
    }
}

impl Drop for Mount {
    fn drop(&mut self) {
        let _ = Command::new("umount").arg("--lazy").arg(self.folder.path()).status();
    }
}

/// Leaves a stopped store with writes that it accepted just as its file system filled.
fn overflowed(mount: &Mount, backend: Backend) -> PathBuf {
    let path = mount.folder.path().join("store");
    let mut node = Loop::open(&path, settings(CAPACITY), Some(backend));
    run(&mut node, (0..60).map(|index| write(object(index), range(index), 1, data(index))));
    run(&mut node, (0..60).map(read));
    for index in 60..120 {
        node.store.submit(index.into(), write(object(index), range(index), 1, data(index)));
    }
    mount.fill();
    let mut finished = 0;
    while finished < 60 {
        node.turn(TIMEOUT, |_, _| finished += 1);
    }
    path
}

#[test]
fn every_backend_starts_reads_and_deletes_on_a_file_system_with_no_free_block_as_root() {
    for backend in BACKENDS {
        let mount = Mount::new();
        let path = overflowed(&mount, backend);
        for _ in 0..3 {
            let mut node = Loop::open(&path, settings(CAPACITY), Some(backend));
            for (index, done) in (0..).zip(run(&mut node, (0..120).map(read))) {
                assert!(matches!(done, Done::Blocks(blocks) if blocks.data == data(index)), "{backend:?}");
            }
        }
        let mut node = Loop::open(&path, settings(CAPACITY), Some(backend));
        run(&mut node, [Op::DropLayer { slot: SlotId(0), layer: LayerId(0) }]);
        drop(node);
        assert_eq!(Inspection::open(StoreFile::open_read_only(&path).unwrap()).unwrap().data_bytes(), 0);
    }
}

#[test]
fn a_lost_overflow_file_shows_as_damage_or_as_an_old_drive_as_root() {
    for has_restarted in [false, true] {
        let mount = Mount::new();
        let path = overflowed(&mount, Backend::Inline);
        if has_restarted {
            drop(Loop::open(&path, settings(CAPACITY), None));
        }
        let inspect = || Inspection::open(StoreFile::open_read_only(&path).unwrap());
        let before = inspect().unwrap().watermark();
        fs::remove_file(StoreFile::overflow_path(&path)).unwrap();
        fs::remove_file(mount.folder.path().join("stranger")).unwrap();

        drop(Loop::open(&path, settings(CAPACITY), None));
        let mut store = inspect().unwrap();
        let is_old = store.watermark().store != before.store || store.watermark().commits < before.commits;
        let mut is_noticed = is_old || store.lost() != Losses::None;
        let may_lack_writes = is_noticed;
        for index in 0..120 {
            let Some(blocks) = store.blocks(object(index), range(index)).unwrap() else {
                is_noticed = true;
                continue;
            };
            for (block, wanted) in blocks.iter().zip(data(index).chunks(4096)) {
                match block.version.content {
                    Content::Data if block.intact => {
                        assert!(store.page_at(block.offset.unwrap()).unwrap() == wanted)
                    }
                    Content::Data | Content::Damaged => is_noticed = true,
                    Content::Unwritten | Content::Zero => assert!(may_lack_writes, "object {index}"),
                }
            }
        }
        assert!(is_noticed);
    }
}
