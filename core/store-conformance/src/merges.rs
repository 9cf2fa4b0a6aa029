//! A merge makes two layers one. It changes no read, moves no data and needs no space.

use paddock_store_api::{BlockStore, Done, MemoryDevice, Op, OpError};
use paddock_types::Content::{Damaged, Data, Zero};
use paddock_types::{
    BLOCK_BYTES, BlockRange, Blocks, HistoryMark, ObjectId, Position, ReserveAccess, SlotId, Time, Version,
};

use crate::Engine;
use crate::bench::{Bench, MIB, settings, version, write};
use crate::model::{build, is_data, object};
use crate::seeds::for_seeds;

fn merge(object: ObjectId, into: ObjectId) -> Op {
    Op::Merge { object, into: into.layer }
}

fn listed<E: Engine>(bench: &Bench<E>) -> Vec<ObjectId> {
    bench.digests(SlotId(0)).into_keys().collect()
}

fn blocks(versions: &[Version]) -> Blocks {
    let range = BlockRange::new(0, versions.len().try_into().unwrap());
    build(range, true, |block| versions[usize::from(block)])
}

pub(crate) fn a_merge_keeps_each_block_s_higher_version_and_frees_the_other<E: Engine>() {
    let (mut bench, older, newer) =
        (Bench::<E>::new(settings::<E>(64 * MIB)), object(0, 0, 0), object(0, 1, 0));
    bench.apply(write(older, 0..4, version(2, Data)));
    for (block, version) in
        [(1, version(1, Data)), (2, version(3, Data)), (3, version(3, Zero)), (4, version(1, Data))]
    {
        bench.apply(write(newer, block..block + 1, version));
    }
    // The second finds nothing to move, and the third has nowhere to move it.
    [merge(newer, older), merge(newer, older), merge(older, older)]
        .into_iter()
        .for_each(|op| bench.apply(op));
    bench.lose_power();
    let expected =
        blocks(&[version(2, Data), version(2, Data), version(3, Data), version(3, Zero), version(1, Data)]);
    assert!(bench.read(older, expected.range()) == Ok(expected));
    assert_eq!((listed(&bench), bench.store.used_bytes()), (vec![older], 4 * BLOCK_BYTES as u64));
    bench.contents(SlotId(0)).unwrap();
}

pub(crate) fn a_merge_neither_reads_nor_writes_data<E: Engine>() {
    let (mut bench, older, newer) =
        (Bench::<E>::new(settings::<E>(64 * MIB)), object(0, 0, 0), object(0, 1, 0));
    bench.apply(write(older, 0..600, version(1, Data)));
    bench.apply(write(newer, 600..1024, version(2, Data)));
    bench.reopen();
    let data = |device: &MemoryDevice| E::offsets_where(device, is_data);
    let before = data(&bench.device);
    before.iter().for_each(|&offset| bench.device.fail_reads_of(offset));

    bench.apply(merge(newer, older));
    assert!(before.len() == 1024 && data(&bench.device) == before);
    bench.device.restore_reads();
    let expected = build(BlockRange::OBJECT, false, |block| version(1 + u64::from(block >= 600), Data));
    assert!(bench.contents(SlotId(0)).unwrap().blocks.into_values().eq(expected.versions()));
}

pub(crate) fn a_full_store_merges<E: Engine>() {
    for device in [MemoryDevice::new(1), MemoryDevice::fixed(1, 48 * MIB)] {
        let mut bench = Bench::<E>::on(device, settings::<E>(64 * MIB));
        let fill = |number: u32| {
            let (object, start) = (
                object(0, u64::from(number % 2), number / 128),
                u16::try_from(number / 2 % 64 * 16).unwrap(),
            );
            let Op::Write { blocks, .. } =
                write(object, start..start + 16, version(1 + object.layer.0, Data))
            else {
                unreachable!()
            };
            Op::Write { object, blocks, reserve_access: ReserveAccess::WholeReserve }
        };
        let filled = (0..).find(|&number| bench.attempt(fill(number)) == Err(OpError::Full)).unwrap();
        assert!(bench.store.free_bytes(ReserveAccess::WholeReserve) <= 16 * BLOCK_BYTES as u64);

        for index in 0..=filled / 128 {
            bench.apply(merge(object(0, 1, index), object(0, 0, index)));
        }
        assert_eq!(bench.store.used_bytes(), u64::from(filled.div_ceil(2)) * 16 * BLOCK_BYTES as u64);
        for index in 0..filled / 256 - 1 {
            assert_eq!(bench.attempt(write(object(1, 0, index), 0..1024, version(1, Data))), Ok(Done::Ok));
        }
        bench.lose_power();
        assert_eq!(bench.contents(SlotId(0)).unwrap().blocks.len(), filled.div_ceil(2) as usize * 16);
    }
}

pub(crate) fn a_merge_keeps_the_best_data_beneath_a_mark<E: Engine>() {
    let (mut bench, older, newer) =
        (Bench::<E>::new(settings::<E>(64 * MIB)), object(0, 0, 0), object(0, 1, 0));
    bench.apply(write(older, 0..3, version(2, Data)));
    bench.apply(write(older, 2..3, version(6, Damaged)));
    bench.apply(write(newer, 1..3, version(3, Data)));
    bench.apply(write(newer, 0..2, version(5, Damaged)));
    bench.apply(merge(newer, older));
    bench.lose_power();
    let range = BlockRange::new(0, 3);
    assert!(bench.read(older, range) == Ok(blocks(&[5, 5, 6].map(|it| version(it, Damaged)))));
    assert!(
        bench.read_beneath(older, &[older.layer], range)
            == Ok(blocks(&[2, 3, 3].map(|it| version(it, Data))))
    );
    assert_eq!(bench.store.used_bytes(), 3 * BLOCK_BYTES as u64);
}

pub(crate) fn an_object_shows_in_exactly_one_layer_until_and_after_its_merge_is_durable<E: Engine>() {
    for_seeds(0..60, |seed| {
        let mut bench = Bench::<E>::on(MemoryDevice::new(seed), E::tiny(settings::<E>(64 * MIB)));
        let (older, newer) = (object(0, 0, 0), object(0, 1, 0));
        bench.apply(write(newer, 0..700, version(1, Data)));
        bench.reopen();
        bench.store.submit(0, merge(newer, older));
        for _ in 0..seed % 12 {
            assert_eq!(listed(&bench), [if bench.store.has_done() { older } else { newer }]);
            bench.device.step(Time::ZERO, &mut bench.store).unwrap();
        }
        let was_answered = bench.store.has_done();
        bench.lose_power();
        assert!(listed(&bench) == [older] || listed(&bench) == [newer] && !was_answered);
        assert_eq!(bench.contents(SlotId(0)).unwrap().blocks.len(), 700);
    });
}

pub(crate) fn a_merge_records_the_entry_that_it_relies_on<E: Engine>() {
    let (mut bench, older, newer) =
        (Bench::<E>::new(settings::<E>(64 * MIB)), object(0, 0, 0), object(0, 1, 0));
    bench.apply(write(newer, 0..1, version(1, Data)));
    let mark = HistoryMark { era_term: 1 << 32, term: 1 << 32, position: Position(20) };
    bench.store.rely_on(mark);
    bench.apply(merge(newer, older));
    bench.lose_power();
    assert_eq!(bench.store.proof().relies_on, mark);
}
