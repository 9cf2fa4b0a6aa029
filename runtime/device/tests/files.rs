//! The store on real files and block devices, with each backend.

mod common;
mod devices;
mod page_store;

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::RwLock;
use std::time::{Duration, Instant};

use bytes::Bytes;
use common::{Loop, settings, write};
use paddock_device::direct::AlignedBuffer;
use paddock_device::{Backend, Driver, FileError, StoreFile};
use paddock_page_store::{Inspection, Store};
use paddock_store_api::{BlockStore, Done, Op};
use paddock_types::{BlockRange, Content, LayerId, NodeKey, ObjectId, ObjectIndex, SlotId};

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

/// Some of the long ones are aligned, and so are written without a copy.
fn data(index: u16) -> Bytes {
    let shift = usize::from(index.is_multiple_of(3));
    let mut data = AlignedBuffer::zeroed(shift + range(index).bytes());
    fastrand::Rng::with_seed(index.into()).fill(&mut data);
    Bytes::from(data).slice(shift..)
}

fn read(index: u16) -> Op {
    let ObjectId { slot, layer, index: at } = object(index);
    Op::Read { slot, layers: [layer].into_iter().collect(), index: at, range: range(index), with_data: true }
}

fn run(node: &mut Loop, ops: impl IntoIterator<Item = Op>) -> Vec<Done> {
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
fn the_space_of_deleted_data_is_used_again_and_the_driver_comes_to_rest() {
    for backend in BACKENDS {
        let file = tempfile::NamedTempFile::new().unwrap();
        let mut node = Loop::open(file.path(), settings(CAPACITY), Some(backend));
        for round in 1..=20 {
            run(&mut node, (0..8).map(|index| write(object(index), range(0), round, data(0))));
            run(&mut node, [Op::DropLayer { slot: SlotId(0), layer: LayerId(0) }]);
        }
        assert!(file.as_file().metadata().unwrap().blocks() * 512 < 40 << 20);

        let began = Instant::now();
        while node.driver.progress().stalled_for() > Duration::ZERO {
            assert!(began.elapsed() < TIMEOUT, "{backend:?} is still busy");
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
fn a_write_that_takes_long_is_timed_as_a_write_and_needs_no_sync() {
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
    assert_eq!((counts(0.0)["read"], counts(0.0)["sync"]), (0, 0));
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
    let inspect = || {
        Inspection::open(StoreFile::open_read_only(file.path()).unwrap(), Some(NodeKey::PREDICTABLE)).unwrap()
    };
    let locate = || inspect().blocks(object(1), range(1)).unwrap().unwrap()[0];
    let bytes_at = |offset| {
        let mut bytes = vec![0; 4096];
        file.as_file().read_exact_at(&mut bytes, offset).unwrap();
        bytes
    };
    run(&mut Loop::open(file.path(), settings(CAPACITY), None), [write(object(1), range(1), 1, data(1))]);
    drop(Loop::open(file.path(), settings(CAPACITY), None));
    let offset = locate().offset.unwrap();
    assert!(inspect().page_at(offset).unwrap() == Some(data(1)) && bytes_at(offset) != data(1));

    file.as_file().write_all_at(&[!bytes_at(offset)[0]], offset).unwrap();
    assert!(!locate().intact);
    let found = run(&mut Loop::open(file.path(), settings(CAPACITY), None), [read(1)]);
    assert!(matches!(&found[0], Done::Blocks(blocks) if blocks.spans[0].version.content == Content::Damaged));
}
