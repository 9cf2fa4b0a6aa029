//! Everything that takes space is counted, a full store stays usable, and no single gateway can take the
//! space that the others need.

use fastrand::Rng;
use paddock_store_api::{BlockStore, Done, MemoryDevice, Op, OpError, Requester};
use paddock_types::Content::{Data, Zero};
use paddock_types::{BlockRange, GatewayId, LayerId, ObjectIndex, Peer, ReserveAccess, SlotId, Time};

use crate::Engine;
use crate::bench::{Bench, MIB, settings, version, write};
use crate::model::{build, build_at, object};
use crate::seeds::for_each_seed;

fn attempt_for<E: Engine>(bench: &mut Bench<E>, gateway: &str, op: Op) -> Result<Done, OpError> {
    bench.store.submit_for(Requester::Gateway(Peer::Gateway(GatewayId::of(gateway))), 0, op);
    bench.run_until_idle();
    bench.store.poll_done().expect("the operation finishes").1
}

/// Zeroes one block in each of many objects, and returns how many fit.
fn scatter_zeroes<E: Engine>(bench: &mut Bench<E>) -> u32 {
    let is_refused = |&index: &u32| {
        bench.attempt(write(object(0, 0, index), 0..1, version(1, Zero))) == Err(OpError::Full)
    };
    (0..100_000).find(is_refused).expect("the store refuses at last")
}

pub(crate) fn stamps_without_data_count_against_the_capacity<E: Engine>() {
    let mut bench = Bench::<E>::new(settings::<E>(8 * MIB));
    scatter_zeroes(&mut bench);
    assert!(bench.device_bytes() < 12 * MIB && bench.store.fill().capacity > 95);

    bench.apply(Op::DropLayer { slot: SlotId(0), layer: LayerId(0) });
    assert_eq!((bench.store.fill().capacity, bench.store.capacity_bytes()), (0, 8 * MIB));
}

pub(crate) fn one_gateway_s_reservations_leave_most_of_the_free_space_to_the_others<E: Engine>() {
    let mut bench = Bench::<E>::new(settings::<E>(64 * MIB));
    let reserve = |index| Op::Reserve {
        object: object(0, 0, index),
        versions: build(BlockRange::OBJECT, false, |_| version(1, Data)),
        reserve_access: ReserveAccess::WholeReserve,
        until: Time::NEVER,
    };
    assert!((0..100).any(|index| attempt_for(&mut bench, "hoarder", reserve(index)).is_err()));

    let fill = |index| write(object(1, 0, index), 0..256, version(1, Data));
    let written = (0..).find(|&index| attempt_for(&mut bench, "victim", fill(index)).is_err());
    assert!(written >= Some(60), "only {written:?} MiB fit");
}

pub(crate) fn abandoned_writes_reserve_space_for_their_blocks_only_once<E: Engine>() {
    let mut bench = Bench::<E>::new(settings::<E>(64 * MIB));
    for attempt in 1..200 {
        let reserve = Op::Reserve {
            object: object(0, 0, 0),
            versions: build(BlockRange::new(attempt, attempt + 256), false, |_| {
                version(attempt.into(), Data)
            }),
            reserve_access: ReserveAccess::Ordinary,
            until: Time::NEVER,
        };
        assert_eq!(attempt_for(&mut bench, "gateway", reserve), Ok(Done::Ok), "attempt {attempt}");
    }
}

pub(crate) fn a_gateway_that_claims_the_reserve_for_every_write_leaves_a_quarter_of_it<E: Engine>() {
    let mut bench = Bench::<E>::new(settings::<E>(64 * MIB));
    let claim = |slot, index: u32| {
        let (object, start) = (object(slot, 0, index / 64), u16::try_from(index % 64 * 16).unwrap());
        Op::Write {
            object,
            blocks: build_at(object.index, BlockRange::new(start, start + 16), true, |_| version(1, Data)),
            reserve_access: ReserveAccess::WholeReserve,
        }
    };
    assert!((0..2000).any(|index| attempt_for(&mut bench, "liar", claim(0, index)).is_err()));
    assert_eq!(bench.store.free_bytes(ReserveAccess::WholeReserve), MIB / 2);

    assert_eq!(attempt_for(&mut bench, "reader", claim(1, 0)), Ok(Done::Ok));
}

