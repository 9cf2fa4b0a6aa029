//! Interleavings that are too rare for the randomised tests to find.

use paddock_store_api::{BlockStore, Device, Done, Io, OpError};
use paddock_types::Content::{Data, Zero};
use paddock_types::{BlockRange, Time};

use crate::Engine;
use crate::bench::{Bench, FIRST, MIB, read, settings, version, write};
use crate::model::{build, object};

/// A tiny store with one block, whose data is only on the device and whose metadata is cached.
pub fn one_block<E: Engine>() -> Bench<E> {
    let mut bench = Bench::<E>::new(E::tiny(settings::<E>(64 * MIB)));
    bench.apply(write(object(0, 0, 0), 0..1, version(1, Data)));
    bench.reopen();
    bench.read(object(0, 0, 0), FIRST).unwrap();
    bench
}

/// Submits a read of that block under token 7, and returns its device operation without performing it.
pub fn begin_slow_read<E: Engine>(bench: &mut Bench<E>) -> Io {
    bench.store.submit(7, read(object(0, 0, 0), FIRST));
    bench.store.poll_io().expect("the read goes to the device")
}

pub(crate) fn background_work_does_not_write_under_a_slow_read<E: Engine>() {
    let mut bench = one_block::<E>();
    let slow = begin_slow_read(&mut bench);
    // Together these are enough to start background work in a tiny store.
    bench.apply(write(object(0, 0, 0), 0..20, version(2, Data)));
    bench.apply(write(object(0, 0, 0), 0..20, version(3, Data)));
    let old = build(FIRST, true, |_| version(1, Data));
    assert_eq!(finish(&mut bench, &slow), (7, Ok(Done::Blocks(old.with_checksum()))));
}

pub(crate) fn damage_found_late_does_not_mark_a_newer_write_as_damaged<E: Engine>() {
    let mut bench = one_block::<E>();
    bench.device.damage(bench.offset_of(object(0, 0, 0)), &[1]);
    let slow = begin_slow_read(&mut bench);
    bench.apply(write(object(0, 0, 0), 0..1, version(2, Data)));
    assert_eq!(finish(&mut bench, &slow).0, 7);
    assert_eq!(bench.read(object(0, 0, 0), FIRST), Ok(build(FIRST, true, |_| version(2, Data))));
}

pub(crate) fn recovering_a_zero_write_does_not_erase_a_later_write<E: Engine>() {
    for steps in 0..16 {
        let mut bench = one_block::<E>();
        bench.store.submit(0, write(object(0, 0, 0), 1..400, version(2, Zero)));
        for _ in 0..steps {
            bench.device.step(Time::ZERO, &mut bench.store).unwrap();
        }
        bench.store.submit(1, write(object(0, 0, 0), 1..5, version(3, Data)));
        while bench.store.poll_done().is_none_or(|(token, _)| token != 1) {
            bench.device.step(Time::ZERO, &mut bench.store).unwrap();
        }
        bench.lose_power();
        let range = BlockRange::new(1, 5);
        assert_eq!(bench.read(object(0, 0, 0), range), Ok(build(range, true, |_| version(3, Data))));
    }
}

fn finish<E: Engine>(bench: &mut Bench<E>, io: &Io) -> (u64, Result<Done, OpError>) {
    bench.store.complete(io.id, bench.device.perform(&io.action).unwrap());
    bench.run_until_idle();
    bench.store.poll_done().unwrap()
}
