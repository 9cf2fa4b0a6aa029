//! Checkpoints, table pages and the superblock.

use paddock_store::Store;
use paddock_store_api::{Action, BlockStore, Device, Done, MemoryDevice, Op, OpError, OpenError};
use paddock_store_conformance::bench::{Dying, FIRST, MIB, version, write};
use paddock_store_conformance::model::object;
use paddock_types::Content::Data;
use paddock_types::{BlockRange, Epoch, Losses, SlotId};

use crate::{Bench, first_table_offset, settings};

#[test]
fn a_checkpoint_keeps_the_queue_short_until_writes_pile_up_behind_it() {
    let mut bench = Bench::new(settings(1024 * MIB));
    let scatter = |bench: &mut Bench, indexes: std::ops::Range<u32>| {
        for index in indexes {
            bench.store.submit(0, write(object(0, 0, index), 0..1, version(1, Data)));
            while let Some(io) = bench.store.poll_io() {
                bench.store.complete(io.id, bench.device.perform(&io.action).unwrap());
            }
        }
    };
    let handed_out =
        |bench: &mut Bench| Vec::from_iter(std::iter::from_fn(|| bench.store.poll_background_io()));
    scatter(&mut bench, 0..300);
    let calm = loop {
        let ios = handed_out(&mut bench);
        if ios.len() > 2 {
            break ios.len();
        }
        ios.into_iter().for_each(|io| bench.store.complete(io.id, bench.device.perform(&io.action).unwrap()));
    };
    scatter(&mut bench, 300..900);
    let hurried = calm + handed_out(&mut bench).len();
    assert!(calm < 16 && hurried > 64, "{calm} and then {hurried} in flight");
}

#[test]
fn a_table_page_that_the_device_failed_to_write_is_a_loss_until_the_next_boot() {
    let mut bench = Bench::new(settings(64 * MIB));
    let (object, neighbour) = (object(0, 0, 0), object(1, 0, 0));
    bench.apply(write(object, 0..1, version(1, Data)));
    bench.apply(write(neighbour, 0..1, version(1, Data)));
    bench.reopen();
    let offset = first_table_offset(&bench);
    let stale = bench.device.perform(&Action::Read { offset, length: 4096 }).unwrap();
    bench.apply(write(object, 0..1, version(2, Data)));
    bench.reopen();
    bench.reopen();
    let paddock_store_api::Outcome::Read(stale) = stale else { panic!("not read") };
    bench.device.perform(&Action::write(offset, stale)).unwrap();

    assert_eq!(bench.read(object, BlockRange::OBJECT), Err(OpError::LostStamps));
    bench.lose_power();
    assert_eq!(bench.store.lost(), Losses::Slots(vec![SlotId(0)]));
    assert_eq!(bench.read(object, FIRST), Err(OpError::LostStamps));
    assert!(bench.read(neighbour, FIRST).is_ok());

    assert_eq!(bench.attempt(Op::Boot { epoch: Epoch(2) }), Ok(Done::Ok));
    bench.lose_power();
    assert_eq!(bench.store.lost(), Losses::None);
}

/// Why a store with this format number is refused, on a device that takes no write.
fn refusal_of(format: u8) -> OpenError {
    let mut device = MemoryDevice::new(1);
    let checksum = xxhash_rust::xxh3::xxh3_64_with_seed(&[format], u64::from_le_bytes(*b"PDCKlabl"));
    device.damage(0, &[b"PDCK", &1u32.to_le_bytes()[..], &checksum.to_le_bytes(), &[format]].concat());
    Store::open(&mut Dying { device: &mut device, changes_left: 0 }, settings(64 * MIB)).unwrap_err()
}

#[test]
fn a_newer_format_is_refused_untouched() {
    assert!(matches!(refusal_of(4), OpenError::NewerFormat { found: 4, known: 3 }));
}

#[test]
fn an_older_format_is_refused_untouched() {
    assert!(matches!(refusal_of(2), OpenError::OlderFormat { found: 2, known: 3 }));
}