pub(crate) fn a_full_store_still_overwrites_writes_back_zeroes_and_deletes<E: Engine>() {
    for device in [MemoryDevice::new(1), MemoryDevice::fixed(1, 256 * MIB)] {
        let mut bench = Bench::<E>::on(device, settings::<E>(64 * MIB));
        let fill = |index| write(object(0, 0, index), 0..1024, version(1, Data));
        let filled = (0..).find(|&index| bench.attempt(fill(index)) == Err(OpError::Full)).unwrap();
        assert_eq!((filled, bench.store.used_bytes()), (15, 60 * MIB));

        bench.apply(write(object(0, 0, 0), 0..1024, version(2, Data)));
        let blocks = build(BlockRange::OBJECT, true, |_| version(1, Data));
        bench.apply(Op::Write {
            object: object(0, 1, 0),
            blocks,
            reserve_access: ReserveAccess::WholeReserve,
        });
        bench.apply(write(object(0, 0, 99), 0..1024, version(1, Zero)));
        bench.apply(write(object(0, 0, 1), 0..1024, version(2, Zero)));
        bench.apply(Op::DropLayer { slot: SlotId(0), layer: LayerId(1) });
        bench.apply(fill(filled));
    }
}

pub(crate) fn reserved_space_goes_to_no_other_write_until_it_is_released_or_expires<E: Engine>() {
    let mut bench = Bench::<E>::new(settings::<E>(64 * MIB));
    let fill = |index| write(object(0, 0, index), 0..1024, version(1, Data));
    let (versions, until) =
        (build(BlockRange::OBJECT, false, |_| version(1, Data)), Time::from_micros(9_000_000));
    let reserve = |index| Op::Reserve {
        object: object(0, 0, index),
        versions: versions.clone(),
        reserve_access: ReserveAccess::Ordinary,
        until,
    };
    (0..15).for_each(|index| bench.apply(reserve(index)));
    assert_eq!([reserve(15), fill(15)].map(|op| bench.attempt(op)), [Err(OpError::Full), Err(OpError::Full)]);

    bench.apply(fill(0));
    bench.apply(Op::Release { object: object(0, 0, 1), versions: versions.clone() });
    bench.apply(fill(15));
    assert_eq!(bench.attempt(fill(16)), Err(OpError::Full));
    bench.store.expire(until);
    bench.apply(fill(16));
}

/// Merges, repairs, a guest's overwrite and the device's work interleave at random, until the power fails.
pub(crate) fn an_object_shows_in_one_of_its_layers_however_the_steps_of_its_coalesce_interleave<E: Engine>() {
    for_each_seed(200, |seed| {
        let mut random = Rng::with_seed(seed);
        let mut bench = Bench::<E>::on(MemoryDevice::new(seed), settings::<E>(64 * MIB));
        let (source, into, steps) = (object(0, 1, 0), object(0, 0, 0), [0..1, 1..3, 500..564]);
        let mut ops = vec![write(into, 0..2, version(2, if random.bool() { Data } else { Zero }))];
        for step in &steps[..random.usize(1..=steps.len())] {
            bench.apply(write(source, step.clone(), version(1, Data)));
            let merge = Op::Merge { object: source, into: into.layer };
            ops.extend([write(into, step.clone(), version(1, Data)), merge.clone(), merge]);
        }
        random.shuffle(&mut ops);
        let is_listed = |bench: &Bench<E>| bench.store.objects(into..=source).next().is_some();

        for op in ops {
            bench.store.submit(0, op);
            assert!(is_listed(&bench), "a listing would miss the object");
            for _ in 0..random.usize(..3) {
                bench.device.step(Time::ZERO, &mut bench.store).unwrap();
                assert!(is_listed(&bench), "a listing would miss the object");
            }
        }
        bench.lose_power();
        assert!(is_listed(&bench), "the object is lost");
    });
}

pub(crate) fn discarding_a_whole_disk_takes_next_to_no_space<E: Engine>() {
    let mut bench = Bench::<E>::new(settings::<E>(64 * MIB));
    for index in 1..12_800 {
        bench.store.submit(0, write(object(index % 16, 0, index), 0..1024, version(index.into(), Zero)));
    }
    bench.run_until_idle();
    bench.lose_power();
    assert!(bench.device_bytes() < 4 * MIB, "{} bytes", bench.device_bytes());

    bench.apply(write(object(7, 0, 7), 1..2, version(8, Data)));
    let expected = build_at(ObjectIndex(7), BlockRange::OBJECT, true, |block| {
        if block == 1 { version(8, Data) } else { version(7, Zero) }
    });
    assert_eq!(bench.read(object(7, 0, 7), BlockRange::OBJECT), Ok(expected));
}
