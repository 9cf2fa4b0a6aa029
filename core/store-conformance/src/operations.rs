//! Directed tests of what each operation guarantees.

use std::collections::VecDeque;

use paddock_store_api::{
    BlockStore, Device, Done, Identity, MemoryDevice, Op, OpError, OpenError, Requester,
};
use paddock_types::Content::{Damaged, Data, Zero};
use paddock_types::{
    BLOCK_BYTES, BlockRange, Blocks, DriveProof, Epoch, GatewayId, HistoryMark, LayerId, Losses, NodeId,
    ObjectIndex, Peer, Position, ReserveAccess, SlotId, StoreId, Time, Version,
};

use crate::Engine;
use crate::bench::Dying;
use crate::bench::{Bench, FIRST, IDENTITY, MIB, read, replace, settings, version, write};
use crate::model::{build, object};

pub(crate) fn what_is_submitted_together_shares_one_commit<E: Engine>() {
    let mut bench = Bench::<E>::new(settings::<E>(64 * MIB));
    for index in 0..50 {
        bench.store.submit(index.into(), write(object(0, 0, index), 0..1, version(1, Data)));
    }
    bench.run_until_idle();
    assert_eq!(std::iter::from_fn(|| bench.store.poll_done()).count(), 50);
    assert_eq!(bench.store.watermark().commits, 1);
}

pub(crate) fn nobody_hears_of_a_write_before_it_is_durable<E: Engine>() {
    let mut bench = Bench::<E>::new(settings::<E>(64 * MIB));
    let object = object(0, 0, 0);
    bench.store.submit(1, write(object, 0..1, version(1, Data)));
    bench.store.submit(2, read(object, FIRST));
    bench.store.submit(3, read(object, BlockRange::new(1, 2)));
    assert_eq!(bench.store.poll_done().unwrap().0, 3, "a read of another block does not wait");

    bench.device.step(Time::ZERO, &mut bench.store).unwrap();
    assert!(!bench.store.has_done() && bench.digests(SlotId(0)).is_empty(), "it is written, but not synced");
    bench.run_until_idle();
    assert!(bench.store.has_done() && bench.digests(SlotId(0)).contains_key(&object));
}

pub(crate) fn a_replacement_lowers_blocks_and_can_remove_their_object<E: Engine>() {
    let (mut bench, object) = (Bench::<E>::new(settings::<E>(64 * MIB)), object(0, 0, 0));
    bench.apply(write(object, 0..4, version(5, Data)));
    bench.apply(replace(object, 1..2, version(3, Data)));
    bench.apply(replace(object, 2..3, Version::UNWRITTEN));
    bench.lose_power();
    let expected = [version(5, Data), version(3, Data), Version::UNWRITTEN, version(5, Data)];
    let range = BlockRange::new(0, 4);
    assert!(bench.read(object, range) == Ok(build(range, true, |block| expected[usize::from(block)])));

    bench.apply(replace(object, 0..4, Version::UNWRITTEN));
    bench.lose_power();
    assert!(bench.digests(SlotId(0)).is_empty());
    assert_eq!(bench.store.used_bytes(), 0);
}

pub(crate) fn restarts_and_checkpoints_leave_the_watermark_alone<E: Engine>() {
    let mut bench = Bench::<E>::new(E::tiny(settings::<E>(64 * MIB)));
    bench.apply(Op::Boot { epoch: Epoch(5) });
    bench.apply(write(object(0, 0, 0), 0..100, version(1, Data)));
    let watermark = bench.store.watermark();
    for _ in 0..3 {
        bench.lose_power();
        bench.run_until_idle();
        assert_eq!(bench.store.watermark(), watermark);
    }
    assert_eq!((watermark.boot, watermark.commits), (Epoch(5), 2));
}

