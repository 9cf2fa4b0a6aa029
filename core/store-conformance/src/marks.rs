//! A mark hides data, and never destroys it.

use paddock_store_api::{BlockStore, Done, Op};
use paddock_types::Content::{Damaged, Data, Zero};
use paddock_types::{BLOCK_BYTES, BlockRange, Blocks, LayerId, SlotId, Version};

use crate::Engine;
use crate::bench::{Bench, FIRST, MIB, replace, settings, version, write};
use crate::model::{build, object};

const THREE: BlockRange = BlockRange { start: 0, end: 3 };

fn blocks(versions: [Version; 3]) -> Blocks {
    build(THREE, true, |block| versions[usize::from(block)])
}

pub(crate) fn what_a_mark_replaces_stays_beneath_it_until_data_replaces_both<E: Engine>() {
    let (mut bench, object) = (Bench::<E>::new(E::tiny(settings::<E>(64 * MIB))), object(0, 0, 0));
    let older = [version(1, Data), version(1, Zero), Version::UNWRITTEN];
    bench.apply(write(object, 0..1, older[0]));
    bench.apply(write(object, 1..2, older[1]));
    bench.apply(write(object, 0..3, version(3, Damaged)));
    bench.apply(replace(object, 0..3, version(2, Damaged)));
    // The store's records of the marks must outlast whatever it does to keep its metadata short.
    for sequence in 1..2000 {
        bench.apply(write(crate::model::object(1, 0, 0), 0..1, version(sequence, Zero)));
    }
    bench.store.prepare_scrub();
    bench.run_until_idle();
    bench.lose_power();
    assert!(bench.read(object, THREE) == Ok(blocks([version(2, Damaged); 3])));
    assert!(bench.read_beneath(object, &[object.layer], THREE) == Ok(blocks(older)));
    assert_eq!(
        (bench.contents(SlotId(0)).unwrap().beneath.len(), bench.store.used_bytes()),
        (2, BLOCK_BYTES as u64)
    );

    bench.apply(write(object, 0..1, version(2, Data)));
    bench.apply(write(object, 1..3, version(4, Zero)));
    let healed = blocks([version(2, Data), version(4, Zero), version(4, Zero)]);
    assert!(bench.read_beneath(object, &[object.layer], THREE) == Ok(healed));
    assert_eq!(bench.store.used_bytes(), BLOCK_BYTES as u64);

    bench.apply(write(object, 0..3, version(5, Damaged)));
    bench.apply(Op::DropLayer { slot: object.slot, layer: object.layer });
    bench.apply(write(object, 0..3, version(5, Damaged)));
    assert!(bench.read_beneath(object, &[object.layer], THREE) == Ok(blocks([Version::UNWRITTEN; 3])));
    assert_eq!(bench.store.used_bytes(), 0);
}

pub(crate) fn a_read_beneath_marks_finds_the_highest_older_version_in_any_layer<E: Engine>() {
    let (mut bench, sealed, top) =
        (Bench::<E>::new(settings::<E>(64 * MIB)), object(0, 0, 0), object(0, 3, 0));
    bench.apply(write(sealed, 0..2, version(1, Data)));
    bench.apply(write(top, 0..1, version(2, Data)));
    bench.apply(write(top, 0..3, version(3, Damaged)));
    let expected = blocks([version(2, Data), version(1, Data), Version::UNWRITTEN]);
    assert!(bench.read_beneath(top, &[3, 2, 1, 0].map(LayerId), THREE) == Ok(expected));

    // Older data may also come after its mark.
    assert_eq!(bench.attempt(write(top, 0..3, version(1, Data))), Ok(Done::Outranked));
    let expected = blocks([version(2, Data), version(1, Data), version(1, Data)]);
    assert!(bench.read_beneath(top, &[top.layer], THREE) == Ok(expected));
    assert!(bench.read(top, THREE) == Ok(blocks([version(3, Damaged); 3])));
}

pub(crate) fn bytes_that_were_unreadable_when_their_mark_came_are_kept_and_checked<E: Engine>() {
    let (mut bench, object) = (Bench::<E>::new(settings::<E>(64 * MIB)), object(0, 0, 0));
    bench.apply(write(object, 0..1, version(1, Data)));
    bench.reopen();
    let offset = bench.offset_of(object);
    bench.device.fail_reads_of(offset);
    assert!(bench.read(object, FIRST).unwrap().has_damage());
    bench.apply(write(object, 0..1, version(2, Damaged)));
    let digests = bench.digests(SlotId(0));
    let beneath = |bench: &mut Bench<E>| bench.read_beneath(object, &[object.layer], FIRST).unwrap();
    assert!(beneath(&mut bench).has_damage());

    bench.device.restore_reads();
    assert!(beneath(&mut bench) == build(FIRST, true, |_| version(1, Data)));
    bench.device.damage(offset, &[1]);
    assert!(beneath(&mut bench) == build(FIRST, true, |_| version(1, Damaged)));
    assert_eq!(bench.digests(SlotId(0)), digests);
}
