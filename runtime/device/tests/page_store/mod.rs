//! The page store on real file systems and block devices.

mod drive;
mod guest;

use std::os::unix::fs::MetadataExt;
use std::time::{Duration, Instant};

use paddock_device::{Backend, Driver, FileError};
use paddock_page_store::{Settings, Store};
use paddock_store_api::{BlockStore, Op, OpenError};
use paddock_types::{BlockRange, LayerId, ReserveAccess, SlotId};

use self::drive::{Drive, Kind};
use self::guest::Guest;
use crate::common::{Loop, settings as thin, write};
use crate::{BACKENDS, TIMEOUT, object, run};

const MIB: u64 = 1 << 20;
const FILE_SYSTEMS: [Kind; 3] = [Kind::Tmpfs, Kind::Ext4, Kind::Xfs];
const DROP_ALL: Op = Op::DropLayer { slot: SlotId(0), layer: LayerId(0) };

fn settings(capacity_bytes: u64) -> Settings {
    Settings { is_thin: false, ..thin(capacity_bytes) }
}

fn open(drive: &Drive, settings: Settings, backend: Backend) -> Loop {
    Loop::open(&drive.store, settings, Some(backend))
}

fn until(node: &mut Loop, what: &str, holds: impl Fn(&Store) -> bool) {
    let began = Instant::now();
    while !holds(&node.store) {
        assert!(began.elapsed() < TIMEOUT, "timed out waiting until {what}");
        node.turn(Duration::from_millis(10), |_, _| {});
    }
}

#[test]
fn every_backend_keeps_what_was_answered_when_the_drive_is_cut_off_in_the_middle_of_writes_as_root() {
    for kind in FILE_SYSTEMS.into_iter().chain([Kind::Raw]) {
        for settings in [settings(64 * MIB), thin(64 * MIB).tiny()] {
            let (drive, mut guest) = (Drive::new(kind), Guest::new());
            for backend in [BACKENDS, BACKENDS].concat() {
                let mut node = open(&drive, settings, backend);
                guest.check(&mut node);
                guest.write_at_random(&mut node, 8, 600).unwrap();
                drive.crash(node);
            }
            guest.check(&mut open(&drive, settings, Backend::Ring));
        }
    }
}

#[test]
fn a_store_fills_overwrites_starts_and_deletes_on_a_file_system_with_no_free_block_as_root() {
    for (kind, backend) in FILE_SYSTEMS.into_iter().zip([Backend::Inline, Backend::Ring, Backend::Threads]) {
        let (drive, mut guest) = (Drive::new(kind), Guest::new());
        let mut node = open(&drive, settings(64 * MIB), backend);
        drive.fill();

        assert!(guest.fill(&mut node) >= 60 * MIB, "{kind:?}");
        guest.write_at_random(&mut node, 15, 4000).unwrap();
        drop(node);
        let mut node = open(&drive, settings(64 * MIB), backend);
        guest.check(&mut node);
        run(&mut node, [DROP_ALL]);
        assert_eq!(node.store.used_bytes(), 0);
    }
}

#[test]
fn a_thin_store_is_full_when_its_file_system_refuses_to_grow_it_and_grows_again_later_as_root() {
    for kind in FILE_SYSTEMS {
        let (drive, mut guest) = (Drive::new(kind), Guest::new());
        let mut node = open(&drive, thin(128 * MIB), Backend::Ring);
        drive.fill();
        let before = guest.fill(&mut node);
        assert!(before < 32 * MIB && node.store.capacity_bytes() < 32 * MIB, "{kind:?}");

        drive.empty();
        until(&mut node, "it has grown", |store| store.free_bytes(ReserveAccess::Ordinary) > 64 * MIB);
        assert!(guest.fill(&mut node) >= 120 * MIB, "{kind:?}");
        guest.check(&mut node);
    }
}

#[test]
fn a_file_in_memory_grows_a_little_at_each_turn_and_gives_back_a_growth_that_is_refused_midway_as_root() {
    let drive = Drive::new(Kind::Tmpfs);
    let mut node = open(&drive, thin(128 * MIB), Backend::Inline);
    let allocated = || drive.store.metadata().unwrap().blocks() * 512;
    let is_midway = || allocated() > drive.store.metadata().unwrap().len();
    let (range, mut count) = (BlockRange::new(0, 32), 0);
    while count < 500 || !is_midway() {
        let before = allocated();
        run(&mut node, [write(object(count), range, 1, vec![1; range.bytes()].into())]);
        assert!(allocated() - before < MIB, "write {count} waited for {} bytes", allocated() - before);
        count += 1;
    }
    drive.fill();
    until(&mut node, "it has been refused", |store| store.capacity_bytes() < 100 * MIB && !is_midway());
    drive.empty();
    until(&mut node, "it has grown", |store| store.capacity_bytes() > 120 * MIB);
}

#[test]
fn a_store_that_does_not_fit_its_file_system_is_refused_and_leaves_the_space_free_as_root() {
    for kind in FILE_SYSTEMS {
        let drive = Drive::new(kind);
        let free_bytes = drive.free_bytes();
        assert!(Driver::open::<Store>(&drive.store, settings(4096 * MIB)).is_err());
        assert!(drive.free_bytes() + MIB > free_bytes, "{kind:?} keeps the space");
        open(&drive, settings(64 * MIB), Backend::Ring);
    }
}

#[test]
fn a_full_copy_on_write_file_system_fails_the_drive_and_loses_nothing_as_root() {
    let (drive, mut guest) = (Drive::new(Kind::Btrfs), Guest::new());
    let mut node = open(&drive, settings(64 * MIB), Backend::Ring);
    guest.write_at_random(&mut node, 8, 200).unwrap();
    drive.fill();
    let error = guest.write_at_random(&mut node, 8, 100_000).unwrap_err();
    assert!(error.to_string().contains("its file system is full"), "{error}");
    drop(node);

    drive.empty();
    guest.check(&mut open(&drive, settings(64 * MIB), Backend::Ring));
}

#[test]
fn a_device_that_has_grown_is_used_and_one_that_has_shrunk_is_refused_as_root() {
    let (drive, mut guest, settings) = (Drive::new(Kind::Raw), Guest::new(), settings(4096 * MIB));
    let before = guest.fill(&mut open(&drive, settings, Backend::Ring));
    drive.device.resize(2 * Drive::BYTES);
    let mut node = open(&drive, settings, Backend::Ring);
    assert!(guest.fill(&mut node) > 2 * before);
    guest.check(&mut node);
    drop(node);

    drive.device.resize(2 * Drive::BYTES - MIB);
    let refusal = Driver::open::<Store>(&drive.store, settings).map(drop);
    assert!(
        matches!(refusal, Err(FileError::Refused { cause: OpenError::TooSmall { .. }, .. })),
        "{refusal:?}"
    );
}

#[test]
fn a_device_hears_of_the_space_that_a_deletion_frees_as_root() {
    for backend in BACKENDS {
        let (drive, mut guest) = (Drive::new(Kind::Raw), Guest::new());
        let mut node = open(&drive, settings(64 * MIB), backend);
        guest.fill(&mut node);
        let before = drive.device.discarded_bytes();
        run(&mut node, [DROP_ALL]);
        until(&mut node, "it has discarded", |_| drive.device.discarded_bytes() >= before + 40 * MIB);
    }
}