pub(crate) fn what_a_store_can_prove_outlasts_restarts_and_checkpoints_until_its_next_boot<E: Engine>() {
    let mut bench = Bench::<E>::new(E::tiny(settings::<E>(64 * MIB)));
    let at_boot = HistoryMark { era_term: 1 << 32, term: 1 << 32, position: Position(20) };
    bench.store.rely_on(at_boot);
    bench.apply(Op::Boot { epoch: Epoch(5) });
    bench.lose_power();
    assert_eq!(bench.store.proof().relies_on, at_boot);

    let relies_on = HistoryMark { position: Position(30), ..at_boot };
    bench.store.rely_on(relies_on);
    bench.apply(Op::RecordEpoch { epoch: Epoch(7) });
    for sequence in 1..300 {
        bench.apply(write(object(0, 0, 0), 0..10, version(sequence, Data)));
    }
    bench.lose_power();
    assert_eq!(
        bench.store.proof(),
        DriveProof { complete_before: Epoch(7), last: None, is_closed: false, relies_on }
    );

    bench.apply(Op::Close);
    let closed = DriveProof {
        complete_before: Epoch(7),
        last: Some(bench.store.watermark()),
        is_closed: true,
        relies_on,
    };
    for _ in 0..3 {
        bench.lose_power();
        bench.run_until_idle();
        assert_eq!(bench.store.proof(), closed);
    }

    bench.apply(Op::LoseEverything);
    bench.lose_power();
    assert_eq!(bench.store.lost(), Losses::All);

    bench.apply(Op::Boot { epoch: Epoch(9) });
    bench.lose_power();
    assert_eq!(
        bench.store.proof(),
        DriveProof { complete_before: Epoch(9), last: None, ..DriveProof::default() }
    );
    assert_eq!(bench.store.lost(), Losses::None);
}

pub(crate) fn a_read_through_many_layers_follows_every_change_below_the_top<E: Engine>() {
    let mut bench = Bench::<E>::new(settings::<E>(64 * MIB));
    let layers: Vec<_> = (0..32).rev().map(LayerId).collect();
    let through = Op::Read {
        slot: SlotId(0),
        layers: layers.into(),
        index: ObjectIndex(0),
        range: FIRST,
        with_data: true,
    };
    let changes = [
        (write(object(0, 3, 0), 0..1, version(1, Data)), 1),
        (write(object(0, 9, 0), 0..1, version(2, Data)), 2),
        (Op::DropLayer { slot: SlotId(0), layer: LayerId(9) }, 1),
        (write(object(0, 31, 0), 0..1, version(3, Data)), 3),
    ];
    for (change, winner) in changes {
        bench.apply(change);
        assert_eq!(
            bench.attempt(through.clone()),
            Ok(Done::Blocks(build(FIRST, true, |_| version(winner, Data))))
        );
    }
}

pub(crate) fn metadata_stays_small_and_complete_however_long_the_store_runs<E: Engine>() {
    let mut bench = Bench::<E>::new(E::tiny(settings::<E>(1024 * MIB)));
    bench.apply(Op::Boot { epoch: Epoch(3) });
    for slot in 0..200 {
        bench.apply(Op::BeginAssignment { slot: SlotId(slot), assignment: Epoch(slot.into()) });
    }
    for sequence in 1..20_000 {
        let index = if sequence < 500 { sequence } else { sequence % 7 };
        bench.apply(write(object(1, 0, index), 0..1, version(sequence.into(), Zero)));
        if sequence % 997 == 0 {
            let before = (bench.digests(SlotId(1)), bench.store.watermark());
            bench.lose_power();
            assert_eq!((bench.digests(SlotId(1)), bench.store.watermark()), before);
            assert_eq!(bench.store.slots().count(), 200);
        }
    }
    assert!(bench.device_bytes() < 8 * MIB, "{} bytes", bench.device_bytes());
}

