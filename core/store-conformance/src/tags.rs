//! A version names its data, so no other data can take its place.

use paddock_store_api::{BlockStore, Done, Op, OpError};
use paddock_types::Content::Data;
use paddock_types::{BLOCK_BYTES, BlockRange, Blocks, BlocksBuilder, ObjectId, ReserveAccess, SlotId};

use crate::Engine;
use crate::bench::{Bench, FIRST, MIB, settings, version};
use crate::model::{build_at, object};

const RANGE: BlockRange = BlockRange { start: 5, end: 8 };

fn write_of(object: ObjectId, blocks: Blocks) -> Op {
    Op::Write { object, blocks, reserve_access: ReserveAccess::Ordinary }
}

pub(crate) fn new_data_gets_its_tag_and_a_copy_keeps_it_in_any_layer_and_slot<E: Engine>() {
    let mut bench = Bench::<E>::new(settings::<E>(64 * MIB));
    let (base, clone) = (object(0, 0, 3), object(1, 1, 3));
    let expected = build_at(base.index, RANGE, true, |_| version(1, Data));
    bench.apply(write_of(base, Blocks::fresh(RANGE, version(1, Data).stamp, expected.data.clone())));
    let copy = bench.read(base, RANGE).unwrap();
    bench.apply(write_of(clone, copy.clone()));
    assert_eq!(bench.attempt(write_of(object(0, 0, 4), copy)), Err(OpError::Corrupt), "it is misplaced");

    bench.lose_power();
    assert!(bench.read(base, RANGE).unwrap() == expected && bench.read(clone, RANGE).unwrap() == expected);
}

pub(crate) fn data_that_has_changed_on_its_way_is_refused_whole<E: Engine>() {
    let (object, stamp) = (object(0, 0, 3), version(2, Data).stamp);
    let copy = build_at(object.index, RANGE, true, |_| version(1, Data));
    let mut restamp = BlocksBuilder::new(RANGE.start);
    for (_, origin, data) in copy.iter() {
        restamp.push_restamped(origin, stamp, data);
    }
    for sound in [Blocks::fresh(RANGE, stamp, copy.data.clone()), restamp.finish(), copy] {
        let mut bench = Bench::<E>::new(settings::<E>(64 * MIB));
        let mut data = sound.data.to_vec();
        data[2 * BLOCK_BYTES + 77] ^= 4;
        let (blocks, reserve_access) =
            (Blocks { data: data.into(), ..sound.clone() }, ReserveAccess::Ordinary);
        for op in [write_of(object, blocks.clone()), Op::Replace { object, blocks, reserve_access }] {
            assert_eq!(bench.attempt(op), Err(OpError::Corrupt));
        }
        assert!(bench.digests(SlotId(0)).is_empty() && bench.store.used_bytes() == 0);

        bench.apply(write_of(object, sound.clone()));
        assert!(bench.read(object, RANGE).unwrap().data == sound.data);
    }
}

pub(crate) fn of_two_writes_under_one_stamp_the_same_one_wins_in_either_order<E: Engine>() {
    let object = object(0, 0, 0);
    let after = |bytes: &[u8]| {
        let mut bench = Bench::<E>::new(settings::<E>(64 * MIB));
        let mut outranked = 0;
        for &byte in bytes {
            let blocks = Blocks::fresh(FIRST, version(1, Data).stamp, vec![byte; BLOCK_BYTES].into());
            outranked += usize::from(bench.attempt(write_of(object, blocks)).unwrap() == Done::Outranked);
        }
        bench.lose_power();
        ((bench.digests(SlotId(0)), bench.read(object, FIRST).unwrap()), outranked)
    };
    assert_ne!(after(&[1]).0.0, after(&[2]).0.0, "a resync would not see the difference");
    let [(first, outranked_first), (second, outranked_second)] = [after(&[1, 2]), after(&[2, 1])];
    assert!(first == second);
    assert_eq!(outranked_first + outranked_second, 1, "the loser is told so if it comes last");
    assert_eq!(after(&[1, 1]).1, 0, "a write that is sent again outranks itself");
}
