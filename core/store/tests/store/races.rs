//! Orders of events that are too rare for the seeded tests to find.

use std::io;

use paddock_store::{
    Action, Device, Done, Inspection, Io, Losses, MemoryDevice, Op, OpError, Outcome, Store,
};
use paddock_types::Content::{Data, Zero};
use paddock_types::{Epoch, SlotId};

use crate::bench::{Bench, FIRST, MIB, read, settings, version, write};
use crate::model::{build, object};

const ROOTS: [u64; 2] = [4096, 17 * 4096];

/// A tiny store with one block at rest in its extent, and its table page in the cache.
fn one_block() -> Bench {
    let mut bench = Bench::new(settings(64 * MIB).tiny());
    bench.apply(write(object(0, 0, 0), 0..1, version(1, Data)));
    bench.reopen();
    bench.read(object(0, 0, 0), FIRST).unwrap();
    bench
}

fn begin_slow_read(bench: &mut Bench) -> Io {
    bench.store.submit(7, read(object(0, 0, 0), FIRST));
    bench.store.poll_io().expect("the read goes to the device")
}

fn finish(bench: &mut Bench, io: &Io) -> (u64, Result<Done, OpError>) {
    bench.store.complete(io.id, bench.device.perform(&io.action).unwrap());
    bench.settle();
    bench.store.poll_done().unwrap()
}

#[test]
fn a_checkpoint_does_not_write_under_a_slow_read() {
    let mut bench = one_block();
    let slow = begin_slow_read(&mut bench);
    bench.apply(write(object(0, 0, 0), 0..1, version(2, Data)));
    bench.apply(write(object(0, 0, 0), 0..20, version(3, Data)));
    let old = build(FIRST, true, |_| version(1, Data));
    assert_eq!(finish(&mut bench, &slow), (7, Ok(Done::Blocks(old))));
}

#[test]
fn damage_found_late_does_not_condemn_a_newer_write() {
    let mut bench = one_block();
    bench.device.damage(bench.offset_of(object(0, 0, 0)), &[1]);
    let slow = begin_slow_read(&mut bench);
    bench.apply(write(object(0, 0, 0), 0..1, version(2, Data)));
    assert_eq!(finish(&mut bench, &slow).0, 7);
    assert_eq!(bench.read(object(0, 0, 0), FIRST), Ok(build(FIRST, true, |_| version(2, Data))));
}

#[test]
fn a_loss_outlives_a_boot_submitted_before_it_was_found_and_any_compaction() {
    let mut bench = one_block();
    bench.reopen();
    bench.device.damage(bench.first_table_offset(), &[0xFF; 4096]);
    bench.store.submit(1, read(object(0, 0, 0), FIRST));
    bench.store.submit(2, Op::Boot { epoch: Epoch(2) });
    bench.settle();
    assert_eq!(bench.store.poll_done(), Some((1, Err(OpError::LostStamps))));
    assert_eq!(bench.store.poll_done(), Some((2, Ok(Done::Ok))));

    for sequence in 1..500 {
        bench.apply(write(object(1, 0, 0), 0..1, version(sequence, Zero)));
    }
    bench.lose_power();
    assert_eq!(bench.store.lost(), Losses::Slots(vec![SlotId(0)]));
}

/// A large store's root has several sectors, so a torn one is no root at all.
#[test]
fn the_power_never_tears_both_roots() {
    struct Watcher(MemoryDevice, Vec<u64>);
    impl Device for Watcher {
        fn perform(&mut self, action: &Action) -> io::Result<Outcome> {
            match action {
                Action::Write { offset, .. } if ROOTS.contains(offset) => self.1.push(*offset),
                Action::Sync => {
                    let mut torn = self.0.clone();
                    self.1.drain(..).for_each(|root| torn.damage(root, &[0xFF; 64]));
                    assert_eq!(Inspection::open(torn).unwrap().objects().count(), 1);
                }
                _ => {}
            }
            self.0.perform(action)
        }

        fn fixed_bytes(&self) -> Option<u64> {
            None
        }
    }
    let Bench { device, settings, .. } = one_block();
    let mut watcher = Watcher(device, Vec::new());
    Store::open(&mut watcher, settings).unwrap();
    assert!(watcher.1.is_empty(), "the journal is reused while a root that points to it may come back");
}