pub(crate) fn a_damaged_block_keeps_its_stamp_until_a_good_copy_replaces_it<E: Engine>() {
    let mut bench = Bench::<E>::new(settings::<E>(64 * MIB));
    let object = object(0, 0, 0);
    bench.apply(write(object, 0..2, version(1, Data)));
    let sound = bench.digests(SlotId(0));
    bench.reopen();
    bench.device.damage(bench.offset_of(object), &[1]);

    let expected =
        build(BlockRange::new(0, 2), true, |block| version(1, if block == 0 { Damaged } else { Data }));
    assert_eq!(bench.read(object, BlockRange::new(0, 2)), Ok(expected));
    bench.lose_power();
    assert_ne!(bench.digests(SlotId(0)), sound, "a resync will see the difference");

    let damaged = bench.digests(SlotId(0));
    let other = Blocks { data: vec![7; BLOCK_BYTES].into(), ..build(FIRST, true, |_| version(1, Data)) };
    let copy = Op::Write { object, blocks: other, reserve_access: ReserveAccess::Ordinary };
    assert_eq!(bench.attempt(copy), Err(OpError::Corrupt));
    assert_eq!(bench.attempt(write(object, 0..1, version(1, Zero))), Ok(Done::Outranked));
    assert_eq!(bench.digests(SlotId(0)), damaged, "other data has taken the version's place");

    bench.apply(write(object, 0..1, version(1, Data)));
    assert_eq!(bench.digests(SlotId(0)), sound);
}

pub(crate) fn a_foreign_device_is_refused_untouched<E: Engine>() {
    let refusal = |device: &MemoryDevice, identity| {
        let mut read_only = Dying { device: &mut device.clone(), changes_left: 0 };
        E::Store::open(&mut read_only, E::settings(identity, StoreId(99), 64 * MIB)).unwrap_err()
    };
    let ours = Bench::<E>::new(settings::<E>(64 * MIB)).device;
    assert!(matches!(refusal(&ours, Identity { cluster: 8, ..IDENTITY }), OpenError::OtherCluster { .. }));
    assert!(matches!(
        refusal(&ours, Identity { drive: NodeId(2).drive(1), ..IDENTITY }),
        OpenError::OtherNode { .. }
    ));
    assert!(matches!(refusal(&MemoryDevice::fixed(1, 8 * MIB), IDENTITY), OpenError::TooSmall { .. }));

    let mut ext4 = MemoryDevice::new(1);
    ext4.damage(1080, &[0x53, 0xEF]);
    assert!(matches!(refusal(&ext4, IDENTITY), OpenError::Foreign));
}

pub(crate) fn formatting_can_be_cut_short_anywhere<E: Engine>() {
    for seed in 0..200 {
        let mut device = MemoryDevice::new(seed);
        let changes_left = usize::try_from(seed % 14).unwrap();
        let _ = E::Store::open(&mut Dying { device: &mut device, changes_left }, settings::<E>(64 * MIB));
        device.lose_power();
        Bench::<E>::on(device, settings::<E>(64 * MIB)).apply(write(object(0, 0, 0), 0..1, version(1, Data)));
    }
}

pub(crate) fn a_gateway_s_flood_of_reads_delays_neither_a_commit_nor_another_gateway_s_read<E: Engine>() {
    let mut bench = Bench::<E>::new(settings::<E>(64 * MIB));
    let (flooded, quiet) = (object(0, 0, 0), object(1, 0, 0));
    bench.apply(write(flooded, 0..256, version(1, Data)));
    bench.apply(write(quiet, 0..1, version(1, Data)));
    bench.reopen();
    let gateway = |name| Requester::Gateway(Peer::Gateway(GatewayId::of(name)));
    // The metadata is then in memory, and the data is not.
    bench.read(flooded, BlockRange::new(0, 256)).unwrap();
    bench.read(quiet, FIRST).unwrap();

    for _ in 0..96 {
        bench.store.submit_for(gateway("flood"), 0, read(flooded, BlockRange::new(0, 256)));
    }
    bench.store.submit_for(gateway("quiet"), 1, read(quiet, FIRST));
    bench.store.submit_for(gateway("quiet"), 2, write(quiet, 1..2, version(2, Data)));
    // The drive serves one operation at a time, in order of arrival.
    let (mut drive, mut answers) = (VecDeque::new(), Vec::new());
    while answers.len() < 98 {
        drive.extend(std::iter::from_fn(|| bench.store.poll_io()));
        let io = drive.pop_front().expect("every read is handed out in the end");
        bench.store.complete(io.id, bench.device.perform(&io.action).unwrap());
        answers.extend(std::iter::from_fn(|| bench.store.poll_done()).map(|(token, _)| token));
    }
    let last_of_quiet = answers.iter().rposition(|&token| token != 0).unwrap();
    assert!(last_of_quiet < 8, "it waited for {} MiB of the flood", last_of_quiet - 1);
}
